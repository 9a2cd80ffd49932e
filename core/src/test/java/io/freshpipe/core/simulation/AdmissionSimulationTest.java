package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.protocol.message.Stage;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whole nodes under load, with a round trip of 40 to 80 ms, and endless replay work on each. */
class AdmissionSimulationTest {
  private static final int FULL_ALLOWANCE = 2;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new SimulatedCluster.Shape(
              3, 0, 6, 20 * MILLISECOND, 1L << 30, 1L << 30, 60_000, LogTuning.DEFAULT));
  private final Timeline timeline = cluster.getTimeline();
  private final long[] sliceCountsByNodeId = new long[4];

  @BeforeEach
  void startLoad() {
    timeline.runFor(3 * SECOND);
    for (String entity : SimulatedPipeline.ENTITIES) {
      cluster.sendAdminCommand(
          cluster.pickMachine(),
          new AdminCommand.Apply(SimulatedPipeline.createFile(entity, 1), 0),
          _ -> {});
      timeline.runFor(3 * SECOND);
    }
    List<SimulatedClient> clients = List.of(new SimulatedClient(cluster, 101));
    timeline.runFor(SECOND);
    new Workload(cluster, clients, new ClientHistory(cluster.getObserver(), timeline)).start();
    for (SimulatedMachine machine : cluster.getMachines()) {
      SlicedTask<Boolean> endlessTask =
          () -> {
            sliceCountsByNodeId[machine.getId()]++;
            return null;
          };
      var _ =
          getNode(machine.getId())
              .getScheduler()
              .submitTask(WorkClass.REPLAY, -1, endlessTask, _ -> {}, _ -> {});
    }
    timeline.runFor(3 * SECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void slowNetworkNeitherStarvesReplayNorMakesItOscillate() {
    assertThat(sampleAllowance(1, 20 * SECOND).getMin()).isGreaterThan(0.75 * FULL_ALLOWANCE);
  }

  @Test
  void slowIndexCommitsStopReplayOnThatNodeOnly() {
    getNode(1).injectFault(new Fault.SlowStage(Stage.INDEX, null, 3000, 10_000));

    assertThat(timeline.runUntil(() -> isIndexBehindLog(1), SECOND)).isTrue();
    timeline.runFor(100 * MILLISECOND);
    assertThat(sampleAllowance(1, SECOND).getMax()).isLessThan(0.1);
    long[] earlierCounts = sliceCountsByNodeId.clone();
    assertThat(sampleAllowance(2, 8 * SECOND).getAverage()).isGreaterThan(0.9 * FULL_ALLOWANCE);
    assertThat(sliceCountsByNodeId[1]).isPositive().isEqualTo(earlierCounts[1]);
    assertThat(sliceCountsByNodeId[2]).isGreaterThan(earlierCounts[2]);

    assertThat(timeline.runUntil(() -> getNode(1).collectMetrics().slackNanos() > 0, 5 * SECOND))
        .isTrue();
    timeline.runFor(2 * SECOND);
    assertThat(sampleAllowance(1, SECOND).getAverage()).isGreaterThan(0.9 * FULL_ALLOWANCE);
  }

  @Test
  void oneStalledLogDoesNotStopReplay() {
    getNode(1).injectFault(new Fault.SlowStage(Stage.LOG, 2, 30_000, 30_000));
    timeline.runFor(4 * SECOND);

    assertThat(sampleAllowance(1, 5 * SECOND).getAverage()).isGreaterThan(0.9 * FULL_ALLOWANCE);
  }

  @Test
  void replayThatTakesTheEventLoopsCpuIsSlowedButNotStopped() {
    cluster.findProcess(1).getClock().setSliceCpuNanos(20 * MILLISECOND);
    timeline.runFor(3 * SECOND);
    long startCount = sliceCountsByNodeId[1];

    timeline.runFor(10 * SECOND);

    // 500 slices would be all of the core's time.
    assertThat(sliceCountsByNodeId[1] - startCount).isBetween(10L, 250L);
  }

  private boolean isIndexBehindLog(int nodeId) {
    return getNode(nodeId).collectMetrics().partitions().stream()
        .map(NodeMetrics.Partition::watermarks)
        .anyMatch(stages -> stages.getLast().ageMillis() > stages.getFirst().ageMillis());
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.findProcess(nodeId).getNode();
  }

  private DoubleSummaryStatistics sampleAllowance(int nodeId, long durationNanos) {
    DoubleSummaryStatistics allowance = new DoubleSummaryStatistics();
    for (long nanos = 0; nanos < durationNanos; nanos += 10 * MILLISECOND) {
      allowance.accept(getNode(nodeId).collectMetrics().allowedWorkers());
      timeline.runFor(10 * MILLISECOND);
    }
    return allowance;
  }
}
