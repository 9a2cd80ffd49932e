package io.freshpipe.server.http;

import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.server.network.ConnectionLimiter;
import io.freshpipe.server.network.PauseGuard;
import io.freshpipe.server.security.NodeSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Accepts HTTP/1.1 connections on a group of event loops, and serves a router's routes. */
final class HttpListener implements AutoCloseable {
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  private final ChannelGroup channels;
  private final int port;

  HttpListener(
      EventLoopGroup eventLoops,
      InetSocketAddress address,
      NodeSecurity security,
      HttpLimits limits,
      Router router,
      Executor workers,
      RequestMetrics metrics)
      throws IOException {
    OriginGuard originGuard =
        new OriginGuard(
            !address.isUnresolved() && address.getAddress().isLoopbackAddress(),
            address.getHostString());
    ConnectionHandler.SharedState shared =
        new ConnectionHandler.SharedState(
            router,
            originGuard,
            new AccessGuard(security.authenticator()),
            limits,
            workers,
            metrics,
            new ConnectionLimiter(limits.maxConnections()),
            limits.heapBudget().getAccount(HeapShare.HTTP_BODIES),
            new UnsentResponses(limits, limits.heapBudget().getAccount(HeapShare.HTTP_RESPONSES)));
    channels = new DefaultChannelGroup(eventLoops.next(), true);
    Channel listener =
        PauseGuard.bindListener(
            eventLoops,
            address,
            channel -> {
              channels.add(channel);
              security.transport().acceptPublicConnection(channel.pipeline());
              addHandlers(channel, shared);
            });
    this.port = ((InetSocketAddress) listener.localAddress()).getPort();
    channels.add(listener);
  }

  int getPort() {
    return port;
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  private static void addHandlers(Channel channel, ConnectionHandler.SharedState shared) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    ConnectionHandler handler = new ConnectionHandler(shared);
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpLimits.MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(
                0, 0, shared.limits().idleTimeout().toMillis(), TimeUnit.MILLISECONDS),
            new RequestDecoder(decoderConfig, handler::countDecodedLine),
            new HttpResponseEncoder(),
            handler);
  }
}
