package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Keeps a node's live rows within {@code memory_limit}, on the event loop. It schedules merges,
 * which free chains, and decides which bases and cached rows stay in memory.
 */
public final class RowStoreManager {
  // Fractions of memory_limit. The rest is left to the bases that merges and replays are writing.
  private static final double EVICTION_FRACTION = 0.92;
  private static final double LOAD_FRACTION = 0.85;
  private static final double SPARE_FRACTION = 0.75;

  /** Cached rows keep this fraction even if active bases do not fit, since they are read most. */
  private static final double CACHED_ROW_FRACTION = 0.125;

  private static final double HEAP_EVICTION_FRACTION = 0.9;

  /** The fraction of each eviction threshold up to which rows are preloaded. */
  private static final double PRELOAD_FRACTION = 0.8;

  private static final int MAX_PRELOAD_COUNT = 2;

  /** Locating the rows of this many bytes takes a worker up to 5 ms. */
  private static final long LOCATED_BYTES_PER_HOUSEKEEPING = 8 << 20;

  /** With more stores, they take turns, so that a housekeeping has a bounded cost. */
  private static final int STORES_PER_HOUSEKEEPING = 1024;

  private final RowMemory memory;
  private final TaskExecutor executor;
  private final NodeClock clock;
  private final RandomGenerator random;
  private final MergeTuning tuning;
  private final UpdateBuffer updateBuffer = new UpdateBuffer();
  // In the order of their next turns.
  private final SequencedSet<LiveRows> stores = new LinkedHashSet<>();
  // The stores that run a task, or needed one at their last turn.
  private final Set<LiveRows> plannedStores = new LinkedHashSet<>();
  private final ResidentBases residentBases;
  private final Map<ViewPartition, LiveRows> mostReadStores = new HashMap<>();
  // Housekeeping fills these, so that the end of a task does not visit every store.
  private final Queue<LiveRows> mergeQueue = new ArrayDeque<>();
  private final Queue<RowLoader> preloadQueue = new ArrayDeque<>();
  private final SequencedSet<LiveRows> locatorQueue = new LinkedHashSet<>();
  private boolean isRefillingPool;
  // How many stores a pass over plannedStores, and one over all stores, may visit by now.
  private long planningCredit;
  private long fullPassCredit;
  // The sum of LiveRows.getSampledChainBytes.
  private long sampledChainBytes;
  private long rowLoadCount;
  private long mergedBytes;
  private long rebuildCount;
  private boolean isWarmingPostponed;
  private boolean isLocating;
  // The size of the bases whose locators were started since the last housekeeping.
  private long locatedBytes;

