package io.freshpipe.client;

import io.freshpipe.client.routing.ClientWarmUp;
import io.freshpipe.client.routing.RoutingConfig;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.client.routing.SourceReporter;
import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanQuery;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes events and reads context. Thread-safe; one instance serves a whole process.
 *
 * <p>Futures complete on the client's event loop, so their callbacks must not block. A write or
 * read reports cluster failures in its result. Its future fails only for an invalid argument or a
 * closed client.
 */
public final class FreshpipeClient implements AutoCloseable {
  private static final int BACKFILL_BUFFER_BYTES = 32 << 20;
  private static final Duration MAX_CLOSE_DELAY = Duration.ofSeconds(5);
  private static final AtomicBoolean IS_COLD = new AtomicBoolean(true);

  private final @Nullable EventLoopGroup ownedGroup;
  private final NettyDriver driver;
  private final RoutingCore core;
  private final WriteBuffer liveBuffer;
  private final WriteBuffer backfillBuffer = new WriteBuffer(BACKFILL_BUFFER_BYTES);
  private final long maxBlockNanos;
  private final Duration connectTimeout;
  private final Map<SourceName, SourceTracker> trackersBySource = new ConcurrentHashMap<>();
  private final DecisionCalls decisionCalls;
  private final WriteCalls liveCalls;
  private final WriteCalls backfillCalls;

  private record SourceName(String stream, String source) {}

  /** The settings of a client. Only {@link #bootstrap} is required. */
  public static final class Builder {
    private final List<String> bootstrapEntries = new ArrayList<>();
    private Credentials credentials = Credentials.NONE;
    private @Nullable SslContext sslContext;
    private @Nullable EventLoop eventLoop;
    private Class<? extends SocketChannel> channelClass = NioSocketChannel.class;
    private int preferredNodeId = NodeAddress.NO_NODE;
    private @Nullable String zone;
    private String localClusterId = "";
    private @Nullable BiConsumer<Request, Consumer<Response>> localHandler;
    private IntPredicate blockedNodes = nodeId -> false;
    private int maxBufferedBytes = 64 << 20;
    private Duration maxLinger = RoutingConfig.DEFAULT_MAX_LINGER;
    private @Nullable Duration maxBlock;
    private Duration connectTimeout = Duration.ofSeconds(10);
    private boolean preconnects = true;

    private Builder() {}

    /** Adds nodes to start from: client addresses as {@code host:port}, or HTTP URLs. */
    public Builder bootstrap(String... addressesOrUrls) {
      return bootstrap(List.of(addressesOrUrls));
    }

    public Builder bootstrap(Collection<String> addressesOrUrls) {
      bootstrapEntries.addAll(addressesOrUrls);
      return this;
    }

    public Builder authToken(@Nullable String token) {
      return credentials(credentials.withToken(token));
    }

    /**
     * Verifies nodes against the PEM certificates in {@code file}. The client uses TLS with an
     * {@code https} URL, and with {@code host:port} if this is set.
     */
    public Builder caFile(@Nullable Path file) {
      return credentials(credentials.withCaFile(file));
    }

    /** Sets both the token and the CA file, as from {@link Credentials#readEnvironment}. */
    public Builder credentials(Credentials newCredentials) {
      credentials = newCredentials;
      return this;
    }

    /** Uses this context for the binary protocol, in place of one from the CA file. */
    public Builder sslContext(@Nullable SslContext context) {
      sslContext = context;
      return this;
    }

    private @Nullable SslContext selectSslContext() {
      boolean isTls =
          bootstrapEntries.stream()
              .anyMatch(
                  entry ->
                      entry.startsWith("https://")
                          || (credentials.hasCaFile() && !entry.startsWith("http://")));
      return sslContext == null && isTls ? credentials.createSslContext(null) : sslContext;
    }

