package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.cluster.ReplayQueue;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.operations.rekey.RekeyStates;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a view version becomes {@code READY} or {@code FAILED}.
 *
 * <p>A stored report may predate a restart of its node. So when the stored reports show a version
 * as served everywhere, the leader starts a new round, and decides from the reports that answer it.
 *
 * <p>Once two replicas of each partition serve a version, the third ones have a grace period. They
 * then follow as a repair. See journal/starved-replicas.md.
 */
final class ReadinessTracker {
  private static final int MIN_SERVING_REPLICA_COUNT = 2;

  /** Each delta sends the whole catalog to every node and client, so versions share one. */
  private static final long DELTA_INTERVAL_PER_VERSION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MIN_GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The grace period is at least this fraction of the replay's time. */
  private static final double GRACE_FRACTION = 0.1;

  private static final long NO_GRACE = Long.MAX_VALUE;

  private final NodeTracker tracker;
  private final ReplayProgress progress;
  private final LongSupplier roundStarter;
  private final Map<Integer, Check> checks = new TreeMap<>();
  private long nextCheckNanos = Long.MIN_VALUE;

  private static final class Check {
    final long startNanos;
    final PartitionScan allReplicas = new PartitionScan();
    final PartitionScan twoReplicas = new PartitionScan();
    long graceEndNanos = NO_GRACE;
    // The round that must confirm the version, or 0.
    long confirmationRound;

