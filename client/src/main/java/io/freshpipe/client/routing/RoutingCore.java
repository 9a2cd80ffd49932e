package io.freshpipe.client.routing;

import io.freshpipe.client.ClientMetrics;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.DecisionTrace;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.Limits;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReplicaInspection;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.scan.RekeyRange;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The client's logic, with no I/O and no threads. Given the same clock readings, random numbers and
 * inputs, it produces the same frames and results.
 *
 * <p>One thread owns the core, except where a method says otherwise. It calls {@link #poll} after
 * any number of inputs, and again after the delay that {@code poll} returns. Every callback runs
 * exactly once, on that thread. The owner bounds the operations in flight.
 */
public final class RoutingCore {
  /**
   * After a longer pause of a process, an old write may arrive too late to be found a duplicate.
   */
  public static final long LONG_PAUSE_NANOS = 60 * Scheduler.SECOND;

  private final Scheduler scheduler;
  private final Counters counters = new Counters();
  private final ConnectionPool pool;
  private final RoutingCache routing;
  private final CoreContext context;
  private final EventEncoder encoder;
  private final WriteRouter liveWrites;
  private final WriteRouter backfillWrites;
  private final WriteRouter copyWrites;
  private final AliasFilters aliasFilters = new AliasFilters();
  private final WriteRouter decisionWrites;
  private final WriteForwarder forwarder;
  private final ReplicaSelector selector;
  private final RandomGenerator random;
  private final int preferredNodeId;
  private final Session defaultSession = new Session();
  private final AnswerBudget.ClientTotal answerBytes = new AnswerBudget.ClientTotal();

  private long lastPolledAt;

  /** A wait for a refresh, with a timeout. */
  private final class RefreshRequest implements Runnable {
    private final Duration timeout;
    private final Consumer<RoutingTable> onSuccess;
    private final Consumer<String> onFailure;
    private final Scheduler.Timer timeoutTimer = scheduler.createTimeout(this::expire);

    RefreshRequest(Duration timeout, Consumer<RoutingTable> onSuccess, Consumer<String> onFailure) {
      this.timeout = timeout;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    @Override
    public void run() {
      timeoutTimer.cancel();
      onSuccess.accept(routing.getTable());
    }

    private void expire() {
      routing.cancelWaiter(this);
      onFailure.accept(
          "no routing table arrived "
              + scheduler.describeExpiry(timeout)
              + ": "
              + routing.getLastError());
    }
  }

  /**
   * Creates a core, which starts to bootstrap on the first poll. {@code nanoClock} is monotonic.
   */
  public RoutingCore(
      RoutingConfig config,
      LongSupplier nanoClock,
      RandomGenerator random,
      ClientTransport transport) {
    scheduler = new Scheduler(nanoClock);
    this.random = random;
    preferredNodeId = config.preferredNodeId();
    pool = new ConnectionPool(scheduler, transport, config.blockedNodes(), counters);
    routing = new RoutingCache(scheduler, pool, random, config.bootstrapAddresses());
    ZoneDistances distances = new ZoneDistances(routing);
    context =
        new CoreContext(
            scheduler,
            pool,
            routing,
            counters,
            new DeliveredAnswers(),
            new DeliveryOrder(),
            new RemoteClocks(scheduler, pool, distances),
            new AttemptBudget(),
            new DecisionAdmission(pool, distances),
            new OffsetChecker(scheduler, pool, routing));
    encoder = new EventEncoder(routing::findTable, routing::getClusterTimeMillis);
    LookupReads lookupReads = new LookupReads(context, this::read, random, config.maxLinger());
    liveWrites =
        new WriteRouter(context, WriteRouter.LIVE, encoder, lookupReads, config.maxLinger());
    liveWrites.enableRelays(new RelayGroups(context, random));
    forwarder = new WriteForwarder(context);
    copyWrites =
        new WriteRouter(context, WriteRouter.BACKFILL, encoder, lookupReads, config.maxLinger());
    backfillWrites =
        new WriteRouter(context, WriteRouter.BACKFILL, encoder, lookupReads, config.maxLinger());
    decisionWrites =
        new WriteRouter(context, WriteRouter.DECISION, encoder, lookupReads, config.maxLinger());
    selector = new ReplicaSelector(context, random, config.preferredNodeId(), config.zone());
  }

  /**
   * Runs due timers and sends queued frames. Returns the nanoseconds until the next poll is due.
   */
  public long poll() {
    if (scheduler.isClosed()) {
      return Scheduler.SECOND;
    }
    scheduler.runDueTimers();
    long now = scheduler.getNow();
    if (now - lastPolledAt > LONG_PAUSE_NANOS) {
      // The unsent frames may hold writes whose timeouts have just run.
      pool.disconnectAll("the client's process was paused");
    }
    lastPolledAt = now;
    pool.flush();
    return scheduler.getNextDelayNanos();
  }

  /** Returns how long the owner can hold new live writes without delaying their frames. */
  public long getWriteDelayNanos() {
    return Math.max(0, liveWrites.getNodeQueues().getNextRoundAt() - scheduler.getNow());
  }

  /**
   * Passes the requests for {@code address} to {@code handler}, which replies later on the owner's
   * thread. It must precede the first poll.
   */
  public void setLocalNode(String address, BiConsumer<Request, Consumer<Response>> handler) {
    pool.getEndpoint(address, false).setLocalHandler(handler);
  }

  public void onConnected(long connectionId) {
    updateEndpoint(connectionId, Endpoint::onConnected);
  }

  public void onFrame(long connectionId, byte[] payload) {
    updateEndpoint(connectionId, endpoint -> endpoint.onFrame(payload));
  }

  public void onDisconnected(long connectionId, String reason) {
    updateEndpoint(connectionId, endpoint -> endpoint.disconnect(reason));
  }

  /** Sets the limit on the features that undelivered decisions hold. It is thread-safe. */
  public void setMaxPendingAnswerBytes(long byteCount) {
    answerBytes.maxBytes = byteCount;
  }

  /** Sets the test of whether the owner's buffer for live events is more than half full. */
  public void setBufferMonitor(BooleanSupplier isBufferHalfFull) {
    liveWrites.setBufferMonitor(isBufferHalfFull);
  }

  /** Sets the buffer for the events of shed decisions. The default has no limit. */
  public void setBufferSpace(BufferSpace space) {
    decisionWrites.setBufferSpace(space);
  }

  /**
   * Frees the owner's full buffer for a live write to {@code partitions}, if one has no backlog.
   */
  public void evictStalledRecords(Set<Integer> partitions) {
    checkOpen();
    liveWrites.evictStalledRecords(partitions);
  }

  /** Writes live events. A key's events are appended in the order of the calls and of the list. */
  public void write(
      List<EncodedEvent> events, WriteOptions options, Consumer<List<WriteResult>> callback) {
    write(events, options, 0, callback);
  }

  /** Writes live events of whose timeout {@code elapsedNanos} have passed. */
  public void write(
      List<EncodedEvent> events,
      WriteOptions options,
      long elapsedNanos,
      Consumer<List<WriteResult>> callback) {
    checkOpen();
    liveWrites.write(
        events,
        options.session() == null ? options.withSession(defaultSession) : options,
        scheduler.getNow() - elapsedNanos,
        RecordListener.NONE,
        callback);
  }

  /**
   * Writes historical events. The timeout restarts whenever a node accepts or throttles backfill.
   */
  public void writeBackfill(
      List<EncodedEvent> events, WriteOptions options, Consumer<List<WriteResult>> callback) {
    checkOpen();
    backfillWrites.write(events, options, scheduler.getNow(), RecordListener.NONE, callback);
  }

  /** Writes a rekey's copies, which share no batch with other records. */
  void writeCopies(List<EncodedEvent> events, Consumer<List<WriteResult>> callback) {
    copyWrites.write(
        events, WriteOptions.DEFAULT, scheduler.getNow(), RecordListener.NONE, callback);
  }

  /** Returns the requests that count toward a node's limit for decisions. */
  int getQueueLength(int nodeId) {
    return context.admission().getQueueLength(nodeId);
  }

  AliasFilters getAliasFilters() {
    return aliasFilters;
  }

  /** Sends another client's write once to its target node. The response has the write's id. */
  public void forwardWrite(Request.Write write, Consumer<Response> callback) {
    checkOpen();
    forwarder.forwardWrite(write, callback);
  }

  /** Reads one decision. Throws {@link IllegalArgumentException} for too many reads. */
  public void read(List<KeyRead> reads, ReadOptions options, Consumer<DecisionContext> callback) {
    decide(null, false, reads, options, 0, callback);
  }

  /** Like {@link #read}, but writes {@code event} too, and reads its keys just before it. */
  public void decide(
      EncodedEvent event,
      boolean isRetry,
      List<KeyRead> reads,
      ReadOptions options,
      Consumer<DecisionContext> callback) {
    decide(event, isRetry, reads, options, 0, callback);
  }

  /**
   * Starts a decision, of whose timeout {@code elapsedNanos} have passed. It only reads if {@code
   * event} is null.
   */
  public void decide(
      @Nullable EncodedEvent event,
      boolean isRetry,
      List<KeyRead> reads,
      ReadOptions options,
      long elapsedNanos,
      Consumer<DecisionContext> callback) {
    for (KeyRead read : reads) {
      if (event == null && read.usesEventKey()) {
        throw new IllegalArgumentException(
            "a read of view '" + read.view() + "' needs a key, since the call has no event");
      }
    }
    checkOpen();
    if (reads.size() > Limits.MAX_READS_PER_DECISION) {
      throw new IllegalArgumentException(
          "a decision has "
              + reads.size()
              + " reads; the limit is "
              + Limits.MAX_READS_PER_DECISION);
    }
    Session session = options.session();
    new Decision(
            context,
            selector,
            new AnswerBudget(answerBytes),
            event == null
                ? null
                : new DecisionWrite(context, decisionWrites, encoder, event, isRetry, reads),
            reads,
            options,
            session == null ? defaultSession : session,
            elapsedNanos,
            callback)
        .start();
  }

  /** Returns the result of a call that the owner does not pass to the core. */
  public static DecisionContext createRefusal(boolean hasEvent, List<KeyRead> reads, String error) {
    return new DecisionContext(
        reads.stream()
            .map(
                read ->
                    ReadResults.createRefusal(
                        read, ReadResults.UNKNOWN_PARTITION, ReadCause.UNAVAILABLE, error))
            .toList(),
        0,
        hasEvent
            ? WriteResult.createFailure(WriteStatus.UNKNOWN, "the event was not sent: " + error)
            : null,
        new DecisionTrace(0, 0, 0, 0, 0, 0, DecisionTrace.Shedding.CLIENT_QUEUE, List.of()));
  }

  /**
   * Asks every replica for its status. Throws {@link IllegalArgumentException} for an unknown
   * partition.
   */
  public void inspectPartition(int partition, Consumer<List<ReplicaInspection>> callback) {
    checkOpen();
    int partitionCount = getRoutingTable().replicas().size();
    if (partition < 0 || partition >= partitionCount) {
      throw new IllegalArgumentException(
          "partition must be between 0 and " + (partitionCount - 1) + ", but is " + partition);
    }
    Inspection.start(context, partition, callback);
  }

  /**
   * Runs a {@link SequenceQuorum}. Throws {@link FreshpipeException} until the first table has
   * arrived.
   */
  public void advanceSequence(
      ProducerSequence sequence, int position, Consumer<SequenceQuorum.Result> callback) {
    checkOpen();
    getRoutingTable();
    SequenceQuorum.start(context, sequence, position, callback);
  }

  /**
   * Reports a declared source's progress once. The callback gets a {@link Response.SourceWatermark}
   * or a {@link Response.Failure}. Throws {@link FreshpipeException} until the first table has
   * arrived.
   */
  public void reportSource(
      int streamId, String source, SourceProgress progress, Consumer<Response> callback) {
    reportSource(streamId, source, progress, preferredNodeId, callback);
  }

  void reportSource(
      int streamId,
      String source,
      SourceProgress progress,
      int firstNodeId,
      Consumer<Response> callback) {
    checkOpen();
    RoutingTable table = getRoutingTable();
    List<Integer> nodeIds = table.nodes().stream().map(NodeAddress::id).toList();
    // Only the issuer accepts the barrier. Another node's answer supplies one that it will accept.
    int issuerId = progress.barrier().nodeId();
    new HedgedRequest(
            context,
            nodeIds,
            id ->
                new Request.ReportSource(
                    id, streamId, source, progress, table.history().getCurrentId()),
            callback)
        .start(
            nodeIds.contains(issuerId) ? issuerId : firstNodeId, random, Limits.STALENESS_BUDGET);
  }

  /** Starts at {@code position}, which is empty or that of an earlier page of the same query. */
  public ScanCursor openScan(PartitionKeys partition, byte[] query, byte[] position) {
    checkOpen();
    return new ScanCursor(context, random, partition, query, position);
  }

  /** Copies a range of events to an added key. Nodes do this after an {@code apply}. */
  public void copyRange(RekeyRange range, Consumer<RekeyRange.Result> callback) {
    Predicate<RoutingTable> hasKey =
        table -> {
          StreamSchema stream = table.catalog().findStream(range.streamId());
          return stream != null
              && stream.findKey(range.entityId()) != null
              && range.partition() < table.replicas().size();
        };
    Consumer<String> onFailure = reason -> callback.accept(new RekeyRange.Result(0, reason));
    Consumer<RoutingTable> onTable =
        table -> {
          if (hasKey.test(table)) {
            StreamSchema stream =
                Objects.requireNonNull(table.catalog().findStream(range.streamId()));
            new RekeyRangeCopy(this, scheduler, range, stream, callback).startCopies();
          } else {
            onFailure.accept("the client's catalog lacks the key");
          }
        };
    RoutingTable knownTable = context.routing().findTable();
    // Only history needs the current rate, and writes may be waiting for any other range.
    if (!range.isHistory()
        && knownTable != null
        && knownTable.metadataVersion() >= range.startVersion()
        && hasKey.test(knownTable)) {
      onTable.accept(knownTable);
    } else {
      refreshRouting(hasKey, Limits.STALENESS_BUDGET, onTable, onFailure);
    }
  }

  /** The callback gets {@link Response.RejectedRecords} or a {@link Response.Failure}. */
  public void listRejectedRecords(
      int partition, RejectedQuery query, Duration timeout, Consumer<Response> callback) {
    checkOpen();
    List<Integer> nodeIds = getRoutingTable().replicas().get(partition);
    new HedgedRequest(
            context,
            nodeIds,
            id ->
                new Request.ListRejected(id, partition, getRoutingTable().replicas().size(), query),
            callback)
        .start(preferredNodeId, random, timeout);
  }

  /**
   * Starts to report a watermark. Throws {@link IllegalArgumentException} for an undeclared source.
   */
  public SourceReporter startReporter(String stream, String source, SourceTracker tracker) {
    checkOpen();
    StreamSchema schema = getRoutingTable().catalog().findStream(stream);
    if (schema == null) {
      throw new IllegalArgumentException("unknown stream '" + stream + "'");
    }
    if (!schema.sources().contains(source)) {
      throw new IllegalArgumentException(schema.describeUndeclaredSource(source));
    }
    return new SourceReporter(this, scheduler, stream, source, tracker);
  }

  /** Runs a {@link Preconnection}, after the first table has arrived. */
  public void preconnect(Runnable callback) {
    checkOpen();
    Preconnection.start(context, callback);
  }

  /** Fetches a table that is at least as new as the queried nodes' tables were at this call. */
  public void refreshRouting(
      Duration timeout, Consumer<RoutingTable> onSuccess, Consumer<String> onFailure) {
    refreshRouting(table -> true, timeout, onSuccess, onFailure);
  }

  /**
   * Fetches a table that passes {@code isSufficient}, or else one that a metadata leader has
   * confirmed.
   */
  public void refreshRouting(
      Predicate<RoutingTable> isSufficient,
      Duration timeout,
      Consumer<RoutingTable> onSuccess,
      Consumer<String> onFailure) {
    checkOpen();
    RefreshRequest request = new RefreshRequest(timeout, onSuccess, onFailure);
    request.timeoutTimer.scheduleAfter(timeout.toNanos());
    routing.awaitRefresh(request, isSufficient);
  }

  /** Throws {@link FreshpipeException} until the first table has arrived. Thread-safe. */
  public RoutingTable getRoutingTable() {
    RoutingTable table = routing.findTable();
    if (table == null) {
      throw new FreshpipeException("the client has no routing table yet");
    }
    return table;
  }

  /** Throws {@link FreshpipeException} until the first table has arrived. Thread-safe. */
  public long getClusterTimeMillis() {
    getRoutingTable();
    return routing.getClusterTimeMillis();
  }

  /** Thread-safe. */
  public EventEncoder getEncoder() {
    return encoder;
  }

  /** Returns the session of the reads that name none. Thread-safe. */
  public Session getSession() {
    return defaultSession;
  }

  /** Returns the counters, with the owner's figure for {@code bufferedBytes}. Thread-safe. */
  public ClientMetrics getMetrics(long bufferedBytes) {
    return new ClientMetrics(
        counters.unknownFieldCount.sum(),
        counters.resentWriteCount.sum(),
        counters.hedgedReadCount.sum(),
        counters.wonHedgeCount.sum(),
        counters.refusedHedgeCount.sum(),
        counters.sentFrameCount.sum(),
        bufferedBytes);
  }

  /** Ends every operation as its timeout would, and closes the connections. */
  public void close() {
    scheduler.close();
    pool.close();
  }

  private void checkOpen() {
    if (scheduler.isClosed()) {
      throw new FreshpipeException("the client is closed");
    }
  }

  private void updateEndpoint(long connectionId, Consumer<Endpoint> update) {
    Endpoint endpoint = pool.findByConnection(connectionId);
    if (endpoint != null) {
      update.accept(endpoint);
    }
  }
}
