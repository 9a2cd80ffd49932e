package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replaces a replica by one whose copy of old history is stalled. */
class ReplicaReplacementTest {
  private final ClusterFixture fixture =
      new ClusterFixture(
          new SimulatedCluster.Shape(
              4, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 10_000, new LogTuning(500, 5 * SECOND, 5)));
  private final List<Integer> founderIds = getPlacement().target();
  private final int leavingId = founderIds.getLast();
  private final int receiverId =
      IntStream.rangeClosed(1, 4).filter(id -> !founderIds.contains(id)).findFirst().orElseThrow();

  @BeforeEach
  void writeOldHistory() {
    for (int i = 0; i < 200; i++) {
      fixture.measureWriteMillis(0);
      fixture.timeline.runFor(SECOND);
    }
    setCopyStalled(true);
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void restoresThreeVotersBeforeOldHistoryIsCopied() {
    fixture.getMachine(leavingId).killProcess();
    fixture.timeline.runFor(40 * SECOND);

    assertThat(getVoterIds())
        .containsExactlyInAnyOrder(founderIds.get(0), founderIds.get(1), receiverId);
    assertThat(receiverHoldsAllData()).isFalse();
    fixture.cluster.findProcess(founderIds.getFirst()).pause();
    assertThat(fixture.measureWriteMillis(0)).isLessThan(5000);
    assertThat(fixture.measureWriteMillis(230_000)).isLessThan(5000);
  }

  @Test
  void keepsReplacedHostUntilThreeOthersHoldAllHistory() {
    fixture.cluster.findProcess(leavingId).pause();
    fixture.timeline.runFor(40 * SECOND);
    assertThat(getVoterIds()).doesNotContain(leavingId);
    assertThat(getPlacement().hosts()).contains(leavingId);

    assertMoveEndsAfterCopy();
  }

  @Test
  void keepsRunningVoterUntilItsReplacementHoldsAllHistory() {
    fixture.sendCommand(new AdminCommand.Drain(leavingId));
    fixture.timeline.runFor(40 * SECOND);
    assertThat(getPlacement().target()).contains(receiverId);
    assertThat(getVoterIds()).containsExactlyInAnyOrderElementsOf(founderIds);

    assertMoveEndsAfterCopy();
  }

  private void assertMoveEndsAfterCopy() {
    setCopyStalled(false);
    assertThat(
            fixture.timeline.runUntil(() -> !getPlacement().isMoving(), 20 * SECOND, MILLISECOND))
        .isTrue();
    assertThat(receiverHoldsAllData()).isTrue();
  }

  private void setCopyStalled(boolean stalled) {
    fixture.cluster.findProcess(receiverId).setWorkersStalled(WorkClass.REPAIR, stalled);
  }

  private boolean receiverHoldsAllData() {
    return NodeInspector.holdsAllData(fixture.cluster.findProcess(receiverId).getNode());
  }

  private List<Integer> getVoterIds() {
    return fixture.getGroup(founderIds.getFirst()).getMembership().voters();
  }

  private Placement getPlacement() {
    return fixture.cluster.getNewestMetadata().getPlacement(0);
  }
}
