package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.node.LoopScheduler.Priority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoopSchedulerTest implements NodeClock {
  private static final long MILLISECOND = 1_000_000;

  private final LoopScheduler scheduler = new LoopScheduler(this, null);
  private final List<Long> startTimes = new ArrayList<>();
  private long nowNanos;

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @Override
  public long getThreadCpuNanos() {
    return 0;
  }

  @Test
  void backlogRunsInBoundedSlicesAndKeepsItsDeadline() {
    scheduleEndlessStep(Priority.STAGE);

    for (int sliceCount = 1; sliceCount <= 100; sliceCount++) {
      assertThat(scheduler.runSlice()).isZero();
      assertThat(nowNanos).isEqualTo(sliceCount * LoopScheduler.SLICE_NANOS);
    }
  }

  @ParameterizedTest
  @EnumSource
  void endlessBacklogStarvesNoOtherWork(Priority priority) {
    scheduler.setAllowedWorkers(0, nowNanos);
    scheduleEndlessStep(Priority.STAGE);
    scheduler.runSlice();
    scheduler.scheduleAction(priority, startTimes::add);

    while (nowNanos < 75 * MILLISECOND) {
      scheduler.runSlice();
    }

    assertThat(startTimes).hasSize(1);
  }

  @Test
  void lateReplicaYieldsToOnesThatAreOnTime() {
    scheduleEndlessStep(Priority.CATCH_UP);
    assertThat(scheduler.runSlice()).isEqualTo(nowNanos);
    scheduler.scheduleAction(Priority.STAGE, startTimes::add);

    scheduler.runSlice();

    assertThat(startTimes).containsExactly(LoopScheduler.SLICE_NANOS);
  }

  @Test
  void inactiveGroupsGetAFifthOfTheLoopWithoutSlack() {
    scheduler.setAllowedWorkers(0, nowNanos);
    scheduleEndlessStep(Priority.INACTIVE_GROUP);
    int sleepCount = 0;

    while (nowNanos < 1000 * MILLISECOND) {
      if (scheduler.runSlice() == Long.MAX_VALUE) {
        nowNanos += MILLISECOND / 2;
        sleepCount++;
      }
    }

    assertThat(sleepCount).isBetween(1580, 1620);
  }

  private void scheduleEndlessStep(Priority priority) {
    scheduler.scheduleStep(
        priority,
        _ -> {
          nowNanos += LoopScheduler.SLICE_NANOS / 2;
          return true;
        });
  }
}
