package io.freshpipe.server.http;

import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeActivity;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.Stage;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the cluster status as JSON. A quantity or node that is unknown is null. */
final class StatusEncoder {
  private StatusEncoder() {}

  static void writeStatus(
      JsonGenerator json,
      ClusterStatus status,
      List<SourceWatermarks.Status> sources,
      boolean includesKeys) {
    json.writeArrayPropertyStart("problems");
    for (StatusProblems.Problem problem : StatusProblems.listProblems(status, sources)) {
      json.writeStartObject();
      json.writeStringProperty("severity", problem.severity().name().toLowerCase(Locale.ROOT));
      json.writeStringProperty("message", problem.message());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeStringProperty("cluster_id", status.clusterId());
    json.writeNumberProperty(
        "metadata_version", MetadataVersions.getSequence(status.metadataVersion()));
    json.writeNumberProperty("feature_level", status.featureLevel());
    json.writeStringProperty(
        "restored_at",
        MetadataVersions.findRestoreTime(status.metadataVersion())
            .map(Instant::toString)
            .orElse(null));
    writeNodeId(json, "metadata_leader", status.metadataLeaderId());
    writeSplit(json, status.split());
    json.writeArrayPropertyStart("maintenance_jobs");
    status.maintenanceJobs().forEach(job -> writeJob(json, job));
    json.writeEndArray();
    json.writePOJOProperty(
        "leader_zones",
        status.zones().stream()
            .filter(ClusterStatus.Zone::isLeaderZone)
            .map(ClusterStatus.Zone::name)
            .toList());
    json.writeArrayPropertyStart("zones");
    status.zones().forEach(zone -> writeZone(json, zone));
    json.writeEndArray();
    json.writeArrayPropertyStart("nodes");
    status.nodes().forEach(node -> writeNode(json, node));
    json.writeEndArray();
    json.writeArrayPropertyStart("partitions");
    status.partitions().forEach(partition -> writePartition(json, partition));
    json.writeEndArray();
    json.writeArrayPropertyStart("topics");
    TopicSummary.listSummaries(status).forEach(topic -> topic.writeTo(json));
    json.writeEndArray();
    writeActivity(json, status.nodes(), includesKeys);
    writeViews(json, status);
  }

  private static void writeActivity(
      JsonGenerator json, List<ClusterStatus.Node> nodes, boolean includesKeys) {
    NodeActivity activity =
        NodeActivity.merge(
            nodes.stream()
                .map(ClusterStatus.Node::health)
                .filter(Objects::nonNull)
                .map(NodeHealth::activity)
                .toList());
    json.writeNumberProperty("events_per_second", Math.round(activity.eventsPerSecond()));
    writeLoads(json, "busiest_partitions", activity.busiestPartitions());
    writeLoads(json, "busiest_keys", includesKeys ? activity.busiestKeys() : List.of());
    json.writePOJOProperty("scans", activity.scanCounts());
    json.writePOJOProperty("scan_partitions", activity.scanPartitions());
  }

  private static void writeLoads(JsonGenerator json, String name, List<NodeActivity.Load> loads) {
    json.writeArrayPropertyStart(name);
    for (NodeActivity.Load load : loads) {
      json.writeStartObject();
      json.writeNumberProperty("partition", load.partition());
      json.writeStringProperty("key", load.key());
      json.writeNumberProperty("records_per_second", Math.round(load.recordsPerSecond()));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** A table's state is that of its entry in {@code views}. */
  static void writeTables(JsonGenerator json, Catalog catalog) {
    json.writeArrayPropertyStart("tables");
    for (StreamSchema table : catalog.listTables()) {
      json.writeStartObject();
      json.writeStringProperty("name", table.name());
      json.writeStringProperty("key", TableSchema.getKeyField(table).name());
      json.writeStringProperty("entity", TableSchema.findEntity(table));
      json.writeStringProperty(
          "topic", table.getTopic().hasReader() ? table.getTopic().name() : null);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  static void writeRekeys(JsonGenerator json, Catalog catalog) {
    json.writeArrayPropertyStart("rekeys");
    for (StreamSchema stream : catalog.streams()) {
      stream.keys().stream()
          .filter(StreamSchema.KeyBinding::isRekeying)
          .forEach(key -> writeRekey(json, stream, key));
    }
    json.writeEndArray();
  }

  private static void writeRekey(
      JsonGenerator json, StreamSchema stream, StreamSchema.KeyBinding key) {
    RekeyProgress progress = key.progress();
    json.writeStartObject();
    json.writeStringProperty("stream", stream.name());
    json.writeStringProperty("entity", key.entity());
    json.writeNumberProperty("copied_event_count", progress == null ? 0 : progress.countEvents());
    writeQuantity(
        json,
        "percent",
        progress == null ? ClusterStatus.UNKNOWN : (long) (100 * progress.computeFraction()));
    json.writeEndObject();
  }

  static void writeViews(JsonGenerator json, ClusterStatus status) {
    json.writeArrayPropertyStart("views");
    status.views().forEach(view -> writeView(json, view));
    json.writeEndArray();
    json.writeStringProperty("warning", status.warning());
  }

  static void writeNodeId(JsonGenerator json, String name, int nodeId) {
    writeQuantity(json, name, nodeId == NodeAddress.NO_NODE ? ClusterStatus.UNKNOWN : nodeId);
  }

  static void writeQuantity(JsonGenerator json, String name, long value) {
    if (value == ClusterStatus.UNKNOWN) {
      json.writeNullProperty(name);
    } else {
      json.writeNumberProperty(name, value);
    }
  }

  /** Pairs watermarks, which are in data order, with their stages. */
  static Map<Stage, Response.StageWatermark> mapStages(List<Response.StageWatermark> watermarks) {
    Map<Stage, Response.StageWatermark> stages = new EnumMap<>(Stage.class);
    Iterator<Stage> order = EnumSet.allOf(Stage.class).iterator();
    watermarks.forEach(watermark -> stages.put(order.next(), watermark));
    return stages;
  }

  static String formatStage(Stage stage) {
    return stage.name().toLowerCase(Locale.ROOT);
  }

  private static void writeJob(JsonGenerator json, MaintenanceJob job) {
    json.writeStartObject();
    json.writeStringProperty("kind", job.kind().name().toLowerCase(Locale.ROOT));
    json.writeStringProperty("subject", job.subject());
    json.writeStringProperty("phase", job.phase().name());
    json.writeStringProperty("wait_reason", job.waitReason());
    json.writeEndObject();
  }

  private static void writeZone(JsonGenerator json, ClusterStatus.Zone zone) {
    json.writeStartObject();
    json.writeStringProperty("zone", zone.name());
    json.writeNumberProperty("node_count", zone.nodeCount());
    json.writeNumberProperty("reporting_node_count", zone.reportingNodeCount());
    json.writeNumberProperty("leader_count", zone.leaderCount());
    writeQuantity(json, "lag_ms", zone.lagMillis());
    json.writeEndObject();
  }

  private static void writeNode(JsonGenerator json, ClusterStatus.Node node) {
    json.writeStartObject();
    json.writeNumberProperty("id", node.id());
    json.writeStringProperty("state", StatusProblems.describeState(node));
    json.writeStringProperty("role", node.info().role().name().toLowerCase(Locale.ROOT));
    json.writeStringProperty("zone", node.info().zone());
    json.writeStringProperty("http_url", node.info().address().httpUrl());
    json.writeStringProperty("kafka_address", node.info().address().kafkaAddress());
    json.writeNumberProperty("max_feature_level", node.info().featureLevels().max());
    json.writeNumberProperty("replica_count", node.replicaCount());
    json.writeNumberProperty("leader_count", node.leaderCount());
    writeQuantity(json, "used_memory_bytes", node.usedMemoryBytes());
    writeQuantity(json, "memory_limit_bytes", node.memoryLimitBytes());
    writeQuantity(json, "free_disk_bytes", node.freeDiskBytes());
    json.writeArrayPropertyStart("blocked_producers");
    for (BlockedProducer producer :
        Objects.requireNonNullElse(node.health(), NodeHealth.HEALTHY).blockedProducers()) {
      json.writeStartObject();
      json.writeStringProperty("protocol", producer.protocol().name().toLowerCase(Locale.ROOT));
      json.writeStringProperty("name", producer.name());
      json.writeStringProperty("stream", producer.stream());
      json.writeNumberProperty("blocked_ms", producer.blockedMillis());
      json.writeStringProperty("reason", producer.reason());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writePartition(JsonGenerator json, ClusterStatus.Partition partition) {
    json.writeStartObject();
    json.writeNumberProperty("id", partition.id());
    writeNodeId(json, "leader", partition.leaderId());
    json.writePOJOProperty("replicas", partition.replicas());
    json.writePOJOProperty("leaving_replicas", partition.leavingReplicas());
    json.writePOJOProperty("index_nodes", partition.indexNodes());
    json.writeNumberProperty("serving_replica_count", partition.servingReplicaCount());
    writeQuantity(json, "watermark_age_ms", partition.watermarkAgeMillis());
    writeNodeId(json, "slowest_node", partition.slowestNodeId());
    Stage stage = partition.slowestStage();
    json.writeStringProperty("slowest_stage", stage == null ? null : formatStage(stage));
    json.writeStringProperty("blocked_reason", partition.blockedReason());
    json.writeEndObject();
  }

  private static void writeView(JsonGenerator json, ClusterStatus.View view) {
    json.writeStartObject();
    json.writeStringProperty("name", view.name());
    json.writeNumberProperty("version", view.version());
    json.writeBooleanProperty("active", view.active());
    json.writeStringProperty("state", view.state().name());
    json.writeNumberProperty("replayed_event_count", view.replayedEventCount());
    json.writeNumberProperty("failed_event_count", view.failedEventCount());
    writeQuantity(json, "total_event_count", view.totalEventCount());
    writeQuantity(json, "events_per_second", view.eventsPerSecond());
    writeQuantity(json, "remaining_ms", view.remainingMillis());
    writeQuantity(
        json, "max_rate", view.maxReplayRate() == 0 ? ClusterStatus.UNKNOWN : view.maxReplayRate());
    json.writeStringProperty("hold_reason", view.throttleReason());
    json.writeStringProperty("error", view.failure());
    json.writeEndObject();
  }

  private static void writeSplit(JsonGenerator json, ClusterStatus.@Nullable Split split) {
    if (split == null) {
      json.writeNullProperty("split");
      return;
    }
    json.writeObjectPropertyStart("split");
    json.writeStringProperty("phase", split.phase().name());
    json.writeNumberProperty("partition_count", split.partitionCount());
    json.writeNumberProperty("finished_count", split.finishedCount());
    json.writeStringProperty("wait_reason", split.waitReason());
    json.writeEndObject();
  }
}
