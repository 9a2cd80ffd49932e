package io.freshpipe.client.routing;

import static io.freshpipe.protocol.message.ClockReading.UNKNOWN_MACHINE;

import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.message.ClockReading;

/** One node's clock readings, which arrive with its answers, and the requests for them. */
final class RemoteClock {
  final int nodeId;
  final ClockHistory history = new ClockHistory();
  private long machineId = UNKNOWN_MACHINE;
  private long incarnation;
  private long requestedAt;
  private long unansweredSince;
  private long roundTripNanos;
  private long proofAgeNanos;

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

  void setProofAgeNanos(long nanos) {
    proofAgeNanos = nanos;
  }

  boolean isOnOtherMachineThan(long otherMachineId) {
    return machineId != UNKNOWN_MACHINE && machineId != otherMachineId;
  }

  boolean hasReadingSince(long instant) {
    return history.getLastEchoNanos() >= instant;
  }

  /** Returns the last round trip, or the wait for the next response if that is longer. */
  long estimateRoundTripNanos(long now) {
    return Math.max(roundTripNanos, hasReadingSince(requestedAt) ? 0 : now - unansweredSince);
  }

  void recordRequest(long sentAt) {
    if (hasReadingSince(requestedAt)) {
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
