package io.freshpipe.core.node;

import io.freshpipe.protocol.message.AppendRound;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard flushes, by its {@link PacingInterval}.
 *
 * <p>A flush writes one WAL batch, waits briefly for its sync, and then sends one frame to each
 * peer. A frame thus reports as durable the entries that it carries or answers, and a commit takes
 * one flush on the leader and one on a follower (journal/hundred-machines.md). Only a decision's
 * entry may leave unsynced (journal/decision-chain.md).
 *
 * <p>A paced shard has three <i>regular</i> flushes in each interval, at the same cluster times as
 * its peers. Producers aim their frames at one of them, the <i>round</i>. The next flush answers
 * the other leaders, and the third renews the watermarks. A write that misses the round is appended
 * in the next regular flush. A decision's write gets an <i>urgent</i> flush between them.
 */
final class FlushPacer {
  static final int FLUSHES_PER_INTERVAL = 3;

  private static final long MILLISECOND = 1_000_000;
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  // A message costs far more than an event, so the time after a flush grows with its frames.
  private static final long MAX_FRAME_INTERVAL_NANOS = 1_250_000;

  // A node of a small cluster has few peers and clients, so it can afford more flushes.
  private static final long FRAME_INTERVAL_NANOS_PER_OTHER_NODE = 200_000;

  /** A decision waits for two urgent flushes in turn, within its 100 ms. */
  static final long MAX_URGENT_INTERVAL_NANOS = 10 * MILLISECOND;

  private static final int URGENT_FLUSHES_PER_INTERVAL = 6;

  private static final long MAX_UNPACED_INTERVAL_NANOS = 2 * MILLISECOND;
  private static final long MIN_SYNC_WAIT_NANOS = 4 * MILLISECOND;

  /** Longer rounds start at three different times, by node, which divides the producers' bursts. */
  private static final long MAX_COMMON_ROUND_NANOS = 24 * MILLISECOND;

  /** Consecutive nodes, which are in different zones, start their urgent flushes in turn. */
  private static final int PHASE_COUNT = 3;

  private final int nodeId;
  private long frameIntervalNanos = MAX_FRAME_INTERVAL_NANOS;
  private long intervalNanos;
  private long clusterOffsetMillis;
  private long loadIntervalNanos;
  private long backlogNanos;

  // The regular flush for the work that waits.
  private long regularDeadlineNanos = NO_DEADLINE;
  private boolean hasUrgentWork;
  private boolean hasUnpacedWork;

  // The running or last flush.
  private boolean isFlushing;
  private long flushStartNanos;
  private boolean isUrgent;
  private boolean awaitsSync;
  private long periodNanos;

  // The earliest start of the next flush, and of the next urgent one.
  private long allowedNanos;
  private long urgentAllowedNanos;

  FlushPacer(int nodeId) {
    this.nodeId = nodeId;
  }

  void setNodeCount(int nodeCount) {
    frameIntervalNanos =
        Math.min(MAX_FRAME_INTERVAL_NANOS, (nodeCount - 1) * FRAME_INTERVAL_NANOS_PER_OTHER_NODE);
  }

  /** {@code clusterOffsetMillis} is cluster time minus the monotonic time. */
  void setInterval(long intervalNanos, long clusterOffsetMillis) {
    this.intervalNanos = intervalNanos;
    this.clusterOffsetMillis = clusterOffsetMillis;
  }

  /**
   * Takes the interval that the loop's load alone would give. A high record rate keeps the shard's
   * own shorter, for the sake of the watermarks, but that is no reason for more urgent flushes.
   */
  void setLoadInterval(long loadIntervalNanos) {
    this.loadIntervalNanos = loadIntervalNanos;
  }

  /**
   * Takes how late the loop's last tick was. Flushes overtake that backlog, so they would keep
   * their rate however little CPU time is left. Fewer of them cost a decision less than its wait.
   */
  void setBacklog(long backlogNanos) {
    this.backlogNanos = backlogNanos;
  }

  /** Returns the time between two regular flushes, or 0 if the shard is not paced. */
  long getRegularIntervalNanos() {
    return intervalNanos / FLUSHES_PER_INTERVAL;
  }

  /** Returns the first regular flush after {@code nanos}, or that if the shard is not paced. */
  long findRegularFlushNanos(long nanos) {
    return intervalNanos == 0 ? nanos : nanos + computeWaitNanos(nanos, getRegularIntervalNanos());
  }

  /** Returns the first round after {@code nanos}, or null if the shard is not paced. */
  @Nullable AppendRound findAppendRound(long nanos) {
    if (intervalNanos == 0) {
      return null;
    }
    long phaseNanos =
        intervalNanos > MAX_COMMON_ROUND_NANOS ? nodeId * getRegularIntervalNanos() : 0;
    return new AppendRound(
        (int) computeWaitNanos(nanos + phaseNanos, intervalNanos), (int) intervalNanos);
  }

