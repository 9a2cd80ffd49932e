package io.freshpipe.core.partition;

import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.core.runtime.HeapShare;

/** What the {@link ResourceLimits} of all shards of a node share. Thread-safe. */
public final class NodeLimits {
  final HeapBudget heapBudget;
  final LogTuning tuning;
  final RecentIdPacer idPacer;

  public NodeLimits(HeapBudget heapBudget, LogTuning tuning) {
    this.heapBudget = heapBudget;
    this.tuning = tuning;
    long idLimitBytes = heapBudget.getAccount(HeapShare.RECENT_IDS).getMaxBytes();
    idPacer =
        new RecentIdPacer(
            (long) (idLimitBytes * ResourceLimits.LIVE_STOP_FRACTION / RecentIds.BYTES_PER_ID));
  }
}
