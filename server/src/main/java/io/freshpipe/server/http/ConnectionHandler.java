package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeException;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.server.json.Json;
import io.freshpipe.server.network.ConnectionLimiter;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time, on the connection's event loop.
 *
 * <p>A pipelined request starts after the previous response is written, so both the effects and the
 * responses are in request order. The socket is not read while a request waits, which bounds the
 * backlog at one read.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class ConnectionHandler extends ChannelInboundHandlerAdapter {
  /** What all connections of a server share. */
  record SharedState(
      Router router,
      OriginGuard originGuard,
      AccessGuard accessGuard,
      HttpLimits limits,
      Executor workers,
      RequestMetrics metrics,
      ConnectionLimiter connections,
      HeapBudget.Account bufferedBytes,
      UnsentResponses unsentResponses) {}

  private enum State {
    IDLE,
    RECEIVING,
    SERVING,
    CLOSING
  }

  private record Exchange(
      HttpRequest request, Router.Match match, RequestBody body, long startNanos) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);
  private static final long LINGER_SECONDS = 2;
  private static final int MAX_HEADER_LINES = 256;

  private final SharedState shared;
  private final ArrayDeque<HttpObject> backlog = new ArrayDeque<>();
  private State state = State.IDLE;
  private @Nullable Exchange exchange;
  private @Nullable Future<?> requestTimer;
  private boolean isInputClosed;
  private long lastReadNanos;
  // Whether some request has had a valid token, or none is needed.
  private boolean isAuthenticated;
  private int unansweredLineCount;

  ConnectionHandler(SharedState shared) {
    this.shared = shared;
    isAuthenticated = shared.accessGuard().isAuthenticated(null);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    int maxConnections = shared.limits().maxConnections();
    if (!shared.connections().admitConnection(context.channel())) {
      refuseAndClose(
          context,
          ApiException.unavailable(
              "the node has its limit of "
                  + maxConnections
                  + " HTTP connections, and all have a request in progress"));
    }
    ConnectionLimiter.setAuthenticated(context.channel(), isAuthenticated);
    shared.connections().recordActivity(context.channel(), false);
  }

  /**
   * Limits the lines of one request, or before authentication of all unanswered ones. A decoded
   * line takes 30 times its minimum size.
   */
  void countDecodedLine() {
    if (++unansweredLineCount > MAX_HEADER_LINES) {
      throw new ApiException(
          HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
          (isAuthenticated ? "a request" : "before authentication, unanswered requests")
              + " may have at most "
              + MAX_HEADER_LINES
              + " header lines");
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInput();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.CLOSING) {
      ReferenceCountUtil.release(message);
      return;
    }
    lastReadNanos = System.nanoTime();
    if (isAuthenticated && message instanceof LastHttpContent) {
      unansweredLineCount = 0;
    }
    backlog.add((HttpObject) message);
    processBacklog(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    startRequestTimer(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    } else if (event instanceof ChannelInputShutdownEvent) {
      isInputClosed = true;
      processBacklog(context);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && !(cause.getCause() instanceof SSLException)) {
      LOGGER.warn("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  private void processBacklog(ChannelHandlerContext context) {
    while (state != State.SERVING && !backlog.isEmpty()) {
      HttpObject message = backlog.remove();
      try {
        processMessage(context, message);
      } catch (ApiException e) {
        refuseAndClose(context, e);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    shared.connections().recordActivity(context.channel(), state == State.SERVING);
    // The epoll transport fails if reading is resumed after the peer has closed its output.
    if (!isInputClosed) {
      context.channel().config().setAutoRead(backlog.isEmpty());
    } else if (state != State.SERVING) {
      context.close();
    }
  }

  private void processMessage(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      throw describeDecodingFailure(message.decoderResult().cause());
    }
    if (message instanceof HttpRequest request) {
      startExchange(context, request);
    }
    if (message instanceof HttpContent content) {
      Exchange current = Objects.requireNonNull(exchange);
      current.body().appendContent(content.content());
      if (content instanceof LastHttpContent) {
        serveRequest(context, current);
      }
    }
  }

  private void startExchange(ChannelHandlerContext context, HttpRequest request) {
    if (!isAuthenticated && shared.accessGuard().isAuthenticated(request)) {
      isAuthenticated = true;
      ConnectionLimiter.setAuthenticated(context.channel(), true);
    }
    RequestHeads.normalizeRequest(request);
    shared.originGuard().checkHeaders(request.headers());
    Router.Match match = shared.router().matchRequest(request.method(), request.uri());
    Caller _ =
        shared.accessGuard().authorizeRequest(request, match, context.channel().remoteAddress());
    RequestBody body = new RequestBody(request, shared.limits(), shared.bufferedBytes());
    exchange = new Exchange(request, match, body, System.nanoTime());
    state = State.RECEIVING;
    if (HttpUtil.is100ContinueExpected(request)) {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void serveRequest(ChannelHandlerContext context, Exchange current) {
    // The token may have been removed while the body arrived.
    AccessGuard guard = shared.accessGuard();
    Object address = context.channel().remoteAddress();
    Caller caller = guard.authorizeRequest(current.request(), current.match(), address);
    cancelRequestTimer();
    state = State.SERVING;
    exchange = null;
    Executor executor = current.body().isExpensive() ? shared.workers() : context.executor();
    long receivedNanos = lastReadNanos;
    Supplier<ApiRequest> decoder =
        () ->
            new ApiRequest(
                current.match().parameters(),
                current.body().decodeBytes(),
                executor,
                receivedNanos,
                caller,
                current.request().headers().get(ApiRequest.CLIENT_ID_HEADER),
                Json.MAPPER);
    CompletableFuture.completedFuture(current.match())
        .thenComposeAsync(
            match ->
                guard.runRequest(current.request(), match, address, caller.principal(), decoder),
            executor)
        .exceptionally(ConnectionHandler::describeHandlerFailure)
        .thenAcceptAsync(
            response -> finishExchange(context, current, response), context.executor());
  }

  private void finishExchange(ChannelHandlerContext context, Exchange current, ApiResponse result) {
    current.body().releaseBytes();
    ApiResponse response = shared.unsentResponses().admitResponse(result, System.nanoTime());
    shared
        .metrics()
        .recordRequest(
            current.match().template(),
            response.status().code(),
            System.nanoTime() - current.startNanos());
    HttpRequest request = current.request();
    boolean isKeepAlive = HttpUtil.isKeepAlive(request);
    FullHttpResponse encoded = encodeResponse(response, !request.method().equals(HttpMethod.HEAD));
    HttpUtil.setKeepAlive(encoded.headers(), request.protocolVersion(), isKeepAlive);
    boolean isLarge = response.body().length > RequestBody.SMALL_BODY_BYTES;
    if (isLarge) {
      shared.unsentResponses().addResponse(context.channel(), response, System.nanoTime());
    }
    ChannelFuture pendingWrite = context.writeAndFlush(encoded);
    if (isLarge || !pendingWrite.isDone()) {
      if (!isLarge) {
        shared.unsentResponses().addResponse(context.channel(), response, System.nanoTime());
      }
      pendingWrite.addListener(_ -> shared.unsentResponses().removeResponse(context.channel()));
    }
    pendingWrite.addListener(
        write -> {
          if (write.isSuccess() && isKeepAlive && state == State.SERVING) {
            state = State.IDLE;
            unansweredLineCount = backlog.isEmpty() ? 0 : unansweredLineCount;
            processBacklog(context);
            startRequestTimer(context);
          } else {
            context.close();
          }
        });
  }

  /**
   * Answers a request whose body will not be read. Closing a socket with unread input resets it,
   * which could destroy the response, so input is discarded for {@link #LINGER_SECONDS} first.
   */
  private void refuseAndClose(ChannelHandlerContext context, ApiException cause) {
    discardInput();
    FullHttpResponse response = encodeResponse(cause.toResponse(), true);
    shared.metrics().recordRequest(Router.UNMATCHED, response.status().code(), 0);
    HttpUtil.setKeepAlive(response, false);
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    context
        .writeAndFlush(response)
        .addListener(_ -> ((DuplexChannel) context.channel()).shutdownOutput());
    context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
  }

  private void discardInput() {
    state = State.CLOSING;
    cancelRequestTimer();
    if (exchange != null) {
      exchange.body().releaseBytes();
      exchange = null;
    }
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
  }

  /** Times only a body that did not arrive with its headers. */
  private void startRequestTimer(ChannelHandlerContext context) {
    if (state != State.RECEIVING || requestTimer != null) {
      return;
    }
    long timeoutMillis = shared.limits().requestTimeout().toMillis();
    Runnable expireRequest =
        () ->
            refuseAndClose(
                context,
                new ApiException(
                    HttpResponseStatus.REQUEST_TIMEOUT,
                    "the request body did not arrive within " + timeoutMillis + " ms"));
    requestTimer = context.executor().schedule(expireRequest, timeoutMillis, TimeUnit.MILLISECONDS);
  }

  private void cancelRequestTimer() {
    if (requestTimer != null) {
      requestTimer.cancel(false);
      requestTimer = null;
    }
  }

  private static FullHttpResponse encodeResponse(ApiResponse response, boolean hasBody) {
    FullHttpResponse encoded =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            response.status(),
            hasBody ? Unpooled.wrappedBuffer(response.body()) : Unpooled.EMPTY_BUFFER);
    encoded
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff");
    response.headers().forEach(encoded.headers()::set);
    return encoded;
  }

  private static ApiException describeDecodingFailure(Throwable cause) {
    return switch (cause) {
      case ApiException refusal -> refusal;
      case TooLongHttpLineException _ ->
          new ApiException(
              HttpResponseStatus.REQUEST_URI_TOO_LONG,
              "the request line exceeds " + HttpLimits.MAX_REQUEST_LINE_BYTES + " bytes");
      case TooLongHttpHeaderException _ ->
          new ApiException(
              HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
              "the request headers exceed " + HttpLimits.MAX_HEADER_BYTES + " bytes");
      default ->
          ApiException.badRequest(
              "the request is not valid HTTP/1.1: "
                  + Json.abbreviateText(String.valueOf(cause.getMessage())));
    };
  }

  static ApiResponse describeHandlerFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ApiException refusal) {
      return refusal.toResponse();
    }
    if (cause instanceof FreshpipeException) {
      // The gateway's client has no routing table, or a shutdown has closed it.
      return ApiException.unavailable(String.valueOf(cause.getMessage())).toResponse();
    }
    LOGGER.error("An HTTP handler failed", cause);
    return ApiResponse.createError(
        HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal error; see the node's log");
  }
}
