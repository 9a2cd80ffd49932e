package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.PartialRows;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.rowstore.BaseRewriter;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.core.storage.rowstore.RowSink;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Advances a {@link ViewBuild} in the background, for a replay, a restart or a catch-up. A little
 * history, and the log's tail, go to chains, so the base is not read. More history is folded in
 * passes that each rewrite the base, in bounded memory. Each fold, and the tail, is a step that
 * reserves its heap before it starts.
 */
final class BuildTask implements SlicedTask<ViewBuild> {
  private static final long PROGRESS_BASE_NANOS = TimeUnit.SECONDS.toNanos(30);
  static final int TYPICAL_UPDATE_BYTES = 32;

  /** The chunks of the old and the new base, a batch of updates, and a row that is not large. */
  private static final int BUFFER_BYTES = 2 << 20;

  private final NodeClock clock;
  private final ReplayJob job;
  private final ViewBuild build;
  private final LayeredRows rows;
  private final Plan plan;
  private final ArrayDeque<SegmentRange> ranges;
  private final Iterator<RecordBatch> batches;
  private final boolean rewritesBase;
  private final long minStepBytes;
  // Null between two steps.
  private MergedFold.@Nullable Size stepSize;
  private @Nullable RecordBatch unfinishedBatch;
  // Becomes the fold once it has scanned its ranges.
  private @Nullable CombinedFold scan;
  private long scanDeadlineNanos;
  private boolean isCombiningUseful = true;
  private @Nullable HistoryFold fold;
  private @Nullable RowSink chainSink;
  private @Nullable BaseRewriter rewriter;
  private @Nullable SlicedTask<RowBase> merge;
  private long durableNanos;
  private boolean isHandedOver;
  // The build's offset does not advance within a fold, which may end far beyond the capped offset.
  private long remainingCappedCount;
  // Null once no remaining record counts against the rate cap.
  private volatile RateCap.@Nullable Ticket ticket;
  // What the task has added to the replay's FoldHeapShare.
  private volatile long heldBytes;
  // The current fold's skipped records that chargeRecords has seen.
  private long skippedCount;

  /**
   * What a task does.
   *
   * @param pin keeps the files of {@code ranges}; the task closes it
   * @param cappedThroughOffset later records arrived during the replay, and do not count against
   *     its rate cap, so that a replay slower than live traffic still ends
   * @param endsWithBase whether the result should be a base without chains, for peers to copy
   */
  record Plan(
      Closeable pin,
      List<SegmentRange> ranges,
      List<RecordBatch> batches,
      long evictionTime,
      long cappedThroughOffset,
      long maxChainBytes,
      boolean endsWithBase) {}

  /** Takes over {@code build}, and closes it unless the task succeeds. */
  BuildTask(NodeClock clock, ReplayJob job, ViewBuild build, Plan plan) {
    this.clock = clock;
    this.job = job;
    this.build = build;
    this.plan = plan;
    remainingCappedCount = Math.max(0, plan.cappedThroughOffset() - build.getOffset());
    rows = build.getRows();
    // A fold and a rewriter each have a workspace.
    minStepBytes = BUFFER_BYTES + 2 * rows.getProgram().estimateWorkspaceBytes();

    rows.raiseEvictionTime(plan.evictionTime());
    ranges = new ArrayDeque<>(plan.ranges());
    batches = plan.batches().iterator();
    durableNanos = clock.getMonotonicNanos();
    rewritesBase =
        hasFreeSpace()
            && (plan.endsWithBase()
                || build.hasOverflowedChains()
                || MergedFold.countInputs(rows.getProgram(), ranges)
                    > plan.maxChainBytes() / TYPICAL_UPDATE_BYTES);
  }

  /** Subjects the task to the rate cap. Call it before the task is submitted. */
  void takeRateCapTicket() {
    if (remainingCappedCount > 0) {
      ticket = job.getRateCap().takeTicket(build.getOffset() == 0);
    }
  }

  @Override
  public boolean isThrottled(long nowNanos) {
    RateCap cap = job.getRateCap();
    RateCap.Ticket heldTicket = ticket;
    return job.isPaused()
        || (heldTicket != null
            && job.isCapped()
            && ((stepSize == null && !cap.getHeapShare().allowsStep())
                || !cap.hasPermit(heldTicket, nowNanos)));
  }

  /**
   * Returns whether the task holds heap beyond its replay's share while it waits for an earlier
   * fold, as after the start of another replay. Any thread may call this.
   */
  boolean holdsExcessHeap() {
    RateCap.Ticket heldTicket = ticket;
    return heldTicket != null
        && heldBytes > 0
        && job.isCapped()
        && !job.getRateCap().isFirst(heldTicket)
        && job.getRateCap().getHeapShare().isExceeded();
  }

