package io.freshpipe.core.consensus.raft;

/** Why a leader transfers its leadership. Most reasons also lower the replica's eligibility. */
public enum TransferReason {
  SHUTDOWN(LeaderEligibility.STALLED),
  METADATA_FAILURE(LeaderEligibility.STALLED),
  SLOW_WAL(LeaderEligibility.STALLED),
  SLOW_LOG_STAGE(LeaderEligibility.STALLED),
  MEMORY_LIMIT(LeaderEligibility.STALLED),
  SLOW_LOOKUP(LeaderEligibility.STALLED),
  INCOMPLETE_HISTORY(LeaderEligibility.INCOMPLETE),
  VIEWS_NOT_SERVED(LeaderEligibility.COMPLETE),
  PACKET_LOSS(LeaderEligibility.COMPLETE),
  PREFERRED_LEADER(LeaderEligibility.SERVING),
  FASTER_LINK(LeaderEligibility.SERVING),
  OVERLOAD(LeaderEligibility.SERVING),
  CPU_STALLS(LeaderEligibility.SERVING),
  LOST_QUORUM(LeaderEligibility.SERVING);

  private final LeaderEligibility eligibility;

  TransferReason(LeaderEligibility eligibility) {
    this.eligibility = eligibility;
  }

  LeaderEligibility getEligibility() {
    return eligibility;
  }

  /** Returns whether a transfer to a node without spare capacity could do more harm than good. */
  boolean needsSpareCapacity() {
    return this == FASTER_LINK || this == OVERLOAD || this == CPU_STALLS || this == SLOW_LOOKUP;
  }
}