    Check(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  /** Starts where it last stopped, so an unfinished replay costs one lookup a tick. */
  private static final class PartitionScan {
    private int partition;

    boolean matchesAll(int partitionCount, IntPredicate condition) {
      for (int i = 0; i < partitionCount; i++) {
        if (!condition.test(partition)) {
          return false;
        }
        partition = (partition + 1) % partitionCount;
      }
      return true;
    }
  }

  ReadinessTracker(NodeTracker tracker, ReplayProgress progress, LongSupplier roundStarter) {
    this.tracker = tracker;
    this.progress = progress;
    this.roundStarter = roundStarter;
  }

  /** Returns a delta that makes the finished versions {@code READY}, or null if there is none. */
  @Nullable MetadataDelta createReadyDelta(ClusterMetadata metadata, long nowNanos) {
    if (nowNanos < nextCheckNanos) {
      return null;
    }
    Catalog catalog = metadata.catalog();
    Map<Integer, Long> eventCounts = new TreeMap<>();
    Set<Integer> checkedIds = new HashSet<>();
    for (ViewEntry view : ReplayQueue.listAdmittedVersions(catalog)) {
      int viewId = view.definition().id();
      if (view.state() != ViewState.REPLAYING
          || RekeyStates.findIncompleteKey(catalog, view) != null) {
        continue;
      }
      checkedIds.add(viewId);
      if (isConfirmed(viewId, metadata, nowNanos)) {
        if (eventCounts.isEmpty()) {
          progress.measureViews(metadata, tracker.getReports().values(), nowNanos);
        }
        eventCounts.put(viewId, progress.raiseCount(viewId, 0));
      }
    }
    if (catalog.regrouping() != null) {
      checkedIds.add(catalog.regrouping().group().id());
    }
    checks.keySet().retainAll(checkedIds);
    if (eventCounts.isEmpty()) {
      return null;
    }
    nextCheckNanos = nowNanos + catalog.views().size() * DELTA_INTERVAL_PER_VERSION_NANOS;
    List<ViewEntry> views =
        catalog.views().stream()
            .map(
                view ->
                    eventCounts.containsKey(view.definition().id())
                        ? view.withState(ViewState.READY, null)
                        : view)
            .toList();
    return MetadataDelta.createCatalogDelta(metadata, catalog.withViews(views), eventCounts);
  }

  /** Returns a delta that fails an unfinished version that a node cannot build, or null. */
  @Nullable MetadataDelta createFailureDelta(ClusterMetadata metadata) {
    for (Map.Entry<Integer, IndexedReport> entry : tracker.getReports().entrySet()) {
      for (NodeReport.View report : entry.getValue().getReport().views()) {
        ViewEntry view =
            report.failure() == null ? null : metadata.catalog().findView(report.viewId());
        if (view != null && ReplayProgress.isUnfinished(view)) {
          String failure = "node " + entry.getKey() + ": " + report.failure();
          Catalog catalog =
              CommandEffect.changeViewState(metadata.catalog(), view, ViewState.FAILED, failure);
          int viewId = report.viewId();
          return MetadataDelta.createCatalogDelta(
              metadata, catalog, Map.of(viewId, progress.raiseCount(viewId, 0)));
        }
      }
    }
    return null;
  }

  /** Returns whether fresh reports show that every partition serves the group {@code viewId}. */
  boolean isConfirmed(int viewId, ClusterMetadata metadata, long nowNanos) {
    Check check = checks.computeIfAbsent(viewId, _ -> new Check(nowNanos));
    if (check.confirmationRound > 0
        && !tracker.findNodesBelowRound(metadata, check.confirmationRound, nowNanos).isEmpty()) {
      return false;
    }
    if (!check.allReplicas.matchesAll(
            metadata.getPartitionCount(),
            partition -> isServed(viewId, partition, metadata, nowNanos))
        && !hasGraceEnded(check, viewId, metadata, nowNanos)) {
      check.confirmationRound = 0;
      return false;
    }
    if (check.confirmationRound == 0) {
      check.confirmationRound = roundStarter.getAsLong();
      return false;
    }
    return true;
  }

  /** A regrouping replaces the rows that reads use, so it waits for every replica. */
  private boolean hasGraceEnded(Check check, int viewId, ClusterMetadata metadata, long nowNanos) {
    Catalog catalog = metadata.catalog();
    if (metadata.hasIndexNodes()
        || metadata.featureLevel() < FeatureLevels.FIFTH
        || catalog.findView(viewId) == null
        || catalog.findGroup(viewId) == null
        || (check.graceEndNanos != NO_GRACE && nowNanos < check.graceEndNanos)) {
      return false;
    }
    if (!check.twoReplicas.matchesAll(
        metadata.getPartitionCount(),
        partition ->
            countServingReplicas(viewId, partition, metadata) >= MIN_SERVING_REPLICA_COUNT)) {
      check.graceEndNanos = NO_GRACE;
    } else if (check.graceEndNanos == NO_GRACE) {
      check.graceEndNanos =
          nowNanos
              + Math.max(MIN_GRACE_NANOS, (long) ((nowNanos - check.startNanos) * GRACE_FRACTION));
    }
    return nowNanos >= check.graceEndNanos;
  }

  private int countServingReplicas(int viewId, int partition, ClusterMetadata metadata) {
    int servingCount = 0;
    for (int nodeId : metadata.getPlacement(partition).hosts()) {
      IndexedReport report = tracker.getReports().get(nodeId);
      if (report != null && report.isViewServed(viewId, partition)) {
        NodeReport.Replica replica = report.findReplica(partition);
        servingCount += replica != null && replica.serving() ? 1 : 0;
      }
    }
    return servingCount;
  }

  private boolean isServed(int viewId, int partition, ClusterMetadata metadata, long nowNanos) {
    // Replicas answer decisions with a write, also beside index nodes.
    return isServedBy(NodeRole.REPLICA, viewId, partition, metadata, nowNanos)
        && (!metadata.hasIndexNodes()
            || isServedBy(NodeRole.INDEX, viewId, partition, metadata, nowNanos));
  }

  private boolean isServedBy(
      NodeRole role, int viewId, int partition, ClusterMetadata metadata, long nowNanos) {
    Placement placement = metadata.getPlacement(partition);
    boolean isIndex = role == NodeRole.INDEX;
    // A version without a group only compiles, which takes no replica that does not serve.
    boolean isReplayed = metadata.catalog().findGroup(viewId) != null;
    int servingCount = 0;
    int runningCount = 0;
    boolean isMoving =
        isIndex ? !placement.indexCopies().leaving().isEmpty() : placement.isMoving();
    for (int nodeId : isIndex ? placement.getReadHosts() : placement.hosts()) {
      IndexedReport report = tracker.getReports().get(nodeId);
      if (report == null) {
        if (tracker.isRunning(Objects.requireNonNull(metadata.findNode(nodeId)), nowNanos)) {
          return false;
        }
        continue;
      }
      runningCount++;
      NodeReport.Replica replica = report.findReplica(partition);
      boolean isReplicaServing = replica != null && replica.serving();
      if (report.isViewServed(viewId, partition)) {
        servingCount += isReplicaServing ? 1 : 0;
      } else if (isIndex == metadata.hasIndexNodes()
          && (isReplicaServing || (isReplayed && !isMoving))) {
        // Of the read hosts, only one that is still being copied, or is removed, is not waited for.
        return false;
      }
    }
    // One failure leaves two of three replicas, but only one of two index copies.
    int requiredCount = isIndex && runningCount == 1 ? 1 : MIN_SERVING_REPLICA_COUNT;
    return !isReplayed || servingCount >= requiredCount;
  }
}
