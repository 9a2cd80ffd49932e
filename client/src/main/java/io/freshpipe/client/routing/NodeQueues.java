package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.protocol.message.AppendRound;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Packs the batches of one class of writes into frames. A node gets at most one frame in each
 * linger. The frames that are due leave in one round, so that they share a wake-up.
 *
 * <p>A loaded node sets the linger: it gets one frame just before each {@link AppendRound}, unless
 * those are further apart than {@code maxLinger}.
 *
 * <p>Decisions linger only for a busy node that gets several of the client's records in that time.
 */
final class NodeQueues {
  // A longer linger is divided into rounds, so that a write to an idle node does not wait for it.
  private static final long ROUND_INTERVAL_NANOS = 2 * MILLISECOND;

  // Holds a busy client near 1,000 frames a second, until the linger reaches its limit.
  private static final long LINGER_PER_NODE_NANOS = MILLISECOND;
  private static final long MAX_UNPACED_LINGER_NANOS = 20 * MILLISECOND;

  // A smaller cluster has few producers, so each may send more frames (journal/live-path.md).
  private static final int FULL_LINGER_NODE_COUNT = 10;

  // A loaded node appends only once in each flush, so more frames than this only cost it wake-ups.
  private static final int FRAMES_PER_ROUND_TRIP = 3;
  private static final long MAX_ROUND_TRIP_SAMPLE_NANOS = 21 * MILLISECOND;
  // A partition with a batch in flight misses a frame, and then waits for the next. So where frames
  // are rare, one also waits for the first answer to its predecessor, up to this many lingers.
  private static final long MIN_SELF_CLOCKED_LINGER_NANOS = 10 * MILLISECOND;
  private static final int UNANSWERED_LINGER_FACTOR = 3;

  private static final int SUBMISSION_DELAY_PER_LINGER = 4;

  // Covers a late timer, and the variation of a frame's transit.
  private static final long APPEND_MARGIN_NANOS = 1_500_000;
  private static final int MARGINS_PER_APPEND_INTERVAL = 12;
  private static final long APPEND_ROUND_EXPIRY_NANOS = 100 * MILLISECOND;
  private static final int APPEND_ROUND_EXPIRY_COUNT = 3;

  private final CoreContext context;
  private final int targetNodeBytes;
  private final long maxLingerNanos;
  private final long maxDecisionLingerNanos;
  private final Map<Integer, NodeQueue> queuesByNode = new HashMap<>();
  private final Deque<NodeQueue> readyQueues = new ArrayDeque<>();
  private final Scheduler.Timer roundTimer;
  private long nextRoundAt = Scheduler.DISTANT_PAST;
  private long lingerNanos;
  private long smoothedRoundTripNanos;
  private long backlogLingerNanos;
  private long backlogEndsAt = Scheduler.DISTANT_PAST;

  /** The partitions that have a batch for one node. */
  final class NodeQueue {
    // When the node last acknowledged a batch that it leads.
    long acknowledgedAt = Scheduler.DISTANT_PAST;

    private final int nodeId;
    // An entry is void once its writer's nodeQueue has changed.
    private final Deque<PartitionWriter> readyWriters = new ArrayDeque<>();
    private long lastFlushedAt = Scheduler.DISTANT_PAST;
    private long lastAddedAt;
    private long meanArrivalGapNanos = MAX_ROUND_TRIP_SAMPLE_NANOS;
    private long inFlightBytes;
    private boolean isFrameUnanswered;
    private boolean isReady;
    private boolean hasFilledWindow;
    private boolean isUrgent;
    // When readyWriters last ceased to be empty.
    private long readySince;
    // A frame should leave a multiple of appendIntervalNanos after appendOrigin.
    private long appendOrigin;
    private long appendIntervalNanos;
    private long appendRoundExpiresAt = Scheduler.DISTANT_PAST;

    private NodeQueue(int nodeId) {
      this.nodeId = nodeId;
    }

    int getNodeId() {
      return nodeId;
    }

