package io.freshpipe.core.serving.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.BaseRewriter;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/** Seals a partition's records into segments in memory, and folds them as a replay does. */
public final class SegmentReplay implements NodeClock {
  private final MemoryFileStore files = new MemoryFileStore();
  private final ManualTaskExecutor executor = new ManualTaskExecutor();
  private final PartitionHistory history;

  public SegmentReplay() {
    NodeRuntime runtime =
        new NodeRuntime(
            this, new SplittableRandom(1), Runnable::run, null, null, files, null, _ -> {});
    history = new PartitionHistory(0, runtime, executor);
    executor.runUntilIdle();
  }

  public void sealSegment(List<RecordBatch> batches) {
    history.sealBatches(
        batches,
        () -> {},
        failure -> {
          throw new AssertionError(failure);
        });
    executor.runUntilIdle();
  }

  public HistorySnapshot pinSnapshot() {
    return history.pinSnapshot();
  }

  /** Folds the offsets above {@code afterOffset} up to {@code throughOffset}, in short slices. */
  public void foldOffsets(
      ViewProgram program, TestRows rows, long afterOffset, long throughOffset, long evictionTime)
      throws IOException {

    long recordCount = 0;
    try (HistorySnapshot snapshot = history.pinSnapshot()) {
      Deque<SegmentRange> ranges = new ArrayDeque<>(snapshot.getRanges(afterOffset, throughOffset));
      while (!ranges.isEmpty()) {
        MergedFold.Size size =
            MergedFold.selectSize(program, ranges, Long.MAX_VALUE, Long.MAX_VALUE, evictionTime);
        try (MergedFold fold =
                new MergedFold(
                    program, ranges, size, evictionTime, BaseDirectory.forReplica(files, 0));
            BaseRewriter rewriter = rows.startRewrite(evictionTime)) {
          while (!fold.isFinished()) {
            recordCount += fold.foldSlice(rewriter, 50);
          }
          rows.finishRewrite(rewriter);
        }
      }
    }
    assertThat(recordCount).isEqualTo(throughOffset - afterOffset);
    assertThat(files.getOpenHandleCount()).isZero();
  }

  /** Folds all records up to {@code throughOffset} into empty rows, with a replay's own task. */
  public void runBuild(TestRows rows, long throughOffset, long evictionTime) {
    ViewProgram program = rows.getProgram();
    int programId = program.getDefinition().id();
    RowBase empty = RowBase.createEmpty(rows.directory, programId, rows.memory);
    HistorySnapshot snapshot = history.pinSnapshot();
    List<SegmentRange> ranges = snapshot.getRanges(0, throughOffset);
    BuildTask.Plan plan =
        new BuildTask.Plan(snapshot::close, ranges, List.of(), evictionTime, 0, 0, true);
    try (ViewBuild build = new ViewBuild(new LayeredRows(program, empty), 0)) {
      TestRows.runTask(new BuildTask(this, new ReplayJob(programId), build, plan));
      assertThat(build.getOffset()).isEqualTo(throughOffset);
      assertThat(build.getRows().getFoldedCount()).isEqualTo(throughOffset);
      rows.attachBase(
          TestRows.runTask(
              () -> RowBase.openFile(rows.directory, programId, throughOffset, rows.memory)));
    }
    assertThat(files.getOpenHandleCount()).isZero();
  }

  /** Returns the offset through which the first pass combines records, or 0 if it cannot. */
  public long findCombinedOffset(TestRows rows, long throughOffset, long evictionTime)
      throws IOException {
    try (HistorySnapshot snapshot = history.pinSnapshot();
        CombinedFold fold =
            new CombinedFold(
                rows.getProgram(),
                new ArrayDeque<>(snapshot.getRanges(0, throughOffset)),
                rows.memory,
                evictionTime)) {
      if (!fold.canSavePasses()) {
        return 0;
      }
      while (fold.isScanning() && !fold.hasOverflowed()) {
        fold.scanSlice(Integer.MAX_VALUE, /* takesNextRange= */ true);
      }
      return fold.hasOverflowed() ? 0 : fold.getLastOffset();
    }
  }

  @Override
  public long getMonotonicNanos() {
    return 1;
  }

  @Override
  public long getWallMillis() {
    throw new AssertionError("history must follow the log's time");
  }
}
