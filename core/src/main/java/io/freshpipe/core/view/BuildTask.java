package io.freshpipe.core.view;

import io.freshpipe.core.history.HistorySnapshot;
import io.freshpipe.core.history.SegmentRange;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances a {@link ViewBuild} in the background: it loads a checkpoint, folds segments, folds
 * batches from the log's tail, and writes checkpoints on the way. Replay, restart, catch-up and
 * periodic checkpoints are all this task.
 */
final class BuildTask implements SlicedTask<BuildTask.Result> {
  private static final Logger LOGGER = LoggerFactory.getLogger(BuildTask.class);
  private static final long PROGRESS_CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final NodeRuntime runtime;
  private final ReplayJob job;
  private final ViewBuild build;
  private final Plan plan;
  private final ArrayDeque<SegmentRange> ranges;
  private final Iterator<RecordBatch> batches;
  private boolean needsLoading;
  private CheckpointFile.@Nullable Reader reader;
  private CheckpointFile.@Nullable Writer writer;
  private @Nullable MergedFold fold;
  private long checkpointOffset;
  private long checkpointFoldedCount;
  private long checkpointNanos;
  private boolean isFinalCheckpointConsidered;
  private boolean isWrittenTransient;
  private boolean isHandedOver;

  /**
   * What a task does.
   *
   * @param checkpointOffset the newest checkpoint on disk; it is loaded if the build is behind it
   * @param history pinned segments, which the task releases
   * @param cappedThroughOffset later records arrived during the replay, and do not count against
   *     its rate cap, so that a replay slower than live traffic still ends
   */
  record Plan(
      int partition,
      long checkpointOffset,
      HistorySnapshot history,
      List<SegmentRange> ranges,
      List<RecordBatch> batches,
      long evictionTime,
      long cappedThroughOffset,
      long minCheckpointRecords,
      FinalCheckpoint finalCheckpoint) {}

  /** When a task writes a checkpoint at its end. */
  enum FinalCheckpoint {
    /** If that would shorten a restart. */
    FOR_RESTART,
    /** Also if loading it would cost the other replicas less than folding. */
    FOR_PEERS,
    ALWAYS
  }

  /**
   * The advanced build, and the offset of its newest checkpoint, which the task may have written as
   * a transient file.
   */
  record Result(ViewBuild build, long checkpointOffset, boolean isCheckpointTransient) {}

  /** Takes over {@code build}, and closes it unless the task succeeds. */
  BuildTask(NodeRuntime runtime, ReplayJob job, ViewBuild build, Plan plan) {
    this.runtime = runtime;
    this.job = job;
    this.build = build;
    this.plan = plan;
    ranges = new ArrayDeque<>(plan.ranges());
    batches = plan.batches().iterator();
    checkpointOffset = plan.checkpointOffset();
    needsLoading = build.getOffset() < checkpointOffset;
    checkpointNanos = runtime.clock().getMonotonicNanos();
  }

