package io.freshpipe.core.processor;

import io.freshpipe.core.runtime.SerialExecutor;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the projections that are too costly for the event loop. No heap share counts their results,
 * so one task of the active groups and one of the inactive groups run at a time.
 */
public final class ProjectionWorkers {
  private final SerialExecutor activeTasks;
  private final SerialExecutor inactiveTasks;

  public ProjectionWorkers(TaskExecutor scheduler) {
    this(new SerialExecutor(scheduler), new SerialExecutor(scheduler));
  }

  private ProjectionWorkers(SerialExecutor activeTasks, SerialExecutor inactiveTasks) {
    this.activeTasks = activeTasks;
    this.inactiveTasks = inactiveTasks;
  }

  /** Returns workers that pass a task on to these only while {@code canStart} is true. */
  public ProjectionWorkers withStartCondition(BooleanSupplier canStart) {
    return new ProjectionWorkers(
        new SerialExecutor(activeTasks, canStart), new SerialExecutor(inactiveTasks, canStart));
  }

  /** Must be called when the start condition may have become true. */
  public void startWaitingTasks() {
    activeTasks.startWaitingTask();
    inactiveTasks.startWaitingTask();
  }

  /** An active group holds the log's memory until its task ends, so it needs no permit. */
  <T> TaskExecutor.Handle submitTask(
      boolean isActive, SlicedTask<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    return (isActive ? activeTasks : inactiveTasks)
        .submitTask(
            isActive ? WorkClass.SEALING : WorkClass.REPLAY,
            TaskExecutor.PROJECTION_JOB_ID,
            task,
            onSuccess,
            onFailure);
  }
}
