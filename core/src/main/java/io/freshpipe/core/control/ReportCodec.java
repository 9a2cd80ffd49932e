package io.freshpipe.core.control;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Stage;
import java.nio.ByteBuffer;
import java.util.List;

/** The encodings of {@link NodeReport} and {@link ClusterStatus} inside control messages. */
final class ReportCodec {
  private static final Stage[] STAGES = Stage.values();

  private ReportCodec() {}

  static void writeReport(ByteWriter output, NodeReport report) {
    output.writeList(report.replicas(), replica -> writeReplica(output, replica));
    output.writeList(report.views(), view -> writeViewReport(output, view));
    output.writeSignedVarLong(report.usedMemoryBytes());
    output.writeSignedVarLong(report.memoryLimitBytes());
    output.writeSignedVarLong(report.freeDiskBytes());
    output.writeBoolean(report.isMemoryCritical());
    output.writeList(report.usedViewIds(), viewId -> output.writeVarLong(viewId));
  }

  static NodeReport readReport(ByteReader input) {
    return new NodeReport(
        input.readList(() -> readReplica(input)),
        input.readList(() -> readViewReport(input)),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readBoolean(),
        input.readList(input::readVarInt));
  }

  static void writeSummary(ByteWriter output, ClusterStatus status) {
    output.writeString(status.clusterId());
    output.writeVarLong(status.metadataVersion());
    output.writeVarLong(status.metadataLeaderId());
    WireFields.writeOptional(output, status.warning(), output::writeString);
    output.writeList(status.views(), view -> writeView(output, view));
  }

  static ClusterStatus readSummary(ByteReader input) {
    return new ClusterStatus(
        input.readString(),
        input.readVarLong(),
        input.readVarInt(),
        WireFields.readOptional(input, input::readString),
        List.of(),
        List.of(),
        input.readList(() -> readView(input)));
  }

  static ByteBuffer encodeTopology(ClusterStatus.Topology topology) {
    ByteWriter output = new ByteWriter();
    output.writeList(topology.nodes(), node -> writeNode(output, node));
    output.writeList(topology.partitions(), partition -> writePartition(output, partition));
    return ByteBuffer.wrap(output.toByteArray());
  }

  static ClusterStatus.Topology decodeTopology(ByteBuffer encoded) {
    ByteReader input = new ByteReader(encoded.array(), encoded.arrayOffset(), encoded.limit());
    return new ClusterStatus.Topology(
        input.readList(() -> readNode(input)), input.readList(() -> readPartition(input)));
  }

  private static void writeReplica(ByteWriter output, NodeReport.Replica replica) {
    output.writeSignedVarLong(replica.partition());
    output.writeVarLong(replica.leaderId());
    output.writeVarLong(replica.term());
    output.writeBoolean(replica.isLeader());
    output.writeVarLong(replica.settledEpoch());
    output.writeBoolean(replica.serving());
    WireFields.writeOptional(output, replica.blockedReason(), output::writeString);
    output.writeSignedVarLong(replica.watermarkAgeMillis());
    WireFields.writeEnum(output, replica.slowestStage());
  }

  private static NodeReport.Replica readReplica(ByteReader input) {
    return new NodeReport.Replica(
        WireFields.readSignedInt(input),
        input.readVarInt(),
        input.readVarLong(),
        input.readBoolean(),
        input.readVarLong(),
        input.readBoolean(),
        WireFields.readOptional(input, input::readString),
        input.readSignedVarLong(),
        input.readEnum(STAGES));
  }

  private static void writeViewReport(ByteWriter output, NodeReport.View view) {
    output.writeVarLong(view.viewId());
    output.writeList(
        view.partitions(),
        partition -> {
          output.writeVarLong(partition.partition());
          output.writeBoolean(partition.serving());
          output.writeVarLong(partition.replayedRecordCount());
          output.writeVarLong(partition.totalRecordCount());
        });
    WireFields.writeOptional(output, view.throttleReason(), output::writeString);
    WireFields.writeOptional(output, view.failure(), output::writeString);
  }

  private static NodeReport.View readViewReport(ByteReader input) {
    return new NodeReport.View(
        input.readVarInt(),
        input.readList(
            () ->
                new NodeReport.ViewPartition(
                    input.readVarInt(),
                    input.readBoolean(),
                    input.readVarLong(),
                    input.readVarLong())),
        WireFields.readOptional(input, input::readString),
        WireFields.readOptional(input, input::readString));
  }

  private static void writeNode(ByteWriter output, ClusterStatus.Node node) {
    MetadataCodec.writeNodeInfo(output, node.info());
    WireFields.writeEnum(output, node.state());
    output.writeVarLong(node.replicaCount());
    output.writeVarLong(node.leaderCount());
    output.writeSignedVarLong(node.usedMemoryBytes());
    output.writeSignedVarLong(node.memoryLimitBytes());
    output.writeSignedVarLong(node.freeDiskBytes());
  }

  private static ClusterStatus.Node readNode(ByteReader input) {
    return new ClusterStatus.Node(
        MetadataCodec.readNodeInfo(input),
        input.readEnum(NodeState.values()),
        input.readVarInt(),
        input.readVarInt(),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readSignedVarLong());
  }

  private static void writePartition(ByteWriter output, ClusterStatus.Partition partition) {
    output.writeVarLong(partition.id());
    output.writeVarLong(partition.leaderId());
    WireFields.writeNodeIds(output, partition.replicas());
    WireFields.writeNodeIds(output, partition.leavingReplicas());
    WireFields.writeNodeIds(output, partition.indexNodes());
    output.writeVarLong(partition.servingReplicaCount());
    output.writeSignedVarLong(partition.watermarkAgeMillis());
    output.writeVarLong(partition.slowestNodeId());
    WireFields.writeOptional(
        output, partition.slowestStage(), stage -> WireFields.writeEnum(output, stage));
    WireFields.writeOptional(output, partition.blockedReason(), output::writeString);
  }

  private static ClusterStatus.Partition readPartition(ByteReader input) {
    return new ClusterStatus.Partition(
        input.readVarInt(),
        input.readVarInt(),
        WireFields.readNodeIds(input),
        WireFields.readNodeIds(input),
        WireFields.readNodeIds(input),
        input.readVarInt(),
        input.readSignedVarLong(),
        input.readVarInt(),
        WireFields.readOptional(input, () -> input.readEnum(STAGES)),
        WireFields.readOptional(input, input::readString));
  }

  private static void writeView(ByteWriter output, ClusterStatus.View view) {
    output.writeVarLong(view.id());
    output.writeString(view.name());
    output.writeVarLong(view.version());
    WireFields.writeEnum(output, view.state());
    output.writeBoolean(view.active());
    output.writeVarLong(view.replayedEventCount());
    output.writeVarLong(view.totalEventCount());
    output.writeVarLong(view.eventsPerSecond());
    output.writeSignedVarLong(view.remainingMillis());
    output.writeVarLong(view.maxReplayRate());
    WireFields.writeOptional(output, view.throttleReason(), output::writeString);
    WireFields.writeOptional(output, view.failure(), output::writeString);
  }

  private static ClusterStatus.View readView(ByteReader input) {
    return new ClusterStatus.View(
        input.readVarInt(),
        input.readString(),
        input.readVarInt(),
        input.readEnum(ViewState.values()),
        input.readBoolean(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readVarLong(),
        WireFields.readOptional(input, input::readString),
        WireFields.readOptional(input, input::readString));
  }
}
