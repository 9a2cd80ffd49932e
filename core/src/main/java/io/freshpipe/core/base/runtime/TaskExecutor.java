package io.freshpipe.core.base.runtime;

import java.util.function.Consumer;

/** Runs {@link SlicedTask}s off the event loop. The event loop calls it and gets the callbacks. */
public interface TaskExecutor {
  /**
   * The job for tasks that others of its class wait for. It has the share of {@link
   * #URGENT_JOB_WEIGHT} jobs.
   */
  int URGENT_JOB_ID = Integer.MIN_VALUE;

  int URGENT_JOB_WEIGHT = 256;

  /**
   * The job of backfill's lookups in {@link WorkClass#REPLAY}, where a replay's is its group id.
   */
  int BACKFILL_JOB_ID = Integer.MIN_VALUE + 1;

  /** The job that projects live records that are too costly for the event loop. */
  int PROJECTION_JOB_ID = Integer.MIN_VALUE + 2;

  /**
   * Queues a task. Exactly one callback runs, unless the task is cancelled first. {@code onFailure}
   * receives an {@link IOException} or a {@code MalformedDataException}; any other exception is a
   * bug, and stops the node.
   *
   * @param jobId tasks of one class share time equally among job ids; within a job, they start in
   *     submission order
   */
  <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure);

  /** Controls a submitted task from the event loop. */
  interface Handle {
    /** Stops the task at its next slice boundary. No callback runs afterwards. */
    void cancel();
  }
}
