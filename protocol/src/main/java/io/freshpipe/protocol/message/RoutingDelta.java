package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.CatalogDelta;
import io.freshpipe.protocol.catalog.KeyedLists;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The difference between a client's {@link RoutingTable} and that of {@code metadataVersion}.
 *
 * @param nodes the added and changed ones
 * @param partitions the added and changed ones, in ascending order
 */
public record RoutingDelta(
    long metadataVersion,
    List<Node> nodes,
    List<Integer> removedNodeIds,
    List<Partition> partitions,
    CatalogDelta catalog,
    ClusterHistory history) {
  /** A node of the table. */
  public record Node(NodeAddress address, String zone) {
    public int id() {
      return address.id();
    }
  }

  /** A partition's hosts. */
  public record Partition(int id, List<Integer> replicas, List<Integer> indexNodes) {}

  public RoutingTable applyTo(RoutingTable base) {
    List<Node> baseNodes =
        IntStream.range(0, base.nodes().size())
            .mapToObj(index -> new Node(base.nodes().get(index), base.zones().get(index)))
            .toList();
    List<Node> newNodes =
        KeyedLists.merge(baseNodes, nodes, removedNodeIds, Node::id).stream()
            .sorted(Comparator.comparingInt(Node::id))
            .toList();
    return new RoutingTable(
        metadataVersion,
        newNodes.stream().map(Node::address).toList(),
        mergeHosts(base.replicas(), Partition::replicas),
        mergeHosts(base.indexNodes(), Partition::indexNodes),
        catalog.applyTo(base.catalog()),
        history,
        newNodes.stream().map(Node::zone).toList());
  }

  RoutingDelta withStreams(List<StreamSchema> streams) {
    return new RoutingDelta(
        metadataVersion, nodes, removedNodeIds, partitions, catalog.withStreams(streams), history);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(metadataVersion);
    writer.writeList(
        nodes,
        node -> {
          RoutingCodec.writeNodeAddress(node.address(), writer);
          writer.writeString(node.zone());
        });
    writeIds(removedNodeIds, writer);
    writer.writeList(
        partitions,
        partition -> {
          writer.writeVarLong(partition.id());
          writeIds(partition.replicas(), writer);
          writeIds(partition.indexNodes(), writer);
        });
    CatalogCodec.writeDelta(catalog, writer);
    history.writeTo(writer);
  }

  static RoutingDelta readFrom(ByteReader reader) {
    return new RoutingDelta(
        reader.readVarLong(),
        reader.readList(() -> new Node(RoutingCodec.readNodeAddress(reader), reader.readString())),
        reader.readList(reader::readVarInt),
        reader.readList(
            () ->
                new Partition(
                    reader.readVarInt(),
                    reader.readList(reader::readVarInt),
                    reader.readList(reader::readVarInt))),
        CatalogCodec.readDelta(reader),
        ClusterHistory.readFrom(reader));
  }

  private List<List<Integer>> mergeHosts(
      List<List<Integer>> base, Function<Partition, List<Integer>> getHosts) {
    List<List<Integer>> hosts = new ArrayList<>(base);
    for (Partition partition : partitions) {
      if (partition.id() < hosts.size()) {
        hosts.set(partition.id(), getHosts.apply(partition));
      } else {
        hosts.add(getHosts.apply(partition));
      }
    }
    return hosts;
  }

  private static void writeIds(List<Integer> ids, ByteWriter writer) {
    writer.writeList(ids, id -> writer.writeVarLong(id));
  }
}
