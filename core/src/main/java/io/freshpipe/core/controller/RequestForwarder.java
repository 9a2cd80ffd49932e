package io.freshpipe.core.controller;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends requests to the metadata leader, and resends each until it is answered or times out. */
final class RequestForwarder<T> {
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int MAX_PENDING_COUNT = 256;

  private final BiConsumer<Integer, ControlMessage> sender;
  private final long timeoutNanos;
  private final Map<Long, PendingRequest<T>> pendingRequests = new LinkedHashMap<>();

  private static final class PendingRequest<T> {
    final ControlMessage request;
    final Consumer<T> callback;
    final Supplier<T> fallback;
    long deadlineNanos;
    boolean isExtensible;
    int recipientId = NodeAddress.NO_NODE;
    long resendNanos;

    PendingRequest(
        ControlMessage request, Consumer<T> callback, Supplier<T> fallback, long deadlineNanos) {
      this.request = request;
      this.callback = callback;
      this.fallback = fallback;
      this.deadlineNanos = deadlineNanos;
    }
  }

  RequestForwarder(ControlChannel channel, long timeoutNanos) {
    this(channel::sendMessage, timeoutNanos);
  }

  /** {@code sender} takes the leader's id, or {@link NodeAddress#NO_NODE}, and a request. */
  RequestForwarder(BiConsumer<Integer, ControlMessage> sender, long timeoutNanos) {
    this.sender = sender;
    this.timeoutNanos = timeoutNanos;
  }

  /** Queues a request. {@code fallback} answers on timeout, or at once if the queue is full. */
  void addRequest(
      long requestId,
      ControlMessage request,
      Consumer<T> callback,
      Supplier<T> fallback,
      long nowNanos) {
    if (pendingRequests.size() >= MAX_PENDING_COUNT) {
      callback.accept(fallback.get());
    } else {
      pendingRequests.put(
          requestId, new PendingRequest<>(request, callback, fallback, nowNanos + timeoutNanos));
    }
  }

  /** Doubles a request's timeout if a leader is known when it first expires. */
  void allowExtension(long requestId) {
    PendingRequest<T> pending = pendingRequests.get(requestId);
    if (pending != null) {
      pending.isExtensible = true;
    }
  }

  void completeRequest(long requestId, T reply) {
    PendingRequest<T> pending = pendingRequests.remove(requestId);
    if (pending != null) {
      pending.callback.accept(reply);
    }
  }

  void onTick(int leaderId, long nowNanos) {
    if (pendingRequests.isEmpty()) {
      return;
    }
    // A callback may add a request, so the loop runs over a copy.
    new LinkedHashMap<>(pendingRequests)
        .forEach(
            (requestId, pending) -> {
              if (nowNanos >= pending.deadlineNanos
                  && pending.isExtensible
                  && leaderId != NodeAddress.NO_NODE) {
                pending.isExtensible = false;
                pending.deadlineNanos += timeoutNanos;
              }
              if (nowNanos >= pending.deadlineNanos) {
                completeRequest(requestId, pending.fallback.get());
              } else if (pending.recipientId != leaderId || nowNanos >= pending.resendNanos) {
                pending.recipientId = leaderId;
                pending.resendNanos = nowNanos + RESEND_INTERVAL_NANOS;
                sender.accept(leaderId, pending.request);
              }
            });
  }
}
