package io.freshpipe.core.node;

import io.freshpipe.core.consensus.raft.RaftGroup;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Selects the replicas of each tick, without visiting the others. One that waits for something gets
 * every tick, an idle one a tick every 1 to 4 s, and any other a tick every 50 ms.
 */
final class ReplicaTimers {
  private static final long MIN_HOUSEKEEPING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_HOUSEKEEPING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long HOUSEKEEPING_NANOS_PER_REPLICA = TimeUnit.MICROSECONDS.toNanos(200);
  private static final int PACING_INTERVALS_PER_HOUSEKEEPING = 5;

  private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_NANOS_PER_REPLICA = TimeUnit.MILLISECONDS.toNanos(2);

  // Both are indexed by partition.
  private final BitSet duePartitions = new BitSet();
  private final BitSet idlePartitions = new BitSet();
  private int[] partitions = {};
  private final Rotation quiescentTicks = new Rotation();
  private final Rotation idleTicks = new Rotation();
  private final Rotation housekeeping = new Rotation();

  /** Visits every partition once in a period, and at least one in each tick. */
  private final class Rotation {
    private int index;

    void takeTurns(long elapsedNanos, long periodNanos, boolean selectsIdle, IntConsumer action) {
      for (long count =
              Math.min(
                  partitions.length, Math.ceilDiv(partitions.length * elapsedNanos, periodNanos));
          count > 0;
          count--) {
        index = (index + 1) % partitions.length;
        if (isIdle(partitions[index]) == selectsIdle) {
          action.accept(partitions[index]);
        }
      }
    }
  }

  void addPartition(int partition) {
    partitions = Arrays.copyOf(partitions, partitions.length + 1);
    partitions[partitions.length - 1] = partition;
    requestTick(partition);
  }

  void removePartition(int partition) {
    partitions = Arrays.stream(partitions).filter(each -> each != partition).toArray();
    duePartitions.clear(partition);
    idlePartitions.clear(partition);
  }

  void requestTick(int partition) {
    duePartitions.set(partition);
    idlePartitions.clear(partition);
  }

  void setIdle(int partition, boolean isIdle) {
    idlePartitions.set(partition, isIdle);
  }

  boolean isIdle(int partition) {
    return idlePartitions.get(partition);
  }

  void wakeAll() {
    idlePartitions.clear();
  }

  void requestAllTicks() {
    Arrays.stream(partitions).forEach(this::requestTick);
  }

  int countAwakePartitions() {
    return partitions.length - idlePartitions.cardinality();
  }

  /**
   * Passes on the partitions that are due, {@code elapsedNanos} after the previous call. Returns
   * the number of ticks.
   */
  int takeDuePartitions(
      long elapsedNanos,
      long pacingIntervalNanos,
      IntConsumer onTickDue,
      IntConsumer onHousekeepingDue) {
    quiescentTicks.takeTurns(
        elapsedNanos, RaftGroup.QUIESCENT_TICK_NANOS, false, duePartitions::set);
    idleTicks.takeTurns(
        elapsedNanos,
        Math.clamp(
            partitions.length * IDLE_NANOS_PER_REPLICA, MIN_IDLE_NANOS, RaftGroup.IDLE_TICK_NANOS),
        true,
        onHousekeepingDue.andThen(duePartitions::set));
    housekeeping.takeTurns(
        elapsedNanos,
        Math.clamp(
            Math.max(
                partitions.length * HOUSEKEEPING_NANOS_PER_REPLICA,
                PACING_INTERVALS_PER_HOUSEKEEPING * pacingIntervalNanos),
            MIN_HOUSEKEEPING_NANOS,
            MAX_HOUSEKEEPING_NANOS),
        false,
        onHousekeepingDue);
    for (int next = duePartitions.nextSetBit(0);
        next >= 0;
        next = duePartitions.nextSetBit(next + 1)) {
      onTickDue.accept(next);
    }
    int dueCount = duePartitions.cardinality();
    duePartitions.clear();
    return dueCount;
  }
}
