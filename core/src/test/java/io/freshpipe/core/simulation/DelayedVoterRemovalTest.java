package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.partition.MemoryFaults;
import io.freshpipe.core.log.state.ResourceLimits;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 3 crashes while another voter accepts no writes. */
class DelayedVoterRemovalTest {
  private static final int PREALLOCATED_BYTES = 8 << 20;

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);

  @Test
  @ExpectedToFail(
      value = "No pair forms with a voter whose WAL cannot grow",
      withExceptions = TimeoutException.class)
  void deadVoterIsRemovedBesideAFullDisk() throws TimeoutException {
    getMachine(2).getDisk().limitWal(PREALLOCATED_BYTES);

    killThirdVoter(SECOND);

    waitForRemoval();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void deadVoterIsRemovedBesideAMemoryLimit(int limitedId, boolean isExhausted)
      throws TimeoutException {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    SimulatedClient client = test.connectClient();
    ResourceLimits limits = NodeInspector.getLimits(test.cluster.findProcess(limitedId).getNode());
    MemoryFaults.fillRecentIdMemory(limits, isExhausted);
    killThirdVoter(SECOND);

    waitForRemoval();

    // The pair must still commit the return, since writes need the two other nodes.
    getMachine(3).startProcess();
    Map<String, ?> event =
        Map.of("event_id", 1, "event_time", test.timeline.getWallMillis(), "card", "c");
    assertThat(test.writeEvents(client, SimulatedPipeline.PAYMENTS, List.of(event)))
        .singleElement()
        .matches(WriteResult::isAcknowledged);
    assertThat(limits.findExceededLiveLimit()).isNotNull();
  }

  @Test
  void deadVoterIsRemovedOnceSpaceIsFreed() throws TimeoutException {
    getMachine(2).getDisk().limitWal(PREALLOCATED_BYTES);
    killThirdVoter(15 * SECOND);

    getMachine(2).getDisk().removeWalLimit();

    waitForRemoval();
  }

  @Test
  void voterReturnsAfterThePreallocatedWalIsExhausted() {
    getMachine(2).getDisk().limitWal(PREALLOCATED_BYTES);
    killThirdVoter(15 * SECOND);
    test.cluster.findProcess(2).setWalStalled(true);

    getMachine(3).startProcess();
    test.timeline.runFor(15 * SECOND);

    RaftGroup group = getGroup();
    assertThat(group.getReportedMembership().voters()).contains(3);
    assertThat(group.getCommitIndex()).isEqualTo(group.getLastIndex());
  }

  private void killThirdVoter(long downtimeNanos) {
    test.timeline.runFor(SECOND);
    getMachine(3).killProcess();
    test.timeline.runFor(downtimeNanos);
  }

  private void waitForRemoval() throws TimeoutException {
    RaftGroup group = getGroup();
    if (!test.timeline.runUntil(() -> !group.getReportedMembership().isVoter(3), 30 * SECOND)) {
      throw new TimeoutException("node 3 is still a voter of " + group.getReportedMembership());
    }
  }

  private RaftGroup getGroup() {
    return NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), 0);
  }

  private SimulatedMachine getMachine(int nodeId) {
    return test.cluster.getMachines().get(nodeId - 1);
  }
}
