package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A refused connection shows that a leader's process has ended, sooner than its silence does. */
final class LeaderExitTest {
  private final DirectedCluster test = new DirectedCluster(3, 1);
  private SimulatedClient client;
  private int leaderId;
  private int eventCount;

  @BeforeEach
  void startWrites() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 2h, fields: {card: string}, keys: {card: card}}}");
    test.timeline.runFor(3 * SECOND);
    client = test.connectClient();
    measureWriteNanos();
    leaderId = getGroup(1).getLeaderId();
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void writesResumeWithinTheElectionTimeoutOfACrash() {
    test.cluster.getMachines().get(leaderId - 1).killProcess();

    long writeNanos = measureWriteNanos();

    assertThat(writeNanos).isLessThan(280 * MILLISECOND);
  }

  @Test
  void leaderThatIsHeardIsFollowedAlthoughConnectionsToItAreRefused() {
    int followerId = test.listNodesExcept(List.of(leaderId)).getFirst();
    test.cluster.getNetwork().setRefusesCutLinks(true);
    test.cluster.getNetwork().cutLink(new SimulatedNetwork.Link(followerId, leaderId));

    assertThat(
            test.timeline.runUntil(
                () -> getGroup(followerId).getLeaderId() != leaderId,
                200 * MILLISECOND,
                MILLISECOND))
        .as("the follower has lost its leader")
        .isFalse();
  }

  private long measureWriteNanos() {
    long startNanos = test.timeline.getNowNanos();
    Map<String, Object> event =
        Map.of("event_id", ++eventCount, "event_time", test.timeline.getWallMillis(), "card", "c");
    assertThat(test.writeEvents(client, "payments", List.of(event)).getFirst().isAcknowledged())
        .isTrue();
    return test.timeline.getNowNanos() - startNanos;
  }

  private RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), 0);
  }
}
