package io.freshpipe.client;

import io.freshpipe.client.routing.ClientTransport;
import io.freshpipe.client.routing.RoutingConfig;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Runs a {@link RoutingCore} on one Netty event loop, which owns all state here. */
// Failures of channel futures arrive as exceptionCaught or channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class NettyDriver implements ClientTransport {
  /**
   * After a pause this long, the kernel's delayed acknowledgment timer of 40 ms may have expired.
   */
  private static final long IDLE_CONNECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * One thread for all clients, which ends when idle. The application may saturate the common pool.
   */
  private static final Executor HANDSHAKE_EXECUTOR =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("freshpipe-tls", true));

  private static final int MAX_SUBMISSIONS_PER_POLL = 128;
  private static final long TIMER_TOLERANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private final EventLoop eventLoop;
  private final Class<? extends SocketChannel> channelClass;
  private final @Nullable String authToken;
  private final @Nullable SslContext sslContext;
  private final RoutingCore core;
  private final Map<Long, Connection> connections = new HashMap<>();
  private final CompletableFuture<String> handshakeRefusal = new CompletableFuture<>();
  // The first node's. The catalog, events and sessions of a client mean nothing in another cluster.
  private @Nullable String clusterId;
  private final Queue<Submission<?>> submissions = new ConcurrentLinkedQueue<>();
  // True until the end of the poll, which then looks for the submissions that it has missed.
  private final AtomicBoolean isPollQueued = new AtomicBoolean();
  private volatile boolean isWriteRoundScheduled;
  private boolean isClosed;
  private @Nullable Future<?> pollTimer;
  private long pollTimerDueNanos;

  private record Submission<T>(
      Consumer<CompletableFuture<T>> operation, Runnable onRefused, CompletableFuture<T> future) {
    void run() {
      try {
        operation.accept(future);
      } catch (RuntimeException e) {
        fail(e);
      }
    }

    void fail(RuntimeException cause) {
      onRefused.run();
      future.completeExceptionally(cause);
    }
  }

  NettyDriver(
      EventLoop eventLoop,
      Class<? extends SocketChannel> channelClass,
      RoutingConfig config,
      @Nullable String authToken,
      @Nullable SslContext sslContext) {
    this.sslContext = sslContext;
    this.eventLoop = eventLoop;
    this.channelClass = channelClass;
    this.authToken = authToken;
    core = new RoutingCore(config, System::nanoTime, new SplittableRandom(), this);
  }

  /** Only the core's thread-safe methods may be used outside {@link #submit}. */
  RoutingCore getCore() {
    return core;
  }

  /** See {@link RoutingCore#setLocalNode}. */
  void setLocalNode(
      String address, String localClusterId, BiConsumer<Request, Consumer<Response>> handler) {
    clusterId = localClusterId;
    core.setLocalNode(
        address,
        (request, reply) ->
            handler.accept(
                request,
                response -> {
                  reply.accept(response);
                  requestPoll();
                }));
  }

  /** Completes with the reason when a node first refuses a handshake. */
  CompletableFuture<String> getHandshakeRefusal() {
    return handshakeRefusal;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  boolean isOnEventLoop() {
    return eventLoop.inEventLoop();
  }

  void checkBlockingAllowed() {
    if (isOnEventLoop()) {
      throw new IllegalStateException("a blocking call on the client's event loop would deadlock");
    }
  }

  /**
   * Runs {@code operation} on the event loop, where it arranges to complete the future.
   * Thread-safe.
   */
  <T> CompletableFuture<T> submit(Consumer<CompletableFuture<T>> operation, Runnable onRefused) {
    CompletableFuture<T> future = enqueueOperation(operation, onRefused);
    requestPoll();
    return future;
  }

  <T> CompletableFuture<T> submit(Consumer<CompletableFuture<T>> operation) {
    return submit(operation, () -> {});
  }

  /** Like {@link #submit}, but does not wake the event loop before the write's frame can leave. */
  <T> CompletableFuture<T> submitLiveWrite(
      Consumer<CompletableFuture<T>> operation, Runnable onRefused) {
    CompletableFuture<T> future = enqueueOperation(operation, onRefused);
    if (!isWriteRoundScheduled || eventLoop.isShuttingDown()) {
      requestPoll();
    }
    return future;
  }

  private <T> CompletableFuture<T> enqueueOperation(
      Consumer<CompletableFuture<T>> operation, Runnable onRefused) {
    CompletableFuture<T> future = new CompletableFuture<>();
    submissions.add(new Submission<>(operation, onRefused, future));
    return future;
  }

  /** Closes the core after the earlier submissions. Thread-safe. */
  void requestStop() {
    try {
      eventLoop.execute(this::stop);
    } catch (RejectedExecutionException e) {
      requestPoll();
    }
  }

  private void stop() {
    for (int count = submissions.size(); count > 0; count -= MAX_SUBMISSIONS_PER_POLL) {
      runSubmissions();
    }
    isClosed = true;
    if (pollTimer != null) {
      pollTimer.cancel(false);
    }
    core.close();
    requestPoll();
  }

  @Override
  public void connect(long connectionId, String address) {
    Connection connection = new Connection(connectionId, address);
    connections.put(connectionId, connection);
    // Name resolution blocks, so it runs off the event loop.
    CompletableFuture.supplyAsync(
            () -> {
              InetSocketAddress unresolved = Addresses.parseAddress(address);
              return new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
            },
            Addresses.RESOLVER_EXECUTOR)
        .whenCompleteAsync(
            (resolved, error) -> {
              if (error != null || resolved.isUnresolved()) {
                connection.fail("cannot resolve the address");
              } else if (connections.containsKey(connectionId)) {
                connection.open(resolved);
              }
            },
            eventLoop);
  }

  @Override
  public void send(long connectionId, byte[] payload) {
    Objects.requireNonNull(connections.get(connectionId)).sendFrame(payload);
  }

  @Override
  public void close(long connectionId) {
    Connection connection = connections.remove(connectionId);
    if (connection != null && connection.channel != null) {
      connection.channel.close();
    }
  }

  /** Polls after the tasks that are already queued, so that their requests share frames. */
  private void requestPoll() {
    if (isPollQueued.get() || isPollQueued.getAndSet(true)) {
      return;
    }
    try {
      eventLoop.execute(this::poll);
    } catch (RejectedExecutionException e) {
      isPollQueued.set(false);
      for (Submission<?> next = submissions.poll(); next != null; next = submissions.poll()) {
        next.fail(new FreshpipeException("the client is closed"));
      }
    }
  }

  private void poll() {
    long delayNanos = 0;
    try {
      runSubmissions();
      delayNanos = core.poll();
      long writeDelayNanos = isClosed ? 0 : core.getWriteDelayNanos();
      isWriteRoundScheduled = writeDelayNanos > 0;
      if (writeDelayNanos > 0) {
        delayNanos = Math.min(delayNanos, writeDelayNanos);
      }
    } finally {
      isPollQueued.set(false);
      // An event loop that is shutting down runs tasks, but cancels timers.
      if (!isClosed && !eventLoop.isShuttingDown()) {
        scheduleNextPoll(submissions.isEmpty() ? delayNanos : 0);
      } else if (!submissions.isEmpty()) {
        requestPoll();
      }
    }
  }

  private void runSubmissions() {
    for (int count = 0; count < MAX_SUBMISSIONS_PER_POLL; count++) {
      Submission<?> submission = submissions.poll();
      if (submission == null) {
        return;
      }
      submission.run();
    }
  }

  /**
   * Uses a timer even with no delay, so that the sockets are read between two polls. It also
   * postpones the timer, which is cheaper than a needless wake-up.
   */
  private void scheduleNextPoll(long delayNanos) {
    long dueNanos = System.nanoTime() + delayNanos;
    if (pollTimer == null || Math.abs(dueNanos - pollTimerDueNanos) > TIMER_TOLERANCE_NANOS) {
      if (pollTimer != null) {
        pollTimer.cancel(false);
      }
      pollTimerDueNanos = dueNanos;
      pollTimer = eventLoop.schedule(this::onPollTimer, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void onPollTimer() {
    pollTimer = null;
    requestPoll();
  }

  /** Returns why the connection is unusable, or null. */
  private @Nullable String checkHandshakeReply(ByteReader reply) {
    String refusal = Handshake.readReply(reply);
    if (refusal != null) {
      return refusal;
    }
    String nodeClusterId = Handshake.readClusterId(reply);
    if (clusterId == null) {
      clusterId = nodeClusterId;
    }
    return nodeClusterId.equals(clusterId)
        ? null
        : "the node has cluster_id '%s', but this client belongs to '%s'; create a new client to change clusters"
            .formatted(nodeClusterId, clusterId);
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final long connectionId;
    private final String address;
    private @Nullable Channel channel;
    private boolean isEstablished;
    private long lastSentNanos = System.nanoTime();

    Connection(long connectionId, String address) {
      this.connectionId = connectionId;
      this.address = address;
    }

    void open(InetSocketAddress socketAddress) {
      if (authToken != null
          && sslContext == null
          && !socketAddress.getAddress().isLoopbackAddress()) {
        failHandshake("refusing to send the token without TLS; set the CA file");
        return;
      }
      ChannelFuture future =
          new Bootstrap()
              .group(eventLoop)
              .channel(channelClass)
              .option(ChannelOption.TCP_NODELAY, true)
              // Otherwise the kernel could deliver a closed connection's writes after their
              // resends.
              .option(ChannelOption.SO_LINGER, 0)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                      if (sslContext != null) {
                        // The handshake's signatures run off the event loop, which serves the other
                        // nodes.
                        newChannel
                            .pipeline()
                            .addLast(
                                sslContext.newHandler(
                                    newChannel.alloc(),
                                    socketAddress.getHostString(),
                                    socketAddress.getPort(),
                                    HANDSHAKE_EXECUTOR));
                      }
                      int headerBytes = WireCodec.FRAME_HEADER_BYTES;
                      newChannel
                          .pipeline()
                          .addLast(
                              new LengthFieldBasedFrameDecoder(
                                  WireCodec.MAX_FRAME_BYTES + headerBytes,
                                  0,
                                  headerBytes,
                                  0,
                                  headerBytes),
                              Connection.this);
                    }
                  })
              .connect(socketAddress);
      channel = future.channel();
      future.addListener(
          result -> {
            if (result.isSuccess()) {
              ByteWriter hello = new ByteWriter();
              Handshake.writeHello(authToken, hello);
              sendFrame(hello.toByteArray());
            } else {
              fail("cannot connect: " + result.cause().getMessage());
            }
          });
    }

    void sendFrame(byte[] payload) {
      Channel openChannel = Objects.requireNonNull(channel);
      long nowNanos = System.nanoTime();
      if (nowNanos - lastSentNanos > IDLE_CONNECTION_NANOS) {
        DelayedAcks.enable(openChannel);
      }
      lastSentNanos = nowNanos;
      ByteBuf frame = openChannel.alloc().ioBuffer(WireCodec.FRAME_HEADER_BYTES + payload.length);
      openChannel.writeAndFlush(
          frame.writeInt(payload.length).writeBytes(payload), openChannel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf frame) {
      byte[] payload = ByteBufUtil.getBytes(frame);
      if (isEstablished) {
        core.onFrame(connectionId, payload);
      } else {
        String refusal = checkHandshakeReply(new ByteReader(payload));
        if (refusal != null) {
          failHandshake(refusal);
          return;
        }
        isEstablished = true;
        core.onConnected(connectionId);
      }
      requestPoll();
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) {
      fail(
          isEstablished
              ? "the connection was closed"
              : "the connection was closed during the handshake; does the node require TLS?");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
      if (!isEstablished && cause instanceof TooLongFrameException) {
        failHandshake("the peer does not speak the freshpipe client protocol");
      } else if (!isEstablished && cause instanceof MalformedDataException) {
        failHandshake(String.valueOf(cause.getMessage()));
      } else if (!isEstablished && cause.getCause() instanceof SSLException tlsFailure) {
        // BoringSSL's own message omits why a certificate was refused.
        Throwable reason = Objects.requireNonNullElse(tlsFailure.getCause(), tlsFailure);
        failHandshake("TLS: " + reason.getMessage());
      } else {
        fail(cause.toString());
      }
    }

    private void failHandshake(String reason) {
      handshakeRefusal.complete(address + ": handshake failed: " + reason);
      fail("handshake failed: " + reason);
    }

    /** Reports in a task of its own, since a failed write calls this from inside the core. */
    void fail(String reason) {
      if (connections.containsKey(connectionId)) {
        eventLoop.execute(
            () -> {
              core.onDisconnected(connectionId, reason);
              requestPoll();
            });
      }
    }
  }
}
