package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ColdRanks;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One view version in one shard: its program, and the limits that its partitions share. */
final class ReplayJob {
  private static final int MAX_SLICE_RECORDS = 1024;
  private static final int SLICES_PER_SECOND_WHEN_CAPPED = 20;
  private static final int MAX_COPIES_PER_PEER = 2;
  private static final double UNMEASURED_NANOS_PER_RECORD = 1000;

  private final int viewId;
  private volatile @Nullable ViewProgram program;

  private final RateCap rateCap;
  private final LongAdder foldedCount = new LongAdder();
  private volatile ViewState state = ViewState.REPLAYING;
  private volatile double maxRecordsPerSecond;
  private volatile double capShare;
  private volatile boolean hasFoldsLeft;
  // The rest belongs to the event loop.
  private final Map<Integer, Integer> copyCountsByPeer = new HashMap<>();
  private @Nullable String failure;
  private double inputShare;
  private boolean isActive;
  private boolean hasLagged;
  private boolean finishesOnSlack;
  private boolean isRepairing;
  private long recoveryDeadlineNanos = Long.MAX_VALUE;
  private int attachedCount;
  private int coldRankMask;
  private Runnable detachmentListener = () -> {};
  private int activeBuildCount;
  private int locatingCount;
  private boolean hasFreedCopySlot;
  private long measuredRecordCount;
  private long measuredNanos;
  private boolean isShipping = true;
  private boolean hasSlack = true;
  private double meanAllowedWorkers;

  ReplayJob(int viewId) {
    this(viewId, new RateCap());
  }

  ReplayJob(int viewId, RateCap rateCap) {
    this.viewId = viewId;
    this.rateCap = rateCap;
    rateCap.addJob(this);
  }

  RateCap getRateCap() {
    return rateCap;
  }

  /** Returns the fraction of the rate cap that this shard adds to the node's. */
  double getCapShare() {
    return capShare;
  }

