package io.freshpipe.core.rowstore;

import io.freshpipe.core.runtime.NodeClock;
import io.freshpipe.core.runtime.TaskExecutor;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's live rows within {@code memory_limit}, on the event loop. It schedules merges,
 * which free chains, and decides which bases and cached rows stay in memory.
 */
public final class RowStoreManager {
  // Fractions of memory_limit. The rest is left to the bases that merges and replays are writing.
  private static final double EVICTION_FRACTION = 0.92;
  private static final double LOAD_FRACTION = 0.85;

  /** Cached rows keep this fraction even if active bases do not fit, since they are read most. */
  private static final double CACHED_ROW_FRACTION = 0.125;

  private static final double HEAP_EVICTION_FRACTION = 0.9;

  private final RowMemory memory;
  private final TaskExecutor executor;
  private final NodeClock clock;
  private final RandomGenerator random;
  private final MergeTuning tuning;
  private final Set<LiveRows> stores = new LinkedHashSet<>();
  private long rowLoadCount;
  private long mergedBytes;
  private long rebuildCount;

  /**
   * The sizes of a node's live rows, and counts since its start.
   *
   * @param mergeCount the merges that are running
   * @param mergedBytes the size of the bases that merges have written
   * @param rebuildCount how often live rows were discarded, to be recomputed
   */
  public record Statistics(
      long baseBytes,
      long residentBaseBytes,
      long chainBytes,
      long cachedRowBytes,
      long mergeCount,
      long rowLoadCount,
      long mergedBytes,
      long rebuildCount) {}

  public RowStoreManager(
      RowMemory memory,
      TaskExecutor executor,
      NodeClock clock,
      RandomGenerator random,
      MergeTuning tuning) {
    this.memory = memory;
    this.executor = executor;
    this.clock = clock;
    this.random = random;
    this.tuning = tuning;
  }

  public RowMemory getMemory() {
    return memory;
  }

  public MergeTuning getTuning() {
    return tuning;
  }

  /** Takes over {@code rows}, whose base must be durable. */
  public LiveRows addStore(LayeredRows rows, LiveRows.Owner owner) {
    LiveRows store = new LiveRows(rows, owner, this);
    stores.add(store);
    return store;
  }

  /** Called about every 100 ms. */
  public void runHousekeeping() {
    long nowNanos = getNowNanos();
    stores.forEach(store -> store.releaseMergedChainsIfDue(nowNanos));
    discardExcessChains();
    startMerges();
    evictHeapRows();
    evictToLimit();
    startImageLoad();
  }

  public Statistics collectStatistics() {
    return new Statistics(
        sumBytes(store -> store.getBase().getSizeBytes()),
        sumBytes(store -> store.getBase().isResident() ? store.getBase().getSizeBytes() : 0),
        memory.getChainBytes(),
        countCachedRowBytes(),
        countMerges(),
        rowLoadCount,
        mergedBytes,
        rebuildCount);
  }

  TaskExecutor getExecutor() {
    return executor;
  }

  long getNowNanos() {
    return clock.getMonotonicNanos();
  }

  /** The random part keeps the stores of a node from merging together. */
  long drawCompactionDeadline() {
    return getNowNanos() + random.nextLong(tuning.intervalNanos() / 2, tuning.intervalNanos());
  }

  void removeStore(LiveRows store) {
    stores.remove(store);
  }

  void recordRebuild() {
    rebuildCount++;
  }

  void onMergeFinished(RowBase base) {
    mergedBytes += base.getSizeBytes();
    startMerges();
  }

  /** Makes room for a row that is about to be cached. */
  void onRowLoaded() {
    rowLoadCount++;
    evictHeapRows();
  }

  /** Loads one base at a time, if it fits: active ones first, and smaller ones first. */
  void startImageLoad() {
    long nowNanos = getNowNanos();
    LiveRows next =
        stores.stream()
            .filter(store -> !store.getBase().isResident() && store.canStartTask(nowNanos))
            .min(
                Comparator.comparing((LiveRows store) -> !store.isActive())
                    .thenComparingLong(store -> store.getBase().getSizeBytes()))
            .orElse(null);
    if (next == null || stores.stream().anyMatch(LiveRows::isLoadingImage)) {
      return;
    }
    long evictableBytes =
        next.isActive()
            ? sumBytes(store -> getImageBytes(store, false)) + countExcessCachedRowBytes()
            : 0;
    if (memory.getUsedBytes() - evictableBytes + next.getBase().getSizeBytes()
        <= memory.getLimitBytes() * LOAD_FRACTION) {
      next.startImageLoad();
    }
  }

