package io.freshpipe.core.indexnode;

import io.freshpipe.core.feature.UpdateBatch;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.freshness.IndexedWatermark;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.indexnode.FeedMessage.Position;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.processor.Processor;
import io.freshpipe.core.processor.ViewProjection;
import io.freshpipe.core.raft.LogSnapshot;
import io.freshpipe.core.serving.IndexBatch;
import io.freshpipe.core.view.PartitionStages;
import io.freshpipe.core.view.ViewPrograms;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A replica's feed of one index copy: a {@link Processor} that runs from the copy's position, and
 * sends its batches instead of committing them.
 */
final class Subscription {
  private static final long WINDOW_BYTES = 2 << 20;
  private static final int CATCH_UP_STEP_RECORDS = 1024;
  private static final long CATCH_UP_NANOS_PER_RECORD = 1000;

  private final ServingHost host;
  private final ViewPrograms programs;
  private final Subscriber subscriber;
  private final FeedMessage.Subscribe request;
  private final PartitionLog log;
  private final Processor upstream;
  private final long subscribedNanos;
  private final Set<Integer> attachedViewIds;
  private final ArrayDeque<Joiner> joiners = new ArrayDeque<>();
  private @Nullable Processor processor;
  private long sentCount;
  private long sentIndex;
  private long sentProofNanos;
  private long committedIndex;
  private boolean isEnded;

  /** A view on its way from a base to the processor's offset. */
  private static final class Joiner {
    final int viewId;
    final ArrayDeque<RecordBatch> batches = new ArrayDeque<>();
    long offset;
    @Nullable ViewProjection projection;

    Joiner(FeedMessage.JoiningView view) {
      viewId = view.viewId();
      offset = view.offset();
    }
  }

  Subscription(
      ServingHost host,
      ViewPrograms programs,
      Subscriber subscriber,
      FeedMessage.Subscribe request,
      PartitionStages stages) {
    this.host = host;
    this.programs = programs;
    this.subscriber = subscriber;
    this.request = request;
    log = stages.log();
    upstream = stages.processor();
    subscribedNanos = host.getNowNanos();
    attachedViewIds = new HashSet<>(request.attachedViewIds());
    sentIndex = request.position().mark().index();
    committedIndex = sentIndex;
    request.joiningViews().forEach(view -> joiners.add(new Joiner(view)));
  }

  /** Returns the log index through which the copy no longer needs entries. */
  long getCommittedIndex() {
    return isEnded ? Long.MAX_VALUE : committedIndex;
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
      isEnded = true;
      sendPayload(new FeedMessage.Restart(createPosition(log.getMark())));
      return 0;
    }
    if (processor == null && upstream.getMark().index() >= sentIndex) {
      processor = createProcessor();
    }
    IndexBatch batch = processor != null && canSend() ? processor.processNextBatch(nowNanos) : null;
    if (batch == null) {
      return 0;
    }
    Position position = createPosition(batch.mark());
    long proofNanos = position.mark().watermark().proofNanos();
    if (position.mark().index() > sentIndex || proofNanos > sentProofNanos) {
      sentIndex = position.mark().index();
      sentProofNanos = proofNanos;
      sendPayload(
          new FeedMessage.Batch(
              position,
              subscriber.translateWatermark(log.getMark().watermark()),
              log.getGroup().getLeaderId(),
              batch.recordCount(),
              batch.views()));
    }
    batch.views().forEach(view -> host.getUpdatePool().returnBatch(view.updates()));
    return 1 + batch.recordCount();
  }

  /** Takes one step for the next joining view, and returns the work done, in records. */
  int sendCatchUp() {
    Processor cursor = processor;
    if (joiners.isEmpty() || isEnded || cursor == null || !isContinuedByLog() || !canSend()) {
      return 0;
    }
    Joiner joiner = joiners.removeFirst();
    if (joiner.batches.isEmpty() && joiner.offset < log.getSnapshotWatermark().getOffset()) {
      sendPayload(new FeedMessage.ViewBehind(joiner.viewId));
      return 1;
    }
    ViewProgram program = programs.findProgram(joiner.viewId);
    if (joiner.projection == null && program != null) {
      joiner.projection = new ViewProjection(program);
    }
    ViewProjection projection = joiner.projection;
    long gapCount = cursor.getMark().getOffset() - joiner.offset;
    if (projection == null || gapCount < 0 || !tryAdmitStep(joiner.viewId, gapCount)) {
      joiners.addLast(joiner);
      return 0;
    }
    long startOffset = joiner.offset;
    if (sendCatchUpStep(joiner, projection, cursor.getMark())) {
      cursor.attachView(projection);
      attachedViewIds.add(joiner.viewId);
    } else {
      joiners.addLast(joiner);
    }
    return 1 + (int) (joiner.offset - startOffset);
  }

  /** Returns whether the view has reached {@code mark}. */
  private boolean sendCatchUpStep(Joiner joiner, ViewProjection projection, IndexedWatermark mark) {
    if (joiner.batches.isEmpty()) {
      joiner.batches.addAll(log.collectBatches(joiner.offset, mark.index()));
    }
    UpdateBatch updates = host.getUpdatePool().takeBatch();
    long endOffset = joiner.offset + CATCH_UP_STEP_RECORDS;
    long previousCount = projection.getInputCount();
    while (!joiner.batches.isEmpty() && joiner.offset < endOffset && !updates.isFull()) {
      RecordBatch batch = joiner.batches.getFirst();
      joiner.offset = projection.projectRecords(batch, joiner.offset, updates);
      if (joiner.offset == batch.getLastOffset()) {
        joiner.batches.removeFirst();
      }
    }
    int inputCount = (int) (projection.getInputCount() - previousCount);
    boolean isJoined = joiner.offset == mark.getOffset();
    sendPayload(
        new FeedMessage.CatchUp(joiner.viewId, joiner.offset, inputCount, isJoined, updates));
    host.getUpdatePool().returnBatch(updates);
    return isJoined;
  }

  /** A version that is not yet {@code READY} catches up on the replay's permits. */
  private boolean tryAdmitStep(int viewId, long gapCount) {
    FeatureGroup view = host.getCatalog().findGroup(viewId);
    return view != null
        && (view.state() == ViewState.READY
            || (view.state() == ViewState.REPLAYING
                && host.getScheduler()
                    .tryTakePermit(
                        Math.min(gapCount, CATCH_UP_STEP_RECORDS) * CATCH_UP_NANOS_PER_RECORD, 0)));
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
    cursor.skipTo(request.position().mark().withProof(Watermark.NO_PROOF));
    for (int viewId : request.attachedViewIds()) {
      ViewProgram program = programs.findProgram(viewId);
      if (program == null) {
        return null;
      }
      cursor.attachView(new ViewProjection(program));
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
