package io.freshpipe.core.base.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HeapReservationsTest {
  private static final long SHARE_BYTES =
      2
          * new HeapBudget(VirtualWorkers.HEAP_BYTES)
              .getAccount(HeapShare.RECOVERY_FOLDS)
              .computeTaskBytes();

  private final VirtualWorkers workers = new VirtualWorkers();
  private final List<SizedTask> tasks = new ArrayList<>();

  private final class SizedTask implements SlicedTask<Boolean> {
    final TaskExecutor.Handle handle;
    long heapBytes;
    boolean hasRun;

    SizedTask(long heapBytes) {
      this.heapBytes = heapBytes;
      tasks.add(this);
      handle =
          workers.scheduler.submitTask(WorkClass.RECOVERY, tasks.size(), this, _ -> {}, _ -> {});
    }

    @Override
    public @Nullable Boolean runSlice() {
      hasRun = true;
      return null;
    }

    @Override
    public long estimateHeapBytes() {
      return heapBytes;
    }
  }

  @Test
  void throttledReplayLosesItsNewestTaskOnlyOnAnOvercommittedHeap() {
    HeapBudget budget = workers.heapBudget;
    List<VirtualWorkers.EndlessTask> failedTasks = new ArrayList<>();
    List<VirtualWorkers.EndlessTask> replays =
        List.of(workers.new EndlessTask(1, 0), workers.new EndlessTask(1, 0));
    for (VirtualWorkers.EndlessTask replay : replays) {
      replay.heapBytes = budget.getAccount(HeapShare.REPLAY_FOLDS).computeTaskBytes();
      replay.isPaused = true;
      var _ =
          workers.scheduler.submitTask(
              WorkClass.REPLAY, 1, replay, _ -> {}, _ -> failedTasks.add(replay));
    }
    workers.runForMillis(200);
    HeapBudget.Account ids = budget.getAccount(HeapShare.RECENT_IDS);
    ids.setUsedBytes(ids.getMaxBytes());
    workers.runForMillis(200);
    assertThat(failedTasks).isEmpty();

    for (HeapShare share : EnumSet.complementOf(EnumSet.of(HeapShare.REPLAY_FOLDS))) {
      budget.getAccount(share).addBytes(budget.getBytes(share));
    }
    workers.runForMillis(200);

    assertThat(failedTasks).containsExactly(replays.getLast());
    assertThat(replays).extracting(replay -> replay.closeCount).containsExactly(0, 1);
    assertThat(budget.getAccount(HeapShare.REPLAY_FOLDS).getUsedBytes())
        .isEqualTo(replays.getFirst().heapBytes);
  }

  @Test
  void tasksTakeTurnsBetweenTheirSteps() {
    SizedTask first = new SizedTask(SHARE_BYTES / 2);
    SizedTask second = new SizedTask(SHARE_BYTES / 2);
    SizedTask third = new SizedTask(SHARE_BYTES / 2);
    assertThat(listRunningTasks()).containsExactly(first, second);

    first.heapBytes = 0;
    workers.runForMillis(10);
    first.heapBytes = SHARE_BYTES / 2;
    assertThat(listRunningTasks()).containsExactly(second, third);
    assertThat(workers.scheduler.isWaitingForHeap(WorkClass.RECOVERY)).isTrue();

    first.handle.cancel();
    assertThat(listRunningTasks()).containsExactly(second, third);
    assertThat(workers.scheduler.isWaitingForHeap(WorkClass.RECOVERY)).isFalse();
  }

  @Test
  void taskAboveTheShareRunsInItsTurnBesideOnlySmallSteps() {
    SizedTask first = new SizedTask(SHARE_BYTES / 2);
    SizedTask oversized = new SizedTask(2 * SHARE_BYTES);
    SizedTask last = new SizedTask(SHARE_BYTES / 2);
    SizedTask small = new SizedTask(1 << 20);
    assertThat(listRunningTasks()).containsExactly(first, small);

    first.handle.cancel();
    assertThat(listRunningTasks()).containsExactly(oversized, small);

    oversized.handle.cancel();
    assertThat(listRunningTasks()).containsExactly(last, small);
  }

  @Test
  void oneTaskAtATimeGrowsBeyondTheShare() {
    SizedTask first = new SizedTask(SHARE_BYTES / 2);
    SizedTask second = new SizedTask(SHARE_BYTES / 2);
    workers.runForMillis(10);
    first.heapBytes = SHARE_BYTES;
    workers.runForMillis(10);
    second.heapBytes = SHARE_BYTES;
    first.heapBytes = 2 * SHARE_BYTES;
    assertThat(listRunningTasks()).containsExactly(first);

    first.handle.cancel();
    assertThat(listRunningTasks()).containsExactly(second);
  }

  private List<SizedTask> listRunningTasks() {
    // A task that has waited first uses its credit of CPU time.
    workers.runForMillis(100);
    tasks.forEach(task -> task.hasRun = false);
    workers.runForMillis(10);
    return tasks.stream().filter(task -> task.hasRun).toList();
  }
}
