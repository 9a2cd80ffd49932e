package io.freshpipe.core.consensus.raft;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Measures the time in which an event loop was due but had no CPU, as when a hypervisor or a quota
 * stops the machine, and compares it with the peers'. See journal/stalling-machines.md.
 */
public final class StallDetector {
  private static final long BUCKET_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int BUCKET_COUNT = 20;
  private static final long WINDOW_MILLIS = TimeUnit.SECONDS.toMillis(BUCKET_COUNT);

  /** The scheduler delays a loop this long whenever other threads have its CPUs. */
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Moving all leaderships away and back delays writes about as much as this stall time. */
  private static final int MIN_EXCESS_MILLIS = 200;

  private static final int PEER_RATIO = 3;

  /** A loop that runs for a third of the time shares busy CPUs, which is a matter of its load. */
  private static final int MAX_SHARED_SLOWDOWN = 3;

  // For each second of the window: the sum of its stalls, and the longest.
  private final long[] totalNanos = new long[BUCKET_COUNT];
  private final long[] longestNanos = new long[BUCKET_COUNT];
  private long bucketNumber;
  private long previousCpuNanos;
  private volatile int stallMillis;
  private int repeatedStallMillis;
  private boolean isStalling;

  /**
   * Records a tick that started {@code latenessNanos} after its deadline. The loop's own work and
   * its waits for a CPU in between do not count, since they would follow the leaderships to the
   * next node.
   *
   * @param cpuNanos the loop's total CPU time
   */
  void recordTick(long latenessNanos, long cpuNanos, long nowNanos) {
    long stallNanos =
        latenessNanos - MAX_SHARED_SLOWDOWN * (cpuNanos - previousCpuNanos) - TOLERANCE_NANOS;
    previousCpuNanos = cpuNanos;
    long currentNumber = nowNanos / BUCKET_NANOS;
    if (stallNanos <= 0 && currentNumber == bucketNumber) {
      return;
    }
    for (long number = Math.max(bucketNumber, currentNumber - BUCKET_COUNT) + 1;
        number <= currentNumber;
        number++) {
      totalNanos[(int) (number % BUCKET_COUNT)] = 0;
      longestNanos[(int) (number % BUCKET_COUNT)] = 0;
    }
    bucketNumber = currentNumber;
    int index = (int) (currentNumber % BUCKET_COUNT);
    totalNanos[index] += Math.max(0, stallNanos);
    longestNanos[index] = Math.max(longestNanos[index], stallNanos);
    long sumNanos = Arrays.stream(totalNanos).sum();
    stallMillis = convertToMillis(sumNanos);
    // One stall, however long, predicts no other.
    repeatedStallMillis = convertToMillis(sumNanos - Arrays.stream(longestNanos).max().orElse(0));
  }

  /** Updates {@link #isStalling}, whose threshold is halved while it holds. */
  void compareWithPeers(IntSupplier medianPeerStallMillis) {
    int ownMillis = isStalling ? 2 * repeatedStallMillis : repeatedStallMillis;
    isStalling =
        ownMillis > MIN_EXCESS_MILLIS
            && ownMillis > MIN_EXCESS_MILLIS + PEER_RATIO * medianPeerStallMillis.getAsInt();
  }

  /** Returns whether the loop stalls repeatedly, and far more than that of a typical peer. */
  boolean isStalling() {
    return isStalling;
  }

  /** Returns whether the loop {@link #isStalling}, also in comparison with one peer. */
  boolean stallsMoreThan(int peerStallMillis) {
    return isStalling && repeatedStallMillis > PEER_RATIO * peerStallMillis;
  }

  /** Returns the sum of the stalls of the last 20 s. */
  int getStallMillis() {
    return stallMillis;
  }

  /** Returns the share of the last 20 s that stalls took. Any thread may call this. */
  public double getStallRatio() {
    return (double) stallMillis / WINDOW_MILLIS;
  }

  private static int convertToMillis(long nanos) {
    return (int) Math.min(WINDOW_MILLIS, TimeUnit.NANOSECONDS.toMillis(nanos));
  }
}
