package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a scheduler's slices in virtual time, on one worker for each class. */
final class VirtualWorkers {
  static final long MILLISECOND = 1_000_000;
  static final long SLICE_NANOS = 250_000;
  static final long HEAP_BYTES = 1 << 30;

  private final Map<WorkClass, Long> dueNanos = new EnumMap<>(WorkClass.class);
  private final ManualClock clock = new ManualClock();
  // A slice advances the clock only for its own worker, as if each had a core.
  private long sliceNanos;
  private long cpuNanos;
  long runQueueNanosPerSlice;

  double cpuLoad;
  boolean isGuaranteeOnly;
  final HeapBudget heapBudget = new HeapBudget(HEAP_BYTES);
  final BackgroundScheduler scheduler =
      new BackgroundScheduler(
          new NodeClock() {
            @Override
            public long getMonotonicNanos() {
              return getNowNanos() + sliceNanos;
            }

            @Override
            public long getThreadCpuNanos() {
              return cpuNanos;
            }

            @Override
            public double getCpuLoad() {
              return cpuLoad;
            }

            @Override
            public long getWallMillis() {
              return clock.getWallMillis();
            }
          },
          Runnable::run,
          dueNanos::remove,
          heapBudget);

  /** A task that never ends, and counts what it uses. */
  final class EndlessTask implements SlicedTask<Boolean> {
    private final long costNanos;
    private final long costBytes;
    long usedNanos;
    long usedBytes;
    int closeCount;
    boolean isPaused;
    long heapBytes;

    EndlessTask(long costNanos, long costBytes) {
      this.costNanos = costNanos;
      this.costBytes = costBytes;
    }

    @Override
    public @Nullable Boolean runSlice() {
      sliceNanos = costNanos + runQueueNanosPerSlice;
      cpuNanos += costNanos;
      IoMeter.addBytes(costBytes);
      usedNanos += costNanos;
      usedBytes += costBytes;
      return null;
    }

    @Override
    public boolean isThrottled(long nowNanos) {
      return isPaused;
    }

    @Override
    public long estimateHeapBytes() {
      return heapBytes;
    }

    @Override
    public void close() {
      closeCount++;
    }
  }

  EndlessTask startTask(WorkClass workClass, int jobId, long costNanos, long costBytes) {
    EndlessTask task = new EndlessTask(costNanos, costBytes);
    var _ = scheduler.submitTask(workClass, jobId, task, _ -> {}, _ -> {});
    return task;
  }

  long getNowNanos() {
    return clock.getMonotonicNanos();
  }

  void runForMillis(long millis) {
    for (long step = 0; step < millis * MILLISECOND / SLICE_NANOS; step++) {
      for (WorkClass workClass : WorkClass.values()) {
        if (dueNanos.getOrDefault(workClass, 0L) <= getNowNanos()) {
          long waitNanos =
              isGuaranteeOnly
                  ? scheduler.runGuaranteedSlice(workClass)
                  : scheduler.runNextSlice(workClass);
          dueNanos.put(workClass, getNowNanos() + waitNanos + sliceNanos);
          sliceNanos = 0;
        }
      }
      clock.advanceNanos(SLICE_NANOS);
    }
  }

  /**
   * Returns the rate at which {@code counter} grows in the next {@code millis}, for each second.
   */
  double measureRate(LongSupplier counter, long millis) {
    long startCount = counter.getAsLong();
    runForMillis(millis);
    return (counter.getAsLong() - startCount) * 1000.0 / millis;
  }
}
