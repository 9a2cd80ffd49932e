package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.admission.ScheduledTask.JobKey;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.TaskExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one {@link WorkClass}. Its jobs get equal CPU time, within the class's allowance.
 *
 * <p>Only the class's own workers take its lock. The event loop submits and cancels through a
 * lock-free queue, so it never waits for a descheduled worker.
 */
final class WorkQueue {
  /** The age of its oldest task at which a class's minimum has grown by {@link #OVERDUE_FACTOR}. */
  static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(60);

  static final double OVERDUE_FACTOR = 10;

  /** What a class gets, within its allowance, even when no CPU is idle. */
  static final double GUARANTEED_WORKERS = 0.1;

  private static final long IDLE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  // Nothing wakes a worker when the allowance grows.
  private static final long MAX_THROTTLED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A rate cap saves up its permits meanwhile, and a wake-up costs as much as a short slice. */
  private static final long TASK_THROTTLE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final NodeClock clock;

  private final Allowance minimum;
  private final boolean recallsLoans;
  private final Queue<Runnable> pendingChanges = new ConcurrentLinkedQueue<>();
  private final AtomicLong usedNanos = new AtomicLong();
  private final AtomicLong sliceCount = new AtomicLong();
  private final AtomicLong taskCount = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile Allowance allowance = Allowance.UNLIMITED;
  private volatile double minimumByteFraction = 1;
  // The rest is guarded by this.
  private final Map<JobKey, Job> jobs = new LinkedHashMap<>();
  private final ArrayDeque<ScheduledTask<?>> cancelledTasks = new ArrayDeque<>();
  private final HeapReservations heap;
  private final Permits permits = new Permits();
  // Every slice is charged to these too, so they run out while other workers supply the guarantee.
  private final Permits guaranteedPermits = new Permits();
  // The used time of the job that ran last, at which a new job starts.
  private long virtualNanos;
  private long waitNanos;

  private static final class Job {
    final List<ScheduledTask<?>> tasks = new ArrayList<>();
    long virtualNanos;
  }

  /** With {@code recallsLoans}, a task can fail to free its heap, and its owner must retry it. */
  WorkQueue(
      NodeClock clock, Allowance minimum, HeapBudget.Account heapAccount, boolean recallsLoans) {
    this.recallsLoans = recallsLoans;
    heap = new HeapReservations(heapAccount);
    this.clock = clock;

    this.minimum = minimum;
  }

  /** Returns whether a task has not yet ended. It takes no lock. */
  boolean hasTasks() {
    return taskCount.get() > 0;
  }

  /** Returns whether a task waits for its heap reservation. It takes no lock. */
  boolean isWaitingForHeap() {
    return heap.hasWaitingTasks();
  }

  void addTask(ScheduledTask<?> task) {
    taskCount.incrementAndGet();
    pendingChanges.add(
        () -> {
          jobs.computeIfAbsent(task.jobKey, _ -> new Job()).tasks.add(task);
          heap.requestBytes(task, task.estimateHeapBytes());
        });
  }

  void cancelTask(ScheduledTask<?> task) {
    task.isCancelled = true;
    pendingChanges.add(() -> moveToCancelled(task));
  }

  void setAllowance(Allowance allowance) {
    this.allowance = allowance;
  }

  void setMinimumByteFraction(double fraction) {
    minimumByteFraction = fraction;
  }

  long getUsedNanos() {
    return usedNanos.get();
  }

