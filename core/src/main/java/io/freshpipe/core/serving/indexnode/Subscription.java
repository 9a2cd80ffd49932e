package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import io.freshpipe.core.log.partition.PartitionLog;
import io.freshpipe.core.serving.index.IndexBatch;
import io.freshpipe.core.serving.indexnode.FeedMessage.Position;
import io.freshpipe.core.serving.processor.Processor;
import io.freshpipe.core.serving.processor.ViewProjection;
import io.freshpipe.core.serving.view.PartitionStages;
import io.freshpipe.core.serving.view.ViewPrograms;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's feed of one index copy: a {@link Processor} that runs from the copy's position, and
 * sends its batches instead of committing them. As on a replica, the processor has only the active
 * groups. Any other is deferred: it follows within a budget, and each batch says how far it has
 * come. An active group is deferred too while its updates are too large for a batch.
 */
final class Subscription {
  private static final long WINDOW_BYTES = 2 << 20;

  private static final long CATCH_UP_NANOS_PER_RECORD = 1000;

  private final ServingHost host;
  private final ViewPrograms programs;
  private final InactiveGroupBudget inactiveBudget;
  private final Subscriber subscriber;
  private final FeedMessage.Subscribe request;
  private final PartitionLog log;
  private final Processor upstream;
  private final Runnable onWorkerFinished;
  private final long subscribedNanos;
  private final Map<Integer, ViewProjection> processedGroups = new LinkedHashMap<>();
  private final ArrayDeque<GroupCursor> deferredGroups = new ArrayDeque<>();
  private final ArrayDeque<GroupCursor> joiningGroups = new ArrayDeque<>();
  private final List<FeedMessage.JoiningView> uncompiledViews;
  private @Nullable Processor processor;
  private long sentCount;
  private long sentIndex;
  private long sentProofNanos;
  private long committedIndex;
  private boolean isEnded;

  Subscription(
      ServingHost host,
      ViewPrograms programs,
      InactiveGroupBudget inactiveBudget,
      Subscriber subscriber,
      FeedMessage.Subscribe request,
      PartitionStages stages,
      Runnable onWorkerFinished) {
    this.onWorkerFinished = onWorkerFinished;
    this.host = host;
    this.programs = programs;
    this.subscriber = subscriber;
    this.request = request;
    log = stages.log();
    upstream = stages.processor();
    subscribedNanos = host.getNowNanos();
    this.inactiveBudget = inactiveBudget;
    sentIndex = request.position().mark().index();
    committedIndex = sentIndex;
    uncompiledViews = new ArrayList<>(request.joiningViews());
  }

  /** Returns the log index through which the copy no longer needs entries. */
  long getCommittedIndex() {
    return isEnded
        ? Long.MAX_VALUE
        : deferredGroups.stream()
            .filter(group -> isActive(group.getGroupId()))
            .mapToLong(GroupCursor::findConsumedIndex)
            .reduce(committedIndex, Math::min);
  }

  /** Stops the feed, and the workers of its groups. */
  void end() {
    isEnded = true;
    deferredGroups.forEach(group -> group.getProjection().cancelWorker());
    joiningGroups.forEach(group -> group.getProjection().cancelWorker());
  }

  void acknowledgeIndex(long index) {
    // If a newer subscription was lost, the copy may be ahead of this one.
    committedIndex = Math.min(index, sentIndex);
  }

  /** Sends at most one batch, and returns the work done, in records; 0 if there is none to do. */
  int sendNextBatch(long nowNanos) {
    if (isEnded || !upstream.getMark().watermark().hasProof()) {
      return 0;
    }
    if (!isContinuedByLog()) {
      end();
      sendPayload(new FeedMessage.Restart(createPosition(log.getMark())));
      return 0;
    }
    if (processor == null && upstream.getMark().index() >= sentIndex) {
      processor = createProcessor();
    }
    Processor current = processor;
    if (current == null || !canSend()) {
      return 0;
    }
    updateGroups(current);
    IndexBatch batch = current.processNextBatch(nowNanos);
    return sendUpdates(current, batch, List.copyOf(deferredGroups));
  }

  /** Sends {@code batch} with a step of the deferred {@code groups}, and returns the work done. */
  private int sendUpdates(Processor current, @Nullable IndexBatch batch, List<GroupCursor> groups) {
    List<IndexBatch.ViewUpdates> views = new ArrayList<>(batch == null ? List.of() : batch.views());
    int deferredCount = advanceDeferredGroups(groups, current.getMark(), views);
    if (batch == null && deferredCount == 0) {
      return 0;
    }
    int recordCount = Math.max(batch == null ? 0 : batch.recordCount(), deferredCount);
    sendBatch(createPosition(current.getMark()), recordCount, views);
    views.forEach(view -> host.getUpdatePool().returnBatch(view.updates()));
    return 1 + recordCount;
  }

