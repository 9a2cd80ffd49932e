package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;

/**
 * Consecutive records of a partition: the payload of one log entry. Offsets count records and start
 * at 1. The payload is immutable, so any thread may read it.
 *
 * @param sourceTime the cluster time at which the leader appended the batch; it never decreases
 * @param batchId the positive id that a client gives all attempts of one backfill batch, or {@link
 *     #NO_BATCH_ID}. A log stores it from feature level 2
 * @param isCorrection see {@link FieldValues#isCorrection}
 * @param isAlias see {@link FieldValues#isAlias}
 * @param isRetryAlias see {@link FieldValues#isRetryAlias}
 * @param keepsSourceTime false for a batch from 0.1.0 or earlier. Another replica may have sealed
 *     it without its source time, so its records have none on any replica
 * @param recordsStart the position in {@code payload} at which the records begin
 */
@SuppressWarnings("ArrayRecordComponent") // The payload is shared with the log, not copied.
public record RecordBatch(
    long firstOffset,
    int recordCount,
    long sourceTime,
    boolean backfill,
    int batchId,
    boolean isCorrection,
    boolean isAlias,
    boolean isRetryAlias,
    boolean keepsSourceTime,
    byte[] payload,
    int recordsStart) {
  public static final int NO_BATCH_ID = 0;

  private static final int BACKFILL_FLAG = 1;
  private static final int SOURCE_TIME_FLAG = 2;
  private static final int CORRECTION_FLAG = 4;
  private static final int BATCH_ID_FLAG = 8;
  private static final int ALIAS_FLAG = 16;
  private static final int RETRY_FLAG = 32;

  /** Encodes a batch from concatenated records. */
  public static RecordBatch create(
      long firstOffset, int recordCount, long sourceTime, boolean backfill, ByteWriter records) {
    return create(firstOffset, recordCount, sourceTime, backfill, NO_BATCH_ID, records);
  }

  public static RecordBatch create(
      long firstOffset,
      int recordCount,
      long sourceTime,
      boolean backfill,
      int batchId,
      ByteWriter records) {
    return encodeBatch(
        firstOffset, recordCount, sourceTime, backfill ? BACKFILL_FLAG : 0, batchId, records);
  }

  /** Encodes a batch of corrections, which needs feature level 2. */
  public static RecordBatch createCorrections(
      long firstOffset, int recordCount, long sourceTime, ByteWriter records) {
    return encodeBatch(firstOffset, recordCount, sourceTime, CORRECTION_FLAG, NO_BATCH_ID, records);
  }

  /** Encodes a batch of aliases, which needs feature level 2. */
  public static RecordBatch createAliases(
      long firstOffset, int recordCount, long sourceTime, boolean isRetry, ByteWriter records) {
    int flags = CORRECTION_FLAG | ALIAS_FLAG | (isRetry ? RETRY_FLAG : 0);
    return encodeBatch(firstOffset, recordCount, sourceTime, flags, NO_BATCH_ID, records);
  }

  private static RecordBatch encodeBatch(
      long firstOffset,
      int recordCount,
      long sourceTime,
      int flags,
      int batchId,
      ByteWriter records) {
    ByteWriter writer = new ByteWriter(records.getSize() + 32);
    writer.writeVarLong(firstOffset);
    writer.writeVarLong(recordCount);
    writer.writeVarLong(sourceTime);
    writer.writeByte(SOURCE_TIME_FLAG | flags | (batchId == NO_BATCH_ID ? 0 : BATCH_ID_FLAG));
    if (batchId != NO_BATCH_ID) {
      writer.writeVarLong(batchId);
    }
    writer.writeRaw(records.getArray(), 0, records.getSize());
    return decode(writer.toByteArray());
  }

  public static RecordBatch decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    long firstOffset = reader.readVarLong();
    int recordCount = reader.readVarInt();
    long sourceTime = reader.readVarLong();
    int flags = reader.readByte();
    if ((flags
            & ~(BACKFILL_FLAG
                | SOURCE_TIME_FLAG
                | CORRECTION_FLAG
                | BATCH_ID_FLAG
                | ALIAS_FLAG
                | RETRY_FLAG))
        != 0) {
      throw new MalformedDataException(
          "the batch at offset " + firstOffset + " has the unknown flags " + flags);
    }
    return new RecordBatch(
        firstOffset,
        recordCount,
        sourceTime,
        (flags & BACKFILL_FLAG) != 0,
        (flags & BATCH_ID_FLAG) == 0 ? NO_BATCH_ID : reader.readVarInt(),
        (flags & CORRECTION_FLAG) != 0,
        (flags & ALIAS_FLAG) != 0,
        (flags & RETRY_FLAG) != 0,
        (flags & SOURCE_TIME_FLAG) != 0,
        payload,
        reader.getPosition());
  }

  public long getLastOffset() {
    return firstOffset + recordCount - 1;
  }

  /** Positions {@code cursor} before the first record. */
  public void resetCursor(RecordCursor cursor) {
    cursor.reset(this, recordsStart, payload.length - recordsStart);
  }
}
