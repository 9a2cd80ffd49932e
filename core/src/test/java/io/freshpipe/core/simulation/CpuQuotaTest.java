package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Live traffic and an endless replay share half a CPU on one node, whatever their priorities. */
final class CpuQuotaTest {
  private final DirectedCluster test = new DirectedCluster(3, 6);

  private record Result(double replayCpus, double delayedShare) {}

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void replayStaysWithinAContainersQuota() {
    Result result = runReplay(/* isQuotaReported= */ true);

    assertThat(result.delayedShare()).isLessThan(0.01);
    assertThat(result.replayCpus()).isGreaterThan(0.15);
  }

  @Test
  void replayGivesWayToStealTimeThatOnlyTheDelaysShow() {
    Result result = runReplay(/* isQuotaReported= */ false);

    assertThat(result.delayedShare()).isLessThan(0.1);
    assertThat(result.replayCpus()).isGreaterThan(0.15);
  }

  /** Measures the replay's CPU time, and the share of requests that wait 10 ms for the loop. */
  private Result runReplay(boolean isQuotaReported) {
    for (String entity : SimulatedPipeline.ENTITIES) {
      test.runCommand(1, new AdminCommand.Apply(SimulatedPipeline.createFile(entity, 1), 0));
      test.waitUntilReady(entity, 1);
    }
    ClientHistory history = new ClientHistory(test.cluster.getObserver(), test.timeline);
    new Workload(test.cluster, List.of(test.connectClient()), history).start();
    SimulatedProcess process = test.cluster.findProcess(1);
    process.getClock().setQuota(new CpuQuota(test.timeline, 0.5, isQuotaReported));
    BackgroundScheduler scheduler = process.getNode().getScheduler();
    var _ = scheduler.submitTask(WorkClass.REPLAY, -1, () -> null, _ -> {}, _ -> {});
    test.timeline.runFor(3 * SECOND);

    long startCpuNanos = scheduler.getUsedNanos(WorkClass.REPLAY);
    List<Long> delays = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      long sentNanos = test.timeline.getNowNanos();
      process.runInProcess(() -> delays.add(test.timeline.getNowNanos() - sentNanos));
      test.timeline.runFor(MILLISECOND);
    }
    return new Result(
        (scheduler.getUsedNanos(WorkClass.REPLAY) - startCpuNanos) / (10.0 * SECOND),
        (double) delays.stream().filter(nanos -> nanos > 10 * MILLISECOND).count() / delays.size());
  }
}
