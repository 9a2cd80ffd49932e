package io.freshpipe.core.history;

import java.util.ArrayList;
import java.util.List;

/**
 * Assigns each offset to at most one intact segment. Immutable.
 *
 * @param ranges in offset order, without overlap
 * @param gaps in offset order; the last one extends to {@link Long#MAX_VALUE}
 */
record Coverage(List<SegmentRange> ranges, List<Gap> gaps) {
  /** The limit of 5 minutes on an event time's lead over cluster time, and 1 minute of margin. */
  static final long MAX_EVENT_TIME_LEAD_MILLIS = 6 * 60_000;

  /** Missing offsets, with an upper bound of their event times. */
  record Gap(OffsetRange offsets, long maxEventTime) {}

  /** Resolves overlaps among {@code segments}, which are sorted by first offset. */
  static Coverage resolve(List<Segment> segments) {
    List<Segment> intact = segments.stream().filter(Segment::isIntact).toList();
    List<SegmentRange> ranges = new ArrayList<>();
    List<Gap> gaps = new ArrayList<>();
    long coveredOffset = 0;
    int index = 0;
    while (index < intact.size()) {
      Segment longest = intact.get(index);
      long afterOffset = Math.max(coveredOffset, longest.getName().firstOffset() - 1);
      while (index < intact.size()
          && intact.get(index).getName().firstOffset() <= afterOffset + 1) {
        Segment candidate = intact.get(index++);
        if (candidate.getName().lastOffset() > longest.getName().lastOffset()) {
          longest = candidate;
        }
      }
      if (afterOffset > coveredOffset) {
        long maxEventTime = longest.getSummary().maxSourceTime() + MAX_EVENT_TIME_LEAD_MILLIS;
        gaps.add(new Gap(new OffsetRange(coveredOffset, afterOffset), maxEventTime));
      }
      if (longest.getName().lastOffset() > afterOffset) {
        coveredOffset = longest.getName().lastOffset();
        ranges.add(new SegmentRange(longest, new OffsetRange(afterOffset, coveredOffset)));
      }
    }
    gaps.add(new Gap(new OffsetRange(coveredOffset, Long.MAX_VALUE), Long.MAX_VALUE));
    return new Coverage(List.copyOf(ranges), List.copyOf(gaps));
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
}
