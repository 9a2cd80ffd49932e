package io.freshpipe.server.topic;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.freshpipe.server.format.DecodedProperties;
import io.freshpipe.server.format.SchemaPendingException;
import io.freshpipe.server.format.ValueDecoder;
import io.freshpipe.server.kafka.InvalidRecordSearch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Serves one reader with its node's client and gateway. Only the reader's thread calls it. */
final class NodeReaderHost implements ReaderHost {
  private static final WriteOptions WRITE_OPTIONS =
      WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));

  /** The CPU time of a client and three replicas for one live record (journal/kafka-topics.md). */
  private static final long RECORD_COST_NANOS = 12_000;

  private static final long DECODING_NANOS_PER_BYTE = 30;

  private final StreamSchema stream;
  private final TopicReaders.Services services;
  private final ValueDecoder decoder;
  private final FreshpipeClient client;
  private final AtomicInteger failedStoreCount = new AtomicInteger();
  private final Set<Integer> progressingPartitions = ConcurrentHashMap.newKeySet();
  private volatile boolean isReporting = true;
  private long unpaidNanos;
  private long unpaidBytes;
  private long parserBytes;
  private @Nullable RowDecoder rowDecoder;

  NodeReaderHost(StreamSchema stream, TopicReaders.Services services) {
    this.stream = stream;
    this.services = services;
    decoder = services.backend().getDecoder().createTopicDecoder();
    client = services.client();
  }

  /** Blocks until the client knows the stream, without which every event would be invalid. */
  void awaitCatalog() {
    if (!hasStream(client.refreshRouting(this::hasStream).join())) {
      throw new IllegalStateException("the stream was dropped");
    }
    unpaidNanos = 0;
    unpaidBytes = 0;
  }

  @Override
  public CompletableFuture<TopicStoreService.Result> submitCommand(TopicCommand command) {
    return services.gateway().submitTopicCommand(command);
  }

  @Override
  public CompletableFuture<Barrier> fetchBarrier() {
    return client
        .fetchBarrier(stream.id(), stream.getTopic().getSourceName())
        .thenApply(
            response -> {
              if (response instanceof Response.Failure failure) {
                throw new IllegalStateException("no node issues a barrier: " + failure.message());
              }
              return ((Response.SourceWatermark) response).barrier();
            });
  }

  @Override
  public long getClusterTimeMillis() {
    return client.getClusterTimeMillis();
  }

  @Override
  public void reportProgress(SourceProgress progress) {
    if (isReporting) {
      var _ = client.reportSource(stream.id(), stream.getTopic().getSourceName(), progress);
    }
  }

  /** Any thread may call this. */
  void setReporting(boolean newIsReporting) {
    isReporting = newIsReporting;
  }

  @Override
  public EncodedEvent decodeValue(byte[] value) {
    parserBytes = 0;
    unpaidNanos += value.length * DECODING_NANOS_PER_BYTE;
    try {
      return decoder.decodeValue(
          getCurrentStream(), ByteBuffer.wrap(value), this::countParserBytes, this::encodeEvent);
    } catch (InvalidInputException e) {
      return EncodedEvent.createInvalid(String.valueOf(e.getMessage()));
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing all fields would cost more than decoding.
  public RowDecoder.Row decodeRow(TopicCursor.Entry entry, RowEncoder.TopicOrigin origin) {
    StreamSchema table = getCurrentStream();
    if (rowDecoder == null || rowDecoder.getTable() != table) {
      rowDecoder = new RowDecoder(table, decoder, client, this::countParserBytes);
    }
    parserBytes = 0;
    unpaidNanos += entry.value() == null ? 0 : entry.value().length * DECODING_NANOS_PER_BYTE;
    // A producer's clock must not keep later rows of other sources from replacing this one.
    long timeMillis = Math.min(origin.timeMillis(), client.getClusterTimeMillis());
    try {
      return rowDecoder.decodeRecord(
          entry.key(),
          entry.value(),
          new RowEncoder.TopicOrigin(origin.source(), origin.offset(), timeMillis));
    } catch (InvalidInputException e) {
      return new RowDecoder.Row(EncodedEvent.createInvalid(String.valueOf(e.getMessage())), false);
    }
  }

  @Override
  public void prefetchSchema(byte[] value) {
    decoder.prefetchSchema(getCurrentStream(), ByteBuffer.wrap(value));
  }

  @Override
  public List<CompletableFuture<List<WriteResult>>> writeEvents(List<List<QueuedRecord>> batches) {
    // One task starts all writes, so that they share frames.
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    List<CompletableFuture<List<WriteResult>>> results = new ArrayList<>();
    long nowMillis = client.getClusterTimeMillis();
    for (List<QueuedRecord> records : batches) {
      List<EncodedEvent> events = records.stream().map(QueuedRecord::event).toList();
      unpaidNanos += events.size() * RECORD_COST_NANOS;
      events.forEach(event -> unpaidBytes += event.getRecords().getFirst().bytes().length);
      Integer partition = events.getFirst().getRecords().getFirst().partition();
      // A row's offset orders its copies, so it needs no resend window.
      WriteOptions options =
          WRITE_OPTIONS
              .withProducer(this)
              .withSendTimes(
                  index -> stream.isTable() ? 0 : records.get(index).computeSendTime(nowMillis))
              .withKeyListener((_, _) -> progressingPartitions.add(partition));
      results.add(start.thenCompose(_ -> client.write(events, options)));
    }
    client
        .getEventLoop()
        .execute(
            () -> {
              // The client encodes by name, and a new stream may have taken the name.
              if (hasStream(client.getRoutingTable())) {
                start.complete(true);
              } else {
                start.completeExceptionally(new IllegalStateException("the stream was dropped"));
              }
            });
    return results;
  }

  @Override
  public CompletableFuture<?> storeInvalidRecords(List<QueuedRecord> records) {
    return eraseKeys(records)
        .thenCompose(
            erased ->
                client.write(
                    client
                        .createRejectedRecordEncoder(
                            stream, (long) stream.id() + failedStoreCount.get())
                        .encodeRecords(erased, /* timestampMillis= */ 0),
                    WRITE_OPTIONS))
        .thenAccept(
            results -> {
              for (WriteResult result : results) {
                if (!result.isAcknowledged()) {
                  // The next attempt uses another partition.
                  failedStoreCount.incrementAndGet();
                  throw new IllegalStateException(result.error());
                }
              }
            });
  }

  @Override
  public void confirmCatalog() {
    if (services.backend().confirmCatalog().join().isEmpty()) {
      throw new SchemaPendingException(
          "the node cannot confirm that its catalog is current",
          CompletableFuture.completedFuture(null));
    }
    if (findCurrentStream() == null) {
      throw new SchemaPendingException(
          "the stream no longer reads this topic",
          new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS));
    }
  }

  @Override
  public boolean hasOpenLoad() {
    return getCurrentStream().getTopic().hasOpenLoad();
  }

  @Override
  public boolean tryTakePermit() {
    long costNanos = unpaidNanos;
    long byteCount = Placement.REPLICA_COUNT * unpaidBytes;
    boolean hasPermit =
        CompletableFuture.supplyAsync(
                () -> services.node().getScheduler().tryTakePermit(costNanos, byteCount),
                services.nodeLoop())
            .join();
    if (hasPermit) {
      unpaidNanos = 0;
      unpaidBytes = 0;
    }
    return hasPermit;
  }

  @Override
  public boolean takeProgressFlag(int partition) {
    return progressingPartitions.remove(partition);
  }

  @Override
  public StreamSchema getCurrentStream() {
    return Objects.requireNonNullElse(findCurrentStream(), stream);
  }

  @Override
  public @Nullable PostBackupChanges findPostBackupChanges() {
    return Objects.requireNonNull(services.backend().getMetadata())
        .findPostBackupChanges(stream.name());
  }

  /** Returns the stream in the node's catalog, or null unless it still reads this topic. */
  private @Nullable StreamSchema findCurrentStream() {
    StreamSchema current =
        Objects.requireNonNull(services.backend().getMetadata()).catalog().findStream(stream.id());
    return current != null && current.sources().contains(stream.getTopic().getSourceName())
        ? current
        : null;
  }

  private EncodedEvent encodeEvent(Map<String, @Nullable Object> properties) {
    EncodedEvent event = client.encode(stream.name(), properties);
    if (event.getUnknownFieldCount() > 0) {
      services
          .backend()
          .getMetrics()
          .countUnknownFields(stream.name(), event.getUnknownFieldCount());
    }
    return event;
  }

  private boolean hasStream(RoutingTable table) {
    return table.catalog().findStream(stream.id()) != null;
  }

  private void countParserBytes(long byteCount) {
    parserBytes += byteCount;
    if (byteCount > 0 && parserBytes > services.heapBytes()) {
      throw new InvalidInputException(
          "parsing the record takes more than the limit of "
              + services.heapBytes()
              + " bytes of heap");
    }
  }

  private CompletableFuture<List<RejectedRecord>> eraseKeys(List<QueuedRecord> records) {
    Erasures erasures =
        Objects.requireNonNull(services.backend().getMetadata()).catalog().getErasures();
    if (erasures.progress().isImportPending()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("the cluster has yet to read the object store's erasures"));
    }
    return InvalidRecordSearch.eraseKeys(
        erasures,
        getCurrentStream(),
        records.stream().map(this::createRejectedRecord).toList(),
        records.stream().mapToLong(QueuedRecord::timestamp).min().orElse(Long.MAX_VALUE));
  }

  private RejectedRecord createRejectedRecord(QueuedRecord record) {
    String origin =
        stream.getTopic().name() + "-" + record.kafkaPartition() + "@" + record.offset();
    long identity =
        Hashing.komihash5_0()
            .hashStream()
            .putString(origin)
            .putByteArray(record.value())
            .getAsLong();
    // The origin locates the rest of a longer value.
    byte[] value =
        Arrays.copyOf(
            record.value(), Math.min(record.value().length, RejectedRecord.MAX_VALUE_BYTES));
    parserBytes = 0;
    String reason =
        DecodedProperties.appendProperties(
            String.valueOf(record.event().getError()),
            decoder,
            getCurrentStream(),
            ByteBuffer.wrap(record.value()),
            this::countParserBytes);
    return new RejectedRecord(identity, origin, reason, value);
  }
}
