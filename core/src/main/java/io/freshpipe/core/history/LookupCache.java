package io.freshpipe.core.history;

import java.io.IOException;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's least-recently-used cache of filters and block indexes. Sparse filters, which most late
 * events test, keep three quarters of it whatever a backfill reads. Thread-safe.
 */
final class LookupCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final long capacityBytes;
  private final Pool sparsePool = new Pool();
  private final Pool pagePool = new Pool();

  private record Key(Segment segment, long position) {}

  private record Entry(Object value, long sizeBytes) {}

  private static final class Pool {
    final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    long usedBytes;
  }

  LookupCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getSparseCapacityBytes() {
    return capacityBytes / 4 * 3;
  }

  /**
   * Returns all pages of a sparse filter, which it reads from {@code file} unless they are cached.
   */
  byte[][] loadSparseFilter(Segment segment, FilterSummary filter, SegmentFile file)
      throws IOException {
    Key key = new Key(segment, filter.position());
    byte[][] pages = findInPool(sparsePool, key, byte[][].class);
    if (pages == null) {
      pages = file.readFilterPages(filter, 0, filter.pageCount()).toArray(byte[][]::new);
      putInPool(sparsePool, key, pages, filter.getSizeBytes());
    }
    return pages;
  }

  /** Returns the value that was decoded from {@code position} of a segment, if it is cached. */
  <T> @Nullable T findValue(Segment segment, long position, Class<T> type) {
    return findInPool(pagePool, new Key(segment, position), type);
  }

  void putValue(Segment segment, long position, Object value, long valueBytes) {
    putInPool(pagePool, new Key(segment, position), value, valueBytes);
  }

  private synchronized <T> @Nullable T findInPool(Pool pool, Key key, Class<T> type) {
    Entry entry = pool.entries.get(key);
    return entry == null ? null : type.cast(entry.value());
  }

  private synchronized void putInPool(Pool pool, Key key, Object value, long valueBytes) {
    Entry entry = new Entry(value, valueBytes + ENTRY_OVERHEAD_BYTES);
    Entry replaced = pool.entries.put(key, entry);
    pool.usedBytes += entry.sizeBytes() - (replaced == null ? 0 : replaced.sizeBytes());
    while (sparsePool.usedBytes + pagePool.usedBytes > capacityBytes) {
      Pool evicting = sparsePool.usedBytes > getSparseCapacityBytes() ? sparsePool : pagePool;
      evicting.usedBytes -= evicting.entries.pollFirstEntry().getValue().sizeBytes();
    }
  }
}
