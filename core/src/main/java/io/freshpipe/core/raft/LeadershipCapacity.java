package io.freshpipe.core.raft;

import java.util.concurrent.TimeUnit;

/**
 * How many more leaderships a shard can take from slow peers, and how fast it gives up its own
 * under overload. See journal/leadership-under-load.md.
 */
final class LeadershipCapacity {
  /** Pacing holds a loop's load below this for as long as it can. */
  private static final double SATURATED_LOAD = 0.9;

  private static final long SLOW_LOOKUP_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An overloaded shard would give up all leaderships in this time, unless it recovers first. */
  private static final long SHEDDING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int REPLICAS_PER_GROUP = 3;

  private int replicaCount;
  private int leaderCount;
  private boolean isSaturated;
  private long slowLookupExpiryNanos = Long.MIN_VALUE;
  private long nextSheddingNanos = Long.MIN_VALUE;

  void addReplicas(int delta) {
    replicaCount += delta;
  }

  void addLeaders(int delta) {
    leaderCount += delta;
  }

  /** Takes the share of time in which the event loop is not asleep. */
  void setLoopLoad(double load) {
    isSaturated = load > SATURATED_LOAD;
  }

  boolean isSaturated() {
    return isSaturated;
  }

  void recordSlowLookup(long nowNanos) {
    slowLookupExpiryNanos = nowNanos + SLOW_LOOKUP_RETENTION_NANOS;
  }

  /** The limit is half of the replicas, which each survivor of three nodes must lead anyway. */
  int computeSpareCount(long nowNanos) {
    return isSaturated || nowNanos < slowLookupExpiryNanos
        ? 0
        : Math.max(0, Math.ceilDiv(replicaCount, 2) - leaderCount);
  }

  boolean allowsShedding(long nowNanos) {
    return nowNanos >= nextSheddingNanos;
  }

  void recordShedding(long nowNanos) {
    nextSheddingNanos = nowNanos + SHEDDING_NANOS / Math.ceilDiv(replicaCount, REPLICAS_PER_GROUP);
  }
}
