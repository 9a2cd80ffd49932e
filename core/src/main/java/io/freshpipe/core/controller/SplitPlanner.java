package io.freshpipe.core.controller;

import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.PartitionSplit.Phase;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.storage.migration.CatalogMigration;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a {@link PartitionSplit} through its phases. The functions here are pure. */
final class SplitPlanner {
  private static final int MIN_READY_REPLICA_COUNT = 2;

  private final ClusterMetadata metadata;
  private final PartitionSplit split;
  private final Map<Integer, IndexedReport> reports;

  /** {@code reports} are those of the running nodes. */
  SplitPlanner(ClusterMetadata metadata, Map<Integer, IndexedReport> reports) {
    this.metadata = metadata;
    this.reports = reports;
    split = metadata.getSplit();
  }

  static CommandEffect requestSplit(int expectedCount, ClusterMetadata metadata) {
    PartitionSplit split = metadata.getSplit();
    boolean isIdle = split.phase() == Phase.IDLE;
    if (isIdle && expectedCount == split.parentCount()) {
      return CommandEffect.changeNothing(
          Status.OK, "the cluster already has " + expectedCount + " partitions");
    }
    if (expectedCount != 0 && expectedCount != split.getTargetCount()) {
      return CommandEffect.changeNothing(
          Status.CONFLICT,
          "a split of %d partitions gives %d, not %d"
              .formatted(split.parentCount(), split.getTargetCount(), expectedCount));
    }
    if (split.getTargetCount() > ClusterMetadata.MAX_PARTITION_COUNT) {
      return CommandEffect.changeNothing(
          Status.CONFLICT,
          "%d partitions would exceed the limit of %d"
              .formatted(split.getTargetCount(), ClusterMetadata.MAX_PARTITION_COUNT));
    }
    return changeSplit(
        "the %d partitions are being split into %d"
            .formatted(split.parentCount(), split.getTargetCount()),
        isIdle ? split.withPhase(Phase.PENDING) : split);
  }

  static CommandEffect cancelSplit(ClusterMetadata metadata) {
    return switch (metadata.getSplit().phase()) {
      case IDLE -> CommandEffect.changeNothing(Status.OK, "no split is running");
      case PENDING, COPYING ->
          changeSplit("the split is cancelled", metadata.getSplit().endSplit());
      case SWITCHING ->
          CommandEffect.changeNothing(
              Status.CONFLICT,
              "the new partitions already take writes, so the split cannot be cancelled");
    };
  }

  /** Returns the delta to the next phase, or null. */
  @Nullable MetadataDelta createDelta() {
    PartitionSplit next =
        switch (split.phase()) {
          case IDLE -> null;
          case PENDING -> {
            Integer omittedId = split.omittedNodeId();
            if (omittedId != null && !listDownHostIds().contains(omittedId)) {
              yield split.restartWithout(null);
            }
            yield findStartObstacle() == null
                ? split.startCopying(metadata.version() + 1, metadata.history().getCurrentId())
                : null;
          }
          case COPYING -> {
            // After a loss of entries, a child may have records that its parent has replaced.
            if (findPrecedingWork() != null
                || !metadata.history().isValid(split.historyId())
                || metadata.partitions().stream()
                    .anyMatch(placement -> placement.epoch() > split.id())) {
              yield split.withPhase(Phase.PENDING);
            }
            Integer failedId = findNodeThatBlocksChildren();
            if (failedId != null) {
              yield split.restartWithout(failedId);
            }
            yield streamChildObstacles().findAny().isEmpty()
                ? split.withPhase(Phase.SWITCHING)
                : null;
          }
          case SWITCHING -> streamChildObstacles().findAny().isEmpty() ? split.endSplit() : null;
        };
    return next == null ? null : MetadataDelta.createSplitDelta(metadata, next);
  }

  /** Returns null unless a split is running. */
  ClusterStatus.@Nullable Split describeSplit() {
    if (split.phase() == Phase.IDLE) {
      return null;
    }
    if (split.phase() == Phase.PENDING) {
      return new ClusterStatus.Split(
          split.phase(), split.getTargetCount(), 0, findStartObstacle(), null);
    }
    List<String> obstacles = streamChildObstacles().toList();
    return new ClusterStatus.Split(
        split.phase(),
        split.getTargetCount(),
        split.parentCount() - obstacles.size(),
        obstacles.isEmpty() ? null : obstacles.getFirst(),
        findBlockedChild());
  }

  /** A new partition elects no leader until all of its replicas have reached each other. */
  private @Nullable String findBlockedChild() {
    for (int child = split.parentCount(); child < split.getTargetCount(); child++) {
      List<String> reasons = new ArrayList<>();
      for (int nodeId : metadata.getPlacement(child).hosts()) {
        IndexedReport report = reports.get(nodeId);
        NodeReport.Replica replica = report == null ? null : report.findReplica(child);
        if (split.phase() == Phase.COPYING
            && replica != null
            && replica.leaderId() == NodeAddress.NO_NODE
            && replica.blockedReason() != null) {
          reasons.add("on node %d, %s".formatted(nodeId, replica.blockedReason()));
        }
      }
      if (!reasons.isEmpty()) {
        return "partition %d: %s".formatted(child, String.join("; ", reasons));
      }
    }
    return null;
  }

