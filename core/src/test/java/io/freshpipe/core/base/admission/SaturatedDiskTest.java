package io.freshpipe.core.base.admission;

import static io.freshpipe.core.base.admission.VirtualWorkers.MILLISECOND;
import static io.freshpipe.core.base.admission.VirtualWorkers.SLICE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.admission.AdmissionController.Sample;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay and its base copies share one disk queue with the WAL. */
class SaturatedDiskTest {
  private static final long TICK_MILLIS = 10;
  private static final double DISK_BYTES_PER_SECOND = 8e6;

  private final VirtualWorkers workers = new VirtualWorkers();
  private final AdmissionController controller =
      new AdmissionController(AdmissionPolicy.SLACK, workers.scheduler, 1);
  private double queuedBytes;

  SaturatedDiskTest() {
    workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 256 << 10);
    workers.startTask(WorkClass.REPLAY_COPY, 1, SLICE_NANOS, 256 << 10);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e6, 3e6, 6e6})
  void replayTakesOnlyTheSpareBandwidth(double spareBytesPerSecond) {
    runDisk(5000, spareBytesPerSecond, 1);
    long startBytes = workers.scheduler.getMeteredBytes();

    // A write can wait for four syncs: two for its client's previous batch, and two of its own.
    assertThat(runDisk(60_000, spareBytesPerSecond, 1).getMax()).isLessThan(250);
    assertThat((workers.scheduler.getMeteredBytes() - startBytes) / 60.0)
        .isGreaterThan(spareBytesPerSecond / 2);
  }

  @Test
  void overdueHistoryCopyTakesOnlyTheSpareBandwidth() {
    VirtualWorkers.EndlessTask copy =
        workers.startTask(WorkClass.REPAIR, 2, SLICE_NANOS, 256 << 10);
    runDisk(5000, 3e6, 1);

    assertThat(runDisk(70_000, 3e6, 1).getMax()).isLessThan(250);
    assertThat(copy.usedBytes).isGreaterThan(70_000_000);
  }

  @Test
  void replayReturnsIfSyncsAreSlowWithoutItToo() {
    runDisk(8000, Double.POSITIVE_INFINITY, 300);
    long startBytes = workers.scheduler.getMeteredBytes();

    runDisk(1000, Double.POSITIVE_INFINITY, 300);

    assertThat(workers.scheduler.getMeteredBytes() - startBytes).isGreaterThan(100_000_000);
  }

  @ParameterizedTest
  @CsvSource({"3000, 0.2e6", "3000, 0.16e6", "1500, 0.2e6", "1000, 0.16e6"})
  void replayLetsTheQueueDrainAfterLiveTrafficHasFilledTheDisk(
      long burstMillis, double spareBytesPerSecond) {
    runDisk(5000, 1e6, 1);
    runDisk(burstMillis, -2e6, 1);
    runDisk(10_000, spareBytesPerSecond, 1);

    // Without replay, this would drain the queue twice over.
    runDisk(15_000, 1e6, 1);

    assertThat(runDisk(1000, 1e6, 1).getMax()).isLessThan(250);
  }

  @Test
  void replayKeepsRunningOnASlowDiskWithJitter() {
    SplittableRandom random = new SplittableRandom(1);
    int stoppedSecondCount = 0;
    for (int second = 0; second < 80; second++) {
      long startBytes = workers.scheduler.getMeteredBytes();
      for (int i = 0; i < 4; i++) {
        runDisk(250, Double.POSITIVE_INFINITY, random.nextDouble(200, 400));
      }
      stoppedSecondCount +=
          second >= 20 && workers.scheduler.getMeteredBytes() - startBytes < 1e6 ? 1 : 0;
    }

    assertThat(stoppedSecondCount).isLessThan(6);
  }

  /** Returns the sync time of each tick, in milliseconds. */
  private DoubleSummaryStatistics runDisk(
      long millis, double spareBytesPerSecond, double baseSyncMillis) {
    DoubleSummaryStatistics syncTimes = new DoubleSummaryStatistics();
    for (long tick = 0; tick < millis / TICK_MILLIS; tick++) {
      double syncMillis = baseSyncMillis + 1000 * queuedBytes / DISK_BYTES_PER_SECOND;
      syncTimes.accept(syncMillis);
      long syncNanos = (long) (syncMillis * MILLISECOND);
      controller.recordLiveRequest();
      controller.updateAllowance(
          new Sample(15 * MILLISECOND + syncNanos, 0, 0, syncNanos), workers.getNowNanos());
      double bytesPerSecond = workers.measureRate(workers.scheduler::getMeteredBytes, TICK_MILLIS);
      queuedBytes =
          Math.max(0, queuedBytes + (bytesPerSecond - spareBytesPerSecond) * TICK_MILLIS / 1000);
    }
    return syncTimes;
  }
}