  /**
   * Chains grow without limit while merges fail or lag. They can be recomputed from the log, so the
   * largest give way, inactive ones first.
   */
  private void discardExcessChains() {
    while (true) {
      LiveRows victim = findLargest(LiveRows::getChainBytes);
      if (victim == null) {
        return;
      }
      if (victim.getChainBytes() <= LayeredRows.MAX_CHAIN_BYTES) {
        if (sumBytes(LiveRows::getChainBytes) <= memory.getMaxChainBytes()) {
          return;
        }
        victim =
            Objects.requireNonNullElse(
                findLargest(store -> store.isActive() ? 0 : store.getChainBytes()), victim);
      }
      victim.discardRows(
          victim.getChainBytes() + " bytes of updates are not merged; the disk is slow or full");
    }
  }

  private void startMerges() {
    long nowNanos = getNowNanos();
    for (long mergeCount = countMerges(); mergeCount < tuning.maxMergeCount(); mergeCount++) {
      boolean isOverTarget =
          sumBytes(store -> store.isMerging() ? 0 : store.getChainBytes())
              > memory.getTargetChainBytes();
      LiveRows next =
          findLargest(
              store -> shouldMerge(store, isOverTarget, nowNanos) ? 1 + store.getChainBytes() : 0);
      if (next == null) {
        return;
      }
      next.startMerge(nowNanos);
    }
  }

  private boolean shouldMerge(LiveRows store, boolean isOverTarget, long nowNanos) {
    RowBase base = store.getBase();
    long thresholdBytes =
        isOverTarget
            ? 1
            : Math.clamp(base.getSizeBytes() / 2, tuning.minChainBytes(), tuning.maxChainBytes());
    return (store.getChainBytes() >= thresholdBytes || store.isMergeDue(nowNanos))
        && store.canStartTask(nowNanos)
        && base.getDirectory().hasFreeSpace();
  }

  private void evictHeapRows() {
    boolean canEvict = true;
    while (canEvict && memory.getHeapFraction() > HEAP_EVICTION_FRACTION) {
      canEvict = tryEvictCachedRows(RowCache::getHeapBytes);
    }
  }

  private void evictToLimit() {
    double limitBytes = memory.getLimitBytes() * EVICTION_FRACTION;
    boolean canEvict = true;
    while (canEvict && memory.getUsedBytes() > limitBytes) {
      // The memory of background work displaces no active base: that work spills to disk instead.
      canEvict =
          tryEvictImage(false)
              || (countExcessCachedRowBytes() > 0 && tryEvictCachedRows(RowCache::getMemoryBytes))
              || (sumBytes(LiveRows::getMemoryBytes) > limitBytes && tryEvictImage(true));
    }
  }

  private boolean tryEvictImage(boolean isActive) {
    LiveRows victim = findLargest(store -> getImageBytes(store, isActive));
    if (victim != null) {
      victim.getBase().setImage(null);
    }
    return victim != null;
  }

  private boolean tryEvictCachedRows(ToLongFunction<RowCache> getBytes) {
    LiveRows victim = findLargest(store -> getBytes.applyAsLong(store.getCache()));
    if (victim != null) {
      victim.getCache().evictOldRows();
    }
    return victim != null;
  }

  private long countMerges() {
    return stores.stream().filter(LiveRows::isMerging).count();
  }

  private long countCachedRowBytes() {
    return sumBytes(store -> store.getCache().getMemoryBytes());
  }

  private long countExcessCachedRowBytes() {
    return Math.max(
        0, countCachedRowBytes() - (long) (memory.getLimitBytes() * CACHED_ROW_FRACTION));
  }

  private static long getImageBytes(LiveRows store, boolean isActive) {
    long imageBytes = store.getBase().getImageBytes();
    return imageBytes > 0 && store.isActive() == isActive ? imageBytes : 0;
  }

  private long sumBytes(ToLongFunction<LiveRows> getBytes) {
    return stores.stream().mapToLong(getBytes).sum();
  }

  /** Returns the store with the most bytes, or null if all have 0. */
  private @Nullable LiveRows findLargest(ToLongFunction<LiveRows> getBytes) {
    LiveRows largest = null;
    long largestBytes = 0;
    for (LiveRows store : stores) {
      long byteCount = getBytes.applyAsLong(store);
      if (byteCount > largestBytes) {
        largest = store;
        largestBytes = byteCount;
      }
    }
    return largest;
  }
}
