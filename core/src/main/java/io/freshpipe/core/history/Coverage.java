package io.freshpipe.core.history;

import io.freshpipe.protocol.record.RecordBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Assigns each offset to at most one intact segment. Immutable.
 *
 * @param ranges in offset order, without overlap
 * @param gaps in offset order; the last one extends to {@link Long#MAX_VALUE}
 */
record Coverage(List<SegmentRange> ranges, List<Gap> gaps) {
  /** A leader refuses an event time more than 1 hour ahead of its clock. This adds a margin. */
  private static final long MAX_EVENT_TIME_LEAD_MILLIS = 65 * 60_000;

  /** Missing offsets, with an upper bound of their event times. */
  record Gap(OffsetRange offsets, long maxEventTime) {}

  /** Takes each offset from the newest intact segment, so that a rewrite replaces its input. */
  static Coverage resolve(List<Segment> segments) {
    List<SegmentRange> ranges = new ArrayList<>();
    Deque<Segment> unstarted =
        new ArrayDeque<>(segments.stream().filter(Segment::isIntact).toList());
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
    return new Coverage(List.copyOf(ranges), computeGaps(ranges));
  }

  /** Returns an upper bound of the event times of all offsets before {@code batch}. */
  long computeMaxPrecedingTime(RecordBatch batch) {
    if (batch.firstOffset() == 1) {
      return Long.MIN_VALUE;
    }
    long maxTime = batch.sourceTime() + MAX_EVENT_TIME_LEAD_MILLIS;
    for (SegmentRange range : ranges) {
      if (range.getLastOffset() >= batch.firstOffset() - 1) {
        maxTime = Math.min(maxTime, range.getSegment().getSummary().maxPrefixTime());
      }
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

  private static List<Gap> computeGaps(List<SegmentRange> ranges) {
    List<Gap> gaps = new ArrayList<>();
    long throughOffset = Long.MAX_VALUE;
    long maxTime = Long.MAX_VALUE;
    for (SegmentRange range : ranges.reversed()) {
      gaps.add(new Gap(new OffsetRange(range.getLastOffset(), throughOffset), maxTime));
      throughOffset = range.getFirstOffset() - 1;
      maxTime = Math.min(maxTime, range.getSegment().getSummary().maxPrefixTime());
    }
    gaps.add(new Gap(new OffsetRange(0, throughOffset), maxTime));
    return gaps.reversed().stream().filter(gap -> !gap.offsets().isEmpty()).toList();
  }
}