    /**
     * Runs the client on an NIO or epoll event loop of Netty 4.2, in place of a thread of its own.
     */
    public Builder eventLoop(EventLoop loop) {
      boolean isNio = loop instanceof IoEventLoop ioLoop && ioLoop.isCompatible(NioIoHandle.class);
      return eventLoop(loop, isNio ? NioSocketChannel.class : EpollSocketChannel.class);
    }

    /** Runs the client on an NIO or epoll event loop of Netty 4.1 or 4.2. */
    public Builder eventLoop(EventLoop loop, Class<? extends SocketChannel> socketChannelClass) {
      eventLoop = loop;
      channelClass = socketChannelClass;
      return this;
    }

    /** Reads from this node whenever it has a healthy replica, as suits a client on its machine. */
    public Builder preferredNode(int nodeId) {
      preferredNodeId = nodeId;
      return this;
    }

    /**
     * Reaches the first bootstrap address through {@code handler}, which is called and replies on
     * the client's event loop. For a node's own clients.
     */
    public Builder localNode(String clusterId, BiConsumer<Request, Consumer<Response>> handler) {
      localClusterId = clusterId;
      localHandler = handler;
      return this;
    }

    /** Reads from the nodes of this zone while their replicas are fresh and responsive. */
    public Builder zone(@Nullable String name) {
      zone = name;
      return this;
    }

    /**
     * Drops all traffic to and from a node while {@code predicate} selects its id. For fault
     * drills.
     */
    public Builder blockedNodes(IntPredicate predicate) {
      blockedNodes = predicate;
      return this;
    }

    /** Limits the memory of the live events that have no result yet. The default is 64 MiB. */
    public Builder maxBufferedBytes(long byteCount) {
      if (byteCount < 1 || byteCount > Integer.MAX_VALUE) {
        throw new IllegalArgumentException(
            "maxBufferedBytes must be positive and under 2 GiB, but is " + byteCount);
      }
      maxBufferedBytes = (int) byteCount;
      return this;
    }

    /**
     * Limits how long a write waits to share a frame with others. The default is 100 ms, of which
     * only a loaded node asks for more than 20.
     */
    public Builder maxLinger(Duration duration) {
      maxLinger = duration;
      return this;
    }

    /**
     * Limits how long a write blocks on a full buffer before its result is {@code UNKNOWN}. The
     * default is 60 s, or 0 with {@link #eventLoop}. A write on the event loop never blocks.
     */
    public Builder maxBlock(Duration duration) {
      maxBlock = duration;
      return this;
    }

    /**
     * Limits the wait for a routing table in {@link #connect} and in a refresh. The default is 10
     * s.
     */
    public Builder connectTimeout(Duration timeout) {
      Limits.checkTimeout(timeout);
      connectTimeout = timeout;
      return this;
    }

    /**
     * With false, {@link #connect} neither opens all connections nor warms up the client's code.
     */
    public Builder preconnect(boolean isEnabled) {
      preconnects = isEnabled;
      return this;
    }

