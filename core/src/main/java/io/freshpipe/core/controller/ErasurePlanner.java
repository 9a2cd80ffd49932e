package io.freshpipe.core.controller;

import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.compute.pipeline.RegroupingPlanner;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ResendFilter;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a batch of erasures through its {@link MaintenanceJob.Phase}s, on the metadata leader. See
 * journal/erasure.md.
 */
record ErasurePlanner(ClusterMetadata metadata, NodeTracker tracker) {
  private static final long BATCH_INTERVAL_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Returns the catalog after the next step, or null if none is due. */
  @Nullable Catalog advanceErasures(long timeMillis, long nowNanos) {
    Catalog catalog = metadata.catalog();
    ErasureProgress progress = catalog.getErasureProgress();
    if (timeMillis == 0 || catalog.getErasures().entries().isEmpty()) {
      return null;
    }
    Erasures erasures = catalog.getErasures();
    ResendFilter filter = erasures.getResendFilter();
    List<ErasedEvents> retries =
        tracker.getReports().values().stream()
            .flatMap(report -> report.getErasedEvents().stream())
            .filter(filter::lacksRetry)
            .toList();
    if (!retries.isEmpty()) {
      return catalog.withErasures(erasures.withResendFilter(filter.addEvents(retries)));
    }
    return switch (MaintenanceJob.findRunningBatchPhase(progress)) {
      case REWRITING -> finishRewrite(catalog, progress);
      case REBUILDING -> replaceNextGroup(catalog, progress);
      // A node that is down delays only the confirmation, and no later batch.
      case PURGING ->
          metadata.nodes().stream().anyMatch(node -> isDown(node.id()))
              ? advanceNextBatch(catalog, timeMillis, nowNanos)
              : finishPurge(catalog, progress);
      case null, default -> advanceNextBatch(catalog, timeMillis, nowNanos);
    };
  }

  private @Nullable Catalog advanceNextBatch(Catalog catalog, long timeMillis, long nowNanos) {
    Erasures erasures = catalog.getErasures();
    ErasureProgress progress = erasures.progress();
    ResendFilter filter = erasures.getResendFilter();
    return switch (MaintenanceJob.findNextBatchPhase(erasures)) {
      case PENDING ->
          isBatchDue(progress, timeMillis) && canStartBatch() && !canStartSplit()
              ? catalog.withErasures(
                  erasures.withResendFilter(filter.startCollection(erasures.lastId())))
              : removeExpiredErasures(catalog, progress, timeMillis);
      case COLLECTING -> advanceCollection(catalog, filter, nowNanos);
      case STARTING ->
          canStartBatch()
              ? catalog.withErasureProgress(progress.startBatch(filter.collectedId(), timeMillis))
              : null;
      case null, default -> removeExpiredErasures(catalog, progress, timeMillis);
    };
  }

  private @Nullable Catalog finishRewrite(Catalog catalog, ErasureProgress progress) {
    return haveAllReported(
            placement -> placement.hosts().stream().filter(nodeId -> !isDown(nodeId)),
            replica -> replica.rewrittenErasureId() >= progress.batchId())
        ? catalog.withErasureProgress(progress.finishRewrite(catalog.nextViewId()))
        : null;
  }

  private @Nullable Catalog finishPurge(Catalog catalog, ErasureProgress progress) {
    return haveAllReported(
                placement ->
                    Stream.concat(placement.hosts().stream(), placement.getReadHosts().stream()),
                replica -> replica.purgedErasureId() >= progress.rebuiltId())
            && haveAllLeadersReported()
            && haveAllMembersPurged(progress.rebuiltId())
        ? catalog.withErasureProgress(progress.finishPurge())
        : null;
  }

  /** Returns null unless a leader has reported a new page of erased events that is not its last. */
  private @Nullable Catalog addNextPage(Catalog catalog, ResendFilter filter) {
    long expiredId = catalog.getErasureProgress().expiredId();
    return tracker.getReports().values().stream()
        .flatMap(report -> report.getReport().replicas().stream())
        .filter(replica -> replica.collectedErasureId() == 0)
        .map(NodeReport.Replica::erasedEvents)
        .filter(
            page ->
                page.stream()
                    .anyMatch(
                        events -> events.erasureId() > expiredId && filter.lacksFirstId(events)))
        .findFirst()
        .map(
            page ->
                catalog.withErasures(
                    catalog.getErasures().withResendFilter(filter.addEvents(page))))
        .orElse(null);
  }

