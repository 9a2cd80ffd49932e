package io.freshpipe.protocol.record;

import static io.freshpipe.protocol.record.RecordTimes.MAX_ORDER_LEAD_MILLIS;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Consecutive records of a partition: the payload of one log entry. Offsets count records and start
 * at 1. The payload is immutable, so any thread may read it.
 *
 * @param logAppendTime the cluster time at which the leader appended the batch; it never decreases
 * @param batchId the positive id that a client gives all attempts of one backfill batch, or {@link
 *     #NO_BATCH_ID}
 * @param recordLogAppendTime that of its records. It is below {@code logAppendTime} only for a
 *     rekey's copies of live records, and for future-dated records from a56d9d96
 * @param orderCap the order time of each live record whose event time is not lower
 * @param kind that of its records
 * @param hasBatchTags whether the header ends with each live record's {@link #computeBatchTag}
 * @param keepsLogAppendTime false for a batch from 0.1.0 or earlier. Another replica may have
 *     sealed it without its log append time, so its records have none on any replica
 * @param recordsStart the position in {@code payload} at which the records begin
 */
@SuppressWarnings("ArrayRecordComponent") // The payload is shared with the log, not copied.
public record RecordBatch(
    long firstOffset,
    int recordCount,
    long logAppendTime,
    boolean backfill,
    int batchId,
    long recordLogAppendTime,
    long orderCap,
    RecordKind kind,
    boolean hasBatchTags,
    boolean keepsLogAppendTime,
    byte[] payload,
    int recordsStart) {
  public static final int NO_BATCH_ID = 0;
  public static final int BATCH_TAG_BITS = 13;

  /** The highest tag, which no write has. */
  public static final int RESERVED_BATCH_TAG = (1 << BATCH_TAG_BITS) - 1;

  private static final int BACKFILL_FLAG = 1;
  private static final int LOG_APPEND_TIME_FLAG = 2;
  private static final int ORDER_CAP_FLAG = 4;
  private static final int BATCH_ID_FLAG = 8;
  private static final int BATCH_TAGS_FLAG = 16;
  private static final int KIND_SHIFT = Byte.SIZE - RecordKind.CODE_BITS;
  private static final int LEAD_BITS = 7;

  /** The optional fields of a batch's header. */
  public static final class Options {
    public RecordKind kind = RecordKind.EVENT;
    public int batchId = NO_BATCH_ID;

    /** The order cap minus the records' log append time. */
    public long orderLeadMillis = MAX_ORDER_LEAD_MILLIS;

    /**
     * The log append time minus that of the records. If it is positive, a lead below the maximum
     * needs feature level 4.
     */
    public long lagMillis;

    private final ByteWriter batchTags = new ByteWriter(0);

    /** Adds the tag of the next record. Either all records of a batch have one, or none. */
    public void addBatchTag(char tag) {
      batchTags.writeByte(tag & 0xFF);
      batchTags.writeByte(tag >>> Byte.SIZE);
    }

    public void clearBatchTags() {
      batchTags.truncate(0);
    }
  }

  /**
   * Returns the bits that stand for a live write's batch id. They are never {@link #NO_BATCH_ID}.
   */
  public static char computeBatchTag(int batchId) {
    return (char) (1 + Math.floorMod(batchId, RESERVED_BATCH_TAG - 1));
  }

  /** Encodes a batch from concatenated records. */
  public static RecordBatch create(
      long firstOffset, int recordCount, long logAppendTime, boolean backfill, ByteWriter records) {
    return create(firstOffset, recordCount, logAppendTime, backfill, new Options(), records);
  }

  public static RecordBatch create(
      long firstOffset, int recordCount, long logAppendTime, RecordKind kind, ByteWriter records) {
    Options options = new Options();
    options.kind = kind;
    return create(firstOffset, recordCount, logAppendTime, false, options, records);
  }

  public static RecordBatch create(
      long firstOffset,
      int recordCount,
      long logAppendTime,
      boolean backfill,
      Options options,
      ByteWriter records) {
    ByteWriter tags = options.batchTags;
    boolean hasOrderCap = options.lagMillis > 0 || options.orderLeadMillis != MAX_ORDER_LEAD_MILLIS;
    ByteWriter writer = new ByteWriter(tags.getSize() + 48);
    writer.writeVarLong(firstOffset);
    writer.writeVarLong(recordCount);
    writer.writeVarLong(logAppendTime);
    writer.writeByte(
        LOG_APPEND_TIME_FLAG
            | (backfill ? BACKFILL_FLAG : 0)
            | (hasOrderCap ? ORDER_CAP_FLAG : 0)
            | (options.batchId == NO_BATCH_ID ? 0 : BATCH_ID_FLAG)
            | (tags.getSize() == 0 ? 0 : BATCH_TAGS_FLAG)
            | (options.kind.getCode() << KIND_SHIFT));
    if (options.batchId != NO_BATCH_ID) {
      writer.writeVarLong(options.batchId);
    }
    if (options.orderLeadMillis != MAX_ORDER_LEAD_MILLIS) {
      writer.writeVarLong(0);
      writer.writeVarLong(options.lagMillis << LEAD_BITS | options.orderLeadMillis);
    } else if (hasOrderCap) {
      writer.writeVarLong(options.lagMillis);
    }
    writer.writeRaw(tags.getArray(), 0, tags.getSize());
    byte[] payload = Arrays.copyOf(writer.getArray(), writer.getSize() + records.getSize());
    System.arraycopy(records.getArray(), 0, payload, writer.getSize(), records.getSize());
    return decode(payload);
  }

  public static RecordBatch decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    long firstOffset = reader.readVarLong();
    int recordCount = reader.readVarInt();
    long logAppendTime = reader.readVarLong();
    int flags = reader.readByte();
    int batchId = (flags & BATCH_ID_FLAG) == 0 ? NO_BATCH_ID : reader.readVarInt();
    boolean hasOrderCap = (flags & ORDER_CAP_FLAG) != 0;
    long lagMillis = hasOrderCap ? reader.readVarLong() : 0;
    long leadMillis = MAX_ORDER_LEAD_MILLIS;
    if (hasOrderCap && lagMillis == 0) {
      long lagAndLead = reader.readVarLong();
      lagMillis = lagAndLead >>> LEAD_BITS;
      leadMillis = lagAndLead & ((1 << LEAD_BITS) - 1);
    }
    boolean hasBatchTags = (flags & BATCH_TAGS_FLAG) != 0;
    if (hasBatchTags) {
      reader.skipBytes(recordCount * Character.BYTES);
    }
    return new RecordBatch(
        firstOffset,
        recordCount,
        logAppendTime,
        (flags & BACKFILL_FLAG) != 0,
        batchId,
        logAppendTime - lagMillis,
        logAppendTime - lagMillis + leadMillis,
        RecordKind.decode(flags >>> KIND_SHIFT),
        hasBatchTags,
        (flags & LOG_APPEND_TIME_FLAG) != 0,
        payload,
        reader.getPosition());
  }

  /** Returns a live record's batch tag if it has one, and otherwise {@link #batchId}. */
  public int getBatchIdOrTag(int recordIndex) {
    if (!hasBatchTags) {
      return batchId;
    }
    int position = recordsStart - (recordCount - recordIndex) * Character.BYTES;
    return (payload[position] & 0xFF) | ((payload[position + 1] & 0xFF) << Byte.SIZE);
  }

  /** Returns whether the records have an earlier log append time than the batch. */
  public boolean hasLag() {
    return recordLogAppendTime < logAppendTime;
  }

  public long getLastOffset() {
    return firstOffset + recordCount - 1;
  }

  /** Positions {@code cursor} before the first record. */
  public void resetCursor(RecordCursor cursor) {
    cursor.reset(this, recordsStart, payload.length - recordsStart);
  }
}
