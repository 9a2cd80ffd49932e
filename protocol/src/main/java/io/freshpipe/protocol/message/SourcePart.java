package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;

/**
 * One of the {@code count} parts of a source's input, which are reported separately. The source is
 * as old as its oldest part. Parts with different counts are never combined.
 */
public record SourcePart(int index, int count) {
  public static final int MAX_COUNT = 64;
  public static final SourcePart WHOLE = new SourcePart(0, 1);

  public SourcePart {
    if (index < 0 || index >= count || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "a source part needs 0 <= index < count <= %d, but has index %d and count %d"
              .formatted(MAX_COUNT, index, count));
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(count);
  }

  public static SourcePart readFrom(ByteReader reader) {
    try {
      return new SourcePart(reader.readVarInt(), reader.readVarInt());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
  }
}
