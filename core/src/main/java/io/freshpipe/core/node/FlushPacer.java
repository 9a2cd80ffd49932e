package io.freshpipe.core.node;

import io.freshpipe.protocol.message.AppendRound;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard flushes (journal/cost-of-a-flush.md).
 *
 * <p>A flush writes one WAL batch, waits briefly for its sync, and then sends one frame to each
 * peer. A frame thus reports as durable the entries that it carries or answers, and a commit takes
 * one flush on the leader and one on a follower (journal/hundred-machines.md).
 *
 * <p>Regular flushes set the watermarks' age. A staged write is not yet accepted, so it holds back
 * no watermark, and under load waits for the next <i>round</i>. All nodes start those at the same
 * cluster time, so that one more flush answers all leaders (journal/append-rounds.md). A decision's
 * write gets an <i>urgent</i> flush.
 */
final class FlushPacer {
  private static final long MILLISECOND = 1_000_000;

  // A message costs far more than an event, so the interval after a flush grows with its frames.
  private static final long MAX_FRAME_INTERVAL_NANOS = 1_250_000;

  // A node of a small cluster has few peers and clients, so it can afford more flushes.
  private static final long FRAME_INTERVAL_NANOS_PER_OTHER_NODE = 200_000;
  private static final long MAX_FLUSH_INTERVAL_NANOS = 10 * MILLISECOND;

  // A flush costs about 0.5 ms of CPU time. A lightly loaded node spends that on latency. Between
  // these live records a second, its intervals rise to the loaded ones.
  private static final long LIGHT_RECORD_RATE = 10_000;
  private static final long LOADED_RECORD_RATE = 20_000;
  private static final long LOADED_REGULAR_INTERVAL_NANOS = 5 * MILLISECOND;
  private static final long LOADED_URGENT_INTERVAL_NANOS = 2 * MILLISECOND;

  // Each is a multiple of the shorter ones, so that nodes with different loads share rounds.
  private static final int LONG_ROUND_NANOS = 12_000_000;
  private static final int SHORT_ROUND_NANOS = LONG_ROUND_NANOS / 2;
  private static final long LONG_ROUND_RECORD_RATE = 18_000;
  private static final long SHORT_ROUND_RECORD_RATE = 14_000;

  /** After this part of a round, the other leaders have synced and sent their entries. */
  private static final long REPLY_DELAY_NANOS = 3 * MILLISECOND;

  private static final long MAX_SYNC_WAIT_NANOS = 4 * MILLISECOND;

  private long frameIntervalNanos = MAX_FRAME_INTERVAL_NANOS;
  private long clusterOffsetNanos;
  // 0 if every flush appends.
  private int roundNanos;
  private long appendAllowedNanos;
  private long regularAllowedNanos;
  private long urgentAllowedNanos;
  private long flushStartNanos;
  private boolean hasUrgentWork;

  // The running flush.
  private boolean isFlushing;
  private boolean appendsAllWrites;
  private boolean isUrgent;

  void setNodeCount(int nodeCount) {
    frameIntervalNanos =
        Math.min(MAX_FRAME_INTERVAL_NANOS, (nodeCount - 1) * FRAME_INTERVAL_NANOS_PER_OTHER_NODE);
  }

  /** Takes cluster time minus the monotonic time. */
  void setClusterOffsetMillis(long offsetMillis) {
    clusterOffsetNanos = Math.floorMod(offsetMillis, LONG_ROUND_NANOS / MILLISECOND) * MILLISECOND;
  }

  /** Returns the first round after {@code nanos}, or null if every flush appends. */
  @Nullable AppendRound findAppendRound(long nanos) {
    return roundNanos == 0
        ? null
        : new AppendRound(
            roundNanos - Math.floorMod(nanos + clusterOffsetNanos, roundNanos), roundNanos);
  }

  void requestUrgentFlush() {
    hasUrgentWork = true;
  }

  boolean canStartFlush(long nowNanos) {
    return !isFlushing && nowNanos >= getStartDeadlineNanos();
  }

  /** Returns whether the flush appends all staged writes. */
  boolean startFlush(long nowNanos) {
    flushStartNanos = nowNanos;
    isFlushing = true;
    appendsAllWrites = nowNanos >= appendAllowedNanos;
    isUrgent = hasUrgentWork;
    hasUrgentWork = false;
    return appendsAllWrites;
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

  void finishFlush(int frameCount, long nodeRecordsPerSecond) {
    double load =
        Math.min(
            1,
            (double) (nodeRecordsPerSecond - LIGHT_RECORD_RATE)
                / (LOADED_RECORD_RATE - LIGHT_RECORD_RATE));
    long minNanos = computeFrameIntervalNanos(frameCount);
    regularAllowedNanos =
        flushStartNanos + Math.max(minNanos, (long) (load * LOADED_REGULAR_INTERVAL_NANOS));
    roundNanos = selectRoundNanos(nodeRecordsPerSecond);
    AppendRound round = findAppendRound(flushStartNanos);
    if (appendsAllWrites) {
      appendAllowedNanos = flushStartNanos + (round == null ? 0 : round.waitNanos());
    }
    // Urgent flushes are frequent, and a node with many peers cannot afford two in each round.
    if (round != null && !isUrgent && 2 * minNanos <= roundNanos) {
      alignNextFlush(minNanos);
    }
    if (isUrgent) {
      urgentAllowedNanos =
          flushStartNanos + Math.max(minNanos, (long) (load * LOADED_URGENT_INTERVAL_NANOS));
    }
    isFlushing = false;
  }

  /** Returns {@link Long#MAX_VALUE} if no flush is needed. */
  long getDeadlineNanos(boolean hasUnflushedWork) {
    if (isFlushing) {
      return flushStartNanos + MAX_SYNC_WAIT_NANOS;
    }
    return hasUnflushedWork ? getStartDeadlineNanos() : Long.MAX_VALUE;
  }

  /** Returns the least time from one round of {@code frameCount} frames to the next. */
  long computeFrameIntervalNanos(int frameCount) {
    return Math.min(MAX_FLUSH_INTERVAL_NANOS, frameCount * frameIntervalNanos);
  }

  private static int selectRoundNanos(long recordsPerSecond) {
    if (recordsPerSecond < SHORT_ROUND_RECORD_RATE) {
      return 0;
    }
    return recordsPerSecond < LONG_ROUND_RECORD_RATE ? SHORT_ROUND_NANOS : LONG_ROUND_NANOS;
  }

  /** Moves the next regular flush to the replies of this round, or to the start of the next. */
  private void alignNextFlush(long minIntervalNanos) {
    long earliestNanos = flushStartNanos + minIntervalNanos;
    if (appendsAllWrites) {
      regularAllowedNanos = Math.max(earliestNanos, flushStartNanos + REPLY_DELAY_NANOS);
    }
    if (regularAllowedNanos + Math.max(MILLISECOND, minIntervalNanos) > appendAllowedNanos) {
      regularAllowedNanos = Math.max(earliestNanos, appendAllowedNanos);
    }
  }

  private long getStartDeadlineNanos() {
    return hasUrgentWork ? urgentAllowedNanos : regularAllowedNanos;
  }
}
