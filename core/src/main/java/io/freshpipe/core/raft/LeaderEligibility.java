package io.freshpipe.core.raft;

/** How well a replica can lead, from worst to best. A leader yields to a fitter follower. */
public enum LeaderEligibility {
  /** Its disk or log stage is stalled, or its node is shutting down. */
  STALLED,
  /** It lacks history or the table of recent ids, so it cannot judge every duplicate. */
  INCOMPLETE,
  /** It holds all data, but does not serve every view yet. */
  COMPLETE,
  SERVING;

  boolean isBelow(LeaderEligibility other) {
    return compareTo(other) < 0;
  }
}
