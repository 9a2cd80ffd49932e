package io.freshpipe.server.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.RejectedRecordEncoder;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.node.SequenceTable;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.server.format.ValueDecoder;
import io.freshpipe.server.gateway.RequestMemory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** A cluster that stores events in a list, with the client's real validation. */
final class FakeBackend implements KafkaBackend {
  /** The port of a node whose Kafka address is erased. */
  static final int NO_PORT = -1;

  private static final Catalog CATALOG =
      new Catalog(
          List.of(
              new StreamSchema(
                  1,
                  "payments",
                  Duration.ofDays(1).toMillis(),
                  List.of(
                      new StreamSchema.Field("card_id", FieldType.STRING),
                      new StreamSchema.Field("amount", FieldType.LONG)),
                  List.of(new StreamSchema.KeyBinding(1, "card", 0)),
                  "event_id",
                  "event_time",
                  List.of("switch"))),
          List.of(),
          1);

  final Set<Integer> unreachableNodeIds = ConcurrentHashMap.newKeySet();
  final AtomicLong provisionalEventCount = new AtomicLong();
  final AtomicInteger urgentWriteCount = new AtomicInteger();
  final AtomicInteger writeCount = new AtomicInteger();
  final List<BlockedProducer> blockedProducers = new CopyOnWriteArrayList<>();

  /** Each write completes after this future. */
  volatile CompletableFuture<Void> writeGate = completedFuture(null);

  /** Selects, by their number, the writes that time out and apply nothing. */
  volatile IntPredicate timedOutWrites = _ -> false;

  volatile IntPredicate stalledPartitions = _ -> false;
  volatile boolean hasSequenceQuorum = true;
  volatile LongPredicate stalledProducerIds = _ -> false;
  volatile RequestMemory memory = new RequestMemory(new HeapBudget(1 << 30), Duration.ofSeconds(5));
  volatile boolean hasMetadataLeader = true;
  volatile boolean hasRoutingTable = true;
  volatile boolean canConfirmCatalog = true;
  volatile boolean canProveCatalog = true;

  /** The result of a command that the node learns of only by a confirmation. */
  volatile Catalog missedCatalog;

  /** Replacing the table simulates a restart of all nodes. */
  volatile SequenceTable sequences = new SequenceTable();

  private final Set<ByteBuffer> rejectedRecords = new HashSet<>();
  private final Set<ByteBuffer> rejectedValues = new HashSet<>();
  private final KafkaMetrics metrics = new KafkaMetrics(new PrometheusRegistry());
  private final IdentityHashMap<EncodedEvent.KeyRecord, String> idsByRecord =
      new IdentityHashMap<>();
  private final Set<String> storedIds = new LinkedHashSet<>();
  private volatile ClusterMetadata metadata;
  private LongSupplier wallClockMillis = System::currentTimeMillis;
  private final EventEncoder encoder =
      new EventEncoder(() -> metadata.toRoutingTable(), System::currentTimeMillis);

  /** Gives the nodes, from id 1, these Kafka ports. */
  void setPorts(int... ports) {
    List<NodeInfo> nodes =
        IntStream.range(0, ports.length)
            .mapToObj(
                i ->
                    new NodeInfo(
                        new NodeAddress(
                            i + 1, "", "", "", ports[i] == NO_PORT ? "" : "127.0.0.1:" + ports[i]),
                        "machine" + i,
                        "zone"))
            .toList();
    metadata = replaceCatalog(InitialMetadata.createMetadata("test", nodes, 3), CATALOG);
  }

  synchronized void setCatalog(Catalog catalog) {
    metadata = replaceCatalog(metadata, catalog);
  }

  private static ClusterMetadata replaceCatalog(ClusterMetadata initial, Catalog catalog) {
    return new ClusterMetadata(
        initial.version() + 1,
        "test",
        initial.nodes(),
        initial.metadataPlacement(),
        initial.partitions(),
        catalog,
        Map.of(),
        List.of());
  }

  synchronized int getStoredCount() {
    return storedIds.size();
  }

  synchronized List<String> getStoredIds() {
    return List.copyOf(storedIds);
  }

  @Override
  public int getNodeId() {
    return 1;
  }

  @Override
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  @Override
  public synchronized EncodedEvent encodeEvent(
      StreamSchema schema, Map<String, Object> properties) {
    EncodedEvent event = encoder.encode(schema.name(), properties);
    event
        .getRecords()
        .forEach(record -> idsByRecord.put(record, String.valueOf(properties.get("event_id"))));
    return event;
  }

  @Override
  public CompletableFuture<List<WriteResult>> writeEvents(
      String producer, List<EncodedEvent> events, boolean rejectsWholeBatch, boolean isUrgent) {
    provisionalEventCount.addAndGet(events.stream().filter(EncodedEvent::isProvisional).count());
    urgentWriteCount.addAndGet(isUrgent ? 1 : 0);
    int writeNumber = writeCount.incrementAndGet();
    return writeGate.thenApply(
        _ -> Collections.nCopies(events.size(), storeEvents(writeNumber, events)));
  }

