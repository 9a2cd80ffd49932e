package io.freshpipe.core.node;

/** Sets the deadlines of the event loop's ticks. */
final class CyclePacer {
  private static final long MILLISECOND = 1_000_000;
  private static final long MIN_TICK_NANOS = 10 * MILLISECOND;
  private static final long MAX_TICK_NANOS = 50 * MILLISECOND;
  private static final long TICK_NANOS_PER_REPLICA = 20_000;

  // Ticks are nearly all of an idle node's work (journal/shared-heartbeat.md).
  private static final long MIN_IDLE_TICK_NANOS = 25 * MILLISECOND;
  private static final long MAX_IDLE_TICK_NANOS = 40 * MILLISECOND;
  private static final long IDLE_TIMEOUT_NANOS = 5000 * MILLISECOND;

  private long tickDeadlineNanos;
  private long lastActivityNanos;

  /** A started tick: the time until the next, and how long after its deadline it started. */
  record Tick(long intervalNanos, long latenessNanos) {}

  CyclePacer(long nowNanos) {
    tickDeadlineNanos = nowNanos;
    lastActivityNanos = nowNanos;
  }

  void recordActivity() {
    lastActivityNanos = tickDeadlineNanos;
  }

  boolean isTickDue(long nowNanos) {
    return nowNanos >= tickDeadlineNanos;
  }

  long getTickDeadlineNanos() {
    return tickDeadlineNanos;
  }

  Tick startTick(int awakeCount, int replicaCount, FlushPacer flushes, long nowNanos) {
    long latenessNanos = nowNanos - tickDeadlineNanos;
    long minNanos =
        nowNanos - lastActivityNanos > IDLE_TIMEOUT_NANOS
            ? Math.clamp(
                replicaCount * TICK_NANOS_PER_REPLICA, MIN_IDLE_TICK_NANOS, MAX_IDLE_TICK_NANOS)
            : MIN_TICK_NANOS;
    long intervalNanos = Math.clamp(awakeCount * TICK_NANOS_PER_REPLICA, minNanos, MAX_TICK_NANOS);
    tickDeadlineNanos = nowNanos + intervalNanos;
    long flushIntervalNanos = flushes.getRegularIntervalNanos();
    if (flushIntervalNanos > MIN_TICK_NANOS / 2) {
      // Ticks lie midway between flushes, so that each flush has their heartbeats.
      long earliestNanos = Math.max(nowNanos, tickDeadlineNanos - flushIntervalNanos);
      tickDeadlineNanos = flushes.findRegularFlushNanos(earliestNanos) + flushIntervalNanos / 2;
    }
    return new Tick(tickDeadlineNanos - nowNanos, latenessNanos);
  }
}
