package io.freshpipe.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A committed record. {@code values} has one element for each field that the producer encoded. The
 * key of a masked alias is no text, so only {@code keyBytes} gives its partition.
 */
record TrueRecord(
    long offset,
    long acceptedNanos,
    long logAppendTime,
    long orderCap,
    boolean backfill,
    boolean isAlias,
    int streamId,
    int entityId,
    String key,
    ByteBuffer keyBytes,
    String eventId,
    long eventTime,
    List<Object> values) {
  /** The order of {@code first}, {@code last} and {@code last_n}, oldest first. */
  static final Comparator<TrueRecord> ORDER =
      Comparator.comparingLong(TrueRecord::getOrderTime)
          .thenComparing(record -> !record.backfill())
          .thenComparingLong(TrueRecord::offset);

  static List<TrueRecord> decodeBatch(RecordBatch batch, long firstOffset, long acceptedNanos) {
    List<TrueRecord> records = new ArrayList<>();
    RecordCursor cursor = new RecordCursor();
    batch.resetCursor(cursor);
    while (cursor.next()) {
      records.add(
          new TrueRecord(
              firstOffset + records.size(),
              acceptedNanos,
              batch.logAppendTime(),
              batch.orderCap(),
              batch.backfill(),
              batch.kind().isAlias(),
              cursor.getStreamId(),
              cursor.getEntityId(),
              new String(cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength(), UTF_8),
              ByteBuffer.wrap(cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength()),
              new String(
                  cursor.getArray(), cursor.getEventIdStart(), cursor.getEventIdLength(), UTF_8),
              cursor.getTimeMillis(),
              IntStream.range(0, cursor.getFieldCount())
                  .mapToObj(index -> decodeValue(cursor, index))
                  .toList()));
    }
    return records;
  }

  int computePartition(int partitionCount) {
    return Partitioner.computePartition(
        entityId,
        keyBytes.array(),
        keyBytes.arrayOffset() + keyBytes.position(),
        keyBytes.remaining(),
        partitionCount);
  }

  long getOrderTime() {
    return backfill ? eventTime : Math.min(eventTime, orderCap);
  }

  Object getValue(int fieldIndex) {
    return fieldIndex < values.size() ? values.get(fieldIndex) : null;
  }

  private static Object decodeValue(RecordCursor cursor, int index) {
    return switch (cursor.getTag(index)) {
      case ValueTag.NULL -> null;
      case ValueTag.LONG -> cursor.getLong(index);
      case ValueTag.DOUBLE -> cursor.getDouble(index);
      case ValueTag.STRING ->
          new String(
              cursor.getStringArray(index),
              cursor.getStringStart(index),
              cursor.getStringLength(index),
              UTF_8);
      default -> cursor.getBoolean(index);
    };
  }
}