  @Override
  public CompletableFuture<List<Integer>> findReachableReplicas(int partition) {
    return completedFuture(
        metadata.getPlacement(partition).hosts().stream()
            .filter(id -> !unreachableNodeIds.contains(id))
            .toList());
  }

  @Override
  public KafkaMetrics getMetrics() {
    return metrics;
  }

  @Override
  public ValueDecoder getDecoder() {
    return new ValueDecoder(Map.of());
  }

  @Override
  public CompletableFuture<List<Integer>> loadAcceptedSchemaIds(TopicKey key) {
    return completedFuture(List.of());
  }

  @Override
  public RequestMemory getRequestMemory() {
    return memory;
  }

  @Override
  public StreamSchema findStream(String name) {
    return metadata.catalog().findStream(name);
  }

  @Override
  public CompletableFuture<Set<String>> findAbsentStreams(List<String> names) {
    return completedFuture(hasMetadataLeader ? Set.copyOf(names) : Set.of());
  }

  @Override
  public long getCatalogVersion() {
    return hasRoutingTable ? metadata.version() : 0;
  }

  @Override
  public CompletableFuture<OptionalLong> confirmCatalog() {
    if (!canConfirmCatalog) {
      return completedFuture(OptionalLong.empty());
    }
    if (missedCatalog != null) {
      setCatalog(missedCatalog);
      missedCatalog = null;
    }
    return completedFuture(OptionalLong.of(metadata.version()));
  }

  @Override
  public CompletableFuture<Boolean> proveCatalog(long metadataVersion) {
    return completedFuture(
        canProveCatalog
            && canConfirmCatalog
            && missedCatalog == null
            && metadata.version() <= metadataVersion);
  }

  @Override
  public synchronized CompletableFuture<SequenceQuorum.Result> advanceSequence(
      ProducerSequence sequence, int position) {
    int newPosition =
        (hasSequenceQuorum && !stalledProducerIds.test(sequence.producerId()))
            ? sequences.advanceSequence(sequence, position)
            : ProducerSequence.UNKNOWN_POSITION;
    return completedFuture(
        new SequenceQuorum.Result(newPosition, newPosition != ProducerSequence.UNKNOWN_POSITION));
  }

  @Override
  public RejectedRecordEncoder createRejectedRecordEncoder(
      StreamSchema schema, long partitionHash) {
    return new RejectedRecordEncoder(encoder, schema, partitionHash);
  }

  synchronized long countDistinctRejectedValues() {
    return rejectedValues.size();
  }

  synchronized List<String> listRejectedValues() {
    return rejectedValues.stream()
        .map(value -> StandardCharsets.UTF_8.decode(value.duplicate()).toString())
        .toList();
  }

  synchronized int getRejectedCount() {
    return rejectedRecords.size();
  }

  private void storeEvent(EncodedEvent event) {
    byte[] bytes = event.getRecords().getFirst().bytes();
    RecordCursor record = new RecordCursor();
    record.reset(bytes, 0, bytes.length);
    record.next();
    if (record.getEntityId() != RejectedFormat.ENTITY_ID) {
      storedIds.add(idsByRecord.get(event.getRecords().getFirst()));
    } else if (RejectedFormat.isLastChunk(record)) {
      rejectedRecords.add(ByteBuffer.wrap(bytes));
      rejectedValues.add(
          ByteBuffer.wrap(
              bytes,
              record.getStringStart(RejectedFormat.CHUNK_FIELD),
              record.getStringLength(RejectedFormat.CHUNK_FIELD)));
    }
  }

  private synchronized WriteResult storeEvents(int writeNumber, List<EncodedEvent> events) {
    if (timedOutWrites.test(writeNumber)
        || events.stream()
            .flatMap(event -> event.getRecords().stream())
            .anyMatch(record -> stalledPartitions.test(record.partition()))) {
      return WriteResult.createFailure(WriteStatus.UNKNOWN, "no quorum");
    }
    for (EncodedEvent event : events) {
      if (event.getError() != null) {
        return WriteResult.createFailure(WriteStatus.REJECTED, event.getError());
      }
    }
    events.forEach(this::storeEvent);
    return new WriteResult(WriteStatus.ACCEPTED, 1, Map.of(), null);
  }

  @Override
  public long getMonotonicMillis() {
    return wallClockMillis.getAsLong();
  }

  /** Stops the clock, and advances it. */
  void advanceClock(long elapsedMillis) {
    long stoppedMillis = wallClockMillis.getAsLong() + elapsedMillis;
    wallClockMillis = () -> stoppedMillis;
  }

  @Override
  public void recordBlockedProducer(BlockedProducer producer) {
    blockedProducers.add(producer);
  }
}