  @Override
  public @Nullable ViewBuild runSlice() throws IOException {
    if (stepSize == null) {
      stepSize = selectStepSize();
      updateHeldBytes();
      return null;
    }
    isHandedOver = !tryRunStep();
    if (remainingCappedCount == 0 || build.getOffset() >= plan.cappedThroughOffset()) {
      releaseTicket();
    }
    updateHeldBytes();
    build.publishProgress();
    return isHandedOver ? build : null;
  }

  @Override
  public long estimateHeapBytes() {
    if (stepSize == null) {
      return 0;
    }
    long foldBytes =
        (scan == null ? fold : scan) instanceof CombinedFold combined
            ? combined.estimateMaxHeapBytes()
            : stepSize.heapBytes();
    return minStepBytes
        + foldBytes
        + (rewriter == null ? 0 : rewriter.estimateLargeRowBytes())
        + (merge == null ? 0 : merge.estimateHeapBytes());
  }

  @Override
  public void close() throws IOException {
    releaseTicket();
    updateHeldBytes();
    try (Closeable _ = plan.pin();
        Closeable _ = scan;
        Closeable _ = fold;
        Closeable _ = rewriter;
        SlicedTask<RowBase> _ = merge) {
      if (!isHandedOver) {
        build.close();
      }
    }
  }

  @Override
  public void discardResult(ViewBuild result) {
    result.close();
  }

  private void releaseTicket() {
    RateCap.Ticket heldTicket = ticket;
    if (heldTicket != null) {
      job.getRateCap().releaseTicket(heldTicket);
      ticket = null;
    }
  }

  /** A task without a ticket waits for no cap, so it soon frees its heap. */
  private void updateHeldBytes() {
    long byteCount = ticket == null ? 0 : estimateHeapBytes();
    if (byteCount != heldBytes) {
      job.getRateCap().getHeapShare().updateStepBytes(heldBytes, byteCount);
      heldBytes = byteCount;
    }
  }

  private MergedFold.Size selectStepSize() {
    // Progress is saved only between folds, so a capped replay takes fewer ranges.
    long maxRecordCount = job.computeMaxRecordCount(PROGRESS_BASE_NANOS) / build.getCapWeight();
    if (ticket != null) {
      job.getRateCap()
          .getHeapShare()
          .recordMinStepBytes(minStepBytes + selectSize(0, 0).heapBytes());
    }
    // Two of the largest folds fit. A capped one lasts long, so it leaves room for two later
    // replays.
    long maxBytes =
        job.isCapped()
            ? Math.min(rows.getMemory().getMaxFoldBytes() * 2 / 3, job.getHeapLimitBytes())
            : rows.getMemory().getMaxFoldBytes();
    return selectSize(maxRecordCount, Math.max(0, maxBytes - minStepBytes));
  }

  private MergedFold.Size selectSize(long maxRecordCount, long maxHeapBytes) {
    return MergedFold.selectSize(
        rows.getProgram(), ranges, maxRecordCount, maxHeapBytes, rows.getEvictionTime());
  }

  /** Returns false if nothing is left to do. */
  private boolean tryRunStep() throws IOException {
    boolean hasHistory = scan != null || fold != null || !ranges.isEmpty();
    if (merge != null) {
      continueMerge(merge);
    } else if (hasHistory && !rewritesBase) {
      return tryChainHistory();
    } else if (hasHistory && rows.getChainBytes() == 0) {
      continueRewrite();
    } else if (hasHistory || exceedsChainLimit(false)) {
      startMerge();
    } else if (unfinishedBatch != null || batches.hasNext()) {
      chainBatches();
    } else if (!rows.getBase().isDurable()
        || (plan.endsWithBase() && rows.getChainBytes() > 0 && hasFreeSpace())) {
      startMerge();
    } else {
      return false;
    }
    return true;
  }

  /** Returns false after an overflow, from which the next task starts again with a rewrite. */
  private boolean tryChainHistory() throws IOException {
    if (exceedsChainLimit(rows.getMemory().hasChainBacklog())) {
      build.discardChains();
      return false;
    }
    HistoryFold current = openFold();
    chainSink = chainSink == null ? rows.createChainSink() : chainSink;
    foldSlice(current, chainSink);
    if (current.isFinished()) {
      endFold(current);
    }
    return true;
  }

  private void continueRewrite() throws IOException {
    if (scan == null && fold == null && isCombiningUseful) {
      CombinedFold combined =
          new CombinedFold(rows.getProgram(), ranges, rows.getMemory(), rows.getEvictionTime());
      boolean fitsShare = minStepBytes + combined.estimateMaxHeapBytes() <= job.getHeapLimitBytes();
      scan = fitsShare && combined.canSavePasses() ? combined : null;
      scanDeadlineNanos = clock.getMonotonicNanos() + PROGRESS_BASE_NANOS;
    }
    if (scan != null) {
      continueScan(scan);
      return;
    }
    HistoryFold current = openFold();
    if (rewriter == null) {
      boolean isDurable =
          ranges.isEmpty()
              ? !plan.endsWithBase()
              : job.isCapped() || clock.getMonotonicNanos() - durableNanos > PROGRESS_BASE_NANOS;
      rewriter = rows.startRewrite(current.getLastOffset(), isDurable);
    }
    if (!current.isFinished()) {
      continueRewrite(current, rewriter);
      return;
    }
    RowBase base = rewriter.tryFinishBase(rows.getFoldedCount());
    if (base != null) {
      try (Closeable _ = rewriter) {
        rewriter = null;
        replaceBase(base);
      }
      endFold(current);
    }
  }

