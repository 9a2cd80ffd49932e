package io.freshpipe.core.storage.history;

/** Keeps a live write with a few late records from waiting behind writes with many. */
public final class LookupSize {
  private static final int MIN_BULK_CANDIDATE_COUNT = 16;

  private LookupSize() {}

  public static boolean isBulk(int candidateCount) {
    return candidateCount >= MIN_BULK_CANDIDATE_COUNT;
  }

  /**
   * Returns the scheduler job of a live lookup. Jobs get equal time, and all partitions' bulk
   * lookups share one job for each power of two of {@code candidateCount}.
   */
  public static int selectJobId(int partition, int candidateCount) {
    return isBulk(candidateCount) ? -Integer.highestOneBit(candidateCount) : partition;
  }
}
