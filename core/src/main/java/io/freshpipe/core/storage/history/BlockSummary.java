package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import java.util.NavigableSet;

/** The bounds of one block's records. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record BlockSummary(
    int recordCount,
    long minTime,
    long maxTime,
    long minOffset,
    long maxOffset,
    byte[] firstKey,
    byte[] lastKey) {
  static BlockSummary read(ByteReader reader) {
    return new BlockSummary(
        reader.readVarInt(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBytes(),
        reader.readBytes());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(recordCount);
    writer.writeSignedVarLong(minTime);
    writer.writeSignedVarLong(maxTime);
    writer.writeVarLong(minOffset);
    writer.writeVarLong(maxOffset);
    writer.writeBytes(firstKey);
    writer.writeBytes(lastKey);
  }

  public boolean containsAnyKey(NavigableSet<byte[]> keys) {
    return !keys.subSet(firstKey, true, lastKey, true).isEmpty();
  }

  boolean hasSingleKey() {
    return Arrays.equals(firstKey, lastKey);
  }
}