  @Override
  public @Nullable Result runSlice() throws IOException {
    if (needsLoading) {
      loadCheckpointBlock();
    } else if (writer != null) {
      writeCheckpointBlock(writer);
    } else if (fold != null || !ranges.isEmpty()) {
      foldHistorySlice();
    } else if (batches.hasNext()) {
      foldBatchSlice();
    } else if (!isFinalCheckpointConsidered) {
      isFinalCheckpointConsidered = true;
      startFinalCheckpointIfDue();
    } else {
      isHandedOver = true;
      return new Result(
          build, checkpointOffset, isWrittenTransient && checkpointOffset == build.getOffset());
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (HistorySnapshot _ = plan.history();
        Closeable _ = reader;
        Closeable _ = writer;
        Closeable _ = fold) {
      if (!isHandedOver) {
        build.close();
      }
    }
  }

  @Override
  public void discardResult(Result result) {
    result.build().close();
  }

  private void startFinalCheckpointIfDue() throws IOException {
    long rowBytes = build.getRows().getMemoryBytes();
    if (plan.finalCheckpoint() == FinalCheckpoint.ALWAYS
        || CheckpointCosts.shouldWrite(
            build.getOffset() - checkpointOffset, rowBytes, plan.minCheckpointRecords())) {
      startCheckpoint(/* isTransient= */ false);
    } else if (plan.finalCheckpoint() == FinalCheckpoint.FOR_PEERS
        && CheckpointCosts.shouldTransferCheckpoint(
            build.getFoldedCount() - checkpointFoldedCount,
            rowBytes,
            plan.minCheckpointRecords())) {
      // A checkpoint that replaces another must be as durable.
      startCheckpoint(/* isTransient= */ checkpointOffset == 0);
    }
  }

  private void loadCheckpointBlock() throws IOException {
    CheckpointFile checkpoint = getCheckpoint(checkpointOffset);
    if (reader == null) {
      reader =
          new CheckpointFile.Reader(runtime.files().openFile(checkpoint.getName()), checkpoint);
    }
    try {
      needsLoading = reader.readNextBlock(build.getRows());
    } catch (MalformedDataException e) {
      runtime.files().deletePath(checkpoint.getName());
      throw e;
    }
    if (!needsLoading) {
      build.setOffset(checkpointOffset);
      build.addFoldedCount(reader.getFoldedCount());
      recordCheckpoint();
    }
  }

  private void foldHistorySlice() throws IOException {
    if (fold == null) {
      // A checkpoint can be written only between folds, so a capped replay takes fewer ranges.
      long maxRecordCount =
          job.computeMaxRecordCount(PROGRESS_CHECKPOINT_NANOS) / build.getCapWeight();
      fold = new MergedFold(build, ranges, maxRecordCount, plan.evictionTime());
    }
    long recordCount =
        fold.foldSlice(job.isCapped() ? job.getSliceRecordCount() : Integer.MAX_VALUE);
    build.addFoldedCount(recordCount);
    chargeRecords(recordCount);
    if (fold.isFinished()) {
      build.setOffset(fold.getLastOffset());
      fold.close();
      fold = null;
      if (runtime.clock().getMonotonicNanos() - checkpointNanos > PROGRESS_CHECKPOINT_NANOS
          && !ranges.isEmpty()) {
        startCheckpoint(/* isTransient= */ false);
      }
    }
  }

  private void foldBatchSlice() {
    // Records in arrival order cost several times as much as records sorted by key.
    int remainingCount = job.getSliceRecordCount() / 2;
    // Live batches are tiny. A loop that only decodes their headers overlaps the cache misses.
    List<RecordBatch> sliceBatches = new ArrayList<>();
    do {
      sliceBatches.add(batches.next());
      remainingCount -= sliceBatches.getLast().recordCount();
    } while (remainingCount > 0 && batches.hasNext());
    for (RecordBatch batch : sliceBatches) {
      chargeRecords(build.projectBatch(batch, plan.evictionTime()));
    }
    build.applyUpdates(plan.evictionTime());
  }

  private void chargeRecords(long recordCount) {
    job.addFoldedCount(recordCount);
    if (build.getOffset() <= plan.cappedThroughOffset()) {
      job.chargeRecords(recordCount * build.getCapWeight());
    }
  }

  private void startCheckpoint(boolean isTransient) throws IOException {
    if (build.getOffset() > checkpointOffset) {
      try {
        writer =
            new CheckpointFile.Writer(
                runtime.files(), getCheckpoint(build.getOffset()), build, isTransient);
        isWrittenTransient = isTransient;
      } catch (IOException e) {
        abandonCheckpoint(e);
      }
    }
  }

  private void writeCheckpointBlock(CheckpointFile.Writer checkpointWriter) throws IOException {
    try {
      if (checkpointWriter.writeNextBlock()) {
        return;
      }
    } catch (IOException e) {
      abandonCheckpoint(e);
      return;
    }
    endCheckpoint();
    recordCheckpoint();
    DeleteCheckpointsTask.createForOlder(runtime.files(), getCheckpoint(checkpointOffset))
        .runSlice();
  }

  private void recordCheckpoint() {
    checkpointOffset = build.getOffset();
    checkpointFoldedCount = build.getFoldedCount();
    build.recordCheckpoint();
  }

  /** A checkpoint only saves time, so a full disk does not fail the build. */
  private void abandonCheckpoint(IOException cause) throws IOException {
    LOGGER.warn(
        "partition {}: skipped a checkpoint of view {}: {}",
        plan.partition(),
        job.getViewId(),
        cause.toString());
    endCheckpoint();
  }

  private void endCheckpoint() throws IOException {
    try (Closeable _ = writer) {
      writer = null;
      checkpointNanos = runtime.clock().getMonotonicNanos();
    }
  }

  private CheckpointFile getCheckpoint(long offset) {
    return new CheckpointFile(plan.partition(), job.getViewId(), offset);
  }
}
