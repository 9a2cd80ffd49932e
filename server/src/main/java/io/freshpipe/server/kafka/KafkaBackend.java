package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** What the Kafka listener needs from its node. Every method is thread-safe and does not block. */
public interface KafkaBackend {
  int getNodeId();

  /** Returns null until the node has metadata. */
  @Nullable ClusterMetadata getMetadata();

  /** Counts a request for the metrics. */
  default void countRequest(ApiKeys api) {}

  EncodedEvent encodeEvent(StreamSchema schema, Map<String, @Nullable Object> properties);

  /** Writes in order. If one event is invalid, all are {@code REJECTED} and none is sent. */
  CompletableFuture<List<WriteResult>> writeEvents(List<EncodedEvent> events);

  /** Returns the ids of the partition's replicas that answer a probe. */
  CompletableFuture<List<Integer>> findReachableReplicas(int partition);
}
