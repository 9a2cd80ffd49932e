package io.freshpipe.core.view;

import io.freshpipe.core.feature.RowBuilder;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.history.KeyMerger;
import io.freshpipe.core.history.RunScanner;
import io.freshpipe.core.history.SegmentRange;
import java.io.Closeable;
import java.io.IOException;
import java.util.Deque;

/**
 * Folds all of a view's streams in some consecutive segment ranges, merged by key, so that each row
 * is decoded and encoded once for all of them. See journal/replay-roofline.md.
 */
final class MergedFold implements Closeable {
  // The work of a slice, in units of the time to fold one record into a few features.
  private static final int SLICE_WORK = 6000;
  private static final int FEATURES_PER_WORK = 24;
  private static final int ROW_WORK = 5;
  private static final int RUN_WORK = 3;
  private static final int ROW_BYTES_PER_WORK = 8;

  private final KeyMerger merger = new KeyMerger();
  private final RowBuilder builder;
  private final int maxWork;
  private long lastOffset;
  private long reportedSkipCount;
  private boolean isInRow;
  private boolean isFinished;

  /**
   * Takes at least one range from the head of {@code ranges}.
   *
   * @param maxRecordCount no further range is taken once this many records are reached
   */
  MergedFold(ViewBuild build, Deque<SegmentRange> ranges, long maxRecordCount, long evictionTime) {
    ViewProgram program = build.getProgram();
    int entityId = program.getDefinition().entityId();
    int[] streamIds = program.getStreamIds();
    builder = build.getRows().createBuilder(evictionTime);
    maxWork =
        SLICE_WORK / Math.ceilDiv(program.getDefinition().features().size(), FEATURES_PER_WORK);
    int sectionCount = 0;
    long recordCount = 0;
    do {
      SegmentRange range = ranges.removeFirst();
      lastOffset = range.getLastOffset();
      for (int streamId : streamIds) {
        long maxEventTime = range.getMaxEventTime(streamId, entityId);
        recordCount += range.getRecordCount(streamId, entityId);
        int[] fieldIndexes = program.getFieldIndexes(streamId, maxEventTime, evictionTime);
        long minEventTime = program.computeMinEventTime(streamId, evictionTime);
        builder.addSource(
            streamId, merger.addSection(range, streamId, entityId, fieldIndexes, minEventTime));
        sectionCount++;
      }
    } while (!ranges.isEmpty()
        && sectionCount + streamIds.length <= KeyMerger.MAX_SECTION_COUNT
        && recordCount < maxRecordCount);
  }

  /** Returns the offset that the rows are at once the fold is finished. */
  long getLastOffset() {
    return lastOffset;
  }

  boolean isFinished() {
    return isFinished;
  }

  /**
   * Folds runs until it has {@code maxCount} records. Returns their number plus that of skipped
   * records.
   */
  long foldSlice(int maxCount) throws IOException {
    if (merger.startNextSection()) {
      long previousCount = reportedSkipCount;
      reportedSkipCount = merger.getSkippedRecordCount();
      return reportedSkipCount - previousCount;
    }
    int recordCount = 0;
    for (int work = 0; work < maxWork && recordCount < maxCount && !isFinished; ) {
      if (!isInRow) {
        beginRow();
        continue;
      }
      RunScanner run = merger.nextRun();
      if (run == null) {
        work += ROW_WORK + builder.endRow() / ROW_BYTES_PER_WORK;
        isInRow = false;
        continue;
      }
      if (run.isInNewBlock()) {
        builder.projectBlock(run.getIndex(), run);
        work += run.getRecordCount();
      }
      builder.addRun(run.getIndex(), run.getRunStart(), run.getRunEnd());
      recordCount += run.getRunEnd() - run.getRunStart();
      work += RUN_WORK + run.getRunEnd() - run.getRunStart();
    }
    builder.updateAccounting();
    return recordCount;
  }

  @Override
  public void close() throws IOException {
    merger.close();
  }

  private void beginRow() {
    int recordCount = merger.nextKey();
    isInRow = recordCount > 0;
    if (isInRow) {
      builder.beginRow(merger.getKey(), recordCount);
    } else {
      builder.finish();
      isFinished = true;
    }
  }
}
