package io.freshpipe.core.log.partition;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.log.state.StagingTracker;
import io.freshpipe.core.storage.history.OldestEventTimes;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.StagedRecord;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last offset of a replica's log, committed or not, and a summary of the appended records. */
final class LogEnd {
  private final int partition;
  private final StagingTracker staging = new StagingTracker();
  private final OldestEventTimes oldestEventTimes = new OldestEventTimes();
  private final Map<Integer, Long> lastRejectedOffsets = new HashMap<>();
  private long offset;
  private long logAppendTime;
  // The entry that ends at offset, or 0 if that is unknown, and its log append time.
  private long lastBatchIndex;
  private long lastBatchLogAppendTime;

  LogEnd(int partition, IndexedWatermark snapshotMark) {
    this.partition = partition;
    restartFrom(snapshotMark);
  }

  long getOffset() {
    return offset;
  }

  /** Returns the highest log append time, that of discarded entries included. */
  long getLogAppendTime() {
    return logAppendTime;
  }

  StagingTracker getStaging() {
    return staging;
  }

  Map<Integer, Long> getLastRejectedOffsets() {
    return lastRejectedOffsets;
  }

  boolean hasEventBefore(int streamId, long timeMillis) {
    return oldestEventTimes.hasEventBefore(streamId, timeMillis);
  }

  /**
   * Returns the mark of the last batch if it follows {@code afterIndex} and is at most {@code
   * throughIndex}, and otherwise null. Decoding the entries would miss the CPU cache for each.
   */
  @Nullable IndexedWatermark findLastBatchMark(long afterIndex, long throughIndex) {
    return afterIndex < lastBatchIndex && lastBatchIndex <= throughIndex
        ? new IndexedWatermark(
            lastBatchIndex, new Watermark(offset, lastBatchLogAppendTime, Watermark.NO_PROOF))
        : null;
  }

  /** Adds the batch of the new entry at {@code index}. */
  void appendBatch(long index, RecordBatch batch) {
    if (batch.firstOffset() != offset + 1) {
      throw new IllegalStateException(
          "partition %d: entry %d starts at offset %d, but the last offset is %d"
              .formatted(partition, index, batch.firstOffset(), offset));
    }
    addRecords(batch);
    lastBatchIndex = index;
    lastBatchLogAppendTime = batch.logAppendTime();
  }

  /** Adds a batch whose entry's index is unknown. */
  void addRecords(RecordBatch batch) {
    RecordCursor record = new RecordCursor();
    batch.resetCursor(record);
    while (record.next()) {
      oldestEventTimes.addTime(record.getStreamId(), record.getTimeMillis());
      if (record.getEntityId() == RejectedFormat.ENTITY_ID) {
        lastRejectedOffsets.put(record.getStreamId(), batch.getLastOffset());
      } else if (record.getStreamId() == StagedRecord.STREAM_ID) {
        staging.addRecord(record, batch.firstOffset());
      }
    }
    offset = batch.getLastOffset();
    logAppendTime = Math.max(logAppendTime, batch.logAppendTime());
  }

  /** Removes the last batch, which must follow {@code publishedOffset}. */
  void discardBatch(RecordBatch batch, long publishedOffset) {
    if (batch.getLastOffset() != offset || batch.firstOffset() <= publishedOffset) {
      throw new IllegalStateException(
          "partition %d: the discarded offsets %d to %d must end at the last offset %d, and follow the published offset %d"
              .formatted(
                  partition, batch.firstOffset(), batch.getLastOffset(), offset, publishedOffset));
    }
    offset = batch.firstOffset() - 1;
    lastBatchIndex = 0;
    staging.discardFrom(batch.firstOffset());
  }

  void addSplitPoint(SplitPoint point) {
    if (point.offset() > offset) {
      offset = point.offset();
      logAppendTime = Math.max(logAppendTime, point.logAppendTime());
      lastBatchIndex = 0;
    }
  }

  void discardSplitPoint(SplitPoint point) {
    offset = point.previousOffset();
  }

  /** Starts again from a snapshot that has replaced all entries. */
  void restartFrom(IndexedWatermark snapshotMark) {
    staging.clear();
    lastBatchIndex = 0;
    offset = snapshotMark.getOffset();
    logAppendTime = Math.max(logAppendTime, snapshotMark.getLogAppendTime());
  }
}
