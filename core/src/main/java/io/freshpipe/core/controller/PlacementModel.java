package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A mutable copy of the target placement, with each node's load and its peer and move counts. The
 * metadata group counts toward peers and moves only.
 */
final class PlacementModel {
  /** One pair of replicas on one machine outweighs three pairs in one zone. */
  private static final int MACHINE_CONFLICT_WEIGHT = 4;

  final List<Node> nodes = new ArrayList<>();
  final List<Node> eligibleNodes = new ArrayList<>();
  final List<Group> partitions = new ArrayList<>();
  final Group metadataGroup;

  /** A node and its counts. */
  static final class Node {
    final int id;
    final int machine;
    final int zone;
    final boolean isRunning;
    // Whether it may receive replicas.
    final boolean isEligible;
    // Whether its replicas must move away.
    final boolean isEvicted;
    // Whether it keeps a share of the load, as one that is briefly down does.
    final boolean hasShare;
    final Set<Group> partitions = new LinkedHashSet<>();
    // The number of groups that it shares with each peer, by peer id. Evicted nodes are left out.
    final Map<Integer, Integer> peers = new HashMap<>();
    // The total weight of its partitions, and of those that it should lead.
    int load;
    int leaderLoad;
    int moveCount;

    Node(NodeEntry entry, int machine, int zone, boolean isRunning, boolean isExpired) {
      id = entry.id();
      this.machine = machine;
      this.zone = zone;
      this.isRunning = isRunning;
      isEligible = isRunning && entry.state() == NodeState.UP;
      isEvicted = isExpired || entry.state() == NodeState.DRAINING;
      hasShare = !isEvicted && entry.state() != NodeState.REMOVED;
    }
  }

  /** A Raft group, with its preferred leader in slot 0. */
  static final class Group {
    final int id;
    final int weight;
    final List<Node> target;
    final List<Node> hosts;
    boolean isChanged;

    Group(int id, int weight, List<Node> target, List<Node> hosts) {
      this.id = id;
      this.weight = weight;
      this.target = target;
      this.hosts = hosts;
    }

    boolean isMoving() {
      return hosts.size() > target.size();
    }

    /** Returns whether a move that is not a repair may start. */
    boolean isStable() {
      return !isMoving()
          && target.get(0).isEligible
          && target.get(1).isEligible
          && target.get(2).isEligible;
    }

    /** Returns one of the two nodes that stay if {@code slot} moves; {@code offset} is 1 or 2. */
    Node getOther(int slot, int offset) {
      return target.get((slot + offset) % Placement.REPLICA_COUNT);
    }

    /** Returns the weighted pairs that {@code node} in {@code slot} forms with the other two. */
    int countConflicts(int slot, Node node) {
      return countPairConflicts(node, getOther(slot, 1))
          + countPairConflicts(node, getOther(slot, 2));
    }
  }

  PlacementModel(PlacementPlanner.Input input) {
    Set<Integer> hostIds = new HashSet<>();
    input.partitions().forEach(placement -> hostIds.addAll(placement.hosts()));
    long silentHostCount = hostIds.stream().filter(input.unresponsiveNodeIds()::contains).count();
    // When most nodes are silent, the likely cause is the network, and copying data would not help.
    boolean isReplacementAllowed = 2 * silentHostCount < hostIds.size();
    Map<String, Integer> domainIds = new HashMap<>();
    Map<Integer, Node> nodesById = new HashMap<>();
    for (NodeEntry entry : input.nodes()) {
      Node node =
          new Node(
              entry,
              domainIds.computeIfAbsent(entry.info().machine(), _ -> domainIds.size()),
              domainIds.computeIfAbsent(entry.info().zone(), _ -> domainIds.size()),
              !input.unresponsiveNodeIds().contains(entry.id()),
              isReplacementAllowed && input.expiredIds().contains(entry.id()));
      nodes.add(node);
      nodesById.put(node.id, node);
      if (node.isEligible) {
        eligibleNodes.add(node);
      }
    }
    for (Placement placement : input.partitions()) {
      partitions.add(createGroup(partitions.size(), placement, nodesById));
    }
    metadataGroup =
        createGroup(ClusterMetadata.METADATA_GROUP, input.metadataPlacement(), nodesById);
  }

