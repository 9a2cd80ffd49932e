package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.concurrent.TimeUnit;

/**
 * When chains are merged into their base.
 *
 * @param intervalNanos the longest time for which an update stays unmerged, which bounds the work
 *     of a restart
 * @param minChainBytes chains of this size are merged into a small base, which bounds the work of a
 *     busy key's first read
 * @param maxChainBytes chains of this size are merged into a base of any size
 * @param maxMergeCount the number of merges that may run at once
 */
public record MergeTuning(
    long intervalNanos, long minChainBytes, long maxChainBytes, int maxMergeCount) {
  private static final int COMPACTIONS_PER_WINDOW = 24;
  private static final int MAX_INTERVALS_PER_COMPACTION = 6;

  /**
   * Returns the time from the start of a merge until its result may replace the base. The offsets
   * before the new base's are unreadable from then on.
   */
  long computeReplacementDelayNanos() {
    return Math.min(FreshnessBudget.NANOS, intervalNanos / 10);
  }

  /**
   * Returns the least time between merges that remove expired data from all rows of {@code group}.
   * Such a merge decodes every row, while others copy most of them.
   */
  long computeCompactionIntervalNanos(ViewDefinition group) {
    long windowMillis =
        group.features().stream()
            .mapToLong(ViewDefinition.Feature::windowMillis)
            .filter(millis -> millis != ViewDefinition.UNBOUNDED_WINDOW)
            .max()
            .orElse(Long.MAX_VALUE);
    return Math.min(
        TimeUnit.MILLISECONDS.toNanos(windowMillis) / COMPACTIONS_PER_WINDOW,
        MAX_INTERVALS_PER_COMPACTION * intervalNanos);
  }
}
