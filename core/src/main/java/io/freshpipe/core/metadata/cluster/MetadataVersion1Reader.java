package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.VersionRange;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.message.RoutingCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Reads the metadata and deltas that release 0.1.0 stored, after their version byte. */
public final class MetadataVersion1Reader {
  public static final int FORMAT_VERSION = 1;

  private final ByteReader input;

  MetadataVersion1Reader(ByteReader input) {
    this.input = input;
  }

  ClusterMetadata readMetadata() {
    return new ClusterMetadata(
        input.readVarLong(),
        input.readString(),
        input.readList(this::readNode),
        readPlacement(),
        input.readList(this::readPlacement),
        CatalogCodec.read(input),
        readMap(input::readVarLong),
        input.readList(this::readOutcome),
        FeatureLevels.FIRST);
  }

  MetadataDelta readDelta() {
    return new MetadataDelta(
        input.readVarLong(),
        input.readList(this::readNode),
        readMap(this::readPlacement),
        input.readBoolean() ? CatalogCodec.read(input) : null,
        readMap(input::readVarLong),
        input.readBoolean() ? readOutcome() : null,
        0,
        0,
        0,
        null,
        Map.of(),
        null,
        null);
  }

  private NodeEntry readNode() {
    NodeInfo info =
        new NodeInfo(
            RoutingCodec.readNodeAddress(input),
            input.readString(),
            input.readString(),
            input.readCode(NodeRole.values()),
            new VersionRange(FeatureLevels.FIRST, FeatureLevels.FIRST));
    return new NodeEntry(info, input.readCode(NodeState.values()));
  }

  private Placement readPlacement() {
    List<Integer> target = readNodeIds();
    List<Integer> hosts = new ArrayList<>(target);
    hosts.addAll(readNodeIds());
    return new Placement(
        target, hosts, input.readVarLong(), new IndexCopies(readNodeIds(), readNodeIds()));
  }

  private CommandOutcome readOutcome() {
    return new CommandOutcome(
        input.readLong(),
        input.readVarLong(),
        new AdminResult(
            input.readCode(AdminResult.Status.values()),
            input.readString(),
            input.readList(input::readString),
            input.readList(
                () -> new AdminResult.ViewVersion(input.readString(), input.readVarInt()))));
  }

  private List<Integer> readNodeIds() {
    return input.readList(input::readVarInt);
  }

  private <V> Map<Integer, V> readMap(Supplier<V> valueReader) {
    Map<Integer, V> map = new TreeMap<>();
    for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
      map.put((int) input.readSignedVarLong(), valueReader.get());
    }
    return map;
  }
}
