package io.freshpipe.core.storage.history;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of filters, block indexes and small segments. Sparse filters, which most late
 * events test, keep seven eighths of it whatever a backfill reads. Their segments refer to them, so
 * a test takes no lock, and they are evicted by the clock algorithm. Thread-safe.
 *
 * <p>No method waits for the lock, since its holder may be a descheduled worker of idle priority.
 * Without the lock, a search is a miss, an addition is skipped, and a removal is left to a later
 * holder.
 */
final class LookupCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final long MAX_PAGE_BYTES = 64L << 20;

  private final LongUnaryOperator capacityBytes;
  private final Lock lock;
  private final Queue<Segment> deletedSegments = new ConcurrentLinkedQueue<>();
  private final LinkedHashSet<SparseFilter> sparseFilters = new LinkedHashSet<>();
  // Least recently used first.
  private final LinkedHashMap<Key, Entry> pages = new LinkedHashMap<>(16, 0.75f, true);
  private long sparseBytes;
  private long pageBytes;

  private record Key(Segment segment, long position) {}

  private record Entry(Object value, long sizeBytes) {}

  LookupCache(LongUnaryOperator capacityBytes) {
    this(capacityBytes, new ReentrantLock());
  }

  LookupCache(LongUnaryOperator capacityBytes, Lock lock) {
    this.lock = lock;
    this.capacityBytes = capacityBytes;
  }

  long getSparseCapacityBytes() {
    return computeSparseLimitBytes(capacityBytes.applyAsLong(sparseBytes + pageBytes));
  }

  /** Evicts what exceeds the current capacity. */
  void trimToCapacity() {
    runIfUnlocked(this::evictToCapacity);
  }

  /** Returns a sparse filter, which it reads from {@code file} unless it is cached. */
  SparseFilter loadSparseFilter(
      Segment segment, SectionSummary section, FilterSummary summary, SegmentFile file)
      throws IOException {
    SparseFilter filter = segment.findCachedFilter(summary);
    if (filter == null) {
      filter =
          new SparseFilter(
              segment, section, summary, file.readFilterPages(summary, 0, summary.pageCount()));
      addSparseFilter(filter);
    }
    return filter;
  }

  /** Drops the sparse filters of a segment whose file is being deleted. */
  void removeSparseFilters(Segment segment) {
    deletedSegments.add(segment);
    runIfUnlocked(() -> {});
  }

  /** Returns the value that was decoded from {@code position} of a segment, if it is cached. */
  <T> @Nullable T findValue(Segment segment, long position, Class<T> type) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      Entry entry = pages.get(new Key(segment, position));
      return entry == null ? null : type.cast(entry.value());
    } finally {
      lock.unlock();
    }
  }

  void putValue(Segment segment, long position, Object value, long valueBytes) {
    Entry entry = new Entry(value, valueBytes + ENTRY_OVERHEAD_BYTES);
    runIfUnlocked(
        () -> {
          Entry replaced = pages.put(new Key(segment, position), entry);
          pageBytes += entry.sizeBytes() - (replaced == null ? 0 : replaced.sizeBytes());
          evictToCapacity();
        });
  }

  private void addSparseFilter(SparseFilter filter) {
    runIfUnlocked(
        () -> {
          if (filter.segment.findCachedFilter(filter.summary) == null) {
            sparseFilters.add(filter);
            filter.segment.addCachedFilter(filter);
            sparseBytes += filter.summary.getSizeBytes() + ENTRY_OVERHEAD_BYTES;
            evictToCapacity();
          }
        });
  }

  private void runIfUnlocked(Runnable update) {
    if (lock.tryLock()) {
      try {
        while (!deletedSegments.isEmpty()) {
          deletedSegments.remove().getCachedFilters().forEach(this::removeSparseFilter);
        }
        update.run();
      } finally {
        lock.unlock();
      }
    }
  }

  private void removeSparseFilter(SparseFilter filter) {
    sparseFilters.remove(filter);
    filter.segment.removeCachedFilter(filter);
    sparseBytes -= filter.summary.getSizeBytes() + ENTRY_OVERHEAD_BYTES;
  }

  private static long computeSparseLimitBytes(long limitBytes) {
    return limitBytes / 8 * 7;
  }

  private void evictToCapacity() {
    long limitBytes = capacityBytes.applyAsLong(sparseBytes + pageBytes);
    while (pageBytes > MAX_PAGE_BYTES || sparseBytes + pageBytes > limitBytes) {
      if (pageBytes > MAX_PAGE_BYTES || sparseBytes <= computeSparseLimitBytes(limitBytes)) {
        pageBytes -= pages.pollFirstEntry().getValue().sizeBytes();
        continue;
      }
      SparseFilter oldest = sparseFilters.getFirst();
      if (oldest.isReferenced) {
        oldest.isReferenced = false;
        sparseFilters.addLast(oldest);
      } else {
        removeSparseFilter(oldest);
      }
    }
  }
}
