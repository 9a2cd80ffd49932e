package io.freshpipe.core.rejected;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * A stored {@link RejectedRecord}.
 *
 * @param id ascends in the order of storage, from 1, and is never reused
 */
public record RejectedEntry(long id, long storedAtMillis, RejectedRecord record) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(id);
    writer.writeVarLong(storedAtMillis);
    writer.writeLong(record.identity());
    writer.writeString(record.clientId());
    writer.writeString(record.reason());
    writer.writeBytes(record.value());
  }

  static RejectedEntry readFrom(ByteReader reader) {
    return new RejectedEntry(
        reader.readVarLong(),
        reader.readVarLong(),
        new RejectedRecord(
            reader.readLong(), reader.readString(), reader.readString(), reader.readBytes()));
  }
}
