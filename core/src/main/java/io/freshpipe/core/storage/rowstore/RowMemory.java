package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.ShardWeight;
import io.freshpipe.core.compute.feature.RowState;
import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicLong;

/** A node's off-heap pages, and the account of one shard's row memory. It takes no lock. */
public final class RowMemory implements AutoCloseable {
  public static final String CHAIN_BACKLOG_REASON = "merges of feature rows are behind";

  private static final double HEAP_PRESSURE_START_FRACTION = 0.5;
  private static final double HEAP_FRACTION_PER_PRESSURE = 0.08;
  private static final int MAX_HEAP_PRESSURE = 4;

  /** The rest of the limit is for free pages, and for chains that grow until the next eviction. */
  private static final double IMAGE_FRACTION = 0.96;

  /** The limit also covers rows on the heap, and pages that are larger than the pool's. */
  private static final double RESERVABLE_FRACTION = 0.8;

  private static final int RESERVED_PAGES_PER_CALL = 4;

  /** Several tasks may each hold a row, its encoding and its source on the heap at once. */
  private static final int HEAP_BYTES_PER_ROW_BYTE = 32;

  /** The indexes of bases may take this fraction of the limit before leaves are evicted. */
  private static final double FULL_BASE_INDEX_FRACTION = 0.25;

  private final PagePool pool;
  private final ShardWeight weight;
  private final AtomicLong shardHeapBytes = new AtomicLong();
  private final AtomicLong shardIndexBytes = new AtomicLong();
  private final AtomicLong pageBytes = new AtomicLong();
  private final HeapBudget heapBudget;
  private final HeapBudget.Account heapBytes;

  private final AtomicLong chainBytes = new AtomicLong();
  private final HeapBudget.Account chainIndexBytes;
  private final AtomicLong baseIndexBytes = new AtomicLong();
  private final HeapBudget.Account journalBytes;
  private final long nodeLimitBytes;
  private final long maxRowBytes;

  /** Creates the memory of a process that has no other use for {@code javaHeapBytes}. */
  public RowMemory(long limitBytes, long javaHeapBytes) {
    this(limitBytes, new HeapBudget(javaHeapBytes));
  }

  public RowMemory(long limitBytes, HeapBudget heapBudget) {
    this(limitBytes, heapBudget, new PagePool(), new ShardWeight());
  }

  private RowMemory(long nodeLimitBytes, HeapBudget heapBudget, PagePool pool, ShardWeight weight) {
    this.nodeLimitBytes = nodeLimitBytes;
    this.pool = pool;
    this.weight = weight;
    this.heapBudget = heapBudget;
    heapBytes = heapBudget.getAccount(HeapShare.CACHED_ROWS);
    chainIndexBytes = heapBudget.getAccount(HeapShare.CHAIN_INDEXES);
    journalBytes = heapBudget.getAccount(HeapShare.RECENT_POSITIONS);
    maxRowBytes =
        Math.clamp(heapBudget.getHeapBytes() / HEAP_BYTES_PER_ROW_BYTE, 1 << 20, 256 << 20);
  }

  /** Returns a shard's part of this memory. */
  public RowMemory createShardMemory(ShardWeight shardWeight) {
    return new RowMemory(nodeLimitBytes, heapBudget, pool, shardWeight);
  }

  /** Returns the limit of the cached rows of all shards now. Each shard must fit a maximal row. */
  long getHeapLimitBytes() {
    return Math.max(2 * maxRowBytes, heapBytes.computeTargetBytes());
  }

  public HeapBudget getHeapBudget() {
    return heapBudget;
  }

  public long getLimitBytes() {
    return weight.computePart(nodeLimitBytes);
  }

  /** Returns the space for further images of bases, which may be negative. */
  long getFreeImageBytes() {
    return (long) (getLimitBytes() * IMAGE_FRACTION) - getUsedBytes();
  }

  /**
   * Returns whether a base with no image may keep the leaves of its index, with {@code addedBytes}
   * more.
   */
  boolean hasSpaceForLeaves(long addedBytes) {
    return baseIndexBytes.get() + addedBytes <= getLimitBytes() * FULL_BASE_INDEX_FRACTION;
  }

  /** Returns the size limit of one decoded row; see {@link RowState#isOversized}. */
  public long getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Returns the size at which a fold takes no more segments. */
  public long getMaxFoldBytes() {
    return heapBudget.getAccount(HeapShare.REPLAY_FOLDS).computeTaskBytes();
  }

  /** Returns the memory of all updates that are not yet merged into a base. */
  public long getChainBytes() {
    return chainBytes.get();
  }

  /** Returns the size of all chains above which the largest are merged. */
  long getTargetChainBytes() {
    return Math.min(
            getLimitBytes(), computeIndexableChainBytes(chainIndexBytes.computeTargetBytes()))
        / 4;
  }

  /** Returns whether merges are so far behind that only live writes may add to the chains. */
  public boolean hasChainBacklog() {
    return getChainBytes() > getTargetChainBytes() / 2 * 3;
  }

