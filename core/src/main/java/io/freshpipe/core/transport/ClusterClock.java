package io.freshpipe.core.transport;

import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.FrameStamp;
import io.freshpipe.core.runtime.NodeClock;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The time of a strict majority of a fixed set of wall clocks, so that a minority changes no answer
 * and deletes nothing. With all of them known, it is their median. Otherwise it runs on the local
 * monotonic clock, and moves only as far as a majority of the whole set is ahead or behind.
 *
 * <p>A frame gives only limits on its sender's clock, since its transit time is unknown. A peer
 * counts as agreeing with the local clock as far as its limits allow. So if the local clock and one
 * of two peers' are right, no delay changes the time.
 */
public final class ClusterClock {
  private static final long MAX_SAMPLE_DELAY_MILLIS = 500;
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SAMPLE_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long AGREEMENT_MILLIS = 1000;

  private final NodeClock clock;
  private final Map<Integer, Sample> samples = new HashMap<>();
  private List<Integer> voterIds = List.of();
  private long refreshDeadlineNanos;
  private long offsetMillis;
  private long upperOffsetMillis;
  private long ownErrorMillis;
  private boolean isTrusted;
  // Whether the monotonic clock has lost time since a majority or a peer last set the offset.
  private boolean hasLostTime;

  /** Limits on the offset of a peer's clock, as known at {@code receivedNanos}. */
  private record Sample(double lowerMillis, double upperMillis, long receivedNanos) {
    /** The frame was built after the echoed reading, which bounds how long it was in transit. */
    static Sample fromFrame(FrameStamp stamp, long peerMillis) {
      return new Sample(
          (double) (peerMillis - TimeUnit.NANOSECONDS.toMillis(stamp.receivedNanos())),
          (double) (peerMillis - TimeUnit.NANOSECONDS.toMillis(stamp.echoNanos())),
          stamp.receivedNanos());
    }

    /** Narrows these limits by earlier ones, unless they conflict because a clock was stepped. */
    Sample intersectWith(Sample earlier) {
      double driftMillis = (receivedNanos - earlier.receivedNanos) / 1e6 / Watermark.DRIFT_DIVISOR;
      double lower = Math.max(lowerMillis, earlier.lowerMillis - driftMillis);
      double upper = Math.min(upperMillis, earlier.upperMillis + driftMillis);
      return lower <= upper ? new Sample(lower, upper, receivedNanos) : this;
    }

    boolean isStepFrom(Sample earlier) {
      return Math.max(lowerMillis - earlier.upperMillis, earlier.lowerMillis - upperMillis)
          > MAX_SAMPLE_DELAY_MILLIS;
    }

    long clampOffset(long offsetMillis) {
      // A sample is accepted with any echo, so its upper limit can be far ahead.
      double limitMillis = Math.min(upperMillis, lowerMillis + MAX_SAMPLE_DELAY_MILLIS);
      return Math.round(Math.max(lowerMillis, Math.min((double) offsetMillis, limitMillis)));
    }

    long getUpperOffset() {
      return (long) Math.ceil(upperMillis);
    }
  }

  /** The offsets that no strict majority of the voters is above or below. */
  private record MedianRange(long minMillis, long maxMillis) {
    long clampOffset(long offsetMillis) {
      return Math.clamp(offsetMillis, minMillis, maxMillis);
    }
  }

  ClusterClock(NodeClock clock) {
    this.clock = clock;
    offsetMillis = getOwnOffsetMillis();
    upperOffsetMillis = offsetMillis;
  }

  public long getTimeMillis() {
    return getMonotonicMillis() + offsetMillis;
  }

  /**
   * Returns the time to use for an age that must not be understated. It is the median of upper
   * limits, which is not behind unless most clocks are.
   */
  public long getUpperTimeMillis() {
    return getMonotonicMillis() + upperOffsetMillis;
  }

  /** Returns the upper time, unless a stalled link makes that too imprecise to store. */
  public long getMaxPlausibleTimeMillis() {
    return getMonotonicMillis() + Math.min(upperOffsetMillis, offsetMillis + AGREEMENT_MILLIS);
  }

  /** Returns whether no node that agrees with cluster time can have stored {@code timeMillis}. */
  public boolean isInFuture(long timeMillis) {
    return timeMillis > getUpperTimeMillis() + 2 * AGREEMENT_MILLIS;
  }

  /** Returns whether a majority of the voters' clocks has set the time, here or on a peer. */
  public boolean isTrusted() {
    return isTrusted;
  }

  /** Returns how far the local wall clock is ahead of cluster time. */
  public long getOwnErrorMillis() {
    return ownErrorMillis;
  }

  /** Sets the peers whose clocks vote beside the local one, whether or not they are running. */
  public void setVoterIds(List<Integer> peerIds) {
    if (!peerIds.equals(voterIds)) {
      voterIds = peerIds;
      refreshDeadlineNanos = 0;
      updateMedian();
    }
  }

