package io.freshpipe.bench.run;

import io.freshpipe.client.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Posts to the nodes in turn, as a load balancer does. It opens a connection whenever none is idle,
 * so the load stays open-loop. Thread-safe; futures complete on its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class HttpConnections implements AutoCloseable {
  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  // Further requests queue, and that time counts in their latency.
  private static final int MAX_CONNECTIONS_PER_NODE = 128;

  private final EventLoop eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
  private final List<NodePool> nodes;
  private int requestCount;

  HttpConnections(List<String> nodeUrls, Credentials credentials) {
    SslContext sslContext = credentials.createSslContext(null);
    nodes =
        nodeUrls.stream()
            .map(url -> new NodePool(URI.create(url), credentials, sslContext))
            .toList();
  }

  /** Returns the reply's results. If the request fails, each has only an {@code error}. */
  CompletableFuture<List<JsonNode>> postJson(
      String path, byte[] body, Duration timeout, int resultCount) {
    return postJson(path, body, timeout).thenApply(reply -> listResults(reply, resultCount));
  }

  /** Returns the reply. If the request fails, it has only an {@code error}. */
  CompletableFuture<JsonNode> postJson(String path, byte[] body, Duration timeout) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          Future<?> timer =
              eventLoop.schedule(
                  () ->
                      response.completeExceptionally(
                          new TimeoutException("no response within " + timeout)),
                  timeout.toNanos(),
                  TimeUnit.NANOSECONDS);
          response.whenComplete((_, _) -> timer.cancel(false));
          nodes.get(Math.floorMod(requestCount++, nodes.size())).sendRequest(path, body, response);
        });
    return response
        .thenApply(bytes -> JsonMapper.shared().readTree(bytes))
        .exceptionally(
            error -> JsonMapper.shared().createObjectNode().put("error", error.toString()));
  }

  static List<JsonNode> listResults(JsonNode reply, int resultCount) {
    return reply.has("results")
        ? reply.path("results").valueStream().toList()
        : Collections.nCopies(resultCount, reply);
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private final class NodePool extends AbstractChannelPoolHandler {
    private final URI uri;
    private final @Nullable String authorization;
    private final SslContext sslContext;
    private final SimpleChannelPool pool;

    NodePool(URI uri, Credentials credentials, SslContext sslContext) {
      this.uri = uri;
      this.sslContext = sslContext;
      authorization = credentials.createAuthorization(uri);
      Bootstrap bootstrap = new Bootstrap().group(eventLoop).channel(NioSocketChannel.class);
      pool =
          new FixedChannelPool(
              bootstrap.remoteAddress(uri.getHost(), uri.getPort()),
              this,
              MAX_CONNECTIONS_PER_NODE);
    }

    @Override
    public void channelCreated(Channel channel) {
      if (uri.getScheme().equals("https")) {
        channel
            .pipeline()
            .addLast(sslContext.newHandler(channel.alloc(), uri.getHost(), uri.getPort()));
      }
      channel
          .pipeline()
          .addLast(
              new HttpClientCodec(),
              new HttpObjectAggregator(MAX_RESPONSE_BYTES),
              new ResponseHandler(pool));
    }

    void sendRequest(String path, byte[] body, CompletableFuture<byte[]> response) {
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body));
      request
          .headers()
          .set(HttpHeaderNames.HOST, uri.getAuthority())
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
      if (authorization != null) {
        request.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
      }
      Future<Channel> acquisition = pool.acquire();
      acquisition.addListener(
          _ -> {
            if (!acquisition.isSuccess()) {
              response.completeExceptionally(acquisition.cause());
              return;
            }
            Channel channel = acquisition.getNow();
            if (response.isDone()) {
              eventLoop.execute(() -> pool.release(channel));
              return;
            }
            channel.pipeline().get(ResponseHandler.class).response = response;
            channel.writeAndFlush(request);
          });
    }
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final SimpleChannelPool pool;
    private CompletableFuture<byte[]> response = new CompletableFuture<>();

    ResponseHandler(SimpleChannelPool pool) {
      this.pool = pool;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
      response.complete(ByteBufUtil.getBytes(message.content()));
      pool.release(context.channel());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      response.completeExceptionally(new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      response.completeExceptionally(cause);
      context.close();
    }
  }
}
