package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a bounded number of tasks at a time to another executor, in submission order. */
final class LimitedExecutor implements TaskExecutor {
  private final TaskExecutor delegate;
  private final int maxRunningCount;
  private final Deque<Submission<?>> waiting = new ArrayDeque<>();
  private final ShardWeight weight;
  private int runningCount;

  /** Runs a shard's part of {@code maxRunningCount}, rounded up. */
  LimitedExecutor(TaskExecutor delegate, int maxRunningCount, ShardWeight weight) {
    this.weight = weight;
    this.delegate = delegate;
    this.maxRunningCount = maxRunningCount;
  }

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    Submission<T> submission = new Submission<>(workClass, jobId, task, onSuccess, onFailure);
    waiting.add(submission);
    startWaitingTasks();
    return submission;
  }

  boolean hasTasks() {
    return runningCount > 0;
  }

  private void startWaitingTasks() {
    while (runningCount < maxRunningCount * weight.getFraction() && !waiting.isEmpty()) {
      waiting.remove().start();
    }
  }

  private final class Submission<T> implements Handle {
    private final WorkClass workClass;
    private final int jobId;
    private final SlicedTask<T> task;
    private final Consumer<T> onSuccess;
    private final Consumer<Exception> onFailure;
    private @Nullable Handle runningHandle;

    Submission(
        WorkClass workClass,
        int jobId,
        SlicedTask<T> task,
        Consumer<T> onSuccess,
        Consumer<Exception> onFailure) {
      this.workClass = workClass;
      this.jobId = jobId;
      this.task = task;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    /** A waiting task is submitted and cancelled at once, so that a worker closes it. */
    @Override
    public void cancel() {
      if (waiting.remove(this)) {
        start();
      }
      if (runningHandle != null) {
        runningHandle.cancel();
        releaseSlot();
      }
    }

    void start() {
      runningCount++;
      runningHandle =
          delegate.submitTask(
              workClass,
              jobId,
              task,
              result -> {
                releaseSlot();
                onSuccess.accept(result);
              },
              cause -> {
                releaseSlot();
                onFailure.accept(cause);
              });
    }

    private void releaseSlot() {
      runningHandle = null;
      runningCount--;
      startWaitingTasks();
    }
  }
}
