package io.freshpipe.server.kafka;

import io.freshpipe.client.Limits;
import io.freshpipe.client.routing.SequenceQuorum;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.server.network.ConnectionLimiter;
import io.freshpipe.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests in order, on its event loop.
 *
 * <p>One operation runs at a time: a group of consecutive produce requests, or one other request.
 * After a write with an unknown outcome the connection closes and drops its queue, so no later
 * event can overtake the resent ones. When the producer closes, the requests that it has sent are
 * still written, since with {@code acks=0} it does not wait for them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel.
final class KafkaConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaConnection.class);
  private static final long PERMIT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_REGISTRATION_ATTEMPTS = 10;
  private static final long REGISTRATION_TIMEOUT_MILLIS = 500;

  private final Channel channel;
  private final String remoteHost;
  private final KafkaLimits limits;
  private final BytePermits bytePermits;
  private final FrameReader frameReader;
  private final SaslSession sasl;
  private final KafkaBackend backend;
  private final MetadataHandler metadataHandler;
  private final ProduceHandler produceHandler;
  private final Deque<QueuedRequest> queue = new ArrayDeque<>();
  private final ProducerWindow window = new ProducerWindow();
  private int heldBytes;
  private int unauthenticatedRequestCount;
  private boolean isOperationRunning;
  private boolean isRetryScheduled;
  private boolean isClosing;
  private boolean isJavaClient;
  private boolean isLibrdkafka;

  private record QueuedRequest(KafkaRequest request, int byteCount) {}

  KafkaConnection(
      Channel channel,
      KafkaBackend backend,
      KafkaAuthenticator authenticator,
      KafkaLimits limits,
      BytePermits bytePermits) {
    this.channel = channel;
    this.limits = limits;
    this.bytePermits = bytePermits;
    remoteHost =
        channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    frameReader = new FrameReader(bytePermits);
    sasl = new SaslSession(authenticator);
    this.backend = backend;
    metadataHandler = new MetadataHandler(backend);
    produceHandler = new ProduceHandler(backend, limits, channel.eventLoop(), remoteHost);
    reportAuthentication();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long periodMillis =
        Math.min(limits.requestTimeout().toMillis(), Limits.STALENESS_BUDGET.toMillis()) / 2;
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkTimeouts, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    frameReader.addChunk((ByteBuf) message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    processInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    processInput();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // This is also called inside a write, which must finish first.
    channel.eventLoop().execute(this::processInput);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      channel.close();
    } else if (cause.getCause() instanceof NotSslRecordException) {
      closeAfterError(
          new ProtocolViolationException(
              "it does not use TLS; set the producer's security.protocol to SASL_SSL"));
    } else if (cause.getCause() instanceof SSLException failure) {
      closeAfterError(new ProtocolViolationException("TLS failed: " + failure.getMessage()));
    } else {
      closeAfterError(cause);
    }
  }

  private void reportAuthentication() {
    ConnectionLimiter.setAuthenticated(channel, sasl.findRefusal() == null);
  }

  private void checkTimeouts() {
    // The token may have been removed.
    reportAuthentication();
    produceHandler.checkRunningWrite();
    if (frameReader.hasFrameOlderThan(limits.requestTimeout())) {
      closeAfterError(
          new ProtocolViolationException(
              "a request did not arrive within " + limits.requestTimeout().toMillis() + " ms"));
    }
  }

  private void processInput() {
    if (isClosing) {
      frameReader.discardInput();
      return;
    }
    try {
      readRequests();
      if (canStartOperation() && !awaitsRefill()) {
        startOperation();
      }
    } catch (RuntimeException e) {
      closeAfterError(e);
      return;
    }
    boolean needsInput = !frameReader.hasUnreadChunks() && !frameReader.isWaitingForPermits();
    if (channel.isActive()) {
      channel.config().setAutoRead(needsInput);
    } else if (needsInput) {
      frameReader.discardInput();
    }
    if (frameReader.isWaitingForPermits()) {
      scheduleRetry(PERMIT_RETRY_NANOS);
    }
  }

  private void scheduleRetry(long delayNanos) {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      channel
          .eventLoop()
          .schedule(
              () -> {
                isRetryScheduled = false;
                processInput();
              },
              delayNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Otherwise a window would stay divided between two writes, each of which waits for the other.
   */
  private boolean awaitsRefill() {
    long waitNanos = window.computeRefillWaitNanos(queue.size(), System.nanoTime());
    if (waitNanos > 0) {
      scheduleRetry(waitNanos);
    }
    return waitNanos > 0;
  }

  private void readRequests() {
    boolean isAuthenticated = sasl.findRefusal() == null;
    int maxQueuedCount = isAuthenticated ? KafkaLimits.MAX_QUEUED_REQUESTS_PER_CONNECTION : 1;
    int maxFrameBytes =
        isAuthenticated ? limits.maxRequestBytes() : KafkaLimits.MAX_UNAUTHENTICATED_REQUEST_BYTES;
    while (queue.size() < maxQueuedCount && heldBytes < KafkaLimits.TARGET_BYTES_PER_CONNECTION) {
      byte[] frame = frameReader.pollFrame(maxFrameBytes, isAuthenticated);
      if (frame == null) {
        return;
      }
      heldBytes += frameReader.getPermitCount();
      if (!isAuthenticated
          && ++unauthenticatedRequestCount > KafkaLimits.MAX_UNAUTHENTICATED_REQUESTS) {
        throw new ProtocolViolationException(
            "it did not authenticate within "
                + KafkaLimits.MAX_UNAUTHENTICATED_REQUESTS
                + " requests");
      }
      KafkaRequest request =
          sasl.expectsRawMessage()
              ? KafkaRequest.wrapSaslMessage(frame)
              : KafkaRequest.parseFrame(frame);
      backend.getMetrics().countRequest(request.header().apiKey());
      queue.add(new QueuedRequest(request, frameReader.getPermitCount()));
    }
  }

  private boolean canStartOperation() {
    return !isOperationRunning && !queue.isEmpty() && (channel.isWritable() || !channel.isActive());
  }

  private void startOperation() {
    KafkaRequest first = queue.element().request();
    CompletableFuture<Outcome> outcome;
    if (first.body() instanceof ProduceRequestData) {
      Principal producer = sasl.requirePrincipal();
      long delayNanos = producer.admitRequest();
      if (delayNanos > 0) {
        retryOperationAfter(delayNanos);
        return;
      }
      produceHandler.setProducer(producer);
      produceHandler.setUrgent(window.isLimiting());
      outcome =
          produceHandler.writeRequests(
              Objects.requireNonNullElse(first.header().clientId(), ""),
              queue.stream()
                  .map(QueuedRequest::request)
                  .map(KafkaRequest::body)
                  .takeWhile(ProduceRequestData.class::isInstance)
                  .limit(producer.rate() == null ? Long.MAX_VALUE : 1)
                  .map(ProduceRequestData.class::cast)
                  .toList());
    } else if (first.body() instanceof MetadataRequestData request) {
      sasl.requirePrincipal();
      outcome =
          metadataHandler
              .describeCluster(
                  request,
                  first.header().apiVersion(),
                  remoteHost + "/" + first.header().clientId(),
                  /* hasFixedLeaderId= */ isLibrdkafka)
              .thenApply(response -> new Outcome(List.of(response), false));
    } else if (first.body() instanceof InitProducerIdRequestData request) {
      sasl.requirePrincipal();
      outcome =
          createProducerId(request).thenApply(response -> new Outcome(List.of(response), false));
    } else {
      outcome = CompletableFuture.completedFuture(answerLocally(first));
    }
    isOperationRunning = true;
    if (sasl.findRefusal() != null && outcome.isDone()) {
      // The parsed request holds no permits, so it must be freed before another connection is read.
      outcome.whenComplete(this::finishOperation);
    } else {
      outcome.whenCompleteAsync(this::finishOperation, channel.eventLoop());
    }
  }

  private Outcome answerLocally(KafkaRequest request) {
    ApiMessage response =
        switch (request.body()) {
          case ApiVersionsRequestData versions -> {
            isJavaClient = versions.clientSoftwareName().equals("apache-kafka-java");
            isLibrdkafka =
                versions.clientSoftwareName().contains("rdkafka")
                    || versions.clientSoftwareName().startsWith("confluent-kafka");
            yield SupportedApis.describeVersions(request.header().apiVersion());
          }
          case SaslHandshakeRequestData handshake ->
              sasl.startHandshake(handshake, request.header().apiVersion());
          case SaslAuthenticateRequestData credentials -> {
            ApiMessage result = sasl.authenticateClient(credentials);
            reportAuthentication();
            yield result;
          }
          case FindCoordinatorRequestData search -> {
            sasl.requirePrincipal();
            yield UnsupportedRequests.refuseCoordinator(
                search,
                request.header().apiVersion(),
                isJavaClient,
                metadataHandler::describeLocalBroker);
          }
          case FetchRequestData fetch -> {
            sasl.requirePrincipal();
            yield UnsupportedRequests.refuseFetch(fetch);
          }
          default -> throw new IllegalStateException("no handler for " + request.header().apiKey());
        };
    if (response instanceof SaslAuthenticateResponseData result
        && result.errorCode() != Errors.NONE.code()) {
      LOGGER.warn("Refused the Kafka login from {}: {}", remoteHost, result.errorMessage());
      return new Outcome(List.of(response), true);
    }
    return new Outcome(List.of(response), false);
  }

  /**
   * Issues a random id. A failed registration only leaves its sequences' first positions unknown.
   */
  private CompletableFuture<InitProducerIdResponseData> createProducerId(
      InitProducerIdRequestData request) {
    InitProducerIdResponseData response = new InitProducerIdResponseData();
    if (request.transactionalId() != null) {
      return CompletableFuture.completedFuture(
          response.setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code()));
    }
    return registerProducerId(MAX_REGISTRATION_ATTEMPTS).thenApply(response::setProducerId);
  }

  /** An id selects the nodes that hold its sequences, and its batches need a quorum of them. */
  private CompletableFuture<Long> registerProducerId(int attemptCount) {
    long producerId = ThreadLocalRandom.current().nextLong(1L << 53);
    return backend
        .advanceSequence(ProducerSequence.createRegistration(producerId), 0)
        .thenApply(SequenceQuorum.Result::hasQuorum)
        .completeOnTimeout(false, REGISTRATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .thenCompose(
            hasQuorum ->
                (hasQuorum || attemptCount == 1)
                    ? CompletableFuture.completedFuture(producerId)
                    : registerProducerId(attemptCount - 1));
  }

  /** Like a broker's quota, the token's rate delays a request. It does not refuse one. */
  private void retryOperationAfter(long delayNanos) {
    isOperationRunning = true;
    channel
        .eventLoop()
        .schedule(
            () -> {
              isOperationRunning = false;
              processInput();
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }

  private void finishOperation(@Nullable Outcome outcome, @Nullable Throwable failure) {
    isOperationRunning = false;
    if (isClosing) {
      return;
    }
    if (outcome == null) {
      closeAfterError(
          Objects.requireNonNull(
              failure instanceof CompletionException ? failure.getCause() : failure));
      return;
    }
    window.recordUnansweredRequests(queue.size(), heldBytes, System.nanoTime());
    try {
      outcome.responses().forEach(this::answerOldestRequest);
    } catch (RuntimeException e) {
      closeAfterError(e);
      return;
    }
    channel.flush();
    if (outcome.closesConnection()) {
      closeConnection();
    } else {
      processInput();
    }
  }

  private void answerOldestRequest(ApiMessage response) {
    QueuedRequest queued = queue.remove();
    heldBytes -= queued.byteCount();
    bytePermits.release(queued.byteCount());
    boolean expectsResponse =
        !(queued.request().body() instanceof ProduceRequestData produce && produce.acks() == 0);
    if (expectsResponse && channel.isActive()) {
      channel.write(queued.request().encodeResponse(response));
    }
  }

  private void closeAfterError(Throwable cause) {
    if (cause instanceof ProtocolViolationException) {
      LOGGER.warn("Closed the Kafka connection from {}: {}", remoteHost, cause.getMessage());
    } else {
      LOGGER.error("Closed the Kafka connection from {}", remoteHost, cause);
    }
    closeConnection();
  }

  private void closeConnection() {
    isClosing = true;
    queue.clear();
    bytePermits.release(heldBytes);
    heldBytes = 0;
    frameReader.discardInput();
    channel.close();
  }
}
