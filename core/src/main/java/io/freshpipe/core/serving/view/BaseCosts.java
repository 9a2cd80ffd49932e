package io.freshpipe.core.serving.view;

/**
 * When copying a peer's base costs less than the folding that it saves. See journal/fold-once.md.
 */
final class BaseCosts {
  /** Up to this size of a base for each record, a copy costs less than the rest of a fold. */
  private static final long SHIPPED_BYTES_PER_RECORD = 80;

  // A copy that only guards against the builder's failure must cost a small share of the fold.
  // Under a rate cap, the fold's cost is its duration, and not its CPU time.
  private static final long STANDBY_RECORDS_PER_BYTE = 16;
  private static final long CAPPED_STANDBY_BYTES_PER_RECORD = 4;

  /** Below this share of {@code minCopiedRecords}, syncs and connections cost more than a fold. */
  private static final int MIN_SHIPPED_DIVISOR = 16;

  /** Peers are asked for a base if that could save this multiple of {@code minCopiedRecords}. */
  private static final int PEER_COPY_FACTOR = 4;

  private BaseCosts() {}

  /** Returns whether shipping a base costs less than folding on each replica. */
  static boolean shouldTransferBase(long recordCount, long baseBytes, long minCopiedRecords) {
    return recordCount > minCopiedRecords / MIN_SHIPPED_DIVISOR
        && recordCount >= baseBytes / SHIPPED_BYTES_PER_RECORD;
  }

  /** Returns whether a waiting replica should copy the base of an unfinished build. */
  static boolean shouldCopyAsStandby(
      long recordCount, long baseBytes, long minCopiedRecords, boolean isCapped) {
    return recordCount >= minCopiedRecords
        && recordCount
            >= (isCapped
                ? baseBytes / CAPPED_STANDBY_BYTES_PER_RECORD
                : baseBytes * STANDBY_RECORDS_PER_BYTE);
  }

  /** Returns by how many offsets a peer's base must lead, if it is searched for. */
  static long computeMinPeerGain(long minCopiedRecords) {
    return PEER_COPY_FACTOR * minCopiedRecords;
  }
}
