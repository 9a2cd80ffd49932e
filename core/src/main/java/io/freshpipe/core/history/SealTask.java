package io.freshpipe.core.history;

import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts contiguous batches into one segment. */
final class SealTask implements SlicedTask<Segment> {
  private static final int RECORDS_PER_SLICE = 4096;

  private final SegmentDirectory directory;
  private final SegmentName name;
  private final List<RecordBatch> batches;
  private final RecordCursor cursor = new RecordCursor();
  private final NavigableMap<Long, SortedRun> runsBySection = new TreeMap<>();
  private final long maxPrecedingTime;
  private int batchIndex = -1;
  private long nextOffset;
  private long maxSourceTime = Long.MIN_VALUE;
  private long maxLiveSourceTime = Long.MIN_VALUE;
  private @Nullable SegmentWriter writer;

  SealTask(
      SegmentDirectory directory, List<RecordBatch> batches, long sequence, Coverage coverage) {
    this.directory = directory;
    this.batches = batches;
    nextOffset = batches.getFirst().firstOffset();
    name = new SegmentName(nextOffset, batches.getLast().getLastOffset(), sequence);
    maxPrecedingTime = coverage.computeMaxPrecedingTime(batches.getFirst());
  }

  @Override
  public @Nullable Segment runSlice() throws IOException {
    if (batchIndex < 0) {
      batchIndex = 0;
      startBatch();
    } else if (batchIndex < batches.size()) {
      collectRecords();
    } else if (writer == null) {
      writer = new SegmentWriter(directory, name);
    } else if (!writer.runStep()) {
      Map.Entry<Long, SortedRun> section = runsBySection.pollFirstEntry();
      if (section == null) {
        return writer.publishSegment(maxSourceTime, maxLiveSourceTime, maxPrecedingTime);
      }
      writer.startSection(
          section.getKey(), RetentionRule.KEEP_ALL, List.of(section.getValue()), _ -> true);
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private void collectRecords() {
    SortedRun run = null;
    long runSectionId = 0;
    for (int i = 0; i < RECORDS_PER_SLICE && batchIndex < batches.size(); i++) {
      if (cursor.next()) {
        long sectionId = SegmentFormat.computeSectionId(cursor.getStreamId(), cursor.getEntityId());
        if (run == null || sectionId != runSectionId) {
          run = runsBySection.computeIfAbsent(sectionId, _ -> new SortedRun(batches));
          runSectionId = sectionId;
        }
        run.addRecord(batchIndex, cursor, nextOffset++);
      } else {
        requireNextOffset(batches.get(batchIndex).getLastOffset() + 1);
        if (++batchIndex < batches.size()) {
          startBatch();
        }
      }
    }
  }

  private void startBatch() {
    RecordBatch batch = batches.get(batchIndex);
    requireNextOffset(batch.firstOffset());
    batch.resetCursor(cursor);
    maxSourceTime = Math.max(maxSourceTime, batch.sourceTime());
    if (!batch.backfill() && batch.recordCount() > 0) {
      maxLiveSourceTime = Math.max(maxLiveSourceTime, batch.sourceTime());
    }
  }

  private void requireNextOffset(long expectedOffset) {
    if (nextOffset != expectedOffset) {
      throw new IllegalArgumentException(
          "batch " + batchIndex + " implies offset " + expectedOffset + ", not " + nextOffset);
    }
  }
}
