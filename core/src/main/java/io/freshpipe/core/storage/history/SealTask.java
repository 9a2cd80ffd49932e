package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.StagedRecord;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts contiguous batches into one segment. */
final class SealTask implements SlicedTask<Segment> {
  private static final int RECORDS_PER_SLICE = 2048;
  private static final int RUN_CACHE_SIZE = 64;

  private final SegmentDirectory directory;
  private final SegmentName name;
  private final Iterator<RecordBatch> batches;
  private final RecordCursor cursor = new RecordCursor();
  private final RecordDigest digest = new RecordDigest();
  private final NavigableMap<Long, SortedRun> runsBySection = new TreeMap<>();
  // A direct-mapped cache of runsBySection.
  private final @Nullable SortedRun[] cachedRuns = new SortedRun[RUN_CACHE_SIZE];
  private final long[] cachedSectionIds = new long[RUN_CACHE_SIZE];
  private final long maxPrecedingTime;
  private long nextOffset;
  private long maxLogAppendTime = Long.MIN_VALUE;
  private long maxLiveLogAppendTime = Long.MIN_VALUE;
  private @Nullable SegmentWriter writer;

  SealTask(
      SegmentDirectory directory, List<RecordBatch> batches, long sequence, Coverage coverage) {
    this.directory = directory;
    this.batches = batches.iterator();
    nextOffset = batches.getFirst().firstOffset();
    name = new SegmentName(nextOffset, batches.getLast().getLastOffset(), sequence);
    maxPrecedingTime = coverage.computeMaxPrecedingTime(batches.getFirst());
  }

  @Override
  public @Nullable Segment runSlice() throws IOException {
    if (batches.hasNext()) {
      for (long endOffset = nextOffset + RECORDS_PER_SLICE;
          nextOffset < endOffset && batches.hasNext(); ) {
        collectRecords(batches.next());
      }
    } else if (writer == null) {
      writer = new SegmentWriter(directory, name, /* isReplacement= */ false);
    } else if (!writer.runStep()) {
      Map.Entry<Long, SortedRun> section = runsBySection.pollFirstEntry();
      if (section == null) {
        Segment segment =
            writer.publishSegment(maxLogAppendTime, maxLiveLogAppendTime, maxPrecedingTime);
        segment.setLogDigest(digest.getValue());
        return segment;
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

  private void collectRecords(RecordBatch batch) {
    requireNextOffset(batch.firstOffset());
    batch.resetCursor(cursor);
    for (; cursor.next(); nextOffset++) {
      digest.addLogRecord(cursor, batch, nextOffset);
      if (cursor.getStreamId() != StagedRecord.STREAM_ID) {
        selectRun(SegmentFormat.computeSectionId(cursor.getStreamId(), cursor.getEntityId()))
            .addRecord(cursor, nextOffset, batch.backfill());
      }
    }
    requireNextOffset(batch.getLastOffset() + 1);
    maxLogAppendTime = Math.max(maxLogAppendTime, batch.logAppendTime());
    if (!batch.backfill() && batch.recordCount() > 0) {
      maxLiveLogAppendTime = Math.max(maxLiveLogAppendTime, batch.logAppendTime());
    }
  }

  private SortedRun selectRun(long sectionId) {
    int slot =
        (4 * SegmentFormat.getStreamId(sectionId) + SegmentFormat.getEntityId(sectionId))
            & (RUN_CACHE_SIZE - 1);
    SortedRun run = cachedRuns[slot];
    if (run == null || cachedSectionIds[slot] != sectionId) {
      run = runsBySection.computeIfAbsent(sectionId, _ -> new SortedRun());
      cachedRuns[slot] = run;
      cachedSectionIds[slot] = sectionId;
    }
    return run;
  }

  private void requireNextOffset(long expectedOffset) {
    if (nextOffset != expectedOffset) {
      throw new IllegalArgumentException(
          "a batch implies offset " + expectedOffset + ", not " + nextOffset);
    }
  }
}
