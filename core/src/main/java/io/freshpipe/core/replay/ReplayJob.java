package io.freshpipe.core.replay;

import io.freshpipe.core.admission.JobThrottle;
import io.freshpipe.core.admission.PermitBucket;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.partition.ResourceLimits;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One view version on one node: its program, and the limits that its partitions share. */
final class ReplayJob implements JobThrottle {
  private static final long RATE_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_SLICE_RECORDS = 1024;
  private static final int SLICES_PER_SECOND_WHEN_CAPPED = 20;

  private final int viewId;
  private volatile @Nullable ViewProgram program;
  private final ResourceLimits limits;
  private final PermitBucket rateLimit = new PermitBucket(RATE_BURST_NANOS);
  private volatile ViewState state = ViewState.REPLAYING;
  private volatile double maxRecordsPerSecond;
  // The rest belongs to the event loop.
  private int activeBuildCount;
  private @Nullable String failure;

  ReplayJob(int viewId, ResourceLimits limits) {
    this.viewId = viewId;
    this.limits = limits;
  }

  boolean isCompiled() {
    return program != null;
  }

  void setProgram(ViewProgram program) {
    this.program = program;
  }

  ViewProgram getProgram() {
    return Objects.requireNonNull(program);
  }

  int getViewId() {
    return viewId;
  }

  ViewState getState() {
    return state;
  }

  boolean isCapped() {
    return maxRecordsPerSecond > 0 && state != ViewState.READY;
  }

  /** Rebuilding a {@code READY} version is recovery, which live reads wait for. */
  WorkClass getWorkClass() {
    return state == ViewState.READY ? WorkClass.RECOVERY : WorkClass.REPLAY;
  }

  synchronized void update(ViewState newState, double newMaxRecordsPerSecond, long nowNanos) {
    state = newState;
    maxRecordsPerSecond = newMaxRecordsPerSecond;
    rateLimit.setRate(newMaxRecordsPerSecond, nowNanos);
  }

  int getSliceRecordCount() {
    return isCapped()
        ? Math.clamp(
            (long) (maxRecordsPerSecond / SLICES_PER_SECOND_WHEN_CAPPED), 1, MAX_SLICE_RECORDS)
        : MAX_SLICE_RECORDS;
  }

  /** Returns the most records that the rate cap allows in {@code nanos}. */
  long computeMaxRecordCount(long nanos) {
    return isCapped() ? (long) (maxRecordsPerSecond * nanos / 1e9) : Long.MAX_VALUE;
  }

  synchronized void chargeRecords(long recordCount) {
    if (isCapped()) {
      rateLimit.charge((double) recordCount);
    }
  }

  @Override
  public synchronized long computeWaitNanos(long nowNanos) {
    if (state == ViewState.PAUSED || limits.isRowMemoryShort()) {
      return HOLD_NANOS;
    }
    return isCapped() ? rateLimit.computeWaitNanos(nowNanos) : 0;
  }

  int getActiveBuildCount() {
    return activeBuildCount;
  }

  void addActiveBuilds(int delta) {
    activeBuildCount += delta;
  }

  @Nullable String getFailure() {
    return failure;
  }

  void setFailure(@Nullable String reason) {
    failure = reason;
  }
}
