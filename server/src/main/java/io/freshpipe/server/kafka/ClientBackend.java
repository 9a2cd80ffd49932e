package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReplicaInspection;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.http.RequestMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Serves the Kafka listener with the Java client.
 *
 * @param client must run on a supplied event loop, so that it never blocks
 */
public record ClientBackend(
    int nodeId,
    Supplier<@Nullable ClusterMetadata> metadata,
    FreshpipeClient client,
    RequestMetrics metrics)
    implements KafkaBackend {
  private static final WriteOptions WRITE_OPTIONS =
      WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5)).withWholeBatchRejection();

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public @Nullable ClusterMetadata getMetadata() {
    return metadata.get();
  }

  @Override
  public EncodedEvent encodeEvent(StreamSchema schema, Map<String, @Nullable Object> properties) {
    EncodedEvent event = client.encode(schema.name(), properties);
    // The client's catalog can be older than the node's, so its own count can be wrong.
    int unknownFieldCount =
        event.isProvisional() ? schema.countUnknownProperties(properties.keySet()) : 0;
    if (unknownFieldCount > 0) {
      metrics.recordKafkaUnknownFields(schema.name(), unknownFieldCount);
    }
    return event;
  }

  @Override
  public void countRequest(ApiKeys api) {
    metrics.recordKafkaRequest(api.name);
  }

  @Override
  public CompletableFuture<List<WriteResult>> writeEvents(List<EncodedEvent> events) {
    return client.write(events, WRITE_OPTIONS);
  }

  @Override
  public CompletableFuture<List<Integer>> findReachableReplicas(int partition) {
    return client
        .inspectPartition(partition)
        .thenApply(
            replicas ->
                replicas.stream()
                    .filter(replica -> replica.status() != null)
                    .map(ReplicaInspection::nodeId)
                    .toList());
  }
}
