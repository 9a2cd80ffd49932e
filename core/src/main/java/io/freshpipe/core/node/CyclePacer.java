package io.freshpipe.core.node;

/** Sets the deadlines of the event loop's ticks and flushes. */
final class CyclePacer {
  private static final long MILLISECOND = 1_000_000;
  private static final long MIN_TICK_NANOS = 10 * MILLISECOND;
  private static final long MAX_TICK_NANOS = 50 * MILLISECOND;
  private static final long TICK_NANOS_PER_REPLICA = 20_000;
  // A message costs far more than an event, so the pause after a flush is proportional to its
  // frames.
  private static final long FLUSH_PAUSE_NANOS_PER_FRAME = 1_250_000;
  private static final long MAX_FLUSH_PAUSE_NANOS = 5 * MILLISECOND;
  private static final long PAUSE_NANOS_PER_LATE_NANO = 5;
  // Timers on a virtual machine are up to this late with idle CPUs too.
  private static final long TIMER_LATENESS_NANOS = MILLISECOND;
  private static final long LATENESS_TICK_COUNT = 32;

  private long tickDeadlineNanos;
  private long flushAllowedNanos;
  private long meanLatenessNanos;

  /** A started tick: the time until the next, and how long after its deadline it started. */
  record Tick(long intervalNanos, long latenessNanos) {}

  CyclePacer(long nowNanos) {
    tickDeadlineNanos = nowNanos;
  }

  boolean isTickDue(long nowNanos) {
    return nowNanos >= tickDeadlineNanos;
  }

  boolean isFlushAllowed(long nowNanos) {
    return nowNanos >= flushAllowedNanos;
  }

  long getNextDeadlineNanos(boolean hasUnflushedWork) {
    return hasUnflushedWork ? Math.min(flushAllowedNanos, tickDeadlineNanos) : tickDeadlineNanos;
  }

  Tick startTick(int replicaCount, long nowNanos) {
    long latenessNanos = nowNanos - tickDeadlineNanos;
    meanLatenessNanos +=
        (Math.min(latenessNanos, MIN_TICK_NANOS) - meanLatenessNanos) / LATENESS_TICK_COUNT;
    long intervalNanos =
        Math.clamp(replicaCount * TICK_NANOS_PER_REPLICA, MIN_TICK_NANOS, MAX_TICK_NANOS);
    tickDeadlineNanos = nowNanos + intervalNanos;
    return new Tick(intervalNanos, latenessNanos);
  }

  /** A late event loop is short of CPU, so it batches more: fewer frames then lower the latency. */
  void recordFlush(int frameCount, long nowNanos) {
    long pauseNanos = Math.min(MAX_FLUSH_PAUSE_NANOS, frameCount * FLUSH_PAUSE_NANOS_PER_FRAME);
    flushAllowedNanos =
        nowNanos
            + pauseNanos
            + Math.clamp(
                (meanLatenessNanos - TIMER_LATENESS_NANOS) * PAUSE_NANOS_PER_LATE_NANO,
                0,
                pauseNanos);
  }
}
