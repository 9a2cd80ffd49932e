package io.freshpipe.core.control;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects the nodes whose wall clocks vote on a node's cluster time. */
public final class ClockVoters {
  /** Limits each node's requests for samples, and its connections, in a large cluster. */
  private static final int MAX_VOTER_COUNT = 15;

  private static final int MIN_MACHINE_COUNT = 3;

  private ClockVoters() {}

  /**
   * Returns the voters other than {@code ownId}. The nodes of a machine share a clock, so they have
   * one vote, unless that leaves too few to outvote it.
   */
  public static List<Integer> selectPeerIds(ClusterMetadata metadata, int ownId) {
    Set<Integer> hostIds = metadata.findHostIds();
    // A node that is down counts until it is replaced, or its failure could make a minority decide.
    List<NodeEntry> members =
        metadata.nodes().stream()
            .filter(
                node ->
                    node.id() == ownId
                        || node.state() == NodeState.UP
                        || hostIds.contains(node.id()))
            .toList();
    List<List<NodeEntry>> machines =
        List.copyOf(
            members.stream()
                .collect(
                    Collectors.groupingBy(
                        node -> node.info().machine(), LinkedHashMap::new, Collectors.toList()))
                .values());
    List<List<NodeEntry>> groups =
        machines.size() >= MIN_MACHINE_COUNT ? machines : members.stream().map(List::of).toList();
    int ownIndex =
        IntStream.range(0, groups.size())
            .filter(index -> groups.get(index).stream().anyMatch(node -> node.id() == ownId))
            .findFirst()
            .orElse(-1);
    int voterCount = ownIndex < 0 ? 0 : Math.min(groups.size(), MAX_VOTER_COUNT);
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
