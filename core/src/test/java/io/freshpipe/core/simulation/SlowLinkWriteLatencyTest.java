package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkWriteLatencyTest {
  private static final int WRITES_PER_SECOND = 50;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderStaysIfNoQuorumHasFasterLinks(boolean areAllLinksSlow) {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.timeline.runFor(5 * SECOND);
      RaftGroup group = NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0);
      long term = group.getTerm();
      for (int fromId = 1; fromId <= 3; fromId++) {
        for (int toId : test.listNodesExcept(List.of(fromId))) {
          if (areAllLinksSlow || fromId == 3 || toId == 3) {
            test.cluster
                .getNetwork()
                .delayLink(new SimulatedNetwork.Link(fromId, toId), 220 * MILLISECOND, 8 * SECOND);
          }
        }
      }

      test.timeline.runFor(7 * SECOND);

      assertThat(group.isLeader()).isTrue();
      assertThat(group.getTerm()).isEqualTo(term);
    }
  }

  @Test
  void writesTakeUnderASecondWhileTheLeadersLinksBecomeSlow() throws TimeoutException {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
      SimulatedClient client = test.connectClient();
      test.timeline.runFor(5 * SECOND);
      int leaderId = client.getCore().getRoutingTable().replicas().getFirst().getFirst();
      for (int peerId : test.listNodesExcept(List.of(leaderId))) {
        for (SimulatedNetwork.Link link :
            List.of(
                new SimulatedNetwork.Link(leaderId, peerId),
                new SimulatedNetwork.Link(peerId, leaderId))) {
          test.cluster.getNetwork().delayLink(link, 290 * MILLISECOND, 8 * SECOND);
        }
      }

      List<List<WriteResult>> results = new ArrayList<>();
      for (int i = 0; i < 3 * WRITES_PER_SECOND; i++) {
        if (i >= WRITES_PER_SECOND && results.get(i - WRITES_PER_SECOND).isEmpty()) {
          throw new TimeoutException("write " + (i - WRITES_PER_SECOND) + " took over 1 s");
        }
        results.add(
            test.startWrite(
                client,
                "payments",
                List.of(
                    Map.of(
                        "event_id", i, "event_time", test.timeline.getWallMillis(), "card", "c"))));
        test.timeline.runFor(SECOND / WRITES_PER_SECOND);
      }
    }
  }
}
