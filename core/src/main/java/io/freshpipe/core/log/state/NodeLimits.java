package io.freshpipe.core.log.state;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.log.deduplication.RecentIdPacer;
import io.freshpipe.core.log.deduplication.RecentIds;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What the {@link ResourceLimits} of all shards of a node share. Thread-safe. */
public final class NodeLimits {
  private static final int WORKERS_PER_SEAL = 4;

  /** Exceeds the time between two refusals of a write that its client resends. */
  private static final long THROTTLE_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  final HeapBudget heapBudget;
  final LogTuning tuning;
  final RecentIdPacer idPacer;
  final AtomicInteger activeSealCount = new AtomicInteger();
  final int maxSealCount;
  // No failed seal is repeated before this time.
  volatile long sealRetryNanos = Long.MIN_VALUE;
  private volatile @Nullable Throttle lastThrottle;

  private record Throttle(String reason, long nanos) {}

  public NodeLimits(HeapBudget heapBudget, LogTuning tuning, int workerCount) {
    maxSealCount = Math.ceilDiv(workerCount, WORKERS_PER_SEAL);
    this.heapBudget = heapBudget;
    this.tuning = tuning;
    long idLimitBytes = heapBudget.getAccount(HeapShare.RECENT_IDS).getMaxBytes();
    idPacer =
        new RecentIdPacer(
            (long) (idLimitBytes * ResourceLimits.LIVE_STOP_FRACTION / RecentIds.BYTES_PER_ID));
  }

  void recordBackfillThrottle(String reason, long nowNanos) {
    lastThrottle = new Throttle(reason, nowNanos);
  }

  /** Returns why the node has lately refused a backfill write or delayed a scan, or null. */
  public @Nullable String findBackfillThrottleReason(long nowNanos) {
    Throttle throttle = lastThrottle;
    return throttle == null || nowNanos - throttle.nanos() > THROTTLE_RETENTION_NANOS
        ? null
        : throttle.reason();
  }
}
