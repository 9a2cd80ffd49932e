package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.RejectedRecordEncoder;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.server.format.ValueDecoder;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.gateway.RequestMemory;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the Kafka listener needs from its node. Every method is thread-safe and does not block. */
public interface KafkaBackend {
  int getNodeId();

  /** Returns null until the node has metadata. */
  @Nullable ClusterMetadata getMetadata();

  KafkaMetrics getMetrics();

  RequestMemory getRequestMemory();

  ValueDecoder getDecoder();

  /** Returns the schema ids that an operator has accepted as lost, or none after a timeout. */
  CompletableFuture<List<Integer>> loadAcceptedSchemaIds(TopicKey key);

  /** Returns a stream whose events can be encoded, or null. */
  @Nullable StreamSchema findStream(String name);

  /** Returns those of {@code names} that a metadata leader confirms in time not to be streams. */
  CompletableFuture<Set<String>> findAbsentStreams(List<String> names);

  /**
   * Returns a metadata version that both {@link #findStream} and {@link #encodeEvent} have reached.
   */
  long getCatalogVersion();

  /**
   * Returns a metadata version with every command that succeeded before this call, once {@link
   * #getCatalogVersion} has reached it. The result is empty after the write timeout.
   */
  CompletableFuture<OptionalLong> confirmCatalog();

  /** See {@link NodeGateway#proveCatalog}. It is false after any failure. */
  CompletableFuture<Boolean> proveCatalog(long metadataVersion);

  EncodedEvent encodeEvent(StreamSchema schema, Map<String, @Nullable Object> properties);

  RejectedRecordEncoder createRejectedRecordEncoder(StreamSchema schema, long partitionHash);

  /**
   * Writes in order after the earlier calls for {@code producer}. With {@code rejectsWholeBatch},
   * one invalid event rejects all before any is sent.
   */
  CompletableFuture<List<WriteResult>> writeEvents(
      String producer, List<EncodedEvent> events, boolean rejectsWholeBatch, boolean isUrgent);

  /** Advances a sequence on a quorum of nodes, or reads it if {@code position} is unknown. */
  CompletableFuture<SequenceQuorum.Result> advanceSequence(ProducerSequence sequence, int position);

  /** Returns the ids of the partition's replicas that answer a probe. */
  CompletableFuture<List<Integer>> findReachableReplicas(int partition);

  long getMonotonicMillis();

  void recordBlockedProducer(BlockedProducer producer);

  /** Removes the producer with the name {@code getName} from the status, if it is blocked. */
  default void recordAcknowledgment(Supplier<String> getName, String stream) {}
}
