package io.freshpipe.bench.run;

import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.workload.Workload;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The thread that owns the checker and the measurements, so that client threads only enqueue. */
final class Recorder {
  private static final int QUEUE_CAPACITY = 1 << 17;
  private static final int MAX_PRINTED_VIOLATION_COUNT = 10;

  private final BlockingQueue<Runnable> queue = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final Map<Violation.Kind, Long> violationCounts = new EnumMap<>(Violation.Kind.class);
  private final HistoryChecker checker;
  private final RunClock clock;
  private final RunListener listener;
  private volatile boolean stopped;

  Recorder(Workload workload, int clientCount, RunClock clock, RunListener listener) {
    this.clock = clock;
    this.listener = listener;
    checker = new HistoryChecker(workload, clientCount, this::recordViolation);
  }

  /** Returns the checker, which only submitted tasks may use. */
  HistoryChecker getChecker() {
    return checker;
  }

  /** Enqueues a task. A full queue blocks the caller, which the run then measures as latency. */
  void submitTask(Runnable task) {
    try {
      while (!queue.offer(task, 100, TimeUnit.MILLISECONDS) && !stopped) {
        Thread.onSpinWait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt(); // The run is being aborted.
    }
  }

  /** Runs {@code query} after every task submitted so far, and returns its result. */
  <T> T queryState(Supplier<T> query) throws InterruptedException, ExecutionException {
    return CompletableFuture.supplyAsync(query, this::submitTask).get();
  }

  void reportViolation(Violation.Kind kind, String detail) {
    submitTask(() -> recordViolation(new Violation(kind, detail)));
  }

  private void recordViolation(Violation violation) {
    if (violationCounts.merge(violation.kind(), 1L, Long::sum) <= MAX_PRINTED_VIOLATION_COUNT) {
      listener.onViolation(violation);
    }
  }

  /**
   * Runs tasks until the thread is interrupted. It polls, so that no submitter pays for a wakeup.
   */
  void processTasks() throws InterruptedException {
    List<Runnable> tasks = new ArrayList<>();
    try {
      while (!Thread.interrupted()) {
        queue.drainTo(tasks, 1024);
        tasks.forEach(Runnable::run);
        checker.advanceTime(clock.getNanos());
        if (tasks.isEmpty()) {
          Thread.sleep(2);
        }
        tasks.clear();
      }
    } finally {
      stopped = true;
    }
  }

  /** Completes the deferred checks, and returns the counts of checks and violations. */
  Map<String, Long> finishChecks() {
    checker.advanceTime(Long.MAX_VALUE);
    Map<String, Long> counts = checker.getCounts();
    violationCounts.forEach(
        (kind, count) ->
            counts.put("violation_" + kind.name().toLowerCase(Locale.ROOT) + "_count", count));
    counts.put(
        "violation_count", violationCounts.values().stream().mapToLong(Long::longValue).sum());
    return counts;
  }
}
