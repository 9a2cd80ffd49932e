package io.freshpipe.server;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.Limits;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.controller.MetadataGuard;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.NodeSettings;
import io.freshpipe.core.node.WarmUpSample;
import io.freshpipe.core.operations.rekey.RekeyWorker;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeEndpoint;
import io.freshpipe.server.config.ObjectStoreConfig;
import io.freshpipe.server.config.SecurityFiles;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import io.freshpipe.server.disk.DiskWal;
import io.freshpipe.server.disk.WalDamageMarker;
import io.freshpipe.server.format.ValueDecoder;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.http.EventLoopGateway;
import io.freshpipe.server.http.HttpServer;
import io.freshpipe.server.kafka.ClientBackend;
import io.freshpipe.server.kafka.KafkaAuthenticator;
import io.freshpipe.server.kafka.KafkaLimits;
import io.freshpipe.server.kafka.KafkaMetrics;
import io.freshpipe.server.kafka.KafkaServer;
import io.freshpipe.server.network.ClientListener;
import io.freshpipe.server.network.FileServer;
import io.freshpipe.server.network.NodeLoop;
import io.freshpipe.server.network.PeerDirectory;
import io.freshpipe.server.network.ShardLoops;
import io.freshpipe.server.network.SocketRemoteFiles;
import io.freshpipe.server.network.Sockets;
import io.freshpipe.server.objects.BackupService;
import io.freshpipe.server.objects.ObjectStores;
import io.freshpipe.server.process.BackgroundThreads;
import io.freshpipe.server.process.FatalErrors;
import io.freshpipe.server.process.HeapSizer;
import io.freshpipe.server.process.NativeLibraries;
import io.freshpipe.server.process.SystemClock;
import io.freshpipe.server.process.ThreadPriority;
import io.freshpipe.server.process.WorkerPool;
import io.freshpipe.server.security.NodeSecurity;
import io.freshpipe.server.security.NodeTls;
import io.freshpipe.server.security.RevokedNodes;
import io.freshpipe.server.security.TokenStore;
import io.freshpipe.server.topic.TopicReaders;
import io.freshpipe.server.warmup.ScratchWrites;
import io.freshpipe.server.warmup.WarmUp;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wires a {@link Node} to the disk, the network and its threads. It lasts as long as the process:
 * every exit is safe, since recovery is the same as after a crash.
 */
