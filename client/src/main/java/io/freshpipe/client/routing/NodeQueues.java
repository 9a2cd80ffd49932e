package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Packs the batches of one class of writes into frames. A node gets at most one frame in each
 * linger. The frames that are due leave in one round, so that they share a wake-up.
 */
final class NodeQueues {
  // A longer linger is divided into rounds, so that a write to an idle node does not wait for it.
  private static final long ROUND_INTERVAL_NANOS = 2 * MILLISECOND;

  // Holds a busy client near 1,000 frames a second, until the linger reaches its limit.
  private static final long LINGER_PER_NODE_NANOS = MILLISECOND;

  // A smaller cluster has few producers, so each may send more frames (journal/live-path.md).
  private static final int FULL_LINGER_NODE_COUNT = 10;

  // A loaded node appends only once in each flush, so more frames than this only cost it wake-ups.
  private static final int FRAMES_PER_ROUND_TRIP = 3;
  private static final long MAX_ROUND_TRIP_SAMPLE_NANOS = 21 * MILLISECOND;
  // A partition with a batch in flight misses a frame, and then waits for the next. So where frames
  // are rare, one also waits for the first answer to its predecessor, up to this many lingers.
  private static final long MIN_SELF_CLOCKED_LINGER_NANOS = 10 * MILLISECOND;
  private static final int UNANSWERED_LINGER_FACTOR = 3;

  private final CoreContext context;
  private final int targetNodeBytes;
  private final long maxLingerNanos;
  private final Map<Integer, NodeQueue> queuesByNode = new HashMap<>();
  private final Deque<NodeQueue> readyQueues = new ArrayDeque<>();
  private final Scheduler.Timer roundTimer;
  private long nextRoundAt = Scheduler.DISTANT_PAST;
  private long lingerNanos;
  private long smoothedRoundTripNanos;

  /** The partitions that have a batch for one node. */
  final class NodeQueue {
    // When the node last acknowledged a batch that it leads.
    long acknowledgedAt = Scheduler.DISTANT_PAST;

    private final int nodeId;
    // An entry is void once its writer's nodeQueue has changed.
    private final Deque<PartitionWriter> readyWriters = new ArrayDeque<>();
    private long lastFlushedAt = Scheduler.DISTANT_PAST;
    private long inFlightBytes;
    private boolean isFrameUnanswered;
    private boolean isReady;

    private NodeQueue(int nodeId) {
      this.nodeId = nodeId;
    }

    int getNodeId() {
      return nodeId;
    }

    void addWriter(PartitionWriter writer) {
      if (!equals(writer.nodeQueue)) {
        writer.nodeQueue = this;
        // A full node is not flushed, so its void entries would accumulate.
        if (inFlightBytes < targetNodeBytes || !readyWriters.contains(writer)) {
          readyWriters.add(writer);
        }
        scheduleFlush();
      }
    }

    void releaseBytes(int byteCount) {
      inFlightBytes -= byteCount;
      isFrameUnanswered = false;
      scheduleFlush();
    }

    private void scheduleFlush() {
      if (!readyWriters.isEmpty() && inFlightBytes < targetNodeBytes) {
        if (!isReady) {
          isReady = true;
          readyQueues.add(this);
        }
        roundTimer.scheduleNoLaterThan(Math.max(nextRoundAt, computeDueTime()));
      }
    }

    private long computeDueTime() {
      boolean awaitsAnswer = isFrameUnanswered && lingerNanos >= MIN_SELF_CLOCKED_LINGER_NANOS;
      return lastFlushedAt + (awaitsAnswer ? UNANSWERED_LINGER_FACTOR : 1) * lingerNanos;
    }

    private void flush(long now) {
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
    }
  }

  NodeQueues(CoreContext context, int targetNodeBytes, Duration maxLinger) {
    this.context = context;
    this.targetNodeBytes = targetNodeBytes;
    maxLingerNanos = maxLinger.toNanos();
    roundTimer = context.scheduler().createTimer(this::runRound);
  }

  NodeQueue getQueue(int nodeId) {
    return queuesByNode.computeIfAbsent(nodeId, NodeQueue::new);
  }

  /** Returns the instant before which no frame leaves. */
  long getNextRoundAt() {
    return nextRoundAt;
  }

  void recordRoundTrip(long nanos) {
    smoothedRoundTripNanos +=
        (Math.min(nanos, MAX_ROUND_TRIP_SAMPLE_NANOS) - smoothedRoundTripNanos) / 8;
  }

  private void runRound() {
    long now = context.scheduler().getNow();
    long nodeCount = context.routing().getTable().nodes().size();
    long lingerPerNode =
        LINGER_PER_NODE_NANOS
            * Math.min(nodeCount, FULL_LINGER_NODE_COUNT)
            / FULL_LINGER_NODE_COUNT;
    long minInterval = smoothedRoundTripNanos / FRAMES_PER_ROUND_TRIP;
    lingerNanos = Math.min(maxLingerNanos, Math.max(lingerPerNode * nodeCount, minInterval));
    nextRoundAt = now + Math.min(lingerNanos, Math.max(ROUND_INTERVAL_NANOS, minInterval));
    for (int count = readyQueues.size(); count > 0; count--) {
      NodeQueue queue = readyQueues.remove();
      queue.isReady = false;
      if (queue.computeDueTime() <= now) {
        queue.flush(now);
      }
      queue.scheduleFlush();
    }
  }
}