  /**
   * Returns the only host that is down, if one of its children has no leader. That child's first
   * election may need the host's report, so it could not remove the host.
   */
  private @Nullable Integer findNodeThatBlocksChildren() {
    List<Integer> downIds = listDownHostIds();
    if (downIds.size() != 1 || split.omitsNode(downIds.getFirst())) {
      return null;
    }
    int downId = downIds.getFirst();
    return IntStream.range(split.parentCount(), split.getTargetCount())
            .anyMatch(child -> isLeaderlessWithout(child, downId))
        ? downId
        : null;
  }

  /** A missing report shows nothing, since a new metadata leader has none at first. */
  private boolean isLeaderlessWithout(int child, int downId) {
    List<Integer> hostIds = metadata.getPlacement(child).hosts();
    return hostIds.contains(downId)
        && hostIds.stream()
            .filter(nodeId -> nodeId != downId)
            .map(reports::get)
            .map(report -> report == null ? null : report.findReplica(child))
            .allMatch(replica -> replica != null && !replica.isLeader());
  }

  private List<Integer> listDownHostIds() {
    return metadata.findHostIds().stream().filter(nodeId -> !isUp(nodeId)).toList();
  }

  private static CommandEffect changeSplit(String message, PartitionSplit split) {
    return new CommandEffect(AdminResult.of(Status.OK, message), null, List.of(), 0, split, null);
  }

  /** Returns the work for which a split waits, and discards its copies; or null. */
  private @Nullable String findPrecedingWork() {
    if (CatalogMigration.isPending(metadata.catalog())) {
      return "the catalog is being migrated";
    }
    String conflict = MaintenanceJob.findConflict(MaintenanceJob.Kind.SPLIT, metadata);
    if (conflict != null) {
      return conflict;
    }
    return metadata.partitions().stream().anyMatch(Placement::isMoving)
            || metadata.nodes().stream().anyMatch(node -> node.state() == NodeState.DRAINING)
        ? "replicas are moving"
        : null;
  }

  private @Nullable String findStartObstacle() {
    for (int nodeId : new TreeSet<>(metadata.findHostIds())) {
      if (split.omitsNode(nodeId)) {
        continue;
      }
      IndexedReport indexed = reports.get(nodeId);
      if (indexed == null || !isUp(nodeId)) {
        return "node " + nodeId + " is not UP";
      }
      NodeReport report = indexed.getReport();
      if (report.replicas().stream()
          .anyMatch(
              replica ->
                  replica.partition() >= split.parentCount()
                      && replica.childState() == NodeReport.ChildState.READY)) {
        return "node " + nodeId + " still has the copies of an earlier attempt";
      }
      if (report.replicas().stream()
          .anyMatch(replica -> replica.partition() < split.parentCount() && !replica.serving())) {
        return "node " + nodeId + " has replicas that do not serve yet";
      }
      long missingBytes =
          report.replicas().stream().mapToLong(NodeReport.Replica::historyBytes).sum() / 2
              - DiskSpace.computeSpareBytes(report);
      if (missingBytes > 0) {
        return "node %d needs %d MB more free disk space for the copy of half of its history"
            .formatted(nodeId, Math.ceilDiv(missingBytes, 1_000_000));
      }
    }
    return findPrecedingWork();
  }

  /** Returns one reason for each child that holds the next phase back. */
  private Stream<String> streamChildObstacles() {
    return IntStream.range(split.parentCount(), split.getTargetCount())
        .mapToObj(this::findChildObstacle)
        .filter(Objects::nonNull);
  }

  private @Nullable String findChildObstacle(int child) {
    Placement placement = metadata.getPlacement(child);
    int readyCount = 0;
    boolean hasReadyLeader = false;
    for (int nodeId :
        Stream.concat(placement.hosts().stream(), placement.indexCopies().target().stream())
            .toList()) {
      IndexedReport report = reports.get(nodeId);
      NodeReport.Replica replica = report == null ? null : report.findReplica(child);
      boolean hasLog = placement.hosts().contains(nodeId);
      if (replica != null && (hasLog ? hasFinishedPhase(replica) : replica.serving())) {
        readyCount += hasLog ? 1 : 0;
        hasReadyLeader |= replica.isLeader();
      } else if (split.phase() == Phase.COPYING && isUp(nodeId)) {
        // Later, a replica that is behind catches up with its peers.
        String reason = replica == null ? null : replica.blockedReason();
        return "partition %d on node %d: %s"
            .formatted(
                child,
                nodeId,
                Objects.requireNonNullElse(reason, "the replica is copying or uploading history"));
      }
    }
    return readyCount >= MIN_READY_REPLICA_COUNT && hasReadyLeader
        ? null
        : "partition " + child + " lacks a leader and a follower with all of its records";
  }

  private boolean hasFinishedPhase(NodeReport.Replica replica) {
    return replica.childState() == NodeReport.ChildState.SWITCHED
        || (replica.childState() == NodeReport.ChildState.READY && split.phase() == Phase.COPYING);
  }

  private boolean isUp(int nodeId) {
    return Objects.requireNonNull(metadata.findNode(nodeId)).state() == NodeState.UP;
  }
}
