package io.freshpipe.core.metadata.report;

import org.jspecify.annotations.Nullable;

/**
 * The reads that ended in the last {@link #WINDOW_SECONDS}.
 *
 * @param refusedCount those that failed by the cluster's fault, and not the caller's
 * @param reason that of a recent refusal, or null
 */
public record ReadCounts(long readCount, long refusedCount, @Nullable String reason) {
  public static final int WINDOW_SECONDS = 5;
  public static final ReadCounts NONE = new ReadCounts(0, 0, null);

  /** Adds the counts, and keeps the reason of the side with more refusals. */
  public ReadCounts addCounts(ReadCounts other) {
    return new ReadCounts(
        readCount + other.readCount,
        refusedCount + other.refusedCount,
        other.refusedCount > refusedCount ? other.reason : reason);
  }
}
