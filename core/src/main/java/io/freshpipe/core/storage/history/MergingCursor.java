package io.freshpipe.core.storage.history;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges sorted cursors with a binary heap. */
final class MergingCursor {
  private final PriorityQueue<SortedRecords> waiting =
      new PriorityQueue<>(MergingCursor::compareRecords);
  private final Deque<SortedRecords> unstarted;
  private @Nullable SortedRecords current;

  MergingCursor(List<? extends SortedRecords> inputs) {
    unstarted = new ArrayDeque<>(inputs);
  }

  /** Reads one more input's first record. Call it until it returns false, before {@link #next}. */
  boolean startNextInput() throws IOException {
    SortedRecords input = unstarted.poll();
    if (input != null && input.next()) {
      waiting.add(input);
    }
    return input != null;
  }

  /** Returns the input that is positioned at the next record, or null at the end. */
  @Nullable SortedRecords next() throws IOException {
    if (current != null && current.next()) {
      SortedRecords smallest = waiting.peek();
      if (smallest == null || compareRecords(current, smallest) < 0) {
        return current;
      }
      waiting.add(current);
    }
    current = waiting.poll();
    return current;
  }

  private static int compareRecords(SortedRecords left, SortedRecords right) {
    int leftStart = left.getKeyStart();
    int rightStart = right.getKeyStart();
    int keyOrder =
        Arrays.compareUnsigned(
            left.getKeyArray(),
            leftStart,
            leftStart + left.getKeyLength(),
            right.getKeyArray(),
            rightStart,
            rightStart + right.getKeyLength());
    return keyOrder != 0 ? keyOrder : Long.compare(left.getOffset(), right.getOffset());
  }
}
