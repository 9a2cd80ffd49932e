package io.freshpipe.core.controller;

import static io.freshpipe.core.controller.TestNodes.createMetadata;
import static io.freshpipe.core.controller.TestNodes.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.NodeState;
import org.junit.jupiter.api.Test;

/** Partition 0 has two unfinished moves, from nodes 1 and 2 to nodes 4 and 5. */
class ConcurrentDrainsTest {
  private final PlacementSimulation cluster = new PlacementSimulation(createMetadata(3, 1, 3, 1));

  ConcurrentDrainsTest() {
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      cluster.setNode(createNode(nodeId + 3, 6, 1), NodeState.UP);
      cluster.setNode(cluster.metadata.findNode(nodeId).info(), NodeState.DRAINING);
      cluster.startMoves();
    }
    assertThat(cluster.metadata.getPlacement(0).target()).containsOnly(3, 4, 5);
  }

  @Test
  void drainOfAReceiverRedirectsOneOfTwoMoves() {
    cluster.setNode(createNode(6, 6, 1), NodeState.UP);
    cluster.setNode(cluster.metadata.findNode(4).info(), NodeState.DRAINING);

    cluster.startMoves();

    assertThat(cluster.metadata.getPlacement(0).target()).containsOnly(3, 5, 6);
  }
}
