package io.freshpipe.core.base.runtime;

/**
 * The table from which every limit on a node's Java heap derives; see {@link HeapBudget}. A share
 * always has its minimum, and may borrow up to its maximum. See journal/heap-table.md.
 */
public enum HeapShare {
  // Resident data, which borrows in this order and before all work.
  RECENT_IDS(0, 40),
  CHAIN_INDEXES(3, 25),
  /** The minimum holds two maximal rows. */
  CACHED_ROWS(6.25, 20),
  LOOKUP_CACHE(1, 6.25, 0, 512),

  LOG_TAIL(9, 9, 0, 512),
  /** Entries beyond the other limits that cannot commit without this node. */
  FOLLOWER_OVERFLOW(1, 1),
  WAL_BACKLOG(4, 4, 0, 64),
  RECENT_POSITIONS(1.5, 1.5),
  TOPIC_READERS(2, 2, 8, 512),
  // The lower limits of 16 MiB and more hold one maximal request or answer.
  KAFKA_REQUESTS(1, 1, 16, 64),
  PENDING_ANSWERS(1, 1, 16, 64),

  UNENCODED_ANSWERS(0, 6.25, 16, 64),
  HTTP_BODIES(0, 15.625, 23, 160),
  HTTP_RESPONSES(0.5, 15.625, 0, 160),
  BINARY_REQUESTS(2.5, 12.5),
  SMALL_DECODED_REQUESTS(0.75, 3.125),
  DECODED_REQUESTS(3, 100.0 / 3),

  // The minimums of the first two hold a maximal row and its encoding.
  ROW_LOADS(6.25, 12.5),
  ROW_MERGES(6.25, 12.5),
  RECOVERY_FOLDS(1.5, 12.5),
  REPLAY_FOLDS(3, 12.5),
  HISTORY_SCANS(0, 12.5),
  /** The rows of a large key, which one scan at a time holds, also between its pages. */
  LARGE_SCAN_KEY(0, 12.5),
  HISTORY_MERGES(1, 12.5);

  /** Large tasks and HTTP messages leave the rest of their share to small ones. */
  public static final double LARGE_ITEM_FRACTION = 0.8;

  private final double minPercent;
  private final double maxPercent;
  private final long lowerLimitBytes;
  private final long upperLimitBytes;

  HeapShare(double minPercent, double maxPercent) {
    this(minPercent, maxPercent, 0, Integer.MAX_VALUE);
  }

  HeapShare(double minPercent, double maxPercent, long lowerLimitMib, long upperLimitMib) {
    this.minPercent = minPercent;
    this.maxPercent = maxPercent;
    lowerLimitBytes = lowerLimitMib << 20;
    upperLimitBytes = upperLimitMib << 20;
  }

  /**
   * The tasks of {@code LIVE}, {@code REPAIR}, {@code REPLAY_COPY} and the store reserve no heap.
   */
  public static HeapShare selectForTasks(WorkClass workClass) {
    return switch (workClass) {
      case LIVE, ROW_LOAD -> ROW_LOADS;
      case SEALING -> ROW_MERGES;
      case RECOVERY -> RECOVERY_FOLDS;
      case REPLAY, REPLAY_COPY -> REPLAY_FOLDS;
      case MAINTENANCE, REPAIR, STORE_REQUEST, STORE_TRANSFER -> HISTORY_MERGES;
    };
  }

  boolean isResident() {
    return compareTo(LOOKUP_CACHE) <= 0;
  }

  /** Returns false if the owner limits itself to the minimum, and reports no usage. */
  boolean isMetered() {
    return switch (this) {
      case FOLLOWER_OVERFLOW, WAL_BACKLOG, TOPIC_READERS, KAFKA_REQUESTS, PENDING_ANSWERS -> false;
      default -> true;
    };
  }

  /** Returns false if the minimum must hold a maximal row, request or answer. */
  boolean isMinimumReducible() {
    return lowerLimitBytes == 0 && this != CACHED_ROWS && this != ROW_LOADS && this != ROW_MERGES;
  }

  long computeMinBytes(long heapBytes) {
    return computeBytes(minPercent, heapBytes);
  }

  long computeMaxBytes(long heapBytes) {
    return computeBytes(maxPercent, heapBytes);
  }

  private long computeBytes(double percent, long heapBytes) {
    return Math.clamp((long) (heapBytes * percent / 100), lowerLimitBytes, upperLimitBytes);
  }
}
