package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.VersionRange;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.RoutingCodec;
import org.jspecify.annotations.Nullable;

/**
 * The first frame on the peer port. It is answered by a {@link Reply}.
 *
 * @param foundingDescription how the sender was formatted, or empty if it joined with an empty disk
 * @param fileTransfer whether the connection carries {@link FileProtocol}, not peer frames
 * @param connectMillis the duration of the TCP handshake, as an estimate of the round trip
 * @param identity null if the sender has no {@code PeerAdmission}; a node refuses such a hello
 */
record PeerHello(
    String clusterId,
    String foundingDescription,
    NodeAddress sender,
    int targetId,
    boolean fileTransfer,
    int connectMillis,
    int shardIndex,
    @Nullable PeerIdentity identity) {
  private static final long MAGIC = 0x5245455050524646L;
  // Later versions append fields. Those of frames and files follow the feature level instead.
  private static final VersionRange VERSIONS = new VersionRange(4, 4);

  private static final int IDENTITY_TAG = 1;
  private static final int RETIRED_TAG = 2;

  /**
   * The answer to a hello.
   *
   * @param refusalReason empty to accept
   * @param identity null in a refusal
   * @param isRetired whether a later process has replaced the sender of the hello
   */
  record Reply(String refusalReason, @Nullable PeerIdentity identity, boolean isRetired) {
    static Reply decodeReply(byte[] payload) {
      ByteReader reader = new ByteReader(payload);
      return new Reply(reader.readString(), readIdentity(reader), reader.seekField(RETIRED_TAG));
    }

    ByteWriter encodeReply() {
      ByteWriter writer = new ByteWriter();
      writer.writeString(refusalReason);
      writeIdentity(identity, writer);
      if (isRetired) {
        writer.writeField(RETIRED_TAG, () -> {});
      }
      return writer;
    }
  }

  PeerHello(
      String clusterId,
      String foundingDescription,
      NodeAddress sender,
      int targetId,
      boolean fileTransfer,
      int connectMillis) {
    this(clusterId, foundingDescription, sender, targetId, fileTransfer, connectMillis, 0, null);
  }

  PeerHello withShardIndex(int index) {
    return new PeerHello(
        clusterId,
        foundingDescription,
        sender,
        targetId,
        fileTransfer,
        connectMillis,
        index,
        identity);
  }

  static PeerHello decodeHello(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    if (reader.readLong() != MAGIC) {
      throw new MalformedDataException("this port serves only the peer protocol");
    }
    int minVersion = reader.readVarInt();
    // Version 2 sent one number.
    VersionRange peerVersions =
        new VersionRange(minVersion, minVersion > 2 ? reader.readVarInt() : minVersion);
    if (VERSIONS.findHighestCommon(peerVersions).isEmpty()) {
      throw new MalformedDataException(
          "peer protocol version %s is not supported; expected %s. Upgrade the node with the lower version"
              .formatted(peerVersions, VERSIONS));
    }
    return new PeerHello(
        reader.readString(),
        reader.readString(),
        RoutingCodec.readNodeAddress(reader),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarInt(),
        readShardIndex(reader),
        readIdentity(reader));
  }

  private static int readShardIndex(ByteReader reader) {
    int index = reader.readVarInt();
    if (index > ShardId.MAX_SHARD_COUNT) {
      throw new MalformedDataException(
          "shard index " + index + " exceeds the limit of " + ShardId.MAX_SHARD_COUNT);
    }
    return index;
  }

  static ByteWriter encodeReply(String refusalReason) {
    return new Reply(refusalReason, null, false).encodeReply();
  }

  static String decodeReply(byte[] payload) {
    return Reply.decodeReply(payload).refusalReason();
  }

  ByteWriter encodeHello() {
    ByteWriter writer = new ByteWriter();
    writer.writeLong(MAGIC);
    writer.writeVarLong(VERSIONS.min());
    writer.writeVarLong(VERSIONS.max());
    writer.writeString(clusterId);
    writer.writeString(foundingDescription);
    RoutingCodec.writeNodeAddress(sender, writer);
    writer.writeVarLong(targetId);
    writer.writeBoolean(fileTransfer);
    writer.writeVarLong(connectMillis);
    writer.writeVarLong(shardIndex);
    writeIdentity(identity, writer);
    return writer;
  }

  private static @Nullable PeerIdentity readIdentity(ByteReader reader) {
    return reader.seekField(IDENTITY_TAG) ? PeerIdentity.readFrom(reader) : null;
  }

  private static void writeIdentity(@Nullable PeerIdentity identity, ByteWriter writer) {
    if (identity != null) {
      writer.writeField(IDENTITY_TAG, () -> identity.writeTo(writer));
    }
  }
}
