package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.controller.PlacementModel.Group;
import io.freshpipe.core.controller.PlacementModel.Node;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the next placement changes, as new targets by group id. In order of priority, it replaces
 * the replicas of dead and draining nodes and those whose history does not fit, separates replicas
 * that share a machine or zone, balances the weight of replicas, and balances that of preferred
 * leaders. A replica moves only to a node with {@link DiskSpace} for it. Each slice makes at most
 * one search.
 *
 * <p>A move that makes two nodes replication peers has a cost, which is higher beyond {@link
 * #MAX_PEER_COUNT}. That keeps partitions in few copysets. See journal/control-plane.md.
 */
final class PlacementPlanner implements SlicedTask<Map<Integer, List<Integer>>> {
  static final int MAX_PEER_COUNT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(PlacementPlanner.class);
  private static final int MAX_LISTED_GROUP_COUNT = 8;

  // All four are fractions of the mean load of a node.
  private static final double BALANCE_TOLERANCE = 0.1;
  private static final double NEW_PEER_COST = 0.05;
  private static final double EXCESS_PEER_COST = 0.3;
  private static final double MAX_LOAD_FOR_SEPARATION = 2;

  private final Input input;
  private final Supplier<DiskSpace> diskSpaceFactory;
  private final int maxMovesPerNode;
  private @Nullable Search search;

  /**
   * What a plan depends on.
   *
   * @param unresponsiveNodeIds the nodes that are not running
   * @param expiredIds those of them that have been silent for longer than the replacement delay
   */
  record Input(
      List<NodeEntry> nodes,
      Placement metadataPlacement,
      List<Placement> partitions,
      Set<Integer> unresponsiveNodeIds,
      Set<Integer> expiredIds) {
    /** Returns whether a plan for {@code other} is valid here; only finished moves may differ. */
    boolean hasSameTargetsAndNodes(Input other) {
      return nodes.equals(other.nodes)
          && partitions.size() == other.partitions.size()
          && unresponsiveNodeIds.equals(other.unresponsiveNodeIds)
          && metadataPlacement.epoch() == other.metadataPlacement.epoch()
          && IntStream.range(0, partitions.size())
              .allMatch(i -> partitions.get(i).epoch() == other.partitions.get(i).epoch());
    }
  }

  PlacementPlanner(Input input, Supplier<DiskSpace> diskSpaceFactory, int maxMovesPerNode) {
    this.input = input;
    this.diskSpaceFactory = diskSpaceFactory;
    this.maxMovesPerNode = maxMovesPerNode;
  }

  /** Runs the whole plan on the calling thread. */
  Map<Integer, List<Integer>> planTargets() {
    Map<Integer, List<Integer>> targets = runSlice();
    while (targets == null) {
      targets = runSlice();
    }
    return targets;
  }

  @Override
  public @Nullable Map<Integer, List<Integer>> runSlice() {
    if (search == null) {
      search = new Search(new PlacementModel(input), diskSpaceFactory.get(), maxMovesPerNode);
      return null;
    }
    if (search.runStep()) {
      return null;
    }
    String problem = describeUnplacedGroups();
    if (problem != null) {
      LOG.warn("{}", problem);
    }
    return search.model.getChangedTargets();
  }

  /** Returns null unless the finished plan has found no receiver for a replica that must move. */
  @Nullable String describeUnplacedGroups() {
    List<Integer> groupIds = Objects.requireNonNull(search).unplacedGroupIds;
    return groupIds.isEmpty()
        ? null
        : "No node has reported enough free disk space for a replica of partitions %s%s, so a drain or repair waits; add a node or disk space"
            .formatted(
                groupIds.stream().limit(MAX_LISTED_GROUP_COUNT).toList(),
                groupIds.size() > MAX_LISTED_GROUP_COUNT
                    ? " and " + (groupIds.size() - MAX_LISTED_GROUP_COUNT) + " more"
                    : "");
  }

  /** Giving {@code slot} of {@code group} to {@code receiver}. A lower cost is better. */
  private record Move(Group group, int slot, Node receiver, int conflictCount, double cost) {
    boolean isBetterThan(@Nullable Move other) {
      return other == null
          || conflictCount < other.conflictCount
          || (conflictCount == other.conflictCount && cost < other.cost);
    }
  }

  private static final class Search {
    private final PlacementModel model;
    private final DiskSpace diskSpace;
    private final int maxMovesPerNode;
    private final double meanLoad;
    private final int minConflicts;
    private final ArrayDeque<Group> damagedGroups = new ArrayDeque<>();
    private final ArrayDeque<Group> conflictingGroups = new ArrayDeque<>();
    private final Set<Node> balanceCandidates;
    private final Set<Group> unmeasuredGroups = new HashSet<>();
    private final List<Integer> unplacedGroupIds = new ArrayList<>();
    private boolean isRepairPending;

    Search(PlacementModel model, DiskSpace diskSpace, int maxMovesPerNode) {
      this.model = model;
      this.diskSpace = diskSpace;
      this.maxMovesPerNode = maxMovesPerNode;
      balanceCandidates = new LinkedHashSet<>(model.eligibleNodes);
      minConflicts = model.computeMinConflicts();
      long shareCount = model.nodes.stream().filter(node -> node.hasShare).count();
      meanLoad =
          model.nodes.stream().mapToDouble(node -> node.load).sum() / Math.max(1, shareCount);
      classifyGroup(model.metadataGroup);
      model.partitions.forEach(this::classifyGroup);
    }

    /** Makes one search, and returns false when the plan is complete. */
    boolean runStep() {
      if (!damagedGroups.isEmpty()) {
        repairGroup(damagedGroups.removeFirst());
        return true;
      }
      if (isRepairPending) {
        return false;
      }
      if (!conflictingGroups.isEmpty()) {
        separateReplicas(conflictingGroups.removeFirst());
        return true;
      }
      Node outlier = findOutlier();
      if (outlier != null) {
        if (!startMove(findBalancingMove(outlier))) {
          balanceCandidates.remove(outlier);
        }
        return true;
      }
      balanceLeaders();
      return false;
    }

    private void classifyGroup(Group group) {
      if (!diskSpace.hasAnyReport(group.hosts.stream().mapToInt(node -> node.id))) {
        unmeasuredGroups.add(group);
      } else if (group.target.stream().anyMatch(node -> mustMove(group, node))) {
        damagedGroups.add(group);
      } else if (group.isStable() && PlacementModel.countGroupConflicts(group) > minConflicts) {
        conflictingGroups.add(group);
      }
    }

    private boolean mustMove(Group group, Node node) {
      return node.isEvicted || diskSpace.isWaitingForSpace(group.id, node.id);
    }

    private void repairGroup(Group group) {
      int slot = -1;
      // The node may be the receiver of a move that cannot end, so unfinished moves are no
      // obstacle.
      for (int i = 0; i < Placement.REPLICA_COUNT; i++) {
        Node node = group.target.get(i);
        if (mustMove(group, node) && (slot < 0 || !node.isRunning)) {
          slot = i;
        }
      }
      // Without a quorum the group cannot change its membership.
      if (slot < 0 || group.hosts.stream().filter(node -> node.isRunning).count() < 2) {
        return;
      }
      Move move = findReceiver(group, slot, diskSpace::hasSpaceFor);
      if (move == null && !group.target.get(slot).isRunning) {
        // A third voter protects new events even without old history.
        move = findReceiver(group, slot, diskSpace::keepsHeadroom);
      }
      if (move == null && !group.target.containsAll(model.eligibleNodes)) {
        unplacedGroupIds.add(group.id);
      }
      isRepairPending |= move != null;
      startMove(move);
    }

    private void separateReplicas(Group group) {
      Move best = null;
      for (int slot = 0; slot < Placement.REPLICA_COUNT; slot++) {
        Move move = findReceiver(group, slot, diskSpace::hasSpaceFor);
        if (move != null && move.conflictCount() < 0 && move.isBetterThan(best)) {
          best = move;
        }
      }
      startMove(best);
    }

    /** Finds the best node for a slot. An overloaded node is the last choice. */
    private @Nullable Move findReceiver(
        Group group, int slot, BiPredicate<Integer, Integer> hasSpace) {
      Move best = null;
      for (Node receiver : model.eligibleNodes) {
        if (!canReceive(group, receiver, hasSpace)) {
          continue;
        }
        Move move = evaluateMove(group, slot, receiver);
        if (receiver.load >= MAX_LOAD_FOR_SEPARATION * meanLoad) {
          move = new Move(group, slot, receiver, Integer.MAX_VALUE, move.cost());
        }
        best = move.isBetterThan(best) ? move : best;
      }
      return best;
    }

    private boolean canReceive(Group group, Node receiver, BiPredicate<Integer, Integer> hasSpace) {
      return !group.target.contains(receiver)
          && !unmeasuredGroups.contains(group)
          && hasSpace.test(group.id, receiver.id);
    }

    /** Returns the node furthest outside the tolerance, or null. */
    private @Nullable Node findOutlier() {
      double minLoad = Math.floor(meanLoad * (1 - BALANCE_TOLERANCE) + 1e-9);
      double maxLoad = Math.ceil(meanLoad * (1 + BALANCE_TOLERANCE) - 1e-9);
      return balanceCandidates.stream()
          .filter(node -> node.load < minLoad || node.load > maxLoad)
          .max(Comparator.comparingDouble(node -> Math.abs(node.load - meanLoad)))
          .orElse(null);
    }

    private @Nullable Move findBalancingMove(Node outlier) {
      Move best = null;
      if (outlier.load > meanLoad) {
        for (Group group : outlier.partitions) {
          for (Node receiver : model.eligibleNodes) {
            best = selectBalancingMove(best, group, group.target.indexOf(outlier), receiver);
          }
        }
      } else {
        for (Group group : model.partitions) {
          for (int slot = 0; slot < Placement.REPLICA_COUNT; slot++) {
            best = selectBalancingMove(best, group, slot, outlier);
          }
        }
      }
      return best;
    }

    /** Returns the given move if it improves the balance more than {@code best} does. */
    private @Nullable Move selectBalancingMove(
        @Nullable Move best, Group group, int slot, Node receiver) {
      if (group.target.get(slot).load - receiver.load <= group.weight
          || !group.isStable()
          || !canReceive(group, receiver, diskSpace::hasSpaceFor)) {
        return best;
      }
      Move move = evaluateMove(group, slot, receiver);
      boolean isUseful = move.conflictCount() <= 0 && move.cost() < 0;
      return isUseful && move.isBetterThan(best) ? move : best;
    }

    /** Returns a move with its change in conflicts and its cost in units of weight. */
    private Move evaluateMove(Group group, int slot, Node receiver) {
      Node donor = group.target.get(slot);
      double cost = receiver.load + group.weight - donor.load;
      int peerCount = receiver.peers.size();
      for (int offset = 1; offset < Placement.REPLICA_COUNT; offset++) {
        Node peer = group.getOther(slot, offset);
        if (!peer.isEvicted && !receiver.peers.containsKey(peer.id)) {
          peerCount++;
          boolean isExcess = peerCount > MAX_PEER_COUNT || peer.peers.size() >= MAX_PEER_COUNT;
          cost += meanLoad * (isExcess ? EXCESS_PEER_COST : NEW_PEER_COST);
        }
      }
      if (group.hosts.contains(receiver)) {
        // It already holds the data.
        cost -= meanLoad;
      }
      int conflictCount = group.countConflicts(slot, receiver) - group.countConflicts(slot, donor);
      return new Move(group, slot, receiver, conflictCount, cost);
    }

    /** Starts a move unless it is null or one of its nodes is at its limit; returns whether so. */
    private boolean startMove(@Nullable Move move) {
      if (move == null) {
        return false;
      }
      Group group = move.group();
      // A group with two running voters must not wait for other groups to copy their old history.
      // One that is already moving must not wait for the moves that include its own.
      boolean isAtLimit =
          group.target.get(move.slot()).isRunning
              && !group.isMoving()
              && (move.receiver().moveCount >= maxMovesPerNode
                  || group.hosts.stream()
                      .anyMatch(node -> node.isRunning && node.moveCount >= maxMovesPerNode));
      if (!isAtLimit) {
        model.moveReplica(group, move.slot(), move.receiver());
        diskSpace.reserveSpace(group.id, move.receiver().id);
        if (group.id != ClusterMetadata.METADATA_GROUP) {
          balanceLeader(group);
        }
      }
      return !isAtLimit;
    }

    /** Balances the leaders of partitions whose nodes have no move in progress. */
    private void balanceLeaders() {
      for (Group group : model.partitions) {
        if (group.isStable() && group.target.stream().allMatch(node -> node.moveCount == 0)) {
          balanceLeader(group);
        }
      }
    }

    private void balanceLeader(Group group) {
      int slot = group.target.get(1).leaderLoad <= group.target.get(2).leaderLoad ? 1 : 2;
      Node candidate = group.target.get(slot);
      if (candidate.isEligible
          && group.target.get(0).leaderLoad - candidate.leaderLoad > group.weight) {
        model.moveLeader(group, slot);
      }
    }
  }
}
