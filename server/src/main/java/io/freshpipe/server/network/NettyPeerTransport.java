package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.PeerTransport;
import io.freshpipe.core.base.runtime.ReplicationCallback;
import io.freshpipe.protocol.message.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A {@link PeerTransport} over TCP, on a shard's event loop. Each shard index has its own
 * connections.
 */
public final class NettyPeerTransport implements PeerTransport {
  static final int TICK_MILLIS = 100;

  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private final NodeLoop loop;
  private final PeerDirectory directory;
  private final Bootstrap bootstrap;
  private final int shardIndex;
  private final Map<SessionKey, PeerSession> sessions = new HashMap<>();
  private Function<byte[], Runnable> decoder = _ -> () -> {};

  private record SessionKey(int peerId, int shardIndex) {}

  /** Creates the transport of a node with one shard. */
  public NettyPeerTransport(NodeLoop loop, PeerDirectory directory) {
    this(loop, directory, 0);
  }

  NettyPeerTransport(NodeLoop loop, PeerDirectory directory, int shardIndex) {
    this.shardIndex = shardIndex;
    this.loop = loop;
    this.directory = directory;

    this.bootstrap =
        new Bootstrap()
            .group(loop.getEventLoop())
            .channel(Sockets.getSocketChannelClass())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(Sockets.createInitializer(_ -> {}));
    RetransmissionOptions.getSupportedOptions().forEach(bootstrap::option);
  }

  /** Starts receiving, and listens on the peer port of a node with one shard. */
  public Channel bindListener(
      InetSocketAddress address, Function<byte[], Runnable> frameDecoder, FileServer fileServer)
      throws IOException {
    startReceiving(frameDecoder);
    return PeerListener.bindListener(address, List.of(this), fileServer);
  }

  /**
   * Starts the maintenance of connections.
   *
   * @param frameDecoder returns the action that applies a frame. If it throws, the connection
   *     closes; if the action does, the node halts.
   */
  void startReceiving(Function<byte[], Runnable> frameDecoder) {
    loop.getEventLoop().execute(() -> decoder = frameDecoder);
    Future<?> _ =
        loop.getEventLoop()
            .scheduleWithFixedDelay(
                () -> loop.runGuarded(() -> sessions.values().forEach(PeerSession::onTick)),
                TICK_MILLIS,
                TICK_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  @Override
  public boolean isWritable(int nodeId) {
    return getSession(nodeId).isWritable();
  }

  @Override
  public boolean isRefusingConnections(int nodeId) {
    return getSession(nodeId).isRefused();
  }

  @Override
  public boolean isLosingPackets(int nodeId) {
    return getSession(nodeId).isLosingPackets();
  }

  @Override
  public void sendFrame(int nodeId, byte[] frame) {
    if (frame.length > PeerConnection.MAX_PEER_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "a frame of "
              + frame.length
              + " bytes exceeds the limit of "
              + PeerConnection.MAX_PEER_FRAME_BYTES);
    }
    if (nodeId == directory.getNodeId()) {
      loop.execute(() -> decoder.apply(frame).run());
    } else {
      getSession(nodeId).sendFrame(frame);
    }
  }

  @Override
  public void updateAddresses(List<NodeAddress> nodes) {
    nodes.forEach(directory::updateAddress);
  }

  @Override
  public boolean isSeedAddress(NodeAddress node) {
    return directory.isSeedAddress(node);
  }

  PeerDirectory getDirectory() {
    return directory;
  }

  void deliverFrame(byte[] frame) {
    loop.enqueueCallback((ReplicationCallback) decoder.apply(frame)::run);
  }

  /** Resolves a peer's address off the event loop, and runs one callback on it. */
  void resolveAddress(
      int nodeId,
      boolean prefersSeed,
      Consumer<InetSocketAddress> onSuccess,
      Consumer<Exception> onFailure) {
    Thread.startVirtualThread(
        () -> {
          InetSocketAddress address;
          try {
            address = directory.resolveAddress(nodeId, prefersSeed);
          } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException exception) {
            loop.execute(() -> onFailure.accept(exception));
            return;
          }
          loop.execute(() -> onSuccess.accept(address));
        });
  }

  ChannelFuture connectAddress(InetSocketAddress address) {
    return bootstrap.connect(address);
  }

  EventLoop getEventLoop() {
    return loop.getEventLoop();
  }

  /** A session of another shard index than this one only receives. */
  PeerSession getSession(int nodeId, int sessionShardIndex) {
    return sessions.computeIfAbsent(
        new SessionKey(nodeId, sessionShardIndex),
        key -> new PeerSession(key.peerId(), key.shardIndex(), this));
  }

  private PeerSession getSession(int nodeId) {
    return getSession(nodeId, shardIndex);
  }
}
