package io.freshpipe.client.routing;

import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/** The core's time and timers. All instants are nanoseconds since the core was created. */
final class Scheduler {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  /** An instant that precedes every other by more than any interval in the core. */
  static final long DISTANT_PAST = Long.MIN_VALUE / 2;

  private final LongSupplier nanoClock;
  private final long originNanos;
  private final TreeSet<Timer> timers =
      new TreeSet<>(
          (left, right) ->
              left.dueAt != right.dueAt
                  ? Long.compare(left.dueAt, right.dueAt)
                  : Long.compare(left.sequence, right.sequence));
  private long nextSequence;
  private boolean isClosed;

  /** A reusable timer with at most one due instant. */
  final class Timer {
    private final Runnable action;
    private final boolean runsOnClose;
    private boolean isScheduled;
    private long dueAt;
    private long sequence;

    private Timer(Runnable action, boolean runsOnClose) {
      this.action = action;
      this.runsOnClose = runsOnClose;
    }

    void scheduleAt(long instant) {
      cancel();
      dueAt = instant;
      sequence = nextSequence++;
      isScheduled = true;
      timers.add(this);
    }

    void scheduleAfter(long delayNanos) {
      scheduleAt(getNow() + delayNanos);
    }

    void scheduleNoLaterThan(long instant) {
      if (!isScheduled || instant < dueAt) {
        scheduleAt(instant);
      }
    }

    void cancel() {
      if (isScheduled) {
        isScheduled = false;
        timers.remove(this);
      }
    }
  }

  Scheduler(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    originNanos = nanoClock.getAsLong();
  }

  /** As thread-safe as the clock. */
  long getNow() {
    return nanoClock.getAsLong() - originNanos;
  }

  Timer createTimer(Runnable action) {
    return new Timer(action, false);
  }

  /** Creates a timer that also runs on {@link #close}, so that every operation gets its result. */
  Timer createTimeout(Runnable action) {
    return new Timer(action, true);
  }

  void runDueTimers() {
    long now = getNow();
    while (!timers.isEmpty() && timers.first().dueAt <= now) {
      Timer timer = timers.first();
      timer.cancel();
      timer.action.run();
    }
  }

  /** Returns the time until the next timer, and at most a second. */
  long getNextDelayNanos() {
    long now = getNow();
    return timers.isEmpty() ? SECOND : Math.min(SECOND, Math.max(now, timers.first().dueAt) - now);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Describes why a timeout of {@code timeout} ran. */
  String describeExpiry(Duration timeout) {
    return isClosed ? "before the client was closed" : "within " + timeout.toMillis() + " ms";
  }

  void close() {
    isClosed = true;
    for (Timer timer : List.copyOf(timers)) {
      boolean mustRun = timer.isScheduled && timer.runsOnClose;
      timer.cancel();
      if (mustRun) {
        timer.action.run();
      }
    }
  }
}