  /** Returns the least weighted conflict count that the eligible nodes allow a group. */
  int computeMinConflicts() {
    long machineCount = eligibleNodes.stream().mapToInt(node -> node.machine).distinct().count();
    long zoneCount = eligibleNodes.stream().mapToInt(node -> node.zone).distinct().count();
    return MACHINE_CONFLICT_WEIGHT * countMinPairs(machineCount) + countMinPairs(zoneCount);
  }

  static int countGroupConflicts(Group group) {
    return group.countConflicts(0, group.target.get(0))
        + countPairConflicts(group.target.get(1), group.target.get(2));
  }

  void moveReplica(Group group, int slot, Node receiver) {
    updateCounts(group, -1);
    group.target.set(slot, receiver);
    if (!group.hosts.contains(receiver)) {
      group.hosts.add(receiver);
    }
    group.isChanged = true;
    updateCounts(group, 1);
  }

  /** Makes the node in {@code slot} the preferred leader. */
  void moveLeader(Group group, int slot) {
    group.target.get(0).leaderLoad -= group.weight;
    Collections.swap(group.target, 0, slot);
    group.target.get(0).leaderLoad += group.weight;
    group.isChanged = true;
  }

  /** Returns the new targets, by group id. */
  Map<Integer, List<Integer>> getChangedTargets() {
    Map<Integer, List<Integer>> targets = new TreeMap<>();
    Stream.concat(Stream.of(metadataGroup), partitions.stream())
        .filter(group -> group.isChanged)
        .forEach(
            group -> targets.put(group.id, group.target.stream().map(node -> node.id).toList()));
    return targets;
  }

  private static int countMinPairs(long domainCount) {
    if (domainCount >= Placement.REPLICA_COUNT) {
      return 0;
    }
    return domainCount == 2 ? 1 : 3;
  }

  private static int countPairConflicts(Node first, Node second) {
    return (first.machine == second.machine ? MACHINE_CONFLICT_WEIGHT : 0)
        + (first.zone == second.zone ? 1 : 0);
  }

  private static Group createGroup(int id, Placement placement, Map<Integer, Node> nodesById) {
    List<Node> hosts = new ArrayList<>();
    placement.hosts().forEach(nodeId -> hosts.add(Objects.requireNonNull(nodesById.get(nodeId))));
    Group group =
        new Group(
            id,
            placement.weight(),
            new ArrayList<>(hosts.subList(0, Placement.REPLICA_COUNT)),
            hosts);
    updateCounts(group, 1);
    return group;
  }

  /** Adds a group to its nodes' counts ({@code change} 1), or removes it ({@code change} -1). */
  private static void updateCounts(Group group, int change) {
    for (int slot = 0; slot < Placement.REPLICA_COUNT; slot++) {
      Node node = group.target.get(slot);
      Node peer = group.getOther(slot, 1);
      if (!node.isEvicted && !peer.isEvicted) {
        node.peers.merge(peer.id, change, (count, added) -> count == -added ? null : count + added);
        peer.peers.merge(node.id, change, (count, added) -> count == -added ? null : count + added);
      }
      if (group.id != ClusterMetadata.METADATA_GROUP) {
        node.load += change * group.weight;
        node.leaderLoad += slot == 0 ? change * group.weight : 0;
        if (change > 0) {
          node.partitions.add(group);
        } else {
          node.partitions.remove(group);
        }
      }
    }
    // A move that cannot progress uses no bandwidth, and must not block other moves.
    if (group.isMoving() && group.target.stream().allMatch(node -> node.isRunning)) {
      group.hosts.forEach(node -> node.moveCount += change);
    }
  }
}
