package io.freshpipe.server.topic;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.metadata.topic.TopicStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.server.config.NodeEndpoint;
import io.freshpipe.server.format.SchemaPendingException;
import io.freshpipe.server.topic.SimulatedKafka.LoggedRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A cluster whose logs drop copies, and which checks every report and stored position against
 * Kafka's records.
 */
final class SimulatedHost implements ReaderHost {
  static final int PARTITION_COUNT = 4;
  static final TopicKey KEY = new TopicKey(1, 1);
  static final int MISSING_SCHEMA_ID = 7;
  private static final long BASE_TIME = 1_800_000_000_000L;
  private static final RoutingTable TABLE =
      InitialMetadata.createMetadata(
              "test",
              IntStream.rangeClosed(1, 3)
                  .mapToObj(
                      id ->
                          new NodeEndpoint(id, "h" + id, 1, "h" + id, "z", NodeRole.REPLICA)
                              .toNodeInfo(false))
                  .toList(),
              PARTITION_COUNT,
              PipelineCompiler.apply(
                      Catalog.EMPTY,
                      "streams: {payments: {retention: 1d, fields: {c: long, m: long}, keys: {card: c, merchant: m}}}",
                      0)
                  .catalog())
          .toRoutingTable();

  private record Copy(int id, String entity) {}

  final List<String> violations = new ArrayList<>();

  /**
   * Until when each partition is stalled. The last two are the store of invalid records and the
   * schema registry.
   */
  final long[] stallEndMillis = new long[PARTITION_COUNT + 2];

  final TopicStore store = new TopicStore(List.of());

  /** For each record that is written, its commit time minus its send time. */
  final Map<Integer, Long> sendTimeErrorsById = new HashMap<>();

  boolean hasSlack = true;
  Catalog catalog = TABLE.catalog();

  /** Kafka's record count when an apply removed the topic, which no reader is told. */
  int removedRecordCount = Integer.MAX_VALUE;

  /** Selects the records that the current catalog makes invalid, beside the malformed ones. */
  IntPredicate isRejectedByCatalog = _ -> false;

  /** Selects the records whose schema, with id {@link #MISSING_SCHEMA_ID}, the registry lacks. */
  IntPredicate lacksSchema = _ -> false;

  private int confirmedRecordCount;
  private final VirtualTime time;
  private final SplittableRandom random;
  private final SimulatedKafka kafka;
  private final EventEncoder encoder = new EventEncoder(() -> TABLE, () -> BASE_TIME);
  private final Map<Integer, EncodedEvent> eventsById = new HashMap<>();
  private final Set<Copy> storedCopies = new HashSet<>();
  private final Set<Integer> storedInvalidIds = new HashSet<>();
  private final Set<Integer> acceptedLostIds = new HashSet<>();
  private final Map<List<?>, Integer> lastIds = new HashMap<>();
  // By part and partition.
  private final Map<List<?>, Long> provenMillis = new HashMap<>();

  SimulatedHost(VirtualTime time, SplittableRandom random, SimulatedKafka kafka) {
    this.time = time;
    this.random = random;
    this.kafka = kafka;
  }

  int countStoredCopies() {
    return storedCopies.size();
  }

  long computeAgeMillis(SourcePart part, int partition) {
    return time.getMillis() - provenMillis.getOrDefault(List.of(part, partition), 0L);
  }

  void acceptLoss() {
    for (TopicState state : store.listStates()) {
      if (state.loss() != null) {
        kafka.records.stream()
            .filter(record -> record.isDeleted)
            .forEach(record -> acceptedLostIds.add(record.id));
        store.applyCommand(new TopicCommand.AcceptLoss(KEY, state.loss()));
      }
    }
  }

  void checkInvalidRecordsAreStored() {
    for (LoggedRecord record : kafka.records) {
      EncodedEvent event = getEvent(record.id);
      if (isRequired(record, time.getMillis())
          && event.getError() != null
          && !event.isExpired()
          && !record.isDeleted
          && !storedInvalidIds.contains(record.id)) {
        violations.add("invalid record " + record.id + " is not stored");
      }
    }
  }

  /** Returns the ids of the records that are neither applied nor stored as invalid. */
  List<Integer> listUnstoredIds() {
    return kafka.records.stream()
        .filter(record -> !storedInvalidIds.contains(record.id))
        .filter(
            record ->
                IntStream.range(0, PARTITION_COUNT)
                    .anyMatch(partition -> !isStored(record, partition)))
        .map(record -> record.id)
        .toList();
  }

  long countExpiredRecords() {
    return kafka.records.stream()
        .filter(record -> isRequired(record, time.getMillis()) && getEvent(record.id).isExpired())
        .count();
  }

  @Override
  public CompletableFuture<TopicStoreService.Result> submitCommand(TopicCommand command) {
    // A resent copy commits late.
    time.scheduleTask(random.nextInt(3000), () -> store.applyCommand(command));
    return time.supplyAfter(
        random.nextInt(30), () -> new TopicStoreService.Result(true, store.applyCommand(command)));
  }

  @Override
  public CompletableFuture<Barrier> fetchBarrier() {
    return time.supplyAfter(random.nextInt(10), () -> new Barrier(1, 1, 0, time.getMillis()));
  }