  long getSliceCount() {
    return sliceCount.get();
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  void addUsage(long elapsedNanos, long byteCount) {
    usedNanos.addAndGet(elapsedNanos);
    usedBytes.addAndGet(byteCount);
  }

  /** Runs one slice and returns 0, or returns how long the worker may sleep unless it is woken. */
  long runNextSlice(boolean isGuaranteeOnly) {
    ScheduledTask<?> task;
    synchronized (this) {
      waitNanos = IDLE_WAIT_NANOS;
      task = selectTask(isGuaranteeOnly, clock.getMonotonicNanos());
      if (task == null) {
        return waitNanos;
      }
      task.isRunning = true;
    }
    long startCpuNanos = clock.getThreadCpuNanos();
    long startBytes = IoMeter.getByteCount();
    // Closing a cancelled task needs no permit, so it is not charged to the remaining jobs either.
    boolean isMetered = !task.isCancelled && !task.isRecalled;
    Runnable callback = task.runSlice();
    if (isMetered) {
      // Time in the run queue is not charged, or busy CPUs would cut the allowance twice.
      chargeSlice(
          task,
          Math.max(1, clock.getThreadCpuNanos() - startCpuNanos),
          IoMeter.getByteCount() - startBytes);
    }
    finishSlice(task, callback != null);
    if (callback != null) {
      task.eventLoop.execute(callback);
    }
    return 0;
  }

  boolean hasSurplus(int workerCount) {
    return allowance.workers() > Math.max(GUARANTEED_WORKERS, workerCount);
  }

  /** Returns whether a task at or before {@code sequence} is not throttled. */
  synchronized boolean hasTaskThrough(long sequence) {
    applyChanges();
    long nowNanos = clock.getMonotonicNanos();
    return jobs.values().stream()
        .flatMap(job -> job.tasks.stream())
        .anyMatch(
            task -> task.sequence <= sequence && (task.isRunning || !task.isThrottled(nowNanos)));
  }

  private @Nullable ScheduledTask<?> selectTask(boolean isGuaranteeOnly, long nowNanos) {
    applyChanges();
    if (!cancelledTasks.isEmpty()) {
      // Closing a task frees memory, so it needs no permit.
      return cancelledTasks.removeFirst();
    }
    ScheduledTask<?> recalled = recallsLoans ? heap.findRecalledTask() : null;
    if (recalled != null && !recalled.isRunning) {
      recalled.isRecalled = true;
      return recalled;
    }
    ScheduledTask<?> selected = null;
    long selectedVirtualNanos = Long.MAX_VALUE;
    long oldestNanos = nowNanos;
    for (Job job : jobs.values()) {
      oldestNanos = Math.min(oldestNanos, job.tasks.getFirst().submittedNanos);
      // A job that was absent or throttled gets little credit for that time.
      job.virtualNanos = Math.max(job.virtualNanos, virtualNanos - MAX_CREDIT_NANOS);
      ScheduledTask<?> task =
          job.virtualNanos < selectedVirtualNanos ? findRunnableTask(job, nowNanos) : null;
      if (task != null) {
        selected = task;
        selectedVirtualNanos = job.virtualNanos;
      }
    }
    if (selected == null) {
      return null;
    }
    double urgency = Math.min(1, (double) (nowNanos - oldestNanos) / DEADLINE_NANOS);
    Allowance currentMinimum =
        new Allowance(minimum.workers(), minimum.bytesPerSecond() * minimumByteFraction)
            .scale(Math.pow(OVERDUE_FACTOR, urgency));
    long remainingNanos = permits.computeWaitNanos(allowance.raiseTo(currentMinimum), nowNanos);
    if (isGuaranteeOnly) {
      double guaranteedWorkers = Math.max(GUARANTEED_WORKERS, currentMinimum.workers());
      Allowance guarantee = new Allowance(guaranteedWorkers, Allowance.UNLIMITED.bytesPerSecond());
      remainingNanos =
          Math.max(remainingNanos, guaranteedPermits.computeWaitNanos(guarantee, nowNanos));
    }
    return isDue(remainingNanos) ? selected : null;
  }

  private void applyChanges() {
    for (Runnable change = pendingChanges.poll(); change != null; change = pendingChanges.poll()) {
      change.run();
    }
  }

  private @Nullable ScheduledTask<?> findRunnableTask(Job job, long nowNanos) {
    for (ScheduledTask<?> task : job.tasks) {
      if (!task.isRunning && !task.isWaitingForHeap) {
        if (!task.isThrottled(nowNanos)) {
          return task;
        }
        waitNanos = Math.min(waitNanos, TASK_THROTTLE_WAIT_NANOS);
      }
    }
    return null;
  }

  private boolean isDue(long remainingNanos) {
    if (remainingNanos > 0) {
      waitNanos =
          Math.min(waitNanos, Math.clamp(remainingNanos, MIN_WAIT_NANOS, MAX_THROTTLED_WAIT_NANOS));
    }
    return remainingNanos == 0;
  }

  private synchronized void chargeSlice(ScheduledTask<?> task, long cpuNanos, long byteCount) {
    long nowNanos = clock.getMonotonicNanos();
    addUsage(cpuNanos, byteCount);
    sliceCount.incrementAndGet();
    permits.chargeUsage(cpuNanos, byteCount, nowNanos);
    guaranteedPermits.chargeUsage(cpuNanos, byteCount, nowNanos);
    Job job = jobs.get(task.jobKey);
    if (job != null) {
      virtualNanos = Math.max(virtualNanos, job.virtualNanos);
      job.virtualNanos +=
          task.jobId == TaskExecutor.URGENT_JOB_ID
              ? Math.ceilDiv(cpuNanos, TaskExecutor.URGENT_JOB_WEIGHT)
              : cpuNanos;
    }
  }

  private synchronized void finishSlice(ScheduledTask<?> task, boolean hasEnded) {
    task.isRunning = false;
    heap.requestBytes(task, hasEnded ? 0 : task.estimateHeapBytes());
    if (hasEnded) {
      taskCount.decrementAndGet();
      removeTask(task);
    } else if (task.isCancelled) {
      moveToCancelled(task);
    }
  }

  private void moveToCancelled(ScheduledTask<?> task) {
    if (!task.isRunning && removeTask(task)) {
      cancelledTasks.addLast(task);
    }
  }

  private boolean removeTask(ScheduledTask<?> task) {
    Job job = jobs.get(task.jobKey);
    if (job == null || !job.tasks.remove(task)) {
      return false;
    }
    if (job.tasks.isEmpty()) {
      jobs.remove(task.jobKey);
    }
    return true;
  }
}
