package io.freshpipe.core.admission;

import io.freshpipe.core.runtime.NodeClock;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which slice of background work runs next. Worker threads call {@link #runNextSlice}; the
 * event loop calls the rest.
 *
 * <p>Live lookups go first, then recovery and sealing, which need no permit. Maintenance has a
 * guaranteed minimum, and shares the admission controller's allowance with replay. A permit is
 * worker time, so that it covers a slice's CPU time and its wait for the disk or the network.
 */
public final class BackgroundScheduler implements TaskExecutor {
  private static final long IDLE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MAINTENANCE_MINIMUM_WORKERS = 0.1;

  private final NodeClock clock;
  private final Executor eventLoop;
  private final Runnable workerWakeup;
  private final Map<WorkClass, List<Job>> jobs = new EnumMap<>(WorkClass.class);
  private final Map<WorkClass, Long> usedNanos = new EnumMap<>(WorkClass.class);
  private final Map<Integer, JobThrottle> replayThrottles = new HashMap<>();
  private final ArrayDeque<Task<?>> cancelledTasks = new ArrayDeque<>();
  private final PermitBucket allowance = new PermitBucket(BURST_NANOS);
  private final PermitBucket maintenanceMinimum = new PermitBucket(BURST_NANOS);
  private double allowedWorkers;
  // The used time of the job that ran last, at which a new job starts.
  private long unmeteredVirtualNanos;
  private long meteredVirtualNanos;
  private long waitNanos;

  private static final class Job {
    final WorkClass workClass;
    final int id;
    final List<Task<?>> tasks = new ArrayList<>();
    long virtualNanos;

    Job(WorkClass workClass, int id) {
      this.workClass = workClass;
      this.id = id;
    }

    @Nullable Task<?> findIdleTask() {
      for (Task<?> task : tasks) {
        if (!task.isRunning) {
          return task;
        }
      }
      return null;
    }
  }

  private final class Task<T> implements Handle {
    final Job job;
    final SlicedTask<T> work;
    final Consumer<T> onSuccess;
    final Consumer<Exception> onFailure;
    boolean isRunning;
    boolean usesMinimum;
    volatile boolean isCancelled;

    Task(Job job, SlicedTask<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
      this.job = job;
      this.work = work;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    @Override
    public void cancel() {
      cancelTask(this);
    }

    /** Runs a slice, and returns whether the task has ended. */
    boolean runSlice() {
      T result = null;
      Exception failure = null;
      try {
        result = isCancelled ? null : work.runSlice();
      } catch (IOException | MalformedDataException e) {
        failure = e;
      }
      if (result == null && failure == null && !isCancelled) {
        return false;
      }
      try {
        work.close();
      } catch (IOException e) {
        failure = failure == null ? e : failure;
      }
      deliverOutcome(result, failure);
      return true;
    }

    private void deliverOutcome(@Nullable T result, @Nullable Exception failure) {
      eventLoop.execute(
          () -> {
            if (result != null && (isCancelled || failure != null)) {
              work.discardResult(result);
            }
            if (isCancelled) {
              return;
            }
            if (failure != null) {
              onFailure.accept(failure);
            } else {
              onSuccess.accept(Objects.requireNonNull(result));
            }
          });
    }
  }

  public BackgroundScheduler(NodeRuntime runtime) {
    clock = runtime.clock();
    eventLoop = runtime.eventLoop();
    workerWakeup = runtime.workerWakeup();
    maintenanceMinimum.setRate(
        MAINTENANCE_MINIMUM_WORKERS * NANOS_PER_SECOND, clock.getMonotonicNanos());
  }

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> work,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    Task<T> task;
    synchronized (this) {
      Job job =
          getJobs(workClass).stream()
              .filter(candidate -> candidate.id == jobId)
              .findAny()
              .orElse(null);
      if (job == null) {
        job = new Job(workClass, jobId);
        getJobs(workClass).add(job);
      }
      task = new Task<>(job, work, onSuccess, onFailure);
      job.tasks.add(task);
    }
    workerWakeup.run();
    return task;
  }

  /**
   * Runs one slice on the calling worker.
   *
   * @param liveOnly whether this is the worker that is reserved for {@link WorkClass#LIVE}
   * @return 0 if a slice ran, else how long the worker may sleep unless it is woken
   */
  public long runNextSlice(boolean liveOnly) {
    long startNanos = clock.getMonotonicNanos();
    Task<?> task;
    synchronized (this) {
      waitNanos = IDLE_WAIT_NANOS;
      task = selectTask(liveOnly, startNanos);
      if (task == null) {
        return Math.max(MIN_WAIT_NANOS, waitNanos);
      }
      task.isRunning = true;
    }
    boolean hasEnded = task.runSlice();
    finishSlice(task, hasEnded, Math.max(1, clock.getMonotonicNanos() - startNanos));
    return 0;
  }

  /** Sets the mean number of workers that replay, backfill and extra maintenance may keep busy. */
  public void setAllowance(double workers) {
    boolean isResumed;
    synchronized (this) {
      isResumed = allowedWorkers == 0 && workers > 0;
      allowedWorkers = workers;
      allowance.setRate(workers * NANOS_PER_SECOND, clock.getMonotonicNanos());
    }
    if (isResumed) {
      workerWakeup.run();
    }
  }

  /** Takes a permit for backfill work that runs on the event loop, if one is free. */
  public synchronized boolean tryTakePermit(long costNanos) {
    if (allowance.computeWaitNanos(clock.getMonotonicNanos()) > BURST_NANOS) {
      return false;
    }
    allowance.charge((double) costNanos);
    usedNanos.merge(WorkClass.REPLAY, costNanos, Long::sum);
    return true;
  }

  /** Sets or, with null, removes the throttle of a {@link WorkClass#REPLAY} job. */
  public synchronized void setReplayThrottle(int jobId, @Nullable JobThrottle throttle) {
    if (throttle == null) {
      replayThrottles.remove(jobId);
    } else {
      replayThrottles.put(jobId, throttle);
    }
  }

  /** Returns the worker time that a class has used since the start. */
  public synchronized long getUsedNanos(WorkClass workClass) {
    return usedNanos.getOrDefault(workClass, 0L);
  }

  private List<Job> getJobs(WorkClass workClass) {
    return jobs.computeIfAbsent(workClass, key -> new ArrayList<>());
  }

  private @Nullable Task<?> selectTask(boolean liveOnly, long nowNanos) {
    Task<?> task = selectLeastServed(WorkClass.LIVE, null, nowNanos);
    if (task != null || liveOnly) {
      return task;
    }
    if (!cancelledTasks.isEmpty()) {
      return cancelledTasks.removeFirst();
    }
    task =
        selectLeastServed(
            WorkClass.RECOVERY, selectLeastServed(WorkClass.SEALING, null, nowNanos), nowNanos);
    if (task != null) {
      return task;
    }
    task = selectLeastServed(WorkClass.MAINTENANCE, null, nowNanos);
    if (task != null && isDue(maintenanceMinimum.computeWaitNanos(nowNanos))) {
      task.usesMinimum = true;
      return task;
    }
    task = selectLeastServed(WorkClass.REPLAY, task, nowNanos);
    return task != null && isDue(allowance.computeWaitNanos(nowNanos)) ? task : null;
  }

  /** Returns the runnable task, of the class or {@code rival}, whose job has had the least time. */
  private @Nullable Task<?> selectLeastServed(
      WorkClass workClass, @Nullable Task<?> rival, long nowNanos) {
    Task<?> selected = rival;
    for (Job job : getJobs(workClass)) {
      // A job that was absent or throttled gets no credit for that time.
      job.virtualNanos =
          Math.max(
              job.virtualNanos,
              (isMetered(workClass) ? meteredVirtualNanos : unmeteredVirtualNanos) - BURST_NANOS);
      if (selected != null && selected.job.virtualNanos <= job.virtualNanos) {
        continue;
      }
      Task<?> task = job.findIdleTask();
      JobThrottle throttle = workClass == WorkClass.REPLAY ? replayThrottles.get(job.id) : null;
      if (task != null && (throttle == null || isDue(throttle.computeWaitNanos(nowNanos)))) {
        selected = task;
      }
    }
    return selected;
  }

  private boolean isDue(long remainingNanos) {
    if (remainingNanos > 0) {
      waitNanos = Math.min(waitNanos, remainingNanos);
    }
    return remainingNanos == 0;
  }

  private synchronized void finishSlice(Task<?> task, boolean hasEnded, long elapsedNanos) {
    Job job = task.job;
    usedNanos.merge(job.workClass, elapsedNanos, Long::sum);
    if (task.usesMinimum) {
      chargeBucket(maintenanceMinimum, elapsedNanos);
    } else if (isMetered(job.workClass)) {
      chargeBucket(allowance, elapsedNanos);
      meteredVirtualNanos = Math.max(meteredVirtualNanos, job.virtualNanos);
      job.virtualNanos += elapsedNanos;
    } else {
      unmeteredVirtualNanos = Math.max(unmeteredVirtualNanos, job.virtualNanos);
      job.virtualNanos += elapsedNanos;
    }
    task.usesMinimum = false;
    if (hasEnded) {
      // It stays marked as running, so that a late cancellation does not close it again.
      removeTask(task);
    } else {
      task.isRunning = false;
      if (task.isCancelled) {
        cancelTask(task);
      }
    }
  }

  private void cancelTask(Task<?> task) {
    synchronized (this) {
      task.isCancelled = true;
      if (task.isRunning || !removeTask(task)) {
        return;
      }
      cancelledTasks.addLast(task);
    }
    workerWakeup.run();
  }

  private boolean removeTask(Task<?> task) {
    boolean isRemoved = task.job.tasks.remove(task);
    if (task.job.tasks.isEmpty()) {
      getJobs(task.job.workClass).remove(task.job);
    }
    return isRemoved;
  }

  private static void chargeBucket(PermitBucket bucket, long elapsedNanos) {
    bucket.charge((double) elapsedNanos);
    bucket.limitDebt((double) MAX_DEBT_NANOS);
  }

  private static boolean isMetered(WorkClass workClass) {
    return workClass == WorkClass.MAINTENANCE || workClass == WorkClass.REPLAY;
  }
}
