package io.freshpipe.core.serving.processor;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the projections that are too costly for the event loop. No heap share counts their results,
 * so a node has one {@link ProjectionQueue} for the active groups and one for the inactive groups.
 */
public final class ProjectionWorkers {
  private final ProjectionQueue activeTasks;
  private final ProjectionQueue inactiveTasks;
  private final BooleanSupplier canStart;

  /** An active group holds the log's memory until its task ends, so it needs no permit. */
  public ProjectionWorkers(TaskExecutor scheduler) {
    this(
        new ProjectionQueue(scheduler, WorkClass.SEALING),
        new ProjectionQueue(scheduler, WorkClass.REPLAY),
        () -> true);
  }

  private ProjectionWorkers(
      ProjectionQueue activeTasks, ProjectionQueue inactiveTasks, BooleanSupplier canStart) {
    this.activeTasks = activeTasks;
    this.inactiveTasks = inactiveTasks;
    this.canStart = canStart;
  }

  /**
   * Returns workers with the same queues, whose tasks start only while {@code condition} is true.
   */
  public ProjectionWorkers withStartCondition(BooleanSupplier condition) {
    return new ProjectionWorkers(activeTasks, inactiveTasks, condition);
  }

  /** Must be called when the start condition may have become true. */
  public void startWaitingTasks() {
    if (canStart.getAsBoolean()) {
      activeTasks.startBatch();
      inactiveTasks.startBatch();
    }
  }

  <T extends ProjectionQueue.Result> TaskExecutor.Handle submitTask(
      boolean isActive, SlicedTask<T> task, Consumer<T> onSuccess) {
    return (isActive ? activeTasks : inactiveTasks).submitTask(task, canStart, onSuccess);
  }
}