    void addWriter(PartitionWriter writer) {
      if (!equals(writer.nodeQueue)) {
        writer.nodeQueue = this;
        long now = context.scheduler().getNow();
        meanArrivalGapNanos +=
            (Math.min(now - lastAddedAt, MAX_ROUND_TRIP_SAMPLE_NANOS) - meanArrivalGapNanos) / 16;
        lastAddedAt = now;
        if (readyWriters.isEmpty()) {
          readySince = now;
        }
        // A full node is not flushed, so its void entries would accumulate.
        if (inFlightBytes < targetNodeBytes || !readyWriters.contains(writer)) {
          readyWriters.add(writer);
        }
        scheduleFlush();
      }
    }

    /** Sends the next frame without a linger. */
    void requestUrgentFrame() {
      if (!isUrgent) {
        isUrgent = true;
        scheduleFlush();
      }
    }

    void releaseBytes(int byteCount) {
      inFlightBytes -= byteCount;
      isFrameUnanswered = false;
      scheduleFlush();
    }

    /** Takes the acknowledgment's {@code round} for a batch that was sent at {@code sentAt}. */
    void recordAppendRound(long sentAt, @Nullable AppendRound round) {
      if (round == null || round.intervalNanos() < computeMinLingerNanos() || maxLingerNanos == 0) {
        return;
      }
      // A whole fraction of the interval keeps one frame just before each round.
      long divisor = (round.intervalNanos() + maxLingerNanos - 1) / maxLingerNanos;
      appendIntervalNanos = Math.max(1, round.intervalNanos() / Math.max(1, divisor));
      long marginNanos =
          Math.max(APPEND_MARGIN_NANOS, appendIntervalNanos / MARGINS_PER_APPEND_INTERVAL);
      appendOrigin = sentAt + round.waitNanos() - marginNanos;
      appendRoundExpiresAt =
          sentAt
              + Math.max(
                  APPEND_ROUND_EXPIRY_NANOS,
                  APPEND_ROUND_EXPIRY_COUNT * (long) round.intervalNanos());
    }

    /** Returns how long a batch may wait for its round, and then for its commit. */
    long computePacingDelayNanos() {
      return hasAppendRounds() ? appendIntervalNanos * 3 / 2 : 0;
    }

    private boolean hasAppendRounds() {
      // A backlog must not wait for a round each time that it has filled the window.
      return !hasFilledWindow && context.scheduler().getNow() < appendRoundExpiresAt;
    }

    /** Returns the time for the frame of a batch that has been ready since {@code readyAt}. */
    private long computeAlignedTime(long readyAt) {
      long earliest =
          Math.max(readyAt - APPEND_MARGIN_NANOS / 2, lastFlushedAt + appendIntervalNanos / 3);
      return earliest + Math.floorMod(appendOrigin - earliest, appendIntervalNanos);
    }

    /** An aligned frame leaves early, rather than after the next round of frames. */
    private boolean isDue(long now) {
      return isUrgent || computeDueTime() <= (hasAppendRounds() ? now + ROUND_INTERVAL_NANOS : now);
    }

    private void scheduleFlush() {
      if (!readyWriters.isEmpty() && inFlightBytes < targetNodeBytes) {
        if (!isReady) {
          isReady = true;
          readyQueues.add(this);
        }
        roundTimer.scheduleNoLaterThan(
            isUrgent ? context.scheduler().getNow() : Math.max(nextRoundAt, computeDueTime()));
      }
    }

    private long computeDueTime() {
      long dueTime = computeLingerEnd();
      return hasFilledWindow || lastFlushedAt >= backlogEndsAt
          ? dueTime
          : Math.max(dueTime, lastFlushedAt + backlogLingerNanos);
    }

    private long computeLingerEnd() {
      if (hasAppendRounds()) {
        return Math.min(computeAlignedTime(readySince), readySince + maxLingerNanos);
      }
      if (maxDecisionLingerNanos > 0) {
        return lastFlushedAt + computeDecisionLingerNanos();
      }
      boolean awaitsAnswer = isFrameUnanswered && lingerNanos >= MIN_SELF_CLOCKED_LINGER_NANOS;
      return lastFlushedAt
          + Math.min(maxLingerNanos, (awaitsAnswer ? UNANSWERED_LINGER_FACTOR : 1) * lingerNanos);
    }

    private long computeDecisionLingerNanos() {
      long nanos = Math.min(maxDecisionLingerNanos, smoothedRoundTripNanos / FRAMES_PER_ROUND_TRIP);
      return meanArrivalGapNanos < nanos && !context.pool().getEndpoint(nodeId).isIdle(lastAddedAt)
          ? nanos
          : 0;
    }

