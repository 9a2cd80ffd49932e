package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica loses its disk after a change of membership that one voter has not seen. */
class HiddenMembershipTest {
  @AutoClose private final DirectedCluster nodes = new DirectedCluster(3, 1);

  /** The leader of a pair promotes a learner, and commits with it alone. */
  @Test
  void leaderWithAnOlderDiskWaitsForTheLearner() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    SimulatedClient client = nodes.connectClient();
    int leaderId = findGroup(1).getLeaderId();
    int voterId = nodes.listNodesExcept(List.of(leaderId)).getFirst();
    int learnerId = nodes.listNodesExcept(List.of(leaderId)).getLast();
    getMachine(learnerId).killProcess();
    nodes.waitUntil(() -> findGroup(voterId).getMembership().voters().size() == 2);
    nodes.timeline.runFor(SECOND);
    SimulatedDisk olderDisk = getMachine(leaderId).getDisk().copy();
    getMachine(learnerId).startProcess();
    nodes.timeline.runUntil(
        () -> findGroup(leaderId).getMembership().voters().size() == 3,
        5 * SECOND,
        MILLISECOND / 100);
    Link link = new Link(leaderId, voterId);
    nodes.cluster.getNetwork().cutLink(link);
    nodes.cutLinks(List.of(voterId), List.of(learnerId));
    Map<String, ?> event =
        Map.of("event_id", 1, "event_time", nodes.timeline.getWallMillis(), "card", "c");
    assertThat(nodes.writeEvents(client, SimulatedPipeline.PAYMENTS, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);
    assertThat(findGroup(voterId).getMembership().learners()).containsExactly(learnerId);

    getMachine(learnerId).getProcess().pause();
    getMachine(leaderId).killProcess();
    getMachine(leaderId).replaceDisk(olderDisk);
    getMachine(leaderId).startProcess();
    nodes.cluster.getNetwork().restoreLink(link);
    nodes.timeline.runFor(3 * SECOND);

    assertThat(List.of(leaderId, voterId)).noneMatch(id -> findGroup(id).isLeader());
  }

  /** Every report would call the holder of such a commit a learner, which sets no vote floor. */
  @Test
  void newVoterCommitsNothingUntilItHasStoredItsPromotion() {
    nodes.timeline.runFor(3 * SECOND);
    int leaderId = findGroup(1).getLeaderId();
    int voterId = nodes.listNodesExcept(List.of(leaderId)).getFirst();
    int learnerId = nodes.listNodesExcept(List.of(leaderId)).getLast();
    RaftGroup leader = findGroup(leaderId);
    getMachine(learnerId).killProcess();
    nodes.timeline.runFor(3 * SECOND);
    getMachine(learnerId).startProcess();
    nodes.timeline.runUntil(
        () ->
            !leader.getMembership().learners().isEmpty()
                && leader.getCommitIndex() == leader.getLastIndex(),
        5 * SECOND,
        MILLISECOND);
    long commitIndex = leader.getCommitIndex();

    nodes.cluster.findProcess(voterId).setWalStalled(true);
    nodes
        .cluster
        .findProcess(leaderId)
        .runOnLoop(() -> leader.propose(LogEntry.Kind.EMPTY, new byte[0]));
    nodes.timeline.runUntil(
        () -> findGroup(learnerId).getLastIndex() > commitIndex, SECOND, MILLISECOND);
    getMachine(leaderId).setCongested(true);
    nodes.timeline.runFor(200 * MILLISECOND);

    assertThat(leader.getMembership().voters()).contains(learnerId);
    assertThat(findGroup(learnerId).getLastIndex()).isEqualTo(commitIndex + 1);
    assertThat(leader.getCommitIndex()).isEqualTo(commitIndex);
    assertThat(findGroup(learnerId).getCommitIndex()).isEqualTo(commitIndex);
  }

  /** Only the former leader has the removal, and the other two commit without it. */
  @Test
  void replicaWithAnOlderDiskWaitsForTheRemovedVoter() {
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    SimulatedClient client = nodes.connectClient();
    int leaderId = findGroup(1).getLeaderId();
    int voterId = nodes.listNodesExcept(List.of(leaderId)).getFirst();
    int removedId = nodes.listNodesExcept(List.of(leaderId)).getLast();
    SimulatedDisk olderDisk = getMachine(voterId).getDisk().copy();
    nodes
        .cluster
        .getObserver()
        .setTrigger(
            LogObserver.Milestone.PARTITION_MEMBERSHIP_CHANGE,
            _ -> nodes.cutLinks(List.of(leaderId), List.of(voterId, removedId)));
    nodes.cluster.findProcess(removedId).pause();
    nodes.timeline.runUntil(
        () -> findGroup(leaderId).getMembership().voters().size() == 2, 20 * SECOND);
    nodes
        .cluster
        .getObserver()
        .setTrigger(LogObserver.Milestone.PARTITION_MEMBERSHIP_CHANGE, _ -> {});
    assertThat(findGroup(leaderId).getMembership().voters()).doesNotContain(removedId);
    nodes.cluster.findProcess(removedId).resume();
    Map<String, ?> event =
        Map.of("event_id", 1, "event_time", nodes.timeline.getWallMillis(), "card", "c");
    assertThat(nodes.writeEvents(client, SimulatedPipeline.PAYMENTS, List.of(event)))
        .allMatch(WriteResult::isAcknowledged);

    nodes.cluster.findProcess(removedId).pause();
    getMachine(voterId).killProcess();
    getMachine(voterId).replaceDisk(olderDisk);
    getMachine(voterId).startProcess();
    nodes.restoreLinks();
    nodes.timeline.runFor(3 * SECOND);

    assertThat(List.of(leaderId, voterId)).noneMatch(id -> findGroup(id).isLeader());
  }

  private RaftGroup findGroup(int nodeId) {
    return NodeInspector.findGroup(nodes.cluster.findProcess(nodeId).getNode(), 0);
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }
}
