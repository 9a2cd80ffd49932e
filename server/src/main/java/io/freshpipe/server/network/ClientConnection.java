package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.metadata.report.EarlierClient;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.UnknownRequestException;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.server.security.NodeSecurity;
import io.freshpipe.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's connection. Its responses of one loop turn share a frame. While the client does not
 * read them, the node does not read its requests.
 */
final class ClientConnection extends FrameHandler {
  private static final int SHARED_PAYLOAD_BYTES = 256 << 10;
  private static final ThreadLocal<byte[]> SHARED_PAYLOADS =
      ThreadLocal.withInitial(() -> new byte[SHARED_PAYLOAD_BYTES]);
  static final int MAX_OUTSTANDING_REQUESTS = 65_536;
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 4 << 20);
  private static final long MAX_UNSENT_BYTES = 32 << 20;
  private static final int SMALL_ANSWER_BYTES = 16 << 10;
  private static final int TARGET_FRAME_BYTES = 256 << 10;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

  /** The memory limits that all connections of a listener share. */
  record SharedMemory(
      IncompleteFrames incompleteFrames,
      UnansweredRequests unansweredRequests,
      AtomicLong freeUnsentBytes) {}

  private final NodeLoop loop;
  private final IncompleteFrames incompleteFrames;
  private final UnansweredRequests.Account requestAccount;
  // The bytes that all connections together may have unsent. It may be negative.
  private final AtomicLong freeUnsentBytes;
  private final String clusterId;
  private final NodeSecurity security;
  private final RequestAuthorizer authorizer;
  private final Set<EarlierClient> earlierClients;
  private final BiConsumer<Request, Consumer<Response>> requestHandler;
  private final Runnable flushAction = this::flushResponses;
  private ByteWriter responses = new ByteWriter();
  private @Nullable String token;
  // Null until the handshake has succeeded.
  private @Nullable Principal principal;
  private int authenticatorVersion;
  private final ConnectionAuditLog auditLog = new ConnectionAuditLog();
  private boolean flushScheduled;
  private int outstandingCount;
  private int unsentFrameCount;
  private boolean hasExceededUnsentLimit;

  ClientConnection(
      Channel channel,
      NodeLoop loop,
      SharedMemory memory,
      String clusterId,
      NodeSecurity security,
      RequestAuthorizer authorizer,
      Set<EarlierClient> earlierClients,
      BiConsumer<Request, Consumer<Response>> requestHandler) {
    super(channel);
    this.loop = loop;
    incompleteFrames = memory.incompleteFrames();
    requestAccount = memory.unansweredRequests().openAccount();
    freeUnsentBytes = memory.freeUnsentBytes();
    this.clusterId = clusterId;
    this.security = security;
    this.authorizer = authorizer;
    this.earlierClients = earlierClients;
    this.requestHandler = requestHandler;
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    Future<?> authenticationTimer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIfUnauthenticated,
                HANDSHAKE_TIMEOUT_SECONDS,
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  authenticationTimer.cancel(false);
                  incompleteFrames.removeConnection(this);
                  requestAccount.closeAccount();
                });
    ConnectionLimiter.setAuthenticated(
        channel, security.authenticator().findPrincipal(null) != null);
  }

  @Override
  void onReadComplete(int bufferBytes, long missingBytes) {
    // ConnectionLimiter limits the others, which must not displace an authenticated connection.
    if (principal != null) {
      incompleteFrames.recordBuffer(this, bufferBytes, missingBytes, System.nanoTime());
    }
  }

  /**
   * Closes a connection whose handshake has not succeeded, or whose token was removed or expired.
   */
  private void closeIfUnauthenticated() {
    if (principal != null
        && (authenticatorVersion != security.authenticator().getVersion()
            || principal.hasExpired())) {
      principal = authenticateClient();
    }
    if (principal == null) {
      closeConnection();
    }
  }

  @Override
  int getMaxFrameBytes() {
    return principal != null ? WireCodec.MAX_FRAME_BYTES : MAX_HANDSHAKE_BYTES;
  }

  @Override
  void onFrame(byte[] payload) {
    readRequests(new ByteReader(payload));
  }

  /** Requests copy their bytes, so the connections of a loop can share one array. */
  @Override
  void readFrame(ByteBuf input, int payloadBytes) {
    if (payloadBytes > SHARED_PAYLOAD_BYTES) {
      super.readFrame(input, payloadBytes);
    } else {
      byte[] array = SHARED_PAYLOADS.get();
      input.readBytes(array, 0, payloadBytes);
      readRequests(new ByteReader(array, 0, payloadBytes));
    }
  }

  private void readRequests(ByteReader reader) {
    if (principal == null) {
      answerHandshake(reader);
      return;
    }
    closeIfUnauthenticated();
    QueuedRequests queuedRequests = new QueuedRequests(loop);
    while (reader.hasRemaining() && !isClosed()) {
      if (++outstandingCount > MAX_OUTSTANDING_REQUESTS) {
        // Refusing one write could let a later one of the same key overtake it.
        throw new MalformedDataException(
            "more than " + MAX_OUTSTANDING_REQUESTS + " requests are outstanding");
      }
      try {
        int startPosition = reader.getPosition();
        Request request = WireCodec.readRequest(reader);
        int byteCount = reader.getPosition() - startPosition + UnansweredRequests.OVERHEAD_BYTES;
        serveRequest(principal, request, byteCount, queuedRequests);
      } catch (UnknownRequestException exception) {
        refuseRequest(
            exception.getRequestId(),
            ErrorCode.INVALID_REQUEST,
            String.valueOf(exception.getMessage()));
      }
    }
  }

  private void serveRequest(
      Principal sender, Request request, int byteCount, QueuedRequests queuedRequests) {
    RequestAuthorizer.Refusal refusal = authorizer.authorizeRequest(sender, request);
    if (refusal == null || refusal.code() == ErrorCode.FORBIDDEN) {
      auditLog.logRequest(sender, channel.remoteAddress(), request, refusal != null);
    }
    if (refusal != null) {
      refuseRequest(request.requestId(), refusal.code(), refusal.reason());
      return;
    }
    ErrorCode error = requestAccount.findRefusal(request, byteCount);
    if (error != null) {
      refuseRequest(
          request.requestId(), error, "unanswered requests hold the node's memory for them");
      return;
    }
    requestAccount.addBytes(byteCount);
    Runnable submission = () -> submitRequest(request, byteCount);
    if (QueuedRequests.mustWait(request)) {
      queuedRequests.addRequest(request, submission);
    } else {
      loop.runCallback(submission);
    }
  }

  private void submitRequest(Request request, int byteCount) {
    if (hasExceededUnsentLimit) {
      requestAccount.addBytes(-byteCount);
      return;
    }
    requestHandler.accept(
        request,
        response -> {
          requestAccount.addBytes(-byteCount);
          addResponse(response);
        });
  }

  private void refuseRequest(long requestId, ErrorCode error, String reason) {
    addResponse(new Response.Failure(requestId, error, NodeAddress.NO_NODE, 0, reason));
  }

  private @Nullable Principal authenticateClient() {
    authenticatorVersion = security.authenticator().getVersion();
    return security.transport().hasNodeCertificate(channel)
        ? Principal.NODE
        : security.authenticator().findPrincipal(token);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  private void answerHandshake(ByteReader reader) {
    ByteWriter reply = new ByteWriter();
    int protocolVersion = Handshake.PROTOCOL_VERSION;
    boolean isEarlierRelease = false;
    String error;
    try {
      Handshake.Hello hello = Handshake.readHello(reader);
      token = hello.authToken();
      isEarlierRelease = hello.featureLevel() < FeatureLevels.FIFTH;
      protocolVersion = hello.getReplyVersion();
      error = hello.findVersionError();
    } catch (MalformedDataException exception) {
      error = String.valueOf(exception.getMessage());
    }
    principal = error == null ? authenticateClient() : null;
    if (principal == null) {
      Handshake.writeReply(
          protocolVersion,
          error != null ? error : security.authenticator().describeInvalidToken(token),
          reply);
      sendLastFrame(reply);
      return;
    }
    ConnectionLimiter.setAuthenticated(channel, true);
    if (isEarlierRelease) {
      EarlierClient client =
          new EarlierClient(principal.name(), String.valueOf(channel.remoteAddress()));
      earlierClients.add(client);
      var _ = channel.closeFuture().addListener(_ -> earlierClients.remove(client));
    }
    Handshake.writeAcceptance(protocolVersion, clusterId, reply);
    sendFrame(reply);
  }

  private void addResponse(Response response) {
    outstandingCount--;
    if (isClosed()) {
      return;
    }
    // With earlier responses, a large answer could exceed the limit of a frame.
    if (responses.getSize() > 0 && isLargeAnswer(response)) {
      sendResponses();
    }
    WireCodec.writeResponse(limitUnsentAnswers(response), responses);
    if (responses.getSize() >= TARGET_FRAME_BYTES) {
      sendResponses();
    } else if (!flushScheduled) {
      flushScheduled = true;
      loop.scheduleFlush(flushAction);
    }
  }

  private static boolean isLargeAnswer(Response response) {
    return switch (response) {
      case Response.Context answer -> answer.features().length >= TARGET_FRAME_BYTES;
      case Response.RejectedRecords answer ->
          answer.page().computeEntryBytes() >= TARGET_FRAME_BYTES;
      default -> false;
    };
  }

  /** Refuses answers, the large ones first, before they could close a connection that is in use. */
  private Response limitUnsentAnswers(Response response) {
    if (response instanceof Response.RejectedRecords
        && (!channel.isWritable() || freeUnsentBytes.get() < TARGET_FRAME_BYTES)
        && isLargeAnswer(response)) {
      // After this error, the client resends its query.
      return new Response.Failure(
          response.requestId(),
          ErrorCode.UNAVAILABLE,
          NodeAddress.NO_NODE,
          0,
          "earlier responses to this or other clients are not yet sent");
    }
    if (freeUnsentBytes.get() <= 0
        && response instanceof Response.Context
        && (isLargeAnswer(response) || unsentFrameCount > 0)) {
      return new Response.Failure(
          response.requestId(),
          ErrorCode.OVERLOADED,
          NodeAddress.NO_NODE,
          0,
          "other answers hold the node's memory for unsent responses");
    }
    long unsentBytes = channel.bytesBeforeWritable();
    if (!(response instanceof Response.Context answer)
        || unsentBytes
            <= (answer.features().length > SMALL_ANSWER_BYTES ? 0 : MAX_UNSENT_BYTES / 2)) {
      return response;
    }
    return new Response.Failure(
        answer.requestId(),
        ErrorCode.OVERLOADED,
        NodeAddress.NO_NODE,
        answer.metadataVersion(),
        "the connection has "
            + unsentBytes
            + " unsent bytes, and the answer "
            + answer.features().length);
  }

  private void flushResponses() {
    flushScheduled = false;
    if (responses.getSize() > 0 && !isClosed()) {
      sendResponses();
    }
  }

  private void sendCountedFrame(ByteWriter payload) {
    int byteCount = payload.getSize();
    unsentFrameCount++;
    freeUnsentBytes.addAndGet(-byteCount);
    channel
        .writeAndFlush(allocateFrame(byteCount).writeBytes(payload.getArray(), 0, byteCount))
        .addListener(
            write -> {
              unsentFrameCount--;
              freeUnsentBytes.addAndGet(byteCount);
              if (!write.isSuccess()) {
                closeConnection();
              }
            });
    // Routing tables and the refusals themselves cannot be refused.
    if (unsentFrameCount > 0 && freeUnsentBytes.get() < -MAX_UNSENT_BYTES) {
      LOGGER.warn(
          "Closing the connection with {}: unread responses exceed the node's memory for them",
          channel.remoteAddress());
      hasExceededUnsentLimit = true;
      closeConnection();
    }
  }

  private void sendResponses() {
    if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      LOGGER.warn(
          "Closing the connection with {}: it has not read {} bytes of responses",
          channel.remoteAddress(),
          MAX_UNSENT_BYTES);
      hasExceededUnsentLimit = true;
      closeConnection();
    } else {
      sendCountedFrame(responses);
    }
    responses = responses.getSize() > SMALL_ANSWER_BYTES ? new ByteWriter() : responses;
    responses.truncate(0);
  }
}
