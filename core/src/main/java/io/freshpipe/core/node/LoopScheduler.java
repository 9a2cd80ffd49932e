package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.BackgroundScheduler;
import io.freshpipe.core.base.admission.PermitBucket;
import io.freshpipe.core.base.runtime.NodeClock;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the work of one event loop, earliest deadline first, and runs it in short slices. A step's
 * deadline is the time at which it was scheduled plus its {@link Priority}'s delay.
 *
 * <p>Reads run between any two slices. Frames and writes wait for the steps whose deadline precedes
 * their arrival, so an overloaded loop accepts writes more slowly, and its indexes stay current.
 * See journal/event-loop-scheduler.md.
 */
final class LoopScheduler {
  static final long SLICE_NANOS = 200_000;

  /** Ends a slice under a virtual clock, which does not advance. */
  private static final int MAX_SLICE_STEP_COUNT = 128;

  /** The longest time for which one replica's backlog delays later work. */
  private static final long MAX_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Keeps ordinary inactive versions readable while an election takes all slack. */
  private static final double MIN_INACTIVE_SHARE = 0.2;

  private static final double MAX_INACTIVE_SHARE = 0.5;
  private static final long INACTIVE_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final List<Priority> PRIORITIES = List.of(Priority.values());

  private final NodeClock clock;
  private final @Nullable BackgroundScheduler sharedQueue;
  private final Map<Priority, PriorityQueue<Entry>> queues = new EnumMap<>(Priority.class);
  private final PermitBucket inactivePermits = new PermitBucket(INACTIVE_BURST_NANOS);
  private int entryCount;
  private long lastSequence;
  private long sliceEndNanos;
  // The newest background task when the waiting stages were scheduled.
  private long precedingTaskSequence;

  /** The kinds of work, with the time for which each yields to later arrivals. */
  enum Priority {
    /** The reads at positions that have committed, and the records before those. */
    POSITION(0),
    TIMER(0),
    /** Committed records. An unfinished step keeps its deadline. */
    STAGE(0),
    /** A replica that is past the budget, or an active group that is behind its index. */
    CATCH_UP(5),
    HOUSEKEEPING(20),
    /** Also limited to a share of the loop's time. */
    INACTIVE_GROUP(20);

    private final long delayNanos;

    Priority(int delayMillis) {
      delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    }
  }

  /** A short piece of work. */
  interface Step {
    /** Returns whether the step must run again. */
    boolean runStep(long nowNanos);
  }

  private record Entry(long deadlineNanos, long sequence, Priority priority, Step step)
      implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return deadlineNanos == other.deadlineNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(deadlineNanos, other.deadlineNanos);
    }
  }

  /** Creates a scheduler. With {@code sharedQueue}, stages wait for earlier replay tasks. */
  LoopScheduler(NodeClock clock, @Nullable BackgroundScheduler sharedQueue) {
    this.clock = clock;
    this.sharedQueue = sharedQueue;
    PRIORITIES.forEach(priority -> queues.put(priority, new PriorityQueue<>()));
  }

  void scheduleStep(Priority priority, Step step) {
    if (sharedQueue != null
        && getQueue(Priority.POSITION).isEmpty()
        && getQueue(Priority.STAGE).isEmpty()
        && getQueue(Priority.CATCH_UP).isEmpty()) {
      precedingTaskSequence = sharedQueue.getLastSequence();
    }
    addEntry(clock.getMonotonicNanos() + priority.delayNanos, priority, step);
  }

  /** Schedules {@code action}, which receives the monotonic time at which it starts. */
  void scheduleAction(Priority priority, LongConsumer action) {
    scheduleStep(
        priority,
        nowNanos -> {
          action.accept(nowNanos);
          return false;
        });
  }

  /** Returns whether the running step may continue. */
  boolean hasTimeLeft() {
    return clock.getMonotonicNanos() < sliceEndNanos;
  }

  boolean hasTimerSteps() {
    return !getQueue(Priority.TIMER).isEmpty();
  }

  /** Returns the permits of {@link Priority#INACTIVE_GROUP}, in nanoseconds. */
  PermitBucket getInactivePermits() {
    return inactivePermits;
  }

  void setAllowedWorkers(double workers, long nowNanos) {
    inactivePermits.setRate(
        Math.clamp(workers, MIN_INACTIVE_SHARE, MAX_INACTIVE_SHARE) * 1e9, nowNanos);
  }

  /** Returns the time since which the next slice is due, or {@link Long#MAX_VALUE} if none is. */
  long runSlice() {
    long nowNanos = clock.getMonotonicNanos();
    sliceEndNanos = nowNanos + SLICE_NANOS;
    for (int stepCount = 0; ; stepCount++) {
      Entry entry = entryCount == 0 ? null : findNextEntry(nowNanos);
      if (entry == null) {
        return Long.MAX_VALUE;
      }
      if (nowNanos >= sliceEndNanos || stepCount == MAX_SLICE_STEP_COUNT) {
        return Math.min(nowNanos, entry.deadlineNanos());
      }
      nowNanos = runEntry(entry, nowNanos);
    }
  }

  boolean hasPositionSteps() {
    return !getQueue(Priority.POSITION).isEmpty() && canRun(Priority.POSITION, 0);
  }

  /** Runs a slice of only {@link Priority#POSITION}. */
  void runPositionSteps() {
    long nowNanos = clock.getMonotonicNanos();
    sliceEndNanos = nowNanos + SLICE_NANOS;
    while (nowNanos < sliceEndNanos && hasPositionSteps()) {
      nowNanos = runEntry(getQueue(Priority.POSITION).element(), nowNanos);
    }
  }

  /** Returns the time at which the step ended. */
  private long runEntry(Entry entry, long startNanos) {
    Priority priority = entry.priority();
    getQueue(priority).remove();
    entryCount--;
    boolean isUnfinished = entry.step().runStep(startNanos);
    long endNanos = clock.getMonotonicNanos();
    if (priority == Priority.INACTIVE_GROUP) {
      inactivePermits.charge((double) Math.min(endNanos - startNanos, INACTIVE_BURST_NANOS));
    }
    if (isUnfinished) {
      addEntry(
          priority == Priority.STAGE
              ? Math.max(entry.deadlineNanos(), endNanos - MAX_OVERDUE_NANOS)
              : endNanos + priority.delayNanos,
          priority,
          entry.step());
    }
    return endNanos;
  }

  private @Nullable Entry findNextEntry(long nowNanos) {
    Entry next = null;
    for (Priority priority : PRIORITIES) {
      Entry entry = getQueue(priority).peek();
      if (entry != null
          && (next == null || entry.compareTo(next) < 0)
          && canRun(priority, nowNanos)) {
        next = entry;
      }
    }
    return next;
  }

  private boolean canRun(Priority priority, long nowNanos) {
    return switch (priority) {
      case TIMER, HOUSEKEEPING -> true;
      case POSITION, STAGE, CATCH_UP ->
          sharedQueue == null || !sharedQueue.hasReplayTaskThrough(precedingTaskSequence);
      case INACTIVE_GROUP -> inactivePermits.computeWaitNanos(nowNanos) == 0;
    };
  }

  private void addEntry(long deadlineNanos, Priority priority, Step step) {
    getQueue(priority).add(new Entry(deadlineNanos, ++lastSequence, priority, step));
    entryCount++;
  }

  private PriorityQueue<Entry> getQueue(Priority priority) {
    return Objects.requireNonNull(queues.get(priority));
  }
}
