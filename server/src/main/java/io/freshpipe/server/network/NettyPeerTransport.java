package io.freshpipe.server.network;

import io.freshpipe.core.runtime.PeerTransport;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A {@link PeerTransport} over TCP, on the node's event loop. */
public final class NettyPeerTransport implements PeerTransport {
  static final int TICK_MILLIS = 100;
  private static final int MAX_CONNECTION_COUNT = 8192;
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final long HELLO_TIMEOUT_SECONDS = 10;

  private final NodeLoop loop;
  private final PeerDirectory directory;
  private final Bootstrap bootstrap;
  private final Map<Integer, PeerSession> sessions = new HashMap<>();
  private Function<byte[], Runnable> decoder = _ -> () -> {};

  public NettyPeerTransport(NodeLoop loop, PeerDirectory directory) {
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

  /**
   * Listens on the peer port.
   *
   * @param frameDecoder returns the action that applies a frame. If it throws, the connection
   *     closes; if the action does, the node halts.
   */
  public Channel bindListener(
      InetSocketAddress address, Function<byte[], Runnable> frameDecoder, FileServer fileServer)
      throws IOException {
    loop.getEventLoop().execute(() -> decoder = frameDecoder);
    Channel listener =
        Sockets.bindListener(
            loop.getEventLoop(),
            address,
            Sockets.limitConnections(
                MAX_CONNECTION_COUNT,
                channel -> {
                  directory.getSecurity().acceptPeerConnection(channel.pipeline());
                  channel.pipeline().addLast(new HelloHandler(channel, fileServer));
                }));
    Future<?> _ =
        loop.getEventLoop()
            .scheduleWithFixedDelay(
                () -> loop.runGuarded(() -> sessions.values().forEach(PeerSession::onTick)),
                TICK_MILLIS,
                TICK_MILLIS,
                TimeUnit.MILLISECONDS);
    return listener;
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
    loop.enqueueCallback(decoder.apply(frame));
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

  private PeerSession getSession(int nodeId) {
    return sessions.computeIfAbsent(nodeId, id -> new PeerSession(id, this));
  }

  /** Reads the hello of an accepted connection, and hands the connection to its owner. */
  private final class HelloHandler extends FrameHandler {
    private final FileServer fileServer;
    private final Future<?> timeout;

    HelloHandler(Channel channel, FileServer fileServer) {
      super(channel);
      this.fileServer = fileServer;
      this.timeout =
          channel
              .eventLoop()
              .schedule(this::closeConnection, HELLO_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      ChannelFuture _ = channel.closeFuture().addListener(_ -> timeout.cancel(false));
      ConnectionLimiter.setAuthenticated(channel, channel.pipeline().get(SslHandler.class) == null);
    }

    @Override
    int getMaxFrameBytes() {
      return MAX_HANDSHAKE_BYTES;
    }

    @Override
    void onFrame(byte[] payload) {
      PeerHello hello;
      try {
        hello = directory.acceptHello(channel, payload);
      } catch (MalformedDataException exception) {
        sendLastFrame(PeerHello.encodeReply(String.valueOf(exception.getMessage())));
        return;
      }
      PeerSession session = getSession(hello.sender().id());
      String refusal = directory.findRefusal(hello.sender().id(), hello.identity());
      if (refusal == null) {
        refusal = session.findDuplicateRefusal(hello.identity());
      }
      if (refusal == null && !hello.fileTransfer() && session.needsProbe(hello)) {
        refusal = session.probeLastProcess(hello.identity());
      }
      if (refusal != null) {
        session.reportFailure(
            "refused the process at " + hello.sender().peerAddress() + ": " + refusal);
        sendLastFrame(directory.createRefusal(hello, refusal).encodeReply());
        return;
      }
      if (!hello.fileTransfer() || !session.isNewProcess(hello.identity())) {
        directory.updateAddress(hello.sender());
      }
      timeout.cancel(false);
      ConnectionLimiter.setAuthenticated(channel, true);
      // The dialer sends nothing before the reply, so no bytes are buffered here.
      channel.pipeline().remove(this);
      if (hello.fileTransfer()) {
        fileServer.acceptConnection(channel, hello.sender().id(), directory.createAcceptance());
        return;
      }

      PeerConnection connection = new PeerConnection(channel, session, true, hello.connectMillis());
      connection.setIdentity(hello.identity());
      channel.pipeline().addLast(connection);
      connection.sendFrame(directory.createAcceptance().encodeReply());
      session.acceptConnection(connection);
    }
  }
}
