package io.freshpipe.protocol.rejected;

import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.record.ValueTag;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How a partition stores invalid Kafka records: as records of their stream with the entity id
 * {@link #ENTITY_ID}, which no view reads. A value takes one record for each chunk, and its last
 * chunk makes it an entry. A marker removes the entries up to an id and an offset.
 */
public final class RejectedFormat {
  /** The name of a null property that marks a reason's properties as incomplete. */
  public static final String OMISSION_MARKER = "";

  public static final int ENTITY_ID = 0;
  public static final int CHUNK_BYTES = 128 << 10;

  /** An id is the log append time multiplied by this, plus an index. It then fits a JSON number. */
  public static final int IDS_PER_MILLISECOND = 1024;

  // The long fields. The first two are 0 except in a marker.
  public static final int CLEARED_ID_FIELD = 0;
  public static final int CLEARED_OFFSET_FIELD = 1;
  public static final int IDENTITY_FIELD = 2;
  public static final int RECORD_INDEX_FIELD = 3;
  public static final int VALUE_LENGTH_FIELD = 4;
  public static final int CHUNK_START_FIELD = 5;

  // The string fields. A chunk has any bytes.
  public static final int CLIENT_ID_FIELD = 6;
  public static final int REASON_FIELD = 7;
  public static final int CHUNK_FIELD = 8;

  /** Precedes the record's decoded properties, a JSON object, at the end of a stored reason. */
  private static final char PROPERTIES_SEPARATOR = '\0';

  private RejectedFormat() {}

  /** Returns the stored form of a reason without properties. */
  public static String escapeReason(String reason) {
    return reason.replace(PROPERTIES_SEPARATOR, '\uFFFD');
  }

  /** Returns the stored form of a reason with {@code propertiesJson}. */
  public static String appendProperties(String reason, String propertiesJson) {
    return escapeReason(reason) + PROPERTIES_SEPARATOR + propertiesJson;
  }

  public static String removeProperties(String storedReason) {
    int index = findPropertiesSeparator(storedReason);
    return index < 0 ? storedReason : storedReason.substring(0, index);
  }

  public static @Nullable String findProperties(String storedReason) {
    int index = findPropertiesSeparator(storedReason);
    return index < 0 ? null : storedReason.substring(index + 1);
  }

  private static int findPropertiesSeparator(String storedReason) {
    return storedReason.endsWith("}") ? storedReason.indexOf(PROPERTIES_SEPARATOR + "{") : -1;
  }

  /** Starts the record of a chunk. {@code recordIndex} orders the entries of one write. */
  public static void beginChunk(
      RecordWriter writer, RejectedRecord record, int recordIndex, int chunkStart, long eventTime) {
    writer.beginEvent(createEventId("chunk", record.identity(), chunkStart), eventTime);
    LongStream.of(0, 0, record.identity(), recordIndex, record.value().length, chunkStart)
        .forEach(writer::addLong);
    writer.addString(record.clientId());
    writer.addString(record.reason());
    writer.addBytes(
        record.value(), chunkStart, Math.min(CHUNK_BYTES, record.value().length - chunkStart));
  }

  public static void beginMarker(
      RecordWriter writer, long clearedId, long clearedOffset, long eventTime) {
    writer.beginEvent(createEventId("marker", clearedId, clearedOffset), eventTime);
    LongStream.of(clearedId, clearedOffset, 0, 0, 0, 0).forEach(writer::addLong);
    List.of("", "", "").forEach(writer::addString);
  }

  public static boolean isMarker(FieldValues record) {
    return record.getLong(CLEARED_ID_FIELD) != 0;
  }

  public static boolean isLastChunk(FieldValues record) {
    return !isMarker(record)
        && record.getLong(CHUNK_START_FIELD) + CHUNK_BYTES >= record.getLong(VALUE_LENGTH_FIELD);
  }

  public static long computeId(long logAppendTime, long recordIndex) {
    return logAppendTime * IDS_PER_MILLISECOND + Math.min(recordIndex, IDS_PER_MILLISECOND - 1);
  }

  public static boolean isWellFormed(RecordCursor record) {
    if (record.getFieldCount() != CHUNK_FIELD + 1
        || IntStream.rangeClosed(0, CHUNK_FIELD)
            .anyMatch(
                field ->
                    record.getTag(field)
                        != (field < CLIENT_ID_FIELD ? ValueTag.LONG : ValueTag.STRING))) {
      return false;
    }
    long valueLength = record.getLong(VALUE_LENGTH_FIELD);
    long chunkStart = record.getLong(CHUNK_START_FIELD);
    return record.getLong(RECORD_INDEX_FIELD) >= 0
        && chunkStart >= 0
        && chunkStart <= valueLength
        && valueLength <= RejectedRecord.MAX_VALUE_BYTES
        && record.getStringLength(CHUNK_FIELD) == Math.min(CHUNK_BYTES, valueLength - chunkStart);
  }

  /** Returns whether concatenated {@code records} have one with {@link #ENTITY_ID}. */
  public static boolean occursIn(byte[] records) {
    RecordCursor record = new RecordCursor();
    record.reset(records, 0, records.length);
    while (record.next()) {
      if (record.getEntityId() == ENTITY_ID) {
        return true;
      }
    }
    return false;
  }

  private static byte[] createEventId(String kind, long first, long second) {
    return (kind + ":" + first + ":" + second).getBytes(StandardCharsets.UTF_8);
  }
}
