package io.freshpipe.core.operations.rejected;

import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.history.SegmentScanner;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Visits a stream's records of {@link RejectedFormat} in a replica's history and its log's tail.
 */
final class RejectedCursor {
  private static final int RECORDS_PER_CALL = 1024;

  private final int streamId;
  private final HistorySnapshot history;
  private final long sealedOffset;
  private final PartitionKeys keys;
  private final List<RecordBatch> tail;
  private final RecordCursor tailRecord = new RecordCursor();
  private Iterator<SegmentRange> ranges = Collections.emptyIterator();
  private Iterator<RecordBatch> batches = Collections.emptyIterator();
  private int[] fieldIndexes = {};
  private @Nullable SegmentScanner scanner;

  RejectedCursor(
      int streamId,
      HistorySnapshot history,
      long sealedOffset,
      List<RecordBatch> tail,
      PartitionKeys keys) {
    this.keys = keys;
    this.streamId = streamId;
    this.history = history;
    this.sealedOffset = sealedOffset;
    this.tail = tail;
  }

  /** Starts a pass over the fields up to {@code lastFieldIndex} of at least these offsets. */
  void restart(int lastFieldIndex, long minOffset, long maxOffset) {
    fieldIndexes = IntStream.rangeClosed(0, lastFieldIndex).toArray();
    ranges =
        history.getRanges(0, sealedOffset).stream()
            .filter(
                range -> range.getLastOffset() >= minOffset && range.getFirstOffset() <= maxOffset)
            .filter(range -> range.getRecordCount(streamId, RejectedFormat.ENTITY_ID) > 0)
            .iterator();
    batches =
        tail.stream()
            .filter(batch -> batch.getLastOffset() >= minOffset && batch.firstOffset() <= maxOffset)
            .iterator();
  }

  /** Passes a few records and their offsets to {@code visitor}. Returns false at the pass's end. */
  boolean visitRecords(ObjLongConsumer<FieldValues> visitor) throws IOException {
    if (scanner != null) {
      visitSegment(scanner, visitor);
    } else if (ranges.hasNext()) {
      scanner =
          ranges
              .next()
              .openScanner(streamId, RejectedFormat.ENTITY_ID, fieldIndexes, Long.MIN_VALUE);
    } else if (batches.hasNext()) {
      RecordBatch batch = batches.next();
      batch.resetCursor(tailRecord);
      for (long offset = batch.firstOffset(); tailRecord.next(); offset++) {
        if (tailRecord.getEntityId() == RejectedFormat.ENTITY_ID
            && tailRecord.getStreamId() == streamId
            && tailRecord.hasKeyIn(keys)) {
          visitor.accept(tailRecord, offset);
        }
      }
    } else {
      return false;
    }
    return true;
  }

  void close() throws IOException {
    history.close();
    if (scanner != null) {
      scanner.close();
    }
  }

  private void visitSegment(SegmentScanner record, ObjLongConsumer<FieldValues> visitor)
      throws IOException {
    for (int count = 0; count < RECORDS_PER_CALL; count++) {
      if (!record.next()) {
        record.close();
        scanner = null;
        return;
      }
      if (keys.containsKey(
          RejectedFormat.ENTITY_ID,
          record.getKeyArray(),
          record.getKeyStart(),
          record.getKeyLength())) {
        visitor.accept(record, record.getOffset());
      }
    }
  }
}