    /**
     * Starts a client whose requests wait for the routing table. Blocks only to fetch a bootstrap
     * URL.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The task only triggers the first poll.
    public FreshpipeClient build() {
      FreshpipeClient client = new FreshpipeClient(this, /* awaitsNodes= */ false);
      client.driver.submit(future -> {});
      return client;
    }

    /**
     * Starts a client, and blocks until it has the routing table and its connections.
     *
     * @throws FreshpipeException on a refused handshake, or if no node answers in time
     */
    public FreshpipeClient connect() {
      FreshpipeClient client = new FreshpipeClient(this, /* awaitsNodes= */ true);
      try {
        Object outcome =
            client.awaitResult(
                CompletableFuture.anyOf(
                    client.refreshRouting(), client.driver.getHandshakeRefusal()));
        if (outcome instanceof String refusal) {
          throw new FreshpipeException(refusal);
        }
        if (preconnects) {
          client.prepareDecisions();
        }
        return client;
      } catch (RuntimeException e) {
        client.close();
        throw e;
      }
    }
  }

  private FreshpipeClient(Builder builder, boolean awaitsNodes) {
    connectTimeout = builder.connectTimeout;
    RoutingConfig config =
        new RoutingConfig(
            Addresses.resolveBootstrap(
                builder.bootstrapEntries, builder.credentials, connectTimeout, awaitsNodes),
            builder.maxLinger,
            builder.preferredNodeId,
            builder.zone,
            builder.blockedNodes);
    SslContext sslContext = builder.selectSslContext();
    EventLoop eventLoop = builder.eventLoop;
    maxBlockNanos =
        TimeUnit.NANOSECONDS.convert(
            Objects.requireNonNullElse(
                builder.maxBlock, eventLoop == null ? Duration.ofSeconds(60) : Duration.ZERO));
    if (eventLoop == null) {
      ownedGroup = createEventLoopGroup();
      eventLoop = ownedGroup.next();
    } else {
      ownedGroup = null;
    }
    liveBuffer = new WriteBuffer(builder.maxBufferedBytes);
    driver =
        new NettyDriver(
            eventLoop, builder.channelClass, config, builder.credentials.getToken(), sslContext);
    if (builder.localHandler != null) {
      driver.setLocalNode(
          config.bootstrapAddresses().get(0), builder.localClusterId, builder.localHandler);
    }
    core = driver.getCore();
    core.setBufferMonitor(liveBuffer::isHalfFull);
    core.setBufferSpace(liveBuffer);
    decisionCalls = new DecisionCalls(driver);
    liveCalls = new WriteCalls(driver, liveBuffer, /* isLive= */ true);
    backfillCalls = new WriteCalls(driver, backfillBuffer, /* isLive= */ false);
  }

  /** Opens the connections and, once in a process, runs the client's code meanwhile. */
  private void prepareDecisions() {
    CompletableFuture<Boolean> connections =
        driver.submit(future -> core.preconnect(() -> future.complete(true)));
    if (IS_COLD.getAndSet(false)) {
      ClientWarmUp.runRounds();
    }
    awaitResult(connections);
  }

  public static Builder builder() {
    return new Builder();
  }

  /**
   * Validates and encodes an event on the caller's thread, and sends nothing. An invalid event has
   * an error; this method does not throw.
   */
  public EncodedEvent encode(String stream, Map<String, ? extends @Nullable Object> properties) {
    return core.getEncoder().encode(stream, properties);
  }

  /**
   * Refreshes the catalog, blocking, and returns a builder for the stream's current fields.
   *
   * @throws IllegalArgumentException for an unknown stream
   */
  public EventBuilder newEventBuilder(String stream) {
    awaitResult(refreshRouting(table -> table.catalog().findStream(stream) != null));
    return core.getEncoder().newEventBuilder(stream, OptionalLong.empty());
  }

  /**
   * Writes events, with results in the same order. A key's events from one thread keep their order.
   */
  public CompletableFuture<List<WriteResult>> write(
      List<EncodedEvent> events, WriteOptions options) {
    List<EncodedEvent> copy = List.copyOf(events);
    return liveCalls.submitWrite(
        copy,
        Math.min(maxBlockNanos, options.timeout().toNanos()),
        (callback, elapsedNanos) -> core.write(copy, options, elapsedNanos, callback));
  }

  public CompletableFuture<List<WriteResult>> write(List<EncodedEvent> events) {
    return write(events, WriteOptions.DEFAULT);
  }

  public CompletableFuture<WriteResult> write(EncodedEvent event, WriteOptions options) {
    return write(List.of(event), options).thenApply(results -> results.get(0));
  }

  public CompletableFuture<WriteResult> write(EncodedEvent event) {
    return write(event, WriteOptions.DEFAULT);
  }

  public CompletableFuture<WriteResult> write(
      String stream, Map<String, ? extends @Nullable Object> properties) {
    return write(encode(stream, properties));
  }

  public List<WriteResult> writeBlocking(List<EncodedEvent> events, WriteOptions options) {
    return awaitResult(write(events, options));
  }

  public WriteResult writeBlocking(
      String stream, Map<String, ? extends @Nullable Object> properties) {
    return awaitResult(write(stream, properties));
  }

  /**
   * Refreshes the catalog, blocking, and opens one of a stream's declared sources.
   *
   * @param maxDisorder how much older than an earlier written event a later one may be
   * @throws IllegalArgumentException if the stream does not declare the source
   */
  public DeclaredSource openSource(String stream, String source, Duration maxDisorder) {
    SourceTracker newTracker = new SourceTracker(maxDisorder, System::currentTimeMillis);
    RoutingTable refreshed =
        awaitResult(
            refreshRouting(
                table -> {
                  StreamSchema schema = table.catalog().findStream(stream);
                  return schema != null && schema.sources().contains(source);
                }));
    StreamSchema current = refreshed.catalog().findStream(stream);
    if (current == null) {
      throw new IllegalArgumentException("unknown stream '" + stream + "'");
    }
    SourceTracker tracker =
        trackersBySource.computeIfAbsent(new SourceName(stream, source), name -> newTracker);
    tracker.reopenSource(current.id(), maxDisorder);
    SourceReporter reporter =
        awaitResult(
            driver.submit(
                future -> {
                  SourceReporter started = core.startReporter(stream, source, tracker);
                  started.awaitFirstResult(() -> future.complete(started));
                }));
    return new DeclaredSource(this, stream, tracker, reporter);
  }

  /**
   * Refreshes the catalog, blocking, and returns a table.
   *
   * @throws IllegalArgumentException for an unknown table
   */
  public Table openTable(String name) {
    RoutingTable routing =
        awaitResult(refreshRouting(table -> table.catalog().findTable(name) != null));
    return new Table(this, routing.catalog().requireTable(name));
  }

  /**
   * For nodes, which write rows under their callers' ids. Most producers use {@link #openTable}.
   */
  public RowEncoder newRowEncoder(StreamSchema table, String writeId) {
    return new RowEncoder(core.getEncoder(), table, writeId);
  }

  /** For a node that stores invalid Kafka records. */
  public RejectedRecordEncoder createRejectedRecordEncoder(
      StreamSchema schema, long partitionHash) {
    return new RejectedRecordEncoder(core.getEncoder(), schema, partitionHash);
  }

  /**
   * The result is {@link Response.RejectedRecords}, or a {@link Response.Failure} after at most 8
   * s.
   */
  public CompletableFuture<Response> listRejectedRecords(int partition, RejectedQuery query) {
    return driver.submit(
        future ->
            core.listRejectedRecords(partition, query, Duration.ofSeconds(8), future::complete));
  }

  /**
   * Reads events or past answers from one partition's history, with the {@code export} role. The
   * scan fails if it reaches a replica after a split of {@code partition}.
   *
   * @param position empty, or that of an earlier page of the same query
   */
  public HistoryScan openScan(PartitionKeys partition, ScanQuery query, byte[] position) {
    byte[] encodedQuery = query.encode();
    return new HistoryScan(driver, () -> core.openScan(partition, encodedQuery, position));
  }

  EventEncoder getEncoder() {
    return core.getEncoder();
  }

  /** Copies a range of events to an added key. For nodes. */
  public CompletableFuture<RekeyRange.Result> copyRange(RekeyRange range) {
    return driver.submit(future -> core.copyRange(range, future::complete));
  }

  /**
   * Computes a past answer again, with the {@code export} role. It blocks while the nodes have no
   * slack.
   *
   * @param request the read's request fields
   * @throws HistoryScan.ScanException if no replica can answer
   */
  public Explanation explain(
      KeyRead read, long offset, long evaluatedAt, Map<String, @Nullable Object> request)
      throws InterruptedException {
    return Explanation.fetch(this, read, offset, evaluatedAt, request);
  }

  /** Fetches a barrier for {@link #reportSource(int, String, SourceProgress)}, with its result. */
  public CompletableFuture<Response> fetchBarrier(int streamId, String source) {
    return reportSource(streamId, source, SourceProgress.NONE);
  }

  /**
   * Reports progress that the caller tracks itself; most producers use {@link #openSource}. The
   * result is a {@link Response.SourceWatermark}, or a {@link Response.Failure} after at most 2 s.
   */
  public CompletableFuture<Response> reportSource(
      int streamId, String source, SourceProgress progress) {
    return driver.submit(future -> core.reportSource(streamId, source, progress, future::complete));
  }

  /** Has no barrier, so its result is a {@link Response.Failure} that names the replacement. */
  public CompletableFuture<Response> reportSource(int streamId, String source, long eventTime) {
    return reportSource(streamId, source, PartitionedWatermark.of(eventTime));
  }

  /** Has no barrier, so its result is a {@link Response.Failure} that names the replacement. */
  public CompletableFuture<Response> reportSource(
      int streamId, String source, PartitionedWatermark<Long> watermark) {
    return reportSource(
        streamId, source, new SourceProgress(SourcePart.WHOLE, watermark, Barrier.NONE, Map.of()));
  }

  /**
   * Blocks until a metadata leader has confirmed the catalog, so that an importer drops no column
   * of a new field, and begins an import at the current cluster time.
   */
  public Backfill beginBackfill() {
    awaitResult(refreshRouting(table -> false));
    return new Backfill(this, core.getEncoder(), core.getClusterTimeMillis());
  }

  /** Reads one decision's context, with results in the same order. */
  public CompletableFuture<DecisionContext> read(List<KeyRead> reads, ReadOptions options) {
    return decisionCalls.submitDecision(null, false, reads, options);
  }

  public CompletableFuture<DecisionContext> read(List<KeyRead> reads) {
    return read(reads, ReadOptions.DEFAULT);
  }

  public DecisionContext readBlocking(List<KeyRead> reads, ReadOptions options) {
    return awaitResult(read(reads, options));
  }

  public DecisionContext readBlocking(List<KeyRead> reads) {
    return readBlocking(reads, ReadOptions.DEFAULT);
  }

  /**
   * Writes an event and reads its context, in one round trip. A read of one of the event's keys is
   * answered just before the event, unless {@link ReadResult#beforeWrite} is false. The event does
   * not wait for earlier writes that are unacknowledged. It is not sent if a read is invalid.
   */
  public CompletableFuture<DecisionContext> decide(
      EncodedEvent event, List<KeyRead> reads, ReadOptions options) {
    return decisionCalls.submitDecision(Objects.requireNonNull(event), false, reads, options);
  }

  public CompletableFuture<DecisionContext> decide(EncodedEvent event, List<KeyRead> reads) {
    return decide(event, reads, ReadOptions.DEFAULT);
  }

  public DecisionContext decideBlocking(
      EncodedEvent event, List<KeyRead> reads, ReadOptions options) {
    return awaitResult(decide(event, reads, options));
  }

  /** Like {@link #decide}, but a duplicate gets its first copy's context while that is fresh. */
  public CompletableFuture<DecisionContext> retryDecision(
      EncodedEvent event, List<KeyRead> reads, ReadOptions options) {
    return decisionCalls.submitDecision(Objects.requireNonNull(event), true, reads, options);
  }

  /** Asks every replica of a partition for its status, and waits at most 500 ms. */
  public CompletableFuture<List<ReplicaInspection>> inspectPartition(int partition) {
    return driver.submit(future -> core.inspectPartition(partition, future::complete));
  }

  /** Replaces the limit of 64 MiB on the features of pending decisions. For nodes' HTTP reads. */
  public void setMaxPendingAnswerBytes(long byteCount) {
    core.setMaxPendingAnswerBytes(byteCount);
  }

  /** Sends another client's write once to its target node. For nodes' client listeners. */
  public CompletableFuture<Response> forwardWrite(Request.Write write) {
    WriteBuffer buffer = write.backfill() ? backfillBuffer : liveBuffer;
    int byteCount = write.records().length;
    // The other half of the buffer is for this client's own writes.
    if (buffer.isHalfFull() || !buffer.reserveBytes(byteCount, 0)) {
      return CompletableFuture.completedFuture(
          new Response.Failure(
              write.requestId(),
              ErrorCode.UNAVAILABLE,
              NodeAddress.NO_NODE,
              0,
              "the forwarding node's write buffer is full"));
    }
    return driver.submit(
        future ->
            core.forwardWrite(
                write,
                response -> {
                  buffer.releaseBytes(byteCount);
                  future.complete(response);
                }),
        () -> buffer.releaseBytes(byteCount));
  }

  /**
   * Advances a Kafka producer's sequence, or reads it if {@code position} is unknown. For nodes'
   * Kafka listeners.
   */
  public CompletableFuture<SequenceQuorum.Result> advanceSequence(
      ProducerSequence sequence, int position) {
    return driver.submit(future -> core.advanceSequence(sequence, position, future::complete));
  }

  /**
   * Fetches the routing table, or fails with {@link FreshpipeException} after the connect timeout.
   */
  public CompletableFuture<RoutingTable> refreshRouting() {
    return refreshRouting(table -> true);
  }

  /**
   * Fetches the routing table to look a name up. A result that fails {@code isSufficient} was
   * confirmed by a metadata leader, so what it lacks does not exist.
   */
  public CompletableFuture<RoutingTable> refreshRouting(Predicate<RoutingTable> isSufficient) {
    return driver.submit(
        future ->
            core.refreshRouting(
                isSufficient,
                connectTimeout,
                future::complete,
                error -> future.completeExceptionally(new FreshpipeException(error))));
  }

  /** Returns the cached table. Throws {@link FreshpipeException} until the first has arrived. */
  public RoutingTable getRoutingTable() {
    return core.getRoutingTable();
  }

  /** Estimates cluster time from the nodes' clocks and the local monotonic clock. */
  public long getClusterTimeMillis() {
    return core.getClusterTimeMillis();
  }

  /** Returns the session of the reads and live writes that name none. */
  public Session getSession() {
    return core.getSession();
  }

  /** Returns the event loop. A call from it, and its callback, need no thread handoff. */
  public EventLoop getEventLoop() {
    return driver.getEventLoop();
  }

  public ClientMetrics getMetrics() {
    return core.getMetrics((long) liveBuffer.getUsedBytes() + backfillBuffer.getUsedBytes());
  }

  /**
   * Waits for live writes and decisions for up to 5 s, except on the client's event loop. Then ends
   * the remaining writes as {@code UNKNOWN} and the remaining reads as their timeout would.
   */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The termination future is awaited.
  public void close() {
    if (!driver.isOnEventLoop()) {
      long deadlineNanos = System.nanoTime() + MAX_CLOSE_DELAY.toNanos();
      // A decision that is shed leaves its event in the buffer.
      decisionCalls.awaitWrites(MAX_CLOSE_DELAY.toNanos());
      liveBuffer.awaitEmpty(deadlineNanos - System.nanoTime());
    }
    driver.requestStop();
    if (ownedGroup != null) {
      ownedGroup.shutdownGracefully(0, MAX_CLOSE_DELAY.toSeconds(), TimeUnit.SECONDS);
      if (!driver.isOnEventLoop()) {
        ownedGroup.terminationFuture().awaitUninterruptibly(MAX_CLOSE_DELAY.toMillis());
      }
    }
  }

  CompletableFuture<List<WriteResult>> writeBackfill(List<EncodedEvent> events) {
    List<EncodedEvent> copy = List.copyOf(events);
    return backfillCalls.submitWrite(
        copy,
        Long.MAX_VALUE,
        (callback, elapsedNanos) -> core.writeBackfill(copy, WriteOptions.DEFAULT, callback));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    driver.checkBlockingAllowed();
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @SuppressWarnings("deprecation") // Netty 4.1, which Spring Boot 3 selects, lacks the replacement.
  private static EventLoopGroup createEventLoopGroup() {
    return new NioEventLoopGroup(1, new DefaultThreadFactory("freshpipe-client", true));
  }
}
