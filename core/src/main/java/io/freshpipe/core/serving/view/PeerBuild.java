package io.freshpipe.core.serving.view;

import io.freshpipe.core.serving.view.BuildStatus.Phase;
import java.util.concurrent.TimeUnit;

/** What a replica knows about one peer's build of the same version and partition. */
final class PeerBuild {
  static final long STATUS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long MIN_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long COPY_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A builder's rate is sampled this often in the time that a local fold would take. */
  private static final int SAMPLES_PER_FOLD = 8;

  /** A builder is slow if it needs this many times as long as a local fold. */
  private static final int SLOW_FACTOR = 2;

  /** The share of a build that is always taken to be left, for its base. */
  private static final double MIN_REMAINING_SHARE = 0.1;

  private final int peerId;
  private BuildStatus status;
  private long receivedNanos;
  private long sampleNanos;
  private long sampleCount;
  private boolean isSlow;
  private long failedOffset;
  private long copyRetryNanos;

  PeerBuild(int peerId, BuildStatus status, long nowNanos) {
    this.peerId = peerId;
    this.status = status;
    receivedNanos = nowNanos;
    resetSample(nowNanos);
  }

  int getPeerId() {
    return peerId;
  }

  BuildStatus getStatus() {
    return status;
  }

  boolean isInPhase(Phase phase) {
    return status.phase() == phase;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - receivedNanos > STATUS_TIMEOUT_NANOS;
  }

  /** Returns whether the peer's fold, or the copy of its base, is too slow to wait for. */
  boolean isSlow() {
    return isSlow;
  }

  void setStatus(BuildStatus newStatus, long nowNanos) {
    boolean isNewPhase = newStatus.phase() != status.phase();
    status = newStatus;
    receivedNanos = nowNanos;
    // A takeover from a peer that only the rate cap slows would spend the cap twice.
    if (isNewPhase || (isInPhase(Phase.FOLDING) && status.isNodeAtRateCap())) {
      resetSample(nowNanos);
    }
  }

  /** Starts the measurement of the peer's speed again. */
  void resetSample(long nowNanos) {
    sampleNanos = nowNanos;
    sampleCount = status.foldedCount();
    isSlow = false;
  }

  /**
   * Compares the peer's speed with a local fold.
   *
   * @param totalCount the estimated number of the view's input records in the partition
   * @param localFoldNanos how long a local fold would take
   */
  void measureSpeed(long totalCount, long localFoldNanos, long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (!isInPhase(Phase.FOLDING)) {
      isSlow = elapsedNanos > Math.max(MIN_SAMPLE_NANOS, localFoldNanos);
    } else if (elapsedNanos >= Math.max(MIN_SAMPLE_NANOS, localFoldNanos / SAMPLES_PER_FOLD)) {
      double gainedCount = (double) (status.foldedCount() - sampleCount);
      double remainingCount =
          Math.max((double) (totalCount - status.foldedCount()), totalCount * MIN_REMAINING_SHARE);
      resetSample(nowNanos);
      isSlow = remainingCount * elapsedNanos >= gainedCount * SLOW_FACTOR * localFoldNanos;
    }
  }

  /** Returns whether the peer has a base after {@code offset} that has not just failed. */
  boolean hasBaseAfter(long offset, long nowNanos) {
    return status.baseOffset() > offset
        && (status.baseOffset() != failedOffset || nowNanos >= copyRetryNanos);
  }

  void recordCopyFailure(long offset, long nowNanos) {
    failedOffset = offset;
    copyRetryNanos = nowNanos + COPY_RETRY_NANOS;
  }
}
