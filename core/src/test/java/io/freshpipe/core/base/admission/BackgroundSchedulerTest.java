package io.freshpipe.core.base.admission;

import static io.freshpipe.core.base.admission.VirtualWorkers.MILLISECOND;
import static io.freshpipe.core.base.admission.VirtualWorkers.SLICE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.freshpipe.core.base.admission.VirtualWorkers.EndlessTask;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackgroundSchedulerTest {
  private final VirtualWorkers workers = new VirtualWorkers();
  private final BackgroundScheduler scheduler = workers.scheduler;

  @Test
  void jobsGetEqualTimeWhateverTheirSliceLengthAndTaskCount() {
    scheduler.setAllowance(new Allowance(0.6, 1e9));
    EndlessTask shortSlices = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 0);
    EndlessTask longSlices = workers.startTask(WorkClass.REPLAY, 2, 8 * SLICE_NANOS, 0);
    List<EndlessTask> manyTasks =
        Stream.generate(() -> workers.startTask(WorkClass.REPLAY, 3, SLICE_NANOS, 0))
            .limit(5)
            .toList();

    workers.runForMillis(5000);

    assertThat(
            List.of(
                shortSlices.usedNanos,
                longSlices.usedNanos,
                manyTasks.stream().mapToLong(task -> task.usedNanos).sum()))
        .allSatisfy(nanos -> assertThat(nanos).isCloseTo(1000 * MILLISECOND, withinPercentage(3)));
  }

  @Test
  void newJobGetsNoCreditForTheTimeBeforeIt() {
    scheduler.setAllowance(Allowance.UNLIMITED);
    EndlessTask first = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 0);
    workers.runForMillis(5000);
    workers.startTask(WorkClass.REPLAY, 2, SLICE_NANOS, 0);

    assertThat(workers.measureRate(() -> first.usedNanos, 500))
        .isCloseTo(0.5e9, withinPercentage(5));
  }

  @Test
  void throttledJobLeavesItsShareToOthers() {
    scheduler.setAllowance(Allowance.UNLIMITED);
    EndlessTask paused = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 0);
    paused.isPaused = true;
    EndlessTask running = workers.startTask(WorkClass.REPLAY, 2, SLICE_NANOS, 0);

    assertThat(workers.measureRate(() -> running.usedNanos, 500)).isEqualTo(1e9);
    assertThat(paused.usedNanos).isZero();
  }

  @Test
  void repairKeepsToItsMinimumUntilRecoveryHasEnded() {
    EndlessTask repair = workers.startTask(WorkClass.REPAIR, 1, SLICE_NANOS, 1 << 16);
    var recovery =
        scheduler.<Boolean>submitTask(WorkClass.RECOVERY, 1, () -> null, _ -> {}, _ -> {});
    scheduler.setAllowance(new Allowance(1, 100e6));
    assertThat(workers.measureRate(() -> repair.usedBytes, 1000)).isBetween(7e6, 10e6);

    recovery.cancel();
    workers.runForMillis(10);
    scheduler.setAllowance(new Allowance(1, 100e6));
    assertThat(workers.measureRate(() -> repair.usedBytes, 1000))
        .isCloseTo(100e6, withinPercentage(5));
  }

  @Test
  void bytePermitsLimitSlicesThatUseLittleTime() {
    scheduler.setAllowance(new Allowance(1, 50e6));
    EndlessTask task = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 1 << 20);

    assertThat(workers.measureRate(() -> task.usedBytes, 5000))
        .isCloseTo(50e6, withinPercentage(3));
  }

  @Test
  void withNoAllowanceOnlyReplayAndBackfillStop() {
    EndlessTask replay = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 0);
    EndlessTask maintenance = workers.startTask(WorkClass.MAINTENANCE, 0, SLICE_NANOS, 0);
    EndlessTask repair = workers.startTask(WorkClass.REPAIR, 0, SLICE_NANOS, 1 << 16);
    List<EndlessTask> unmetered =
        Stream.of(WorkClass.LIVE, WorkClass.RECOVERY, WorkClass.SEALING)
            .map(workClass -> workers.startTask(workClass, 0, SLICE_NANOS, 1 << 20))
            .toList();

    workers.runForMillis(1000);

    assertThat(replay.usedNanos).isZero();
    assertThat(scheduler.tryTakePermit(1, 1)).isFalse();
    assertThat(maintenance.usedNanos).isCloseTo(100 * MILLISECOND, withinPercentage(5));
    assertThat(repair.usedBytes).isCloseTo(8_000_000, withinPercentage(5));
    assertThat(unmetered).allMatch(task -> task.usedNanos == 1000 * MILLISECOND);
  }

  @Test
  void maintenanceMinimumRisesUntilItsDeadline() {
    EndlessTask task = workers.startTask(WorkClass.MAINTENANCE, 0, SLICE_NANOS, 0);
    workers.runForMillis(29_500);
    double halfwayRate = workers.measureRate(() -> task.usedNanos, 1000);
    workers.runForMillis(29_500);

    assertThat(halfwayRate).isCloseTo(0.316e9, withinPercentage(5));
    assertThat(workers.measureRate(() -> task.usedNanos, 1000)).isCloseTo(1e9, withinPercentage(5));
  }

  @Test
  void guaranteedWorkerSuppliesOnlyWhatTheOthersLeaveOfTheGuarantee() {
    scheduler.setAllowance(Allowance.UNLIMITED);
    EndlessTask task = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 0);
    workers.runForMillis(100);
    assertThat(scheduler.runGuaranteedSlice(WorkClass.REPLAY)).isPositive();

    workers.isGuaranteeOnly = true;
    assertThat(workers.measureRate(() -> task.usedNanos, 5000))
        .isCloseTo(0.1e9, withinPercentage(5));

    scheduler.setAllowance(Allowance.NONE);
    assertThat(workers.measureRate(() -> task.usedNanos, 1000)).isZero();
  }

  @Test
  void replayHasNoGuaranteeDuringRecovery() {
    scheduler.setAllowance(new Allowance(1, 1e9));
    workers.isGuaranteeOnly = true;
    EndlessTask task = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 0);
    workers.startTask(WorkClass.RECOVERY, 2, SLICE_NANOS, 0);

    assertThat(workers.measureRate(() -> task.usedNanos, 1000)).isZero();
  }

  @Test
  void overdueMaintenanceGetsItsRisenMinimumFromTheGuaranteedWorker() {
    workers.isGuaranteeOnly = true;
    EndlessTask task = workers.startTask(WorkClass.MAINTENANCE, 0, SLICE_NANOS, 0);
    workers.runForMillis(60_000);

    assertThat(workers.measureRate(() -> task.usedNanos, 1000)).isCloseTo(1e9, withinPercentage(5));
  }

  @Test
  void surplusIsWhatExceedsTheGuaranteeAndTheEarlierWorkers() {
    scheduler.setAllowance(new Allowance(0.1, 1e9));
    assertThat(scheduler.hasSurplus(WorkClass.REPLAY, 0)).isFalse();

    scheduler.setAllowance(new Allowance(0.2, 1e9));
    assertThat(scheduler.hasSurplus(WorkClass.REPLAY, 0)).isTrue();
    assertThat(scheduler.hasSurplus(WorkClass.REPLAY, 1)).isFalse();
  }

  @Test
  void timeInTheRunQueueIsNotCharged() {
    scheduler.setAllowance(new Allowance(0.05, 1e9));
    workers.runQueueNanosPerSlice = 4 * SLICE_NANOS;
    EndlessTask task = workers.startTask(WorkClass.REPLAY, 1, SLICE_NANOS, 0);

    assertThat(workers.measureRate(() -> task.usedNanos, 5000))
        .isCloseTo(0.05e9, withinPercentage(5));
  }

  @Test
  void repairThatWaitsForPeersIsNotChargedForTheTime() {
    scheduler.setAllowance(new Allowance(0.05, 1e9));
    EndlessTask task = workers.startTask(WorkClass.REPAIR, 0, 50 * MILLISECOND, 1 << 20);

    assertThat(workers.measureRate(() -> task.usedBytes, 1000)).isEqualTo(20 << 20);
  }

  /** The result may be a published file, which only its receiver registers and later deletes. */
  @Test
  void resultIsDeliveredIfTheTaskFailsToClose() {
    SlicedTask<String> task =
        new SlicedTask<>() {
          @Override
          public String runSlice() {
            return "segment";
          }

          @Override
          public void close() throws IOException {
            throw new IOException("cannot close an input file");
          }
        };
    List<Object> outcomes = new ArrayList<>();
    var _ = scheduler.submitTask(WorkClass.SEALING, 1, task, outcomes::add, outcomes::add);

    workers.runForMillis(1);

    assertThat(outcomes).containsExactly("segment");
  }

  @Test
  void cancelledTaskIsClosedOnceWithoutPermitOrCallback() {
    EndlessTask task = workers.new EndlessTask(SLICE_NANOS, 0);
    List<Object> outcomes = new ArrayList<>();
    TaskExecutor.Handle handle =
        scheduler.submitTask(WorkClass.REPLAY, 1, task, outcomes::add, outcomes::add);

    handle.cancel();
    handle.cancel();
    workers.runForMillis(1);
    handle.cancel();
    workers.runForMillis(1);

    assertThat(task.closeCount).isEqualTo(1);
    assertThat(task.usedNanos).isZero();
    assertThat(outcomes).isEmpty();
  }

  @Test
  void eventLoopDoesNotWaitForWorkerThatHoldsTheQueueLock() throws InterruptedException {
    BackgroundScheduler threaded =
        new BackgroundScheduler(new ManualClock(), Runnable::run, _ -> {}, new HeapBudget(1 << 30));
    var isLockHeld = new Semaphore(0);
    var mayContinue = new Semaphore(0);
    SlicedTask<Boolean> blockingTask =
        new SlicedTask<>() {
          @Override
          public Boolean runSlice() {
            return true;
          }

          @Override
          public boolean isThrottled(long nowNanos) {
            isLockHeld.release();
            mayContinue.acquireUninterruptibly();
            return true;
          }
        };
    var _ = threaded.submitTask(WorkClass.REPLAY, 1, blockingTask, _ -> {}, _ -> {});
    Thread worker =
        Thread.ofPlatform().daemon().start(() -> threaded.runNextSlice(WorkClass.REPLAY));
    isLockHeld.acquire();

    assertTimeoutPreemptively(
        Duration.ofSeconds(20),
        () -> {
          threaded.setAllowance(Allowance.UNLIMITED);
          threaded.submitTask(WorkClass.REPLAY, 2, () -> true, _ -> {}, _ -> {}).cancel();
          assertThat(threaded.tryTakePermit(1, 1)).isTrue();
          assertThat(threaded.getMeteredNanos()).isEqualTo(1);
        });
    mayContinue.release();
    worker.join();
  }
}
