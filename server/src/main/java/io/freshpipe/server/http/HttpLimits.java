package io.freshpipe.server.http;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import java.time.Duration;

/**
 * The resource limits of the HTTP server.
 *
 * @param maxBodyBytes the largest request body, before and after gzip decompression
 * @param maxBufferedBytes the limit on the request bodies that one node holds, and that on its
 *     unsent responses
 * @param requestTimeout the time in which a request's body must arrive after its headers
 * @param idleTimeout the time after which a connection with no traffic is closed
 * @param heapBudget lowers {@code maxBufferedBytes} while other work holds the heap
 */
public record HttpLimits(
    int maxBodyBytes,
    long maxBufferedBytes,
    int maxConnections,
    Duration requestTimeout,
    Duration idleTimeout,
    HeapBudget heapBudget) {

  static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
  static final int MAX_HEADER_BYTES = 16 << 10;
  static final int MAX_EVENTS_PER_REQUEST = 100_000;
  static final int MAX_PENDING_READ_KEYS = 16_384;

  static HttpLimits createDefault(HeapBudget budget) {
    return new HttpLimits(
        16 << 20,
        (long)
            (budget.getAccount(HeapShare.HTTP_BODIES).getMaxBytes()
                * HeapShare.LARGE_ITEM_FRACTION),
        4096,
        Duration.ofSeconds(60),
        Duration.ofMinutes(5),
        budget);
  }

  /**
   * Returns the total of bodies up to which one of {@code bodyBytes} is admitted. Small bodies have
   * a further quarter of the share, and the connections another quarter in equal parts.
   */
  long computeBodyLimitBytes(HeapBudget.Account share, long bodyBytes) {
    if (bodyBytes > RequestBody.SMALL_BODY_BYTES) {
      return computeBufferLimitBytes(share);
    }
    long extraBytes = computeBufferLimitBytes(share) / 4;
    return bodyBytes <= maxBufferedBytes / 4 / maxConnections
        ? Long.MAX_VALUE
        : computeBufferLimitBytes(share) + extraBytes;
  }

  /** Returns the current limit of large bodies or responses. */
  long computeBufferLimitBytes(HeapBudget.Account share) {
    return Math.min(
        maxBufferedBytes, (long) (share.computeLimitBytes() * HeapShare.LARGE_ITEM_FRACTION));
  }
}
