package io.freshpipe.core.transport;

import io.freshpipe.core.raft.FrameStamp;
import io.freshpipe.core.runtime.NodeClock;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * The median of this node's wall clock and its peers', so that one wrong clock changes no answer
 * and deletes nothing. Each clock is kept as an offset from the local monotonic clock, so a peer
 * that is down still counts in the median.
 */
public final class ClusterClock {
  private static final long MAX_SAMPLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final long SAMPLE_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long AGREEMENT_MILLIS = 1000;
  private static final int MIN_PEER_COUNT = 2;

  private final NodeClock clock;
  private final Map<Integer, Sample> samples = new TreeMap<>();
  private long offsetMillis;
  private long upperOffsetMillis;
  private long ownErrorMillis;
  private boolean isTrusted;

  /**
   * A peer's clock, as limits on its offset.
   *
   * @param upperOffsetMillis the lowest upper limit since {@code upperSinceNanos}
   */
  private record Sample(
      long offsetMillis, long receivedNanos, long upperOffsetMillis, long upperSinceNanos) {}

  ClusterClock(NodeClock clock) {
    this.clock = clock;
    offsetMillis = clock.getWallMillis() - getMonotonicMillis();
    upperOffsetMillis = offsetMillis;
  }

  public long getTimeMillis() {
    return getMonotonicMillis() + offsetMillis;
  }

  /**
   * Returns the time to use for an age that must not be understated. Peers' samples are old by
   * their transit time, so {@link #getTimeMillis} lags even if all clocks are right. This is the
   * median of upper limits instead, which is not behind unless two clocks are.
   */
  public long getUpperTimeMillis() {
    return getMonotonicMillis() + upperOffsetMillis;
  }

  /** Returns whether enough clocks are known that one wrong clock cannot set the time. */
  public boolean isTrusted() {
    return isTrusted;
  }

  /** Returns how far the local wall clock is ahead of cluster time. */
  public long getOwnErrorMillis() {
    return ownErrorMillis;
  }

  /** Returns whether too few peers have a recent sample to outvote one wrong clock. */
  boolean needsSamples() {
    long nowNanos = clock.getMonotonicNanos();
    return samples.values().stream()
            .filter(sample -> nowNanos - sample.receivedNanos() < SAMPLE_REFRESH_NANOS)
            .limit(MIN_PEER_COUNT)
            .count()
        < MIN_PEER_COUNT;
  }

  void addSample(FrameStamp stamp, long peerWallMillis) {
    Sample previous = samples.get(stamp.senderId());
    // The frame was built after the echoed reading, which bounds how long it was in transit.
    if (previous == null || stamp.receivedNanos() - stamp.echoNanos() < MAX_SAMPLE_DELAY_NANOS) {
      long lowerMillis = peerWallMillis - TimeUnit.NANOSECONDS.toMillis(stamp.receivedNanos());
      long upperMillis = peerWallMillis - TimeUnit.NANOSECONDS.toMillis(stamp.echoNanos());
      long upperSinceNanos = stamp.receivedNanos();
      if (previous != null
          && previous.upperOffsetMillis() < upperMillis
          && stamp.receivedNanos() - previous.upperSinceNanos() < SAMPLE_REFRESH_NANOS) {
        upperMillis = Math.max(lowerMillis, previous.upperOffsetMillis());
        upperSinceNanos = previous.upperSinceNanos();
      }
      samples.put(
          stamp.senderId(),
          new Sample(lowerMillis, stamp.receivedNanos(), upperMillis, upperSinceNanos));
    }
    if (previous == null && !isTrusted) {
      updateMedian();
    }
  }

  void updateMedian() {
    long nowNanos = clock.getMonotonicNanos();
    Iterator<Sample> iterator = samples.values().iterator();
    while (samples.size() > MIN_PEER_COUNT && iterator.hasNext()) {
      if (nowNanos - iterator.next().receivedNanos() > SAMPLE_LIFETIME_NANOS) {
        iterator.remove();
      }
    }
    long ownOffsetMillis = clock.getWallMillis() - getMonotonicMillis();
    long[] offsets = sortOffsets(ownOffsetMillis, Sample::offsetMillis);
    if (samples.size() >= MIN_PEER_COUNT
        || (samples.size() == 1 && offsets[1] - offsets[0] < AGREEMENT_MILLIS)) {
      offsetMillis = offsets[offsets.length / 2];
      upperOffsetMillis =
          sortOffsets(ownOffsetMillis, Sample::upperOffsetMillis)[offsets.length / 2];
      isTrusted = true;
    }
    ownErrorMillis = ownOffsetMillis - offsetMillis;
  }

  private long[] sortOffsets(long ownOffsetMillis, ToLongFunction<Sample> offsetGetter) {
    long[] offsets = new long[samples.size() + 1];
    int offsetCount = 0;
    offsets[offsetCount++] = ownOffsetMillis;
    for (Sample sample : samples.values()) {
      offsets[offsetCount++] = offsetGetter.applyAsLong(sample);
    }
    Arrays.sort(offsets);
    return offsets;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
