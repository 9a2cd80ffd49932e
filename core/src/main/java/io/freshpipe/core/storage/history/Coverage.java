package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Assigns each offset to at most one intact segment. Immutable. */
final class Coverage {
  static final Coverage EMPTY = new Coverage(null, Map.of());

  private final @Nullable RangeTree tree;
  // Updated with each change, since a sum over all segments would stall the event loop.
  private final Map<Long, Long> recordCountsBySection;
  // In offset order. The last one extends to Long.MAX_VALUE.
  private final List<Gap> gaps;
  private final Map<Long, Long> unerasedOffsetsByErasureId = new ConcurrentHashMap<>(0);

  /** Missing offsets, with an upper bound of their event times. */
  private record Gap(OffsetRange offsets, long maxEventTime) {}

  private Coverage(@Nullable RangeTree tree, Map<Long, Long> recordCountsBySection) {
    this.tree = tree;
    this.recordCountsBySection = recordCountsBySection;
    List<Gap> descending = new ArrayList<>(List.of(new Gap(OffsetRange.ALL, Long.MAX_VALUE)));
    subtractRanges(tree, descending);
    gaps = descending.reversed().stream().filter(gap -> !gap.offsets().isEmpty()).toList();
  }

  /** Returns a coverage in which {@code segments} supply {@code offsets}, as far as they can. */
  Coverage reassignOffsets(OffsetRange offsets, Collection<Segment> segments) {
    List<SegmentRange> ranges =
        resolveOverlaps(segments).stream()
            .filter(range -> range.getOffsets().overlaps(offsets))
            .map(
                range ->
                    new SegmentRange(range.getSegment(), range.getOffsets().intersect(offsets)))
            .toList();
    RangeTree newTree = RangeTree.replaceOffsets(tree, offsets, ranges);
    Map<Long, Long> recordCounts = new HashMap<>(recordCountsBySection);
    addRecordCounts(tree, offsets, -1, recordCounts);
    addRecordCounts(newTree, offsets, 1, recordCounts);
    return new Coverage(newTree, Map.copyOf(recordCounts));
  }

  /** Includes the ranges adjacent to {@code offsets}, which a reassignment may have clipped. */
  private static void addRecordCounts(
      @Nullable RangeTree tree, OffsetRange offsets, int sign, Map<Long, Long> recordCounts) {
    RangeTree.searchDescending(
            tree,
            bounds ->
                bounds.lastOffset() >= offsets.afterOffset()
                    && bounds.firstOffset() - 1 <= offsets.throughOffset())
        .forEachRemaining(
            range -> {
              for (SectionSummary section : range.getSegment().getSummary().sections()) {
                recordCounts.merge(
                    section.sectionId(), sign * range.getRecordCount(section), Long::sum);
              }
            });
  }

  Iterator<SegmentRange> searchDescending(Predicate<RangeTree.Bounds> mayMatch) {
    return RangeTree.searchDescending(tree, mayMatch);
  }

  /** Returns the ranges that overlap {@code offsets}, in order. */
  List<SegmentRange> findRanges(OffsetRange offsets) {
    List<SegmentRange> ranges = new ArrayList<>();
    searchDescending(bounds -> bounds.overlaps(offsets)).forEachRemaining(ranges::add);
    return ranges.reversed();
  }

  /** Returns the last offset whose segment lacks an erasure through {@code erasureId}, or 0. */
  long findLastUnerasedOffset(long erasureId) {
    return erasureId == 0
        ? 0
        : unerasedOffsetsByErasureId.computeIfAbsent(
            erasureId,
            _ ->
                findRanges(OffsetRange.ALL).stream()
                    .filter(range -> range.getSegment().getSummary().erasureId() < erasureId)
                    .mapToLong(SegmentRange::getLastOffset)
                    .max()
                    .orElse(0));
  }

  boolean usesSegment(Segment segment) {
    return findRanges(segment.getName().getOffsets()).stream()
        .anyMatch(range -> range.getSegment().equals(segment));
  }

  long getMaxEventTime() {
    return tree == null ? Long.MIN_VALUE : tree.bounds.maxEventTime();
  }

  /** Returns the number of stored records. It is an upper bound while segments overlap. */
  long getRecordCount() {
    return tree == null ? 0 : tree.bounds.recordCount();
  }

