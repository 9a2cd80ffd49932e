package io.freshpipe.protocol.record;

import io.freshpipe.protocol.ByteWriter;

/**
 * The log's form of a producer's record that waits for the last copies of a rekey. It has an
 * offset, but belongs to no stream, so nothing folds or scans it, and a seal omits it. Its entity,
 * key and event time are the original's, and its event id is the whole original.
 *
 * <p>A release marker is such a record with an empty event id. The log has appended the originals
 * of all staged records before it. Both need feature level 5.
 */
public final class StagedRecord {
  /** No stream has this id. */
  public static final int STREAM_ID = 0;

  private static final int MARKER_ENTITY_ID = 1;

  private StagedRecord() {}

  public static RecordCursor wrapRecord(RecordCursor original) {
    ByteWriter body = startBody(original.getEntityId());
    body.writeBytes(original.getArray(), original.getKeyStart(), original.getKeyLength());
    body.writeBytes(original.getArray(), original.getRecordStart(), original.getRecordLength());
    body.writeLong(original.getTimeMillis());
    return RecordCursor.openRecord(finishRecord(body).toByteArray());
  }

  public static RecordCursor openOriginal(RecordCursor staged) {
    RecordCursor original = new RecordCursor();
    original.reset(staged.getArray(), staged.getEventIdStart(), staged.getEventIdLength());
    original.next();
    return original;
  }

  public static ByteWriter encodeMarker(long timeMillis) {
    ByteWriter body = startBody(MARKER_ENTITY_ID);
    body.writeString("");
    body.writeString("");
    body.writeLong(timeMillis);
    return finishRecord(body);
  }

  /** {@code record} must have {@link #STREAM_ID}. */
  public static boolean isMarker(RecordCursor record) {
    return record.getEventIdLength() == 0;
  }

  private static ByteWriter startBody(int entityId) {
    ByteWriter body = new ByteWriter();
    body.writeVarLong(STREAM_ID);
    body.writeVarLong(entityId);
    return body;
  }

  private static ByteWriter finishRecord(ByteWriter body) {
    ByteWriter record = new ByteWriter();
    record.writeBytes(body.getArray(), 0, body.getSize());
    return record;
  }
}
