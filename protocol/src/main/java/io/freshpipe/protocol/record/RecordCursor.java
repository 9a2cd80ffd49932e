package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over concatenated records. A record is one event's copy for one of its keys:
 *
 * <pre>
 * varint  length of the rest
 * varint  stream id
 * varint  entity id
 * bytes   key       (varint length, UTF-8)
 * bytes   event id  (varint length, UTF-8)
 * int64   event time, epoch milliseconds
 * value*  fields in schema order, each with a {@link ValueTag}
 * </pre>
 *
 * <p>Records describe their own types, so the log and history need no catalog. Fields are decoded
 * on first access.
 */
public final class RecordCursor implements StoredFields {
  private static final byte[] NO_BYTES = new byte[0];
  private static final long[] NO_VALUES = new long[0];
  private static final int INITIAL_FIELD_CAPACITY = 16;

  private final ByteReader records = new ByteReader(NO_BYTES);
  private final ByteReader body = new ByteReader(NO_BYTES);
  private int recordStart;
  private int streamId;
  private int entityId;
  private int keyStart;
  private int keyLength;
  private int eventIdStart;
  private int eventIdLength;
  private long eventTime;
  private long logAppendTime;
  private long orderCap;
  private RecordKind kind = RecordKind.EVENT;
  private int decodedFieldCount;
  private byte[] tags = NO_BYTES;
  // A long, the bits of a double, or a string's start and length in the high and low 32 bits.
  private long[] values = NO_VALUES;

  /** Returns a cursor at the first record of {@code records}. */
  public static RecordCursor openRecord(byte[] records) {
    RecordCursor cursor = new RecordCursor();
    cursor.reset(records, 0, records.length);
    cursor.next();
    return cursor;
  }

  /** Positions the cursor before the first of some records that are not yet in a log. */
  public void reset(byte[] array, int start, int length) {
    records.reset(array, start, length);
    logAppendTime = RecordTimes.UNKNOWN_LOG_APPEND_TIME;
    orderCap = RecordTimes.NO_ORDER_CAP;
    kind = RecordKind.EVENT;
  }

  /** Positions the cursor before the record at {@code start} of a batch's payload. */
  public void reset(RecordBatch batch, int start, int length) {
    records.reset(batch.payload(), start, length);
    logAppendTime =
        batch.keepsLogAppendTime()
            ? batch.recordLogAppendTime()
            : RecordTimes.UNKNOWN_LOG_APPEND_TIME;
    orderCap =
        batch.keepsLogAppendTime() && !batch.backfill()
            ? batch.orderCap()
            : RecordTimes.NO_ORDER_CAP;
    kind = batch.kind();
  }

  /** Positions the cursor at a copy of one stored event. */
  public void resetToStoredEvent(byte[] record, long newLogAppendTime, long newOrderCap) {
    reset(record, 0, record.length);
    logAppendTime = newLogAppendTime;
    orderCap = newOrderCap;
    next();
  }

  public boolean hasKeyIn(PartitionKeys keys) {
    return keys.containsKey(entityId, getArray(), keyStart, keyLength);
  }

  /** Returns a lookup of {@code stream} that this live record has skipped, or null. */
  public @Nullable Lookup findMissingLookup(StreamSchema stream) {
    for (Lookup lookup : stream.getLookups()) {
      // The record of an invalid event has no entity and no fields.
      if (entityId != 0 && lookup.isMissingFrom(this)) {
        return lookup;
      }
    }
    return null;
  }

  /** Advances to the next record, and returns false if there is none. */
  public boolean next() {
    if (!records.hasRemaining()) {
      return false;
    }
    recordStart = records.getPosition();
    int bodyLength = records.readVarInt();
    body.reset(records.getArray(), records.skipBytes(bodyLength), bodyLength);
    streamId = body.readVarInt();
    entityId = body.readVarInt();
    keyLength = body.readVarInt();
    keyStart = body.skipBytes(keyLength);
    eventIdLength = body.readVarInt();
    eventIdStart = body.skipBytes(eventIdLength);
    eventTime = body.readLong();
    decodedFieldCount = 0;
    return true;
  }

  /** Returns the array that all start positions refer to. */
  public byte[] getArray() {
    return records.getArray();
  }

  /** Returns the position of the record's length prefix. */
  public int getRecordStart() {
    return recordStart;
  }

  /** Returns the record's size, with its length prefix. */
  public int getRecordLength() {
    return records.getPosition() - recordStart;
  }

  public int getStreamId() {
    return streamId;
  }

  public int getEntityId() {
    return entityId;
  }

  public int getKeyStart() {
    return keyStart;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public String decodeKey() {
    return new String(getArray(), keyStart, keyLength, StandardCharsets.UTF_8);
  }

  public String decodeEventId() {
    return new String(getArray(), eventIdStart, eventIdLength, StandardCharsets.UTF_8);
  }

  public byte[] getEventIdArray() {
    return getArray();
  }

  public int getEventIdStart() {
    return eventIdStart;
  }

  public int getEventIdLength() {
    return eventIdLength;
  }

  @Override
  public int getFieldCount() {
    decodeFields(Integer.MAX_VALUE);
    return decodedFieldCount;
  }

  /** Returns a field's {@link ValueTag}. */
  @Override
  public int getTag(int fieldIndex) {
    return fieldIndex < decodedFieldCount ? tags[fieldIndex] : decodeFields(fieldIndex);
  }

  @Override
  public long getTimeMillis() {
    return eventTime;
  }

  @Override
  public long getLogAppendTimeMillis() {
    return logAppendTime;
  }

  @Override
  public long getOrderCapMillis() {
    return orderCap;
  }

  @Override
  public RecordKind getKind() {
    return kind;
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return getTag(fieldIndex) == ValueTag.NULL;
  }

  @Override
  public long getLong(int fieldIndex) {
    return isNull(fieldIndex) ? 0 : values[fieldIndex];
  }

  @Override
  public double getDouble(int fieldIndex) {
    return Double.longBitsToDouble(getLong(fieldIndex));
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return getTag(fieldIndex) == ValueTag.TRUE;
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return getArray();
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return (int) (getLong(fieldIndex) >>> Integer.SIZE);
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return (int) getLong(fieldIndex);
  }

  /** Decodes the fields through {@code lastIndex}, and returns the tag of that one. */
  private int decodeFields(int lastIndex) {
    ByteReader input = body;
    int count = decodedFieldCount;
    for (; count <= lastIndex && input.hasRemaining(); count++) {
      if (count == tags.length) {
        tags = Arrays.copyOf(tags, Math.max(INITIAL_FIELD_CAPACITY, count * 2));
        values = Arrays.copyOf(values, tags.length);
      }
      int tag = input.readByte();
      values[count] =
          switch (tag) {
            case ValueTag.NULL, ValueTag.FALSE, ValueTag.TRUE -> 0;
            case ValueTag.LONG -> input.readSignedVarLong();
            case ValueTag.DOUBLE -> input.readLong();
            case ValueTag.STRING -> {
              int length = input.readVarInt();
              yield (long) input.skipBytes(length) << Integer.SIZE | length;
            }
            default ->
                throw new MalformedDataException("field " + count + " has the unknown tag " + tag);
          };
      tags[count] = (byte) tag;
    }
    decodedFieldCount = count;
    return lastIndex < count ? tags[lastIndex] : ValueTag.NULL;
  }
}
