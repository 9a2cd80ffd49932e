package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Queues background work by class, and divides the admission controller's allowance. Each class has
 * its own workers, so a slice that blocks on a peer, or is descheduled, delays no other class.
 * Workers call {@link #runNextSlice}; the event loop calls the rest. Each shard has an instance,
 * and all share the queues.
 */
public final class BackgroundScheduler implements TaskExecutor {
  static final Allowance MAINTENANCE_MINIMUM = new Allowance(0.1, 4e6);

  /** A copy uses little CPU time, so only its bytes are limited. */
  static final Allowance REPAIR_MINIMUM = new Allowance(Allowance.UNLIMITED.workers(), 8e6);

  private static final double MAINTENANCE_SHARE = 0.5;
  private static final long MAX_BACKFILL_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long RECOVERY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final List<WorkClass> METERED_CLASSES =
      List.of(
          WorkClass.REPAIR,
          WorkClass.MAINTENANCE,
          WorkClass.REPLAY_COPY,
          WorkClass.REPLAY,
          WorkClass.STORE_TRANSFER);

  private final NodeClock clock;
  private final Consumer<WorkClass> workerWakeup;
  private final Executor eventLoop;
  private final ShardWeight weight;
  private final Map<WorkClass, WorkQueue> queues;
  // The schedulers of all shards, this one included.
  private final List<BackgroundScheduler> siblings;
  private final AtomicLong lastSequence;
  private final Permits backfillPermits = new Permits();
  // In submission order. The event loop owns the queue.
  private final ArrayDeque<ScheduledTask<?>> liveTasks = new ArrayDeque<>();
  private Allowance allowance = Allowance.NONE;
  // What the slack of this shard allows. The lowest values of all shards apply.
  private volatile Allowance shardAllowance = Allowance.NONE;
  private volatile double shardByteFraction = 1;

  public BackgroundScheduler(
      NodeClock clock,
      Executor eventLoop,
      Consumer<WorkClass> workerWakeup,
      HeapBudget heapBudget) {
    this.clock = clock;
    this.workerWakeup = workerWakeup;
    this.eventLoop = eventLoop;
    weight = new ShardWeight();
    queues = new EnumMap<>(WorkClass.class);
    siblings = new ArrayList<>(List.of(this));
    lastSequence = new AtomicLong();
    for (WorkClass workClass : WorkClass.values()) {
      Allowance minimum =
          switch (workClass) {
            case LIVE, ROW_LOAD, RECOVERY, SEALING, STORE_REQUEST -> Allowance.UNLIMITED;
            case REPAIR, STORE_TRANSFER -> REPAIR_MINIMUM;
            case MAINTENANCE -> MAINTENANCE_MINIMUM;
            case REPLAY_COPY, REPLAY -> Allowance.NONE;
          };
      queues.put(
          workClass,
          new WorkQueue(
              clock,
              minimum,
              heapBudget.getAccount(HeapShare.selectForTasks(workClass)),
              /* recallsLoans= */ workClass == WorkClass.REPLAY));
    }
    setAllowance(Allowance.NONE);
  }

  private BackgroundScheduler(BackgroundScheduler first, Executor eventLoop, ShardWeight weight) {
    this.eventLoop = eventLoop;
    this.weight = weight;
    clock = first.clock;
    workerWakeup = first.workerWakeup;
    queues = first.queues;
    siblings = first.siblings;
    lastSequence = first.lastSequence;
  }

  /** Returns the scheduler of a further shard. No event loop may be running yet. */
  public BackgroundScheduler addShard(Executor shardLoop, ShardWeight shardWeight) {
    siblings.add(new BackgroundScheduler(this, shardLoop, shardWeight));
    return siblings.getLast();
  }

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> work,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    ScheduledTask<T> task =
        new ScheduledTask<>(
            eventLoop,
            jobId,
            lastSequence.incrementAndGet(),
            clock.getMonotonicNanos(),
            work,
            onSuccess,
            onFailure);
    if (workClass == WorkClass.LIVE) {
      liveTasks.addLast(task);
    }
    getQueue(workClass).addTask(task);
    workerWakeup.accept(workClass);
    return () -> {
      getQueue(workClass).cancelTask(task);
      workerWakeup.accept(workClass);
    };
  }

  /**
   * Runs one slice of {@code workClass} on the calling worker.
   *
   * @return 0 if a slice ran, else how long the worker may sleep unless it is woken
   */
  public long runNextSlice(WorkClass workClass) {
    return getQueue(workClass).runNextSlice(false);
  }

  /**
   * Like {@link #runNextSlice}, but runs a slice only if all workers together have given {@code
   * workClass} less than its guaranteed share: 0.1 CPU, or its minimum if that is higher. Replay
   * has no guarantee while a replica recovers.
   */
  public long runGuaranteedSlice(WorkClass workClass) {
    return workClass != WorkClass.MAINTENANCE && getQueue(WorkClass.RECOVERY).hasTasks()
        ? RECOVERY_POLL_NANOS
        : getQueue(workClass).runNextSlice(true);
  }

  /**
   * Returns whether the allowance of {@code workClass} exceeds both that share and {@code
   * workerCount} CPUs. Any thread may call this.
   */
  public boolean hasSurplus(WorkClass workClass, int workerCount) {
    return getQueue(workClass).hasSurplus(workerCount);
  }

  /** Takes a permit for backfill work that runs on the event loop, if one is free. */
  public boolean tryTakePermit(long costNanos, long byteCount) {
    if (!hasBackfillPermit()) {
      return false;
    }
    chargeBackfill(costNanos, byteCount);
    return true;
  }

  /** Returns whether backfill work may start. It then pays with {@link #chargeBackfill}. */
  public boolean hasBackfillPermit() {
    // Waiting writes ask again only once a tick, so a tick's permits are given in advance.
    return backfillPermits.computeWaitNanos(
            allowance.scale(weight.getFraction()), clock.getMonotonicNanos())
        <= MAX_BACKFILL_DEBT_NANOS;
  }

  public void chargeBackfill(long costNanos, long byteCount) {
    backfillPermits.chargeFullUsage(costNanos, byteCount, clock.getMonotonicNanos());
    getQueue(WorkClass.REPLAY).addUsage(costNanos, byteCount);
  }

  /** Returns whether a task of {@code workClass} waits for heap that others have reserved. */
  public boolean isWaitingForHeap(WorkClass workClass) {
    return getQueue(workClass).isWaitingForHeap();
  }

  /** Returns the CPU time that a class has used since the start. */
  public long getUsedNanos(WorkClass workClass) {
    return getQueue(workClass).getUsedNanos();
  }

  /** Returns the slices that a class has run since the start. */
  public long getSliceCount(WorkClass workClass) {
    return getQueue(workClass).getSliceCount();
  }

  /** Returns the sequence number of the newest task. */
  public long getLastSequence() {
    return lastSequence.get();
  }

  /**
   * Returns whether a replay task at or before {@code sequence} could still run. It takes the
   * replay workers' lock, so only a policy without thread priorities may call it.
   */
  public boolean hasReplayTaskThrough(long sequence) {
    return getQueue(WorkClass.REPLAY).hasTaskThrough(sequence);
  }

  /** Returns the age of the oldest unfinished task that a live request waits for, or 0. */
  public long computeLiveTaskAgeNanos(long nowNanos) {
    while (!liveTasks.isEmpty() && liveTasks.getFirst().hasEnded) {
      liveTasks.removeFirst();
    }
    return liveTasks.isEmpty() ? 0 : nowNanos - liveTasks.getFirst().submittedNanos;
  }

  /** Returns the CPUs that replays may use now. */
  public double getAllowedWorkers() {
    return allowance.workers();
  }

  NodeClock getClock() {
    return clock;
  }

  /** Each class has its own permits. The feedback acts on their sum. */
  void setAllowance(Allowance newAllowance) {
    shardAllowance = newAllowance;
    allowance = newAllowance;
    for (BackgroundScheduler sibling : siblings) {
      allowance = allowance.limitTo(sibling.shardAllowance);
    }
    getQueue(WorkClass.REPLAY).setAllowance(allowance);
    getQueue(WorkClass.REPLAY_COPY).setAllowance(allowance);
    getQueue(WorkClass.STORE_TRANSFER).setAllowance(allowance);
    // Reads wait for recovery, which needs the same network and CPUs as repair.
    getQueue(WorkClass.REPAIR)
        .setAllowance(getQueue(WorkClass.RECOVERY).hasTasks() ? Allowance.NONE : allowance);
    getQueue(WorkClass.MAINTENANCE).setAllowance(allowance.scale(MAINTENANCE_SHARE));
  }

  /** Scales the minimum byte rates of the metered classes. */
  void setMinimumByteFraction(double shardFraction) {
    shardByteFraction = shardFraction;
    double fraction = shardFraction;
    for (BackgroundScheduler sibling : siblings) {
      fraction = Math.min(fraction, sibling.shardByteFraction);
    }
    for (WorkClass workClass : METERED_CLASSES) {
      getQueue(workClass).setMinimumByteFraction(fraction);
    }
  }

  /** Returns the CPU time that the allowance has paid for since the start. */
  long getMeteredNanos() {
    return getUsedNanos(WorkClass.REPLAY)
        + getUsedNanos(WorkClass.REPLAY_COPY)
        + getUsedNanos(WorkClass.MAINTENANCE);
  }

  /** Returns the bytes that the allowance has paid for since the start. */
  long getMeteredBytes() {
    long byteCount = 0;
    for (WorkClass workClass : METERED_CLASSES) {
      byteCount += getQueue(workClass).getUsedBytes();
    }
    return byteCount;
  }

  private WorkQueue getQueue(WorkClass workClass) {
    return Objects.requireNonNull(queues.get(workClass));
  }
}
