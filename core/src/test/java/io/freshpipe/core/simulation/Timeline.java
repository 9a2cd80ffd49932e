package io.freshpipe.core.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** True time, and the actions that are due at each instant. One seed fixes their order. */
final class Timeline {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  /** The true wall time at instant 0: 2027-01-07T12:00:00Z. */
  static final long EPOCH_MILLIS = 1_799_323_200_000L;

  private final PriorityQueue<Action> actions = new PriorityQueue<>();
  private Runnable runtimeListener = () -> {};
  private long nowNanos;
  private long actionCount;

  private record Action(long dueNanos, long sequence, Runnable body) implements Comparable<Action> {
    @Override
    public int compareTo(Action other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** Sets a hook that runs whenever a node reads its clock or wakes a worker, and may throw. */
  void setRuntimeListener(Runnable listener) {
    runtimeListener = listener;
  }

  Runnable getRuntimeListener() {
    return runtimeListener;
  }

  long getNowNanos() {
    return nowNanos;
  }

  long getWallMillis() {
    return EPOCH_MILLIS + nowNanos / MILLISECOND;
  }

  long getActionCount() {
    return actionCount;
  }

  void schedule(long delayNanos, Runnable body) {
    actions.add(new Action(nowNanos + Math.max(0, delayNanos), actionCount++, body));
  }

  /** Runs until {@code condition} holds, checked every 100 ms, and returns whether it does. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    return runUntil(condition, timeoutNanos, 100 * MILLISECOND);
  }

  boolean runUntil(BooleanSupplier condition, long timeoutNanos, long stepNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (nowNanos >= deadlineNanos) {
        return false;
      }
      runFor(stepNanos);
    }
    return true;
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!actions.isEmpty() && actions.peek().dueNanos() <= endNanos) {
      Action action = actions.remove();
      // Every action takes a little time, so that no two share an instant.
      nowNanos = Math.max(nowNanos + 100, action.dueNanos());
      action.body().run();
    }
    nowNanos = Math.max(nowNanos, endNanos);
  }
}
