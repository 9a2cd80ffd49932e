package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.CompilationTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.ClockVoters;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.catalog.Erasures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps node states and placements current, on the metadata leader. */
final class TopologyManager {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyManager.class);
  private static final int MAX_MOVES_PER_NODE = 8;
  private static final String PLANNER_NAME = "the placement";

  /** Free disk space changes without a change of the metadata. */
  private static final long PLAN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** An index copy holds no history, so replacing it during a reboot costs little. */
  private static final long MAX_INDEX_REPLACEMENT_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final NodeTracker tracker;
  private final ZoneOutageTracker zoneOutages;
  private final AddressPublisher addresses;
  private final TaskExecutor executor;
  private final PlannerGuard guard;
  private final long replacementDelayNanos;
  private final PartitionWeigher weigher = new PartitionWeigher();
  private final Map<Integer, NodeInfo> registrations = new TreeMap<>();
  private final Map<Integer, Long> settledEpochs = new TreeMap<>();
  private PlacementPlanner.@Nullable Input plannedInput;
  private Map<Integer, List<Integer>> plannedTargets = Map.of();
  private Set<Integer> plannedReporterIds = Set.of();
  private @Nullable String placementProblem;
  private long planExpiryNanos;
  private boolean isPlanning;
  private boolean hasHadAllReports;

  TopologyManager(
      NodeTracker tracker,
      ZoneOutageTracker zoneOutages,
      AddressPublisher addresses,
      TaskExecutor executor,
      PlannerGuard guard,
      long replacementDelayNanos) {
    this.tracker = tracker;
    this.zoneOutages = zoneOutages;
    this.addresses = addresses;
    this.executor = executor;
    this.guard = guard;
    this.replacementDelayNanos = replacementDelayNanos;
  }

  void recordRegistration(NodeInfo node, ClusterMetadata metadata) {
    NodeEntry entry = metadata.findNode(node.id());
    // A node keeps the role with which it first registered. Its readiness check says so.
    NodeRole role = entry == null ? node.role() : entry.info().role();
    registrations.put(
        node.id(),
        new NodeInfo(
            node.address(),
            node.machine(),
            node.zone(),
            role,
            node.featureLevels(),
            node.bootId()));
  }

  void recordReport(NodeReport report, ClusterMetadata metadata) {
    for (NodeReport.Replica replica : report.replicas()) {
      int partition = replica.partition();
      if (replica.isLeader()
          && partition >= 0
          && partition < metadata.getPartitionCount()
          && metadata.getPlacement(partition).isMoving()) {
        settledEpochs.put(partition, replica.settledEpoch());
      }
    }
  }

  /** Returns why the last plan has left replicas that must move, or null. */
  @Nullable String getPlacementProblem() {
    return placementProblem;
  }

  /** Returns the next change of nodes and placements, or null. */
  @Nullable MetadataDelta createDelta(ClusterMetadata metadata, RaftGroup group, long nowNanos) {
    long version = metadata.version() + 1;
    List<NodeEntry> nodes = findChangedNodes(metadata, nowNanos);
    Map<Integer, Placement> placements = new TreeMap<>();
    settledEpochs.put(ClusterMetadata.METADATA_GROUP, group.getSettledEpoch());
    settledEpochs.keySet().removeIf(groupId -> !metadata.getPlacement(groupId).isMoving());
    settledEpochs.forEach(
        (groupId, epoch) -> {
          if (metadata.getPlacement(groupId).epoch() == epoch) {
            placements.put(groupId, metadata.getPlacement(groupId).finishMove());
          }
        });
    // If this delta does not commit, another needs a new report.
    settledEpochs.clear();
    if (nodes.isEmpty() && !cancelReplacements(metadata, placements) && !isPlanning) {
      applyOrStartPlan(metadata, placements, nowNanos);
    }
    // The first sample of a term would otherwise precede the reports.
    hasHadAllReports = hasHadAllReports || tracker.hasAllReports(metadata, nowNanos);
    if (hasHadAllReports) {
      weigher
          .measureChangedWeights(metadata.partitions(), tracker.getReports().values(), nowNanos)
          .forEach(
              (partition, weight) ->
                  placements.put(
                      partition,
                      placements
                          .getOrDefault(partition, metadata.getPlacement(partition))
                          .withWeight(weight)));
    }
    if (nodes.isEmpty() && metadata.hasIndexNodes()) {
      PlacementPlanner.Input input =
          createInput(
              metadata,
              Math.min(replacementDelayNanos, MAX_INDEX_REPLACEMENT_DELAY_NANOS),
              nowNanos);
      new IndexPlanner(metadata.nodes(), input.unresponsiveNodeIds(), input.expiredIds())
          .planCopies(metadata.partitions(), tracker.getReports())
          .forEach(
              (partition, copies) ->
                  placements.put(
                      partition,
                      placements
                          .getOrDefault(partition, metadata.getPlacement(partition))
                          .withIndexCopies(copies)));
    }
    return nodes.isEmpty() && placements.isEmpty()
        ? null
        : new MetadataDelta(version, nodes, placements, null, Map.of(), null);
  }

  /** Adds the moves of the last plan to {@code placements} if it is still valid, or plans again. */
  private void applyOrStartPlan(
      ClusterMetadata metadata, Map<Integer, Placement> placements, long nowNanos) {
    PlacementPlanner.Input input = createInput(metadata, replacementDelayNanos, nowNanos);
    if (metadata.getSplit().hasChildren()) {
      // A child needs its parent on the same nodes, so only repairs go on.
      plannedTargets = new TreeMap<>(plannedTargets);
      plannedTargets
          .keySet()
          .removeIf(
              groupId ->
                  groupId != ClusterMetadata.METADATA_GROUP
                      && Collections.disjoint(
                          metadata.getPlacement(groupId).target(), input.expiredIds()));
    }
    if (!plannedTargets.isEmpty()
        && plannedInput != null
        && input.hasSameTargetsAndNodes(plannedInput)) {
      plannedTargets.forEach(
          (groupId, target) -> {
            Placement current = placements.getOrDefault(groupId, metadata.getPlacement(groupId));
            placements.put(
                groupId, startMove(current, target, metadata.version() + 1, input.expiredIds()));
          });
    } else if (!input.equals(plannedInput)
        || !tracker.getReports().keySet().equals(plannedReporterIds)
        || nowNanos >= planExpiryNanos) {
      planExpiryNanos = nowNanos + PLAN_LIFETIME_NANOS;
      startPlanning(input);
    }
  }

  private static Placement startMove(
      Placement current, List<Integer> target, long epoch, Set<Integer> expiredIds) {
    Placement moving = current.withTarget(target, epoch);
    for (int donorId : current.target()) {
      if (!target.contains(donorId) && expiredIds.contains(donorId)) {
        int receiverId =
            target.stream()
                .filter(nodeId -> !current.target().contains(nodeId))
                .findFirst()
                .orElseThrow();
        return moving.withReplacement(new Placement.Replacement(donorId, receiverId));
      }
    }
    return moving;
  }

  /**
   * Gives each partition back to its failed node if that has returned with more history than the
   * receiver has copied. Returns whether it added any such change to {@code placements}.
   */
  private boolean cancelReplacements(ClusterMetadata metadata, Map<Integer, Placement> placements) {
    int initialCount = placements.size();
    for (int partition = 0; partition < metadata.getPartitionCount(); partition++) {
      Placement placement = metadata.getPlacement(partition);
      if (placement.replacement() instanceof Placement.Replacement(int failedId, int receiverId)
          && !placements.containsKey(partition)
          && Objects.requireNonNull(metadata.findNode(failedId)).state() == NodeState.UP
          && !tracker.isInCrashLoop(failedId, replacementDelayNanos)
          && hasMoreHistory(partition, failedId, receiverId)) {
        List<Integer> target =
            placement.target().stream()
                .map(nodeId -> nodeId == receiverId ? failedId : nodeId)
                .toList();
        placements.put(partition, placement.withTarget(target, metadata.version() + 1));
      }
    }
    return placements.size() > initialCount;
  }

  private boolean hasMoreHistory(int partition, int nodeId, int otherNodeId) {
    IndexedReport report = tracker.getReports().get(nodeId);
    IndexedReport otherReport = tracker.getReports().get(otherNodeId);
    return report != null
        && otherReport != null
        && report.getHistoryBytes(partition) > otherReport.getHistoryBytes(partition);
  }

  private List<NodeEntry> findChangedNodes(ClusterMetadata metadata, long nowNanos) {
    List<NodeEntry> changedNodes = new ArrayList<>();
    Set<Integer> hostIds = null;
    Set<String> endedBootIds = findEndedBootIds(metadata, nowNanos);
    for (NodeEntry node : metadata.nodes()) {
      if (node.state() == NodeState.DRAINING && hostIds == null) {
        hostIds = metadata.findHostIds();
      }
      NodeState state =
          switch (node.state()) {
            case UP, DOWN -> tracker.isRunning(node, nowNanos) ? NodeState.UP : NodeState.DOWN;
            case DRAINING ->
                Objects.requireNonNull(hostIds).contains(node.id())
                        || isPurging(node, metadata, nowNanos)
                    ? NodeState.DRAINING
                    : NodeState.REMOVED;
            case REMOVED -> NodeState.REMOVED;
          };
      registrations.remove(node.id(), node.info());
      NodeInfo info =
          registrations.getOrDefault(
              node.id(), addresses.eraseWithheldAddress(node.info(), metadata));
      if (endedBootIds.contains(info.bootId())) {
        info = info.withBootId(null);
      }
      NodeEntry updated =
          new NodeEntry(
              info, state, state == NodeState.DOWN && keepsClockVote(node, metadata, nowNanos));
      if (!updated.equals(node)) {
        changedNodes.add(updated);
      }
    }
    for (NodeInfo node : registrations.values()) {
      if (metadata.findNode(node.id()) == null) {
        changedNodes.add(new NodeEntry(node, NodeState.UP));
      }
    }
    changedNodes.forEach(node -> LOG.info("Node {} is {}", node.id(), node.state()));
    return changedNodes;
  }

  /**
   * Returns the boot ids that a registration replaces, and that no running node has. A node that
   * stays down after its host's reboot would otherwise count as a second kernel.
   */
  private Set<String> findEndedBootIds(ClusterMetadata metadata, long nowNanos) {
    Set<String> endedIds = new HashSet<>();
    if (registrations.isEmpty()) {
      return endedIds;
    }
    Set<String> runningIds = new HashSet<>();
    for (NodeEntry node : metadata.nodes()) {
      String bootId = node.info().bootId();
      if (bootId == null) {
        continue;
      }
      if (registrations.containsKey(node.id())) {
        endedIds.add(bootId);
      } else if (tracker.getReports().containsKey(node.id()) && tracker.isRunning(node, nowNanos)) {
        runningIds.add(bootId);
      }
    }
    endedIds.removeAll(runningIds);
    registrations.values().forEach(node -> endedIds.remove(node.bootId()));
    return endedIds;
  }

  /** A removed node cannot report, so a running one first deletes the keys of open erasures. */
  private boolean isPurging(NodeEntry node, ClusterMetadata metadata, long nowNanos) {
    Erasures erasures = metadata.catalog().getErasures();
    IndexedReport report = tracker.getReports().get(node.id());
    return erasures.progress().purgedId() < erasures.lastId()
        && tracker.isRunning(node, nowNanos)
        && (report == null || !report.hasPurgedErasure(erasures.lastId()));
  }

  /** A node that is gone for good must lose its vote, or a cold start could find no majority. */
  private boolean keepsClockVote(NodeEntry downNode, ClusterMetadata metadata, long nowNanos) {
    return downNode.state() == NodeState.UP
        || (downNode.keepsClockVote()
            && (tracker.getAbsenceNanos(downNode.id(), nowNanos) <= replacementDelayNanos
                || !ClockVoters.areMostRunningClocksRight(metadata, this::hasRightClock)));
  }

  private boolean hasRightClock(int nodeId) {
    IndexedReport report = tracker.getReports().get(nodeId);
    return report != null && !report.getReport().health().hasWrongClock();
  }

  private PlacementPlanner.Input createInput(
      ClusterMetadata metadata, long delayNanos, long nowNanos) {
    Set<Integer> unresponsiveNodeIds = new TreeSet<>();
    Set<Integer> expiredIds = new TreeSet<>();
    for (NodeEntry node : metadata.nodes()) {
      boolean isInCrashLoop = tracker.isInCrashLoop(node.id(), delayNanos);
      if (isInCrashLoop || !tracker.isRunning(node, nowNanos)) {
        unresponsiveNodeIds.add(node.id());
        // A zone's nodes return one by one, so the delay starts again when its outage ends.
        boolean isSuspended =
            node.info().role() == NodeRole.REPLICA
                && zoneOutages.hasHadOutageSince(node.info().zone(), nowNanos - delayNanos);
        if (!isSuspended
            && (isInCrashLoop || tracker.getAbsenceNanos(node.id(), nowNanos) > delayNanos)) {
          expiredIds.add(node.id());
        }
      }
    }
    return new PlacementPlanner.Input(
        ClusterMetadata.selectReplicaNodes(metadata.nodes()),
        metadata.metadataPlacement(),
        metadata.partitions(),
        unresponsiveNodeIds,
        expiredIds);
  }

  private void startPlanning(PlacementPlanner.Input input) {
    isPlanning = true;
    Map<Integer, IndexedReport> reports = Map.copyOf(tracker.getReports());
    plannedReporterIds = Set.copyOf(reports.keySet());
    PlacementPlanner planner =
        new PlacementPlanner(
            input, () -> new DiskSpace(input.partitions(), reports), MAX_MOVES_PER_NODE);
    executor.submitTask(
        WorkClass.MAINTENANCE,
        ClusterMetadata.METADATA_GROUP,
        new CompilationTask<>(planner::runSlice),
        targets -> {
          isPlanning = false;
          plannedInput = input;
          plannedTargets = targets;
          placementProblem = planner.describeUnplacedGroups();
          guard.removeFailure(PLANNER_NAME);
        },
        failure -> {
          isPlanning = false;
          plannedInput = input;
          plannedTargets = Map.of();
          placementProblem = null;
          guard.recordFailure(PLANNER_NAME, failure);
        });
  }
}
