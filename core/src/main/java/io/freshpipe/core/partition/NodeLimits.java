package io.freshpipe.core.partition;

import io.freshpipe.core.runtime.HeapBudget;
import io.freshpipe.core.runtime.HeapShare;
import java.util.concurrent.atomic.AtomicInteger;

/** What the {@link ResourceLimits} of all shards of a node share. Thread-safe. */
public final class NodeLimits {
  private static final int WORKERS_PER_SEAL = 4;

  final HeapBudget heapBudget;
  final LogTuning tuning;
  final RecentIdPacer idPacer;
  final AtomicInteger activeSealCount = new AtomicInteger();
  final int maxSealCount;

  public NodeLimits(HeapBudget heapBudget, LogTuning tuning, int workerCount) {
    maxSealCount = Math.ceilDiv(workerCount, WORKERS_PER_SEAL);
    this.heapBudget = heapBudget;
    this.tuning = tuning;
    long idLimitBytes = heapBudget.getAccount(HeapShare.RECENT_IDS).getMaxBytes();
    idPacer =
        new RecentIdPacer(
            (long) (idLimitBytes * ResourceLimits.LIVE_STOP_FRACTION / RecentIds.BYTES_PER_ID));
  }
}
