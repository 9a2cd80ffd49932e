package io.freshpipe.server.network;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.VersionRange;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.WireCodec;

/**
 * The first frame on the peer port. The reply is a string: empty to accept, or the reason to
 * refuse.
 *
 * @param foundingDescription how the sender was formatted, or empty if it joined with an empty disk
 * @param fileTransfer whether the connection carries {@link FileProtocol}, not peer frames
 * @param connectMillis the duration of the TCP handshake, as an estimate of the round trip
 */
record PeerHello(
    String clusterId,
    String foundingDescription,
    NodeAddress sender,
    int targetId,
    boolean fileTransfer,
    int connectMillis) {
  private static final long MAGIC = 0x5245455050524646L;
  // Later versions append fields. Those of frames and files follow the feature level instead.
  private static final VersionRange VERSIONS = new VersionRange(3, 3);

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
          "peer protocol version " + peerVersions + " is not supported; expected " + VERSIONS);
    }
    return new PeerHello(
        reader.readString(),
        reader.readString(),
        WireCodec.readNodeAddress(reader),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarInt());
  }

  static ByteWriter encodeReply(String refusalReason) {
    ByteWriter writer = new ByteWriter();
    writer.writeString(refusalReason);
    return writer;
  }

  static String decodeReply(byte[] payload) {
    return new ByteReader(payload).readString();
  }

  ByteWriter encodeHello() {
    ByteWriter writer = new ByteWriter();
    writer.writeLong(MAGIC);
    writer.writeVarLong(VERSIONS.min());
    writer.writeVarLong(VERSIONS.max());
    writer.writeString(clusterId);
    writer.writeString(foundingDescription);
    WireCodec.writeNodeAddress(sender, writer);
    writer.writeVarLong(targetId);
    writer.writeBoolean(fileTransfer);
    writer.writeVarLong(connectMillis);
    return writer;
  }
}