  /** Returns the cluster's rate cap, or 0. */
  double getMaxRecordsPerSecond() {
    return maxRecordsPerSecond;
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

  /** Returns why the replay cannot finish, or null. */
  @Nullable String findFailure() {
    return state == ViewState.REPLAYING ? failure : null;
  }

  void setFailure(String reason) {
    failure = reason;
  }

  /** Returns whether an active version reads the rows. */
  boolean isActive() {
    return isActive;
  }

  void setActive(boolean isActive) {
    this.isActive = isActive;
    hasLagged &= !isActive;
  }

  /** Records that the rows could not keep up on the event loop. */
  void recordLag() {
    hasLagged = !isActive;
  }

  /**
   * Moves an inactive group's recovery to slack once it has outlasted that of the active groups by
   * the freshness budget, so that a costly group cannot keep the node from becoming ready.
   */
  void limitInactiveRecovery(boolean delaysReadiness, long nowNanos) {
    recoveryDeadlineNanos =
        delaysReadiness
            ? Math.min(recoveryDeadlineNanos, nowNanos + FreshnessBudget.NANOS)
            : Long.MAX_VALUE;
    if (nowNanos >= recoveryDeadlineNanos) {
      recordLag();
    }
  }

  /**
   * Returns whether a replica needs the rows to count as serving. An inactive group that could not
   * keep up is not needed, and catches up on slack.
   */
  boolean isRequired() {
    return state == ViewState.READY && !hasLagged && !finishesOnSlack && !isRepairing;
  }

  /** Sets whether the replay stays throttled although index nodes have made its version READY. */
  void setFinishesOnSlack(boolean finishesOnSlack) {
    this.finishesOnSlack = finishesOnSlack;
  }

  /** Returns whether the version has become READY without this shard, which has yet to finish. */
  boolean isRepairing() {
    return isRepairing && state == ViewState.READY;
  }

  void setRepairing(boolean isRepairing) {
    this.isRepairing = isRepairing;
  }

  boolean isPaused() {
    return state == ViewState.PAUSED;
  }

  /**
   * Returns whether the job must leave the heap of its folds to a replay with a higher rate cap.
   */
  boolean isPreempted() {
    return getHeapLimitBytes() == 0;
  }

  /** Returns the heap that the node's folds of this replay may hold together. */
  long getHeapLimitBytes() {
    return isCapped() ? rateCap.getHeapShare().getLimitBytes() : Long.MAX_VALUE;
  }

  boolean hasFoldsLeft() {
    return hasFoldsLeft;
  }

  void setHasFoldsLeft(boolean hasFoldsLeft) {
    this.hasFoldsLeft = hasFoldsLeft;
  }

  /** Returns whether the replicas share their folds. A {@code READY} version waits for nobody. */
  boolean isShared() {
    return state != ViewState.READY;
  }

  boolean isCapped() {
    return maxRecordsPerSecond * capShare > 0 && state != ViewState.READY;
  }

  /** Rebuilding a required group is recovery, which live reads wait for. */
  WorkClass getWorkClass() {
    if (isRepairing()) {
      return WorkClass.REPAIR;
    }
    return isRequired() ? WorkClass.RECOVERY : WorkClass.REPLAY;
  }

  /** Takes no lock, since the event loop must not wait for a descheduled worker. */
  void update(ViewState newState, double newMaxRecordsPerSecond, double newCapShare) {
    capShare = newCapShare;
    state = newState;
    maxRecordsPerSecond = newMaxRecordsPerSecond;
  }

  /** Returns the fraction of the cluster's input that this shard holds, or 0 if it is unknown. */
  double getInputShare() {
    return inputShare;
  }

  void setInputShare(double inputShare) {
    this.inputShare = inputShare;
  }

  int getSliceRecordCount() {
    return isCapped()
        ? Math.clamp(
            (long) (rateCap.computeRecordsPerSecond() / SLICES_PER_SECOND_WHEN_CAPPED),
            1,
            MAX_SLICE_RECORDS)
        : MAX_SLICE_RECORDS;
  }

  /** Returns the most records that the rate cap allows in {@code nanos}. */
  long computeMaxRecordCount(long nanos) {
    return isCapped() ? (long) (rateCap.computeRecordsPerSecond() * nanos / 1e9) : Long.MAX_VALUE;
  }

  /** Returns how many input records tasks have folded here, and not loaded from a base. */
  long getFoldedCount() {
    return foldedCount.sum();
  }

  void addFoldedCount(long recordCount) {
    foldedCount.add(recordCount);
  }

  boolean isAtRateCap(long nowNanos) {
    return isCapped() && rateCap.isReached(nowNanos);
  }

  /** Returns the number of partitions that have the rows on their live path. */
  int getAttachedCount() {
    return attachedCount;
  }

  void addAttachedReplicas(int delta) {
    attachedCount += delta;
    if (delta < 0) {
      detachmentListener.run();
    }
  }

  /** Returns the {@link ColdRanks} of the shard's replicas, as of the last sample. */
  int getColdRankMask() {
    return coldRankMask;
  }

  void setColdRankMask(int coldRankMask) {
    this.coldRankMask = coldRankMask;
  }

  void setDetachmentListener(Runnable listener) {
    detachmentListener = listener;
  }

  boolean hasLocatingReplica() {
    return locatingCount > 0;
  }

  void addLocatingReplicas(int delta) {
    locatingCount += delta;
  }

  int getActiveBuildCount() {
    return activeBuildCount;
  }

  void addActiveBuilds(int delta) {
    activeBuildCount += delta;
  }

  /**
   * Records a finished fold for the peers.
   *
   * @param isShipped whether it ended with a base for them
   */
  void recordSharedFold(long recordCount, long elapsedNanos, boolean isShipped) {
    // Earlier folds count less and less, since the load and the rate cap change.
    measuredRecordCount += recordCount - measuredRecordCount / 4;
    measuredNanos += elapsedNanos - measuredNanos / 4;
    isShipping = isShipped;
  }

  /** Returns whether peers are expected to ship what they fold, as this node last did. */
  boolean isShipping() {
    return isShipping;
  }

  /** Returns how long this node takes to fold {@code recordCount} records of one partition. */
  long estimateFoldNanos(long recordCount) {
    double nanosPerRecord =
        measuredRecordCount == 0
            ? UNMEASURED_NANOS_PER_RECORD
            : (double) measuredNanos / measuredRecordCount;
    return (long)
        (recordCount
            * Math.max(nanosPerRecord, isCapped() ? 1e9 / rateCap.computeRecordsPerSecond() : 0));
  }

  /** Returns whether the node had slack at the last housekeeping. No copy starts without it. */
  boolean hasSlack() {
    return hasSlack;
  }

  /** Returns the CPUs that the node's admission has lately allowed for background work. */
  double getMeanAllowedWorkers() {
    return meanAllowedWorkers;
  }

  void setSlack(boolean hasSlack, double meanAllowedWorkers) {
    this.hasSlack = hasSlack;
    this.meanAllowedWorkers = meanAllowedWorkers;
  }

  boolean hasCopies() {
    return !copyCountsByPeer.isEmpty();
  }

  /** The limit is for each peer, so that a slow one delays no copy from another. */
  boolean canStartCopy(int peerId) {
    return copyCountsByPeer.getOrDefault(peerId, 0) < MAX_COPIES_PER_PEER;
  }

  /** Returns whether a copy has ended since the previous call. */
  boolean takeFreedCopySlot() {
    boolean wasFreed = hasFreedCopySlot;
    hasFreedCopySlot = false;
    return wasFreed;
  }

  void addCopies(int peerId, int delta) {
    hasFreedCopySlot |= delta < 0;
    copyCountsByPeer.merge(peerId, delta, (count, _) -> count + delta == 0 ? null : count + delta);
  }
}
