package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The features of an answer to a read with {@link ReadArguments#otherViews}.
 *
 * <pre>
 * byte    {@link ValueTag#VIEW_ANSWERS}
 * varint  the number of views, with the read's own; 0 if they need separate reads
 * view*   its id as a varint, its fingerprint as an int64, and its features with their length
 * </pre>
 */
public final class ViewAnswers {
  /** The fields of a {@link Response.Context} that differ among the views. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  public record View(int viewId, long fingerprint, byte[] features) {}

  private ViewAnswers() {}

  public static void writeHeader(int viewCount, ByteWriter output) {
    output.writeByte(ValueTag.VIEW_ANSWERS);
    output.writeVarLong(viewCount);
  }

  public static void writeView(
      int viewId, long fingerprint, ByteWriter features, ByteWriter output) {
    output.writeVarLong(viewId);
    output.writeLong(fingerprint);
    output.writeBytes(features.getArray(), 0, features.getSize());
  }

  /** Returns null for the features of one view, which a node of release 0.4.0 sends instead. */
  public static @Nullable List<View> tryReadViews(byte[] features) {
    ByteReader input = new ByteReader(features);
    if (!input.hasRemaining() || input.readByte() != ValueTag.VIEW_ANSWERS) {
      return null;
    }
    return input.readList(() -> new View(input.readVarInt(), input.readLong(), input.readBytes()));
  }
}