  /** Returns a section's part of {@link #getRecordCount()}. */
  long getRecordCount(long sectionId) {
    return recordCountsBySection.getOrDefault(sectionId, 0L);
  }

  /** Takes each offset from the newest intact segment, so that a rewrite replaces its input. */
  private static List<SegmentRange> resolveOverlaps(Collection<Segment> segments) {
    List<SegmentRange> ranges = new ArrayList<>();
    Deque<Segment> unstarted =
        new ArrayDeque<>(
            segments.stream()
                .filter(Segment::isIntact)
                .sorted(Comparator.comparingLong(segment -> segment.getName().firstOffset()))
                .toList());
    PriorityQueue<Segment> started =
        new PriorityQueue<>(Comparator.comparingLong(segment -> -segment.getName().sequence()));
    long coveredOffset = 0;
    while (!unstarted.isEmpty() || !started.isEmpty()) {
      long nextStart =
          unstarted.isEmpty() ? Long.MAX_VALUE : unstarted.getFirst().getName().firstOffset() - 1;
      if (started.isEmpty() || nextStart <= coveredOffset) {
        coveredOffset = Math.max(coveredOffset, nextStart);
        started.add(unstarted.remove());
      } else if (started.element().getName().lastOffset() <= coveredOffset) {
        started.remove();
      } else {
        Segment newest = started.element();
        boolean continuesLast = !ranges.isEmpty() && ranges.getLast().getSegment().equals(newest);
        long afterOffset = continuesLast ? ranges.removeLast().getFirstOffset() - 1 : coveredOffset;
        coveredOffset = Math.min(nextStart, newest.getName().lastOffset());
        ranges.add(new SegmentRange(newest, new OffsetRange(afterOffset, coveredOffset)));
      }
    }
    return ranges;
  }

  /** Returns an upper bound of the event times of all offsets before {@code batch}. */
  long computeMaxPrecedingTime(RecordBatch batch) {
    if (batch.firstOffset() == 1) {
      return Long.MIN_VALUE;
    }
    long maxTime = batch.logAppendTime() + RecordTimes.MAX_STORED_LEAD_MILLIS;
    for (SegmentRange range :
        findRanges(new OffsetRange(batch.firstOffset() - 2, Long.MAX_VALUE))) {
      maxTime = Math.min(maxTime, range.getSegment().getSummary().maxPrefixTime());
    }
    return maxTime;
  }

  boolean covers(OffsetRange offsets) {
    for (Gap gap : gaps) {
      if (gap.offsets().overlaps(offsets)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the missing parts of {@code offsets}, in order. */
  List<OffsetRange> findGaps(OffsetRange offsets) {
    if (covers(offsets)) {
      return List.of();
    }
    return gaps.stream()
        .map(gap -> gap.offsets().intersect(offsets))
        .filter(gap -> !gap.isEmpty())
        .toList();
  }

  /**
   * Returns an upper bound of the event times of the missing records up to {@code throughOffset},
   * or {@link Long#MIN_VALUE} if none is missing.
   */
  long getMaxMissingEventTime(long throughOffset) {
    long maxTime = Long.MIN_VALUE;
    for (Gap gap : gaps) {
      if (gap.offsets().afterOffset() < throughOffset) {
        maxTime = Math.max(maxTime, gap.maxEventTime());
      }
    }
    return maxTime;
  }

  /**
   * Removes the offsets of {@code tree} from the last of {@code descendingGaps}, which has them.
   */
  private static void subtractRanges(@Nullable RangeTree tree, List<Gap> descendingGaps) {
    if (tree == null) {
      return;
    }
    if (tree.bounds.hasGap()) {
      subtractRanges(tree.right, descendingGaps);
      subtractBounds(tree.ownBounds, descendingGaps);
      subtractRanges(tree.left, descendingGaps);
    } else {
      subtractBounds(tree.bounds, descendingGaps);
    }
  }

  private static void subtractBounds(RangeTree.Bounds bounds, List<Gap> descendingGaps) {
    Gap gap = descendingGaps.removeLast();
    descendingGaps.add(
        new Gap(
            new OffsetRange(bounds.lastOffset(), gap.offsets().throughOffset()),
            gap.maxEventTime()));
    descendingGaps.add(
        new Gap(
            new OffsetRange(0, bounds.firstOffset() - 1),
            Math.min(gap.maxEventTime(), bounds.minPrefixTime())));
  }
}
