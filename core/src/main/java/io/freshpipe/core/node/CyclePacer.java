package io.freshpipe.core.node;

/**
 * Sets the deadlines of the event loop's ticks and flushes.
 *
 * <p>A flush writes one WAL batch, waits briefly for its sync, and then sends one frame to each
 * peer. A frame thus reports as durable the entries that it carries or answers, and a commit takes
 * one flush on the leader and one on a follower (journal/hundred-machines.md).
 */
final class CyclePacer {
  private static final long MILLISECOND = 1_000_000;
  private static final long MIN_TICK_NANOS = 10 * MILLISECOND;
  private static final long MAX_TICK_NANOS = 50 * MILLISECOND;
  private static final long TICK_NANOS_PER_REPLICA = 20_000;

  // Ticks are nearly all of an idle node's work (journal/shared-heartbeat.md).
  private static final long MIN_IDLE_TICK_NANOS = 25 * MILLISECOND;
  private static final long IDLE_TIMEOUT_NANOS = 5000 * MILLISECOND;

  // A message costs far more than an event, so the interval after a flush is proportional to its
  // frames.
  private static final long MAX_FRAME_INTERVAL_NANOS = 1_250_000;
  // A node of a small cluster has few peers and clients, so it can afford more flushes.
  private static final long FRAME_INTERVAL_NANOS_PER_OTHER_NODE = 200_000;
  private static final long MAX_FLUSH_INTERVAL_NANOS = 10 * MILLISECOND;
  // A flush costs about 0.5 ms of CPU time. A lightly loaded node spends that on latency. Between
  // these live records a second, its interval rises to a large cluster's
  // (journal/cost-of-a-flush.md).
  private static final long LIGHT_RECORD_RATE = 10_000;
  private static final long LOADED_RECORD_RATE = 20_000;
  private static final long LOADED_FLUSH_INTERVAL_NANOS = 5 * MILLISECOND;

  // Larger batches cost less for each record. This lengthens the interval further above 100,000
  // live
  // records a second (journal/live-path.md).
  private static final long FLUSH_INTERVAL_NANOS_PER_RECORD_RATE = 50;
  private static final long MAX_BUSY_FLUSH_INTERVAL_NANOS = 20 * MILLISECOND;
  private static final long MAX_SYNC_WAIT_NANOS = 4 * MILLISECOND;

  private long frameIntervalNanos = MAX_FRAME_INTERVAL_NANOS;
  private long tickDeadlineNanos;
  private long lastActivityNanos;
  private long flushAllowedNanos;
  private long flushStartNanos;
  private boolean isFlushing;

  /** A started tick: the time until the next, and how long after its deadline it started. */
  record Tick(long intervalNanos, long latenessNanos) {}

  CyclePacer(long nowNanos) {
    tickDeadlineNanos = nowNanos;
    lastActivityNanos = nowNanos;
  }

  void recordActivity() {
    lastActivityNanos = tickDeadlineNanos;
  }

  void setNodeCount(int nodeCount) {
    frameIntervalNanos =
        Math.min(MAX_FRAME_INTERVAL_NANOS, (nodeCount - 1) * FRAME_INTERVAL_NANOS_PER_OTHER_NODE);
  }

  boolean isTickDue(long nowNanos) {
    return nowNanos >= tickDeadlineNanos;
  }

  boolean canStartFlush(long nowNanos) {
    return !isFlushing && nowNanos >= flushAllowedNanos;
  }

  /**
   * Returns whether a started flush must send its frames now.
   *
   * @param pendingBatchCount the WAL batches that are not durable. More than one show a slow disk,
   *     for which the frames do not wait
   */
  boolean isSendDue(int pendingBatchCount, long nowNanos) {
    return isFlushing
        && (pendingBatchCount != 1 || nowNanos - flushStartNanos >= MAX_SYNC_WAIT_NANOS);
  }

  long getNextDeadlineNanos(boolean hasUnflushedWork) {
    if (isFlushing) {
      return Math.min(flushStartNanos + MAX_SYNC_WAIT_NANOS, tickDeadlineNanos);
    }
    return hasUnflushedWork ? Math.min(flushAllowedNanos, tickDeadlineNanos) : tickDeadlineNanos;
  }

  Tick startTick(int replicaCount, long nowNanos) {
    long latenessNanos = nowNanos - tickDeadlineNanos;
    long minNanos =
        nowNanos - lastActivityNanos > IDLE_TIMEOUT_NANOS ? MIN_IDLE_TICK_NANOS : MIN_TICK_NANOS;
    long intervalNanos =
        Math.clamp(replicaCount * TICK_NANOS_PER_REPLICA, minNanos, MAX_TICK_NANOS);
    tickDeadlineNanos = nowNanos + intervalNanos;
    return new Tick(intervalNanos, latenessNanos);
  }

  /** Returns the least time from one round of {@code frameCount} frames to the next. */
  long computeFrameIntervalNanos(int frameCount) {
    return Math.min(MAX_FLUSH_INTERVAL_NANOS, frameCount * frameIntervalNanos);
  }

  void startFlush(long nowNanos) {
    isFlushing = true;
    flushStartNanos = nowNanos;
  }

  void finishFlush(int frameCount, long liveRecordsPerSecond) {
    isFlushing = false;
    flushAllowedNanos =
        flushStartNanos
            + Math.max(
                computeFrameIntervalNanos(frameCount),
                computeLoadIntervalNanos(liveRecordsPerSecond));
  }

  private static long computeLoadIntervalNanos(long recordsPerSecond) {
    long loadedNanos =
        LOADED_FLUSH_INTERVAL_NANOS
            * (Math.min(recordsPerSecond, LOADED_RECORD_RATE) - LIGHT_RECORD_RATE)
            / (LOADED_RECORD_RATE - LIGHT_RECORD_RATE);
    return Math.clamp(
        recordsPerSecond * FLUSH_INTERVAL_NANOS_PER_RECORD_RATE,
        loadedNanos,
        MAX_BUSY_FLUSH_INTERVAL_NANOS);
  }
}
