package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction of a client connection. Both start with an 8-byte magic number.
 * The client's continues with its lowest protocol version, an optional token, its highest version
 * and, from release 0.5.0 on, its feature level. The node's continues with the highest version that
 * both support and an optional error, after which the node closes the connection. An acceptance
 * ends with the cluster id. Both sides ignore any further bytes.
 */
public final class Handshake {
  /** The version that this release's client uses. */
  public static final int PROTOCOL_VERSION = 3;

  /** The highest feature level whose catalog this release's client handles in full. */
  public static final int CLIENT_FEATURE_LEVEL = 5;

  /** The level of a client that names none: that of release 0.4.0, or a lower one. */
  public static final int UNSTATED_FEATURE_LEVEL = 4;

  /** The limit on a token's length, in characters. */
  public static final int MAX_TOKEN_LENGTH = 4096;

  private static final VersionRange NODE_VERSIONS = new VersionRange(3, PROTOCOL_VERSION);

  /** The ASCII bytes {@code FRESHPIP} as a little-endian long. */
  private static final long MAGIC = 0x5049504853455246L;

  /** A client's first frame, as a node reads it. */
  public record Hello(VersionRange versions, @Nullable String authToken, int featureLevel) {
    /** Returns the version for the reply. An earlier client reads a refusal only in its own. */
    public int getReplyVersion() {
      return Math.min(versions.max(), NODE_VERSIONS.max());
    }

    /** Returns why the node refuses the client's versions, or null if both support one. */
    public @Nullable String findVersionError() {
      return NODE_VERSIONS.findHighestCommon(versions).isPresent()
          ? null
          : "the client supports protocol version %s, and the node %s; upgrade the %s"
              .formatted(
                  versions,
                  NODE_VERSIONS,
                  versions.max() < NODE_VERSIONS.min() ? "client" : "nodes first");
    }
  }

  private Handshake() {}

  public static void writeHello(@Nullable String authToken, ByteWriter writer) {
    writer.writeLong(MAGIC);
    writer.writeVarLong(PROTOCOL_VERSION);
    WireCodec.writeOptionalString(authToken, writer);
    writer.writeVarLong(PROTOCOL_VERSION);
    writer.writeVarLong(CLIENT_FEATURE_LEVEL);
  }

  /**
   * Reads a client's first frame.
   *
   * @throws MalformedDataException if the magic number differs
   */
  public static Hello readHello(ByteReader reader) {
    readMagic(reader);
    int minVersion = reader.readVarInt();
    String authToken = WireCodec.readOptionalString(reader);
    VersionRange clientVersions =
        new VersionRange(minVersion, reader.hasRemaining() ? reader.readVarInt() : minVersion);
    return new Hello(
        clientVersions,
        authToken,
        reader.hasRemaining() ? reader.readVarInt() : UNSTATED_FEATURE_LEVEL);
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

  /** Continues after {@link #readReply} has returned null. */
  public static String readClusterId(ByteReader reader) {
    return reader.readString();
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
