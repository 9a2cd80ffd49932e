package io.freshpipe.core.runtime;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Starts a task only after the previous one's callback, so that results cannot accumulate. */
public final class SerialExecutor implements TaskExecutor {
  private final TaskExecutor delegate;
  // The first is running.
  private final ArrayDeque<Supplier<Handle>> starters = new ArrayDeque<>();
  private Handle runningTask = () -> {};

  public SerialExecutor(TaskExecutor delegate) {
    this.delegate = delegate;
  }

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    Supplier<Handle> starter =
        () ->
            delegate.submitTask(
                workClass,
                jobId,
                task,
                onSuccess.andThen(_ -> startNextTask()),
                onFailure.andThen(_ -> startNextTask()));
    starters.addLast(starter);
    if (starters.size() == 1) {
      runningTask = starter.get();
    }
    return () -> {
      if (starter.equals(starters.peekFirst())) {
        runningTask.cancel();
        startNextTask();
      } else if (starters.remove(starter)) {
        // The delegate closes the task.
        starter.get().cancel();
      }
    };
  }

  private void startNextTask() {
    starters.removeFirst();
    if (!starters.isEmpty()) {
      runningTask = starters.getFirst().get();
    }
  }
}
