package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.StreamExtensions;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.List;

/** Encodes routing tables, and the response that has one or its delta. */
public final class RoutingCodec {
  private static final int ROUTING_UNCONFIRMED_TAG = 1;
  private static final int ROUTING_STREAM_EXTENSIONS_TAG = 2;

  private RoutingCodec() {}

  static void writeRouting(Response.Routing routing, ByteWriter writer) {
    writer.writeVarLong(routing.clusterTimeMillis());
    RoutingTable table = routing.table();
    writer.writeBoolean(table != null);
    if (table != null) {
      writeRoutingTable(table, writer);
    }
    RoutingDelta delta = routing.delta();
    writer.writeBoolean(delta != null);
    if (delta != null) {
      delta.writeTo(writer);
    }
  }

  static void writeRoutingFields(Response.Routing routing, ByteWriter writer) {
    if (!routing.confirmed()) {
      writer.writeField(ROUTING_UNCONFIRMED_TAG, () -> {});
    }
    List<StreamSchema> streams = routing.listStreams();
    if (streams.stream().anyMatch(StreamExtensions::hasExtension)) {
      writer.writeField(
          ROUTING_STREAM_EXTENSIONS_TAG, () -> StreamExtensions.writeExtensions(streams, writer));
    }
  }

  static Response readRouting(long requestId, ByteReader reader) {
    long clusterTimeMillis = reader.readVarLong();
    RoutingTable table = reader.readBoolean() ? readRoutingTable(reader) : null;
    RoutingDelta delta = reader.readBoolean() ? RoutingDelta.readFrom(reader) : null;
    boolean isConfirmed = !reader.seekField(ROUTING_UNCONFIRMED_TAG);
    Response.Routing routing =
        new Response.Routing(requestId, clusterTimeMillis, table, isConfirmed, delta);
    return reader.seekField(ROUTING_STREAM_EXTENSIONS_TAG)
        ? routing.withStreams(StreamExtensions.readExtensions(routing.listStreams(), reader))
        : routing;
  }

  public static void writeRoutingTable(RoutingTable table, ByteWriter writer) {
    writer.writeVarLong(table.metadataVersion());
    writer.writeList(table.nodes(), node -> writeNodeAddress(node, writer));
    writer.writeList(
        table.replicas(), nodeIds -> writer.writeList(nodeIds, id -> writer.writeVarLong(id)));
    writer.writeList(
        table.indexNodes(), nodeIds -> writer.writeList(nodeIds, id -> writer.writeVarLong(id)));
    CatalogCodec.write(table.catalog(), writer);
    table.history().writeTo(writer);
    table.zones().forEach(writer::writeString);
  }

  public static RoutingTable readRoutingTable(ByteReader reader) {
    long metadataVersion = reader.readVarLong();
    List<NodeAddress> nodes = reader.readList(() -> readNodeAddress(reader));
    return new RoutingTable(
        metadataVersion,
        nodes,
        reader.readList(() -> reader.readList(reader::readVarInt)),
        reader.readList(() -> reader.readList(reader::readVarInt)),
        CatalogCodec.read(reader),
        ClusterHistory.readFrom(reader),
        nodes.stream().map(node -> reader.readString()).toList());
  }

  public static void writeNodeAddress(NodeAddress node, ByteWriter writer) {
    writer.writeVarLong(node.id());
    writer.writeString(node.peerAddress());
    writer.writeString(node.clientAddress());
    writer.writeString(node.httpUrl());
    writer.writeString(node.kafkaAddress());
  }

  public static NodeAddress readNodeAddress(ByteReader reader) {
    return new NodeAddress(
        reader.readVarInt(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readString());
  }
}
