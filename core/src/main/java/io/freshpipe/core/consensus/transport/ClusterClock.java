package io.freshpipe.core.consensus.transport;

import static io.freshpipe.core.consensus.transport.ClockSamples.AGREEMENT_MILLIS;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.transport.ClockSamples.Sample;
import io.freshpipe.core.consensus.transport.ClockSamples.Tally;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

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
  /**
   * How far a replica's cluster time may be behind the leader's, and its windows still be complete.
   */
  public static final long CLOCK_ERROR_MILLIS = 1000;

  private static final long SAMPLE_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After a loss of time, how long the voters have to agree before one peer's clock counts. */
  private static final long ESTIMATE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long the other half of the voters has to start and to contradict this half. */
  private static final long HALF_AGREEMENT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeClock clock;
  private final ClockSamples samples = new ClockSamples();
  private final TimeLossEstimator lossEstimator = new TimeLossEstimator();
  private final long startNanos;
  private ClockVoterSet voters = ClockVoterSet.EMPTY;
  private long fullPollDeadlineNanos;
  private boolean needsAllVoters = true;
  // The offset that a majority of all voters, or a peer, last confirmed.
  private long confirmedOffsetMillis;
  private long halfAgreedSinceNanos = Long.MAX_VALUE;
  private long refreshDeadlineNanos;
  private volatile long offsetMillis;
  private long upperOffsetMillis;
  private long ownErrorMillis;
  private volatile boolean isTrusted;
  // Whether the monotonic clock has lost time since a majority or a peer last set the offset.
  private boolean hasLostTime;
  private long lossDetectedNanos;
  // A frame that echoes an earlier reading may have been queued during a suspension.
  private long minEchoNanos;
  private long estimatedOffsetMillis = TimeLossEstimator.NO_ESTIMATE;
  private long estimateDeadlineNanos;

  ClusterClock(NodeClock clock) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
    offsetMillis = getOwnOffsetMillis();
    upperOffsetMillis = offsetMillis;
  }

  public long getTimeMillis() {
    return getMonotonicMillis() + offsetMillis;
  }

  /** Returns cluster time minus the monotonic time. */
  public long getOffsetMillis() {
    return offsetMillis;
  }

  /** Returns the time while it is trusted. Unlike the other methods, it is thread-safe. */
  public OptionalLong findTrustedTimeMillis() {
    return isTrusted ? OptionalLong.of(getTimeMillis()) : OptionalLong.empty();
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

  /**
   * Returns whether writes may use the time. They also may while only index nodes are missing for a
   * majority, and exactly half of the voters agree: if most clocks are right, one of these is.
   */
  public boolean allowsWrites() {
    return isTrusted || clock.getMonotonicNanos() - HALF_AGREEMENT_NANOS >= halfAgreedSinceNanos;
  }

  /** Returns how far the local wall clock is ahead of cluster time. */
  public long getOwnErrorMillis() {
    return ownErrorMillis;
  }

  public boolean isOwnClockRight() {
    return isTrusted && Math.abs(ownErrorMillis) < AGREEMENT_MILLIS;
  }

  public void setVoters(ClockVoterSet newVoters) {
    if (!newVoters.equals(voters)) {
      voters = newVoters;
      refreshDeadlineNanos = 0;
      updateMedian();
    }
  }

  /** Returns the peers to request a sample from now. */
  List<Integer> takeDueVoterIds() {
    long nowNanos = clock.getMonotonicNanos();
    if (needsAllVoters
        && nowNanos >= fullPollDeadlineNanos
        && (isTrusted || nowNanos - startNanos >= voters.fullPollDelayNanos())
        && !voters.allIds().isEmpty()) {
      fullPollDeadlineNanos = nowNanos + SAMPLE_REFRESH_NANOS;
      return voters.allIds();
    }
    if (isTrusted && !hasLostTime && nowNanos < refreshDeadlineNanos) {
      return List.of();
    }
    refreshDeadlineNanos = nowNanos + SAMPLE_REFRESH_NANOS;
    return voters.sampledIds();
  }

  void addSample(FrameStamp stamp, long peerWallMillis) {
    if (stamp.echoNanos() < minEchoNanos) {
      return;
    }

    Sample sample = Sample.fromFrame(stamp, peerWallMillis);
    if (isTrusted && !hasLostTime && sample.isDelayedFrom(offsetMillis)) {
      return;
    }
    Sample previous = samples.addSample(stamp.senderId(), sample);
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
    samples.removeSamples(id -> id != peerId);
    hasLostTime = true;
    lossDetectedNanos = clock.getMonotonicNanos();
    refreshDeadlineNanos = 0;
    updateMedian();
  }

  /**
   * Compares cluster time with the monotonic clock of a frame's sender, which is at most {@code
   * maxPeerOffsetNanos} ahead of the local one. A loss of 1 s suspends the trust in the time.
   */
  void compareMonotonicClock(FrameStamp stamp, long maxPeerOffsetNanos) {
    long estimateMillis =
        hasLostTime ? lossEstimator.estimateOffsetMillis(stamp) : TimeLossEstimator.NO_ESTIMATE;
    if (estimateMillis > Math.max(offsetMillis, estimatedOffsetMillis)) {
      boolean endsTrust = isTrusted && estimateMillis - offsetMillis >= AGREEMENT_MILLIS;
      if (endsTrust || estimatedOffsetMillis == TimeLossEstimator.NO_ESTIMATE) {
        estimateDeadlineNanos = stamp.receivedNanos() + ESTIMATE_DELAY_NANOS;
      }
      estimatedOffsetMillis = estimateMillis;
      if (endsTrust) {
        isTrusted = false;
        minEchoNanos = stamp.receivedNanos();
        samples.removeSamples(_ -> true);
      }
    }
    // Queued frames show a loss in steps, and each step understates it.
    if (isTrusted && stamp.echoNanos() > lossDetectedNanos) {
      lossEstimator.recordOffsets(
          stamp.senderId(), Math.max(offsetMillis, estimatedOffsetMillis), maxPeerOffsetNanos);
    }
  }

  void onPeerRestarted(int peerId) {
    lossEstimator.removePeer(peerId);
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
      boolean needsTime =
          hasLostTime
              ? voters.allIds().contains(stamp.senderId()) && stamp.echoNanos() >= minEchoNanos
              : !isTrusted;
      if (needsTime && sample.upperMillis() - sample.lowerMillis() < AGREEMENT_MILLIS) {
        clearTimeLoss();
        offsetMillis = sample.clampOffset(getOwnOffsetMillis());
        confirmedOffsetMillis = offsetMillis;
        upperOffsetMillis = sample.getUpperOffset() + peerUpperOffsetMillis - peerOffsetMillis;
        isTrusted = true;
      }
    };
  }

  void updateMedian() {
    long nowNanos = clock.getMonotonicNanos();
    samples.removeExpiredSamples(nowNanos);
    applyDueEstimate();
    long ownOffsetMillis = getOwnOffsetMillis();
    Tally tally = samples.countVotes(voters.sampledIds(), ownOffsetMillis);
    needsAllVoters =
        !isTrusted
            || (tally != null
                && Math.abs(tally.range().clampOffset(offsetMillis) - confirmedOffsetMillis)
                    >= AGREEMENT_MILLIS);
    if (needsAllVoters) {
      tally = samples.countVotes(voters.allIds(), ownOffsetMillis);
    }
    if (tally != null) {
      applyTally(tally, ownOffsetMillis);
    }
    if (!isTrusted && !hasLostTime && samples.hasHalfAgreed(voters, ownOffsetMillis)) {
      halfAgreedSinceNanos = Math.min(halfAgreedSinceNanos, nowNanos);
      Tally replicaTally =
          Objects.requireNonNull(samples.countVotes(voters.replicaIds(), ownOffsetMillis));
      offsetMillis = replicaTally.range().clampOffset(ownOffsetMillis);
      upperOffsetMillis = replicaTally.upperRange().maxMillis();
    } else if (!hasHalfQuorumAgreement(ownOffsetMillis)) {
      halfAgreedSinceNanos = Long.MAX_VALUE;
    }
    ownErrorMillis = ownOffsetMillis - offsetMillis;
  }

  /** A voter that stops does not contradict the time that half of the voters have set. */
  private boolean hasHalfQuorumAgreement(long ownOffsetMillis) {
    return !isTrusted
        && !hasLostTime
        && allowsWrites()
        && samples.agreesWithOffset(voters.allIds(), ownOffsetMillis, offsetMillis);
  }

  private void applyTally(Tally tally, long ownOffsetMillis) {
    boolean hasAgreement = tally.hasAgreement();
    if (isTrusted || hasAgreement) {
      offsetMillis = tally.range().clampOffset(isTrusted ? offsetMillis : ownOffsetMillis);
      upperOffsetMillis =
          hasAgreement || hasLostTime
              ? tally.upperRange().maxMillis()
              : tally.upperRange().clampOffset(Math.max(upperOffsetMillis, offsetMillis));
      if (needsAllVoters) {
        confirmedOffsetMillis =
            isTrusted ? tally.range().clampOffset(confirmedOffsetMillis) : offsetMillis;
      }
      isTrusted = true;
      if (hasAgreement) {
        clearTimeLoss();
      }
    }
  }

  /** Continues the time from a peer's monotonic clock, since no majority and no peer has set it. */
  private void applyDueEstimate() {
    if (estimatedOffsetMillis != TimeLossEstimator.NO_ESTIMATE
        && clock.getMonotonicNanos() >= estimateDeadlineNanos) {
      long lostMillis = Math.max(0, estimatedOffsetMillis - offsetMillis);
      offsetMillis = Math.max(offsetMillis, estimatedOffsetMillis);
      upperOffsetMillis += lostMillis;
      confirmedOffsetMillis += lostMillis;
      estimatedOffsetMillis = TimeLossEstimator.NO_ESTIMATE;
      isTrusted = true;
    }
  }

  private void clearTimeLoss() {
    hasLostTime = false;
    estimatedOffsetMillis = TimeLossEstimator.NO_ESTIMATE;
  }

  private long getOwnOffsetMillis() {
    return clock.getWallMillis() - getMonotonicMillis();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
