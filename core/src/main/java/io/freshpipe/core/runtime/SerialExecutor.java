package io.freshpipe.core.runtime;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts a task only after the previous one's callback, so that results cannot accumulate. */
public final class SerialExecutor implements TaskExecutor {
  private final TaskExecutor delegate;
  private final BooleanSupplier canStart;
  // The first is running, unless runningTask is null.
  private final ArrayDeque<Starter> starters = new ArrayDeque<>();
  private @Nullable Handle runningTask;

  private interface Starter {
    Handle startTask(Runnable onEnded);
  }

  public SerialExecutor(TaskExecutor delegate) {
    this(delegate, () -> true);
  }

  /** While {@code canStart} is false, tasks wait for a call of {@link #startWaitingTask}. */
  public SerialExecutor(TaskExecutor delegate, BooleanSupplier canStart) {
    this.delegate = delegate;
    this.canStart = canStart;
  }

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    Starter starter =
        onEnded ->
            delegate.submitTask(
                workClass,
                jobId,
                task,
                onSuccess.andThen(_ -> onEnded.run()),
                onFailure.andThen(_ -> onEnded.run()));
    starters.addLast(starter);
    startWaitingTask();
    return () -> {
      if (runningTask != null && starter.equals(starters.peekFirst())) {
        runningTask.cancel();
        finishTask(starter);
      } else if (starters.remove(starter)) {
        // The delegate closes the task.
        starter.startTask(() -> {}).cancel();
      }
    };
  }

  public void startWaitingTask() {
    if (runningTask == null && !starters.isEmpty() && canStart.getAsBoolean()) {
      Starter starter = starters.getFirst();
      runningTask = starter.startTask(() -> finishTask(starter));
    }
  }

  private void finishTask(Starter starter) {
    // A callback may have cancelled its own task.
    if (starter.equals(starters.peekFirst())) {
      starters.removeFirst();
      runningTask = null;
      startWaitingTask();
    }
  }
}
