package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the messages of the client protocol. A frame is a 4-byte big-endian payload length and
 * the payload. The first payload in each direction is a {@link Handshake}; every later one is a
 * concatenation of messages. A message is a varint length, a type byte, the request id, the
 * required fields, and optional fields ({@link ByteWriter#writeField}). Invalid input throws {@link
 * MalformedDataException}.
 *
 * <p>The required fields of a released message never change. A receiver skips optional fields that
 * it does not know, so it must stay correct without them.
 */
public final class WireCodec {
  /** The size of a frame's length prefix, which does not count itself. */
  public static final int FRAME_HEADER_BYTES = 4;

  /** The limit on a frame's payload. A receiver closes the connection on a larger one. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** The limit on one answer's features, which leaves room for its other fields in a frame. */
  public static final int MAX_FEATURE_BYTES = MAX_FRAME_BYTES - 512;

  private WireCodec() {}

  public static void writeRequest(Request request, ByteWriter writer) {
    int start = writer.beginDelimited();
    RequestCodec.writeRequestBody(request, writer);
    writer.endDelimited(start);
  }

  /** Reads the next request of a frame. The result shares no memory with {@code reader}. */
  public static Request readRequest(ByteReader reader) {
    int outerLimit = reader.beginDelimited();
    try {
      return RequestCodec.readRequestBody(reader, reader::seekField);
    } finally {
      reader.endDelimited(outerLimit);
    }
  }

  public static void writeResponse(Response response, ByteWriter writer) {
    int start = writer.beginDelimited();
    ResponseCodec.writeRequiredFields(response, writer);
    ResponseCodec.writeOptionalFields(response, writer);
    writer.endDelimited(start);
  }

  /** Reads the next response of a frame. The result shares no memory with {@code reader}. */
  public static Response readResponse(ByteReader reader) {
    int outerLimit = reader.beginDelimited();
    Response response = ResponseCodec.readResponseBody(reader);
    reader.endDelimited(outerLimit);
    return response;
  }

  static void writeHeader(int type, long requestId, ByteWriter writer) {
    writer.writeByte(type);
    writer.writeVarLong(requestId);
  }

  static void writeOptionalString(@Nullable String value, ByteWriter writer) {
    writer.writeBoolean(value != null);
    if (value != null) {
      writer.writeString(value);
    }
  }

  static @Nullable String readOptionalString(ByteReader reader) {
    return reader.readBoolean() ? reader.readString() : null;
  }
}
