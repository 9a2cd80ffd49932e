package io.freshpipe.protocol.rejected;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Selects a stream's invalid Kafka records in one partition.
 *
 * @param afterId with {@code maxListedId}, the range of the ids to list
 * @param maxCountedId the highest id to count
 */
public record RejectedQuery(int streamId, long afterId, long maxListedId, long maxCountedId) {
  public static RejectedQuery createCount(int streamId, long maxCountedId) {
    return new RejectedQuery(streamId, 0, 0, maxCountedId);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(streamId);
    writer.writeLong(afterId);
    writer.writeLong(maxListedId);
    writer.writeLong(maxCountedId);
  }

  public static RejectedQuery readFrom(ByteReader reader) {
    return new RejectedQuery(
        reader.readVarInt(), reader.readLong(), reader.readLong(), reader.readLong());
  }
}
