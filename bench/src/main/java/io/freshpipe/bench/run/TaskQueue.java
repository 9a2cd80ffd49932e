package io.freshpipe.bench.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** A bounded queue of tasks for one thread. The thread polls, so no submitter pays for a wakeup. */
final class TaskQueue implements Executor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int CAPACITY = 1 << 17;
  private static final int MAX_DRAIN_COUNT = 256;

  private final BlockingQueue<Runnable> queue = new ArrayBlockingQueue<>(CAPACITY);
  private volatile boolean stopped;

  /** Enqueues a task. A full queue blocks the caller, which the run then measures as latency. */
  @Override
  public void execute(Runnable task) {
    try {
      boolean added = false;
      while (!added && !stopped) {
        added = queue.offer(task, 100, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt(); // The run is being aborted.
    }
  }

  /** Runs tasks until the thread is interrupted. */
  void processTasks() throws InterruptedException {
    List<Runnable> tasks = new ArrayList<>();
    try {
      while (!Thread.interrupted()) {
        queue.drainTo(tasks, MAX_DRAIN_COUNT);
        tasks.forEach(Runnable::run);
        if (tasks.size() < MAX_DRAIN_COUNT) {

          Thread.sleep(POLL_INTERVAL);
        }
        tasks.clear();
      }
    } finally {
      stopped = true;
    }
  }
}
