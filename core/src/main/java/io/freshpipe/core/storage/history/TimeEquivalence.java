package io.freshpipe.core.storage.history;

/** Tells a scanner in which blocks it need not decode event times and offsets. */
@FunctionalInterface
public interface TimeEquivalence {
  TimeEquivalence NONE = (_, _) -> false;

  /**
   * Returns whether a block with these bounds may report {@code maxTime} as every event time, with
   * arbitrary offsets and backfill flags.
   */
  boolean areTimesEquivalent(long minTime, long maxTime);
}
