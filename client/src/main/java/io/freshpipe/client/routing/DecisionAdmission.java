package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.protocol.message.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the records of decisions that wait for an overloaded leader, so that those within the
 * limit stay in time. A node that sheds a position has already spent most of a decision's cost, so
 * only the client can make the excess cheap. See journal/client-overload.md.
 *
 * <p>After a stall, each later request has a shorter round trip, and the queue drains by itself. So
 * a node has no limit until its late round trips grow, or stay late for long. The limit then
 * follows the round trips.
 */
final class DecisionAdmission {
  /** The target for a decision with {@code write}, unless its timeout is shorter. */
  private static final long MAX_DEADLINE_NANOS = 100 * MILLISECOND;

  /** A new limit is for a round trip of this share of the deadline. */
  private static final double INITIAL_SHARE = 0.4;

  /** These two settle where an eighth of the positions are slow. */
  private static final double DECREASE = 0.35;

  private static final double INCREASE = 0.05;

  /** After this time with no slow position, a limit rises faster, or ends. */
  private static final long CALM_NANOS = 300 * MILLISECOND;

  private static final double CALM_INCREASE = 0.15;

  /** Nodes that share CPUs can be overloaded at a low load, which only their queues show. */
  private static final int LONG_QUEUE_COUNT = 16;

  /** Some decisions always reach a node, since only their answers can raise its limit. */
  private static final double MIN_LIMIT = 0.1;

  /** A smaller growth of a round trip may be that of a flush. */
  private static final long MIN_GROWTH_NANOS = 25 * MILLISECOND;

  private static final long MIN_STANDING_NANOS = 300 * MILLISECOND;

  /** A limit ends this long after it last shed a decision. */
  private static final long LIMIT_LIFETIME_NANOS = SECOND / 2;

  /** If a limit has ended too early, the first late position in this time restores it. */
  private static final long RELAPSE_NANOS = SECOND;

  /** A partition's record goes to a silent leader this often, since its probes find a new one. */
  private static final long TRIAL_INTERVAL_NANOS = 300 * MILLISECOND;

  /** One of three leaders sheds at most a third. Beyond that, reads would displace decisions. */
  private static final double MAX_LOCAL_SHED_SHARE = 0.36;

  private static final int SHED_SAMPLE_COUNT = 128;

  private final ConnectionPool pool;
  private final ZoneDistances distances;
  private final Map<Integer, Long> nextTrialsByPartition = new HashMap<>();
  private final NodeTable<NodeLimit> limitsByNode = new NodeTable<>(nodeId -> new NodeLimit());

  private double shedShare;

  private static final class NodeLimit {
    // The records of running decisions, and the unanswered positions of ended ones.
    int pendingCount;
    int expiredCount;
    final RecentMinimum roundTrips = new RecentMinimum(MIN_STANDING_NANOS / 2);
    // The latest consecutive late positions.
    boolean isLate;
    long firstLateSentAt;
    long firstLateAnsweredAt;
    int lateCount;
    double limit;
    long startedAt;
    long decreasedAt;
    long endsAt = Scheduler.DISTANT_PAST;
    long refusedAt = Scheduler.DISTANT_PAST;

    int getQueueLength() {
      return pendingCount + expiredCount;
    }

    void startLimit(double newLimit, long now) {
      limit = newLimit;
      isLate = false;
      startedAt = now;
      decreasedAt = now;
      endsAt = now + LIMIT_LIFETIME_NANOS;
    }

    /** A round trip has as many positions as the limit, so it changes that by the step's share. */
    void adjustLimit(boolean isSlow, long now) {
      if (isSlow) {
        decreasedAt = now;
        limit = Math.max(MIN_LIMIT, limit - DECREASE * Math.min(1, limit));
      } else if (limit < 2 * getQueueLength() + 2) {
        limit += (now - decreasedAt > CALM_NANOS ? CALM_INCREASE : INCREASE) * Math.min(1, limit);
      }
    }

    /** Returns whether the queue has grown or stood since the first late position. */
    boolean isQueueLasting(long sentAt, long timeoutNanos, long now) {
      long sendGapNanos = sentAt - firstLateSentAt;
      long growthNanos = now - firstLateAnsweredAt - sendGapNanos;
      return (sendGapNanos >= MIN_GROWTH_NANOS / 2
              && growthNanos >= Math.max(MIN_GROWTH_NANOS, timeoutNanos / 8))
          || sentAt - firstLateAnsweredAt >= Math.max(MIN_STANDING_NANOS, timeoutNanos / 2);
    }
  }

  DecisionAdmission(ConnectionPool pool, ZoneDistances distances) {
    this.distances = distances;
    this.pool = pool;
  }

  int getQueueLength(int nodeId) {
    return getLimit(nodeId).getQueueLength();
  }

  void recordDecision(boolean isShed) {
    shedShare += ((isShed ? 1 : 0) - shedShare) / SHED_SAMPLE_COUNT;
  }

  /** Returns whether most decisions are admitted. */
  boolean isOverloadLocal() {
    return shedShare < MAX_LOCAL_SHED_SHARE;
  }

