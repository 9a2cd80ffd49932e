package io.freshpipe.server.process;

import io.freshpipe.core.runtime.ParallelRunner;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Shares the processor and index work of a busy event loop with more threads. Every thread takes
 * the next task, so the loop never waits for a thread that has yet to get a CPU.
 */
public final class StageThreads implements ParallelRunner {
  private final int threadCount;
  private final Executor executor;
  private final Consumer<Throwable> onFailure;

  /**
   * Starts the threads, which inherit the caller's priority.
   *
   * @param onFailure receives whatever a task throws, and must stop the node
   */
  public StageThreads(int threadCount, Consumer<Throwable> onFailure) {
    this.threadCount = threadCount;
    this.onFailure = onFailure;
    // A thread that has missed a round needs only the newest one.
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(threadCount),
            Thread.ofPlatform().daemon().name("stages-", 0).factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());
    pool.prestartAllCoreThreads();
    executor = pool;
  }

  @Override
  public void runTasks(List<Runnable> tasks) {
    Runnable[] round = tasks.toArray(Runnable[]::new);
    AtomicInteger nextIndex = new AtomicInteger();
    CountDownLatch unfinished = new CountDownLatch(round.length);
    Runnable takeTasks =
        () -> {
          for (int i = nextIndex.getAndIncrement();
              i < round.length;
              i = nextIndex.getAndIncrement()) {
            runTask(round[i]);
            unfinished.countDown();
          }
        };
    for (int i = 0; i < Math.min(threadCount, round.length - 1); i++) {
      executor.execute(takeTasks);
    }
    takeTasks.run();
    try {
      unfinished.await();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      onFailure.accept(exception);
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }
}
