package io.freshpipe.core.log.write;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import io.freshpipe.protocol.rejected.RejectedFormat;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks a client's records at the leader, so that no later stage meets a malformed one. */
public final class RecordValidator {
  private static final int MAX_KEY_BYTES = 4096;
  private static final int MAX_RECORD_BYTES = 2 << 20;
  // The client validates times once for all keys of an event. This limit only stops a broken
  // client.
  private static final long MAX_LEAD_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A write has a record of a dropped stream. Its other records may be valid. */
  static final class DroppedStreamException extends Exception {
    private static final long serialVersionUID = 1;

    DroppedStreamException(int streamId) {
      super("the stream with id " + streamId + " was dropped");
    }
  }

  /** A write has a record of another partition. */
  static final class ForeignKeyException extends Exception {
    private static final long serialVersionUID = 1;

    ForeignKeyException(int recordIndex, int partition) {
      super("record " + recordIndex + ": the key does not belong to partition " + partition);
    }
  }

  private RecordValidator() {}

  /**
   * Returns the number of records, or throws {@link MalformedDataException}. A rekey's copies can
   * be of any age, since a pause or a restore delays the deletion of their originals.
   */
  static int validateRecords(
      RecordCursor record,
      Catalog catalog,
      int partition,
      int partitionCount,
      long nowMillis,
      boolean areCopies)
      throws DroppedStreamException, ForeignKeyException {
    int recordCount = 0;
    while (record.next()) {
      StreamSchema stream = catalog.findStream(record.getStreamId());
      if (stream == null && catalog.isStreamDropped(record.getStreamId())) {
        throw new DroppedStreamException(record.getStreamId());
      }
      String problem =
          stream == null
              ? "unknown stream id " + record.getStreamId()
              : findProblem(record, stream, nowMillis, areCopies);
      if (problem == null
          && Partitioner.computePartition(
                  record.getEntityId(),
                  record.getArray(),
                  record.getKeyStart(),
                  record.getKeyLength(),
                  partitionCount)
              != partition) {
        throw new ForeignKeyException(recordCount, partition);
      }
      if (problem != null) {
        throw new MalformedDataException("record " + recordCount + ": " + problem);
      }
      recordCount++;
    }
    return recordCount;
  }

  /** Returns whether one of the valid records is an event that is older than its retention. */
  static boolean hasExpiredEvent(RecordCursor record, Catalog catalog, long nowMillis) {
    while (record.next()) {
      StreamSchema stream = Objects.requireNonNull(catalog.findStream(record.getStreamId()));
      if (record.getEntityId() != RejectedFormat.ENTITY_ID
          && record.getTimeMillis() < stream.computeExpiryTime(nowMillis)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether readers would skip one of the valid records at {@code logAppendTime}. */
  static boolean hasExpiredRecord(RecordCursor record, Catalog catalog, long logAppendTime) {
    while (record.next()) {
      if (catalog.findMinLogAppendTime(record.getStreamId(), record.getTimeMillis())
          > logAppendTime) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable String findProblem(
      RecordCursor record, StreamSchema stream, long nowMillis, boolean isCopy) {
    if (record.getKeyLength() > MAX_KEY_BYTES
        || record.getEventIdLength() > MAX_KEY_BYTES
        || record.getRecordLength() > MAX_RECORD_BYTES) {
      return "the key or event id exceeds "
          + MAX_KEY_BYTES
          + " bytes, or the record "
          + MAX_RECORD_BYTES;
    }
    long eventTime = record.getTimeMillis();
    long minTime =
        isCopy ? 0 : nowMillis - 2 * stream.retentionMillis() - TimeUnit.DAYS.toMillis(30);
    if (eventTime > nowMillis + MAX_LEAD_MILLIS || eventTime < minTime) {
      return "event time " + eventTime + " is far outside the retention";
    }
    if (record.getEntityId() == RejectedFormat.ENTITY_ID) {
      return RejectedFormat.isWellFormed(record)
          ? null
          : "entity id 0 is reserved for invalid Kafka records";
    }
    return findFieldProblem(record, stream);
  }

  /** Returns why the record's entity or fields are not those of {@code stream}, or null. */
  public static @Nullable String findFieldProblem(RecordCursor record, StreamSchema stream) {
    boolean hasEntity = false;
    for (StreamSchema.KeyBinding key : stream.keys()) {
      hasEntity |= key.entityId() == record.getEntityId();
    }
    if (!hasEntity) {
      return "stream " + stream.name() + " has no key for entity id " + record.getEntityId();
    }
    int fieldCount = record.getFieldCount();
    if (fieldCount > stream.fields().size()) {
      return fieldCount + " fields, but stream " + stream.name() + " has " + stream.fields().size();
    }
    for (int i = 0; i < fieldCount; i++) {
      int tag = record.getTag(i);
      boolean hasType =
          switch (stream.fields().get(i).type()) {
            case STRING -> tag == ValueTag.STRING;
            case LONG -> tag == ValueTag.LONG;
            case DOUBLE -> tag == ValueTag.DOUBLE && Double.isFinite(record.getDouble(i));
            case BOOLEAN -> tag == ValueTag.FALSE || tag == ValueTag.TRUE;
          };
      if (!hasType && tag != ValueTag.NULL) {
        return "field " + stream.fields().get(i).name() + " has the wrong type";
      }
    }
    return null;
  }
}
