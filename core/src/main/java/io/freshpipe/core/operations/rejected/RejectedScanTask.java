package io.freshpipe.core.operations.rejected;

import static io.freshpipe.protocol.rejected.RejectedFormat.CHUNK_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.CHUNK_START_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.CLEARED_ID_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.CLEARED_OFFSET_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.CLIENT_ID_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.IDENTITY_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.REASON_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.RECORD_INDEX_FIELD;
import static io.freshpipe.protocol.rejected.RejectedFormat.VALUE_LENGTH_FIELD;

import io.freshpipe.core.base.erasure.InvalidRecordEraser;
import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link RejectedQuery} from one replica in three passes, so that it holds only one page:
 * it reads the markers, counts and selects the entries, and copies the selected values.
 */
final class RejectedScanTask implements SlicedTask<RejectedPage> {
  private final RejectedQuery query;
  private final long minEventTime;
  private final RejectedCursor cursor;
  private final InvalidRecordEraser eraser;
  private final NodeClock clock;
  // Each marker's cleared id, and the highest offset that it or one with a higher id has cleared.
  private final TreeMap<Long, Long> clearedOffsets = new TreeMap<>();
  private final TreeMap<Long, List<Selection>> selectionsById = new TreeMap<>();
  private final Map<Long, Value> valuesByIdentity = new HashMap<>();
  private final Map<Long, String> reasonsByIdentity = new HashMap<>();
  private Pass pass = Pass.MARKERS;
  private long maxListedId;
  private long selectedBytes;
  private long lastId;
  private long recordCount;
  private long sizeBytes;
  private long runningNanos;

  private enum Pass {
    MARKERS,
    ENTRIES,
    /** A slice of its own, which waits until the values' heap is reserved. */
    ALLOCATION,
    VALUES
  }

  private record Selection(
      long offset, long identity, String clientId, int valueLength, int sizeBytes) {}

  private record Value(ByteBuffer bytes, BitSet missingChunks) {}

  RejectedScanTask(
      RejectedQuery query,
      long minEventTime,
      RejectedCursor cursor,
      InvalidRecordEraser eraser,
      NodeClock clock) {
    this.clock = clock;
    this.eraser = eraser;
    this.query = query;
    this.minEventTime = minEventTime;
    this.cursor = cursor;
    maxListedId = query.maxListedId();
    cursor.restart(CLEARED_OFFSET_FIELD, 0, Long.MAX_VALUE);
  }

  /** Returns the total duration of the slices, which excludes the waits for a worker. */
  long getRunningNanos() {
    return runningNanos;
  }

  @Override
  public @Nullable RejectedPage runSlice() throws IOException {
    long startNanos = clock.getMonotonicNanos();
    RejectedPage page = advancePass();
    runningNanos += clock.getMonotonicNanos() - startNanos;
    return page;
  }

