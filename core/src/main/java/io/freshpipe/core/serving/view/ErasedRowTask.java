package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.Projector;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.core.storage.history.SegmentScanner;
import io.freshpipe.core.storage.migration.BaseMigrationTask;
import io.freshpipe.core.storage.migration.RecordScan;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds one key's records after an erasure to an encoded row, except the erased resends. */
final class ErasedRowTask implements SlicedTask<byte[]> {
  private final ViewProgram program;
  private final Catalog catalog;
  private final ErasedRowSource.Query query;
  private final ErasedRowFolder.Row start;
  private final BaseMigrationTask.Records records;
  private final long maxRowBytes;
  private final RecordScan scan;
  private final UpdateBatch updates = new UpdateBatch();
  private byte[] state;

  ErasedRowTask(
      ViewProgram program,
      Catalog catalog,
      ErasedRowSource.Query query,
      ErasedRowFolder.Row start,
      BaseMigrationTask.Records records,
      long maxRowBytes) {
    this.program = program;
    this.catalog = catalog;
    this.query = query;
    this.start = start;
    this.records = records;
    this.maxRowBytes = maxRowBytes;
    state = start.state();
    scan = new RecordScan(program, records, query.offset(), this::openScanner, this::projectRecord);
  }

  @Override
  public byte @Nullable [] runSlice() throws IOException {
    boolean isFinished = scan.runSlice();
    if (isFinished || updates.isFull()) {
      foldUpdates();
    }
    return isFinished ? state : null;
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = records.pin()) {
      scan.close();
    }
  }

  private SegmentScanner openScanner(SegmentRange range, int streamId) {
    int entityId = program.getDefinition().entityId();
    int[] fieldIndexes =
        program.getFieldIndexes(
            streamId, range.getMaxEventTime(streamId, entityId), query.evictionTime());
    StreamSchema stream = findStreamWithResends(streamId);
    if (stream != null) {
      IntStream keyIndexes = stream.keys().stream().mapToInt(StreamSchema.KeyBinding::fieldIndex);
      fieldIndexes =
          IntStream.concat(Arrays.stream(fieldIndexes), keyIndexes).distinct().sorted().toArray();
    }
    SegmentScanner scanner =
        range.openScanner(streamId, entityId, fieldIndexes, query.erasureTime());
    if (stream != null) {
      scanner.readEventIds();
    }
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    keys.add(query.key());
    scanner.setBlockFilter(block -> block.containsAnyKey(keys));
    return scanner;
  }

  private void projectRecord(
      int streamId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      FieldValues record,
      long offset,
      boolean isBackfill) {
    if (offset > start.offset()
        && isEqual(query.key(), keyArray, keyStart, keyLength)
        && Math.min(record.getTimeMillis(), record.getLogAppendTimeMillis()) > query.erasureTime()
        && !isErasedResend(streamId, record)) {
      Projector projector = program.getThreadProjector();
      projector.setEvictionTime(query.evictionTime());
      projector.projectEvent(
          streamId, keyArray, keyStart, keyLength, record, offset, isBackfill, updates);
    }
  }

  /** Returns null if no record after the erasure can be an erased resend. */
  private @Nullable StreamSchema findStreamWithResends(int streamId) {
    return catalog.getErasures().getResendFilter().maxTimeMillis() <= query.erasureTime()
        ? null
        : catalog.findStream(streamId);
  }

  private boolean isErasedResend(int streamId, FieldValues record) {
    StreamSchema stream = findStreamWithResends(streamId);
    if (stream == null) {
      return false;
    }
    ByteBuffer eventId =
        switch (record) {
          case SegmentScanner scanner ->
              ByteBuffer.wrap(
                  scanner.getEventIdArray(), scanner.getEventIdStart(), scanner.getEventIdLength());
          case RecordCursor cursor ->
              ByteBuffer.wrap(
                  cursor.getArray(), cursor.getEventIdStart(), cursor.getEventIdLength());
          default -> throw new IllegalArgumentException(record.getClass() + " has no event id");
        };
    return RecordEraser.forAllErasures(catalog)
        .isErasedResend(
            query.erasureTime(),
            stream,
            program.getDefinition().entityId(),
            ByteBuffer.wrap(query.key()),
            eventId,
            record);
  }

  private void foldUpdates() {
    RowWorkspace workspace = program.acquireWorkspace();
    RowState row =
        workspace.decodeRow(
            state, 0, state.length, state.length, query.evictionTime(), maxRowBytes);
    for (int run = 0; run < updates.getRunCount(); run++) {
      if (isEqual(
          query.rowKey(),
          updates.getArray(),
          updates.getKeyStart(run),
          updates.getKeyLength(run))) {
        workspace.addUpdates(
            row, updates.getArray(), updates.getUpdatesStart(run), updates.getUpdatesLength(run));
      }
    }
    state = workspace.encodeRow(row).toByteArray();
    program.releaseWorkspace(workspace);
    updates.clear();
  }

  private static boolean isEqual(byte[] key, byte[] array, int arrayStart, int length) {
    return Arrays.equals(key, 0, key.length, array, arrayStart, arrayStart + length);
  }
}
