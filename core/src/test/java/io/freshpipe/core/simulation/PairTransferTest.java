package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairTransferTest {
  @Test
  void slowLinkOfAPairsLeaderCausesNoTransfer() {
    try (ClusterFixture fixture =
        new ClusterFixture(
            new SimulatedCluster.Shape(
                4, 0, 8, MILLISECOND / 4, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT))) {
      List<Integer> replicaIds = fixture.cluster.getNewestMetadata().getPlacement(0).target();
      int leaderId = replicaIds.getFirst();
      fixture.cluster.getMachines().get(replicaIds.getLast() - 1).killProcess();
      fixture.timeline.runFor(15 * SECOND);
      RaftGroup group = fixture.getGroup(leaderId);
      assertThat(group.getMembership().voters()).hasSize(2);
      long term = group.getTerm();

      for (int peerId = 1; peerId <= 4; peerId++) {
        fixture
            .cluster
            .getNetwork()
            .delayLink(new SimulatedNetwork.Link(leaderId, peerId), 60 * MILLISECOND, 10 * SECOND);
      }
      fixture.timeline.runFor(10 * SECOND);

      assertThat(group.isLeader()).isTrue();
      assertThat(group.getTerm()).isEqualTo(term);
    }
  }
}
