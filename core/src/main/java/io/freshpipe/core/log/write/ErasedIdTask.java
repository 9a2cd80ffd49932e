package io.freshpipe.core.log.write;

import io.freshpipe.core.base.erasure.ErasedIdSelector;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.history.HistorySnapshot;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.history.SegmentScanner;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the records of some segments and log entries to an {@link ErasedIdSelector}. */
final class ErasedIdTask implements SlicedTask<List<ErasedEvents>> {
  private static final int RECORDS_PER_SLICE = 1024;

  private final ErasedIdSelector selector;
  private final HistorySnapshot snapshot;
  private final Iterator<SegmentRange> ranges;
  private final Iterator<RecordBatch> batches;
  private final Deque<SectionScan> scans = new ArrayDeque<>();

  private record SectionScan(StreamSchema stream, int entityId, SegmentScanner scanner) {}

  ErasedIdTask(
      ErasedIdSelector selector,
      HistorySnapshot snapshot,
      List<SegmentRange> ranges,
      List<RecordBatch> batches) {
    this.selector = selector;
    this.snapshot = snapshot;
    this.ranges = ranges.iterator();
    this.batches = batches.iterator();
  }

  @Override
  public @Nullable List<ErasedEvents> runSlice() throws IOException {
    if (!scans.isEmpty()) {
      readSection(scans.element());
    } else if (ranges.hasNext()) {
      planScans(ranges.next());
    } else if (batches.hasNext()) {
      readBatches();
    } else {
      return selector.selectEvents();
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    snapshot.close();
    if (!scans.isEmpty()) {
      scans.element().scanner().close();
    }
  }

  private void planScans(SegmentRange range) {
    for (StreamSchema stream : selector.getCatalog().streams()) {
      for (StreamSchema.KeyBinding key : stream.keys()) {
        int[] fieldIndexes = selector.listFieldIndexes(stream, key.entityId());
        if ((selector.hasEntity(key.entity()) || fieldIndexes.length > 0)
            && range.getRecordCount(stream.id(), key.entityId()) > 0) {
          SegmentScanner scanner =
              range.openScanner(stream.id(), key.entityId(), fieldIndexes, Long.MIN_VALUE);
          scanner.readEventIds();
          scans.add(new SectionScan(stream, key.entityId(), scanner));
        }
      }
    }
  }

  private void readSection(SectionScan scan) throws IOException {
    SegmentScanner record = scan.scanner();
    for (int i = 0; i < RECORDS_PER_SLICE; i++) {
      if (!record.next()) {
        scans.remove().scanner().close();
        return;
      }
      selector.addRecord(
          scan.stream(),
          scan.entityId(),
          ByteBuffer.wrap(record.getKeyArray(), record.getKeyStart(), record.getKeyLength()),
          ByteBuffer.wrap(
              record.getEventIdArray(), record.getEventIdStart(), record.getEventIdLength()),
          record,
          record.isBackfill());
    }
  }

  private void readBatches() {
    RecordCursor record = new RecordCursor();
    for (int recordCount = 0; recordCount < RECORDS_PER_SLICE && batches.hasNext(); ) {
      RecordBatch batch = batches.next();
      recordCount += batch.recordCount();
      for (batch.resetCursor(record); record.next(); ) {
        StreamSchema stream = selector.getCatalog().findStream(record.getStreamId());
        if (stream != null) {
          selector.addRecord(
              stream,
              record.getEntityId(),
              ByteBuffer.wrap(record.getArray(), record.getKeyStart(), record.getKeyLength()),
              ByteBuffer.wrap(
                  record.getArray(), record.getEventIdStart(), record.getEventIdLength()),
              record,
              batch.backfill());
        }
      }
    }
  }
}
