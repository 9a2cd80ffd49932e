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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One node is paused, and another gets little CPU time. See
 * journal/bugs/memory-and-overload/starved-follower-blocks-writes.md.
 */
class StarvedFollowerTest {
  private static final long STALL_NANOS = 700 * MILLISECOND;
  private static final long RUN_NANOS = 30 * MILLISECOND;

  private final DirectedCluster test = new DirectedCluster(3, 1);
  private RaftGroup group;
  private SimulatedClient client;
  private int leaderId;
  private int followerId;

  @BeforeEach
  void pauseOneFollower() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    test.timeline.runFor(5 * SECOND);
    client = test.connectClient();
    test.writeEvents(client, "payments", createEvents(-1));
    leaderId = NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0).getLeaderId();
    group = NodeInspector.findGroup(test.cluster.findProcess(leaderId).getNode(), 0);
    List<Integer> followerIds = test.listNodesExcept(List.of(leaderId));
    followerId = followerIds.getFirst();
    test.cluster.findProcess(followerIds.getLast()).pause();
    test.timeline.runFor(SECOND);
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void leaderCommitsWheneverItsLastFollowerRuns() {
    long term = group.getTerm();
    SimulatedProcess follower = test.cluster.findProcess(followerId);
    List<List<WriteResult>> results = new ArrayList<>();

    for (int stall = 0; stall < 10; stall++) {
      follower.pause();
      results.add(test.startWrite(client, "payments", createEvents(stall)));
      test.timeline.runFor(STALL_NANOS);
      follower.resume();
      test.timeline.runFor(RUN_NANOS);

      assertThat(results.subList(0, stall))
          .as("the writes before stall %d", stall)
          .noneMatch(List::isEmpty);
    }
    assertThat(group.getTerm()).isEqualTo(term);
  }

  @Test
  void leaderResignsAfterItsLastFollowerStaysSilent() {
    test.cluster.findProcess(followerId).pause();
    test.timeline.runFor(11 * SECOND);

    assertThat(group.getLeaderId()).isNotEqualTo(leaderId);
  }

  private List<Map<String, ?>> createEvents(int eventId) {
    return List.of(
        Map.of("event_id", eventId, "event_time", test.timeline.getWallMillis(), "card", "c"));
  }
}