  /** Takes one step for the next joining view, and returns the work done, in records. */
  int sendCatchUp() {
    uncompiledViews.removeIf(view -> tryAddCursor(view, joiningGroups));
    Processor current = processor;
    if (joiningGroups.isEmpty()
        || isEnded
        || current == null
        || !isContinuedByLog()
        || !canSend()) {
      return 0;
    }
    GroupCursor group = joiningGroups.removeFirst();
    long gapCount = current.getMark().getOffset() - group.getOffset();
    if (gapCount < 0 || !canAdvance(group) || !tryAdmitStep(group.getGroupId(), gapCount)) {
      joiningGroups.addLast(group);
      return 0;
    }
    return sendCatchUpStep(current, group);
  }

  /** Sends the result whether or not the link has space, since it had when the task started. */
  private void sendWorkerResult(GroupCursor group) {
    if (isEnded || !isContinuedByLog()) {
      return;
    }
    Processor current = Objects.requireNonNull(processor);
    if (deferredGroups.contains(group)) {
      sendUpdates(current, null, List.of(group));
    } else if (joiningGroups.remove(group)) {
      sendCatchUpStep(current, group);
    }
    onWorkerFinished.run();
  }

  /** Advances a group that was taken from {@link #joiningGroups}, and returns the work done. */
  private int sendCatchUpStep(Processor current, GroupCursor group) {
    long startOffset = group.getOffset();
    UpdateBatch updates = host.getUpdatePool().takeBatch();
    long previousCount = group.getProjection().getInputCount();
    if (tryAdvance(group, current.getMark(), updates)) {
      int inputCount = (int) (group.getProjection().getInputCount() - previousCount);
      boolean isJoined = group.getOffset() == current.getMark().getOffset();
      sendPayload(
          new FeedMessage.CatchUp(
              group.getGroupId(), group.getOffset(), inputCount, isJoined, updates));
      (isJoined ? deferredGroups : joiningGroups).addLast(group);
    }
    host.getUpdatePool().returnBatch(updates);
    return 1 + (int) (group.getOffset() - startOffset);
  }

  private void sendBatch(Position position, int recordCount, List<IndexBatch.ViewUpdates> views) {
    long proofNanos = position.mark().watermark().proofNanos();
    if (recordCount > 0 || position.mark().index() > sentIndex || proofNanos > sentProofNanos) {
      sentIndex = position.mark().index();
      sentProofNanos = proofNanos;
      sendPayload(
          new FeedMessage.Batch(
              position,
              subscriber.translateWatermark(log.getMark().watermark()),
              log.getGroup().getLeaderId(),
              log.getSplits().getMinPartitionCount(),
              recordCount,
              views,
              deferredGroups.stream()
                  .filter(group -> group.getOffset() < position.mark().getOffset())
                  .map(group -> new FeedMessage.JoiningView(group.getGroupId(), group.getOffset()))
                  .toList()));
    }
  }

  /** Defers the groups that are no longer active, and resumes active ones that have caught up. */
  private void updateGroups(Processor current) {
    long offset = current.getMark().getOffset();
    for (ViewProjection projection : List.copyOf(processedGroups.values())) {
      if (!isActive(projection.getViewId())) {
        processedGroups.remove(projection.getViewId());
        current.detachView(projection.getViewId());
        deferredGroups.add(new GroupCursor(log, projection, offset));
      }
    }
    for (GroupCursor group : List.copyOf(deferredGroups)) {
      if (group.getOffset() == offset && isActive(group.getGroupId())) {
        deferredGroups.remove(group);
        current.attachView(group.getProjection());
        processedGroups.put(group.getGroupId(), group.getProjection());
      }
    }
  }

  /**
   * Adds a step of each deferred group that fits to {@code views}, and returns the most records of
   * any.
   */
  private int advanceDeferredGroups(
      List<GroupCursor> groups, IndexedWatermark mark, List<IndexBatch.ViewUpdates> views) {
    int recordCount = 0;
    int addedBytes = 0;
    for (GroupCursor group : groups) {
      long startOffset = group.getOffset();
      if (addedBytes < Processor.MAX_BATCH_BYTES
          && startOffset < mark.getOffset()
          && canAdvance(group)) {
        UpdateBatch updates = host.getUpdatePool().takeBatch();
        // It moves to the end, so that a costly group cannot starve the others.
        deferredGroups.remove(group);
        if (tryAdvance(group, mark, updates)) {
          deferredGroups.addLast(group);
          views.add(new IndexBatch.ViewUpdates(group.getGroupId(), updates));
          addedBytes += updates.getByteCount();
          recordCount = Math.max(recordCount, (int) (group.getOffset() - startOffset));
        }
      }
    }
    return recordCount;
  }

