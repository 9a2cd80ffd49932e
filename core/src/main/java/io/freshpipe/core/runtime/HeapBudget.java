package io.freshpipe.core.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The shares of a node's Java heap for transient work. Work reserves its bytes in a share before it
 * allocates them. Shares are separate, so that throttled work never holds what live work needs.
 * Above its minimum, each {@link HeapShare} takes only what the others leave free.
 *
 * @param residentBytes returns, on any thread, the heap of the ids, the log's tail, and the cached
 *     rows and indexes of chains
 * @param reservedBytes the sum of all {@link HeapShare}s
 */
public record HeapBudget(long heapBytes, LongSupplier residentBytes, AtomicLong reservedBytes) {
  /** The heap that a node needs at any load: buffers, caches and room for the collector. */
  public static final long FIXED_HEAP_BYTES = 128 << 20;

  public HeapBudget(long heapBytes) {
    this(heapBytes, () -> 0);
  }

  public HeapBudget(long heapBytes, LongSupplier residentBytes) {
    this(heapBytes, residentBytes, new AtomicLong());
  }

  /**
   * Returns what the shares together may still reserve, which may be negative. The rest of the heap
   * is for their minimums, for queues and for the collector.
   */
  public long computeFreeBytes() {
    return Math.max(heapBytes / 2, (heapBytes - FIXED_HEAP_BYTES) / 4 * 3)
        - residentBytes.getAsLong()
        - reservedBytes.get();
  }

  /**
   * Returns the part of {@link #computeFreeBytes} that tasks may reserve. They hold it for long,
   * and a request of {@link #getMaxRequestBytes} can arrive meanwhile.
   */
  public long computeFreeTaskBytes() {
    return Math.min(computeFreeBytes(), heapBytes / 4 - reservedBytes.get());
  }

  /**
   * Returns the limit of a cache or queue that reserves nothing. It falls from {@code maxBytes} by
   * the amount by which {@link #computeFreeBytes} is negative.
   */
  private long computeUnreservedLimitBytes(long minBytes, long maxBytes) {
    return Math.clamp(maxBytes + computeFreeBytes(), minBytes, maxBytes);
  }

  /** Returns the current capacity of the cache of filters and block indexes. */
  public long computeLookupCacheBytes(long maxBytes) {
    long shareBytes = Math.min(maxBytes, heapBytes / 16);
    return computeUnreservedLimitBytes(shareBytes / 4, shareBytes);
  }

  /** Returns the share of unanswered binary requests that connections get in equal parts. */
  public long getConnectionRequestBytes() {
    return getRequestBytes() / 2;
  }

  /** Returns the current further share of those requests, which any connection may use. */
  public long computeSharedBinaryRequestBytes() {
    return computeUnreservedLimitBytes(
        getConnectionRequestBytes() / 2, getConnectionRequestBytes());
  }

  /**
   * Returns the usable part of a share. It falls from all to a quarter as the resident data grows
   * from 10% to 40% of the heap.
   */
  public long scaleShare(long shareBytes) {
    return (long)
        (shareBytes * Math.clamp(1.25 - 2.5 * residentBytes.getAsLong() / heapBytes, 0.25, 1));
  }

  /** Returns the size of the resident data above which cached rows are evicted. */
  public long getTargetResidentBytes() {
    return Math.max(heapBytes / 5, heapBytes / 2 - FIXED_HEAP_BYTES);
  }

  /** Returns the part of {@link #getMaxRequestBytes} that fits beside the resident data now. */
  public long computeAvailableRequestBytes() {
    long freeBytes =
        Math.max((heapBytes - FIXED_HEAP_BYTES) / 2, getMaxRequestBytes())
            - residentBytes.getAsLong();
    return Math.clamp(freeBytes, getMaxRequestBytes() / 4, getMaxRequestBytes());
  }

  /**
   * Returns the share of unanswered Kafka requests, that of pending answers, and that of answers
   * that await encoding.
   */
  public long getQueueBytes() {
    return getNetworkBufferBytes() / 2;
  }

  /** Returns the share of one {@link WorkClass}; see {@link SlicedTask#estimateHeapBytes}. */
  public long getWorkClassBytes() {
    return heapBytes / 8;
  }

  /** Returns the further share of each class, and of requests, that only small steps may use. */
  public long getSmallStepBytes() {
    return heapBytes / 32;
  }

  /** Returns the size at which a fold takes no more segments, so that two folds fit now. */
  public long getMaxFoldBytes() {
    return scaleShare(getWorkClassBytes()) / 2;
  }

  /**
   * Returns the share of decoded HTTP and Kafka requests, and of the answers that are being
   * encoded.
   */
  public long getRequestBytes() {
    return heapBytes / 8;
  }

  /** Returns the limit of one such request, and of all of them while a very large one runs. */
  public long getMaxRequestBytes() {
    return heapBytes / 3;
  }

  /**
   * Returns the direct memory for clients' incomplete frames. The JVM limits direct memory to the
   * size of the heap.
   */
  public long getIncompleteFrameBytes() {
    return heapBytes / 4;
  }

  /** Returns the current limit on WAL batches that are not yet durable. */
  public long getWalBacklogBytes() {
    return Math.min(scaleShare(heapBytes / 8), 64 << 20);
  }

  /** Returns the share of one listener's received requests, and that of its unsent responses. */
  public long getNetworkBufferBytes() {
    return Math.clamp(heapBytes / 8, 32 << 20, 128 << 20);
  }
}
