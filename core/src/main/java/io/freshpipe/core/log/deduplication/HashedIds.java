package io.freshpipe.core.log.deduplication;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.storage.history.FieldHasher;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MaskedKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordCursor;

/**
 * For each of some records, the hashes of its identity and of its fields, and its event time. An
 * identity is the stream, entity, key and event id. It has two independent hashes.
 */
public final class HashedIds {
  private static final Hasher64 HIGH_HASHER = Hashing.xxh3_64();
  private static final Hasher64 LOW_HASHER = Hashing.komihash5_0();
  private static final int RECORD_LONGS = 3;

  // For each record: the high hash; the low hash and the fields' hash; the event time.
  private final long[] values;
  private boolean hasMaskedKey;

  public HashedIds(int recordCount) {
    values = new long[RECORD_LONGS * recordCount];
  }

  /** Hashes {@code record}, and overwrites {@code buffer}. */
  public void setRecord(int index, RecordCursor record, Catalog catalog, ByteWriter buffer) {
    setIdentity(
        index,
        record.getStreamId(),
        record.getEntityId(),
        record.getArray(),
        record.getKeyStart(),
        record.getKeyLength(),
        record.getArray(),
        record.getEventIdStart(),
        record.getEventIdLength(),
        FieldHasher.hashFields(record, catalog.findStream(record.getStreamId())),
        buffer);
    values[RECORD_LONGS * index + 2] = record.getTimeMillis();
  }

  /** Like {@link #setRecord}, but leaves the event time. */
  void setIdentity(
      int index,
      int streamId,
      int entityId,
      byte[] keyArray,
      int keyStart,
      int keyLength,
      byte[] idArray,
      int idStart,
      int idLength,
      int fieldsHash,
      ByteWriter buffer) {
    hasMaskedKey |= MaskedKeys.isMasked(keyArray, keyStart, keyLength);
    buffer.truncate(0);
    buffer.writeVarLong(streamId);
    buffer.writeVarLong(entityId);
    buffer.writeBytes(keyArray, keyStart, keyLength);
    buffer.writeRaw(idArray, idStart, idLength);
    long highHash = HIGH_HASHER.hashBytesToLong(buffer.getArray(), 0, buffer.getSize());
    long lowHash = LOW_HASHER.hashBytesToLong(buffer.getArray(), 0, buffer.getSize());
    values[RECORD_LONGS * index] = highHash == 0 ? 1 : highHash;
    values[RECORD_LONGS * index + 1] =
        (lowHash << Integer.SIZE) | Integer.toUnsignedLong(fieldsHash);
  }

  public int getRecordCount() {
    return values.length / RECORD_LONGS;
  }

  /** Returns a value other than 0. */
  long getHighHash(int index) {
    return values[RECORD_LONGS * index];
  }

  int getLowHash(int index) {
    return (int) (values[RECORD_LONGS * index + 1] >>> Integer.SIZE);
  }

  int getFieldsHash(int index) {
    return (int) values[RECORD_LONGS * index + 1];
  }

  public long getEventTime(int index) {
    return values[RECORD_LONGS * index + 2];
  }

  /** Returns whether any record that was set is a masked alias. */
  boolean hasMaskedKey() {
    return hasMaskedKey;
  }
}
