package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.admission.PermitBucket;
import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.serving.processor.ViewProjection;
import java.util.concurrent.TimeUnit;

/** Limits what the inactive groups in all of a node's feeds cost it and its index nodes. */
final class InactiveGroupBudget {
  private static final double LOOP_SHARE = 0.2;
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Stands for the cost of sending and applying an update, so that they take at most 20 MB/s. */
  private static final long NANOS_PER_BYTE = 10;

  private final NodeClock clock;
  private final PermitBucket permits = new PermitBucket(BURST_NANOS);

  InactiveGroupBudget(NodeClock clock) {
    this.clock = clock;
    permits.setRate(LOOP_SHARE * 1e9, clock.getMonotonicNanos());
  }

  PermitBucket getPermits() {
    return permits;
  }

  boolean hasPermit() {
    return permits.computeWaitNanos(clock.getMonotonicNanos()) == 0;
  }

  /** Runs {@link GroupCursor#tryAdvance} for one time slice, and charges it. */
  boolean tryAdvance(
      GroupCursor cursor,
      IndexedWatermark mark,
      UpdateBatch updates,
      ViewProjection.WorkerOptions options) {
    long startNanos = clock.getMonotonicNanos();
    boolean hasAdvanced =
        cursor.tryAdvance(
            mark, updates, options, () -> clock.getMonotonicNanos() - startNanos < SLICE_NANOS);
    long elapsedNanos = Math.min(clock.getMonotonicNanos() - startNanos, BURST_NANOS);
    permits.charge((double) (elapsedNanos + NANOS_PER_BYTE * updates.getByteCount()));
    return hasAdvanced;
  }
}
