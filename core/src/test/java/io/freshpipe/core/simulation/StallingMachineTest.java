package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.raft.TransferReason;
import io.freshpipe.core.node.NodeInspector;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node whose machine stalls far more than its peers' leads nothing until that has ended. */
final class StallingMachineTest {
  private static final int PARTITION_COUNT = 12;

  private final DirectedCluster test = new DirectedCluster(3, PARTITION_COUNT);

  @BeforeEach
  void waitForPreferredLeaders() {
    test.timeline.runFor(5 * SECOND);
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  /** The first row is a CPU quota of a quarter. In the last, elections move the leaderships. */
  @ParameterizedTest
  @CsvSource({"75, 25, 1", "60, 440, 6", "250, 2750, 7", "1000, 4000, 11"})
  void stallingNodeLeadsNothing(int stallMillis, int gapMillis, int detectionSeconds) {
    stallRepeatedly(2, stallMillis, () -> gapMillis * MILLISECOND, 40 * SECOND);
    test.timeline.runFor(detectionSeconds * SECOND);

    assertThat(test.timeline.runUntil(() -> countLeaderships(2) > 0, 30 * SECOND, 10 * MILLISECOND))
        .as("node 2 leads a partition")
        .isFalse();
  }

  @Test
  void leadershipsReturnLaterAfterEachPeriodOfStalls() {
    assertThat(measureReturnSeconds()).isBetween(18L, 25L);
    assertThat(measureReturnSeconds()).isBetween(48L, 55L);
  }

  @Test
  void backlogsOnASharedCpuAreNoStalls() {
    SimulatedProcess process = test.cluster.findProcess(2);
    for (int backlog = 0; backlog < 20; backlog++) {
      process.pause();
      test.timeline.runFor(150 * MILLISECOND);
      process.getClock().addCpuNanos(75 * MILLISECOND);
      process.resume();
      test.timeline.runFor(SECOND);
    }

    assertThat(countStallTransfers()).isZero();
  }

  @Test
  void singleStallMovesNoLeadership() {
    stallRepeatedly(2, 280, () -> 0, MILLISECOND);
    test.timeline.runFor(5 * SECOND);

    assertThat(countStallTransfers()).isZero();
    assertThat(countLeaderships(2)).isEqualTo(PARTITION_COUNT / 3);
  }

  @ParameterizedTest
  @CsvSource({"50, 200", "150, 1000"})
  void equallyStallingNodesKeepTheirLeaderships(int stallMillis, int meanGapMillis) {
    SplittableRandom random = new SplittableRandom(1);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      stallRepeatedly(
          nodeId,
          stallMillis,
          () -> (long) (random.nextExponential() * meanGapMillis * MILLISECOND),
          120 * SECOND);
    }
    test.timeline.runFor(120 * SECOND);

    assertThat(countStallTransfers()).isZero();
  }

  @Test
  void stallingSurvivorOfACrashWinsNoElection() {
    stallRepeatedly(1, 200, () -> 2 * SECOND, 5 * SECOND);
    test.timeline.runFor(6 * SECOND);
    long transferCount = countStallTransfers();

    test.cluster.getMachines().getLast().killProcess();
    test.timeline.runFor(2 * SECOND);

    assertThat(countLeaderships(2)).isEqualTo(PARTITION_COUNT);
    assertThat(countStallTransfers()).isLessThanOrEqualTo(transferCount);
  }

  /** Returns the time from the end of 3 s of stalls until node 2 leads its share again. */
  private long measureReturnSeconds() {
    stallRepeatedly(2, 75, () -> 25 * MILLISECOND, 3 * SECOND);
    test.timeline.runFor(3 * SECOND);
    assertThat(countLeaderships(2)).isZero();
    long startNanos = test.timeline.getNowNanos();
    test.timeline.runUntil(() -> countLeaderships(2) == PARTITION_COUNT / 3, 300 * SECOND, SECOND);
    return (test.timeline.getNowNanos() - startNanos) / SECOND;
  }

  private void stallRepeatedly(
      int nodeId, int stallMillis, LongSupplier gapNanos, long totalNanos) {
    if (totalNanos <= 0) {
      return;
    }
    SimulatedProcess process = test.cluster.findProcess(nodeId);
    process.pause();
    test.timeline.schedule(stallMillis * MILLISECOND, process::resume);
    long periodNanos = stallMillis * MILLISECOND + gapNanos.getAsLong() + 1;
    test.timeline.schedule(
        periodNanos,
        () -> stallRepeatedly(nodeId, stallMillis, gapNanos, totalNanos - periodNanos));
  }

  private long countLeaderships(int nodeId) {
    return NodeInspector.getGroups(test.cluster.findProcess(nodeId).getNode()).stream()
        .filter(group -> group.getGroupId() >= 0)
        .filter(RaftGroup::isLeader)
        .count();
  }

  private long countStallTransfers() {
    return test.cluster.getMachines().stream()
        .filter(machine -> machine.getProcess() != null)
        .map(machine -> machine.getProcess().getNode().collectMetrics().transferCounts())
        .mapToLong(counts -> counts.getOrDefault(TransferReason.CPU_STALLS, 0L))
        .sum();
  }
}