  private @Nullable RejectedPage advancePass() throws IOException {
    switch (pass) {
      case MARKERS -> {
        if (!cursor.visitRecords((record, _) -> addMarker(record))) {
          pass = Pass.ENTRIES;
          cursor.restart(REASON_FIELD, 0, Long.MAX_VALUE);
        }
      }
      case ENTRIES -> {
        if (!cursor.visitRecords(this::addEntry)) {
          pass = Pass.ALLOCATION;
        }
      }
      case ALLOCATION -> {
        allocateValues();
        pass = Pass.VALUES;
      }
      case VALUES -> {
        if (!cursor.visitRecords((record, _) -> copyChunk(record))) {
          return createPage();
        }
      }
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    boolean listsEntries = query.afterId() < query.maxListedId();
    return listsEntries ? Math.max(RejectedPage.TARGET_BYTES, selectedBytes) : 0;
  }

  @Override
  public void close() throws IOException {
    cursor.close();
  }

  private void addMarker(FieldValues record) {
    long id = record.getLong(CLEARED_ID_FIELD);
    long offset = record.getLong(CLEARED_OFFSET_FIELD);
    if (RejectedFormat.isMarker(record) && !isCleared(id, offset)) {
      clearedOffsets.headMap(id).values().removeIf(lower -> lower <= offset);
      clearedOffsets.put(id, offset);
    }
  }

  private boolean isCleared(long id, long offset) {
    Map.Entry<Long, Long> marker = clearedOffsets.ceilingEntry(id);
    return marker != null && offset <= marker.getValue();
  }

  private void addEntry(FieldValues record, long offset) {
    long id =
        RejectedFormat.computeId(
            record.getLogAppendTimeMillis(), record.getLong(RECORD_INDEX_FIELD));
    if (!RejectedFormat.isLastChunk(record)
        || record.getTimeMillis() < minEventTime
        || id > query.maxCountedId()
        || isCleared(id, offset)) {
      return;
    }
    int valueLength = (int) record.getLong(VALUE_LENGTH_FIELD);
    int entryBytes =
        RejectedRecord.OVERHEAD_BYTES
            + record.getStringLength(CLIENT_ID_FIELD)
            + RejectedFormat.removeProperties(getText(record, REASON_FIELD))
                .getBytes(StandardCharsets.UTF_8)
                .length
            + valueLength;
    lastId = Math.max(lastId, id);
    recordCount++;
    sizeBytes += entryBytes;
    if (id > query.afterId() && id <= maxListedId) {
      selectionsById
          .computeIfAbsent(id, _ -> new ArrayList<>())
          .add(
              new Selection(
                  offset,
                  record.getLong(IDENTITY_FIELD),
                  getText(record, CLIENT_ID_FIELD),
                  valueLength,
                  entryBytes));
      selectedBytes += entryBytes;
      trimSelections();
    }
  }

  private void trimSelections() {
    while (selectedBytes >= RejectedPage.TARGET_BYTES) {
      maxListedId = selectionsById.lastKey();
      long lastBytes =
          selectionsById.lastEntry().getValue().stream().mapToLong(Selection::sizeBytes).sum();
      if (selectedBytes - lastBytes < RejectedPage.TARGET_BYTES) {
        return;
      }
      selectionsById.pollLastEntry();
      selectedBytes -= lastBytes;
    }
  }

  private void allocateValues() {
    long minOffset = Long.MAX_VALUE;
    long maxOffset = 0;
    for (Selection selection : selectionsById.values().stream().flatMap(List::stream).toList()) {
      BitSet chunks = new BitSet();
      chunks.set(0, Math.ceilDiv(selection.valueLength(), RejectedFormat.CHUNK_BYTES));
      valuesByIdentity.put(
          selection.identity(), new Value(ByteBuffer.allocate(selection.valueLength()), chunks));
      minOffset = Math.min(minOffset, chunks.length() > 1 ? 0 : selection.offset());
      maxOffset = Math.max(maxOffset, selection.offset());
    }
    cursor.restart(CHUNK_FIELD, minOffset, maxOffset);
  }

  private void copyChunk(FieldValues stored) {
    long identity = stored.getLong(IDENTITY_FIELD);
    Value value = valuesByIdentity.get(identity);
    if (value != null && value.bytes().capacity() == stored.getLong(VALUE_LENGTH_FIELD)) {
      FieldValues record = eraser.eraseRecord(stored);
      reasonsByIdentity.put(
          identity, RejectedFormat.removeProperties(getText(record, REASON_FIELD)));
      int start = (int) record.getLong(CHUNK_START_FIELD);
      value
          .bytes()
          .put(
              start,
              record.getStringArray(CHUNK_FIELD),
              record.getStringStart(CHUNK_FIELD),
              record.getStringLength(CHUNK_FIELD));
      value.missingChunks().clear(start / RejectedFormat.CHUNK_BYTES);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer has an array of its own.
  private RejectedPage createPage() {
    List<RejectedEntry> entries = new ArrayList<>();
    selectionsById.forEach(
        (id, selections) -> {
          for (Selection selection : selections) {
            Value value = Objects.requireNonNull(valuesByIdentity.get(selection.identity()));
            // A peer with a later retention horizon can have removed some of the chunks.
            if (value.missingChunks().isEmpty()
                && reasonsByIdentity.containsKey(selection.identity())) {
              RejectedRecord record =
                  new RejectedRecord(
                      selection.identity(),
                      selection.clientId(),
                      Objects.requireNonNull(reasonsByIdentity.get(selection.identity())),
                      value.bytes().array());
              entries.add(new RejectedEntry(id, id / RejectedFormat.IDS_PER_MILLISECOND, record));
            }
          }
        });
    return new RejectedPage(entries, maxListedId, lastId, recordCount, sizeBytes);
  }

  private static String getText(FieldValues record, int fieldIndex) {
    return new String(
        record.getStringArray(fieldIndex),
        record.getStringStart(fieldIndex),
        record.getStringLength(fieldIndex),
        StandardCharsets.UTF_8);
  }
}