  /** Returns whether a node gets no extra requests, and no events of shed decisions. */
  boolean isLimited(int nodeId, long now) {
    return now < getLimit(nodeId).endsAt || isSilent(nodeId);
  }

  boolean isMajorityUnlimited(List<Integer> nodeIds, long now) {
    return nodeIds.stream().filter(nodeId -> !isLimited(nodeId, now)).count() > nodeIds.size() / 2;
  }

  /** Returns whether decisions and their retries would only pile up, as at a paused node. */
  private boolean isSilent(int nodeId) {
    if (getLimit(nodeId).expiredCount < LONG_QUEUE_COUNT) {
      return false;
    }
    // With no connection nothing piles up, and a follower may forward the writes.
    Endpoint endpoint = pool.getEndpoint(nodeId);
    return endpoint.isConnected() && endpoint.getUnansweredNanos() > MAX_DEADLINE_NANOS;
  }

  /**
   * Returns whether a leader can take a decision's record. The fraction of a limit admits the
   * lowest ranks, so a client with few decisions for each node sheds some too.
   */
  boolean tryAdmitRecord(int nodeId, int partition, int rank, long now) {
    NodeLimit node = getLimit(nodeId);
    if (isSilent(nodeId)) {
      boolean isDue = now >= nextTrialsByPartition.getOrDefault(partition, now);
      if (isDue) {
        nextTrialsByPartition.put(partition, now + TRIAL_INTERVAL_NANOS);
      }
      return isDue;
    }
    if (now < node.endsAt
        && node.getQueueLength() + (double) rank / Request.Read.RANK_COUNT >= node.limit) {
      node.refusedAt = now;
      return false;
    }
    return true;
  }

  /** Adds {@code count}, which is 1 or -1, to the pending records of each leader. */
  void addPendingRecords(int[] leaderIds, int count) {
    for (int nodeId : leaderIds) {
      getLimit(nodeId).pendingCount += count;
    }
  }

  /** Adds {@code count}, which is 1 or -1, to a node's unanswered positions of ended decisions. */
  void addExpiredPositions(int nodeId, int count) {
    getLimit(nodeId).expiredCount += count;
  }

  /**
   * Records the response to a position that was sent with its write. A distant node or a slow disk
   * is late too, so a limit needs a saturated node, a shed position or a long queue.
   */
  void recordPosition(int nodeId, boolean isShed, long sentAt, long timeoutNanos, long now) {
    NodeLimit node = getLimit(nodeId);
    node.roundTrips.addSample(now - sentAt, now);
    long distanceNanos = estimateDistanceNanos(nodeId, node.roundTrips.getValue());
    long deadlineNanos = Math.min(MAX_DEADLINE_NANOS, timeoutNanos - distanceNanos);
    long waitNanos = now - sentAt - distanceNanos;
    long roundTripNanos = isShed ? Math.max(waitNanos, deadlineNanos) : waitNanos;
    boolean isLate = roundTripNanos >= deadlineNanos;
    boolean isCongested =
        isShed
            || node.getQueueLength() * (waitNanos + 1) >= LONG_QUEUE_COUNT * (now - sentAt + 1)
            || pool.getEndpoint(nodeId).isSaturated(now);
    if (now < node.endsAt) {
      if (sentAt >= node.startedAt) {
        node.adjustLimit(roundTripNanos > deadlineNanos * 3 / 4, now);
      }
      if (!isCongested && node.limit < LONG_QUEUE_COUNT && now - node.decreasedAt > CALM_NANOS) {
        node.endsAt = now;
      } else if (isCongested || !isLate) {
        node.endsAt = Math.max(node.endsAt, node.refusedAt + LIMIT_LIFETIME_NANOS);
      }
    } else if (!isLate) {
      node.isLate = false;
    } else if (isCongested && now < node.endsAt + RELAPSE_NANOS) {
      node.startLimit(node.limit, now);
    } else if (!node.isLate) {
      node.isLate = true;
      node.lateCount = 0;
      node.firstLateSentAt = sentAt;
      node.firstLateAnsweredAt = now;
    } else if (isCongested && node.isQueueLasting(sentAt, timeoutNanos, now)) {
      // Little's law gives the queue length for a round trip at the node's present rate.
      double rate = (node.lateCount + 1.0) / Math.max(1, now - node.firstLateAnsweredAt);
      node.startLimit(Math.max(1, rate * (distanceNanos + INITIAL_SHARE * deadlineNanos)), now);
    } else {
      node.lateCount++;
    }
  }

  /**
   * Returns the part of a round trip that no limit can shorten. If even the shortest is as long as
   * that to the farthest region, the position's request or its commit crosses that link.
   */
  private long estimateDistanceNanos(int nodeId, long minRoundTripNanos) {
    long maxNanos = distances.getMaxDistanceNanos();
    return minRoundTripNanos < maxNanos
        ? 0
        : Math.min(minRoundTripNanos, maxNanos + distances.getDistanceNanos(nodeId));
  }

  private NodeLimit getLimit(int nodeId) {
    return limitsByNode.get(nodeId);
  }
}
