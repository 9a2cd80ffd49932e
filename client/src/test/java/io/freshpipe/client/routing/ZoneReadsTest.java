package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneReadsTest {
  private FakeCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsStayInTheZoneWhileItIsFreshAndResponsive(int localNodeId) {
    cluster =
        new FakeCluster(
            NodeAddress.NO_NODE,
            "zone-" + localNodeId,
            node ->
                node.offeredTable =
                    FakeCluster.createTable(1).withZones(List.of("zone-1", "zone-2", "zone-3")));
    FakeCluster.Node localNode = cluster.getNode(localNodeId);
    assertThat(readDecisions()).containsOnly(localNodeId);

    localNode.bound = 3000 * MILLISECOND;
    assertThat(readDecisions()).doesNotContain(localNodeId);
    localNode.bound = 10 * MILLISECOND;
    cluster.runFor(3000);
    assertThat(readDecisions()).containsOnly(localNodeId);

    localNode.delay = 100 * MILLISECOND;
    assertThat(readDecisions()).doesNotContain(localNodeId);
    localNode.delay = 0;
    cluster.runFor(3000);
    assertThat(readDecisions()).containsOnly(localNodeId);
  }

  @Test
  void laggingReplicaIsPreferredToAFarOne() {
    cluster =
        new FakeCluster(
            NodeAddress.NO_NODE,
            "zone-1",
            node -> {
              node.offeredTable =
                  FakeCluster.createTable(1).withZones(List.of("zone-1", "zone-2", "zone-3"));
              node.delay = node.id == 1 ? 0 : 70 * MILLISECOND;
            });
    cluster.needsSecondClock = false;
    cluster.core.read(List.of(new KeyRead("cards", "c")), ReadOptions.DEFAULT, decision -> {});
    cluster.runFor(3000);

    cluster.getNode(1).bound = 600 * MILLISECOND;

    assertThat(readDecisions()).containsOnly(1);
  }

  /** Returns the answering nodes of 100 fresh decisions. */
  private List<Integer> readDecisions() {
    List<Integer> nodeIds = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      List<KeyRead> reads = List.of(new KeyRead("cards", "c-" + i));
      DecisionContext decision =
          cluster.awaitResult(
              30, callback -> cluster.core.read(reads, ReadOptions.DEFAULT, callback));
      assertThat(decision.getStatus()).isEqualTo(ReadStatus.FRESH);
      nodeIds.add(decision.results().get(0).nodeId());
    }
    return nodeIds;
  }
}
