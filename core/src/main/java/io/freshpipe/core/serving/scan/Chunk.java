package io.freshpipe.core.serving.scan;

import io.freshpipe.protocol.record.RecordKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All needed records of a range of keys and a range of ranks. It lowers the end of either range to
 * stay within its size limit.
 */
final class Chunk {
  private static final int RECORD_OVERHEAD_BYTES = 104;
  private static final int KEY_OVERHEAD_BYTES = 160;

  /**
   * A copy of a record.
   *
   * @param bytes in the format of {@link RecordCursor}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Entry(
      byte[] bytes,
      Rank rank,
      long logAppendTime,
      long orderCap,
      RecordKind kind,
      boolean isBackfill,
      boolean isSelected) {

    long estimateHeapBytes() {
      return (long) RECORD_OVERHEAD_BYTES + bytes.length;
    }
  }

  private final NavigableMap<byte[], List<Entry>> entriesByKey =
      new TreeMap<>(Arrays::compareUnsigned);
  private final byte[] startKey;
  private final Rank startRank;
  private final long maxBytes;
  private byte @Nullable [] endKey;
  private Rank endRank;
  private long heapBytes;
  // The key of the last entry and its list, until an entry is removed.
  private byte @Nullable [] lastKey;
  private List<Entry> lastEntries = List.of();

  Chunk(byte[] startKey, byte @Nullable [] endKey, Rank startRank, Rank endRank, long maxBytes) {
    this.startKey = startKey;
    this.endKey = endKey;
    this.startRank = startRank;
    this.endRank = endRank;
    this.maxBytes = maxBytes;
  }

  byte[] getStartKey() {
    return startKey;
  }

  /** Returns null if the range has no end. */
  byte @Nullable [] getEndKey() {
    return endKey;
  }

  Rank getEndRank() {
    return endRank;
  }

  boolean overlapsKeys(byte[] firstKey, byte[] lastKey) {
    return Arrays.compareUnsigned(lastKey, startKey) >= 0
        && (endKey == null || Arrays.compareUnsigned(firstKey, endKey) < 0);
  }

  boolean overlapsRanks(Rank minRank, Rank maxRank) {
    return !maxRank.isBefore(startRank) && minRank.isBefore(endRank);
  }

  /**
   * Adds an entry within both ranges.
   *
   * @param unreadRank no entry that is yet to be added has a lower rank
   */
  @SuppressWarnings("ReferenceEquality") // A run of records shares its key's array.
  void addEntry(byte[] key, Entry entry, Rank unreadRank) {
    if (key != lastKey) {
      lastKey = key;
      lastEntries = entriesByKey.computeIfAbsent(key, _ -> new ArrayList<>());
      heapBytes += lastEntries.isEmpty() ? KEY_OVERHEAD_BYTES + key.length : 0;
    }
    lastEntries.add(entry);
    heapBytes += entry.estimateHeapBytes();
    if (heapBytes > maxBytes && !tryEndBefore(unreadRank)) {
      shrinkRanges();
    }
  }

  /** Ends the ranks before {@code unreadRank}, if that leaves a chunk that is worth a fold. */
  boolean tryEndBefore(Rank unreadRank) {
    boolean isLargeEnough =
        heapBytes > maxBytes / 2
            && entriesByKey.values().stream()
                    .flatMap(List::stream)
                    .filter(entry -> entry.rank().isBefore(unreadRank))
                    .mapToLong(Entry::estimateHeapBytes)
                    .sum()
                > maxBytes / 4;
    if (isLargeEnough) {
      lowerEndRank(unreadRank);
    }
    return isLargeEnough;
  }

  void lowerEndKey(byte[] newEndKey) {
    endKey = newEndKey;
    entriesByKey.tailMap(newEndKey, true).clear();
  }

  /** Removes the lowest key, and returns it with its entries in order. */
  Map.@Nullable Entry<byte[], List<Entry>> pollKey() {
    Map.Entry<byte[], List<Entry>> first = entriesByKey.pollFirstEntry();
    if (first != null) {
      first.getValue().sort(Comparator.comparing(Entry::rank));
    }
    return first;
  }

  /** Prefers fewer keys, since every block of a segment spans nearly all of its ranks. */
  private void shrinkRanges() {
    lastKey = null;
    while (heapBytes > maxBytes * 3 / 4 && entriesByKey.size() > 1) {
      Map.Entry<byte[], List<Entry>> last = Objects.requireNonNull(entriesByKey.pollLastEntry());
      endKey = last.getKey();
      heapBytes -= estimateHeapBytes(last);
    }
    List<Entry> entries = Objects.requireNonNull(entriesByKey.firstEntry()).getValue();
    if (heapBytes > maxBytes * 3 / 4 && entries.size() > 1) {
      endKey = ScanPosition.computeSuccessor(entriesByKey.firstKey());
      entries.sort(Comparator.comparing(Entry::rank));
      lowerEndRank(entries.get(entries.size() * 3 / 4).rank());
    }
  }

  private void lowerEndRank(Rank newEndRank) {
    lastKey = null;
    endRank = newEndRank;
    entriesByKey
        .values()
        .forEach(entries -> entries.removeIf(entry -> !entry.rank().isBefore(endRank)));
    entriesByKey.values().removeIf(List::isEmpty);
    heapBytes = entriesByKey.entrySet().stream().mapToLong(Chunk::estimateHeapBytes).sum();
  }

  private static long estimateHeapBytes(Map.Entry<byte[], List<Entry>> keyEntries) {
    return KEY_OVERHEAD_BYTES
        + keyEntries.getKey().length
        + keyEntries.getValue().stream().mapToLong(Entry::estimateHeapBytes).sum();
  }
}
