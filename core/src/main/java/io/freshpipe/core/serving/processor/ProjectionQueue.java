package io.freshpipe.core.serving.processor;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs projections in order, in one batch at a time. A round trip to a worker can cost more than a
 * projection, so a batch has several. It ends early once its results are large, so that they cannot
 * accumulate. Tasks hold only heap, and are not closed.
 */
final class ProjectionQueue {
  private static final int MAX_BATCH_TASK_COUNT = 64;
  private static final long MAX_BATCH_RESULT_BYTES = 64 << 10;

  private final TaskExecutor scheduler;
  private final WorkClass workClass;
  // Those of the running batch too.
  private final Set<Entry<?>> entries = new LinkedHashSet<>();
  private boolean isBatchRunning;

  interface Result {
    long getSizeBytes();
  }

  private static final class Entry<T extends Result> {
    final BooleanSupplier canStart;
    final Consumer<T> onSuccess;
    // Null once it has finished or is cancelled.
    volatile @Nullable SlicedTask<T> task;
    @Nullable T result;

    Entry(SlicedTask<T> task, BooleanSupplier canStart, Consumer<T> onSuccess) {
      this.task = task;
      this.canStart = canStart;
      this.onSuccess = onSuccess;
    }

    /** Runs one slice, and returns whether the task has ended. */
    boolean tryFinish() throws IOException {
      SlicedTask<T> current = task;
      if (current != null) {
        result = current.runSlice();
        if (result == null) {
          return false;
        }
        task = null;
      }
      return true;
    }
  }

  private static final class Batch implements SlicedTask<List<Entry<?>>> {
    private final List<Entry<?>> members;
    private int endedCount;
    private long resultBytes;

    Batch(List<Entry<?>> members) {
      this.members = members;
    }

    @Override
    public @Nullable List<Entry<?>> runSlice() throws IOException {
      Entry<?> entry = members.get(endedCount);
      if (entry.tryFinish()) {
        endedCount++;
        resultBytes += entry.result == null ? 0 : entry.result.getSizeBytes();
      }
      return endedCount == members.size() || resultBytes >= MAX_BATCH_RESULT_BYTES
          ? members.subList(0, endedCount)
          : null;
    }
  }

  ProjectionQueue(TaskExecutor scheduler, WorkClass workClass) {
    this.scheduler = scheduler;
    this.workClass = workClass;
  }

  /** While {@code canStart} is false, the task waits for a call of {@link #startBatch}. */
  <T extends Result> TaskExecutor.Handle submitTask(
      SlicedTask<T> task, BooleanSupplier canStart, Consumer<T> onSuccess) {
    Entry<T> entry = new Entry<>(task, canStart, onSuccess);
    entries.add(entry);
    if (canStart.getAsBoolean()) {
      startBatch();
    }
    return () -> {
      entry.task = null;
      entries.remove(entry);
    };
  }

  void startBatch() {
    if (isBatchRunning || entries.isEmpty()) {
      return;
    }
    List<Entry<?>> members =
        entries.stream()
            .filter(entry -> entry.canStart.getAsBoolean())
            .limit(MAX_BATCH_TASK_COUNT)
            .toList();
    if (!members.isEmpty()) {
      isBatchRunning = true;
      scheduler.submitTask(
          workClass,
          TaskExecutor.PROJECTION_JOB_ID,
          new Batch(members),
          this::finishBatch,
          failure -> {
            throw new IllegalStateException(
                "projecting committed records on a worker failed", failure);
          });
    }
  }

  private void finishBatch(List<Entry<?>> endedEntries) {
    endedEntries.forEach(this::deliverResult);
    isBatchRunning = false;
    startBatch();
  }

  private <T extends Result> void deliverResult(Entry<T> entry) {
    if (entries.remove(entry) && entry.result != null) {
      entry.onSuccess.accept(entry.result);
    }
  }
}
