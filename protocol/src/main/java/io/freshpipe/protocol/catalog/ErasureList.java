package io.freshpipe.protocol.catalog;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Immutable erasures by ascending key hash and id. There can be 400,000, and a visit of each takes
 * an event loop over 10 ms, so no search or addition visits an erasure that it does not need.
 */
final class ErasureList extends AbstractList<Erasure> implements RandomAccess {
  private static final ErasureList EMPTY = new ErasureList(new Erasure[0], new long[0], Map.of());
  private static final Comparator<Erasure> BY_ID = Comparator.comparingLong(Erasure::id);

  private final Erasure[] erasures;
  private final long[] keyHashes;
  // Each list is in ascending order of the ids.
  private final Map<String, List<Erasure>> erasuresByEntity;
  // Sorted on demand, by a scan's worker.
  private volatile long @Nullable [] surrogates;

  private ErasureList(
      Erasure[] erasures, long[] keyHashes, Map<String, List<Erasure>> erasuresByEntity) {
    this.erasures = erasures;
    this.keyHashes = keyHashes;
    this.erasuresByEntity = erasuresByEntity;
  }

  static ErasureList copyOf(List<Erasure> erasures) {
    return erasures instanceof ErasureList list ? list : EMPTY.addErasures(erasures);
  }

  /** Returns a list that also has {@code added}, whose ids must exceed the present ones. */
  ErasureList addErasures(Collection<Erasure> added) {
    List<Erasure> sorted = new ArrayList<>(added);
    sorted.sort(BY_ID);
    Map<String, List<Erasure>> byEntity = new TreeMap<>();
    erasuresByEntity.forEach((entity, list) -> byEntity.put(entity, new ArrayList<>(list)));
    for (Erasure erasure : sorted) {
      byEntity.computeIfAbsent(erasure.entity(), entity -> new ArrayList<>()).add(erasure);
    }
    sorted.sort(Comparator.comparingLong(Erasure::keyHash));
    Erasure[] merged = new Erasure[size() + sorted.size()];
    long[] mergedHashes = new long[merged.length];
    for (int index = 0, oldIndex = 0; index < merged.length; index++) {
      int addedIndex = index - oldIndex;
      if (addedIndex == sorted.size()
          || (oldIndex < size() && keyHashes[oldIndex] <= sorted.get(addedIndex).keyHash())) {
        mergedHashes[index] = keyHashes[oldIndex];
        merged[index] = erasures[oldIndex++];
      } else {
        merged[index] = sorted.get(addedIndex);
        mergedHashes[index] = merged[index].keyHash();
      }
    }
    return new ErasureList(merged, mergedHashes, byEntity);
  }

  /** Adds the erasures with {@code keyHash} to {@code found}. */
  void collectErasures(long keyHash, List<Erasure> found) {
    // Hashes are uniform, so the search starts within about the root of the size from its result.
    int index = (int) ((keyHash * 0x1p-64 + 0.5) * size());
    int start = index;
    int end = index;
    for (int step = 16; start > 0 && keyHashes[start - 1] >= keyHash; step *= 2) {
      start = Math.max(0, start - step);
    }
    for (int step = 16; end < size() && keyHashes[end] <= keyHash; step *= 2) {
      end = Math.min(size(), end + step);
    }
    index = Arrays.binarySearch(keyHashes, start, end, keyHash);
    while (index > 0 && keyHashes[index - 1] == keyHash) {
      index--;
    }
    for (; index >= 0 && index < size() && keyHashes[index] == keyHash; index++) {
      found.add(erasures[index]);
    }
  }

  boolean containsSurrogate(long surrogate) {
    long[] sorted = surrogates;
    if (sorted == null) {
      sorted = stream().mapToLong(Erasure::surrogate).sorted().toArray();
      surrogates = sorted;
    }
    return Arrays.binarySearch(sorted, surrogate) >= 0;
  }

  /** Returns the erasures above {@code afterId} through {@code throughId}, for each entity. */
  Map<String, List<Erasure>> selectIds(long afterId, long throughId) {
    Map<String, List<Erasure>> selected = new TreeMap<>();
    erasuresByEntity.forEach(
        (entity, list) -> {
          int start = findIndexAfter(list, afterId);
          int end = findIndexAfter(list, throughId);
          if (start < end) {
            selected.put(entity, Collections.unmodifiableList(list.subList(start, end)));
          }
        });
    return selected;
  }

  @Override
  public Erasure get(int index) {
    return erasures[index];
  }

  @Override
  public int size() {
    return erasures.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof List<?> list && list.size() == size() && super.equals(list);
  }

  @Override
  @SuppressWarnings("RedundantOverride") // Equal lists have equal hash codes.
  public int hashCode() {
    return super.hashCode();
  }

  private static int findIndexAfter(List<Erasure> list, long id) {
    Erasure probe = new Erasure(id, "", 0, 0, 0, 0, 0);
    return ~Collections.binarySearch(list, probe, (entry, key) -> entry.id() <= key.id() ? -1 : 1);
  }
}
