package io.freshpipe.server.http;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the heap of the responses that clients have not read. When it is full, the connections
 * that hold it are closed, so that a paused client does not fail the others. Thread-safe.
 */
final class UnsentResponses {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnsentResponses.class);

  /** Only after this time is a response closed for one that could be refused. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final HttpLimits limits;
  private final HeapBudget.Account share;
  private final Map<Channel, Entry> entriesByChannel = new HashMap<>();

  private record Entry(Channel channel, int byteCount, boolean reportsWrite, long startNanos) {}

  UnsentResponses(HttpLimits limits, HeapBudget.Account share) {
    this.limits = limits;
    this.share = share;
  }

  /** Returns {@code response}, or a refusal if it is large, reports no write, and does not fit. */
  ApiResponse admitResponse(ApiResponse response, long nowNanos) {
    long maxBytes = limits.computeBufferLimitBytes(share);
    if (response.body().length <= RequestBody.SMALL_BODY_BYTES || share.getUsedBytes() < maxBytes) {
      return response;
    }
    closeConnections(maxBytes, nowNanos - READ_TIMEOUT.toNanos());
    if (response.reportsWrite()) {
      closeConnections(limits.maxBufferedBytes(), nowNanos);
    } else if (share.getUsedBytes() >= maxBytes) {
      return ApiException.unavailable(
              "the node holds its limit of "
                  + maxBytes
                  + " bytes of unsent responses; resend the request")
          .toResponse();
    }
    return response;
  }

  /** Counts a response until {@link #removeResponse}. */
  synchronized void addResponse(Channel channel, ApiResponse response, long nowNanos) {
    int byteCount = response.body().length;
    entriesByChannel.put(channel, new Entry(channel, byteCount, response.reportsWrite(), nowNanos));
    // A small response is never refused. It stays unsent only behind responses that are not read.
    if (share.addBytes(byteCount) > limits.computeBodyLimitBytes(share, byteCount)
        && byteCount <= RequestBody.SMALL_BODY_BYTES) {
      closeConnection(channel);
    }
  }

  synchronized void removeResponse(Channel channel) {
    Entry entry = entriesByChannel.remove(channel);
    share.addBytes(entry == null ? 0 : -entry.byteCount());
  }

  /** Closes the oldest first, and those with the results of writes last. */
  private synchronized void closeConnections(long maxBytes, long maxStartNanos) {
    for (Entry entry :
        entriesByChannel.values().stream()
            .filter(candidate -> candidate.startNanos() - maxStartNanos <= 0)
            .sorted(Comparator.comparing(Entry::reportsWrite).thenComparingLong(Entry::startNanos))
            .toList()) {
      if (share.getUsedBytes() >= maxBytes) {
        closeConnection(entry.channel());
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A close cannot fail in a way that matters.
  private void closeConnection(Channel channel) {
    LOGGER.warn(
        "Closing the HTTP connection from {}: unread responses exceed the node's memory for them",
        channel.remoteAddress());
    removeResponse(channel);
    // Closing TLS in order would first wait for the unread bytes.
    channel.pipeline().firstContext().close();
  }
}
