package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A submitted {@link SlicedTask} with its callbacks. */
final class ScheduledTask<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduledTask.class);

  final Executor eventLoop;
  final int jobId;
  final JobKey jobKey;
  final long sequence;
  final long submittedNanos;
  // Guarded by the lock of the task's WorkQueue.
  boolean isRunning;
  boolean isWaitingForHeap;
  // The next slice fails the task, to free its heap.
  volatile boolean isRecalled;
  volatile boolean isCancelled;
  volatile boolean hasEnded;

  private final SlicedTask<T> work;
  private final Consumer<T> onSuccess;
  private final Consumer<Exception> onFailure;

  /** Each shard has its own jobs. */
  record JobKey(Executor eventLoop, int jobId) {}

  ScheduledTask(
      Executor eventLoop,
      int jobId,
      long sequence,
      long submittedNanos,
      SlicedTask<T> work,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    this.jobId = jobId;
    this.eventLoop = eventLoop;
    jobKey = new JobKey(eventLoop, jobId);
    this.sequence = sequence;
    this.submittedNanos = submittedNanos;
    this.work = work;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  boolean isThrottled(long nowNanos) {
    return work.isThrottled(nowNanos);
  }

  long estimateHeapBytes() {
    return work.estimateHeapBytes();
  }

  /** Runs a slice. If the task has ended, closes it and returns the event loop's callback. */
  @Nullable Runnable runSlice() {
    T result = null;
    Exception failure = null;
    try {
      if (isRecalled) {
        throw new IOException("live work needs the heap that the task had borrowed");
      }
      result = isCancelled ? null : work.runSlice();
    } catch (IOException | MalformedDataException e) {
      failure = e;
    }
    if (result == null && failure == null && !isCancelled) {
      return null;
    }
    hasEnded = true;
    try {
      work.close();
    } catch (IOException e) {
      // A result may be a published file, which nobody would register or delete after a failure.
      LOGGER.warn("Cannot close a task of job {}: {}", jobId, e.toString());
    }
    return createCallback(result, failure);
  }

  private Runnable createCallback(@Nullable T result, @Nullable Exception failure) {
    return () -> {
      if (result != null && isCancelled) {
        work.discardResult(result);
      }
      if (isCancelled) {
        return;
      }
      if (failure != null) {
        onFailure.accept(failure);
      } else {
        onSuccess.accept(Objects.requireNonNull(result));
      }
    };
  }
}
