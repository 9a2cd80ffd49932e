package io.freshpipe.core.base.runtime;

import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Runs slices on the calling thread when a test asks, in round-robin order of all tasks. */
public final class ManualTaskExecutor implements TaskExecutor {
  private static final int MAX_SLICE_COUNT = 50_000_000;

  private final Deque<Submission<?>> queue = new ArrayDeque<>();
  private final List<WorkClass> submittedClasses = new ArrayList<>();
  private int lastJobId;

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    Submission<T> submission = new Submission<>(task, onSuccess, onFailure);
    queue.add(submission);
    submittedClasses.add(workClass);
    lastJobId = jobId;
    return submission;
  }

  /** Runs one slice, and its task's callback if that ends it. Returns false if no task exists. */
  public boolean runSlice() {
    Submission<?> submission = queue.poll();
    if (submission == null) {
      return false;
    }
    try {
      if (!submission.runSlice()) {
        queue.add(submission);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  /** Runs all tasks to their end, including those that callbacks submit. */
  public void runUntilIdle() {
    for (int sliceCount = 0; runSlice(); sliceCount++) {
      if (sliceCount == MAX_SLICE_COUNT) {
        throw new IllegalStateException("tasks remain after " + MAX_SLICE_COUNT + " slices");
      }
    }
  }

  public int getLastJobId() {
    return lastJobId;
  }

  /** Returns the class of every task submitted so far, in order. */
  public List<WorkClass> getSubmittedClasses() {
    return List.copyOf(submittedClasses);
  }

  private static final class Submission<T> implements Handle {
    private final SlicedTask<T> task;
    private final Consumer<T> onSuccess;
    private final Consumer<Exception> onFailure;
    private boolean cancelled;

    Submission(SlicedTask<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
      this.task = task;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    /** Returns true if the task has ended. */
    boolean runSlice() throws IOException {
      if (cancelled) {
        task.close();
        return true;
      }
      T result;
      try {
        result = task.runSlice();
      } catch (IOException | MalformedDataException e) {
        task.close();
        onFailure.accept(e);
        return true;
      }
      if (result != null) {
        task.close();
        onSuccess.accept(result);
      }
      return result != null;
    }
  }
}