  private record ViewPartition(String view, int partition) {
    ViewPartition(LiveRows store) {
      this(store.getProgram().getDefinition().name(), store.getBase().getDirectory().partition());
    }
  }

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
    residentBases = new ResidentBases(stores, tuning.maxChainBytes());
  }

  public RowMemory getMemory() {
    return memory;
  }

  public MergeTuning getTuning() {
    return tuning;
  }

  /** Takes over {@code rows}, which are at {@code offset}. Their base must be durable. */
  public LiveRows addStore(LayeredRows rows, long offset, LiveRows.Owner owner) {
    LiveRows store = new LiveRows(rows, offset, owner, this);
    stores.add(store);
    plannedStores.add(store);
    return store;
  }

  /** Postpones preloads, and the loads of bases that no read waits for, during a recovery. */
  public void setWarmingPostponed(boolean isPostponed) {
    isWarmingPostponed = isPostponed;
  }

  /** Called about every 100 ms. */
  public void runHousekeeping() {
    long nowNanos = getNowNanos();
    planningCredit += STORES_PER_HOUSEKEEPING;
    fullPassCredit += STORES_PER_HOUSEKEEPING;
    List<LiveRows> visitedStores = visitNextStores(nowNanos);
    boolean isPlanningDue = planningCredit >= plannedStores.size();
    if (isPlanningDue) {
      planningCredit = 0;
      plannedStores.removeIf(store -> !needsPlanning(store, nowNanos));
    }
    discardExcessChains();
    if (isPlanningDue) {
      planMerges(visitedStores);
    }
    evictHeapRows();
    evictToLimit();
    boolean hasRecoveryLoads = isPlanningDue && startRecoveryLoads();
    if (isPlanningDue && !isWarmingPostponed) {
      boolean canVisitAllStores = fullPassCredit >= stores.size();
      fullPassCredit = canVisitAllStores ? 0 : fullPassCredit;
      if (!hasRecoveryLoads) {
        planImageLoads(canVisitAllStores);
      }
      planPreloads(canVisitAllStores);
    }
    locatedBytes = 0;
    startNextLocatorTask();
    refillPagePool();
  }

  private List<LiveRows> visitNextStores(long nowNanos) {
    List<LiveRows> visitedStores = stores.stream().limit(STORES_PER_HOUSEKEEPING).toList();
    for (LiveRows store : visitedStores) {
      stores.addLast(store);
      if (store.getRecentReadCount() >= 1 && store.getRecentReadCount() > getViewReadCount(store)) {
        mostReadStores.put(new ViewPartition(store), store);
      }
      store.runHousekeeping(nowNanos);
      sampledChainBytes += store.sampleChainBytes();
      if (needsPlanning(store, nowNanos)) {
        plannedStores.add(store);
      }
    }
    return visitedStores;
  }

  private boolean needsPlanning(LiveRows store, long nowNanos) {
    return store.isMerging()
        || isMergeDue(store, nowNanos)
        || store.getChainBytes() * STORES_PER_HOUSEKEEPING > memory.getChainBytes()
        || !store.getBase().isResident()
        || store.getLoader().isPreloading()
        || store.getLoader().needsPreload();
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

  public List<KeySampler.ViewKey> sampleKeys() {
    return KeySampler.sampleKeys(stores);
  }

  UpdateBuffer getUpdateBuffer() {
    return updateBuffer;
  }

  TaskExecutor getExecutor() {
    return executor;
  }

  long getNowNanos() {
    return clock.getMonotonicNanos();
  }

  long drawMergeDeadline() {
    return drawDeadline(tuning.intervalNanos() / 2, tuning.intervalNanos());
  }

  /** The random delay keeps the stores of a node from merging together. */
  long drawDeadline(long minDelayNanos, long maxDelayNanos) {
    return getNowNanos() + random.nextLong(minDelayNanos, maxDelayNanos);
  }

  /** Returns the highest recent read count among the stores of the same view and partition. */
  double getViewReadCount(LiveRows store) {
    LiveRows mostRead = mostReadStores.get(new ViewPartition(store));
    return mostRead == null ? 0 : mostRead.getRecentReadCount();
  }

  void removeStore(LiveRows store) {
    mostReadStores.remove(new ViewPartition(store), store);
    sampledChainBytes -= stores.remove(store) ? store.getSampledChainBytes() : 0;
    plannedStores.remove(store);
    mergeQueue.remove(store);
    locatorQueue.remove(store);
    residentBases.removeStore(store);
    preloadQueue.remove(store.getLoader());
  }

  /** Returns whether memory that is kept only for recent offsets would displace other rows. */
  boolean isMemoryLow() {
    return memory.hasChainBacklog() || memory.getFreeImageBytes() < 0;
  }

  /** Returns whether {@code byteCount} can be spent on speed, far from displacing any base. */
  boolean hasSpareMemory(long byteCount) {
    return memory.getUsedBytes() + byteCount <= memory.getLimitBytes() * SPARE_FRACTION;
  }

  void queueLocatorTask(LiveRows store) {
    locatorQueue.add(store);
  }

  /** One {@link RowLocator} is built at a time, since a drop frees the memory for all at once. */
  void startNextLocatorTask() {
    while (!isLocating
        && locatedBytes < LOCATED_BYTES_PER_HOUSEKEEPING
        && !locatorQueue.isEmpty()) {
      LiveRows store = locatorQueue.removeFirst();
      if (store.needsLocator()) {
        locatedBytes += store.getBase().getSizeBytes();
        store.startLocatorTask();
      }
    }
  }

  void setLocating(boolean isLocating) {
    this.isLocating = isLocating;
  }

  void recordRebuild() {
    rebuildCount++;
  }

  void onMergeFinished(RowBase base) {
    mergedBytes += base.getSizeBytes();
    startNextMerge();
  }

  void recordRowLoad() {
    rowLoadCount++;
  }

  void onPreloadEnded(RowLoader loader) {
    preloadQueue.add(loader);
    startNextPreload();
  }

  void startNextImageLoad() {
    // With more stores, only housekeeping can afford to visit them.
    if (plannedStores.size() > STORES_PER_HOUSEKEEPING || !startRecoveryLoads()) {
      residentBases.startNextLoad();
    }
  }

  private boolean startRecoveryLoads() {
    return residentBases.startRecoveryLoads(plannedStores, computeLoadableBytes(), getNowNanos());
  }

  private long computeLoadableBytes() {
    return (long) (memory.getLimitBytes() * LOAD_FRACTION) - memory.getUsedBytes();
  }

  /** Provides huge pages for chains and cached rows, whose faults the event loop cannot afford. */
  private void refillPagePool() {
    PagePool pool = memory.getPool();
    if (!isRefillingPool && pool.needsRefill()) {
      isRefillingPool = true;
      executor.submitTask(
          WorkClass.SEALING,
          0,
          () -> {
            pool.refillIfNeeded();
            return true;
          },
          _ -> isRefillingPool = false,
          _ -> isRefillingPool = false);
    }
  }

  private void planPreloads(boolean canVisitAllStores) {
    preloadQueue.clear();
    int runningCount = 0;
    for (LiveRows store : plannedStores) {
      runningCount += store.getLoader().isPreloading() ? 1 : 0;
      if (!store.servesReads()) {
        store.getLoader().skipPreloads();
      } else if (store.getLoader().needsPreload()) {
        preloadQueue.add(store.getLoader());
      }
    }
    if (preloadQueue.isEmpty()) {
      return;
    }

    if (memory.getUsedBytes() > memory.getLimitBytes() * LOAD_FRACTION) {
      if (!canVisitAllStores) {
        preloadQueue.clear();
        return;
      }
      skipPreloadsAboveLimit(true);
      skipPreloadsAboveLimit(false);
    }
    for (; runningCount < MAX_PRELOAD_COUNT; runningCount++) {
      startNextPreload();
    }
  }

  /** Reads from disk fill the active stores' caches, so inactive stores have their own limit. */
  private void skipPreloadsAboveLimit(boolean isActive) {
    List<LiveRows> selected =
        stores.stream().filter(store -> store.isActive() == isActive).toList();
    if (selected.stream().mapToLong(store -> store.getCache().getMemoryBytes()).sum()
        > memory.getLimitBytes() * CACHED_ROW_FRACTION * PRELOAD_FRACTION) {
      selected.forEach(store -> store.getLoader().skipPreloads());
    }
  }

  private void startNextPreload() {
    while (!preloadQueue.isEmpty()) {
      RowLoader loader = preloadQueue.remove();
      if (memory.getHeapFraction() > HEAP_EVICTION_FRACTION * PRELOAD_FRACTION) {
        loader.skipPreloads();
      } else if (loader.tryStartPreload()) {
        return;
      }
    }
  }

  private void planImageLoads(boolean canVisitAllStores) {
    List<LiveRows> candidates = residentBases.listLoadCandidates(plannedStores, getNowNanos());
    if (candidates.isEmpty()) {
      return;
    }
    LiveRows first = candidates.getFirst();
    long limitBytes = memory.getLimitBytes();
    long freeBytes = computeLoadableBytes();
    if (!canVisitAllStores || ResidentBases.sumCapacityBytes(candidates) <= freeBytes) {
      residentBases.tryLoadBases(candidates, freeBytes);
      return;
    }
    if (first.isActive()) {
      freeBytes += residentBases.countInactiveBytes() + countExcessCachedRowBytes();
    }
    if (residentBases.tryLoadBases(candidates, freeBytes)) {
      return;
    }

    long usedBytes = first.isActive() ? sumBytes(LiveRows::getMemoryBytes) : memory.getUsedBytes();
    long bytesToEviction = (long) (limitBytes * EVICTION_FRACTION) - usedBytes;
    boolean isDisplacing =
        residentBases.tryDisplaceBases(
            first, Math.min(bytesToEviction, memory.getFreeImageBytes()));
    // A version becomes READY only once the bases that deserve the memory have it.
    if (first.isActive() || !isDisplacing) {
      stores.forEach(LiveRows::stopWaitingForImage);
    }
  }

  /**
   * Chains grow without limit while merges fail or lag. They can be recomputed from the log, so the
   * largest are discarded, inactive ones first.
   */
  private void discardExcessChains() {
    if (memory.getChainBytes()
        <= Math.min(memory.getMaxChainBytes(), LayeredRows.MAX_CHAIN_BYTES)) {
      return;
    }
    long excessBytes = sumBytes(LiveRows::getChainBytes) - memory.getMaxChainBytes();
    for (LiveRows store :
        sortDescending(stores, LiveRows::getChainBytes).stream()
            .sorted(Comparator.comparing(LiveRows::isActive))
            .toList()) {
      long chainBytes = store.getChainBytes();
      if (excessBytes > 0 || chainBytes > LayeredRows.MAX_CHAIN_BYTES) {
        excessBytes -= chainBytes;
        store.discardRows(
            chainBytes + " bytes of updates are not merged; the disk is slow or full");
      }
    }
  }

  /** Queues the merges that are due, and the largest others until the chains meet their target. */
  private void planMerges(List<LiveRows> visitedStores) {
    mergeQueue.clear();
    long nowNanos = getNowNanos();
    long excessBytes = sampledChainBytes - memory.getTargetChainBytes();
    boolean isOverTarget = excessBytes > 0;
    Set<LiveRows> candidates = new LinkedHashSet<>(plannedStores);
    if (isOverTarget) {
      visitedStores.stream().filter(stores::contains).forEach(candidates::add);
    }
    for (LiveRows store :
        sortDescending(
            candidates,
            each -> isOverTarget || isMergeDue(each, nowNanos) ? 1 + each.getChainBytes() : 0)) {
      if (((excessBytes > 0 && store.getChainBytes() > 0) || isMergeDue(store, nowNanos))
          && store.canStartTask(nowNanos)
          && store.getBase().getDirectory().hasFreeSpace()) {
        excessBytes -= store.getChainBytes();
        mergeQueue.add(store);
      }
    }
    for (long count = countMerges(); count < tuning.maxMergeCount(); count++) {
      startNextMerge();
    }
  }

  private void startNextMerge() {
    if (!mergeQueue.isEmpty()) {
      LiveRows store = mergeQueue.remove();
      store.startMerge(getNowNanos());
      sampledChainBytes += store.sampleChainBytes();
      plannedStores.add(store);
    }
  }

  private boolean isMergeDue(LiveRows store, long nowNanos) {
    return store.isMergeDue(nowNanos)
        || store.getChainBytes()
            >= Math.clamp(
                store.getBase().getSizeBytes() / 2, tuning.minChainBytes(), tuning.maxChainBytes());
  }

  /** Frees heap for further cached rows. */
  void evictHeapRows() {
    long limitBytes = (long) (memory.getHeapLimitBytes() * HEAP_EVICTION_FRACTION);
    evictCachedRows(
        store -> store.isActive() ? 0 : store.getCache().getHeapBytes(),
        memory.getNodeHeapBytes() - limitBytes);
    evictCachedRows(
        store -> store.getCache().getHeapBytes(), memory.getNodeHeapBytes() - limitBytes);
  }

  private void evictToLimit() {
    long limitBytes = (long) (memory.getLimitBytes() * EVICTION_FRACTION);
    if (memory.getUsedBytes() > limitBytes) {
      residentBases.evictBases(false, memory.getUsedBytes() - limitBytes);
      evictCachedRows(
          store -> store.getCache().getMemoryBytes(),
          Math.min(memory.getUsedBytes() - limitBytes, countExcessCachedRowBytes()));
      // The memory of background work displaces no active base: that work spills to disk instead.
      residentBases.evictBases(true, sumBytes(LiveRows::getMemoryBytes) - limitBytes);
    }
  }

  /** Takes the old generations first, and the young ones in a second pass. */
  private void evictCachedRows(ToLongFunction<LiveRows> getBytes, long byteCount) {
    long remainingBytes = byteCount;
    for (int pass = 0; pass < 2 && remainingBytes > 0; pass++) {
      for (LiveRows store : sortDescending(stores, getBytes)) {
        if (remainingBytes > 0) {
          remainingBytes -= getBytes.applyAsLong(store);
          store.getCache().evictOldRows();
          remainingBytes += getBytes.applyAsLong(store);
        }
      }
    }
  }

  /** Returns the stores that have any bytes, largest first. */
  private static List<LiveRows> sortDescending(
      Collection<LiveRows> candidates, ToLongFunction<LiveRows> getBytes) {
    record Sized(LiveRows store, long byteCount) {}
    return candidates.stream()
        .map(store -> new Sized(store, getBytes.applyAsLong(store)))
        .filter(sized -> sized.byteCount() > 0)
        .sorted(Comparator.comparingLong(sized -> -sized.byteCount()))
        .map(Sized::store)
        .toList();
  }

  private long countMerges() {
    return plannedStores.stream().filter(LiveRows::hasMergeTask).count();
  }

  private long countCachedRowBytes() {
    return sumBytes(store -> store.getCache().getMemoryBytes());
  }

  private long countExcessCachedRowBytes() {
    return Math.max(
        0, countCachedRowBytes() - (long) (memory.getLimitBytes() * CACHED_ROW_FRACTION));
  }

  private long sumBytes(ToLongFunction<LiveRows> getBytes) {
    return stores.stream().mapToLong(getBytes).sum();
  }
}
