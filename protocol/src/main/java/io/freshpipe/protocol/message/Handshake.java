package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction of a client connection. Both start with an 8-byte magic number
 * and the protocol version. The client's continues with an optional token, and the node's with an
 * optional error, after which the node closes the connection.
 */
public final class Handshake {
  public static final int PROTOCOL_VERSION = 1;

  /** The limit on a token's length, in characters. */
  public static final int MAX_TOKEN_LENGTH = 4096;

  /** The ASCII bytes {@code FRESHPIP} as a little-endian long. */
  private static final long MAGIC = 0x5049504853455246L;

  private Handshake() {}

  public static void writeHello(@Nullable String authToken, ByteWriter writer) {
    writePreamble(writer);
    WireCodec.writeOptionalString(authToken, writer);
  }

  /**
   * Returns the client's token, if it sent one.
   *
   * @throws MalformedDataException if the magic number or the version differs
   */
  public static @Nullable String readHello(ByteReader reader) {
    readPreamble(reader);
    return WireCodec.readOptionalString(reader);
  }

  /** Accepts the connection if {@code error} is null, and otherwise refuses it. */
  public static void writeReply(@Nullable String error, ByteWriter writer) {
    writePreamble(writer);
    WireCodec.writeOptionalString(error, writer);
  }

  /**
   * Returns the reason why the node refused the connection, or null if it accepted.
   *
   * @throws MalformedDataException if the magic number or the version differs
   */
  public static @Nullable String readReply(ByteReader reader) {
    readPreamble(reader);
    return WireCodec.readOptionalString(reader);
  }

  private static void writePreamble(ByteWriter writer) {
    writer.writeLong(MAGIC);
    writer.writeVarLong(PROTOCOL_VERSION);
  }

  private static void readPreamble(ByteReader reader) {
    if (reader.readLong() != MAGIC) {
      throw new MalformedDataException("the peer does not speak the freshpipe client protocol");
    }
    int version = reader.readVarInt();
    if (version != PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "the peer uses client protocol version " + version + "; expected " + PROTOCOL_VERSION);
    }
  }
}
