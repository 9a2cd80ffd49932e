package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.Membership;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StoredMembershipTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(4, 1);

  /** A pair needs no check of incarnations, which would also wait for the unreachable voter. */
  @Test
  void noPairFormsWithAVoterThatLacksTheCurrentMembership() {
    List<Integer> voterIds = getTargetIds();
    int leaderId = getGroup(voterIds.getFirst()).getLeaderId();
    RaftGroup leader = getGroup(leaderId);
    List<Integer> followerIds = voterIds.stream().filter(id -> id != leaderId).toList();
    SimulatedMachine drained = test.cluster.getMachines().get(followerIds.getFirst() - 1);
    List<Integer> isolatedIds = List.of(followerIds.getLast());
    test.cluster.sendAdminCommand(drained, new AdminCommand.Drain(drained.getId()), _ -> {});
    assertThat(
            test.timeline.runUntil(
                () -> !getTargetIds().contains(drained.getId()), 30 * SECOND, MILLISECOND / 100))
        .isTrue();
    test.cutLinks(isolatedIds, test.listNodesExcept(isolatedIds));
    test.waitUntil(() -> !leader.getMembership().learners().isEmpty());
    Membership expected = leader.getMembership();
    test.timeline.runFor(200 * MILLISECOND);
    assertThat(getGroup(isolatedIds.getFirst()).getMembership()).isNotEqualTo(expected);

    drained.killProcess();
    // The other voter receives heartbeats, so the leader keeps its quorum, but no entries.
    test.cluster.getMachines().get(leaderId - 1).setCongested(true);
    test.restoreLinks();
    test.timeline.runFor(3 * SECOND);

    assertThat(leader.isLeader()).isTrue();
    assertThat(leader.getMembership()).isEqualTo(expected);
  }

  private List<Integer> getTargetIds() {
    return test.cluster.getNewestMetadata().getPlacement(0).target();
  }

  private RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), 0);
  }
}
