package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Selects the most frequent values of a {@link CountTable}: by descending count, and then by
 * ascending value. A repeated selection looks only at the leading values of the previous one, and
 * at those whose counts have risen since.
 */
final class TopValues {
  /** A smaller table is scanned each time. */
  private static final int MIN_TRACKED_SIZE = 64;

  /** With more candidates than asked for, a few falling counts cause no scan. */
  private static final int SPARE_CANDIDATE_COUNT = 32;

  private final CountTable table;
  private final FieldType type;
  // May have repetitions. Every other value follows the value at cutIndex with the count cutCount.
  private int[] candidates = {};
  private int candidateCount;
  private int cutIndex;
  // Long.MAX_VALUE if the candidates are unknown, and 0 if they are all values.
  private long cutCount = Long.MAX_VALUE;
  private int maxLimit;

  TopValues(CountTable table, FieldType type) {
    this.table = table;
    this.type = type;
  }

  /** Must follow each rise of a count. */
  void onCountRaised(int index) {
    if (!isWithinCut(index)) {
      return;
    }
    if (candidateCount == candidates.length) {
      // This bounds the memory of a row that is no longer read.
      sortCandidates();
    }
    candidates[candidateCount++] = index;
  }

  /** Returns the indexes of at most {@code limit} values with positive counts, in order. */
  List<Integer> selectIndexes(int limit) {
    if (table.size < MIN_TRACKED_SIZE) {
      return selectFirst(IntStream.range(0, table.size), limit);
    }
    maxLimit = Math.max(maxLimit, limit);
    List<Integer> indexes = sortCandidates();
    if (indexes.size() < limit && cutCount > 0) {
      cutCount = 0;
      indexes = keepCandidates(selectFirst(IntStream.range(0, table.size), getMaxCandidateCount()));
    }
    return indexes.subList(0, Math.min(limit, indexes.size()));
  }

  /** The candidates are nearly in order from the last call, so the sort takes linear time. */
  private List<Integer> sortCandidates() {
    List<Integer> sorted = new ArrayList<>(candidateCount);
    for (int i = 0; i < candidateCount; i++) {
      if (table.counts[candidates[i]] > 0 && isWithinCut(candidates[i])) {
        sorted.add(candidates[i]);
      }
    }
    sorted.sort(this::compareEntries);

    List<Integer> selected = new ArrayList<>(sorted.size());
    for (int i = 0; i < sorted.size() && selected.size() < getMaxCandidateCount(); i++) {
      if (i == 0 || !sorted.get(i).equals(sorted.get(i - 1))) {
        selected.add(sorted.get(i));
      }
    }
    return keepCandidates(selected);
  }

  private int getMaxCandidateCount() {
    return maxLimit + SPARE_CANDIDATE_COUNT;
  }

  private List<Integer> keepCandidates(List<Integer> selected) {
    int maxCount = getMaxCandidateCount();
    if (selected.size() == maxCount) {
      cutIndex = selected.getLast();
      cutCount = table.counts[cutIndex];
    }
    if (candidates.length < 4 * maxCount) {
      candidates = new int[4 * maxCount];
    }
    candidateCount = 0;
    for (int index : selected) {
      candidates[candidateCount++] = index;
    }
    return selected;
  }

  private boolean isWithinCut(int index) {
    long count = table.counts[index];
    return count > cutCount || (count == cutCount && compareValues(index, cutIndex) <= 0);
  }

  /** Returns the first {@code limit} of {@code indexes} that have positive counts, in order. */
  List<Integer> selectFirst(IntStream indexes, int limit) {
    Comparator<Integer> order = this::compareEntries;
    PriorityQueue<Integer> selected = new PriorityQueue<>(order.reversed());
    indexes.forEach(
        index -> {
          if (table.counts[index] > 0
              && (selected.size() < limit || compareEntries(index, selected.element()) < 0)) {
            selected.add(index);
            if (selected.size() > limit) {
              selected.remove();
            }
          }
        });
    return selected.stream().sorted(order).toList();
  }

  private int compareEntries(int left, int right) {
    return table.counts[left] == table.counts[right]
        ? compareValues(left, right)
        : Long.compare(table.counts[right], table.counts[left]);
  }

  private int compareValues(int left, int right) {
    return switch (type) {
      case STRING -> Arrays.compareUnsigned(table.strings[left], table.strings[right]);
      case DOUBLE ->
          Double.compare(
              Double.longBitsToDouble(table.keys[left]),
              Double.longBitsToDouble(table.keys[right]));
      case LONG, BOOLEAN -> Long.compare(table.keys[left], table.keys[right]);
    };
  }
}
