package io.freshpipe.core.consensus.raft;

import java.util.concurrent.TimeUnit;

/**
 * How many more leaderships a shard can take from slow peers, and how fast it gives up its own
 * under overload. See journal/leadership-under-load.md.
 */
final class LeadershipCapacity {
  /** Pacing has its longest interval from 70% on, so above this it can lower the load no more. */
  private static final int SATURATED_PERCENT = 80;

  /** Smaller differences between two loops are noise, or would be reversed by a few transfers. */
  private static final int MIN_DIFFERENCE_PERCENT = 20;

  /** A shorter saturation is a burst, or the end of a stall. */
  private static final long MIN_SATURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Keeps a busy partition from moving back and forth. */
  private static final long SHEDDING_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long SLOW_LOOKUP_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An overloaded shard would give up all leaderships in this time, unless it recovers first. */
  private static final long SHEDDING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A busy loop's load varies by 20 points from second to second. */
  private static final double SMOOTHING_NANOS = 4e9;

  private static final int REPLICAS_PER_GROUP = 3;

  /** Each survivor of three nodes must lead half of its replicas anyway. */
  static final double BALANCED_SHARE = 0.5;

  private double leaderShare = BALANCED_SHARE;
  private int replicaCount;
  private int leaderCount;
  private int loadPercent;
  private double meanLoadPercent;
  private long previousTickNanos;
  private boolean isStalling;
  private long unsaturatedNanos;
  // Until then, slow lookups or the shard's own transfers show that it has no spare capacity.
  private long exhaustionEndNanos = Long.MIN_VALUE;
  private long nextSheddingNanos = Long.MIN_VALUE;

  /** Takes the fraction of its replicas that the shard may lead for slow peers. */
  void setLeaderShare(double share) {
    leaderShare = share;
  }

  void addReplicas(int delta) {
    replicaCount += delta;
  }

  void addLeaders(int delta) {
    leaderCount += delta;
  }

  /** Takes the share of time in which the event loop is not asleep. */
  void setLoopLoad(double load) {
    loadPercent = (int) Math.round(100 * load);
  }

  /** Returns the load that peers see. A rise counts at once, and a fall only if it lasts. */
  int getLoadPercent() {
    return Math.max(loadPercent, (int) Math.round(meanLoadPercent));
  }

  /** Returns the load that this shard compares with a peer's. A rise counts only if it lasts. */
  int getSustainedPercent() {
    return Math.min(loadPercent, (int) Math.round(meanLoadPercent));
  }

  void onTick(boolean isStalling, long nowNanos) {
    this.isStalling = isStalling;
    meanLoadPercent -=
        (loadPercent - meanLoadPercent)
            * Math.expm1((previousTickNanos - nowNanos) / SMOOTHING_NANOS);
    previousTickNanos = nowNanos;
    unsaturatedNanos = isSaturated() ? unsaturatedNanos : nowNanos;
  }

  /** Returns whether the loop has long been saturated, and a peer's is far less busy. */
  boolean isBusierThan(int peerLoadPercent, long nowNanos) {
    return isSaturated()
        && nowNanos - unsaturatedNanos > MIN_SATURATION_NANOS
        && peerLoadPercent < getSustainedPercent() - MIN_DIFFERENCE_PERCENT;
  }

  /** Returns whether a peer is near saturation, and far busier than this shard. */
  boolean isLessBusyThan(int peerLoadPercent) {
    return peerLoadPercent > SATURATED_PERCENT - MIN_DIFFERENCE_PERCENT
        && peerLoadPercent > getSustainedPercent() + MIN_DIFFERENCE_PERCENT;
  }

  boolean isSaturated() {
    return isSaturated(loadPercent);
  }

  static boolean isSaturated(int loadPercent) {
    return loadPercent > SATURATED_PERCENT;
  }

  /** Like {@link #isBusierThan}, but a brief saturation counts. */
  boolean isSaturatedBeside(int peerLoadPercent) {
    return isSaturated(getLoadPercent())
        && peerLoadPercent < getLoadPercent() - MIN_DIFFERENCE_PERCENT;
  }

  private boolean isShortOfCpu() {
    return isSaturated(getLoadPercent()) || isStalling;
  }

  void recordSlowLookup(long nowNanos) {
    exhaustionEndNanos = Math.max(exhaustionEndNanos, nowNanos + SLOW_LOOKUP_RETENTION_NANOS);
  }

  int computeSpareCount(long nowNanos) {
    return isShortOfCpu() || nowNanos < exhaustionEndNanos
        ? 0
        : Math.max(0, (int) Math.ceil(leaderShare * replicaCount) - leaderCount);
  }

  boolean allowsShedding(long nowNanos) {
    return nowNanos >= nextSheddingNanos;
  }

  void recordShedding(long nowNanos) {
    exhaustionEndNanos = nowNanos + SHEDDING_RETENTION_NANOS;
    nextSheddingNanos = nowNanos + SHEDDING_NANOS / Math.ceilDiv(replicaCount, REPLICAS_PER_GROUP);
  }
}
