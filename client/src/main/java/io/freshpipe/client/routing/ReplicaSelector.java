package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.client.Limits;
import io.freshpipe.protocol.message.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Records how nodes and replicas answered, and ranks them. A penalty is the context age, in
 * nanoseconds, that a replica is expected to add; it is 0 for a healthy one. Observations expire,
 * so that a recovered replica is used again.
 */
final class ReplicaSelector {
  /** Clients' preference for a recent contact has this resolution. */
  private static final long GAP_STEP_NANOS = 45 * MILLISECOND;

  /** The load at which a node's pacing holds it while it has spare capacity. */
  private static final int PACED_LOAD_PERCENT = 80;

  private static final long LOAD_STEP_NANOS = MILLISECOND;
  private static final long LATE_MARGIN_NANOS = 40 * MILLISECOND;
  private static final long LATE_PENALTY_NANOS = 2 * SECOND;
  private static final long LATENCY_LIFETIME_NANOS = SECOND;
  private static final long NODE_LAG_LIFETIME_NANOS = 250 * MILLISECOND;
  private static final long REPLICA_LAG_LIFETIME_NANOS = 2 * SECOND;
  private static final long FAILURE_PENALTY_NANOS = 10 * SECOND;

  /** Shorter reorderings also arise among the shards of a node with spare capacity. */
  private static final long MAX_REORDERING_NANOS = 50 * MILLISECOND;

  private static final long MAX_SHEDDING_LEVEL = 1 << 20;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final long SHEDDING_STEP = MAX_SHEDDING_LEVEL / 8;

  /** Coprime to the rank count. */
  private static final int RANK_STEP = 13;

  private final CoreContext context;
  private final ColdReplicas coldReplicas;
  private final RandomGenerator random;
  private final int preferredNodeId;
  private final @Nullable String zone;
  private final NodeTable<NodeHealth> nodes = new NodeTable<>(this::createHealth);

  private final RoundTrips sessionRoundTrips = new RoundTrips(MILLISECOND);
  private final RoundTrips positionRoundTrips = new RoundTrips(MILLISECOND);
  private final RoundTrips latestRoundTrips = new RoundTrips(10 * MILLISECOND);
  private int lastRank;

  private record Observation(long nanos, long expiresAt) {
    static final Observation NONE = new Observation(0, 0);

    long getNanosAt(long now) {
      return now < expiresAt ? nanos : 0;
    }
  }

  /** A moving average that decays while unobserved, so that its node is tried again. */
  private static final class DecayingAverage {
    final long decayNanos;
    long value;
    long updatedAt;

    DecayingAverage(long decayNanos) {
      this.decayNanos = decayNanos;
    }

    long getValue(long now) {
      return value * Math.max(0, decayNanos - (now - updatedAt)) / decayNanos;
    }

    void addSample(long sample, long now) {
      long average = getValue(now);
      value = average + (sample - average) / 64;
      updatedAt = now;
    }
  }

  private static final class NodeHealth {
    // Fixed for each client, so that a session stays on one replica and rarely finds it behind,
    // while different clients spread over all replicas.
    final long rank;
    final Map<Integer, Observation> lagByPartition = new HashMap<>();
    // The send time of the oldest overtaken read since the node last answered one.
    long unansweredSince = Long.MAX_VALUE;
    Observation latency = Observation.NONE;
    // The excess over the median of all nodes.
    final DecayingAverage roundTrip = new DecayingAverage(10 * SECOND);
    // Rises toward MAX_SHEDDING_LEVEL with each overdue read that the node let later ones pass.
    final DecayingAverage sheddingLevel = new DecayingAverage(2 * SECOND);
    long newestAnsweredSentAt = Scheduler.DISTANT_PAST;
    // Its value at sampledAt, and the one at least MAX_REORDERING_NANOS earlier.
    long sampledSentAt = Scheduler.DISTANT_PAST;
    long passedSentAt = Scheduler.DISTANT_PAST;
    long sampledAt;
    Observation lag = Observation.NONE;
    // No entry of lagByPartition expires later.
    long partitionLagEndsAt;
    // For the attempts that are sent at countedAt: how many the node can serve, and its order.
    long countedAt;
    int keyCount;
    long order;

    NodeHealth(long rank) {
      this.rank = rank;
    }

