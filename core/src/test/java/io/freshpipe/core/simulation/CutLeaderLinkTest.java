package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 leads, and loses its link to one peer. */
class CutLeaderLinkTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);
  private final RaftGroup group = NodeInspector.findGroup(test.cluster.findProcess(2).getNode(), 0);
  private long initialTerm;

  @BeforeEach
  void waitForPreferredLeader() {
    test.waitUntil(() -> group.getLeaderId() == 1);
    initialTerm = group.getTerm();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void partitionSurvivesTheLeadersCrash(int peerId) throws TimeoutException {
    test.cutLinks(List.of(1), List.of(peerId));
    assertThat(test.timeline.runUntil(() -> group.getTerm() > initialTerm, 3 * SECOND)).isTrue();

    killNodeAndWaitForProof();

    assertThat(group.getTerm() - initialTerm).isLessThan(5);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "3, 1"})
  void partitionSurvivesItAfterAOneWayCut(int fromId, int toId) throws TimeoutException {
    test.cluster.getNetwork().cutLink(new Link(fromId, toId));

    killNodeAndWaitForProof();
  }

  @Test
  void partitionSurvivesItIfTheLinkRefusesConnections() throws TimeoutException {
    test.cluster.getNetwork().setRefusesCutLinks(true);
    test.cutLinks(List.of(1), List.of(3));

    killNodeAndWaitForProof();
  }

  /** It cannot pass the restart rule, so as a voter it would only block the others' restarts. */
  @Test
  void voterThatRestartsBehindARefusingLinkIsRemovedUntilItCanVote() throws TimeoutException {
    test.cluster.getNetwork().setRefusesCutLinks(true);
    test.cutLinks(List.of(1), List.of(3));
    test.cluster.getMachines().getLast().killProcess();
    test.cluster.getMachines().getLast().startProcess();
    test.timeline.runFor(5 * SECOND);
    RaftGroup restarted = NodeInspector.findGroup(test.cluster.findProcess(3).getNode(), 0);

    assertThat(restarted.getBlockedReason()).contains("waits for reports from nodes [1]");
    assertThat(group.getMembership().voters()).containsOnly(1, 2);

    test.restoreLinks();
    killNodeAndWaitForProof();
  }

  @ParameterizedTest
  @CsvSource({"1, 3, true", "1, 3, false", "3, 1, false"})
  void leadershipReturnsOnlyOnceTheLinkIsRestored(int fromId, int toId, boolean isBothWays) {
    List<Link> links = List.of(new Link(fromId, toId), new Link(toId, fromId));
    links.subList(0, isBothWays ? 2 : 1).forEach(test.cluster.getNetwork()::cutLink);
    test.timeline.runFor(5 * SECOND);
    long takeoverTerm = group.getTerm();

    test.timeline.runFor(60 * SECOND);
    assertThat(group.getLeaderId()).isEqualTo(2);
    assertThat(group.getTerm()).isEqualTo(takeoverTerm);

    links.subList(0, isBothWays ? 2 : 1).forEach(test.cluster.getNetwork()::restoreLink);
    assertThat(test.timeline.runUntil(() -> group.getLeaderId() == 1, 5 * SECOND)).isTrue();
  }

  /** Node 1 was not leading when its link was cut, so it has recorded no unreached voter. */
  @Test
  void takeoverDefersTheTransferToAPreferredLeaderThatWasCutOff() {
    test.cluster.findProcess(1).pause();
    test.waitUntil(() -> group.getLeaderId() > 1);
    int cutLeaderId = group.getLeaderId();
    int otherId = cutLeaderId == 2 ? 3 : 2;
    test.cutLinks(List.of(1), List.of(cutLeaderId));
    test.cluster.findProcess(1).resume();
    test.waitUntil(() -> group.getLeaderId() == otherId);
    long takeoverTerm = group.getTerm();

    test.timeline.runFor(10 * SECOND);

    assertThat(group.getTerm()).isEqualTo(takeoverTerm);
  }

  @Test
  void voterThatHearsNoNodeCausesNoElection() {
    test.cluster.getNetwork().cutLink(new Link(1, 3));
    test.cluster.getNetwork().cutLink(new Link(2, 3));

    test.timeline.runFor(15 * SECOND);

    assertThat(group.getTerm()).isEqualTo(initialTerm);
    assertThat(group.getMembership().voters()).containsOnly(1, 2);
  }

  private void killNodeAndWaitForProof() throws TimeoutException {
    test.timeline.runFor(15 * SECOND);
    test.cluster.getMachines().getFirst().killProcess();
    test.timeline.runFor(SECOND);
    long proofNanos = group.getProofNanos();
    if (!test.timeline.runUntil(() -> group.getProofNanos() > proofNanos, 5 * SECOND)) {
      throw new TimeoutException(group.getBlockedReason());
    }
  }
}
