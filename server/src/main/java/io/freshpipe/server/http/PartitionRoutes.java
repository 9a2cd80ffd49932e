package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReplicaInspection;
import io.freshpipe.client.StoredKeys;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.server.json.Json;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;

/**
 * The routes that show where data is and how far each replica has come. They ask the replicas, so
 * they work without the metadata leader.
 */
final class PartitionRoutes {
  private final FreshpipeClient client;

  PartitionRoutes(FreshpipeClient client) {
    this.client = client;
  }

  void addRoutes(Router router) {
    router.addRoute(
        HttpMethod.GET,
        "/v1/bootstrap",
        _ ->
            ClusterRouting.getTable(client, _ -> true).thenApply(PartitionRoutes::encodeAddresses));
    router.addRoute(HttpMethod.GET, "/v1/locate", this::locateKey, "entity", "key");
    router.addRoute(HttpMethod.GET, "/v1/watermarks", this::getWatermarks, "partition");
  }

  private static ApiResponse encodeAddresses(RoutingTable table) {
    return ApiResponse.createText(HttpResponseStatus.OK, formatClientAddresses(table.nodes()));
  }

  static String formatClientAddresses(List<NodeAddress> nodes) {
    return nodes.stream()
        .filter(node -> !node.clientAddress().isEmpty())
        .map(node -> node.clientAddress() + "\n")
        .collect(Collectors.joining());
  }

  private CompletableFuture<ApiResponse> locateKey(ApiRequest request) {
    String entity = request.getString("entity");
    String key = request.getString("key");
    return ClusterRouting.getTable(client, table -> listEntityIds(table).containsKey(entity))
        .thenCompose(
            table -> {
              Map<String, Integer> entityIds = listEntityIds(table);
              Integer entityId = entityIds.get(entity);
              if (entityId == null) {
                throw ApiException.notFound(
                    "unknown entity '"
                        + Json.abbreviateText(entity)
                        + "'; the entities are "
                        + entityIds.keySet());
              }
              String storedKey = StoredKeys.findStoredKey(table.catalog().streams(), entityId, key);
              // If the streams differ, a string field stores the key as it is.
              byte[] keyBytes =
                  Objects.requireNonNullElse(storedKey, key).getBytes(StandardCharsets.UTF_8);
              int partition =
                  Partitioner.computePartition(entityId, keyBytes, table.replicas().size());
              return client
                  .inspectPartition(partition)
                  .thenApply(
                      replicas ->
                          ApiResponse.createJson(
                              json -> {
                                writePartition(json, partition, replicas);
                                json.writePOJOProperty("replicas", table.replicas().get(partition));
                                json.writePOJOProperty(
                                    "index_nodes", table.indexNodes().get(partition));
                              }));
            });
  }

  private CompletableFuture<ApiResponse> getWatermarks(ApiRequest request) {
    return ClusterRouting.getTable(client, _ -> true)
        .thenCompose(
            table -> {
              int partition = request.getInt("partition", 0, table.replicas().size() - 1);
              return client
                  .inspectPartition(partition)
                  .thenApply(
                      replicas ->
                          ApiResponse.createJson(
                              json -> {
                                writePartition(json, partition, replicas);
                                json.writeArrayPropertyStart("replicas");
                                replicas.forEach(replica -> writeReplica(json, replica));
                                json.writeEndArray();
                              }));
            });
  }

  private static Map<String, Integer> listEntityIds(RoutingTable table) {
    Map<String, Integer> entityIds = new TreeMap<>();
    table
        .catalog()
        .streams()
        .forEach(
            stream -> stream.keys().forEach(key -> entityIds.put(key.entity(), key.entityId())));
    return entityIds;
  }

  /** Writes the partition's id, and the leader that is known in the highest term. */
  private static void writePartition(
      JsonGenerator json, int partition, List<ReplicaInspection> replicas) {
    int leaderId =
        replicas.stream()
            .flatMap(replica -> Stream.ofNullable(replica.status()))
            .max(
                Comparator.comparingLong(Response.ReplicaStatus::term)
                    .thenComparingInt(Response.ReplicaStatus::leaderId))
            .map(Response.ReplicaStatus::leaderId)
            .orElse(NodeAddress.NO_NODE);
    json.writeNumberProperty("partition", partition);
    StatusEncoder.writeNodeId(json, "leader", leaderId);
  }

  private static void writeReplica(JsonGenerator json, ReplicaInspection replica) {
    json.writeStartObject();
    json.writeNumberProperty("node", replica.nodeId());
    Response.ReplicaStatus status = replica.status();
    if (status == null) {
      json.writeStringProperty("error", replica.error());
    } else {
      json.writeNumberProperty("term", status.term());
      json.writeStringProperty("blocked_reason", status.blockedReason());
      StatusEncoder.mapStages(status.watermarks())
          .forEach(
              (stage, watermark) -> {
                json.writeObjectPropertyStart(StatusEncoder.formatStage(stage));
                json.writeNumberProperty("offset", watermark.offset());
                json.writeNumberProperty("source_time", watermark.logAppendTime());
                StatusEncoder.writeQuantity(json, "age_ms", watermark.ageMillis());
                json.writeEndObject();
              });
    }
    json.writeEndObject();
  }
}
