package io.freshpipe.client;

/** What a read returns when no replica is fresh. */
public enum OnStale {
  /** {@code REFUSED}, without features. */
  REFUSE,
  /** {@code STALE}, with the features of the replica that has the lowest bound. */
  MARK
}
