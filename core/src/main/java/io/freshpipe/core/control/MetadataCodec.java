package io.freshpipe.core.control;

import io.freshpipe.core.control.AdminResult.ViewVersion;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.List;

/** The formats of metadata and deltas: a version byte, then each component in record order. */
public final class MetadataCodec {
  private static final int FORMAT_VERSION = 1;

  private MetadataCodec() {}

  public static byte[] encodeMetadata(ClusterMetadata metadata) {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(metadata.version());
    output.writeString(metadata.clusterId());
    output.writeList(metadata.nodes(), node -> writeNode(output, node));
    writePlacement(output, metadata.metadataPlacement());
    output.writeList(metadata.partitions(), placement -> writePlacement(output, placement));
    CatalogCodec.write(metadata.catalog(), output);
    WireFields.writeMap(output, metadata.replayedEventCounts(), output::writeVarLong);
    output.writeList(metadata.recentCommands(), outcome -> writeOutcome(output, outcome));
    return output.toByteArray();
  }

  /** Decodes metadata, or throws {@link MalformedDataException}. */
  public static ClusterMetadata decodeMetadata(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    WireFields.readFormatVersion(input, "metadata", FORMAT_VERSION);
    return new ClusterMetadata(
        input.readVarLong(),
        input.readString(),
        input.readList(() -> readNode(input)),
        readPlacement(input),
        input.readList(() -> readPlacement(input)),
        CatalogCodec.read(input),
        WireFields.readMap(input, input::readVarLong),
        input.readList(() -> readOutcome(input)));
  }

  static byte[] encodeDelta(MetadataDelta delta) {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(delta.version());
    output.writeList(delta.nodes(), node -> writeNode(output, node));
    WireFields.writeMap(output, delta.placements(), value -> writePlacement(output, value));
    WireFields.writeOptional(output, delta.catalog(), value -> CatalogCodec.write(value, output));
    WireFields.writeMap(output, delta.replayedEventCounts(), output::writeVarLong);
    WireFields.writeOptional(output, delta.outcome(), value -> writeOutcome(output, value));
    return output.toByteArray();
  }

  static MetadataDelta decodeDelta(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    WireFields.readFormatVersion(input, "metadata delta", FORMAT_VERSION);
    return new MetadataDelta(
        input.readVarLong(),
        input.readList(() -> readNode(input)),
        WireFields.readMap(input, () -> readPlacement(input)),
        WireFields.readOptional(input, () -> CatalogCodec.read(input)),
        WireFields.readMap(input, input::readVarLong),
        WireFields.readOptional(input, () -> readOutcome(input)));
  }

  static void writeNodeInfo(ByteWriter output, NodeInfo info) {
    output.writeVarLong(info.id());
    output.writeString(info.address().peerAddress());
    output.writeString(info.address().clientAddress());
    output.writeString(info.address().httpUrl());
    output.writeString(info.address().kafkaAddress());
    output.writeString(info.machine());
    output.writeString(info.zone());
    output.writeEnum(info.role());
  }

  static NodeInfo readNodeInfo(ByteReader input) {
    NodeAddress address =
        new NodeAddress(
            input.readVarInt(),
            input.readString(),
            input.readString(),
            input.readString(),
            input.readString());
    return new NodeInfo(
        address, input.readString(), input.readString(), input.readEnum(NodeRole.values()));
  }

  static void writeResult(ByteWriter output, AdminResult result) {
    WireFields.writeEnum(output, result.status());
    output.writeString(result.message());
    output.writeList(result.changes(), output::writeString);
    output.writeList(
        result.views(),
        view -> {
          output.writeString(view.name());
          output.writeVarLong(view.version());
        });
  }

  static AdminResult readResult(ByteReader input) {
    return new AdminResult(
        input.readEnum(AdminResult.Status.values()),
        input.readString(),
        input.readList(input::readString),
        input.readList(() -> new ViewVersion(input.readString(), input.readVarInt())));
  }

  private static void writeNode(ByteWriter output, NodeEntry node) {
    writeNodeInfo(output, node.info());
    WireFields.writeEnum(output, node.state());
  }

  private static NodeEntry readNode(ByteReader input) {
    return new NodeEntry(readNodeInfo(input), input.readEnum(NodeState.values()));
  }

  private static void writePlacement(ByteWriter output, Placement placement) {
    WireFields.writeNodeIds(output, placement.target());
    WireFields.writeNodeIds(output, placement.getLeavingHosts());
    output.writeVarLong(placement.epoch());
    WireFields.writeNodeIds(output, placement.indexCopies().target());
    WireFields.writeNodeIds(output, placement.indexCopies().leaving());
  }

  private static Placement readPlacement(ByteReader input) {
    List<Integer> target = WireFields.readNodeIds(input);
    List<Integer> hosts = new ArrayList<>(target);
    hosts.addAll(WireFields.readNodeIds(input));
    return new Placement(
        target,
        hosts,
        input.readVarLong(),
        new IndexCopies(WireFields.readNodeIds(input), WireFields.readNodeIds(input)));
  }

  private static void writeOutcome(ByteWriter output, CommandOutcome outcome) {
    output.writeLong(outcome.commandId());
    output.writeVarLong(outcome.version());
    writeResult(output, outcome.result());
  }

  private static CommandOutcome readOutcome(ByteReader input) {
    return new CommandOutcome(input.readLong(), input.readVarLong(), readResult(input));
  }
}
