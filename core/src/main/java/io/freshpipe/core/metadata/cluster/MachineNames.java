package io.freshpipe.core.metadata.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Names the machine whose clocks each node reads. Nodes share one if they have the same {@code
 * machine} or the same boot id, since one machine can have several addresses.
 */
public final class MachineNames {
  // Leads from a configured name to another name of the same machine.
  private final Map<String, String> parentNames = new HashMap<>();

  /**
   * If all replica nodes run on one kernel, a suspension stops every write too, and no other clock
   * exists. Only the configured names count then.
   */
  public MachineNames(List<NodeEntry> nodes) {
    List<NodeInfo> members =
        nodes.stream()
            .filter(node -> node.state() != NodeState.REMOVED)
            .map(NodeEntry::info)
            .filter(node -> node.bootId() != null)
            .toList();
    long kernelCount =
        members.stream()
            .filter(node -> node.role() == NodeRole.REPLICA)
            .map(NodeInfo::bootId)
            .distinct()
            .count();
    if (kernelCount < 2) {
      return;
    }

    Map<String, NodeInfo> firstNodesByBootId = new HashMap<>();
    for (NodeInfo node : members) {
      String firstName =
          getName(
              firstNodesByBootId.computeIfAbsent(Objects.requireNonNull(node.bootId()), _ -> node));
      if (!firstName.equals(getName(node))) {
        parentNames.put(getName(node), firstName);
      }
    }
  }

  public String getName(NodeInfo node) {
    String name = node.machine();
    while (parentNames.containsKey(name)) {
      name = parentNames.get(name);
    }
    return name;
  }
}