  /** Returns the peers to request a sample from now. */
  List<Integer> takeDueVoterIds() {
    long nowNanos = clock.getMonotonicNanos();
    if (isTrusted && !hasLostTime && nowNanos < refreshDeadlineNanos) {
      return List.of();
    }
    refreshDeadlineNanos = nowNanos + SAMPLE_REFRESH_NANOS;
    return voterIds;
  }

  void addSample(FrameStamp stamp, long peerWallMillis) {
    Sample previous = samples.get(stamp.senderId());
    Sample sample = Sample.fromFrame(stamp, peerWallMillis);
    samples.put(stamp.senderId(), previous == null ? sample : sample.intersectWith(previous));
    if (previous == null ? !isTrusted : sample.isStepFrom(previous)) {
      // If the local monotonic clock has stopped, the other samples are outdated too.
      refreshDeadlineNanos = 0;
      updateMedian();
    }
  }

  /**
   * Records that the last frame of {@code peerId} showed a loss of time on the monotonic clock. The
   * offset and the other peers' samples are then too low by that time.
   */
  void recordTimeLoss(int peerId) {
    samples.keySet().removeIf(id -> id != peerId);
    hasLostTime = true;
    refreshDeadlineNanos = 0;
    updateMedian();
  }

  /** Writes the body of a {@link PeerChannel#CLUSTER_TIME} message. */
  void writeTime(ByteWriter writer) {
    writer.writeSignedVarLong(offsetMillis);
    writer.writeSignedVarLong(upperOffsetMillis);
  }

  /**
   * Reads a peer's trusted time, and returns the action that adopts it if this node has none, or
   * has lost time. It is never a vote, or one clock would count several times.
   */
  public Consumer<FrameStamp> decodeTime(ByteReader reader) {
    long peerOffsetMillis = reader.readSignedVarLong();
    long peerUpperOffsetMillis = reader.readSignedVarLong();
    return stamp -> {
      long senderMillis = TimeUnit.NANOSECONDS.toMillis(stamp.senderNanos());
      Sample sample = Sample.fromFrame(stamp, senderMillis + peerOffsetMillis);
      // A peer that is no voter may be on this machine, and have lost the same time.
      boolean needsTime = !isTrusted || (hasLostTime && voterIds.contains(stamp.senderId()));
      if (needsTime && sample.upperMillis() - sample.lowerMillis() < AGREEMENT_MILLIS) {
        hasLostTime = false;
        offsetMillis = sample.clampOffset(getOwnOffsetMillis());
        upperOffsetMillis = sample.getUpperOffset() + peerUpperOffsetMillis - peerOffsetMillis;
        isTrusted = true;
      }
    };
  }

  void updateMedian() {
    long nowNanos = clock.getMonotonicNanos();
    long ownOffsetMillis = getOwnOffsetMillis();
    List<Sample> votes =
        voterIds.stream()
            .map(samples::get)
            .filter(Objects::nonNull)
            .filter(sample -> nowNanos - sample.receivedNanos() <= SAMPLE_LIFETIME_NANOS)
            .toList();
    if (!votes.isEmpty() && votes.size() + 1 >= getMajorityCount()) {
      MedianRange range =
          findMedianRange(votes, ownOffsetMillis, sample -> sample.clampOffset(ownOffsetMillis));
      MedianRange upperRange = findMedianRange(votes, ownOffsetMillis, Sample::getUpperOffset);
      boolean hasAgreement = range.maxMillis() - range.minMillis() < AGREEMENT_MILLIS;
      if (isTrusted || hasAgreement) {
        offsetMillis = range.clampOffset(isTrusted ? offsetMillis : ownOffsetMillis);
        upperOffsetMillis =
            hasAgreement || hasLostTime
                ? upperRange.maxMillis()
                : upperRange.clampOffset(Math.max(upperOffsetMillis, offsetMillis));
        isTrusted = true;
        hasLostTime &= !hasAgreement;
      }
    }
    ownErrorMillis = ownOffsetMillis - offsetMillis;
  }

  private MedianRange findMedianRange(
      List<Sample> votes, long ownOffsetMillis, ToLongFunction<Sample> offsetGetter) {
    long[] offsets =
        LongStream.concat(LongStream.of(ownOffsetMillis), votes.stream().mapToLong(offsetGetter))
            .sorted()
            .toArray();
    return new MedianRange(
        offsets[offsets.length - getMajorityCount()], offsets[getMajorityCount() - 1]);
  }

  private int getMajorityCount() {
    return (voterIds.size() + 1) / 2 + 1;
  }

  private long getOwnOffsetMillis() {
    return clock.getWallMillis() - getMonotonicMillis();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
