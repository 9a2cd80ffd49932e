package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SnapshotOfferTest {
  @Test
  void followerInstallsASnapshotWithNoNewRecordBeforeItsOwnSeal() {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
      test.waitUntilReady("card", 1);
      test.writeEvents(
          test.connectClient(),
          SimulatedPipeline.PAYMENTS,
          List.of(
              Map.of("event_id", "e", "event_time", test.timeline.getWallMillis(), "card", "c")));
      test.timeline.runFor(5 * SECOND);
      int leaderId = getGroup(test, 1).getLeaderId();
      List<Integer> followerIds = test.listNodesExcept(List.of(leaderId));
      followerIds.forEach(
          id -> test.cluster.findProcess(id).setWorkersStalled(WorkClass.SEALING, true));
      RaftGroup leader = getGroup(test, leaderId);
      RaftGroup follower = getGroup(test, followerIds.getFirst());

      // The follower misses only the entries of its removal.
      test.cutLinks(List.of(followerIds.getFirst()), List.of(leaderId, followerIds.getLast()));
      assertThat(
              test.timeline.runUntil(
                  () -> leader.getSnapshot().index() > follower.getLastIndex(), 100 * SECOND))
          .isTrue();
      test.restoreLinks();
      test.timeline.runFor(SECOND);

      assertThat(follower.getCommitIndex()).isEqualTo(leader.getCommitIndex());
    }
  }

  private static RaftGroup getGroup(DirectedCluster test, int nodeId) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), 0);
  }
}
