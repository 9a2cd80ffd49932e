package io.freshpipe.core.transport;

import io.freshpipe.core.freshness.Watermark;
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
 *
 * <p>A frame gives only limits on its sender's clock, since its transit time is unknown. A peer
 * counts as agreeing with the local clock as far as its limits allow. So if the local clock and one
 * of two peers' are right, no delay changes the time.
 */
public final class ClusterClock {
  private static final long MAX_SAMPLE_DELAY_MILLIS = 500;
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

  /** Limits on the offset of a peer's clock, as known at {@code receivedNanos}. */
  private record Sample(double lowerMillis, double upperMillis, long receivedNanos) {
    /** Narrows these limits by earlier ones, unless they conflict because a clock was stepped. */
    Sample intersectWith(Sample earlier) {
      double driftMillis = (receivedNanos - earlier.receivedNanos) / 1e6 / Watermark.DRIFT_DIVISOR;
      double lower = Math.max(lowerMillis, earlier.lowerMillis - driftMillis);
      double upper = Math.min(upperMillis, earlier.upperMillis + driftMillis);
      return lower <= upper ? new Sample(lower, upper, receivedNanos) : this;
    }

    long clampOffset(long offsetMillis) {
      // A first sample is accepted with any echo, so its upper limit can be far ahead.
      double limitMillis = Math.min(upperMillis, lowerMillis + MAX_SAMPLE_DELAY_MILLIS);
      return Math.round(Math.max(lowerMillis, Math.min((double) offsetMillis, limitMillis)));
    }
  }

  ClusterClock(NodeClock clock) {
    this.clock = clock;
    offsetMillis = clock.getWallMillis() - getMonotonicMillis();
    upperOffsetMillis = offsetMillis;
  }

  public long getTimeMillis() {
    return getMonotonicMillis() + offsetMillis;
  }

  /**
   * Returns the time to use for an age that must not be understated. It is the median of upper
   * limits, which is not behind unless two clocks are.
   */
  public long getUpperTimeMillis() {
    return getMonotonicMillis() + upperOffsetMillis;
  }

  /** Returns the upper time, unless a stalled link makes that too imprecise to store. */
  public long getMaxPlausibleTimeMillis() {
    return getMonotonicMillis() + Math.min(upperOffsetMillis, offsetMillis + AGREEMENT_MILLIS);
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
    Sample sample =
        new Sample(
            (double) (peerWallMillis - TimeUnit.NANOSECONDS.toMillis(stamp.receivedNanos())),
            (double) (peerWallMillis - TimeUnit.NANOSECONDS.toMillis(stamp.echoNanos())),
            stamp.receivedNanos());
    if (previous == null) {
      samples.put(stamp.senderId(), sample);
    } else if (sample.upperMillis() - sample.lowerMillis() < MAX_SAMPLE_DELAY_MILLIS) {
      samples.put(stamp.senderId(), sample.intersectWith(previous));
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
    long[] offsets = sortOffsets(ownOffsetMillis, sample -> sample.clampOffset(ownOffsetMillis));
    if (samples.size() >= MIN_PEER_COUNT
        || (samples.size() == 1 && offsets[1] - offsets[0] < AGREEMENT_MILLIS)) {
      offsetMillis = offsets[offsets.length / 2];
      upperOffsetMillis =
          sortOffsets(ownOffsetMillis, sample -> (long) Math.ceil(sample.upperMillis()))[
              offsets.length / 2];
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
