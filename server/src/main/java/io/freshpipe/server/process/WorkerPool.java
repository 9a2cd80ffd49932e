package io.freshpipe.server.process;

import io.freshpipe.core.admission.BackgroundScheduler;
import io.freshpipe.core.runtime.WorkClass;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The threads that run background slices. Each class of work has its own, since a thread cannot
 * raise its priority again without a privilege.
 *
 * <p>Replay and maintenance run at {@link ThreadPriority#IDLE}, which busy CPUs starve. So each has
 * one more thread with a normal share, which runs only its guaranteed slices.
 */
public final class WorkerPool {
  private static final int REPAIR_THREAD_COUNT = 8;

  /** Recovery has this many extra threads, for its slices that wait for a peer. */
  private static final int PEER_READ_THREAD_COUNT = 2;

  /** A longer yield shows that the CPU has no idle time. */
  private static final long MAX_IDLE_YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Map<WorkClass, List<Thread>> threads = new EnumMap<>(WorkClass.class);
  private final boolean usesPriorities;

  public WorkerPool(boolean usesPriorities) {
    this.usesPriorities = usesPriorities;
    for (WorkClass workClass : WorkClass.values()) {
      threads.put(workClass, new CopyOnWriteArrayList<>());
    }
  }

  /** Starts the threads that run the slices of {@code scheduler}. */
  public void startWorkers(int workerCount, BackgroundScheduler scheduler) {
    for (WorkClass workClass : WorkClass.values()) {
      int threadCount =
          switch (workClass) {
            case LIVE -> 1;
            case RECOVERY -> workerCount + PEER_READ_THREAD_COUNT;
            case REPAIR -> REPAIR_THREAD_COUNT;
            case SEALING, MAINTENANCE, REPLAY -> workerCount;
          };
      ThreadPriority priority = selectPriority(workClass);
      for (int index = 0; index < threadCount; index++) {
        startWorker(workClass, "-" + index, priority, () -> scheduler.runNextSlice(workClass));
      }
      if (priority == ThreadPriority.IDLE) {
        startWorker(
            workClass, "-min", ThreadPriority.BATCH, () -> scheduler.runGuaranteedSlice(workClass));
      }
    }
  }

  /** Ends the current or next park of each worker of a class. Any thread may call this. */
  public void wakeWorkers(WorkClass workClass) {
    getThreads(workClass).forEach(LockSupport::unpark);
  }

  private ThreadPriority selectPriority(WorkClass workClass) {
    return !usesPriorities
        ? ThreadPriority.LIVE
        : switch (workClass) {
          case LIVE -> ThreadPriority.LIVE;
          case RECOVERY, SEALING, REPAIR -> ThreadPriority.BATCH;
          case MAINTENANCE, REPLAY -> ThreadPriority.IDLE;
        };
  }

  /** {@code runSlice} runs one slice and returns 0, or returns how many nanoseconds to park. */
  private void startWorker(
      WorkClass workClass, String nameSuffix, ThreadPriority priority, LongSupplier runSlice) {
    FatalErrors.startThread(
        workClass.name().toLowerCase(Locale.ROOT) + nameSuffix,
        FatalErrors::haltProcess,
        () -> {
          getThreads(workClass).add(Thread.currentThread());
          runWorker(priority, runSlice);
        });
  }

  private static void runWorker(ThreadPriority priority, LongSupplier runSlice) {
    // A live worker keeps the attributes that it inherited.
    if (priority != ThreadPriority.LIVE) {
      priority.applyToCurrentThread();
    }
    while (true) {
      long waitNanos = runSlice.getAsLong();
      if (waitNanos > 0) {
        LockSupport.parkNanos(waitNanos);
      }
      if (priority == ThreadPriority.IDLE) {
        waitForIdleProcessor();
      } else if (priority == ThreadPriority.BATCH && waitNanos == 0) {
        yieldProcessor();
      }
    }
  }

  /**
   * On a busy CPU, an idle thread that is pre-empted inside a slice can stay descheduled for a
   * second, while a safepoint or a lock waits for it. So it starts no slice there.
   */
  private static void waitForIdleProcessor() {
    long startNanos;
    do {
      startNanos = System.nanoTime();
      yieldProcessor();
    } while (System.nanoTime() - startNanos > MAX_IDLE_YIELD_NANOS);
  }

  /** Between two slices a worker holds no lock, and a safepoint does not wait for it. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void yieldProcessor() {
    Thread.yield();
  }

  private List<Thread> getThreads(WorkClass workClass) {
    return Objects.requireNonNull(threads.get(workClass));
  }
}
