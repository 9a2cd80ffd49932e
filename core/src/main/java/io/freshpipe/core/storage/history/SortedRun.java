package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One section's records from in-memory batches. They are sorted as an array of longs, four key
 * bytes at a time, so that no comparison reads a record. See journal/live-path.md.
 */
final class SortedRun implements SortedRecords {
  // A sort key is 4 key bytes, the number of key bytes left (at most 5) and the record's index.
  private static final int INDEX_BITS = 29;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int LENGTH_MASK = 7;
  private static final int PREFETCH_RECORD_COUNT = 32;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int MAX_COPIED_PAYLOAD_BYTES = 8 << 10;

  private final ByteWriter keys = new ByteWriter();
  private final RecordCursor cursor = new RecordCursor();
  // Chunks of copied records, and large payloads.
  private final List<byte[]> arrays = new ArrayList<>();
  private byte[] chunk = new byte[0];
  private int chunkIndex;
  private int chunkSize;
  private int[] keyStarts = new int[256];
  // For each record: its array's index and its start there, its position, and its log append time.
  private long[] attributes = new long[3 * keyStarts.length];
  private long[] sortKeys = new long[0];
  private int recordCount;
  private int nextIndex;
  private long position;
  private long logAppendTime;

  // Keeps the compiler from removing the loads of prefetchRecords.
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  /** The sort keys of records whose keys start with the same {@code equalByteCount} bytes. */
  private record Range(int start, int end, int equalByteCount) {}

  /** Adds the record at which {@code record} is positioned in a batch, in offset order. */
  void addRecord(RecordCursor record, long offset, boolean isBackfill) {
    if (recordCount + 1 == keyStarts.length) {
      keyStarts = Arrays.copyOf(keyStarts, 2 * keyStarts.length);
      attributes = Arrays.copyOf(attributes, 3 * keyStarts.length);
    }
    attributes[3 * recordCount] = storeRecord(record);
    attributes[3 * recordCount + 1] = offset << 1 | (isBackfill ? 1 : 0);
    attributes[3 * recordCount + 2] = SegmentFormat.encodeLogAppendTime(record);
    keys.writeRaw(record.getArray(), record.getKeyStart(), record.getKeyLength());
    keyStarts[++recordCount] = keys.getSize();
  }

  /** The first call sorts the run. Equal keys stay in offset order. */
  @Override
  public boolean next() {
    if (nextIndex == 0) {
      sortRecords();
    }
    if (nextIndex == recordCount) {
      return false;
    }
    if (nextIndex % PREFETCH_RECORD_COUNT == 0) {
      prefetchRecords();
    }
    int first = 3 * getRecordIndex(nextIndex++);
    byte[] array = arrays.get((int) (attributes[first] >>> Integer.SIZE));
    int start = (int) attributes[first];
    position = attributes[first + 1];
    logAppendTime = attributes[first + 2];
    cursor.reset(array, start, array.length - start);
    return cursor.next();
  }

  /**
   * Returns the index of an array with the record, and its start there. The records of small
   * payloads are copied, so that those of one section share pages and cache lines.
   */
  @SuppressWarnings("ReferenceEquality")
  private long storeRecord(RecordCursor record) {
    byte[] payload = record.getArray();
    if (payload.length > MAX_COPIED_PAYLOAD_BYTES) {
      if (arrays.isEmpty() || arrays.getLast() != payload) {
        arrays.add(payload);
      }
      return (arrays.size() - 1L) << Integer.SIZE | record.getRecordStart();
    }
    int length = record.getRecordLength();
    if (chunk.length - chunkSize < length) {
      chunk = new byte[Math.clamp(4L * chunk.length, length, MAX_CHUNK_BYTES)];
      chunkIndex = arrays.size();
      chunkSize = 0;
      arrays.add(chunk);
    }
    System.arraycopy(payload, record.getRecordStart(), chunk, chunkSize, length);
    chunkSize += length;
    return (long) chunkIndex << Integer.SIZE | (chunkSize - length);
  }

  private void sortRecords() {
    sortKeys = new long[recordCount];
    Arrays.setAll(sortKeys, index -> index);
    ArrayDeque<Range> unsortedRanges = new ArrayDeque<>(List.of(new Range(0, recordCount, 0)));
    while (!unsortedRanges.isEmpty()) {
      sortRange(unsortedRanges.removeLast(), unsortedRanges);
    }
  }

