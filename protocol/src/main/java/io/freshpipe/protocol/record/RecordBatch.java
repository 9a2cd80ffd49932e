package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Consecutive records of a partition: the payload of one log entry. Offsets count records and start
 * at 1. The payload is immutable, so any thread may read it.
 *
 * @param sourceTime the cluster time at which the leader appended the batch; it never decreases
 * @param recordsStart the position in {@code payload} at which the records begin
 */
@SuppressWarnings("ArrayRecordComponent") // The payload is shared with the log, not copied.
public record RecordBatch(
    long firstOffset,
    int recordCount,
    long sourceTime,
    boolean backfill,
    byte[] payload,
    int recordsStart) {
  /** Encodes a batch from concatenated records. */
  public static RecordBatch create(
      long firstOffset, int recordCount, long sourceTime, boolean backfill, ByteWriter records) {
    ByteWriter writer = new ByteWriter(records.getSize() + 32);
    writer.writeVarLong(firstOffset);
    writer.writeVarLong(recordCount);
    writer.writeVarLong(sourceTime);
    writer.writeBoolean(backfill);
    writer.writeRaw(records.getArray(), 0, records.getSize());
    return decode(writer.toByteArray());
  }

  public static RecordBatch decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    return new RecordBatch(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readBoolean(),
        payload,
        reader.getPosition());
  }

  public long getLastOffset() {
    return firstOffset + recordCount - 1;
  }

  /** Positions {@code cursor} before the first record. */
  public void resetCursor(RecordCursor cursor) {
    cursor.reset(payload, recordsStart, payload.length - recordsStart);
  }
}
