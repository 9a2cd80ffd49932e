package io.freshpipe.core.runtime;

import java.util.List;

/** Lends the event loop other threads, for tasks that share no unsynchronized state. */
public interface ParallelRunner {
  ParallelRunner SEQUENTIAL = tasks -> tasks.forEach(Runnable::run);

  /**
   * Runs the tasks in any order, on the caller's thread and others. When it returns, all have ended
   * and their effects are visible to the caller. Only the event loop calls it.
   */
  void runTasks(List<Runnable> tasks);
}
