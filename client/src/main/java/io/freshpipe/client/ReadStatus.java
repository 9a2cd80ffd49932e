package io.freshpipe.client;

/** The outcome of a read. The first three are in order from best to worst. */
public enum ReadStatus {
  /** The staleness bound is at most the requested maximum. */
  FRESH,
  /** The bound is true but above the maximum. Occurs only with {@link OnStale#MARK}. */
  STALE,
  /** There are no features. */
  REFUSED,
  /**
   * The key or a part of it is null, so there are no features. A whole decision never has this
   * status.
   */
  SKIPPED
}