  /** Sorts by the next 4 key bytes, and adds the ranges that later bytes must decide. */
  private void sortRange(Range range, ArrayDeque<Range> unsortedRanges) {
    for (int i = range.start; i < range.end; i++) {
      sortKeys[i] = createSortKey(getRecordIndex(i), range.equalByteCount);
    }
    Arrays.sort(sortKeys, range.start, range.end);
    for (int start = range.start, end = start; start < range.end; start = end) {
      long prefix = sortKeys[start] >> INDEX_BITS;
      while (end < range.end && sortKeys[end] >> INDEX_BITS == prefix) {
        end++;
      }
      if (end - start > 1 && (prefix & LENGTH_MASK) > Integer.BYTES) {
        unsortedRanges.addLast(new Range(start, end, range.equalByteCount + Integer.BYTES));
      }
    }
  }

  private long createSortKey(int recordIndex, int skippedByteCount) {
    int start = keyStarts[recordIndex] + skippedByteCount;
    int length = Math.min(keyStarts[recordIndex + 1] - start, Integer.BYTES + 1);
    byte[] array = keys.getArray();
    int bytes = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      bytes = bytes << Byte.SIZE | (i < length ? array[start + i] & 0xFF : 0);
    }
    // Inverting the sign bit makes the signed order that of unsigned bytes.
    return (long) (bytes ^ Integer.MIN_VALUE) << Integer.SIZE
        | (long) length << INDEX_BITS
        | recordIndex;
  }

  /** Loads parts of the next records in a short loop, whose cache misses overlap. */
  private void prefetchRecords() {
    int checksum = 0;
    for (int i = nextIndex; i < Math.min(recordCount, nextIndex + PREFETCH_RECORD_COUNT); i++) {
      long location = attributes[3 * getRecordIndex(i)];
      byte[] array = arrays.get((int) (location >>> Integer.SIZE));
      int start = (int) location;
      checksum += array[start] + array[Math.min(start + CACHE_LINE_BYTES, array.length - 1)];
    }
    prefetchChecksum = checksum;
  }

  private int getRecordIndex(int sortIndex) {
    return (int) sortKeys[sortIndex] & INDEX_MASK;
  }

  @Override
  public byte[] getKeyArray() {
    return cursor.getArray();
  }

  @Override
  public int getKeyStart() {
    return cursor.getKeyStart();
  }

  @Override
  public int getKeyLength() {
    return cursor.getKeyLength();
  }

  @Override
  public byte[] getEventIdArray() {
    return cursor.getArray();
  }

  @Override
  public int getEventIdStart() {
    return cursor.getEventIdStart();
  }

  @Override
  public int getEventIdLength() {
    return cursor.getEventIdLength();
  }

  @Override
  public long getOffset() {
    return position >>> 1;
  }

  @Override
  public boolean isBackfill() {
    return (position & 1) != 0;
  }

  @Override
  public long getLogAppendTimeMillis() {
    return SegmentFormat.decodeLogAppendTime(logAppendTime);
  }

  @Override
  public long getOrderCapMillis() {
    return SegmentFormat.decodeOrderCap(logAppendTime, isBackfill());
  }

  @Override
  public RecordKind getKind() {
    return SegmentFormat.decodeKind(logAppendTime);
  }

  @Override
  public int getFieldCount() {
    return cursor.getFieldCount();
  }

  @Override
  public int getTag(int fieldIndex) {
    return cursor.getTag(fieldIndex);
  }

  @Override
  public long getTimeMillis() {
    return cursor.getTimeMillis();
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return cursor.isNull(fieldIndex);
  }

  @Override
  public long getLong(int fieldIndex) {
    return cursor.getLong(fieldIndex);
  }

  @Override
  public double getDouble(int fieldIndex) {
    return cursor.getDouble(fieldIndex);
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return cursor.getBoolean(fieldIndex);
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return cursor.getStringArray(fieldIndex);
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return cursor.getStringStart(fieldIndex);
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return cursor.getStringLength(fieldIndex);
  }
}
