package io.freshpipe.client.routing;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The core's time and timers. All instants are nanoseconds since the core was created. */
final class Scheduler {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  /** An instant that precedes every other by more than any interval in the core. */
  static final long DISTANT_PAST = Long.MIN_VALUE / 2;

  private static final long[] MAX_DELAY_BY_LIST = {0, 32 * MILLISECOND, SECOND, Long.MAX_VALUE};

  private final LongSupplier nanoClock;
  private final long originNanos;
  // Timers with similar delays are mostly scheduled in order, so they are appended to sorted,
  // circular lists in constant time. A timer that a newer one precedes moves to the tree.
  private final Timer[] listHeads = new Timer[MAX_DELAY_BY_LIST.length];
  private final TreeSet<Timer> displacedTimers = new TreeSet<>(Scheduler::compareTimers);
  private long lastRunAt;
  private long nextSequence;
  private boolean isClosed;

  /** A reusable timer with at most one due instant. */
  final class Timer {
    private final Runnable action;
    private final boolean runsOnClose;
    private boolean isScheduled;
    private long dueAt;
    private long sequence;
    private Timer previous = this;
    private Timer next = this;

    private Timer(Runnable action, boolean runsOnClose) {
      this.action = action;
      this.runsOnClose = runsOnClose;
    }

    void scheduleAt(long instant) {
      cancel();
      dueAt = instant;
      sequence = nextSequence++;
      isScheduled = true;
      int listIndex = 0;
      while (instant - lastRunAt > MAX_DELAY_BY_LIST[listIndex]) {
        listIndex++;
      }
      Timer head = listHeads[listIndex];
      while (head.previous.isScheduled && head.previous.dueAt > instant) {
        displacedTimers.add(head.previous);
        head.previous.unlink();
      }
      previous = head.previous;
      next = head;
      previous.next = this;
      head.previous = this;
    }

    private void unlink() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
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
        if (next.equals(this)) {
          displacedTimers.remove(this);
        } else {
          unlink();
        }
      }
    }
  }

  Scheduler(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    originNanos = nanoClock.getAsLong();
    Arrays.setAll(listHeads, index -> createTimer(() -> {}));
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
    lastRunAt = getNow();
    for (Timer timer = findFirstTimer();
        timer != null && timer.dueAt <= lastRunAt;
        timer = findFirstTimer()) {
      timer.cancel();
      timer.action.run();
    }
  }

  /** Returns the time until the next timer, and at most a second. */
  long getNextDelayNanos() {
    long now = getNow();
    Timer timer = findFirstTimer();
    return timer == null ? SECOND : Math.min(SECOND, Math.max(now, timer.dueAt) - now);
  }

  private @Nullable Timer findFirstTimer() {
    Timer first = displacedTimers.isEmpty() ? null : displacedTimers.first();
    for (Timer head : listHeads) {
      if (head.next.isScheduled && (first == null || compareTimers(head.next, first) < 0)) {
        first = head.next;
      }
    }
    return first;
  }

  private static int compareTimers(Timer left, Timer right) {
    return left.dueAt != right.dueAt
        ? Long.compare(left.dueAt, right.dueAt)
        : Long.compare(left.sequence, right.sequence);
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
    TreeSet<Timer> timers = new TreeSet<>(displacedTimers);
    for (Timer head : listHeads) {
      for (Timer timer = head.next; timer.isScheduled; timer = timer.next) {
        timers.add(timer);
      }
    }
    for (Timer timer : List.copyOf(timers)) {
      boolean mustRun = timer.isScheduled && timer.runsOnClose;
      timer.cancel();
      if (mustRun) {
        timer.action.run();
      }
    }
  }
}
