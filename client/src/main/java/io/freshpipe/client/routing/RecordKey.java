package io.freshpipe.client.routing;

import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;

/** The entity and key of an encoded record. */
record RecordKey(int entityId, ByteBuffer bytes) {
  static RecordKey readFrom(byte[] record) {
    RecordCursor cursor = RecordCursor.openRecord(record);
    return new RecordKey(
        cursor.getEntityId(), ByteBuffer.wrap(record, cursor.getKeyStart(), cursor.getKeyLength()));
  }
}
