package io.freshpipe.core.storage.rowstore;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Chooses the bases that stay in memory: active ones first, and those with the most reads a byte.
 */
final class ResidentBases {
  /** A base displaces only those with this many times its bytes for each read. */
  private static final double DISPLACEMENT_RATIO = 2;

  /** A load has one read in flight, which leaves a disk mostly idle. */
  private static final int MAX_RECOVERY_LOAD_COUNT = 3;

  private static final Comparator<LiveRows> LOAD_ORDER =
      Comparator.comparingDouble(LiveRows::computeBaseBytesPerRead);

  private final Collection<LiveRows> stores;
  private final long maxQueuedBytes;
  // Housekeeping fills it, so that the end of a load does not visit every store.
  private final Queue<LiveRows> loadQueue = new ArrayDeque<>();

  /**
   * A queue beyond {@code maxQueuedBytes} would outlast the free memory that it was planned for.
   */
  ResidentBases(Collection<LiveRows> stores, long maxQueuedBytes) {
    this.stores = stores;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  void removeStore(LiveRows store) {
    loadQueue.remove(store);
  }

  /** Returns the bases to load next, in order. Inactive ones wait for all active ones. */
  List<LiveRows> listLoadCandidates(Collection<LiveRows> plannedStores, long nowNanos) {
    List<LiveRows> candidates = new ArrayList<>();
    for (LiveRows store : plannedStores) {
      if (store.isLoadingImage()) {
        return List.of();
      }
      if (!store.getBase().isResident() && store.canStartTask(nowNanos)) {
        candidates.add(store);
      }
    }
    if (candidates.stream().anyMatch(LiveRows::isActive)) {
      candidates.removeIf(store -> !store.isActive());
    }
    candidates.sort(LOAD_ORDER);
    return candidates;
  }

  /**
   * Starts the loads of recovering bases that fit in {@code freeBytes}, several at once. Returns
   * whether any is running.
   */
  boolean startRecoveryLoads(Collection<LiveRows> plannedStores, long freeBytes, long nowNanos) {
    List<LiveRows> loading = new ArrayList<>();
    List<LiveRows> waiting = new ArrayList<>();
    for (LiveRows store : plannedStores) {
      if (store.isLoadingImage()) {
        loading.add(store);
      } else if (store.isRecovering()
          && !store.getBase().isResident()
          && store.canStartTask(nowNanos)) {
        waiting.add(store);
      }
    }
    waiting.sort(LOAD_ORDER);
    // The pages that the running loads have already taken count twice.
    long remainingBytes = freeBytes - sumCapacityBytes(loading);
    for (LiveRows store : waiting) {
      remainingBytes -= PagedBuffer.computeCapacity(store.getBase().getSizeBytes());
      if (remainingBytes < 0 || loading.size() >= MAX_RECOVERY_LOAD_COUNT) {
        break;
      }
      store.startImageLoad();
      loading.add(store);
    }
    return loading.stream().anyMatch(LiveRows::isRecovering);
  }

  /** Loads the candidates that fit in {@code freeBytes}, and returns whether any does. */
  boolean tryLoadBases(List<LiveRows> candidates, long freeBytes) {
    loadQueue.clear();
    long queuedBytes = 0;
    for (LiveRows store : candidates) {
      long sizeBytes = PagedBuffer.computeCapacity(store.getBase().getSizeBytes());
      if (queuedBytes <= maxQueuedBytes && queuedBytes + sizeBytes <= freeBytes) {
        queuedBytes += sizeBytes;
        loadQueue.add(store);
      }
    }
    boolean isLoading = !loadQueue.isEmpty();
    startNextLoad();
    return isLoading;
  }

  /**
   * Loads a base, if far less read ones of the same priority are resident and can make up {@code
   * freeBytes}. Returns whether it does.
   */
  boolean tryDisplaceBases(LiveRows candidate, long freeBytes) {
    double minBytesPerRead = DISPLACEMENT_RATIO * candidate.computeBaseBytesPerRead();
    List<LiveRows> displaceable = listResident(candidate.isActive());
    displaceable.removeIf(store -> store.computeBaseBytesPerRead() <= minBytesPerRead);
    long missingBytes = PagedBuffer.computeCapacity(candidate.getBase().getSizeBytes()) - freeBytes;
    if (displaceable.isEmpty() || sumImageBytes(displaceable) < missingBytes) {
      return false;
    }
    evictBases(candidate.isActive(), missingBytes);
    candidate.startImageLoad();
    return true;
  }

  void startNextLoad() {
    loadQueue.removeIf(
        store -> store.isMerging() || store.isLoadingImage() || store.getBase().isResident());
    if (!loadQueue.isEmpty()) {
      loadQueue.remove().startImageLoad();
    }
  }

  long countInactiveBytes() {
    return sumImageBytes(listResident(false));
  }

  /** Evicts active or inactive bases, until {@code byteCount} are freed. */
  void evictBases(boolean isActive, long byteCount) {
    if (byteCount <= 0) {
      return;
    }
    List<LiveRows> resident = listResident(isActive);
    resident.sort(LOAD_ORDER);
    for (long remainingBytes = byteCount; remainingBytes > 0 && !resident.isEmpty(); ) {
      RowBase base = resident.removeLast().getBase();
      remainingBytes -= base.getImageBytes();
      base.evictImage();
    }
  }

  private List<LiveRows> listResident(boolean isActive) {
    List<LiveRows> resident = new ArrayList<>(stores);
    resident.removeIf(
        store -> store.getBase().getImageBytes() == 0 || store.isActive() != isActive);
    return resident;
  }

  /** Returns the memory that the images of {@code candidates} would take. */
  static long sumCapacityBytes(List<LiveRows> candidates) {
    return candidates.stream()
        .mapToLong(store -> PagedBuffer.computeCapacity(store.getBase().getSizeBytes()))
        .sum();
  }

  private static long sumImageBytes(List<LiveRows> resident) {
    return resident.stream().mapToLong(store -> store.getBase().getImageBytes()).sum();
  }
}
