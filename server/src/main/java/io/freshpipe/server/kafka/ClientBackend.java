package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.RejectedRecordEncoder;
import io.freshpipe.client.ReplicaInspection;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.server.format.ValueDecoder;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.gateway.WriteAdmission;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves the Kafka listener with the Java client.
 *
 * @param client must run on a supplied event loop, so that it never blocks
 * @param blockedNanosByProducer by name and stream, when a producer was last recorded as blocked
 */
public record ClientBackend(
    int nodeId,
    Supplier<@Nullable ClusterMetadata> metadata,
    FreshpipeClient client,
    NodeGateway node,
    KafkaMetrics metrics,
    RequestMemory memory,
    ValueDecoder decoder,
    WriteAdmission admission,
    Map<List<String>, Long> blockedNanosByProducer)
    implements KafkaBackend {
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 1000;
  private static final long VERSION_POLL_MILLIS = 10;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  public ClientBackend(
      int nodeId,
      Supplier<@Nullable ClusterMetadata> metadata,
      FreshpipeClient client,
      NodeGateway node,
      KafkaMetrics metrics,
      RequestMemory memory,
      ValueDecoder decoder) {
    this(
        nodeId,
        metadata,
        client,
        node,
        metrics,
        memory,
        decoder,
        new WriteAdmission(WRITE_TIMEOUT),
        new ConcurrentHashMap<>());
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public @Nullable ClusterMetadata getMetadata() {
    return metadata.get();
  }

  @Override
  public KafkaMetrics getMetrics() {
    return metrics;
  }

  @Override
  public RequestMemory getRequestMemory() {
    return memory;
  }

  @Override
  public ValueDecoder getDecoder() {
    return decoder;
  }

  @Override
  public CompletableFuture<List<Integer>> loadAcceptedSchemaIds(TopicKey key) {
    return node.submitTopicCommand(new TopicCommand.Load(key))
        .thenApply(
            result -> result.state() == null ? List.of() : result.state().acceptedSchemaIds());
  }

  @Override
  public @Nullable StreamSchema findStream(String name) {
    ClusterMetadata current = metadata.get();
    RoutingTable table = GatewayClients.findCachedTable(client);
    StreamSchema schema = current == null ? null : current.catalog().findStream(name);
    return schema == null
            || schema.isTable()
            || table == null
            || table.catalog().findStream(schema.id()) == null
        ? null
        : schema;
  }

  @Override
  public CompletableFuture<Set<String>> findAbsentStreams(List<String> names) {
    Function<RoutingTable, Set<String>> selectAbsentNames =
        table ->
            names.stream()
                .filter(name -> table.catalog().findStream(name) == null)
                .collect(Collectors.toSet());
    return client
        .refreshRouting(table -> selectAbsentNames.apply(table).isEmpty())
        .thenApply(selectAbsentNames)
        .orTimeout(CONFIRMATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Set.of());
  }

  @Override
  public long getCatalogVersion() {
    ClusterMetadata current = metadata.get();
    RoutingTable table = GatewayClients.findCachedTable(client);
    return current == null || table == null
        ? 0
        : Math.min(current.version(), table.metadataVersion());
  }

  @Override
  public CompletableFuture<OptionalLong> confirmCatalog() {
    CompletableFuture<OptionalLong> result = new CompletableFuture<>();
    CompletableFuture<?> _ =
        node.hasCurrentCatalog()
            .thenAccept(
                isCurrent -> {
                  ClusterMetadata current = metadata.get();
                  if (isCurrent && current != null && getCatalogVersion() >= current.version()) {
                    result.complete(OptionalLong.of(current.version()));
                  } else {
                    completeAfterRefresh(result);
                  }
                });
    return result.completeOnTimeout(
        OptionalLong.empty(), WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletableFuture<Boolean> proveCatalog(long metadataVersion) {
    return node.proveCatalog(metadataVersion).exceptionally(_ -> false);
  }

  private void completeAfterRefresh(CompletableFuture<OptionalLong> result) {
    // Even an isolated node serves a client's first table, so only a later one is a confirmation.
    CompletableFuture<RoutingTable> refresh =
        GatewayClients.findCachedTable(client) == null
            ? client.refreshRouting().thenCompose(_ -> client.refreshRouting())
            : client.refreshRouting();
    CompletableFuture<?> _ =
        refresh.thenAccept(table -> completeAtVersion(result, table.metadataVersion()));
  }

  /**
   * The client may learn of a version before its node, but only the node's catalog has on_invalid.
   */
  private void completeAtVersion(CompletableFuture<OptionalLong> result, long version) {
    if (getCatalogVersion() >= version) {
      result.complete(OptionalLong.of(version));
    } else if (!result.isDone()) {
      Future<?> _ =
          client
              .getEventLoop()
              .schedule(
                  () -> completeAtVersion(result, version),
                  VERSION_POLL_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public EncodedEvent encodeEvent(StreamSchema schema, Map<String, @Nullable Object> properties) {
    return client.encode(schema.name(), properties);
  }

  @Override
  public RejectedRecordEncoder createRejectedRecordEncoder(
      StreamSchema schema, long partitionHash) {
    return client.createRejectedRecordEncoder(schema, partitionHash);
  }

  @Override
  public CompletableFuture<SequenceQuorum.Result> advanceSequence(
      ProducerSequence sequence, int position) {
    // The call fails until the client has a routing table.
    return client
        .advanceSequence(sequence, position)
        .exceptionally(_ -> new SequenceQuorum.Result(ProducerSequence.UNKNOWN_POSITION, false));
  }

  @Override
  public CompletableFuture<List<WriteResult>> writeEvents(
      String producer, List<EncodedEvent> events, boolean rejectsWholeBatch, boolean isUrgent) {
    WriteOptions options =
        new WriteOptions(WRITE_TIMEOUT, null, rejectsWholeBatch, null, producer, null, isUrgent);
    int byteCount = 0;
    for (EncodedEvent event : events) {
      for (EncodedEvent.KeyRecord record : event.getRecords()) {
        byteCount += record.bytes().length;
      }
    }
    if (!WriteAdmission.isRequired(byteCount)) {
      return client.write(events, options);
    }
    // The wait is part of the timeout, after which a producer may resend on another connection.
    long startNanos = System.nanoTime();
    return admission
        .submitWrite(
            byteCount,
            client.getEventLoop(),
            lease ->
                client.write(
                    events,
                    lease
                        .trackRecords(events, options)
                        .withTimeout(options.timeout().minusNanos(System.nanoTime() - startNanos))))
        .exceptionally(
            _ ->
                Collections.nCopies(
                    events.size(),
                    WriteResult.createFailure(
                        WriteStatus.UNKNOWN, "writes exceed the node's capacity")));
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

  @Override
  public long getMonotonicMillis() {
    return Duration.ofNanos(System.nanoTime()).toMillis();
  }

  @Override
  public void recordBlockedProducer(BlockedProducer producer) {
    blockedNanosByProducer.put(List.of(producer.name(), producer.stream()), System.nanoTime());
    removeEndedProducers();
    node.recordBlockedProducer(producer);
  }

  @Override
  public void recordAcknowledgment(Supplier<String> getName, String stream) {
    if (!blockedNanosByProducer.isEmpty()) {
      String name = getName.get();
      if (blockedNanosByProducer.remove(List.of(name, stream)) != null) {
        node.recordResumedProducer(BlockedProducer.Protocol.KAFKA, name, stream);
      }
      removeEndedProducers();
    }
  }

  private void removeEndedProducers() {
    long nowNanos = System.nanoTime();
    blockedNanosByProducer
        .values()
        .removeIf(nanos -> nowNanos - nanos > BlockedProducer.RETENTION_NANOS);
  }
}
