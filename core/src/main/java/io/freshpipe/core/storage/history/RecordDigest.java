package io.freshpipe.core.storage.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.util.List;

/**
 * The sum of the hashes of some records, with their offsets and log append times. It is equal for a
 * range of the log and for any segments that store exactly those records, in whatever order. It is
 * never written to disk.
 */
final class RecordDigest {
  static final long UNKNOWN = 0;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final ByteWriter body = new ByteWriter();
  private long value;

  /** Returns the digest of the log at the offsets of {@code ranges}, or {@link #UNKNOWN}. */
  static long sumLogDigests(List<SegmentRange> ranges) {
    long sum = 0;
    for (SegmentRange range : ranges) {
      if (!range.coversWholeSegment() || range.getSegment().getLogDigest() == UNKNOWN) {
        return UNKNOWN;
      }
      sum += range.getSegment().getLogDigest();
    }
    return sum;
  }

  long getValue() {
    return value;
  }

  /** Adds the {@code record} of {@code batch} that has {@code offset}. */
  void addLogRecord(RecordCursor record, RecordBatch batch, long offset) {
    addRecord(
        record,
        SegmentFormat.computeSectionId(record.getStreamId(), record.getEntityId()),
        record.getKeyLength(),
        (offset << 1) | (batch.backfill() ? 1 : 0),
        hashBody(
            record.getArray(),
            record.getKeyStart(),
            record.getRecordStart() + record.getRecordLength()));
  }

  /** Adds a decoded record, which it encodes as a client does. */
  void addStoredRecord(SortedRecords record, long sectionId) {
    body.truncate(0);
    body.writeRaw(record.getKeyArray(), record.getKeyStart(), record.getKeyLength());
    body.writeBytes(record.getEventIdArray(), record.getEventIdStart(), record.getEventIdLength());
    body.writeLong(record.getTimeMillis());
    for (int i = 0; i < record.getFieldCount(); i++) {
      FieldHasher.writeField(record, i, record.getTag(i), body);
    }
    addRecord(
        record,
        sectionId,
        record.getKeyLength(),
        (record.getOffset() << 1) | (record.isBackfill() ? 1 : 0),
        hashBody(body.getArray(), 0, body.getSize()));
  }

  private void addRecord(
      FieldValues record, long sectionId, int keyLength, long position, long bodyHash) {
    value +=
        HASHER.hashLongLongLongToLong(
            HASHER.hashLongLongLongToLong(bodyHash, sectionId, keyLength),
            position,
            SegmentFormat.encodeLogAppendTime(record));
  }

  /**
   * Hashes a record from its key on. It ignores trailing zero bytes, since a null field equals one
   * that the record lacks.
   */
  private static long hashBody(byte[] array, int start, int end) {
    int length = end - start;
    while (length > 0 && array[start + length - 1] == ValueTag.NULL) {
      length--;
    }
    return HASHER.hashBytesToLong(array, start, length);
  }
}
