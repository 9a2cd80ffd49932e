package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1's shutdown waits for node 2, which warms up under load. */
class WarmingPeerTest {
  private final DirectedCluster test = new DirectedCluster(3, 3);
  private SimulatedClient client;

  @BeforeEach
  void startWarmUp() {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    client = test.connectClient();
    getNode(2).setWarmingUp(true);
    runLoad();
    assertThat(getNode(1).isNeededByWarmingPeer()).isTrue();
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void waitEndsWithTheWarmUp() {
    getNode(2).setWarmingUp(false);
    runLoad();

    assertThat(getNode(1).isNeededByWarmingPeer()).isFalse();
  }

  @Test
  void waitEndsWhenThePeerDies() {
    test.cluster.getMachines().get(1).killProcess();
    runLoad();

    assertThat(getNode(1).isNeededByWarmingPeer()).isFalse();
  }

  @Test
  void waitEndsWithTheLoad() {
    test.timeline.runFor(3 * SECOND);

    assertThat(getNode(1).isNeededByWarmingPeer()).isFalse();
  }

  private void runLoad() {
    for (int index = 0; index < 30; index++) {
      long nowMillis = test.timeline.getWallMillis();
      test.writeEvents(
          client,
          SimulatedPipeline.PAYMENTS,
          List.of(Map.of("event_id", "e-" + nowMillis, "event_time", nowMillis, "card", "c")));
      test.timeline.runFor(100 * MILLISECOND);
    }
  }

  private SimulatedNode getNode(int nodeId) {
    return test.cluster.findProcess(nodeId).getNode();
  }
}
