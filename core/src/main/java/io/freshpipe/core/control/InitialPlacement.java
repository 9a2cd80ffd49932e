package io.freshpipe.core.control;

import java.util.ArrayList;
import java.util.List;

/** Computes the placement of a new cluster. */
final class InitialPlacement {
  private InitialPlacement() {}

  static List<Placement> createPlacements(List<NodeEntry> nodes, int partitionCount) {
    int[] offsets = nodes.size() > 3 ? new int[] {0, 1, 3} : new int[] {0, 1, 2};
    List<Placement> placements = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      List<Integer> target = new ArrayList<>();
      for (int offset : offsets) {
        target.add(nodes.get((partition + offset) % nodes.size()).id());
      }
      placements.add(new Placement(target, target, 1));
    }
    return placements;
  }
}
