package io.freshpipe.server.process;

import io.freshpipe.core.runtime.WorkClass;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;

/**
 * The threads that run background slices. Each class of work has its own, since a thread cannot
 * raise its priority again without a privilege.
 */
public final class WorkerPool {
  private static final int REPAIR_THREAD_COUNT = 8;

  /** Recovery has this many extra threads, for its slices that wait for a peer. */
  private static final int PEER_READ_THREAD_COUNT = 2;

  private final Map<WorkClass, List<Thread>> threads = new EnumMap<>(WorkClass.class);
  private final boolean usesPriorities;

  public WorkerPool(boolean usesPriorities) {
    this.usesPriorities = usesPriorities;
    for (WorkClass workClass : WorkClass.values()) {
      threads.put(workClass, new CopyOnWriteArrayList<>());
    }
  }

  /**
   * Starts the threads.
   *
   * @param runSlice runs one slice and returns 0, or returns how many nanoseconds to park
   */
  public void startWorkers(int workerCount, ToLongFunction<WorkClass> runSlice) {
    for (WorkClass workClass : WorkClass.values()) {
      int threadCount =
          switch (workClass) {
            case LIVE -> 1;
            case RECOVERY -> workerCount + PEER_READ_THREAD_COUNT;
            case REPAIR -> REPAIR_THREAD_COUNT;
            case SEALING, MAINTENANCE, REPLAY -> workerCount;
          };
      for (int index = 0; index < threadCount; index++) {
        FatalErrors.startThread(
            workClass.name().toLowerCase(Locale.ROOT) + "-" + index,
            FatalErrors::haltProcess,
            () -> runWorker(workClass, runSlice));
      }
    }
  }

  /** Ends the current or next park of each worker of a class. Any thread may call this. */
  public void wakeWorkers(WorkClass workClass) {
    getThreads(workClass).forEach(LockSupport::unpark);
  }

  private void runWorker(WorkClass workClass, ToLongFunction<WorkClass> runSlice) {
    getThreads(workClass).add(Thread.currentThread());
    boolean isLowered = usesPriorities && workClass != WorkClass.LIVE;
    if (isLowered) {
      (workClass == WorkClass.REPLAY ? ThreadPriority.LOW : ThreadPriority.BATCH)
          .applyToCurrentThread();
    }
    while (true) {
      long waitNanos = runSlice.applyAsLong(workClass);
      if (waitNanos > 0) {
        LockSupport.parkNanos(waitNanos);
      } else if (isLowered) {
        yieldProcessor();
      }
    }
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
