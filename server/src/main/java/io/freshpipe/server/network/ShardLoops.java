package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.Shard;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.server.process.FatalErrors;
import io.freshpipe.server.process.StallMonitor;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The event loop and the peer transport of each of a node's shards. */
public final class ShardLoops {
  /** The connections of this many shards cost as much CPU time as one of them. */
  private static final int SHARDS_PER_CLIENT_LOOP = 6;

  private static final int POLLS_PER_PACING_INTERVAL = 12;

  // The loads between which the time between polls rises from 0 to its maximum.
  private static final double MIN_POLLING_LOAD = 0.5;
  private static final double MAX_POLLING_LOAD = 0.7;

  /** The longest time for which a request waits in its socket. */
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final NodeClock clock;
  private final List<NodeLoop> loops = new ArrayList<>();
  private final List<NettyPeerTransport> transports = new ArrayList<>();
  private volatile List<Shard> shards = List.of();

  private record ShardCycle(Shard shard, StallMonitor monitor, Runnable afterCycle)
      implements DutyCycle {
    @Override
    public long runCycle() {
      // A loop runs a cycle on every tick, so it is never idle for long.
      monitor.beginStep();
      long deadlineNanos = shard.runDutyCycle();
      afterCycle.run();
      return deadlineNanos;
    }

    @Override
    public void runUrgentWork() {
      shard.runUrgentWork();
    }

    @Override
    public long getUrgentDeadlineNanos() {
      return shard.getUrgentDeadlineNanos();
    }
  }

  public ShardLoops(int shardCount, NodeClock clock, PeerDirectory peers) {
    this.clock = clock;
    for (ShardId shard : ShardId.listShards(shardCount)) {
      loops.add(createLoop(shard));
      transports.add(new NettyPeerTransport(loops.getLast(), peers, shard.index()));
    }
  }

  public NodeLoop getControlLoop() {
    return loops.getFirst();
  }

  public NodeLoop getLoop(ShardId shard) {
    return loops.get(shard.index());
  }

  public NettyPeerTransport getTransport(ShardId shard) {
    return transports.get(shard.index());
  }

  /**
   * Starts the shards' duty cycles. {@code afterControlCycle} runs after each on the control loop.
   */
  public void startNode(Node node, Runnable afterControlCycle) {
    shards = node.getShards();
    for (Shard shard : node.getShards()) {
      getTransport(shard.getId()).startReceiving(shard::decodePeerFrame);
      getLoop(shard.getId())
          .startNode(
              new ShardCycle(
                  shard,
                  new StallMonitor(getThreadName(shard.getId())),
                  shard.getId().hasControlPlane() ? afterControlCycle : () -> {}));
    }
  }

  public void registerMetrics(PrometheusRegistry registry) {
    registry.register(
        new DecisionCollector(() -> shards.stream().map(Shard::getDecisionMetrics).toList()));
    CounterWithCallback.builder()
        .name("freshpipe_shed_reads_total")
        .help("Reads that waited over 30 ms for an event loop, and then got only its spare time.")
        .callback(
            counter ->
                counter.call((double) loops.stream().mapToLong(NodeLoop::getShedReadCount).sum()))
        .register(registry);
    CounterWithCallback.builder()
        .name("freshpipe_throttled_reads_total")
        .help("Reads that were refused without an evaluation, past their timeout or the capacity.")
        .callback(
            counter ->
                counter.call(
                    (double) shards.stream().mapToLong(Shard::getThrottledReadCount).sum()))
        .register(registry);
    registerShardGauge(
        registry,
        "freshpipe_loop_load",
        "The share of time in which a shard's event loop runs or waits for a CPU.",
        Shard::getLoopLoad);
    registerShardGauge(
        registry,
        "freshpipe_loop_stall_ratio",
        "The share of the last 20 s in which a shard's event loop was late for lack of a CPU.",
        Shard::getStallRatio);
    registerShardGauge(
        registry,
        "freshpipe_pacing_interval_seconds",
        "The time over which a shard and its producers collect writes. It rises with the load.",
        shard -> shard.getPacingIntervalNanos() / 1e9);
  }

  private void registerShardGauge(
      PrometheusRegistry registry, String name, String help, ToDoubleFunction<Shard> value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("shard")
        .callback(
            gauge ->
                shards.forEach(
                    shard ->
                        gauge.call(
                            value.applyAsDouble(shard), Integer.toString(shard.getId().index()))))
        .register(registry);
  }

