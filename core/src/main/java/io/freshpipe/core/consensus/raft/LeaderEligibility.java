package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.CodedEnum;

/** How well a replica can lead, from worst to best. A leader yields to a fitter follower. */
public enum LeaderEligibility implements CodedEnum {
  /** Its disk or log stage is stalled, or its node is shutting down. */
  STALLED(0),
  /** It lacks history or the table of recent ids, so it cannot detect every duplicate. */
  INCOMPLETE(1),
  /**
   * It holds all data, but does not serve every view from memory yet, loses packets, or misses a
   * voter.
   */
  COMPLETE(2),
  SERVING(3);

  private final int code;

  LeaderEligibility(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }

  boolean isBelow(LeaderEligibility other) {
    return compareTo(other) < 0;
  }
}
