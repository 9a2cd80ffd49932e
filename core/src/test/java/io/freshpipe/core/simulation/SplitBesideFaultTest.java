package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Session;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.base.split.PartitionSplit.Phase;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node or a link fails around the start of a split's new partitions. */
class SplitBesideFaultTest {
  private static final int PARENT_COUNT = 6;

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, PARENT_COUNT);
  private final DirectedCluster test = fixture.test;

  @BeforeEach
  void writeEvents() {
    for (int partition = 0; partition < 2 * PARENT_COUNT; partition++) {
      fixture.writeEvents(new Session(), DirectedCluster.findKey(partition, 2 * PARENT_COUNT), 2);
    }
  }

  @Test
  void statusNamesTheNodeBehindACutLink() throws TimeoutException {
    test.cutLinks(List.of(2), List.of(3));
    test.timeline.runFor(5 * SECOND);
    startCopying();
    test.timeline.runFor(20 * SECOND);

    assertThat(test.readStatus(1).split().problem()).contains("waits for reports from nodes");

    test.restoreLinks();
    waitForSplitEnd();
  }

  @Test
  void splitEndsBesideALinkThatIsCutOnceItsPartitionsHaveLeaders() throws TimeoutException {
    startCopying();
    test.waitUntil(
        () ->
            fixture.listNodeIds().stream()
                .map(nodeId -> test.cluster.findProcess(nodeId).getNode().collectMetrics().report())
                .map(NodeReport::replicas)
                .allMatch(
                    replicas ->
                        replicas.stream()
                                .filter(r -> r.partition() >= 0 && r.leaderId() > 0)
                                .count()
                            == 2 * PARENT_COUNT));
    assertThat(getSplit().phase()).isEqualTo(Phase.COPYING);

    test.cutLinks(List.of(2), List.of(3));

    waitForSplitEnd();
  }

  @Test
  void splitEndsWithoutANodeThatFailsAsItStarts() throws TimeoutException {
    startCopying();

    fixture.stopNodes(List.of(3));

    waitForSplitEnd();

    test.cluster.getMachines().getLast().startProcess();
    test.waitUntil(() -> test.cluster.findProcess(3).getNode().findUnreadyReason() == null);
    for (int child = PARENT_COUNT; child < 2 * PARENT_COUNT; child++) {
      RaftGroup group = NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), child);
      test.waitUntil(() -> group.getReportedMembership().isVoter(3));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A replica joins a new partition only once it has reached all of its voters",
      withExceptions = TimeoutException.class)
  void splitEndsBesideALinkThatIsCutAsItStarts() throws TimeoutException {
    test.cutLinks(List.of(2), List.of(3));
    test.timeline.runFor(5 * SECOND);
    startCopying();

    waitForSplitEnd();
  }

  @Test
  void splitBesideACutLinkKeepsAllNodesReadyAndSurvivesACrash() {
    test.cutLinks(List.of(2), List.of(3));
    test.timeline.runFor(5 * SECOND);
    startCopying();
    test.timeline.runFor(60 * SECOND);

    assertThat(fixture.listNodeIds())
        .map(nodeId -> test.cluster.findProcess(nodeId).getNode().findUnreadyReason())
        .containsOnlyNulls();

    fixture.stopNodes(List.of(2));
    test.timeline.runFor(30 * SECOND);
    writeEvents();
  }

  private void startCopying() {
    test.runCommand(1, new AdminCommand.SplitPartitions(0));
    test.waitUntil(() -> getSplit().phase() == Phase.COPYING);
  }

  private void waitForSplitEnd() throws TimeoutException {
    if (!test.timeline.runUntil(() -> getSplit().phase() == Phase.IDLE, 60 * SECOND)) {
      throw new TimeoutException(String.valueOf(test.readStatus(1).split()));
    }
  }

  private PartitionSplit getSplit() {
    return test.cluster.getNewestMetadata().getSplit();
  }
}
