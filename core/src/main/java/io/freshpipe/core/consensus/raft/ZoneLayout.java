package io.freshpipe.core.consensus.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The nodes' zones, and the order in which they should lead. Without leader zones, all nodes rank
 * equally and none is remote. See journal/regions.md.
 *
 * @param leaderZones the most preferred first
 */
public record ZoneLayout(List<String> leaderZones, Map<Integer, String> zonesByNode) {
  public static final ZoneLayout NONE = new ZoneLayout(List.of(), Map.of());

  /** Returns the index of a node's zone in {@code leaderZones}, or else their count. */
  public int getRank(int nodeId) {
    int index = leaderZones.indexOf(zonesByNode.getOrDefault(nodeId, ""));
    return index < 0 ? leaderZones.size() : index;
  }

  /** Returns whether a node is in a leader zone. */
  public boolean isListed(int nodeId) {
    return getRank(nodeId) < leaderZones.size();
  }

  /** Returns whether the link between two nodes may be one between regions. */
  public boolean areRemote(int nodeId, int otherNodeId) {
    return !leaderZones.isEmpty()
        && !Objects.equals(zonesByNode.get(nodeId), zonesByNode.get(otherNodeId));
  }

  /** Swaps the second and third of three sorted voters, if they rank equally. */
  public List<Integer> swapSuccessors(List<Integer> voters) {
    return voters.size() == 3 && getRank(voters.get(1)) == getRank(voters.get(2))
        ? List.of(voters.get(0), voters.get(2), voters.get(1))
        : voters;
  }

  /** Sorts by rank, and keeps the order of nodes that rank equally. */
  public List<Integer> sortNodes(List<Integer> nodeIds) {
    return leaderZones.isEmpty()
        ? nodeIds
        : nodeIds.stream().sorted(Comparator.comparingInt(this::getRank)).toList();
  }
}
