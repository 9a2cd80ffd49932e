package io.freshpipe.server.scan;

import io.freshpipe.client.FreshpipeClient;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs scans on a few threads for each node. The first failure ends all of them. */
public final class ParallelScans implements AutoCloseable {
  private static final int THREADS_PER_NODE = 4;
  private static final int MAX_THREAD_COUNT = 128;

  /** These keep the threads busy while the caller prepares further scans. */
  private static final int MAX_QUEUED_COUNT = 16;

  /** Reads one scan to its end. */
  public interface Task {
    void runScan() throws Exception;
  }

  private final int threadCount;
  private final ExecutorService threads;
  private final CompletionService<Boolean> results;
  private int runningCount;

  public ParallelScans(FreshpipeClient client) {
    threadCount =
        Math.min(MAX_THREAD_COUNT, THREADS_PER_NODE * client.getRoutingTable().nodes().size());
    threads = Executors.newFixedThreadPool(threadCount);
    results = new ExecutorCompletionService<>(threads);
  }

  /** Blocks while the queue is full. */
  public void submitScan(Task task) throws InterruptedException, ExecutionException {
    while (runningCount >= threadCount + MAX_QUEUED_COUNT) {
      awaitOneScan();
    }
    queueScan(task);
  }

  /** Like {@link #submitScan}, without a wait. The task must hold little memory until it runs. */
  public void queueScan(Task task) {
    runningCount++;
    var _ =
        results.submit(
            () -> {
              task.runScan();
              return true;
            });
  }

  public void awaitAllScans() throws InterruptedException, ExecutionException {
    while (runningCount > 0) {
      awaitOneScan();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void awaitOneScan() throws InterruptedException, ExecutionException {
    runningCount--;
    results.take().get();
  }
}
