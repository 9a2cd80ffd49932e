package io.freshpipe.server.network;

import io.freshpipe.protocol.MalformedDataException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads the hello of a connection on the peer port, and hands the connection to its owner. */
final class PeerListener extends FrameHandler {
  private static final int MAX_CONNECTIONS_PER_SHARD = 8192;
  private static final long HELLO_TIMEOUT_SECONDS = 10;

  private final List<NettyPeerTransport> transports;
  private final PeerDirectory directory;
  private final FileServer fileServer;
  private final Future<?> timeout;

  private PeerListener(
      Channel channel, List<NettyPeerTransport> transports, FileServer fileServer) {
    super(channel);
    this.transports = transports;
    this.fileServer = fileServer;
    directory = transports.getFirst().getDirectory();
    timeout =
        channel
            .eventLoop()
            .schedule(this::closeConnection, HELLO_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    ChannelFuture _ = channel.closeFuture().addListener(_ -> timeout.cancel(false));
    ConnectionLimiter.setAuthenticated(channel, channel.pipeline().get(SslHandler.class) == null);
  }

  /** Listens on the loop of the first of {@code transports}, which are those of all shards. */
  static Channel bindListener(
      InetSocketAddress address, List<NettyPeerTransport> transports, FileServer fileServer)
      throws IOException {
    NettyPeerTransport first = transports.getFirst();
    return Sockets.bindListener(
        first.getEventLoop(),
        address,
        Sockets.limitConnections(
            MAX_CONNECTIONS_PER_SHARD * transports.size(),
            channel -> {
              first.getDirectory().getSecurity().acceptPeerConnection(channel.pipeline());
              channel.pipeline().addLast(new PeerListener(channel, transports, fileServer));
            }));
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
    // The dialer sends nothing before the reply, so no bytes are buffered here.
    channel.pipeline().remove(this);
    // Any shard can take the frames, and passes them to those that need them.
    NettyPeerTransport transport = transports.get(hello.shardIndex() % transports.size());
    Sockets.moveChannel(
        channel,
        transport.getEventLoop(),
        () -> answerHello(hello, transport.getSession(hello.sender().id(), hello.shardIndex())));
  }

  private void answerHello(PeerHello hello, PeerSession session) {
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
