package io.freshpipe.client;

/** The freshness of an answer, from best to worst. */
public enum ReadStatus {
  /** The staleness bound is at most the requested maximum. */
  FRESH,
  /** The bound is true but above the maximum. Occurs only with {@link OnStale#MARK}. */
  STALE,
  /** There are no features. */
  REFUSED
}
