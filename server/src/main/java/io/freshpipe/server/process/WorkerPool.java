package io.freshpipe.server.process;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The threads that run background slices. Each class of work has its own, since a thread cannot
 * raise its priority again without a privilege.
 *
 * <p>Replay and maintenance run at {@link ThreadPriority#IDLE}, which busy CPUs starve. So each has
 * one more of the {@link BackgroundThreads}, which runs only its guaranteed slices. An idle worker
 * that the allowance does not need is suspended, since even a short wake-up on a busy CPU can hold
 * up a safepoint. The guaranteed worker resumes it.
 */
public final class WorkerPool {
  private static final long MAX_YIELD_NANOS = 100_000_000;
  private static final long YIELD_POLL_NANOS = 1_000_000;
  private static final int RANDOM_READ_THREAD_COUNT = 4;
  private static final int REPAIR_THREAD_COUNT = 8;
  private static final int STORE_THREAD_COUNT = 8;
  private static final int REPLAY_COPY_THREAD_COUNT = 3;

  /** Recovery has this many extra threads, for its slices that wait for a peer. */
  private static final int PEER_READ_THREAD_COUNT = 2;

  private final Map<WorkClass, List<Worker>> workers = new EnumMap<>(WorkClass.class);
  private final boolean usesPriorities;
  private final BackgroundThreads backgroundThreads;
  private final AtomicInteger busyLiveWorkerCount = new AtomicInteger();

  private static final class Worker {
    final Thread thread = Thread.currentThread();
    final BooleanSupplier isNeeded;
    final AtomicBoolean isParked = new AtomicBoolean();
    volatile boolean isSuspended;
    volatile boolean isGuaranteed;

    Worker(BooleanSupplier isNeeded) {
      this.isNeeded = isNeeded;
    }

    void waitForTask(long waitNanos) {
      isParked.set(waitNanos > 0);
      releaseCpu(waitNanos);
      isParked.set(false);
    }

    void waitUntilNeeded() {
      while (!isNeeded.getAsBoolean()) {
        isSuspended = true;
        LockSupport.park();
      }
      isSuspended = false;
    }
  }

  public WorkerPool(boolean usesPriorities, BackgroundThreads backgroundThreads) {
    this.backgroundThreads = backgroundThreads;
    this.usesPriorities = usesPriorities;
    for (WorkClass workClass : WorkClass.values()) {
      workers.put(workClass, new CopyOnWriteArrayList<>());
    }
  }

  /** Starts the threads that run the slices of {@code scheduler}. */
  public void startWorkers(int workerCount, boolean hasObjectStore, BackgroundScheduler scheduler) {
    for (WorkClass workClass : WorkClass.values()) {
      int threadCount =
          switch (workClass) {
            case LIVE, ROW_LOAD -> RANDOM_READ_THREAD_COUNT;
            case RECOVERY -> workerCount + PEER_READ_THREAD_COUNT;
            case REPAIR -> REPAIR_THREAD_COUNT;
            case STORE_REQUEST, STORE_TRANSFER -> hasObjectStore ? STORE_THREAD_COUNT : 0;
            case REPLAY_COPY -> REPLAY_COPY_THREAD_COUNT;
            case SEALING, MAINTENANCE, REPLAY -> workerCount;
          };
      ThreadPriority priority = selectPriority(workClass);
      String name = workClass.name().toLowerCase(Locale.ROOT);
      for (int index = 0; index < threadCount; index++) {
        // Each earlier worker fills a CPU, unless it mostly waits for a peer.
        int filledCpuCount = workClass == WorkClass.REPLAY_COPY ? 0 : index;
        FatalErrors.startThread(
            name + "-" + index,
            FatalErrors::haltProcess,
            priority == ThreadPriority.IDLE
                ? () -> runIdleWorker(scheduler, workClass, filledCpuCount)
                : () -> runWorker(scheduler, workClass, priority));
      }
      if (priority == ThreadPriority.IDLE) {
        FatalErrors.startThread(
            name + "-min",
            FatalErrors::haltProcess,
            () -> runGuaranteedWorker(scheduler, workClass));
      }
    }
  }

  /**
   * Blocks while a live write waits for a history lookup, for at most 100 ms. A bulk read calls
   * this first: lookups make one small read after another, and each would queue behind it on the
   * disk.
   */
  public void yieldToLiveLookups() {
    long startNanos = System.nanoTime();
    while (busyLiveWorkerCount.get() > 0 && System.nanoTime() - startNanos < MAX_YIELD_NANOS) {
      LockSupport.parkNanos(YIELD_POLL_NANOS);
    }
  }

  /** Wakes a worker of a class for one task. Any thread may call this. */
  public void wakeWorkers(WorkClass workClass) {
    // Most tasks are shorter than the wake-ups of their class's other workers.
    boolean hasWokenWorker = false;
    for (Worker worker : getWorkers(workClass)) {
      if (!hasWokenWorker && worker.isNeeded.getAsBoolean() && worker.isParked.getAndSet(false)) {
        LockSupport.unpark(worker.thread);
        hasWokenWorker = true;
      }
    }
    for (Worker worker : getWorkers(workClass)) {
      if (worker.isGuaranteed || (!hasWokenWorker && worker.isNeeded.getAsBoolean())) {
        LockSupport.unpark(worker.thread);
      }
    }
  }

  private ThreadPriority selectPriority(WorkClass workClass) {
    return !usesPriorities
        ? ThreadPriority.LIVE
        : switch (workClass) {
          case LIVE, ROW_LOAD -> ThreadPriority.LIVE;
          case RECOVERY, SEALING, REPAIR, STORE_REQUEST, STORE_TRANSFER -> ThreadPriority.BATCH;
          case MAINTENANCE, REPLAY_COPY, REPLAY -> ThreadPriority.IDLE;
        };
  }

  private void runWorker(
      BackgroundScheduler scheduler, WorkClass workClass, ThreadPriority priority) {
    Worker worker = new Worker(() -> true);
    getWorkers(workClass).add(worker);
    // A live worker keeps the attributes that it inherited.
    if (usesPriorities && (workClass == WorkClass.SEALING || workClass == WorkClass.REPAIR)) {
      backgroundThreads.addCurrentThread();
    } else if (priority != ThreadPriority.LIVE) {
      priority.applyToCurrentThread();
    }
    while (true) {
      long waitNanos =
          workClass == WorkClass.LIVE
              ? runLiveSlices(scheduler)
              : scheduler.runNextSlice(workClass);
      if (waitNanos > 0 || priority != ThreadPriority.LIVE) {
        worker.waitForTask(waitNanos);
      }
    }
  }

  /** Runs lookups until none is left, and returns how long the worker may sleep. */
  private long runLiveSlices(BackgroundScheduler scheduler) {
    busyLiveWorkerCount.incrementAndGet();
    long waitNanos;
    do {
      waitNanos = scheduler.runNextSlice(WorkClass.LIVE);
    } while (waitNanos == 0);
    busyLiveWorkerCount.decrementAndGet();
    return waitNanos;
  }

  private void runIdleWorker(
      BackgroundScheduler scheduler, WorkClass workClass, int filledCpuCount) {
    Worker worker = new Worker(() -> scheduler.hasSurplus(workClass, filledCpuCount));
    getWorkers(workClass).add(worker);

    ThreadPriority.IDLE.applyToCurrentThread();
    while (true) {
      worker.waitUntilNeeded();
      worker.waitForTask(scheduler.runNextSlice(workClass));
    }
  }

  private void runGuaranteedWorker(BackgroundScheduler scheduler, WorkClass workClass) {
    Worker self = new Worker(() -> true);
    self.isGuaranteed = true;
    getWorkers(workClass).add(self);
    backgroundThreads.addCurrentThread();
    while (true) {
      for (Worker worker : getWorkers(workClass)) {
        if (worker.isSuspended && worker.isNeeded.getAsBoolean()) {
          LockSupport.unpark(worker.thread);
        }
      }
      releaseCpu(scheduler.runGuaranteedSlice(workClass));
    }
  }

  /** Parks, or else yields: between two slices a worker holds no lock and delays no safepoint. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void releaseCpu(long parkNanos) {
    if (parkNanos > 0) {
      LockSupport.parkNanos(parkNanos);
    } else {
      Thread.yield();
    }
  }

  private List<Worker> getWorkers(WorkClass workClass) {
    return Objects.requireNonNull(workers.get(workClass));
  }
}
