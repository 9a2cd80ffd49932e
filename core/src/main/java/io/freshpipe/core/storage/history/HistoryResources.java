package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * What the partitions of one node share, so that memory and open files do not grow with their
 * number: the lookup cache, and the limits on concurrent rewrites, fetches and scrubs.
 */
public final class HistoryResources {
  private static final long DEFAULT_CACHE_BYTES = 512L << 20;
  public static final long DEFAULT_MIN_FREE_BYTES = 1L << 30;

  /**
   * With read-ahead, these fill the network. More would start their slices together, in bursts that
   * delay live traffic and exceed the allowance. See journal/emptied-node.md.
   */
  static final int MAX_BACKGROUND_COPY_COUNT = 2;

  /** A slow peer blocks at most this many workers that recovery needs too. */
  private static final int MAX_SEAL_COPY_COUNT = 2;

  /** A download has no read-ahead, and mostly waits for the store. */
  private static final int MAX_DOWNLOAD_COUNT = 4;

  private final TaskExecutor executor;
  private final TaskExecutor rewriteExecutor;
  private final LimitedExecutor urgentFetchExecutor;
  private final TaskExecutor backgroundFetchExecutor;
  private final TaskExecutor sealCopyExecutor;
  private final TaskExecutor scrubExecutor;
  private final TaskExecutor uploadExecutor;
  private final TaskExecutor downloadExecutor;
  private final LookupCache cache;
  private final long minFreeBytes;
  private final LongSupplier maxRewriteBytes;
  private final CopySpace copySpace;
  private RetentionRules retentionRules = new RetentionRules(Catalog.EMPTY);
  private final Scrubber scrubber;
  private final LongAdder slowReadNanos = new LongAdder();

  public HistoryResources(TaskExecutor executor) {
    this(
        executor,
        _ -> DEFAULT_CACHE_BYTES,
        DEFAULT_MIN_FREE_BYTES,
        () -> Long.MAX_VALUE,
        new ShardWeight());
  }

  /**
   * Creates a shard's part of the node's resources.
   *
   * @param cacheBytes takes the lookup cache's size, and returns its capacity
   * @param minFreeBytes with less free disk space, merging and copies of old history stop, and
   *     snapshots no longer keep superseded files
   * @param maxRewriteBytes the heap at which a merge takes no more inputs
   */
  public HistoryResources(
      TaskExecutor executor,
      LongUnaryOperator cacheBytes,
      long minFreeBytes,
      LongSupplier maxRewriteBytes,
      ShardWeight weight) {
    this.maxRewriteBytes = maxRewriteBytes;
    this.executor = executor;
    this.minFreeBytes = minFreeBytes;
    rewriteExecutor = new LimitedExecutor(executor, 2, weight);
    copySpace = new CopySpace(minFreeBytes, weight);
    urgentFetchExecutor = new LimitedExecutor(executor, CopySpace.MAX_COPY_COUNT, weight);
    backgroundFetchExecutor = new LimitedExecutor(executor, MAX_BACKGROUND_COPY_COUNT, weight);
    sealCopyExecutor = new LimitedExecutor(executor, MAX_SEAL_COPY_COUNT, weight);
    scrubExecutor = new LimitedExecutor(executor, 1, weight);
    scrubber = new Scrubber(scrubExecutor, weight);
    uploadExecutor = new LimitedExecutor(executor, MAX_BACKGROUND_COPY_COUNT, weight);
    downloadExecutor = new LimitedExecutor(executor, MAX_DOWNLOAD_COUNT, weight);
    cache = new LookupCache(cacheBytes);
  }

  /**
   * Returns the free space that a node needs to copy the last file of a history of {@code
   * historyBytes}.
   */
  public static long computeCopyReserveBytes(long historyBytes) {
    return DEFAULT_MIN_FREE_BYTES
        + CopySpace.MAX_COPY_COUNT * Math.min(historyBytes, RewritePlanner.MAX_SEGMENT_BYTES);
  }

  /** Returns the total time that the lookups of live writes have spent in slow reads. */
  public long getSlowReadNanos() {
    return slowReadNanos.sum();
  }

  SlowReadMeter createSlowReadMeter(NodeClock clock) {
    return new SlowReadMeter(clock, slowReadNanos);
  }

  public TaskExecutor getExecutor() {
    return executor;
  }

  TaskExecutor getRewriteExecutor() {
    return rewriteExecutor;
  }

  TaskExecutor getUrgentFetchExecutor() {
    return urgentFetchExecutor;
  }

  /** Returns whether any partition is fetching history that it needs in order to serve. */
  boolean hasUrgentFetches() {
    return urgentFetchExecutor.hasTasks();
  }

  TaskExecutor getBackgroundFetchExecutor() {
    return backgroundFetchExecutor;
  }

  TaskExecutor getSealCopyExecutor() {
    return sealCopyExecutor;
  }

  TaskExecutor getUploadExecutor() {
    return uploadExecutor;
  }

  TaskExecutor getDownloadExecutor() {
    return downloadExecutor;
  }

  TaskExecutor getScrubExecutor() {
    return scrubExecutor;
  }

  LookupCache getCache() {
    return cache;
  }

  RetentionRules getRetentionRules(Catalog catalog) {
    if (!catalog.equals(retentionRules.getCatalog())) {
      retentionRules = new RetentionRules(catalog);
    }
    return retentionRules;
  }

  long getMinFreeBytes() {
    return minFreeBytes;
  }

  long getMaxRewriteBytes() {
    return maxRewriteBytes.getAsLong();
  }

  CopySpace getCopySpace() {
    return copySpace;
  }

  Scrubber getScrubber() {
    return scrubber;
  }
}