    void recordAnswer(long sentAt, long now) {
      newestAnsweredSentAt = Math.max(newestAnsweredSentAt, sentAt);
      if (now - sampledAt > MAX_REORDERING_NANOS) {
        passedSentAt = sampledSentAt;
        sampledSentAt = newestAnsweredSentAt;
        sampledAt = now;
      }
    }
  }

  ReplicaSelector(
      CoreContext context, RandomGenerator random, int preferredNodeId, @Nullable String zone) {
    this.zone = zone;
    this.context = context;
    coldReplicas = new ColdReplicas(context);
    this.random = random;
    this.preferredNodeId = preferredNodeId;
  }

  ColdReplicas getColdReplicas() {
    return coldReplicas;
  }

  long getHedgeDelay(boolean isLatest) {
    return (isLatest ? latestRoundTrips : sessionRoundTrips).getHedgeDelay();
  }

  /** Returns the times from an event's acknowledgment to the first answer for its position. */
  RoundTrips getPositionRoundTrips() {
    return positionRoundTrips;
  }

  long getOverdueDelay(boolean isLatest) {
    return (isLatest ? latestRoundTrips : sessionRoundTrips).getOverdueDelay();
  }

  /** Cycles through the ranks, so that an overload affects all clients and keys alike. */
  int drawDecisionRank() {
    lastRank = (lastRank + RANK_STEP) % Request.Read.RANK_COUNT;
    return lastRank;
  }

  /**
   * Returns the bound that a replica recently had for {@code partition}, or 0 if it did not lag.
   */
  long getPartitionLagNanos(int nodeId, int partition, long now) {
    NodeHealth health = getHealth(nodeId);
    return now < health.partitionLagEndsAt
        ? health.lagByPartition.getOrDefault(partition, Observation.NONE).getNanosAt(now)
        : 0;
  }

  long assessPenalty(int nodeId, int partition, long now) {
    NodeHealth health = getHealth(nodeId);
    return context.pool().getEndpoint(nodeId).assessPenalty(now)
        + Math.max(
            health.latency.getNanosAt(now),
            computeLatencyPenalty(now - Math.min(now, health.unansweredSince)))
        + health.lag.getNanosAt(now)
        + getPartitionLagNanos(nodeId, partition, now);
  }

  /** A distance counts as a slow answer does, so a far replica is worse than one that lags. */
  long assessPenaltyWithDistance(int nodeId, int partition, long now) {
    return assessPenalty(nodeId, partition, now)
        + computeLatencyPenalty(context.remoteClocks().getDistances().getDistanceNanos(nodeId));
  }

  /**
   * Returns whether requests queue at a node for so long that a hedge there would gain little. One
   * budget for all nodes would otherwise let the hedges of a busy key keep its nodes overloaded.
   */
  private boolean isBacklogged(int nodeId, long waitedNanos, long now) {
    Endpoint endpoint = context.pool().getEndpoint(nodeId);
    long roundTripNanos = context.remoteClocks().getClock(nodeId).estimateRoundTripNanos(now);
    long overdueNanos = sessionRoundTrips.getOverdueDelay();
    // A node's load takes half a second to show an overload.
    return endpoint.isSaturated(now)
        ? roundTripNanos > Math.min(overdueNanos, waitedNanos / 4)
        : Math.min(roundTripNanos, endpoint.getOldestRequestNanos(now)) > 3 * overdueNanos;
  }

  /** Returns the best of {@code candidates} for a hedge, which may be none. */
  List<Integer> selectHedgeTargets(
      List<Integer> candidates, int partition, long waitedNanos, long now) {
    return selectHealthiest(
        candidates.stream().filter(nodeId -> !isBacklogged(nodeId, waitedNanos, now)).toList(),
        partition,
        now);
  }

  boolean areAllSaturated(List<Integer> nodeIds, long now) {
    return nodeIds.stream().allMatch(id -> context.pool().getEndpoint(id).isSaturated(now));
  }

  /** Returns the first of {@code nodeIds} that is not avoided for its load, or else the first. */
  int selectLeastLoaded(List<Integer> nodeIds, long now) {
    return nodeIds.stream()
        .filter(id -> !isAvoidedForLoad(id, now))
        .findFirst()
        .orElse(nodeIds.get(0));
  }

