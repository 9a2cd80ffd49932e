package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static io.freshpipe.client.routing.Scheduler.SECOND;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.WireCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one address, opened on demand, with its unanswered requests. Every request gets
 * exactly one response: the node's, or a local {@code UNAVAILABLE}. A handler never runs inside
 * {@link #send}.
 */
final class Endpoint {
  /** The penalty of an endpoint whose last connection failed. It exceeds every usable bound. */
  private static final long FAILED_PENALTY_NANOS = 3600 * SECOND;

  private static final long SUSPECT_TIMEOUT_NANOS = 250 * MILLISECOND;
  private static final long PING_DELAY_NANOS = SECOND;
  private static final long RESPONSE_TIMEOUT_NANOS = 3 * SECOND;
  private static final long MAX_REQUEST_AGE_NANOS = 15 * SECOND;
  private static final long MAX_IDLE_TIME_NANOS = 300 * SECOND;
  private static final long MIN_RECONNECT_DELAY_NANOS = 20 * MILLISECOND;
  private static final long MAX_RECONNECT_DELAY_NANOS = 250 * MILLISECOND;
  private static final int TARGET_FRAME_BYTES = 1 << 20;
  private static final long NO_CONNECTION = 0;
  private static final long LOAD_LIFETIME_NANOS = SECOND;
  private static final int IDLE_LOAD_PERCENT = 50;
  private static final int SATURATED_LOAD_PERCENT = 90;
  // The range of the upload time that timeouts allow: from 64 kB/s down to 1 kB/s.
  private static final long MIN_UPLOAD_NANOS_PER_BYTE = SECOND / 64_000;
  private static final long MAX_UPLOAD_NANOS_PER_BYTE = SECOND / 1000;

  // Set by the pool.
  boolean isFlushRequested;

  private final ConnectionPool pool;
  private final Scheduler scheduler;
  private final String address;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private final List<byte[]> unsentFrames = new ArrayList<>();
  private final ByteWriter openFrame = new ByteWriter();
  private final List<Request> unsentLocalRequests = new ArrayList<>();
  private @Nullable BiConsumer<Request, Consumer<Response>> localHandler;
  private long nextRequestId = 1;
  private long connectionId = NO_CONNECTION;
  private boolean isConnected;
  private boolean isPinging;
  private long unansweredSince;
  private @Nullable String failure;
  private long reconnectDelay;
  private long reconnectAt;
  private long lastSilentAt;
  private long pendingBytes;
  private long answeredBytes;
  // The most bytes that were answered between two recent liveness checks.
  private long peakAnsweredBytes;
  private long pingOverdueAt;
  private long failingSince;
  private int loadPercent;
  private long loadExpiresAt;
  private long uploadNanosPerByte = MIN_UPLOAD_NANOS_PER_BYTE;

  private record PendingRequest(long sentAt, int byteCount, Consumer<Response> handler) {}

  Endpoint(ConnectionPool pool, Scheduler scheduler, String address) {
    this.pool = pool;
    this.scheduler = scheduler;
    this.address = address;
  }

  /** Describes a response that is not the expected kind. */
  static String describeFailure(Response response) {
    return response instanceof Response.Failure failure
        ? failure.message()
        : "unexpected response " + response.getClass().getSimpleName();
  }

  /** Replaces the connection with calls to a node in this process. */
  void setLocalHandler(BiConsumer<Request, Consumer<Response>> handler) {
    localHandler = handler;
  }

  String getAddress() {
    return address;
  }

  boolean isConnected() {
    return isConnected;
  }

  /** Returns whether the last connection failed, and no other has opened since. */
  boolean hasFailed() {
    return failure != null;
  }

  /** Returns the load in the node's last answer to a read, or 0 if that is old or has none. */
  int getLoadPercent(long now) {
    // An overloaded node's answers are late.
    boolean isAwaited = !pendingRequests.isEmpty() && unansweredSince < loadExpiresAt;
    return now < loadExpiresAt || isAwaited ? loadPercent : 0;
  }

  /** Returns whether an answer is expected. A saturated node may be silent for longer. */
  boolean isResponsive(long now) {
    long penalty = assessPenalty(now);
    return penalty == 0 || (penalty < RESPONSE_TIMEOUT_NANOS && isSaturated(now));
  }

  /** Returns how much load the node can add before it is saturated. */
  int getSparePercent(long now) {
    return Math.max(0, SATURATED_LOAD_PERCENT - getLoadPercent(now));
  }

  boolean isIdle(long now) {
    return getLoadPercent(now) < IDLE_LOAD_PERCENT;
  }

  /** Returns whether a further request would delay the node's others. */
  boolean isSaturated(long now) {
    return getLoadPercent(now) >= SATURATED_LOAD_PERCENT;
  }

  /** Returns how long requests have waited with no response, or 0 if none waits. */
  long getUnansweredNanos() {
    return pendingRequests.isEmpty() ? 0 : scheduler.getNow() - unansweredSince;
  }

  /** Returns the age of the oldest unanswered request, or 0. */
  long getOldestRequestNanos(long now) {
    return pendingRequests.isEmpty()
        ? 0
        : now - pendingRequests.values().iterator().next().sentAt();
  }

  /** Queues the request that {@code requestFactory} creates for a new id, until the next flush. */
  void send(LongFunction<Request> requestFactory, Consumer<Response> handler) {
    long now = scheduler.getNow();
    if (pendingRequests.isEmpty()) {
      unansweredSince = now;
    }
    long requestId = nextRequestId++;
    if (localHandler != null) {
      unsentLocalRequests.add(requestFactory.apply(requestId));
      pendingRequests.put(requestId, new PendingRequest(now, 0, handler));
      pool.requestFlush(this);
      return;
    }
    int startSize = openFrame.getSize();
    WireCodec.writeRequest(requestFactory.apply(requestId), openFrame);
    int byteCount = openFrame.getSize() - startSize;
    pendingBytes += byteCount;
    pendingRequests.put(requestId, new PendingRequest(now, byteCount, handler));
    if (openFrame.getSize() >= TARGET_FRAME_BYTES) {
      sealFrame();
    }
    pool.requestFlush(this);
  }

  /** Returns 0 for a healthy endpoint. Starts a background reconnect for a failed one. */
  long assessPenalty(long now) {
    if (failure != null) {
      if (connectionId == NO_CONNECTION && now >= reconnectAt) {
        sendPing();
      }
      return FAILED_PENALTY_NANOS;
    }
    return !pendingRequests.isEmpty() && now - unansweredSince > SUSPECT_TIMEOUT_NANOS
        ? now - unansweredSince
        : 0;
  }

  /**
   * Returns how long the node has been unreachable, or -1 if it may only be slow. A ping tells them
   * apart, which this method sends after {@code SUSPECT_TIMEOUT_NANOS} of silence.
   *
   * @param comparedAt the send time of a request that another node has answered. A pause of this
   *     process after that time makes no ping overdue.
   */
  long measureUnreachableNanos(long comparedAt) {
    if (!isConnected) {
      return failure == null ? getUnansweredNanos() : scheduler.getNow() - failingSince;
    }
    if (getUnansweredNanos() <= SUSPECT_TIMEOUT_NANOS) {
      return -1;
    }
    sendPing();
    return comparedAt >= pingOverdueAt ? getUnansweredNanos() : -1;
  }

  void flush() {
    if (pendingRequests.isEmpty()) {
      return;
    }
    if (pool.isBlocked(address)) {
      disconnect("the node is revoked, or blocked by a network fault drill");
    } else if (localHandler != null) {
      isConnected = true;
      failure = null;
      for (Request request : unsentLocalRequests) {
        localHandler.accept(request, this::onLocalResponse);
      }
      unsentLocalRequests.clear();
    } else if (isConnected) {
      sealFrame();
      unsentFrames.forEach(frame -> pool.sendFrame(connectionId, frame));
      unsentFrames.clear();
    } else if (connectionId == NO_CONNECTION) {
      if (failure != null && scheduler.getNow() < reconnectAt) {
        failAllRequests(failure);
      } else {
        connectionId = pool.openConnection(this);
      }
    }
  }

  void onConnected() {
    isConnected = true;
    failure = null;
    unansweredSince = scheduler.getNow();
    pool.requestFlush(this);
  }

  void onFrame(byte[] payload) {
    if (pool.isBlocked(address)) {
      disconnect("the node is revoked, or blocked by a network fault drill");
      return;
    }
    unansweredSince = scheduler.getNow();
    reconnectDelay = 0;
    List<Response> responses = new ArrayList<>();
    try {
      for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
        responses.add(WireCodec.readResponse(reader));
      }
    } catch (MalformedDataException e) {
      disconnect("malformed response: " + e.getMessage());
      return;
    }
    responses.forEach(this::completeRequest);
  }

  /** As on a connection, a handler's exception fails the other requests, but not the node. */
  private void onLocalResponse(Response response) {
    unansweredSince = scheduler.getNow();
    try {
      completeRequest(response);
    } catch (RuntimeException e) {
      disconnect(e.toString());
    }
  }

  private void recordLoad(int percent) {
    if (percent != Response.UNKNOWN_LOAD) {
      loadPercent = percent;
      loadExpiresAt = unansweredSince + LOAD_LIFETIME_NANOS;
    }
  }

  private void completeRequest(Response response) {
    if (response instanceof Response.Context answer) {
      recordLoad(answer.loadPercent());
    } else if (response instanceof Response.Failure refusal) {
      recordLoad(refusal.loadPercent());
    }
    PendingRequest request = pendingRequests.remove(response.requestId());
    if (request != null) {
      pendingBytes -= request.byteCount();
      answeredBytes += request.byteCount();
      request.handler().accept(response);
    }
  }

  void disconnect(String reason) {
    closeConnection();
    if (failure == null) {
      failingSince = scheduler.getNow() - getUnansweredNanos();
    }
    failure = address + ": " + reason;
    reconnectDelay =
        Math.min(
            MAX_RECONNECT_DELAY_NANOS, Math.max(MIN_RECONNECT_DELAY_NANOS, reconnectDelay * 2));
    reconnectAt = scheduler.getNow() + reconnectDelay;
    failAllRequests(failure);
  }

  /** Tells a slow request from a dead connection by a ping, and closes an idle connection. */
  void checkLiveness(long now) {
    peakAnsweredBytes = Math.max(answeredBytes, peakAnsweredBytes / 2);
    answeredBytes = 0;
    long unansweredNanos = now - unansweredSince;
    if (!pendingRequests.isEmpty() && unansweredNanos > PING_DELAY_NANOS) {
      lastSilentAt = now;
    } else if (now - lastSilentAt > MAX_REQUEST_AGE_NANOS) {
      uploadNanosPerByte = MIN_UPLOAD_NANOS_PER_BYTE;
    }
    // A node answers only whole frames, and a ping waits behind them.
    long uploadNanos =
        isConnected ? Math.min(pendingBytes, TARGET_FRAME_BYTES) * uploadNanosPerByte : 0;
    if (pendingRequests.isEmpty()) {
      if (unansweredNanos > MAX_IDLE_TIME_NANOS) {
        closeConnection();
      }
    } else if (unansweredNanos > RESPONSE_TIMEOUT_NANOS + uploadNanos
        && (isPinging || !isConnected)) {
      if (uploadNanos > PING_DELAY_NANOS) {
        // Otherwise the resent frames would time out in the same way.
        uploadNanosPerByte = Math.min(MAX_UPLOAD_NANOS_PER_BYTE, 2 * uploadNanosPerByte);
      }
      disconnect("no response for " + unansweredNanos / MILLISECOND + " ms");
    } else if (now - pendingRequests.values().iterator().next().sentAt()
        > MAX_REQUEST_AGE_NANOS + pendingBytes * uploadNanosPerByte) {
      disconnect("a request had no response for " + MAX_REQUEST_AGE_NANOS / SECOND + " s");
    } else if (unansweredNanos > PING_DELAY_NANOS) {
      sendPing();
    }
  }

  void closeConnection() {
    if (connectionId != NO_CONNECTION) {
      pool.closeConnection(connectionId);
    }
    connectionId = NO_CONNECTION;
    isConnected = false;
  }

  private void sendPing() {
    if (!isPinging) {
      isPinging = true;
      // The ping waits behind the unanswered bytes.
      long nanosPerByte =
          Math.min(
              uploadNanosPerByte,
              ConnectionPool.LIVENESS_CHECK_INTERVAL_NANOS / (peakAnsweredBytes + 1));
      pingOverdueAt =
          scheduler.getNow() + Math.max(SUSPECT_TIMEOUT_NANOS, pendingBytes * nanosPerByte);
      send(id -> new Request.GetRouting(id, Long.MAX_VALUE), response -> isPinging = false);
    }
  }

  private void sealFrame() {
    if (openFrame.getSize() > 0) {
      unsentFrames.add(openFrame.toByteArray());
      openFrame.clearAndTrim();
    }
  }

  private void failAllRequests(String reason) {
    unsentLocalRequests.clear();
    unsentFrames.clear();
    openFrame.clearAndTrim();
    List<PendingRequest> requests = List.copyOf(pendingRequests.values());
    pendingRequests.clear();
    pendingBytes = 0;
    Response response =
        new Response.Failure(0, ErrorCode.UNAVAILABLE, NodeAddress.NO_NODE, 0, reason);
    requests.forEach(request -> request.handler().accept(response));
  }
}
