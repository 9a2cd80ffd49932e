package io.freshpipe.protocol.rejected;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * A stored {@link RejectedRecord}.
 *
 * @param id ascends with the time of storage; entries of one millisecond can share it
 */
public record RejectedEntry(long id, long storedAtMillis, RejectedRecord record) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(id);
    writer.writeVarLong(storedAtMillis);
    writer.writeLong(record.identity());
    writer.writeString(record.clientId());
    writer.writeString(record.reason());
    writer.writeBytes(record.value());
  }

  public static RejectedEntry readFrom(ByteReader reader) {
    return new RejectedEntry(
        reader.readVarLong(),
        reader.readVarLong(),
        new RejectedRecord(
            reader.readLong(), reader.readString(), reader.readString(), reader.readBytes()));
  }
}
