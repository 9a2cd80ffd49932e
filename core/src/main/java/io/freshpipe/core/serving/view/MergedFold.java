package io.freshpipe.core.serving.view;

import io.freshpipe.core.compute.feature.BlockProjector;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.KeyMerger;
import io.freshpipe.core.storage.history.RunScanner;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.RowSink;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.io.IOException;
import java.util.Collection;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Folds all of a program's streams in some consecutive segment ranges, merged by key, so that each
 * row is decoded and encoded once for all of them. See journal/replay-roofline.md.
 */
final class MergedFold implements HistoryFold {
  /** Finding the next key visits every section. */
  static final int MAX_SECTION_COUNT = 64;

  /** The blocks of all sections together exceed the CPU's cache. */
  private static final int CACHE_MISS_FACTOR = 2;

  /** Up to this many records cost less as encoded updates than as a fold. */
  private static final int MAX_ENCODED_RECORD_COUNT = 8;

  private final KeyMerger merger;
  private final BlockProjector projector;
  private final RowWorkspace workspace;
  // Null without group_by.
  private final @Nullable GroupSorter sorter;
  private final ByteWriter updates = new ByteWriter();
  // The work for one record of each section.
  private final int[] recordWork;
  private int sectionCount;
  private long expiredCount;
  private @Nullable RowState row;
  private @Nullable RunScanner unfinishedRun;
  private int nextRecord;
  private long lastOffset;
  private long reportedSkipCount;
  // The current key's records in the current blocks, or 0 between two keys.
  private int keyRecordCount;
  private boolean isInRow;
  private boolean isFinished;

  /** How many ranges one fold takes, and the heap that it needs for them. */
  record Size(int rangeCount, long heapBytes) {}

  /**
   * Selects at least one range from the head of {@code ranges}, and more while they fit.
   *
   * @param maxRecordCount no further range is taken once this many records are reached
   */
  static Size selectSize(
      ViewProgram program,
      Deque<SegmentRange> ranges,
      long maxRecordCount,
      long maxHeapBytes,
      long evictionTime) {
    int[] streamIds = program.getStreamIds();
    Size size =
        new Size(0, program.getDefinition().groupBy().isEmpty() ? 0 : GroupSorter.HEAP_BYTES);
    long recordCount = 0;
    int sectionCount = 0;
    for (SegmentRange range : ranges) {
      long heapBytes = size.heapBytes();
      for (int streamId : streamIds) {
        SectionInput section = new SectionInput(program, range, streamId, evictionTime);
        recordCount += section.isExpired() ? 0 : section.getRecordCount();
        sectionCount += section.isExpired() ? 0 : 1;
        heapBytes += section.estimateHeapBytes();
      }
      if (size.rangeCount() > 0 && heapBytes > maxHeapBytes) {
        break;
      }
      size = new Size(size.rangeCount() + 1, heapBytes);
      if (sectionCount + streamIds.length > MAX_SECTION_COUNT || recordCount >= maxRecordCount) {
        break;
      }
    }
    return size;
  }

  /** Takes the ranges that {@link #selectSize} has selected from the head of {@code ranges}. */
  MergedFold(
      ViewProgram program,
      Deque<SegmentRange> ranges,
      Size size,
      long evictionTime,
      BaseDirectory directory) {
    ViewDefinition definition = program.getDefinition();
    sorter =
        definition.groupBy().isEmpty()
            ? null
            : new GroupSorter(directory, definition.id(), GroupSorter.BUFFER_BYTES);
    int[] streamIds = program.getStreamIds();
    projector = new BlockProjector(program, evictionTime);
    workspace = program.createRewriteWorkspace();
    recordWork = new int[Math.max(MAX_SECTION_COUNT, streamIds.length)];
    merger = new KeyMerger(recordWork.length);
    for (int i = 0; i < size.rangeCount(); i++) {
      SegmentRange range = ranges.removeFirst();
      lastOffset = range.getLastOffset();
      for (int streamId : streamIds) {
        addSection(new SectionInput(program, range, streamId, evictionTime));
      }
    }
  }

  /** A section that no window reaches is only counted, so a short window needs only one pass. */
  private void addSection(SectionInput section) {
    if (section.isExpired()) {
      expiredCount += section.getRecordCount();
    } else {
      projector.addSource(section.streamId(), merger.addSection(section.createQuery()));
      recordWork[sectionCount++] = CACHE_MISS_FACTOR * section.estimateRecordWork();
    }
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

  @Override
  public long getLastOffset() {
    return lastOffset;
  }

  @Override
  public long getFailedEventCount() {
    return projector.getFailedEventCount();
  }

  @Override
  public long getSkippedCount() {
    return reportedSkipCount;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public long foldSlice(RowSink sink, int maxCount) throws IOException {
    if (merger.startNextSection() || reportedSkipCount < expiredCount) {
      long previousCount = reportedSkipCount;
      reportedSkipCount = expiredCount + merger.getSkippedRecordCount();
      return reportedSkipCount - previousCount;
    }
    int recordCount = 0;
    for (long work = 0; work < SLICE_WORK && recordCount < maxCount; ) {
      if (sorter != null && sorter.isMerging()) {
        work += sorter.continueMerge(sink);
        continue;
      }
      if (!isInRow && !tryBeginRow(sink)) {
        break;
      }
      RunScanner run = unfinishedRun == null ? merger.nextRun() : unfinishedRun;
      if (run == null) {
        work += ROW_WORK;
        if (sorter == null) {
          work += (long) sink.endRow() * ROW_BYTE_WORK;
        } else {
          sorter.finishKey();
        }
        isInRow = false;
        keyRecordCount = 0;
        row = null;
        continue;
      }
      if (unfinishedRun == null && run.isInNewBlock()) {
        projector.projectBlock(run.getIndex(), run);
        work += (long) run.getRecordCount() * recordWork[run.getIndex()];
      }
      int start = unfinishedRun == null ? run.getRunStart() : nextRecord;
      nextRecord = addRecords(run, start, sink);
      unfinishedRun = nextRecord < run.getRunEnd() ? run : null;
      recordCount += nextRecord - start;
      work +=
          unfinishedRun == null
              ? CACHE_MISS_FACTOR * RUN_WORK
                  + (long) (nextRecord - start) * recordWork[run.getIndex()]
                  + updates.getSize()
              : SLICE_WORK;
    }
    return recordCount;
  }

  @Override
  public void close() throws IOException {
    try (GroupSorter _ = sorter) {
      merger.close();
    }
  }

  private boolean tryBeginRow(RowSink sink) throws IOException {
    keyRecordCount = keyRecordCount == 0 ? merger.nextKey() : keyRecordCount;
    if (keyRecordCount == 0) {
      isFinished = true;
      return false;
    }
    isInRow =
        sorter != null || sink.tryBeginRow(merger.getKey().getArray(), merger.getKey().getSize());
    return isInRow;
  }

  /** Passes on records of {@code run} from {@code start} on, and returns their end. */
  private int addRecords(RunScanner run, int start, RowSink sink) throws IOException {
    int end = run.getRunEnd();
    if (sorter != null) {
      int sortedEnd =
          projector.encodeGroupedRecords(
              run.getIndex(), run, start, end, merger.getKey(), sorter::addUpdate);
      sorter.startSpillIfFull();
      return sortedEnd;
    }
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