  private boolean areAllHealthy(List<Integer> nodeIds, int partition, long now) {
    for (int i = 0; i < nodeIds.size(); i++) {
      if (assessPenalty(nodeIds.get(i), partition, now) > 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the candidates with the lowest sum of penalty and distance. */
  List<Integer> selectHealthiest(List<Integer> candidates, int partition, long now) {
    ZoneDistances distances = context.remoteClocks().getDistances();
    if (distances.getMaxDistanceNanos() == 0 && areAllHealthy(candidates, partition, now)) {
      return candidates;
    }
    List<Integer> healthiest = new ArrayList<>(candidates.size());
    long lowestPenalty = Long.MAX_VALUE;
    for (Integer nodeId : candidates) {
      long penalty = assessPenaltyWithDistance(nodeId, partition, now);
      if (penalty < lowestPenalty) {
        lowestPenalty = penalty;
        healthiest.clear();
      }
      if (penalty == lowestPenalty) {
        healthiest.add(nodeId);
      }
    }
    return healthiest;
  }

  /** Counts the keys that each node can serve. It precedes {@link #selectBest} for any of them. */
  void countCandidates(List<Integer> candidates, ClockReadings readings) {
    for (int i = 0; i < candidates.size(); i++) {
      NodeHealth health = getHealth(candidates.get(i));
      if (health.countedAt != readings.getSentAt()) {
        health.countedAt = readings.getSentAt();
        health.keyCount = 0;
        health.order = -1;
      }
      health.keyCount++;
    }
  }

  int selectBest(List<Integer> candidates, ClockReadings readings, long now) {
    int bestId = 0;
    long bestOrder = Long.MAX_VALUE;
    for (int i = 0; i < candidates.size(); i++) {
      int nodeId = candidates.get(i);
      NodeHealth health = getHealth(nodeId);
      if (health.order < 0) {
        health.order = computeOrder(nodeId, health, readings, now);
      }
      if (health.order < bestOrder) {
        bestId = nodeId;
        bestOrder = health.order;
      }
    }
    return bestId;
  }

  /**
   * Orders nodes by preference: the preferred node, then the client's zone, then the least loaded,
   * then by how many keys each can serve. Nodes that shed reads come last, and in random order,
   * since all clients would otherwise overload the same one.
   */
  private long computeOrder(int nodeId, NodeHealth health, ClockReadings readings, long now) {
    boolean isRemote = zone != null && !zone.equals(context.routing().findZone(nodeId));
    // Small differences are ignored, so that clients do not all move to one node.
    long delayStepNanos = Math.max(LOAD_STEP_NANOS, sessionRoundTrips.getMedian() / 2);
    long order = drawSheddingScore(health, readings.getSentAt(), now);
    order = appendField(order, nodeId == preferredNodeId ? 0 : 1, 1);
    order = appendField(order, isRemote ? 1 : 0, 1);
    order = appendField(order, isAvoidedForLoad(nodeId, now) ? 1 : 0, 1);
    order = appendField(order, health.roundTrip.getValue(now) / delayStepNanos, 6);
    order = appendField(order, Limits.MAX_READS_PER_DECISION - health.keyCount, 10);
    order = appendField(order, readings.estimateGapNanos(nodeId) / GAP_STEP_NANOS, 5);
    return appendField(order, (health.rank >> 33) + (1L << 30), 31);
  }

  /** Adds a less significant criterion, which is clamped to {@code bitCount} bits. */
  private static long appendField(long order, long value, int bitCount) {
    return (order << bitCount) | Math.max(0, Math.min((1L << bitCount) - 1, value));
  }

  /**
   * Each client has its own threshold for each node, so the share of the clients that avoid a node
   * grows with its load, and they do not all move at once.
   */
  private boolean isAvoidedForLoad(int nodeId, long now) {
    return context.admission().isLimited(nodeId, now)
        || context.pool().getEndpoint(nodeId).getLoadPercent(now)
            > PACED_LOAD_PERCENT + Math.floorMod(getHealth(nodeId).rank, 100 - PACED_LOAD_PERCENT);
  }

  /** Returns a pseudorandom fraction of the node's shedding level, in steps. */
  private static long drawSheddingScore(NodeHealth health, long seed, long now) {
    long randomByte = (seed * ((health.rank ^ GOLDEN_RATIO) | 1)) >>> 56;
    return health.sheddingLevel.getValue(now) * randomByte / 256 / SHEDDING_STEP;
  }

  /**
   * Records an overdue read. Returns whether {@code nodeId} sheds reads, and has answered a later
   * one.
   */
  boolean tryRecordShedRead(int nodeId, long sentAt, long now) {
    NodeHealth health = getHealth(nodeId);
    if (health.passedSentAt > sentAt) {
      health.sheddingLevel.addSample(MAX_SHEDDING_LEVEL, now);
    }
    return health.newestAnsweredSentAt > sentAt
        && health.sheddingLevel.getValue(now) > SHEDDING_STEP;
  }

  /** Records the round trip of a key's first answer. Slower answers say nothing about the norm. */
  void recordRoundTrip(boolean isLatest, long nanos) {
    (isLatest ? latestRoundTrips : sessionRoundTrips).addSample(nanos);
  }

  /** Records that a node took at least {@code nanos}, and that another node was faster. */
  void recordSlowNode(int nodeId, long sentAt, long nanos, long now) {
    NodeHealth health = getHealth(nodeId);
    long penalty = computeLatencyPenalty(nanos);
    // A shorter wait is jitter, which counts only in the average.
    if (nanos > sessionRoundTrips.getOverdueDelay()
        && !tryRecordShedRead(nodeId, sentAt, now)
        && penalty >= health.latency.getNanosAt(now)) {
      // After a short stall, clients return soon. The node's peers could not take all its reads.
      health.latency = new Observation(penalty, now + Math.min(LATENCY_LIFETIME_NANOS, 4 * nanos));
    }
  }

  /**
   * Records that another node answered a read first, which {@code nodeId} got at {@code sentAt}.
   */
  void recordOvertakenRead(int nodeId, long sentAt, long now) {
    recordSlowNode(nodeId, sentAt, now - sentAt, now);
    NodeHealth health = getHealth(nodeId);
    health.unansweredSince = Math.min(health.unansweredSince, sentAt);
  }

  /** Records the round trip of any session read, whose excess over the median shows the load. */
  void recordNodeRoundTrip(int nodeId, long sentAt, long nanos, long now) {
    NodeHealth health = getHealth(nodeId);
    health.recordAnswer(sentAt, now);
    sessionRoundTrips.recordAttempt(nanos);
    health.roundTrip.addSample(
        Math.min(LATE_MARGIN_NANOS, nanos - sessionRoundTrips.getMedian()), now);
  }

  void recordResponse(int nodeId) {
    getHealth(nodeId).unansweredSince = Long.MAX_VALUE;
  }

  void recordBound(int nodeId, int partition, long boundNanos, long now) {
    NodeHealth health = getHealth(nodeId);
    long thresholdNanos = context.remoteClocks().getLagThresholdNanos();
    if (boundNanos > thresholdNanos) {
      long penalty = Math.min(boundNanos, FAILURE_PENALTY_NANOS);
      health.partitionLagEndsAt = now + REPLICA_LAG_LIFETIME_NANOS;
      health.lagByPartition.put(
          partition, new Observation(penalty, now + REPLICA_LAG_LIFETIME_NANOS));
      // The cause is often the whole node, so its other partitions get a small, short penalty.
      health.lag = new Observation(thresholdNanos / 4, now + NODE_LAG_LIFETIME_NANOS);
    } else if (now < health.partitionLagEndsAt) {
      health.lagByPartition.remove(partition);
    }
  }

  void recordFailure(int nodeId, int partition, long now) {
    recordBound(nodeId, partition, FAILURE_PENALTY_NANOS, now);
  }

  /** A lagging answer is fresh, while a late one may miss the caller's deadline. */
  private long computeLatencyPenalty(long nanos) {
    return nanos > sessionRoundTrips.getMedian() + LATE_MARGIN_NANOS
        ? LATE_PENALTY_NANOS + nanos
        : nanos;
  }

  private NodeHealth getHealth(int nodeId) {
    return nodes.get(nodeId);
  }

  private NodeHealth createHealth(int nodeId) {
    return new NodeHealth(nodeId == preferredNodeId ? Long.MIN_VALUE : random.nextLong());
  }
}
