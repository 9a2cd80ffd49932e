package io.freshpipe.client.routing;

import static io.freshpipe.protocol.message.ClockReading.UNKNOWN_MACHINE;

import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.message.ClockReading;

/** One node's clock readings, which arrive with its answers, and the requests for them. */
final class RemoteClock {
  /** On an idle node, an older proof shows a fault, such as a partition with no leader. */
  static final long STALLED_PROOF_NANOS = 100 * Scheduler.MILLISECOND;

  final int nodeId;
  final ClockHistory history = new ClockHistory();
  private long machineId = UNKNOWN_MACHINE;
  private long incarnation;
  private long requestedAt;
  private long failedAt;
  private long unansweredSince;
  private long roundTripNanos;
  private long proofAgeNanos;
  private long oldProofAt = Scheduler.DISTANT_PAST;
  private long stalledProofAt = Scheduler.DISTANT_PAST;

  RemoteClock(int nodeId) {
    this.nodeId = nodeId;
  }

  long getMachineId() {
    return machineId;
  }

  long getIncarnation() {
    return incarnation;
  }

  long getRequestedAt() {
    return requestedAt;
  }

  /** Returns the age of the proof in the node's last answer. */
  long getProofAgeNanos() {
    return proofAgeNanos;
  }

  /** From {@code oldNanos} a proof is unusually old, and from {@code stalledNanos} stalled. */
  void recordProofAge(long nanos, long oldNanos, long stalledNanos, long now) {
    proofAgeNanos = nanos;
    if (nanos > oldNanos) {
      oldProofAt = now;
    }
    if (nanos > stalledNanos) {
      stalledProofAt = now;
    }
  }

  boolean hasOldProofSince(long instant) {
    return oldProofAt > instant;
  }

  boolean hasStalledProofSince(long instant) {
    return stalledProofAt > instant;
  }

  boolean isOnOtherMachineThan(long otherMachineId) {
    return machineId != UNKNOWN_MACHINE && machineId != otherMachineId;
  }

  boolean hasReadingSince(long instant) {
    return history.getLastEchoNanos() >= instant;
  }

  /** Returns the last round trip, or the wait for the next response if that is longer. */
  long estimateRoundTripNanos(long now) {
    return Math.max(roundTripNanos, isAwaited() ? now - unansweredSince : 0);
  }

  private boolean isAwaited() {
    return !hasReadingSince(requestedAt) && failedAt < requestedAt;
  }

  /** Records that a request from after {@code sentAt} has ended with no reading. */
  void recordFailure(long sentAt) {
    failedAt = Math.max(failedAt, sentAt);
  }

  void recordRequest(long sentAt) {
    if (!isAwaited()) {
      unansweredSince = sentAt;
    }
    requestedAt = Math.max(requestedAt, sentAt);
  }

  /** {@code sentAt} must precede the transmission of the request. */
  void addReading(ClockReading reading, long sentAt, long now) {
    if (reading.incarnation() != incarnation) {
      incarnation = reading.incarnation();
      history.clear();
    }
    machineId = reading.machineId();
    if (!hasReadingSince(sentAt)) {
      history.addReading(reading.clockNanos(), sentAt, now);
      roundTripNanos = now - sentAt;
      unansweredSince = now;
    }
  }
}
