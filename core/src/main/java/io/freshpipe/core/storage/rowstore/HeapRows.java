package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows that are too large to decode for each access. Their ids are negative. */
final class HeapRows {
  /** A measurement visits every object of the row, so it must be rarer than its reads. */
  private static final int MAX_UNACCOUNTED_UPDATE_BYTES = 2048;

  /** A larger row is measured after one byte of updates for this many of its own. */
  private static final int ROW_BYTES_PER_UNACCOUNTED_BYTE = 512;

  private static final class Entry {
    final RowState row;
    long accountedBytes;
    int unaccountedUpdateBytes;

    Entry(RowState row) {
      this.row = row;
    }
  }

  private final List<@Nullable Entry> entries = new ArrayList<>();
  private final ArrayDeque<Integer> freeIds = new ArrayDeque<>(0);
  private long heapBytes;

  static boolean isHeapRowId(int stateLength) {
    return stateLength < 0;
  }

  int addRow(RowState row) {
    if (freeIds.isEmpty()) {
      entries.add(null);
      freeIds.addLast(-entries.size());
    }
    int id = freeIds.removeLast();
    entries.set(~id, new Entry(row));
    updateAccounting(id);
    return id;
  }

  long getRowBytes(int id) {
    return getEntry(id).accountedBytes;
  }

  RowState getRow(int id) {
    return getEntry(id).row;
  }

  /**
   * Notes that a row has taken updates, and measures it again after a number in proportion to its
   * size.
   */
  void recordUpdates(int id, int byteCount) {
    Entry entry = getEntry(id);
    entry.unaccountedUpdateBytes += byteCount;
    if (entry.unaccountedUpdateBytes
        > Math.max(
            MAX_UNACCOUNTED_UPDATE_BYTES, entry.accountedBytes / ROW_BYTES_PER_UNACCOUNTED_BYTE)) {
      updateAccounting(id);
    }
  }

  /** Records the current size of a row that has changed. */
  void updateAccounting(int id) {
    Entry entry = getEntry(id);
    long byteCount = entry.row.estimateHeapBytes();
    heapBytes += byteCount - entry.accountedBytes;
    entry.accountedBytes = byteCount;
    entry.unaccountedUpdateBytes = 0;
  }

  void removeRow(int id) {
    heapBytes -= getEntry(id).accountedBytes;
    entries.set(~id, null);
    freeIds.addLast(id);
  }

  void clear() {
    entries.clear();
    freeIds.clear();
    heapBytes = 0;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  private Entry getEntry(int id) {
    return Objects.requireNonNull(entries.get(~id));
  }
}