  private void continueRewrite(HistoryFold current, BaseRewriter target) throws IOException {
    try {
      foldSlice(current, target);
    } catch (PartialRows.OrderRequiredException _) {
      try (target) {
        rewriter = null;
        fold = null;
        cancelCombining((CombinedFold) current);
      }
    }
  }

  private void cancelCombining(CombinedFold current) throws IOException {
    scan = null;
    isCombiningUseful = false;
    rows.addFoldedCount(-current.cancelScan());
    stepSize = null;
    skippedCount = 0;
  }

  private void continueScan(CombinedFold current) throws IOException {
    addFoldedRecords(
        current,
        current.scanSlice(getMaxSliceCount(), clock.getMonotonicNanos() < scanDeadlineNanos));
    if (current.hasOverflowed()) {
      cancelCombining(current);
    } else if (!current.isScanning()) {
      scan = null;
      isCombiningUseful = !current.hasFilledEarly();
      fold = current;
    }
  }

  private HistoryFold openFold() {
    if (fold == null) {
      fold =
          new MergedFold(
              rows.getProgram(),
              ranges,
              Objects.requireNonNull(stepSize),
              rows.getEvictionTime(),
              rows.getBase().getDirectory());
    }
    return fold;
  }

  private void foldSlice(HistoryFold current, RowSink sink) throws IOException {
    addFoldedRecords(current, current.foldSlice(sink, getMaxSliceCount()));
  }

  private int getMaxSliceCount() {
    return job.isCapped() ? job.getSliceRecordCount() : Integer.MAX_VALUE;
  }

  private void addFoldedRecords(HistoryFold current, long recordCount) {
    long newSkippedCount = current.getSkippedCount() - skippedCount;
    skippedCount += newSkippedCount;
    rows.addFoldedCount(recordCount);
    chargeRecords(recordCount, newSkippedCount);
  }

  private void endFold(HistoryFold finished) throws IOException {
    build.getProjection().addFailedEvents(finished.getFailedEventCount());
    build.setOffset(finished.getLastOffset());
    fold = null;
    chainSink = null;
    stepSize = null;
    skippedCount = 0;
    finished.close();
  }

  private void chainBatches() {
    // Records in arrival order cost several times as much as records sorted by key.
    int remainingCount = job.getSliceRecordCount() / 2;
    do {
      RecordBatch batch = unfinishedBatch == null ? batches.next() : unfinishedBatch;
      remainingCount -= batch.recordCount();
      chargeRecords(build.foldBatch(batch, plan.evictionTime()), 0);
      unfinishedBatch = build.getOffset() < batch.getLastOffset() ? batch : null;
    } while (unfinishedBatch == null && remainingCount > 0 && batches.hasNext());
  }

  private void startMerge() {
    merge = rows.startMerge(build.getOffset(), /* compactsAllRows= */ false);
  }

  private void continueMerge(SlicedTask<RowBase> current) throws IOException {
    RowBase base = current.runSlice();
    if (base != null) {
      merge = null;
      replaceBase(base);
      current.close();
    }
  }

  private void replaceBase(RowBase base) {
    rows.replaceBase(base);
    durableNanos = base.isDurable() ? clock.getMonotonicNanos() : durableNanos;
  }

  /** Without space for a base, chains may take all the memory that the node allows them. */
  private boolean exceedsChainLimit(boolean hasBacklog) throws IOException {
    if (hasFreeSpace()) {
      return rows.getChainBytes() > (hasBacklog ? 0 : plan.maxChainBytes());
    }
    RowMemory memory = rows.getMemory();
    if (memory.getChainBytes() > memory.getMaxChainBytes()
        || rows.getChainBytes() > LayeredRows.MAX_CHAIN_BYTES) {
      throw new IOException(
          "the updates exceed memory_limit, and the disk has no space for a base");
    }
    return false;
  }

  private boolean hasFreeSpace() {
    return rows.getBase().getDirectory().hasFreeSpace();
  }

  /** Of {@code recordCount} records, {@code freeCount} were skipped, and cost no permit. */
  private void chargeRecords(long recordCount, long freeCount) {
    job.addFoldedCount(recordCount);
    if (build.getOffset() <= plan.cappedThroughOffset()) {
      long cappedCount = Math.min(recordCount, remainingCappedCount);
      remainingCappedCount -= cappedCount;
      if (job.isCapped()) {
        job.getRateCap().chargeRecords(Math.max(0, cappedCount - freeCount) * build.getCapWeight());
      }
    }
  }
}