public final class NodeServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);
  private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int MIN_WORKER_COUNT = 2;

  private static final int TRANSFER_THREAD_COUNT = 4;
  private static final int CORES_PER_CLIENT = 4;
  private static final long MAX_CLIENT_BUFFER_BYTES = 256L << 20;
  private static final long TOKEN_RELOAD_SECONDS = 2;
  private static final long HEAP_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long FREE_SPACE_SAMPLE_MILLIS = 500;
  // A multiple of the 100 ms period in which Linux accounts for a CPU quota.
  private static final long CPU_LOAD_SAMPLE_MILLIS = 200;

  private final NodeConfig config;

  @SuppressWarnings({"unused", "FieldCanBeLocal"}) // Garbage collection would release the lock.
  private final DataDirectory directory;

  private final @Nullable TokenStore tokens;
  private final NodeSecurity security;
  private final NodeLoop loop;

  private final Node node;
  private final GracefulShutdown shutdown;
  private volatile @Nullable ClusterMetadata publishedMetadata;
  private volatile @Nullable FreshpipeClient mainClient;
  private volatile @Nullable TopicReaders topicReaders;

  /** Recovers the node from its data directory, and starts to serve. */
  public NodeServer(NodeConfig config) throws IOException {
    this.config = config;
    HeapSizer heapSizer = new HeapSizer(Long.getLong("freshpipe.heap.min_soft_limit_bytes", 0));
    FatalErrors.startThread("heap-sizer", FatalErrors::haltProcess, () -> runHeapSizer(heapSizer));
    NativeLibraries.loadLibraries();
    EventLoopGroup fileLoops = Sockets.createEventLoops("files", 1);
    directory =
        DataDirectory.openDirectory(config.dataDirectory(), config.clusterId(), config.getNodeId());
    DiskFileStore files = new DiskFileStore(directory, config.diskReserveBytes());
    SecurityFiles securityFiles = config.security();
    tokens = securityFiles == null ? null : new TokenStore(securityFiles.tokensFile(), files);
    security = loadSecurity(fileLoops);

    boolean usesPriorities = config.admissionPolicy().usesThreadPriorities();
    BackgroundThreads backgroundThreads = new BackgroundThreads();
    if (usesPriorities) {
      // The event loops and the WAL writer inherit it.
      ThreadPriority.LIVE.applyToCurrentThread();
      backgroundThreads.addJvmThreads();
    }
    SystemClock clock = new SystemClock();

    PeerDirectory peers =
        new PeerDirectory(
            config.clusterId(),
            directory.readFoundingDescription(),
            config.getAddress(),
            config.seeds().stream().map(seed -> seed.toAddress(config.isTls())).toList(),
            security.transport());
    ShardLoops loops = new ShardLoops(config.shardCount(), clock, peers);
    loop = loops.getControlLoop();

    WorkerPool workers = new WorkerPool(usesPriorities, backgroundThreads);
    // The node owns the injected faults, but needs the runtime first.
    AtomicReference<IntPredicate> faults = new AtomicReference<>(_ -> false);
    IntPredicate isPeerBlocked =
        peerId -> Objects.requireNonNull(faults.get()).test(peerId) || isNodeRevoked(peerId);
    NodeSettings settings = createSettings(config);
    ObjectStoreConfig storeConfig = config.objectStore();
    ObjectStorage objectStorage =
        storeConfig == null
            ? null
            : new ObjectStorage(
                ObjectStores.openStore(storeConfig),
                storeConfig.localHistoryMillis(),
                /* keepsRestartInput= */ true);
    DiskWal wal = new DiskWal(directory.getWalDirectory(), Runnable::run, FatalErrors::haltProcess);
    SocketRemoteFiles remoteFiles =
        new SocketRemoteFiles(
            peers, isPeerBlocked, peerId -> isPeerRemote(settings.self().id(), peerId));

    node =
        new Node(
            settings,
            config.shardCount(),
            shard ->
                new NodeRuntime(
                    clock,
                    new SplittableRandom(new SecureRandom().nextLong()),
                    loops.getLoop(shard),
                    loops.getTransport(shard),
                    wal,
                    files,
                    remoteFiles,
                    workers::wakeWorkers,
                    objectStorage));
    faults.set(node.getFaults()::isPeerBlocked);
    WalDamageMarker damageMarker = new WalDamageMarker(directory.getWalDirectory());
    // A damaged WAL may have lost entries that only the revoked node shared.
    if (tokens != null && damageMarker.describeDamage().isEmpty()) {
      node.setRevokedSinceRestore(RevokedNodes.readRevokedAtRestore(files)::contains);
    }
    peers.setAdmission(node.getPeerAdmission(), FatalErrors::haltRetiredProcess);

    shutdown = new GracefulShutdown(node, loop, fileLoops);
    MetadataGuard.Step publication = node.getMetadataGuard().createStep("its topic readers");
    loops.startNode(node, () -> publication.runAction(this::publishMetadata));
    workers.startWorkers(settings.workerCount(), objectStorage != null, node.getScheduler());
    Future<?> _ =
        fileLoops.scheduleWithFixedDelay(
            () -> sampleFreeSpace(files), 0, FREE_SPACE_SAMPLE_MILLIS, TimeUnit.MILLISECONDS);
    Future<?> _ =
        fileLoops.scheduleWithFixedDelay(
            () -> {
              clock.sampleCpuLoad();
              backgroundThreads.updatePriorities(System.nanoTime());
            },
            0,
            CPU_LOAD_SAMPLE_MILLIS,
            TimeUnit.MILLISECONDS);
    NodeEndpoint endpoint = config.endpoint();
    loops.bindPeerListener(
        getListenAddress(endpoint.getPeerPort()),
        new FileServer(
            files,
            createTransferLoops(usesPriorities),
            isPeerBlocked,
            workers::yieldToLiveLookups));
    GatewayClients clients = createClients(loops, isPeerBlocked);
    FreshpipeClient client = clients.getMainClient();
    mainClient = client;
    ClientListener.bindListener(
        loops.createClientLoops(),
        getListenAddress(endpoint.getClientPort()),
        config.clusterId(),
        security,
        this::getCatalog,
        node.getHeapBudget(),
        node.getEarlierClients(),
        clientLoop -> createRequestHandler(loops, clientLoop, client));
    RekeyCopier copier =
        new RekeyCopier(
            () ->
                configureClient(loops, Sockets.createEventLoops("rekey", 1).next(), isPeerBlocked)
                    .build());
    loop.execute(() -> node.startRekeyWorker(copier, RekeyWorker.DEFAULT_RANGE_OFFSETS));
    new WalRepairMonitor(damageMarker, node, loop, fileLoops).startPolling();
    heapSizer.setIdBytes(node.getHeapBudget().getAccount(HeapShare.RECENT_IDS)::getUsedBytes);
    WarmUp warmUp =
        new WarmUp(
            this::sampleWarmUp,
            this::createLoopbackClient,
            heapSizer::prepareForLoad,
            node::tryReserveRowPages,
            new ScratchWrites(
                config.listenHost(), endpoint.formatHost(), security, clock, this::getCatalog));
    NodeGateway gateway =
        new EventLoopGateway(
            config, node, loop, damageMarker::describeDamage, warmUp::findUnreadyReason);
    BackupService backups = null;
    ObjectStore store = node.findObjectStore();
    if (objectStorage != null && store != null) {
      backups =
          new BackupService(config.getNodeId(), store, gateway, () -> publishedMetadata, client);
      backups.startMaintenance(objectStorage.getCollectionIntervalNanos());
    }
    HttpServer httpServer =
        new HttpServer(
            getListenAddress(endpoint.getHttpPort()),
            security,
            config.faultInjection(),
            gateway,
            clients,
            backups);
    loops.registerMetrics(httpServer.getMetrics().getRegistry());
    ValueDecoder decoder = new ValueDecoder(config.kafkaClusters());
    KafkaMetrics metrics = new KafkaMetrics(httpServer.getMetrics().getRegistry());
    ClientBackend backend = startKafkaServer(gateway, client, httpServer, decoder, metrics);
    topicReaders =
        new TopicReaders(
            new TopicReaders.Services(
                node,
                loop,
                gateway,
                client,
                backend,
                node.getHeapBudget().getBytes(HeapShare.TOPIC_READERS)),
            config.kafkaClusters());
    LOGGER.info(
        "Node {} of cluster {} is running at {}",
        config.getNodeId(),
        config.clusterId(),
        config.getAddress().httpUrl());
  }

  /** Hands the node's leaderships to other replicas, and returns when the process may exit. */
  public void prepareExit() {
    shutdown.prepareExit();
  }

  private BiConsumer<Request, Consumer<Response>> createRequestHandler(
      ShardLoops loops, NodeLoop clientLoop, FreshpipeClient client) {
    BiConsumer<Request, Consumer<Response>> localHandler =
        loops.createRequestHandler(node, clientLoop.getEventLoop());
    return (request, reply) -> {
      if (request instanceof Request.Write write && write.targetNodeId() != NodeAddress.NO_NODE) {
        var _ =
            client
                .forwardWrite(write)
                .thenAccept(response -> clientLoop.execute(() -> reply.accept(response)));
      } else {
        localHandler.accept(request, reply);
      }
    };
  }

  /** Runs after each duty cycle of the control loop. */
  private void publishMetadata() {
    ClusterMetadata previous = publishedMetadata;
    publishedMetadata = node.getMetadata();
    if (mainClient != null
        && previous != null
        && publishedMetadata != null
        && previous.getPartitionCount() != publishedMetadata.getPartitionCount()) {
      // The routes that list partitions use this client's table.
      var _ = mainClient.refreshRouting();
    }
    if (topicReaders != null && publishedMetadata != null) {
      topicReaders.updateReaders(publishedMetadata);
    }
  }

  private boolean isPeerRemote(int nodeId, int peerId) {
    ClusterMetadata metadata = publishedMetadata;
    return metadata != null && metadata.createZoneLayout().areRemote(nodeId, peerId);
  }

  private Catalog getCatalog() {
    ClusterMetadata metadata = publishedMetadata;
    return metadata == null ? Catalog.EMPTY : metadata.catalog();
  }

  private ClientBackend startKafkaServer(
      NodeGateway gateway,
      FreshpipeClient client,
      HttpServer httpServer,
      ValueDecoder decoder,
      KafkaMetrics metrics)
      throws IOException {
    ClientBackend backend =
        new ClientBackend(
            config.getNodeId(),
            () -> publishedMetadata,
            client,
            gateway,
            metrics,
            httpServer.getRequestMemory(),
            decoder);
    var _ =
        new KafkaServer(
            getListenAddress(config.endpoint().getKafkaPort()),
            backend,
            KafkaAuthenticator.wrap(security.authenticator()),
            security.transport()::acceptPublicConnection,
            KafkaLimits.DEFAULT.withMaxBufferedBytes(
                (int) node.getHeapBudget().getBytes(HeapShare.KAFKA_REQUESTS)));
    return backend;
  }

  /**
   * Creates the threads that serve files to peers. They block on the disk, and yield to live work.
   */
  private static EventLoopGroup createTransferLoops(boolean usesPriorities) {
    EventLoopGroup loops = Sockets.createEventLoops("transfer", TRANSFER_THREAD_COUNT);
    if (usesPriorities) {
      loops.forEach(
          transferLoop -> transferLoop.execute(ThreadPriority.BATCH::applyToCurrentThread));
    }
    return loops;
  }

  private NodeSecurity loadSecurity(EventLoopGroup fileLoops) throws IOException {
    SecurityFiles files = config.security();
    TokenStore store = tokens;
    if (files == null || store == null) {
      return NodeSecurity.NONE;
    }
    NodeTls tls = new NodeTls(files, config.clusterId(), config.getNodeId(), this::isNodeRevoked);
    Future<?> _ =
        fileLoops.scheduleWithFixedDelay(
            () -> {
              store.reloadTokens();
              tls.reloadCertificates();
              tls.closeRevokedConnections();
            },
            TOKEN_RELOAD_SECONDS,
            TOKEN_RELOAD_SECONDS,
            TimeUnit.SECONDS);
    return new NodeSecurity(tls, store);
  }

  /**
   * Returns whether the tokens file revokes a node, or it was drained. Only TLS identifies nodes.
   */
  private boolean isNodeRevoked(int nodeId) {
    if (tokens == null) {
      return false;
    }
    ClusterMetadata metadata = publishedMetadata;
    NodeEntry entry = metadata == null ? null : metadata.findNode(nodeId);
    return tokens.isNodeRevoked(nodeId) || (entry != null && entry.state() == NodeState.REMOVED);
  }

  private static NodeSettings createSettings(NodeConfig config) throws IOException {
    return new NodeSettings(
        config
            .endpoint()
            .toNodeInfo(config.isTls())
            .withBootId(Files.readString(BOOT_ID_PATH).strip()),
        config.clusterId(),
        config.seeds().stream().map(NodeEndpoint::id).toList(),
        config.memoryLimitBytes(),
        Runtime.getRuntime().maxMemory(),
        Math.max(MIN_WORKER_COUNT, Runtime.getRuntime().availableProcessors()),
        config.admissionPolicy(),
        config.replacementDelay().toMillis(),
        new LogTuning(
            LogTuning.DEFAULT.sealBytes(),
            // scripts/write-data-archive lowers this, so that a short run writes segments and
            // bases.
            Long.getLong("freshpipe.seal.age_nanos", LogTuning.DEFAULT.sealAgeNanos()),
            LogTuning.DEFAULT.minCopiedRecords()));
  }

  /** Creates the clients that carry the events and reads of other protocols. They never block. */
  private GatewayClients createClients(ShardLoops loops, IntPredicate isPeerBlocked) {
    // Each client needs the heap for a decision of the maximum size.
    long maxCount =
        node.getHeapBudget().getBytes(HeapShare.PENDING_ANSWERS) / Limits.MAX_DECISION_BYTES;
    int clientCount =
        Math.clamp(
            Math.min(Runtime.getRuntime().availableProcessors() / CORES_PER_CLIENT, maxCount),
            1,
            Integer.MAX_VALUE);
    long bufferBytes =
        Math.min(MAX_CLIENT_BUFFER_BYTES, Runtime.getRuntime().maxMemory() / 8 / clientCount);
    return GatewayClients.create(
        Sockets.createEventLoops("client", clientCount),
        eventLoop ->
            configureClient(loops, eventLoop, isPeerBlocked).maxBufferedBytes(bufferBytes).build());
  }

  private FreshpipeClient.Builder configureClient(
      ShardLoops loops, EventLoop eventLoop, IntPredicate isPeerBlocked) {
    return FreshpipeClient.builder()
        .bootstrap(config.getAddress().clientAddress())
        .localNode(config.clusterId(), loops.createRequestHandler(node, eventLoop))
        .sslContext(security.transport().getClientContext())
        .eventLoop(eventLoop)
        .preferredNode(config.getNodeId())
        .zone(config.endpoint().zone())
        .blockedNodes(isPeerBlocked);
  }

  private FreshpipeClient createLoopbackClient() {
    return FreshpipeClient.builder()
        .bootstrap(config.getAddress().clientAddress())
        .sslContext(security.transport().getClientContext())
        .preferredNode(config.getNodeId())
        .build();
  }

  private CompletableFuture<WarmUpSample> sampleWarmUp(boolean includesKeys) {
    CompletableFuture<WarmUpSample> sample = new CompletableFuture<>();
    loop.execute(() -> node.sampleWarmUp(includesKeys, sample::complete));
    return sample;
  }

  private InetSocketAddress getListenAddress(int port) {
    return new InetSocketAddress(config.listenHost(), port);
  }

  private static void runHeapSizer(HeapSizer sizer) {
    ThreadPriority.BATCH.applyToCurrentThread();
    while (true) {
      sizer.run();
      LockSupport.parkNanos(HEAP_SAMPLE_NANOS);
    }
  }

  static void sampleFreeSpace(DiskFileStore files) {
    try {
      files.sampleFreeBytes();
    } catch (IOException exception) {
      LOGGER.warn("Keeping the previous sample of the free disk space: {}", exception.toString());
    }
  }
}
