package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader must detect its own delay by measuring it, and then transfer its leadership. */
class SlowLeaderTest {
  private static final SimulatedCluster.Shape SHAPE =
      new SimulatedCluster.Shape(
          3, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 60_000, new LogTuning(1, SECOND, 1000));

  private final ClusterFixture fixture = new ClusterFixture(SHAPE);
  private final int leaderId = fixture.getGroup(1).getLeaderId();
  private final SimulatedProcess leader = fixture.cluster.findProcess(leaderId);

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void slowLogStageCausesTransferOnlyAfterItsDelayHasElapsed() {
    leader.runOnLoop(
        () -> leader.getNode().injectFault(new Fault.SlowStage(Stage.LOG, null, 3000, 20_000)));

    fixture.timeline.runFor(180 * MILLISECOND);
    assertThat(fixture.getGroup(leaderId).canPropose()).isTrue();

    assertThat(fixture.measureWriteMillis(0)).isLessThan(300);
    long term = fixture.getGroup(leaderId).getTerm();
    fixture.timeline.runFor(15 * SECOND);
    assertThat(fixture.getGroup(leaderId).isLeader()).isFalse();
    assertThat(fixture.getGroup(leaderId).getTerm()).isEqualTo(term);
    assertThat(leader.getNode().collectMetrics().transferCounts())
        .containsEntry(TransferReason.SLOW_LOG_STAGE, 1L);
  }

  @ParameterizedTest
  @CsvSource({"50, 3000, false", "200, 500, false", "50, 8000, true"})
  void slowLinkCausesTransferOnlyIfItPersists(
      long delayMillis, long durationMillis, boolean expectsTransfer) {
    try (ClusterFixture threeGroups =
        new ClusterFixture(
            new SimulatedCluster.Shape(
                3, 0, 3, MILLISECOND / 4, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT))) {
      for (int peerId : List.of(2, 3)) {
        threeGroups
            .cluster
            .getNetwork()
            .delayLink(
                new SimulatedNetwork.Link(1, peerId),
                delayMillis * MILLISECOND,
                durationMillis * MILLISECOND);
      }
      threeGroups.timeline.runFor(10 * SECOND);

      assertThat(
              threeGroups
                  .cluster
                  .findProcess(1)
                  .getNode()
                  .collectMetrics()
                  .transferCounts()
                  .containsKey(TransferReason.FASTER_LINK))
          .isEqualTo(expectsTransfer);
    }
  }

  @Test
  void leadershipReturnsLaterAfterEachRepeatedSlowPeriod() {
    try (DirectedCluster test = new DirectedCluster(3, 3)) {
      test.timeline.runFor(10 * SECOND);

      assertThat(measureSecondsUntilReturn(test)).isLessThan(6);
      assertThat(measureSecondsUntilReturn(test)).isBetween(30, 36);
      assertThat(measureSecondsUntilReturn(test)).isBetween(60, 66);
      test.timeline.runFor(65 * SECOND);
      assertThat(measureSecondsUntilReturn(test)).isLessThan(6);
    }
  }

  /** Slows the links of node 1 until it has yielded, and returns the time until it leads again. */
  private static int measureSecondsUntilReturn(DirectedCluster test) {
    for (int peerId : List.of(2, 3)) {
      test.cluster
          .getNetwork()
          .delayLink(new SimulatedNetwork.Link(1, peerId), 100 * MILLISECOND, 4 * SECOND);
    }
    test.timeline.runFor(4 * SECOND);
    List<RaftGroup> groups =
        IntStream.range(0, 3)
            .mapToObj(id -> NodeInspector.findGroup(test.cluster.findProcess(1).getNode(), id))
            .toList();
    assertThat(groups).noneMatch(RaftGroup::isLeader);
    int seconds = 0;
    for (; seconds < 100 && groups.stream().noneMatch(RaftGroup::isLeader); seconds++) {
      test.timeline.runFor(SECOND);
    }
    return seconds;
  }

  @Test
  void slowHistoryLookupCausesTransfer() {
    long ageMillis = 600_000;
    fixture.measureWriteMillis(ageMillis);
    fixture.measureWriteMillis(0);
    // Once these ids have left the table of recent ids, a late event needs a lookup.
    fixture.timeline.runFor(140 * SECOND);
    leader.setWorkersStalled(WorkClass.LIVE, true);

    assertThat(fixture.measureWriteMillis(ageMillis)).isBetween(250L, 1000L);
    assertThat(leader.getNode().collectMetrics().transferCounts())
        .containsEntry(TransferReason.SLOW_LOOKUP, 1L);
    assertThat(fixture.getGroup(leaderId).isLeader()).isFalse();
  }
}
