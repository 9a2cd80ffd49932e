package io.freshpipe.protocol.record;

import org.jspecify.annotations.Nullable;

/** Decoded records of one stream, by column. Arrays have an element for each record, or more. */
public interface RecordBlock {
  /**
   * One field's values.
   *
   * @param tags each value's {@link ValueTag}
   * @param numbers a long, the bits of a double, or a string's length
   * @param stringStarts a string's position in {@code contents}
   * @param entryIndexes if present, a number below 64 for each value, in which different strings
   *     differ
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Column(
      byte[] tags,
      long[] numbers,
      int[] stringStarts,
      byte[] contents,
      byte @Nullable [] entryIndexes) {}

  int getRecordCount();

  long[] getEventTimes();

  long getMinEventTime();

  long getMaxEventTime();

  /** Returns each record's offset times 2, plus 1 if it was backfilled. */
  long[] getPositions();

  /** Returns false if no record is capped, and all are events. */
  boolean hasLogAppendTimes();

  /** Returns a record's order cap. It may be absent unless the record is capped. */
  long getOrderCap(int recordIndex);

  /** Returns a record's log append time, if {@link #hasLogAppendTimes}. */
  long getLogAppendTime(int recordIndex);

  /** Returns a record's kind. A block with a correction or an alias has log append times. */
  RecordKind getKind(int recordIndex);

  /** Returns a field's values, or null if only {@link #selectRecord} gives access to them. */
  @Nullable Column findColumn(int fieldIndex);

  /** Returns one record, which is valid until the next call. Ascending order is the fastest. */
  FieldValues selectRecord(int recordIndex);
}
