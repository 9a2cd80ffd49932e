package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction of a client connection. Both start with an 8-byte magic number.
 * The client's continues with its lowest protocol version, an optional token, and its highest
 * version. The node's continues with the highest version that both support and an optional error,
 * after which the node closes the connection. An acceptance ends with the cluster id. Both sides
 * ignore any further bytes.
 */
public final class Handshake {
  /** The version that this release's client uses. */
  public static final int PROTOCOL_VERSION = 2;

  /** The limit on a token's length, in characters. */
  public static final int MAX_TOKEN_LENGTH = 4096;

  private static final VersionRange NODE_VERSIONS = new VersionRange(1, PROTOCOL_VERSION);

  /** The ASCII bytes {@code FRESHPIP} as a little-endian long. */
  private static final long MAGIC = 0x5049504853455246L;

  /**
   * A client's first frame, as a node reads it.
   *
   * @param protocolVersion the highest version that both sides support
   */
  public record Hello(int protocolVersion, @Nullable String authToken) {}

  private Handshake() {}

  public static void writeHello(@Nullable String authToken, ByteWriter writer) {
    writer.writeLong(MAGIC);
    writer.writeVarLong(PROTOCOL_VERSION);
    WireCodec.writeOptionalString(authToken, writer);
    writer.writeVarLong(PROTOCOL_VERSION);
  }

  /**
   * Reads a client's first frame.
   *
   * @throws MalformedDataException if the magic number differs, or no version is common
   */
  public static Hello readHello(ByteReader reader) {
    readMagic(reader);
    int minVersion = reader.readVarInt();
    String authToken = WireCodec.readOptionalString(reader);
    VersionRange clientVersions =
        new VersionRange(minVersion, reader.hasRemaining() ? reader.readVarInt() : minVersion);
    int version =
        NODE_VERSIONS
            .findHighestCommon(clientVersions)
            .orElseThrow(
                () ->
                    new MalformedDataException(
                        "the client supports protocol version "
                            + clientVersions
                            + ", and the node "
                            + NODE_VERSIONS));
    return new Hello(version, authToken);
  }

  /** Accepts the connection if {@code error} is null, and otherwise refuses it. */
  public static void writeReply(int protocolVersion, @Nullable String error, ByteWriter writer) {
    writer.writeLong(MAGIC);
    writer.writeVarLong(protocolVersion);
    WireCodec.writeOptionalString(error, writer);
  }

  /** Accepts the connection, and names the node's cluster. */
  public static void writeAcceptance(int protocolVersion, String clusterId, ByteWriter writer) {
    writeReply(protocolVersion, null, writer);
    writer.writeString(clusterId);
  }

  /** Continues after {@link #readReply}. Returns null if the node's release sends no cluster id. */
  public static @Nullable String readClusterId(ByteReader reader) {
    return reader.hasRemaining() ? reader.readString() : null;
  }

  /**
   * Returns the reason why the connection is unusable, or null if the node accepted it.
   *
   * @throws MalformedDataException if the magic number differs
   */
  public static @Nullable String readReply(ByteReader reader) {
    readMagic(reader);
    int version = reader.readVarInt();
    String error = WireCodec.readOptionalString(reader);
    return version == PROTOCOL_VERSION
        ? error
        : "the node uses protocol version "
            + version
            + ", and this client "
            + PROTOCOL_VERSION
            + "; upgrade the "
            + (version < PROTOCOL_VERSION ? "nodes first" : "client");
  }

  private static void readMagic(ByteReader reader) {
    if (reader.readLong() != MAGIC) {
      throw new MalformedDataException("the peer does not speak the freshpipe client protocol");
    }
  }
}
