package io.freshpipe.core.history;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A node's least-recently-used cache of filter pages and block indexes. Thread-safe. */
final class LookupCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final long capacityBytes;
  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;

  private record Key(Segment segment, long position) {}

  private record Entry(Object value, long sizeBytes) {}

  LookupCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the value that was decoded from {@code position} of a segment, if it is cached. */
  synchronized <T> @Nullable T findValue(Segment segment, long position, Class<T> type) {
    Entry entry = entries.get(new Key(segment, position));
    return entry == null ? null : type.cast(entry.value());
  }

  synchronized void putValue(Segment segment, long position, Object value, long valueBytes) {
    Entry entry = new Entry(value, valueBytes + ENTRY_OVERHEAD_BYTES);
    Entry replaced = entries.put(new Key(segment, position), entry);
    usedBytes += entry.sizeBytes() - (replaced == null ? 0 : replaced.sizeBytes());
    while (usedBytes > capacityBytes) {
      usedBytes -= entries.pollFirstEntry().getValue().sizeBytes();
    }
  }
}
