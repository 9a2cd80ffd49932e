package io.freshpipe.core.view;

import io.freshpipe.core.feature.BlockProjector;
import io.freshpipe.core.feature.RowState;
import io.freshpipe.core.feature.RowWorkspace;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.history.KeyMerger;
import io.freshpipe.core.history.RunScanner;
import io.freshpipe.core.history.SegmentRange;
import io.freshpipe.core.rowstore.RowSink;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Folds all of a program's streams in some consecutive segment ranges, merged by key, so that each
 * row is decoded and encoded once for all of them. See journal/replay-roofline.md.
 */
final class MergedFold implements Closeable {
  // The work of a slice, in units of the time to fold one record into a few features.
  private static final int SLICE_WORK = 6000;
  private static final int FEATURES_PER_WORK = 24;
  private static final int ROW_WORK = 5;
  private static final int RUN_WORK = 3;
  private static final int ROW_BYTES_PER_WORK = 8;
  private static final int UPDATE_BYTES_PER_WORK = 64;

  /** Up to this many records cost less as encoded updates than as a fold. */
  private static final int MAX_ENCODED_RECORD_COUNT = 8;

  private final ViewProgram program;
  private final KeyMerger merger = new KeyMerger();
  private final BlockProjector projector;
  private final RowWorkspace workspace;
  private final ByteWriter updates = new ByteWriter();
  private final int maxWork;
  private @Nullable RowState row;
  private @Nullable RunScanner unfinishedRun;
  private int nextRecord;
  private long lastOffset;
  private long reportedSkipCount;
  // The current key's records in the current blocks, or 0 between two keys.
  private int keyRecordCount;
  private boolean isInRow;
  private boolean isFinished;

  /**
   * Takes at least one range from the head of {@code ranges}.
   *
   * @param maxRecordCount no further range is taken once this many records are reached
   */
  MergedFold(
      ViewProgram program, Deque<SegmentRange> ranges, long maxRecordCount, long evictionTime) {
    this.program = program;
    int entityId = program.getDefinition().entityId();
    int[] streamIds = program.getStreamIds();
    projector = new BlockProjector(program, evictionTime);
    workspace = program.acquireWorkspace();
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
        projector.addSource(
            streamId, merger.addSection(range, streamId, entityId, fieldIndexes, minEventTime));
        sectionCount++;
      }
    } while (!ranges.isEmpty()
        && sectionCount + streamIds.length <= KeyMerger.MAX_SECTION_COUNT
        && recordCount < maxRecordCount);
  }

  /** Returns the number of a program's input records in {@code ranges}. */
  static long countInputs(ViewProgram program, Collection<SegmentRange> ranges) {
    long inputCount = 0;
    for (int streamId : program.getStreamIds()) {
      for (SegmentRange range : ranges) {
        inputCount += range.getRecordCount(streamId, program.getDefinition().entityId());
      }
    }
    return inputCount;
  }

  /** Returns the offset that the rows are at once the fold is finished. */
  long getLastOffset() {
    return lastOffset;
  }

  long getFailedEventCount() {
    return projector.getFailedEventCount();
  }

  boolean isFinished() {
    return isFinished;
  }

  /**
   * Passes runs to {@code sink} until it has {@code maxCount} records. Returns their number plus
   * that of skipped records.
   */
  long foldSlice(RowSink sink, int maxCount) throws IOException {
    if (merger.startNextSection()) {
      long previousCount = reportedSkipCount;
      reportedSkipCount = merger.getSkippedRecordCount();
      return reportedSkipCount - previousCount;
    }
    int recordCount = 0;
    for (int work = 0;
        work < maxWork && recordCount < maxCount && (isInRow || tryBeginRow(sink)); ) {
      RunScanner run = unfinishedRun == null ? merger.nextRun() : unfinishedRun;
      if (run == null) {
        work += ROW_WORK + sink.endRow() / ROW_BYTES_PER_WORK;
        isInRow = false;
        keyRecordCount = 0;
        row = null;
        continue;
      }
      if (unfinishedRun == null && run.isInNewBlock()) {
        projector.projectBlock(run.getIndex(), run);
        work += run.getRecordCount();
      }
      int start = unfinishedRun == null ? run.getRunStart() : nextRecord;
      nextRecord = addRecords(run, start, sink);
      unfinishedRun = nextRecord < run.getRunEnd() ? run : null;
      recordCount += nextRecord - start;
      work +=
          unfinishedRun == null
              ? RUN_WORK + nextRecord - start + updates.getSize() / UPDATE_BYTES_PER_WORK
              : maxWork;
    }
    return recordCount;
  }

  @Override
  public void close() throws IOException {
    merger.close();
  }

  private boolean tryBeginRow(RowSink sink) throws IOException {
    keyRecordCount = keyRecordCount == 0 ? merger.nextKey() : keyRecordCount;
    if (keyRecordCount == 0) {
      program.releaseWorkspace(workspace);
      isFinished = true;
      return false;
    }
    isInRow = sink.tryBeginRow(merger.getKey().getArray(), merger.getKey().getSize());
    return isInRow;
  }

  /** Passes on records of {@code run} from {@code start} on, and returns their end. */
  private int addRecords(RunScanner run, int start, RowSink sink) {
    int end = run.getRunEnd();
    if (row == null && Math.max(keyRecordCount, end - start) > MAX_ENCODED_RECORD_COUNT) {
      row = sink.openRow();
    }
    updates.truncate(0);
    if (row != null) {
      return projector.foldRecords(run.getIndex(), start, end, row, workspace);
    }
    int encodedEnd = projector.encodeRecords(run.getIndex(), start, end, updates);
    if (updates.getSize() > 0) {
      sink.addUpdates(updates.getArray(), updates.getSize());
    }
    return encodedEnd;
  }
}