  /** Returns whether chains that no merge takes can keep {@link #hasChainBacklog} true for good. */
  public boolean canSustainBacklog(long unmergedChainBytes) {
    return unmergedChainBytes > getTargetChainBytes() / 2;
  }

  /**
   * Returns whether further rows may be built. Rows that were discarded for their chains would
   * otherwise return at once, and displace others.
   *
   * @param isRequired whether reads wait for the rows
   */
  public boolean canAddStore(boolean isRequired) {
    return isRequired ? getChainBytes() <= getMaxChainBytes() / 4 * 3 : !hasChainBacklog();
  }

  /** Returns the size of all chains above which the largest are discarded. */
  public long getMaxChainBytes() {
    return Math.min(
        weight.computePart(Math.max(nodeLimitBytes, heapBudget.getHeapBytes() / 5)),
        computeIndexableChainBytes(chainIndexBytes.computeLimitBytes()));
  }

  /**
   * Returns the size at which the chains' key indexes would take the shard's part of {@code
   * indexBytes}. An index is at most about a quarter of its chains.
   */
  private long computeIndexableChainBytes(long indexBytes) {
    double bytesPerIndexByte = (double) getChainBytes() / Math.max(1, getIndexBytes());
    return (long) (weight.computePart(indexBytes) * Math.max(4, bytesPerIndexByte));
  }

  /** Returns the heap of all shards' cached rows, as a fraction of its limit. */
  public double getHeapFraction() {
    return (double) heapBytes.getUsedBytes() / getHeapLimitBytes();
  }

  /**
   * Returns how often the size limit of packed rows doubles. It rises as the heap fills, so that
   * the rows that are the cheapest to decode leave the heap first.
   */
  int getHeapPressure() {
    double excess = getHeapFraction() - HEAP_PRESSURE_START_FRACTION;
    return Math.clamp((long) Math.ceil(excess / HEAP_FRACTION_PER_PRESSURE), 0, MAX_HEAP_PRESSURE);
  }

  /** Returns the bytes that bases, chains and cached rows hold, on and off the heap. */
  public long getUsedBytes() {
    return pageBytes.get() + getHeapBytes() + getIndexBytes();
  }

  /** Returns the part of {@link #getUsedBytes} that cached rows take on the heap. */
  public long getHeapBytes() {
    return shardHeapBytes.get();
  }

  /** Returns the heap that the cached rows of all shards take. */
  long getNodeHeapBytes() {
    return heapBytes.getUsedBytes();
  }

  /** Returns the part of {@link #getUsedBytes} that the indexes of chains take on the heap. */
  public long getIndexBytes() {
    return shardIndexBytes.get();
  }

  /** Returns the off-heap bytes taken from the operating system, including pooled pages. */
  public long getReservedBytes() {
    return pool.getReservedBytes();
  }

  /**
   * Adds a few resident pages to the pool, whose faults would otherwise take CPU time from a load.
   * Returns false once it has {@code byteCount}, or most of the limit. No event loop may call this.
   */
  public boolean tryReservePages(long byteCount) {
    long targetBytes = Math.min(byteCount, (long) (RESERVABLE_FRACTION * nodeLimitBytes));
    for (int i = 0; i < RESERVED_PAGES_PER_CALL && getReservedBytes() < targetBytes; i++) {
      pool.addHugePage();
    }
    return getReservedBytes() < targetBytes;
  }

  @Override
  public void close() {
    pool.close();
  }

  PagePool getPool() {
    return pool;
  }

  /** Returns a page with arbitrary content. {@code byteCount} must be a power of two. */
  MemorySegment allocatePage(long byteCount) {
    addPageBytes(byteCount);
    return pool.allocatePage(byteCount);
  }

  void releasePage(MemorySegment page) {
    pool.releasePage(page);
    addPageBytes(-page.byteSize());
  }

  /** Releases pages of {@code byteCount} in all, in constant time. */
  void releasePages(LongBuffer descriptors, long byteCount) {
    pool.releasePages(descriptors);
    addPageBytes(-byteCount);
  }

  void addPageBytes(long delta) {
    pageBytes.addAndGet(delta);
  }

  /** Accounts for the pages of an index of a base, which {@link #addPageBytes} also counts. */
  void addBaseIndexBytes(long delta) {
    baseIndexBytes.addAndGet(delta);
  }

  void addChainBytes(long delta) {
    chainBytes.addAndGet(delta);
  }

  /** Accounts for the heap of the key index of chains. */
  void addChainIndexBytes(long delta) {
    chainIndexBytes.addBytes(delta);
    shardIndexBytes.addAndGet(delta);
  }

  boolean hasSpaceForJournals() {
    return journalBytes.getUsedBytes() < journalBytes.getMaxBytes();
  }

  /** Accounts for the heap of an {@link UpdateJournal}. */
  void addJournalBytes(long delta) {
    journalBytes.addBytes(delta);
  }

  void addHeapBytes(long delta) {
    // Most updates change nothing, and an atomic add would wait for their stores to reach the
    // cache.
    if (delta != 0) {
      heapBytes.addBytes(delta);
      shardHeapBytes.addAndGet(delta);
    }
  }
}
