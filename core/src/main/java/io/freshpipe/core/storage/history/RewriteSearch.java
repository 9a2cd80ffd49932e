package io.freshpipe.core.storage.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Finds a partition's next rewrite with a constant amount of work. Each call examines the newest
 * segments, and one window that cycles through the others and stays wherever it finds work.
 */
final class RewriteSearch {
  private static final int WINDOW_RANGE_COUNT = RewritePlanner.MAX_FAN_IN + 96;

  private final LongSupplier maxHeapBytes;
  private long windowEndOffset = Long.MAX_VALUE;
  private Predicate<Segment> isInput = _ -> true;
  private Predicate<SegmentRange> isCompactionDue = _ -> false;

  RewriteSearch(LongSupplier maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Restricts later searches to the segments that {@code isAllowed} accepts. */
  void restrictInputs(Predicate<Segment> isAllowed) {
    isInput = isAllowed;
  }

  /** Makes later searches that find no other work return a range that {@code isDue} accepts. */
  void selectCompactions(Predicate<SegmentRange> isDue) {
    isCompactionDue = isDue;
  }

  /** Returns the adjacent ranges to rewrite, or an empty list. */
  List<SegmentRange> findInputs(
      Coverage coverage,
      RetentionRules rules,
      long logTimeMillis,
      long freeBytes,
      boolean allowsMerge) {
    Iterator<SegmentRange> newest = coverage.searchDescending(_ -> true);
    long sealedLogAppendTime =
        newest.hasNext() ? newest.next().getSegment().getSummary().maxLogAppendTime() : 0;
    Function<List<SegmentRange>, List<SegmentRange>> planRewrite =
        window -> {
          List<SegmentRange> ranges =
              window.stream().filter(range -> isInput.test(range.getSegment())).toList();
          RewritePlanner planner =
              new RewritePlanner(
                  ranges, rules, logTimeMillis, sealedLogAppendTime, maxHeapBytes.getAsLong());
          List<SegmentRange> expired = planner.planRetention(freeBytes);
          if (!expired.isEmpty() || !allowsMerge) {
            return expired;
          }
          List<SegmentRange> merged = planner.planMerge();
          return merged.isEmpty()
              ? ranges.stream().filter(isCompactionDue).limit(1).toList()
              : merged;
        };
    List<SegmentRange> window = collectWindow(coverage, windowEndOffset, sealedLogAppendTime);
    List<SegmentRange> inputs = planRewrite.apply(window);
    boolean isNewestWindow = windowEndOffset == Long.MAX_VALUE;
    if (inputs.isEmpty() || isNewestWindow) {
      // Windows overlap, so that a merge can start at any range.
      windowEndOffset =
          window.size() < WINDOW_RANGE_COUNT
              ? Long.MAX_VALUE
              : window.get(RewritePlanner.MAX_FAN_IN).getLastOffset();
    }
    return inputs.isEmpty() && !isNewestWindow
        ? planRewrite.apply(collectWindow(coverage, Long.MAX_VALUE, sealedLogAppendTime))
        : inputs;
  }

  /** Recent ranges cannot be merged, so they do not count toward the window's size. */
  private static List<SegmentRange> collectWindow(
      Coverage coverage, long endOffset, long sealedLogAppendTime) {
    List<SegmentRange> window = new ArrayList<>();
    Iterator<SegmentRange> ranges =
        coverage.searchDescending(bounds -> bounds.firstOffset() <= endOffset);
    for (int olderCount = 0; olderCount < WINDOW_RANGE_COUNT && ranges.hasNext(); ) {
      window.add(ranges.next());
      olderCount += RewritePlanner.isRecent(window.getLast(), sealedLogAppendTime) ? 0 : 1;
    }
    Collections.reverse(window);
    return window;
  }
}
