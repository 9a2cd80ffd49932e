package io.freshpipe.core.storage.migration;

import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.history.SegmentScanner;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits a program's input records in slices: for each key and stream, in offset order. */
public final class RecordScan implements Closeable {
  private static final int RECORDS_PER_SLICE = 1024;

  private final List<SegmentRange> ranges;
  private final Iterator<RecordBatch> batches;
  private final long throughOffset;
  private final int entityId;
  private final int[] streamIds;
  private final ScannerFactory scannerFactory;
  private final Visitor visitor;
  private int sectionIndex;
  private @Nullable SegmentScanner scanner;

  /** Opens the scanners. */
  public interface ScannerFactory {
    /** Returns null to skip the stream's records in {@code range}. */
    @Nullable SegmentScanner openScanner(SegmentRange range, int streamId);
  }

  /** Receives the records. */
  public interface Visitor {
    void visitRecord(
        int streamId,
        byte[] keyArray,
        int keyStart,
        int keyLength,
        FieldValues record,
        long offset,
        boolean isBackfill);
  }

  public RecordScan(
      ViewProgram program,
      BaseMigrationTask.Records records,
      long throughOffset,
      ScannerFactory scannerFactory,
      Visitor visitor) {
    this.throughOffset = throughOffset;
    this.scannerFactory = scannerFactory;
    this.visitor = visitor;
    ranges = records.ranges();
    batches = records.batches().iterator();
    entityId = program.getDefinition().entityId();
    streamIds = program.getStreamIds();
  }

  /** Returns true once all records have been visited. */
  public boolean runSlice() throws IOException {
    if (sectionIndex < ranges.size() * streamIds.length) {
      scanSection(
          ranges.get(sectionIndex / streamIds.length), streamIds[sectionIndex % streamIds.length]);
    } else if (batches.hasNext()) {
      for (int count = 0; count < RECORDS_PER_SLICE && batches.hasNext(); ) {
        RecordBatch batch = batches.next();
        scanBatch(batch);
        count += batch.recordCount();
      }
    } else {
      return true;
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = scanner) {
      scanner = null;
    }
  }

  private void scanSection(SegmentRange range, int streamId) throws IOException {
    SegmentScanner record = scanner == null ? scannerFactory.openScanner(range, streamId) : scanner;
    scanner = record;
    for (int i = 0; i < RECORDS_PER_SLICE; i++) {
      if (record == null || !record.next()) {
        sectionIndex++;
        close();
        return;
      }
      if (record.getOffset() <= throughOffset) {
        visitor.visitRecord(
            streamId,
            record.getKeyArray(),
            record.getKeyStart(),
            record.getKeyLength(),
            record,
            record.getOffset(),
            record.isBackfill());
      }
    }
  }

  private void scanBatch(RecordBatch batch) {
    RecordCursor record = new RecordCursor();
    batch.resetCursor(record);
    for (long offset = batch.firstOffset(); offset <= throughOffset && record.next(); offset++) {
      if (record.getEntityId() == entityId
          && Arrays.binarySearch(streamIds, record.getStreamId()) >= 0) {
        visitor.visitRecord(
            record.getStreamId(),
            record.getArray(),
            record.getKeyStart(),
            record.getKeyLength(),
            record,
            offset,
            batch.backfill());
      }
    }
  }
}
