package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.IndexCopies;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Places index copies. It replaces those of dead and draining nodes, and balances their counts. A
 * partition's copies share a machine or zone only if the nodes allow nothing else. A node that is
 * low on disk space gets only the replacements that no other can take.
 */
final class IndexPlanner {
  private static final int MAX_MOVES_PER_NODE = 8;

  private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
  private final List<NodeInfo> eligibleNodes = new ArrayList<>();
  private final Set<Integer> evictedIds;
  private final Set<Integer> lowSpaceIds = new HashSet<>();
  private final Map<Integer, Integer> copyCounts = new HashMap<>();
  private final Map<Integer, Integer> moveCounts = new HashMap<>();

  /**
   * Creates a planner for one plan.
   *
   * @param unresponsiveNodeIds the nodes that are not running
   * @param expiredIds those of them that have been silent for longer than the replacement delay
   */
  IndexPlanner(List<NodeEntry> entries, Set<Integer> unresponsiveNodeIds, Set<Integer> expiredIds) {
    evictedIds = new HashSet<>(expiredIds);
    for (NodeEntry entry : entries) {
      if (entry.info().role() == NodeRole.INDEX) {
        nodes.put(entry.id(), entry.info());
        if (entry.state() == NodeState.DRAINING) {
          evictedIds.add(entry.id());
        } else if (entry.state() == NodeState.UP && !unresponsiveNodeIds.contains(entry.id())) {
          eligibleNodes.add(entry.info());
        }
      }
    }
  }

  /** Adds index copies to a new cluster's placements, if it has index nodes. */
  List<Placement> addInitialCopies(List<Placement> placements) {
    if (nodes.isEmpty()) {
      return placements;
    }
    if (nodes.size() < IndexCopies.COPY_COUNT) {
      throw new IllegalArgumentException(
          "a cluster needs no index nodes or at least 2, but foundingNodes has " + nodes.size());
    }
    List<Placement> placementsWithCopies = new ArrayList<>();
    for (Placement placement : placements) {
      // Varying the order of ties spreads a failed node's reads over all the others.
      Collections.rotate(eligibleNodes, placementsWithCopies.size() / nodes.size());
      List<Integer> target = new ArrayList<>();
      while (target.size() < IndexCopies.COPY_COUNT) {
        NodeInfo receiver = Objects.requireNonNull(findReceiver(target, target));
        target.add(receiver.id());
        copyCounts.merge(receiver.id(), 1, Integer::sum);
      }
      placementsWithCopies.add(placement.withIndexCopies(new IndexCopies(target, List.of())));
    }
    return placementsWithCopies;
  }

  /** Returns the changed copies, by partition. {@code reports} are by node id. */
  Map<Integer, IndexCopies> planCopies(
      List<Placement> placements, Map<Integer, IndexedReport> reports) {
    reports.forEach(
        (nodeId, report) -> {
          if (report.getReport().freeDiskBytes() < BaseDirectory.REPLAY_DISK_RESERVE_BYTES) {
            lowSpaceIds.add(nodeId);
          }
        });
    for (Placement placement : placements) {
      IndexCopies copies = placement.indexCopies();
      for (int nodeId : copies.target()) {
        copyCounts.merge(nodeId, 1, Integer::sum);
        moveCounts.merge(nodeId, copies.leaving().size(), Integer::sum);
      }
    }
    Map<Integer, IndexCopies> changes = new TreeMap<>();
    for (int partition = 0; partition < placements.size(); partition++) {
      IndexCopies copies = placements.get(partition).indexCopies();
      IndexCopies planned =
          !copies.leaving().isEmpty() && isServing(partition, copies.target(), reports)
              ? new IndexCopies(copies.target(), List.of())
              : planMove(copies);
      if (!planned.equals(copies)) {
        changes.put(partition, planned);
      }
    }
    return changes;
  }

  private IndexCopies planMove(IndexCopies copies) {
    boolean isStable =
        copies.leaving().isEmpty()
            && copies.target().stream().map(nodes::get).allMatch(eligibleNodes::contains);
    for (int donorId : copies.target()) {
      List<Integer> stayingIds = copies.target().stream().filter(id -> id != donorId).toList();
      NodeInfo receiver = findReceiver(copies.target(), stayingIds);
      if (receiver != null
          && (evictedIds.contains(donorId)
              || (isStable && isBalancingMove(donorId, receiver, stayingIds)))) {
        copyCounts.merge(donorId, -1, Integer::sum);
        copyCounts.merge(receiver.id(), 1, Integer::sum);
        moveCounts.merge(receiver.id(), 1, Integer::sum);
        return copies.moveCopy(donorId, receiver.id());
      }
    }
    return copies;
  }

  private boolean isBalancingMove(int donorId, NodeInfo receiver, List<Integer> stayingIds) {
    int conflictChange =
        countConflicts(receiver, stayingIds) - countConflicts(getNode(donorId), stayingIds);
    return moveCounts.getOrDefault(receiver.id(), 0) < MAX_MOVES_PER_NODE
        && !lowSpaceIds.contains(receiver.id())
        && (conflictChange < 0
            || (conflictChange == 0 && getCopyCount(donorId) - getCopyCount(receiver.id()) >= 2));
  }

  private @Nullable NodeInfo findReceiver(List<Integer> excludedIds, List<Integer> stayingIds) {
    return eligibleNodes.stream()
        .filter(node -> !excludedIds.contains(node.id()))
        .min(
            Comparator.comparing((NodeInfo node) -> lowSpaceIds.contains(node.id()))
                .thenComparingInt(node -> countConflicts(node, stayingIds))
                .thenComparingInt(node -> getCopyCount(node.id())))
        .orElse(null);
  }

  /** Counts a shared machine as 2, and a shared zone as 1. */
  private int countConflicts(NodeInfo node, List<Integer> otherIds) {
    return otherIds.stream()
        .map(this::getNode)
        .mapToInt(
            other ->
                (other.machine().equals(node.machine()) ? 2 : 0)
                    + (other.zone().equals(node.zone()) ? 1 : 0))
        .sum();
  }

  private NodeInfo getNode(int nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }

  private int getCopyCount(int nodeId) {
    return copyCounts.getOrDefault(nodeId, 0);
  }

  private static boolean isServing(
      int partition, List<Integer> nodeIds, Map<Integer, IndexedReport> reports) {
    return nodeIds.stream()
        .map(reports::get)
        .map(report -> report == null ? null : report.findReplica(partition))
        .allMatch(copy -> copy != null && copy.serving());
  }
}
