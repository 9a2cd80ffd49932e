package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.log.write.CatalogCheck;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.serving.index.Index;
import io.freshpipe.core.serving.index.IndexBatch;
import io.freshpipe.core.serving.index.ReadHandler;
import io.freshpipe.core.serving.index.ReadSource;
import io.freshpipe.core.serving.indexnode.FeedMessage.Position;
import io.freshpipe.core.serving.view.BasePurger;
import io.freshpipe.core.serving.view.ViewPrograms;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition on an index node: the same {@link Index} as on a replica, fed over the network. It
 * uses no file of an earlier process. After a lost message or a change of feeder, it subscribes
 * again from the last batch that it received, so it applies each entry once.
 */
public final class IndexCopy implements ReadSource, ErasedRowSource {
  private static final int MAX_ROW_REQUEST_COUNT = 1024;
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexCopy.class);

  private final ServingHost host;
  private final ViewPrograms programs;
  private final int partition;
  private final Index index;
  private final ReadHandler reads;
  private final FeederSelector feeder;
  private final LongSupplier subscriptionIds;
  private final Map<Integer, ViewLoad> views = new TreeMap<>();
  private final LaggingGroups laggingGroups = new LaggingGroups();
  private final SequencedMap<Long, Consumer<byte[]>> rowListenersByRequestId =
      new LinkedHashMap<>();
  private final BasePurger basePurger;
  private long inactiveLoadDeadlineNanos = Long.MAX_VALUE;
  private Position position = new Position(new IndexedWatermark(0, Watermark.INITIAL), 0);
  private Watermark logWatermark = Watermark.INITIAL;
  private long subscriptionId;
  private long receivedSequence;
  private long batchCount;
  private int minPartitionCount;
  private boolean isSubscribed;
  private boolean hasUnlistedJoiner;

  IndexCopy(
      ServingHost host,
      ViewPrograms programs,
      int partition,
      List<Integer> replicaIds,
      LongSupplier subscriptionIds,
      Function<IndexCopy, ReadHandler> readHandlerFactory) {
    this.host = host;
    this.programs = programs;
    this.partition = partition;
    index = new Index(position.mark(), host.getUpdatePool());
    feeder = new FeederSelector(replicaIds);
    basePurger = new BasePurger(host, ViewLoad.createDirectory(host, partition));
    this.subscriptionIds = subscriptionIds;
    reads = readHandlerFactory.apply(this);
  }

  @Override
  public int partition() {
    return partition;
  }

  @Override
  public Index index() {
    return index;
  }

  @Override
  public Watermark getLogWatermark() {
    return logWatermark;
  }

  @Override
  public Watermark getProcessorWatermark() {
    return position.mark().watermark();
  }

  @Override
  public Watermark getGroupWatermark(int groupId) {
    return laggingGroups.getWatermark(groupId, index.getMark().watermark());
  }

  @Override
  public void requestProof() {
    host.sendFeedMessage(feeder.getFeederId(), new FeedMessage.ProofRequest(partition));
  }

  @Override
  public void foldRow(Query query, Consumer<byte[]> onFolded) {
    long requestId = host.getRuntime().random().nextLong(Long.MAX_VALUE);
    rowListenersByRequestId.put(requestId, onFolded);
    if (rowListenersByRequestId.size() > MAX_ROW_REQUEST_COUNT) {
      rowListenersByRequestId.pollFirstEntry();
    }
    host.sendFeedMessage(
        feeder.getFeederId(), new FeedMessage.ErasedRowRequest(partition, requestId, query));
  }

  @Override
  public int getLeaderId() {
    return feeder.getLeaderId();
  }

  @Override
  public @Nullable String getBlockedReason() {

    if (!index.getMark().watermark().hasProof()) {
      return "the index copy is catching up with a replica";
    }
    for (FeatureGroup entry : host.getCatalog().groups()) {
      if (isRequired(entry) && index.findRows(entry.definition().id()) == null) {
        ViewLoad view = views.get(entry.definition().id());
        String problem = view == null ? null : view.findFeederDiskProblem();
        return "the index copy is loading its views" + (problem == null ? "" : "; " + problem);
      }
    }
    return null;
  }

  @Override
  public int getMinPartitionCount() {
    return minPartitionCount;
  }

  public ReadHandler getReads() {
    return reads;
  }

  public NodeReport.Replica createReport(long nowNanos) {
    String reason = getBlockedReason();
    // Term 0 lets any replica's knowledge of the leader take precedence.
    return new NodeReport.Replica(
        partition,
        NodeAddress.NO_NODE,
        0,
        false,
        0,
        reason == null,
        reason,
        index.getMark().watermark().computeAgeMillis(nowNanos),
        findSlowestStage(nowNanos),
        0,
        0,
        0,
        Map.of(),
        host.getCatalog().groups().stream()
            .filter(group -> group.state() == ViewState.READY && !group.active())
            .map(group -> group.definition().id())
            .filter(groupId -> !isServing(groupId))
            .toList(),
        List.of(),
        false,
        null,
        0,
        basePurger.pollPurgedId(),
        0,
        List.of());
  }

  NodeReport.ViewPartition createViewReport(ViewLoad view) {
    NodeReport.ViewPartition report = view.createReport();
    return new NodeReport.ViewPartition(
        partition,
        report.serving() && isCaughtUp(view.getViewId()),
        report.replayedRecordCount(),
        report.totalRecordCount());
  }

  private boolean isServing(int groupId) {
    // No group is loaded until the catalog is migrated.
    ViewLoad view = views.get(groupId);
    return view != null && createViewReport(view).serving();
  }

  private boolean isCaughtUp(int groupId) {
    return index.findRows(groupId) != null && !laggingGroups.isLagging(groupId, host.getNowNanos());
  }

  /**
   * Returns whether the copy needs a group to count as serving. It waits for inactive ones only for
   * the freshness budget after the active ones are loaded.
   */
  private boolean isRequired(FeatureGroup group) {
    return group.state() == ViewState.READY
        && (group.active() || host.getNowNanos() < inactiveLoadDeadlineNanos);
  }

  FeederSelector getFeeder() {
    return feeder;
  }

  @Nullable ViewLoad findView(int viewId) {
    return views.get(viewId);
  }

  /** Starts and frees view versions, to hold exactly {@code viewIds}. */
  void setViewIds(Set<Integer> viewIds) {
    for (ViewLoad view : List.copyOf(views.values())) {
      if (!viewIds.contains(view.getViewId())) {
        view.delete();
        views.remove(view.getViewId());
        renewSubscription();
      }
    }
    for (int viewId : viewIds) {
      views.computeIfAbsent(
          viewId,
          _ ->
              new ViewLoad(
                  host,
                  partition,
                  index,
                  viewId,
                  () -> hasUnlistedJoiner = true,
                  this::renewSubscription));
    }
  }

  void delete() {
    reads.failAll();
    views.values().forEach(ViewLoad::delete);
  }

  void onFeederRestarted() {
    isSubscribed = false;
  }

  void onTick(long nowNanos, long listenedNanos) {
    if (inactiveLoadDeadlineNanos == Long.MAX_VALUE
        && index.getMark().watermark().hasProof()
        && host.getCatalog().groups().stream()
            .noneMatch(
                group ->
                    group.active() && isRequired(group) && !isCaughtUp(group.definition().id()))) {
      inactiveLoadDeadlineNanos = nowNanos + FreshnessBudget.NANOS;
    }
    commitBatches(nowNanos);
    if (views.values().stream().allMatch(ViewLoad::isAttached)) {
      feeder.recordLoadsFinished();
    }
    // A copy that is behind on its own commits closes the window, which is not the feeder's fault.
    if (feeder.selectFeeder(index.isQueueEmpty() && index.hasQueueSpace() ? listenedNanos : 0)
        || !isSubscribed
        || (hasUnlistedJoiner && index.isQueueEmpty())) {
      renewSubscription();
    }
    for (ViewLoad view : views.values()) {
      view.setRequired(
          isRequired(Objects.requireNonNull(host.getCatalog().findGroup(view.getViewId()))));
      view.requestBase(feeder.getFeederId(), nowNanos);
    }
  }

  Collection<ViewLoad> getViewLoads() {
    return views.values();
  }

  void onMessage(int senderId, FeedMessage.Downstream message) {
    if (senderId != feeder.getFeederId()) {
      return;
    }
    switch (message) {
      case FeedMessage.ErasedRow row -> {
        Consumer<byte[]> listener = rowListenersByRequestId.remove(row.requestId());
        if (listener != null) {
          listener.accept(row.state());
        }
      }
      case FeedMessage.BaseStatus status -> {
        ViewLoad view = views.get(status.viewId());
        if (view != null) {
          view.onOffer(senderId, status.offer(), programs.findProgram(status.viewId()));
          if (view.findFeederDiskProblem() != null) {
            feeder.recordBlockedBase();
          }
        }
      }
      case FeedMessage.Delivery delivery -> {
        if (!isSubscribed || delivery.subscriptionId() != subscriptionId) {
          return;
        }
        if (delivery.sequence() == ++receivedSequence && index.hasQueueSpace()) {
          applyPayload(delivery.payload());
        } else {
          renewSubscription();
        }
      }
    }
  }

  private void applyPayload(FeedMessage.Payload payload) {
    switch (payload) {
      case FeedMessage.Batch batch -> receiveBatch(batch);
      case FeedMessage.CatchUp catchUp -> {
        ViewLoad view = Objects.requireNonNull(views.get(catchUp.viewId()));
        view.applyCatchUp(catchUp);
        host.getUpdatePool().returnBatch(catchUp.updates());
        if (catchUp.isJoined() && index.isQueueEmpty()) {
          laggingGroups.removeGroup(view.getViewId());
          view.setLagRecordCount(0);
          view.attachRows();
        } else if (catchUp.isJoined()) {
          renewSubscription();
        }
      }
      case FeedMessage.ViewBehind behind ->
          Objects.requireNonNull(views.get(behind.viewId())).requestNewerBase();
      case FeedMessage.Restart restart -> {
        if (views.values().stream().anyMatch(ViewLoad::isAttached)) {
          LOGGER.warn(
              "partition {}: the log of node {} does not continue offset {}; reloading the views",
              partition,
              feeder.getFeederId(),
              position.mark().getOffset());
        }
        views.values().forEach(ViewLoad::release);
        position = withCheckedProof(restart.position(), Watermark.NO_PROOF);
        logWatermark = position.mark().watermark();
        index.skipTo(position.mark());
        laggingGroups.clearQueue();
        renewSubscription();
      }
    }
  }

  private void receiveBatch(FeedMessage.Batch batch) {
    minPartitionCount = Math.max(minPartitionCount, batch.minPartitionCount());
    IndexedWatermark mark = batch.position().mark();
    long knownProofNanos = position.mark().watermark().proofNanos();
    if (mark.watermark().proofNanos() > knownProofNanos) {
      feeder.recordProgress(batch.leaderId());
    }
    // A proof also holds for every later offset.
    position = withCheckedProof(batch.position(), knownProofNanos);
    mark = position.mark();
    logWatermark =
        batch.logWatermark().proofNanos() < knownProofNanos
            ? mark.watermark()
            : batch.logWatermark();
    laggingGroups.enqueueBatch(batch.laggingViews());
    index.enqueueBatch(new IndexBatch(++batchCount, mark, batch.recordCount(), batch.views()));
    commitBatches(host.getNowNanos());
  }

  /** Keeps {@code knownProofNanos} if the feeder's proof is older, or follows a missed command. */
  private Position withCheckedProof(Position received, long knownProofNanos) {
    IndexedWatermark mark = received.mark();
    long proofNanos =
        CatalogCheck.selectProof(host, mark.watermark().proofNanos(), knownProofNanos);
    return new Position(mark.withProof(proofNanos), received.term());
  }

  private void commitBatches(long nowNanos) {
    Watermark previous = index.getMark().watermark();
    while (index.commitNextBatch(nowNanos) != null) {
      laggingGroups.commitBatch(previous, index.getMark().watermark(), nowNanos);
      previous = index.getMark().watermark();
    }
    for (ViewLoad view : views.values()) {
      view.setLagRecordCount(previous.offset() - getGroupWatermark(view.getViewId()).offset());
    }
    reads.answerWaitingReads(nowNanos);
  }

  /** Ends the current subscription, and starts another unless the index can take no batch. */
  private void renewSubscription() {
    isSubscribed = index.hasQueueSpace();
    if (!isSubscribed) {
      return;
    }
    List<Integer> attachedViewIds =
        views.values().stream().filter(ViewLoad::isAttached).map(ViewLoad::getViewId).toList();
    List<FeedMessage.JoiningView> joiningViews =
        views.values().stream().flatMap(view -> Stream.ofNullable(view.describeJoin())).toList();
    // Rows attach only to an index whose queue is empty.
    hasUnlistedJoiner = !joiningViews.isEmpty() && !index.isQueueEmpty();
    receivedSequence = 0;
    subscriptionId = subscriptionIds.getAsLong();
    host.sendFeedMessage(
        feeder.getFeederId(),
        new FeedMessage.Subscribe(
            partition,
            subscriptionId,
            position,
            attachedViewIds,
            laggingGroups.getReceivedOffsets(),
            hasUnlistedJoiner ? List.of() : joiningViews));
  }
}