    private void flush(long now) {
      isUrgent = false;
      // Forming a batch can complete a call, whose callback may add a writer.
      while (!readyWriters.isEmpty() && inFlightBytes < targetNodeBytes) {
        PartitionWriter writer = readyWriters.remove();
        if (equals(writer.nodeQueue)) {
          writer.nodeQueue = null;
          lastFlushedAt = now;
          int byteCount = writer.sendBatch(this);
          inFlightBytes += byteCount;
          isFrameUnanswered |= byteCount > 0;
        }
      }
      hasFilledWindow = inFlightBytes >= targetNodeBytes;
    }
  }

  NodeQueues(CoreContext context, WriteRouter.Profile profile, Duration maxLinger) {
    this.context = context;
    targetNodeBytes = profile.targetNodeBytes();
    maxLingerNanos = profile.isDecision() ? 0 : maxLinger.toNanos();
    maxDecisionLingerNanos = profile.isDecision() ? maxLinger.toNanos() : 0;
    roundTimer = context.scheduler().createTimer(this::runRound);
  }

  NodeQueue getQueue(int nodeId) {
    return queuesByNode.computeIfAbsent(nodeId, NodeQueue::new);
  }

  /** Returns the instant before which no frame leaves. */
  long getNextRoundAt() {
    return nextRoundAt;
  }

  /**
   * Takes the time that a write waited for the client's event loop. A loop that is behind would
   * otherwise spend its time on as many frames as ever, and could not catch up.
   */
  void recordSubmissionDelay(long nanos) {
    backlogLingerNanos =
        nanos > MAX_UNPACED_LINGER_NANOS * SUBMISSION_DELAY_PER_LINGER
            ? Math.min(maxLingerNanos, nanos / SUBMISSION_DELAY_PER_LINGER)
            : 0;
    backlogEndsAt = context.scheduler().getNow() + backlogLingerNanos;
  }

  void recordRoundTrip(long nanos) {
    smoothedRoundTripNanos +=
        (Math.min(nanos, MAX_ROUND_TRIP_SAMPLE_NANOS) - smoothedRoundTripNanos) / 8;
  }

  private void runRound() {
    long now = context.scheduler().getNow();
    long minInterval = smoothedRoundTripNanos / FRAMES_PER_ROUND_TRIP;
    lingerNanos = Math.min(maxLingerNanos, Math.max(computeMinLingerNanos(), minInterval));
    nextRoundAt = now + Math.min(lingerNanos, Math.max(ROUND_INTERVAL_NANOS, minInterval));
    for (NodeQueue queue : List.copyOf(readyQueues)) {
      if (queue.isDue(now)) {
        queue.flush(now);
      }
    }
    alignNextRound(now);
    for (int count = readyQueues.size(); count > 0; count--) {
      NodeQueue queue = readyQueues.remove();
      queue.isReady = false;
      queue.scheduleFlush();
    }
  }

  /** Sets the next round to the first aligned frame, unless another node needs one earlier. */
  private void alignNextRound(long now) {
    long firstDueTime = Long.MAX_VALUE;
    for (NodeQueue queue : queuesByNode.values()) {
      if (queue.hasAppendRounds()) {
        firstDueTime = Math.min(firstDueTime, queue.computeAlignedTime(now + APPEND_MARGIN_NANOS));
      } else if (queue.isReady || now - queue.lastFlushedAt < APPEND_ROUND_EXPIRY_NANOS) {
        return;
      }
    }
    if (firstDueTime != Long.MAX_VALUE) {
      nextRoundAt =
          Math.min(firstDueTime, now + Math.min(maxLingerNanos, MAX_UNPACED_LINGER_NANOS));
    }
  }

  private long computeMinLingerNanos() {
    long nodeCount = context.routing().getTable().nodes().size();
    return Math.min(
        MAX_UNPACED_LINGER_NANOS,
        LINGER_PER_NODE_NANOS
            * Math.min(nodeCount, FULL_LINGER_NODE_COUNT)
            / FULL_LINGER_NODE_COUNT
            * nodeCount);
  }
}