  /** Returns false, and tells the copy, if the group needs a newer base. */
  private boolean tryAdvance(GroupCursor group, IndexedWatermark mark, UpdateBatch updates) {
    var options =
        new ViewProjection.WorkerOptions(
            subscriber.getWorkers(), isActive(group.getGroupId()), () -> sendWorkerResult(group));
    boolean hasAdvanced =
        options.isActive()
            ? group.tryAdvance(mark, updates, options, () -> true)
            : inactiveBudget.tryAdvance(group, mark, updates, options);
    if (!hasAdvanced) {
      group.getProjection().cancelWorker();
      sendPayload(new FeedMessage.ViewBehind(group.getGroupId()));
    }
    return hasAdvanced;
  }

  private boolean canAdvance(GroupCursor group) {
    return !group.isAwaitingWorker(isActive(group.getGroupId()))
        && (isActive(group.getGroupId()) || inactiveBudget.hasPermit());
  }

  private boolean isActive(int groupId) {
    FeatureGroup group = host.getCatalog().findGroup(groupId);
    return group != null && group.active();
  }

  /** Returns false if the view is not compiled yet. */
  private boolean tryAddCursor(FeedMessage.JoiningView view, ArrayDeque<GroupCursor> cursors) {
    ViewProgram program = programs.findProgram(view.viewId());
    return program != null
        && cursors.add(new GroupCursor(log, new ViewProjection(program), view.offset()));
  }

  /** A version that is not yet {@code READY} catches up on the replay's permits. */
  private boolean tryAdmitStep(int viewId, long gapCount) {
    FeatureGroup view = host.getCatalog().findGroup(viewId);
    return view != null
        && (view.state() == ViewState.READY
            || (view.state() == ViewState.REPLAYING
                && host.getScheduler()
                    .tryTakePermit(
                        Math.min(gapCount, GroupCursor.STEP_RECORD_COUNT)
                            * CATCH_UP_NANOS_PER_RECORD,
                        0)));
  }

  /** Returns false if the entries after the copy's position are compacted, or were lost. */
  private boolean isContinuedByLog() {
    if (sentIndex < log.getGroup().getSnapshot().index()) {
      return false;
    }
    if (processor != null) {
      return true;
    }
    Position position = request.position();
    IndexedWatermark mark = upstream.getMark();
    return mark.index() >= sentIndex
        ? getTerm(sentIndex) == position.term()
        : mark.getOffset() >= position.mark().getOffset()
            || mark.watermark().proofNanos() <= subscribedNanos;
  }

  /** Returns null until every attached view is compiled, since a batch must omit none. */
  private @Nullable Processor createProcessor() {
    Processor cursor = new Processor(log, upstream::getMark, host.getUpdatePool());
    cursor.setOverflowHandler(
        (groupId, mark, _) ->
            deferredGroups.add(
                new GroupCursor(
                    log,
                    Objects.requireNonNull(processedGroups.remove(groupId)),
                    mark.getOffset())));
    cursor.skipTo(request.position().mark().withProof(Watermark.NO_PROOF));
    deferredGroups.clear();
    for (int viewId : request.attachedViewIds()) {
      FeedMessage.JoiningView view =
          request.laggingViews().stream()
              .filter(each -> each.viewId() == viewId)
              .findFirst()
              .orElse(new FeedMessage.JoiningView(viewId, cursor.getMark().getOffset()));
      if (!tryAddCursor(view, deferredGroups)) {
        return null;
      }
    }
    return cursor;
  }

  private boolean canSend() {
    return log.getGroup().getBytesBetween(committedIndex, sentIndex) < WINDOW_BYTES
        && host.getNetwork().canSendEntries(subscriber.getNodeId());
  }

  private Position createPosition(IndexedWatermark mark) {
    return new Position(
        new IndexedWatermark(mark.index(), subscriber.translateWatermark(mark.watermark())),
        getTerm(mark.index()));
  }

  private long getTerm(long index) {
    LogSnapshot base = log.getGroup().getSnapshot();
    return index == base.index() ? base.term() : log.getGroup().getEntry(index).term();
  }

  private void sendPayload(FeedMessage.Payload payload) {
    host.sendFeedMessage(
        subscriber.getNodeId(),
        new FeedMessage.Delivery(
            request.partition(), request.subscriptionId(), ++sentCount, payload));
  }
}
