package io.freshpipe.core.control;

import io.freshpipe.core.raft.RaftGroup;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps node states and placements current, on the metadata leader. */
final class TopologyManager {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyManager.class);
  private static final int MAX_MOVES_PER_NODE = 8;

  private final NodeTracker tracker;
  private final TaskExecutor executor;
  private final long replacementDelayNanos;
  private final Map<Integer, NodeInfo> registrations = new TreeMap<>();
  private final Map<Integer, Long> settledEpochs = new TreeMap<>();
  private PlacementPlanner.@Nullable Input plannedInput;
  private Map<Integer, List<Integer>> plannedTargets = Map.of();
  private boolean isPlanning;

  TopologyManager(NodeTracker tracker, TaskExecutor executor, long replacementDelayNanos) {
    this.tracker = tracker;
    this.executor = executor;
    this.replacementDelayNanos = replacementDelayNanos;
  }

  void recordRegistration(NodeInfo node, ClusterMetadata metadata) {
    NodeEntry entry = metadata.findNode(node.id());
    // A node keeps the role with which it first registered. Its readiness check says so.
    if (entry != null && entry.info().role() != node.role()) {
      return;
    }
    registrations.put(node.id(), node);
  }

  void recordReport(NodeReport report, ClusterMetadata metadata) {
    for (NodeReport.Replica replica : report.replicas()) {
      int partition = replica.partition();
      if (replica.isLeader()
          && partition >= 0
          && partition < metadata.getPartitionCount()
          && metadata.getPlacement(partition).isMoving()) {
        settledEpochs.merge(partition, replica.settledEpoch(), Math::max);
      }
    }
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
    if (!isPlanning && nodes.isEmpty()) {
      PlacementPlanner.Input input = createInput(metadata, nowNanos);
      if (!plannedTargets.isEmpty()
          && plannedInput != null
          && input.hasSameTargetsAndNodes(plannedInput)) {
        plannedTargets.forEach(
            (groupId, target) -> {
              Placement current = placements.getOrDefault(groupId, metadata.getPlacement(groupId));
              placements.put(groupId, current.withTarget(target, version));
            });
      } else if (!input.equals(plannedInput)) {
        startPlanning(input);
      }
    }
    if (nodes.isEmpty() && metadata.hasIndexNodes()) {
      PlacementPlanner.Input input = createInput(metadata, nowNanos);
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

  private List<NodeEntry> findChangedNodes(ClusterMetadata metadata, long nowNanos) {
    List<NodeEntry> changedNodes = new ArrayList<>();
    Set<Integer> hostIds = null;
    for (NodeEntry node : metadata.nodes()) {
      if (node.state() == NodeState.DRAINING && hostIds == null) {
        hostIds = metadata.findHostIds();
      }
      NodeState state =
          switch (node.state()) {
            case UP, DOWN -> tracker.isRunning(node, nowNanos) ? NodeState.UP : NodeState.DOWN;
            case DRAINING ->
                Objects.requireNonNull(hostIds).contains(node.id())
                    ? NodeState.DRAINING
                    : NodeState.REMOVED;
            case REMOVED -> NodeState.REMOVED;
          };
      registrations.remove(node.id(), node.info());
      NodeEntry updated = new NodeEntry(registrations.getOrDefault(node.id(), node.info()), state);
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

  private PlacementPlanner.Input createInput(ClusterMetadata metadata, long nowNanos) {
    Set<Integer> unresponsiveNodeIds = new TreeSet<>();
    Set<Integer> expiredIds = new TreeSet<>();
    for (NodeEntry node : metadata.nodes()) {
      if (!tracker.isRunning(node, nowNanos)) {
        unresponsiveNodeIds.add(node.id());
        if (tracker.getAbsenceNanos(node.id(), nowNanos) > replacementDelayNanos) {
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
    executor.submitTask(
        WorkClass.MAINTENANCE,
        ClusterMetadata.METADATA_GROUP,
        new PlacementPlanner(input, MAX_MOVES_PER_NODE),
        targets -> {
          isPlanning = false;
          plannedInput = input;
          plannedTargets = targets;
        },
        failure -> {
          throw new IllegalStateException("placement planning failed", failure);
        });
  }
}