  /** Ends the collection once a replica of each partition has reported its last page. */
  private @Nullable Catalog advanceCollection(Catalog catalog, ResendFilter filter, long nowNanos) {
    Map<Integer, List<ErasedEvents>> eventsByPartition = new TreeMap<>();
    tracker.getReports().values().stream()
        .flatMap(report -> report.getReport().replicas().stream())
        .filter(replica -> replica.collectedErasureId() == filter.requestedId())
        .forEach(replica -> eventsByPartition.put(replica.partition(), replica.erasedEvents()));
    if (!IntStream.range(0, metadata.getPartitionCount())
        .allMatch(eventsByPartition::containsKey)) {
      return addNextPage(catalog, filter);
    }
    // Leaders then store surrogates, which a replica must know to correct its distinct counts.
    if (!tracker.findNodesBelowVersion(metadata, metadata.version(), nowNanos).isEmpty()) {
      return null;
    }
    List<ErasedEvents> events = eventsByPartition.values().stream().flatMap(List::stream).toList();
    return catalog.withErasures(
        catalog.getErasures().withResendFilter(filter.addEvents(events).finishCollection()));
  }

  /** A split that has waited for a batch precedes the next, or urgent erasures would starve it. */
  private boolean canStartSplit() {
    return metadata.getSplit().phase() == PartitionSplit.Phase.PENDING
        && new SplitPlanner(metadata, tracker.getReports()).createDelta() != null;
  }

  private static boolean isBatchDue(ErasureProgress progress, long timeMillis) {
    return progress.urgentId() > progress.batchId()
        || Math.abs(timeMillis - progress.batchTimeMillis()) >= BATCH_INTERVAL_MILLIS;
  }

  /**
   * No record that an erasure's time covers may be appended after the collection has started, and
   * none that its resend filter covers after the batch has.
   */
  private boolean canStartBatch() {
    return MaintenanceJob.findConflict(MaintenanceJob.Kind.ERASURE_BATCH, metadata) == null
        && IntStream.range(0, metadata.getPartitionCount())
            .noneMatch(
                partition ->
                    tracker.mayHaveOutdatedLeader(metadata, partition, metadata.version()));
  }

  private static @Nullable Catalog replaceNextGroup(Catalog catalog, ErasureProgress progress) {
    List<FeatureGroup> groups =
        catalog.groups().stream()
            .filter(
                group ->
                    group.definition().id() < progress.minGroupId()
                        && group.state() != ViewState.FAILED)
            .toList();
    if (groups.isEmpty()) {
      return catalog.withErasureProgress(progress.finishRebuild());
    }
    return groups.stream()
        .filter(group -> catalog.regrouping() == null && group.state() == ViewState.READY)
        .findFirst()
        .map(group -> catalog.withRegrouping(RegroupingPlanner.planReplacement(catalog, group)))
        .orElse(null);
  }

  private static @Nullable Catalog removeExpiredErasures(
      Catalog catalog, ErasureProgress progress, long timeMillis) {
    // The horizons are committed, and no stream accepts an event from before its own.
    // A table has none.
    long horizon =
        TableCommands.hasRecentDrop(catalog, timeMillis)
            ? 0
            : catalog.streams().stream()
                .filter(stream -> !stream.isTable() || TableCommands.canRestoreErasedRows(stream))
                .mapToLong(StreamSchema::retentionHorizon)
                .min()
                .orElse(0);
    long expiredId =
        Math.min(
            progress.purgedId(),
            (Math.min(horizon, timeMillis) / BATCH_INTERVAL_MILLIS - 1) * BATCH_INTERVAL_MILLIS);
    // A longer retention accepts no event that expiredId covers, so it rises only for an erasure.
    return expiredId > progress.expiredId()
            && !catalog.getErasures().selectIds(0, expiredId).isEmpty()
        ? catalog.withErasureProgress(progress.withExpiredId(expiredId))
        : null;
  }

  private boolean haveAllReported(
      Function<Placement, Stream<Integer>> selectHosts, Predicate<NodeReport.Replica> isFinished) {
    return IntStream.range(0, metadata.getPartitionCount())
        .allMatch(
            partition ->
                selectHosts
                    .apply(metadata.getPlacement(partition))
                    .allMatch(
                        nodeId -> {
                          IndexedReport report = tracker.getReports().get(nodeId);
                          NodeReport.Replica replica =
                              report == null ? null : report.findReplica(partition);
                          return replica != null && isFinished.test(replica);
                        }));
  }

  /** A member may have files of partitions that it no longer hosts. */
  private boolean haveAllMembersPurged(long erasureId) {
    return metadata.nodes().stream()
        .filter(node -> node.state() != NodeState.REMOVED)
        .map(node -> tracker.getReports().get(node.id()))
        .allMatch(report -> report != null && report.hasPurgedErasure(erasureId));
  }

  /** Only a leader's report covers the objects. */
  private boolean haveAllLeadersReported() {
    return tracker.getReports().values().stream()
            .flatMap(report -> report.getReport().replicas().stream())
            .filter(
                replica ->
                    replica.isLeader()
                        && replica.partition() >= 0
                        && replica.partition() < metadata.getPartitionCount())
            .mapToInt(NodeReport.Replica::partition)
            .distinct()
            .count()
        == metadata.getPartitionCount();
  }

  private boolean isDown(int nodeId) {
    return Objects.requireNonNull(metadata.findNode(nodeId)).state() == NodeState.DOWN;
  }
}