  public void bindPeerListener(InetSocketAddress address, FileServer fileServer)
      throws IOException {
    var _ = PeerListener.bindListener(address, transports, fileServer);
  }

  /**
   * Returns the loops for the connections of clients. With several shards they are none of theirs,
   * so that a request never waits for a shard that it does not need.
   */
  public List<NodeLoop> createClientLoops() {
    if (hasOnePartitionLoop()) {
      return List.of(loops.getLast());
    }
    int count = Math.ceilDiv(loops.size() - 1, SHARDS_PER_CLIENT_LOOP);
    EventLoopGroup group =
        Sockets.createEventLoops("connections", count, this::computeClientPollIntervalNanos);
    List<NodeLoop> clientLoops =
        Stream.generate(group::next)
            .limit(count)
            .map(eventLoop -> new NodeLoop(eventLoop, clock, FatalErrors::haltProcess))
            .toList();
    clientLoops.forEach(loop -> loop.startNode(() -> Long.MAX_VALUE));
    return clientLoops;
  }

  /** Returns a handler that only {@code callerLoop} may call, and that replies on that loop. */
  public BiConsumer<Request, Consumer<Response>> createRequestHandler(
      Node node, EventLoop callerLoop) {
    RequestDispatcher dispatcher =
        new RequestDispatcher(
            callerLoop,
            loops,
            request -> node.selectShard(request).getId().index(),
            index -> createShardHandler(node, index));
    if (!callerLoop.equals(loops.getLast().getEventLoop())) {
      return dispatcher;
    }
    Shard ownShard = node.getShards().getLast();
    BiConsumer<Request, Consumer<Response>> ownHandler = createShardHandler(node, loops.size() - 1);
    return (request, reply) -> {
      if (!node.selectShard(request).equals(ownShard)) {
        dispatcher.accept(request, reply);
      } else if (request instanceof Request.Read read && !read.isBeforeEvent()) {
        loops.getLast().submitRead(read, reply, ownHandler);
      } else {
        ownHandler.accept(request, reply);
      }
    };
  }

  private BiConsumer<Request, Consumer<Response>> createShardHandler(Node node, int index) {
    Shard shard = node.getShards().get(index);
    NodeLoop loop = loops.get(index);
    return (request, reply) -> shard.onQueuedRequest(request, reply, loop.getQueueDelayNanos());
  }

  private boolean hasOnePartitionLoop() {
    return loops.size() <= 2;
  }

  private NodeLoop createLoop(ShardId shard) {
    EventLoopGroup group =
        Sockets.createEventLoops(
            getThreadName(shard), 1, () -> computeShardPollIntervalNanos(shard.index()));
    return new NodeLoop(group.next(), clock, FatalErrors::haltProcess);
  }

  /** The end of a sync would not wake a loop that sleeps between two polls. */
  private long computeShardPollIntervalNanos(int shardIndex) {
    return shards.isEmpty() || shards.get(shardIndex).isAwaitingSync()
        ? 0
        : computePollIntervalNanos(shardIndex);
  }

  /** With a separate loop for connections, a read waits for three polls, so each is shorter. */
  private long computePollIntervalNanos(int shardIndex) {
    if (shards.isEmpty()) {
      return 0;
    }
    Shard shard = shards.get(shardIndex);
    return computePollIntervalNanos(shard.getLoopLoad(), shard.getPacingIntervalNanos())
        / (hasOnePartitionLoop() ? 1 : 3);
  }

  /** A loop with spare time reads its sockets at once, even if its writes are paced. */
  static long computePollIntervalNanos(double load, long pacingIntervalNanos) {
    double fraction =
        Math.clamp((load - MIN_POLLING_LOAD) / (MAX_POLLING_LOAD - MIN_POLLING_LOAD), 0, 1);
    return Math.min(
        pacingIntervalNanos / POLLS_PER_PACING_INTERVAL,
        (long) (fraction * MAX_POLL_INTERVAL_NANOS));
  }

  private long computeClientPollIntervalNanos() {
    long intervalNanos = 0;
    for (int index = 1; index < loops.size(); index++) {
      intervalNanos = Math.max(intervalNanos, computePollIntervalNanos(index));
    }
    return intervalNanos;
  }

  private static String getThreadName(ShardId shard) {
    return shard.hasControlPlane() ? "node" : "shard" + shard.index();
  }
}