  @Override
  public void reportProgress(SourceProgress progress) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      long barrierMillis = progress.getBarrier(partition).clusterMillis();
      long checkedMillis = time.getMillis() - computeAgeMillis(progress.part(), partition);
      provenMillis.merge(List.of(progress.part(), partition), barrierMillis, Math::max);
      for (LoggedRecord record : kafka.records) {
        if (record.commitMillis >= checkedMillis
            && isRequired(record, barrierMillis)
            && record.partition % progress.part().count() == progress.part().index()
            && !isStored(record, partition)) {
          violations.add(
              "partition %d lacks record %d, which the barrier of %d covers"
                  .formatted(partition, record.id, barrierMillis));
        }
      }
    }
  }

  @Override
  public RowDecoder.Row decodeRow(TopicCursor.Entry entry, RowEncoder.TopicOrigin origin) {
    throw new UnsupportedOperationException("the simulated topic feeds a stream");
  }

  @Override
  public EncodedEvent decodeValue(byte[] value) {
    int id = ByteBuffer.wrap(value).getInt();
    if (id % 7 == 0 && isStalled(PARTITION_COUNT + 1)) {
      throw new SchemaPendingException("no schema", time.supplyAfter(50, () -> true));
    }
    if (lacksSchema.test(id)) {
      throw new SchemaPendingException(
          "no schema", time.supplyAfter(50, () -> true), MISSING_SCHEMA_ID);
    }
    if (isRejectedByCatalog.test(id)) {
      return EncodedEvent.createInvalid("a field has another type");
    }
    return id % 29 == 0 && id >= confirmedRecordCount
        ? EncodedEvent.createInvalid("the record has a field of a newer catalog")
        : getEvent(id);
  }

  @Override
  public void prefetchSchema(byte[] value) {}

  @Override
  public void confirmCatalog() {
    if (kafka.records.size() > removedRecordCount) {
      throw new SchemaPendingException("the topic was removed", new CompletableFuture<>());
    }
    confirmedRecordCount = kafka.records.size();
  }

  @Override
  public List<CompletableFuture<List<WriteResult>>> writeEvents(List<List<QueuedRecord>> batches) {
    batches.forEach(records -> records.forEach(this::recordSendTime));
    return batches.stream()
        .map(records -> writeBatch(records.stream().map(QueuedRecord::event).toList()))
        .toList();
  }

  @Override
  public CompletableFuture<?> storeInvalidRecords(List<QueuedRecord> records) {
    return time.supplyAfter(
        random.nextInt(30),
        () -> {
          if (isStalled(PARTITION_COUNT)) {
            throw new IllegalStateException("the store is full");
          }
          return storedInvalidIds.addAll(
              records.stream().map(record -> ByteBuffer.wrap(record.value()).getInt()).toList());
        });
  }

  @Override
  public StreamSchema getCurrentStream() {
    return catalog.streams().getFirst();
  }

  @Override
  public PostBackupChanges findPostBackupChanges() {
    return catalog.getPostBackupChanges().get(getCurrentStream().name());
  }

  @Override
  public long getClusterTimeMillis() {
    return time.getMillis();
  }

  @Override
  public boolean hasOpenLoad() {
    return true;
  }

  @Override
  public boolean tryTakePermit() {
    return hasSlack && random.nextBoolean();
  }

  @Override
  public boolean takeProgressFlag(int partition) {
    return false;
  }

  /** A stalled partition acknowledges a prefix at most, and may store the rest later. */
  private CompletableFuture<List<WriteResult>> writeBatch(List<EncodedEvent> events) {
    boolean isStalled = isStalled(events.getFirst().getRecords().getFirst().partition());
    int acknowledgedCount = isStalled ? random.nextInt(Math.min(2, events.size())) : events.size();
    if (isStalled && random.nextBoolean()) {
      time.scheduleTask(random.nextInt(3000), () -> events.forEach(this::appendEvent));
    }
    return time.supplyAfter(
        random.nextInt(isStalled ? 600 : 30),
        () -> {
          events.subList(0, acknowledgedCount).forEach(this::appendEvent);
          return IntStream.range(0, events.size())
              .mapToObj(
                  index ->
                      new WriteResult(
                          index < acknowledgedCount ? WriteStatus.ACCEPTED : WriteStatus.UNKNOWN,
                          index < acknowledgedCount ? time.getMillis() : 0,
                          Map.of(),
                          null))
              .toList();
        });
  }

  private void recordSendTime(QueuedRecord queued) {
    LoggedRecord record = kafka.records.get(ByteBuffer.wrap(queued.value()).getInt());
    sendTimeErrorsById.putIfAbsent(
        record.id, record.commitMillis - queued.computeSendTime(Long.MAX_VALUE));
  }

  private void appendEvent(EncodedEvent event) {
    LoggedRecord record = kafka.records.get((int) (BASE_TIME - event.getEventTime()));
    EncodedEvent.KeyRecord key = event.getRecords().getFirst();
    if (record.id >= removedRecordCount) {
      violations.add("record " + record.id + " was produced after the topic's removal");
    }
    if (storedCopies.add(new Copy(record.id, key.entity()))
        && !record.isDeleted
        && lastIds.merge(List.of(record.partition, key.partition()), record.id, Math::max)
            != record.id) {
      violations.add("record " + record.id + " was overtaken in partition " + key.partition());
    }
  }

  private boolean isRequired(LoggedRecord record, long barrierMillis) {
    return record.commitMillis < barrierMillis && !acceptedLostIds.contains(record.id);
  }

  private boolean isStored(LoggedRecord record, int partition) {
    return getEvent(record.id).getRecords().stream()
        .allMatch(
            key ->
                key.partition() != partition
                    || storedCopies.contains(new Copy(record.id, key.entity())));
  }

  private boolean isStalled(int index) {
    return time.getMillis() < stallEndMillis[index];
  }

  private EncodedEvent getEvent(int id) {
    return eventsById.computeIfAbsent(
        id,
        _ ->
            encoder.encode(
                "payments",
                Map.of(
                    "event_id",
                    id,
                    "event_time",
                    id % 53 == 0 ? 0 : BASE_TIME - id,
                    "c",
                    id % 37 == 0 ? "invalid" : id % 11,
                    "m",
                    id % 3)));
  }
}