  /** Asks for a flush within a sixth of the interval, for a decision's write. */
  void requestUrgentFlush() {
    hasUrgentWork = true;
  }

  /** Asks for a flush within 2 ms whatever the interval, for an election or a large batch. */
  void requestUnpacedFlush() {
    hasUnpacedWork = true;
  }

  /**
   * Returns when the running flush must send its frames, or else when the next one starts, or
   * {@link Long#MAX_VALUE} if none is needed.
   */
  long updateDeadline(boolean hasUnflushedWork, long nowNanos) {
    if (isFlushing) {
      return computeSendDeadlineNanos();
    }
    if (!hasUnflushedWork) {
      regularDeadlineNanos = NO_DEADLINE;
      return NO_DEADLINE;
    }
    if (regularDeadlineNanos == NO_DEADLINE) {
      regularDeadlineNanos = findRegularFlushNanos(nowNanos);
    }
    long deadlineNanos = Math.max(allowedNanos, regularDeadlineNanos);
    if (hasUrgentWork) {
      deadlineNanos = Math.min(deadlineNanos, urgentAllowedNanos);
    }
    if (hasUnpacedWork) {
      deadlineNanos =
          Math.min(
              deadlineNanos, Math.min(allowedNanos, flushStartNanos + MAX_UNPACED_INTERVAL_NANOS));
    }
    return deadlineNanos;
  }

  boolean isFlushing() {
    return isFlushing;
  }

  boolean isRegularFlushDue(long nowNanos) {
    return nowNanos >= regularDeadlineNanos;
  }

  /** Returns whether the flush is a regular one, which appends all staged writes. */
  boolean startFlush(long nowNanos) {
    flushStartNanos = nowNanos;
    isFlushing = true;
    isUrgent = hasUrgentWork;
    awaitsSync = true;
    hasUrgentWork = false;
    hasUnpacedWork = false;
    boolean isRegular = isRegularFlushDue(nowNanos);
    regularDeadlineNanos = isRegular ? NO_DEADLINE : regularDeadlineNanos;
    return isRegular;
  }

  /** Lets the running flush send its frames at once, since no urgent reply needs its sync. */
  void skipSyncWait() {
    awaitsSync = false;
  }

  /**
   * Returns whether a started flush must send its frames now.
   *
   * @param pendingBatchCount the WAL batches that are not durable. More than one show a slow disk,
   *     for which the frames do not wait
   */
  boolean isSendDue(int pendingBatchCount, long nowNanos) {
    return isFlushing && (pendingBatchCount != 1 || nowNanos >= computeSendDeadlineNanos());
  }

  void finishFlush(int frameCount) {
    periodNanos = computePeriodNanos(frameCount);
    allowedNanos = flushStartNanos + periodNanos;
    if (isUrgent && periodNanos > 0) {
      // A follower that flushed with its leader would hold each entry for most of a period.
      long earliestNanos = flushStartNanos + periodNanos / 2;
      long phaseNanos = nodeId * periodNanos / PHASE_COUNT;
      allowedNanos = earliestNanos + computeWaitNanos(earliestNanos + phaseNanos, periodNanos);
    }
    urgentAllowedNanos = isUrgent ? allowedNanos : urgentAllowedNanos;
    isFlushing = false;
  }

  /** Returns the least time from one round of {@code count} frames to the next. */
  long computeFrameIntervalNanos(int count) {
    return Math.min(MAX_URGENT_INTERVAL_NANOS, count * frameIntervalNanos);
  }

  /** Returns the time from the running flush to the next. A backlog counts as an interval. */
  private long computePeriodNanos(int frameCount) {
    long pacedNanos = isUrgent ? Math.max(intervalNanos, loadIntervalNanos) : intervalNanos;
    long nanos =
        Math.max(
            Math.min(pacedNanos / URGENT_FLUSHES_PER_INTERVAL, MAX_URGENT_INTERVAL_NANOS),
            Math.min(backlogNanos / URGENT_FLUSHES_PER_INTERVAL, 2 * MAX_URGENT_INTERVAL_NANOS));
    return Math.max(nanos, computeFrameIntervalNanos(frameCount));
  }

  /**
   * Frames that miss their sync cost further frames, or a commit another two flushes. With a
   * decision's write they wait for one period, and a write that arrives meanwhile joins them.
   */
  private long computeSendDeadlineNanos() {
    long waitNanos = hasUrgentWork || isUrgent ? periodNanos : getRegularIntervalNanos() / 2;
    return flushStartNanos + (awaitsSync ? Math.max(MIN_SYNC_WAIT_NANOS, waitNanos) : 0);
  }

  /** Returns the time from {@code nanos} to the next multiple of a period in cluster time. */
  private long computeWaitNanos(long nanos, long periodNanos) {
    return periodNanos - Math.floorMod(nanos + clusterOffsetMillis * MILLISECOND, periodNanos);
  }
}
