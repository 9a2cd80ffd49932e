package io.freshpipe.bench.run;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * A bounded queue of tasks that run one at a time, in order. Its threads poll, so no submitter pays
 * for a wakeup. They share no lock with the submitters, since one may have idle priority.
 */
final class TaskQueue implements Executor {
  static final int CAPACITY = 1 << 17;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();
  private final Semaphore freeSlots = new Semaphore(CAPACITY);
  private final ReentrantLock executionLock = new ReentrantLock(/* fair= */ true);
  private volatile boolean stopped;

  /** Enqueues a task. A full queue blocks the caller, which the run then measures as latency. */
  @Override
  public void execute(Runnable task) {
    try {
      while (!stopped) {
        if (freeSlots.tryAcquire(100, TimeUnit.MILLISECONDS)) {
          queue.add(task);
          return;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt(); // The run is being aborted.
    }
  }

  /** Runs tasks until the thread is interrupted, except while {@link #processBacklog} does. */
  void processTasks() throws InterruptedException {
    processTasksWhen(() -> !executionLock.isLocked());
  }

  /** Like {@link #processTasks}, but takes over only when that method's thread falls behind. */
  void processBacklog() throws InterruptedException {
    processTasksWhen(() -> freeSlots.availablePermits() < CAPACITY * 3 / 4);
  }

  private void processTasksWhen(BooleanSupplier shouldStart) throws InterruptedException {
    try {
      while (true) {
        if (shouldStart.getAsBoolean()) {
          drainQueue();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } finally {
      stopped = true;
    }
  }

  /** Runs tasks until none is left, or another thread asks to take over. */
  private void drainQueue() {
    executionLock.lock();
    try {
      while (!queue.isEmpty()
          && !executionLock.hasQueuedThreads()
          && !Thread.currentThread().isInterrupted()) {
        queue.remove().run();
        freeSlots.release();
      }
    } finally {
      executionLock.unlock();
    }
  }
}
