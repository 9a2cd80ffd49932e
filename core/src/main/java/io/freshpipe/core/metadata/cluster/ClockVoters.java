package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.consensus.transport.ClockVoterSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects the nodes whose wall clocks vote on a node's cluster time. */
public final class ClockVoters {
  /** Limits each node's requests for samples, and its connections, in a large cluster. */
  private static final int MAX_VOTER_COUNT = 15;

  private static final int MIN_MACHINE_COUNT = 3;

  /**
   * Staggers the polls of all machines at a start, so that most nodes adopt a peer's time first.
   */
  private static final long FULL_POLL_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private ClockVoters() {}

  /**
   * Returns the voters other than {@code ownId}. The nodes of a machine share a clock, so they have
   * one vote. Below three machines each node is sampled, but two running machines must still agree.
   */
  public static ClockVoterSet selectVoters(ClusterMetadata metadata, int ownId) {
    Set<Integer> hostIds =
        metadata.nodes().stream()
                .allMatch(
                    node ->
                        node.keepsClockVote()
                            || node.state() == NodeState.UP
                            || node.state() == NodeState.REMOVED)
            ? Set.of()
            : metadata.findHostIds();
    // A node that is down counts until a committed removal, or a minority could decide.
    List<NodeEntry> members =
        metadata.nodes().stream()
            .filter(
                node ->
                    node.id() == ownId
                        || node.state() == NodeState.UP
                        || node.keepsClockVote()
                        || hostIds.contains(node.id()))
            // Equal distances in this order sample each zone in proportion to its size.
            .sorted(Comparator.comparing(node -> node.info().zone()))
            .toList();
    MachineNames names = new MachineNames(metadata.nodes());
    List<List<NodeEntry>> machines =
        List.copyOf(
            members.stream()
                .collect(
                    Collectors.groupingBy(
                        node -> names.getName(node.info()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    List<List<NodeEntry>> groups =
        machines.size() >= MIN_MACHINE_COUNT ? machines : members.stream().map(List::of).toList();
    boolean areTwoMachinesUp =
        machines.size() == 2
            && machines.stream()
                .allMatch(
                    nodes ->
                        nodes.stream()
                            .anyMatch(node -> node.id() == ownId || node.state() == NodeState.UP));
    List<List<NodeEntry>> allGroups = areTwoMachinesUp ? machines : groups;
    List<Integer> allIds = selectPeerIds(allGroups, ownId, allGroups.size());
    List<Integer> replicaIds =
        allGroups.stream()
            .filter(nodes -> nodes.stream().noneMatch(node -> node.id() == ownId))
            .filter(
                nodes -> nodes.stream().anyMatch(node -> node.info().role() == NodeRole.REPLICA))
            .map(nodes -> selectRepresentative(nodes, ownId))
            .toList();
    return new ClockVoterSet(
        selectPeerIds(groups, ownId, MAX_VOTER_COUNT),
        allIds,
        replicaIds,
        findOwnIndex(groups, ownId) * FULL_POLL_STEP_NANOS);
  }

  /** Returns whether removing the votes of the other machines would leave cluster time as it is. */
  public static boolean areMostRunningClocksRight(
      ClusterMetadata metadata, IntPredicate hasRightClock) {
    MachineNames names = new MachineNames(metadata.nodes());
    Collection<Boolean> machineResults =
        metadata.nodes().stream()
            .filter(node -> node.state() == NodeState.UP)
            .collect(
                Collectors.toMap(
                    node -> names.getName(node.info()),
                    node -> hasRightClock.test(node.id()),
                    Boolean::logicalOr))
            .values();
    return 2 * Collections.frequency(machineResults, true) > machineResults.size();
  }

  private static int findOwnIndex(List<List<NodeEntry>> groups, int ownId) {
    return IntStream.range(0, groups.size())
        .filter(index -> groups.get(index).stream().anyMatch(node -> node.id() == ownId))
        .findFirst()
        .orElse(-1);
  }

  /** Returns a node of each other group, of up to {@code maxCount} groups at equal distances. */
  private static List<Integer> selectPeerIds(
      List<List<NodeEntry>> groups, int ownId, int maxCount) {
    int ownIndex = findOwnIndex(groups, ownId);
    int voterCount = ownIndex < 0 ? 0 : Math.min(groups.size(), maxCount);
    List<Integer> peerIds = new ArrayList<>();
    for (int i = 1; i < voterCount; i++) {
      int index = (ownIndex + i * groups.size() / voterCount) % groups.size();
      peerIds.add(selectRepresentative(groups.get(index), ownId));
    }
    return peerIds;
  }

  private static int selectRepresentative(List<NodeEntry> nodes, int ownId) {
    List<NodeEntry> upNodes = nodes.stream().filter(node -> node.state() == NodeState.UP).toList();
    List<NodeEntry> candidates = upNodes.isEmpty() ? nodes : upNodes;
    return candidates.get(ownId % candidates.size()).id();
  }
}
