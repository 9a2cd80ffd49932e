package io.freshpipe.core.consensus.transport;

import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.protocol.ClockSum;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The peers' recent wall clock readings, as offsets from the local monotonic clock. */
final class ClockSamples {
  static final long AGREEMENT_MILLIS = 1000;
  private static final long MAX_SAMPLE_DELAY_MILLIS = 500;
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<Integer, Sample> samples = new HashMap<>();

  /** Limits on the offset of a peer's clock, as known at {@code receivedNanos}. */
  record Sample(double lowerMillis, double upperMillis, long receivedNanos) {
    /** The frame was built after the echoed reading, which bounds how long it was in transit. */
    static Sample fromFrame(FrameStamp stamp, long peerMillis) {
      return new Sample(
          (double) (peerMillis - TimeUnit.NANOSECONDS.toMillis(stamp.receivedNanos())),
          (double) (peerMillis - TimeUnit.NANOSECONDS.toMillis(stamp.echoNanos())),
          stamp.receivedNanos());
    }

    /** Narrows these limits by earlier ones, unless they conflict because a clock was stepped. */
    Sample intersectWith(Sample earlier) {
      double driftMillis = (receivedNanos - earlier.receivedNanos) / 1e6 / ClockSum.DRIFT_DIVISOR;
      double lower = Math.max(lowerMillis, earlier.lowerMillis - driftMillis);
      double upper = Math.min(upperMillis, earlier.upperMillis + driftMillis);
      return lower <= upper ? new Sample(lower, upper, receivedNanos) : this;
    }

    boolean isStepFrom(Sample earlier) {
      return Math.max(lowerMillis - earlier.upperMillis, earlier.lowerMillis - upperMillis)
          > MAX_SAMPLE_DELAY_MILLIS;
    }

    /**
     * Returns whether only a long transit would put this sample's vote below {@code offsetMillis}.
     */
    boolean isDelayedFrom(long offsetMillis) {
      return offsetMillis > lowerMillis + MAX_SAMPLE_DELAY_MILLIS
          && offsetMillis < upperMillis + MAX_SAMPLE_DELAY_MILLIS;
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
  record MedianRange(long minMillis, long maxMillis) {
    long clampOffset(long offsetMillis) {
      return Math.clamp(offsetMillis, minMillis, maxMillis);
    }
  }

  /** The medians of a majority's offsets, and of their upper limits. */
  record Tally(MedianRange range, MedianRange upperRange) {
    boolean hasAgreement() {
      return range.maxMillis() - range.minMillis() < AGREEMENT_MILLIS;
    }
  }

  /** Returns the peer's previous sample. */
  @Nullable Sample addSample(int peerId, Sample sample) {
    Sample previous = samples.get(peerId);
    samples.put(peerId, previous == null ? sample : sample.intersectWith(previous));
    return previous;
  }

  void removeSamples(Predicate<Integer> peerFilter) {
    samples.keySet().removeIf(peerFilter);
  }

  void removeExpiredSamples(long nowNanos) {
    samples.values().removeIf(sample -> nowNanos - sample.receivedNanos() > SAMPLE_LIFETIME_NANOS);
  }

  /** Returns whether half of all voters, with every replica's machine, agree, and no other runs. */
  boolean hasHalfAgreed(ClockVoterSet voters, long ownOffsetMillis) {
    long[] offsets = sortOffsets(listVotes(voters.allIds()), ownOffsetMillis);
    return 2 * offsets.length == voters.allIds().size() + 1
        && offsets[offsets.length - 1] - offsets[0] < AGREEMENT_MILLIS
        && !voters.replicaIds().isEmpty()
        && samples.keySet().containsAll(voters.replicaIds());
  }

  /** Returns whether all known clocks of this node and {@code peerIds} are near an offset. */
  boolean agreesWithOffset(List<Integer> peerIds, long ownOffsetMillis, long offsetMillis) {
    return LongStream.of(sortOffsets(listVotes(peerIds), ownOffsetMillis))
        .allMatch(voteMillis -> Math.abs(voteMillis - offsetMillis) < AGREEMENT_MILLIS);
  }

  /** Returns null unless the clocks of a majority of this node and {@code peerIds} are known. */
  @Nullable Tally countVotes(List<Integer> peerIds, long ownOffsetMillis) {
    List<Sample> votes = listVotes(peerIds);
    int majorityCount = (peerIds.size() + 1) / 2 + 1;
    if (votes.isEmpty() || votes.size() + 1 < majorityCount) {
      return null;
    }
    return new Tally(
        findMedianRange(sortOffsets(votes, ownOffsetMillis), majorityCount),
        findMedianRange(
            sortOffsets(votes, ownOffsetMillis, Sample::getUpperOffset), majorityCount));
  }

  private List<Sample> listVotes(List<Integer> peerIds) {
    return peerIds.stream().map(samples::get).filter(Objects::nonNull).toList();
  }

  private static long[] sortOffsets(List<Sample> votes, long ownOffsetMillis) {
    return sortOffsets(votes, ownOffsetMillis, sample -> sample.clampOffset(ownOffsetMillis));
  }

  private static long[] sortOffsets(
      List<Sample> votes, long ownOffsetMillis, ToLongFunction<Sample> offsetGetter) {
    return LongStream.concat(LongStream.of(ownOffsetMillis), votes.stream().mapToLong(offsetGetter))
        .sorted()
        .toArray();
  }

  private static MedianRange findMedianRange(long[] offsets, int majorityCount) {
    return new MedianRange(offsets[offsets.length - majorityCount], offsets[majorityCount - 1]);
  }
}
