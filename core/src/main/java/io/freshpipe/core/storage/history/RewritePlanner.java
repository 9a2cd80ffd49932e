package io.freshpipe.core.storage.history;

import java.util.Arrays;
import java.util.List;

/** Chooses the adjacent ranges to rewrite next, for retention or for size-tiered merging. */
final class RewritePlanner {
  /** Live segments stay unmerged for this long, so that their log append times remain precise. */
  static final long RECENT_MILLIS = 3 * 60_000;

  private static final long LATE_EVENT_AGE_MILLIS = 15 * 60_000;
  private static final int MIN_FAN_IN = 8;
  static final int MAX_FAN_IN = 64;
  private static final long MAX_RECORD_COUNT = 2 << 20;
  static final long MAX_SEGMENT_BYTES = 128L << 20;

  // A merge buffers up to one stripe of each input.
  private static final long MAX_BUFFERED_BYTES = 48L << 20;
  // A weight is a size in bytes that also enforces MAX_RECORD_COUNT.
  private static final long MIN_RECORD_WEIGHT = MAX_SEGMENT_BYTES / MAX_RECORD_COUNT;
  private static final long MIN_WEIGHT = 64 << 10;

  // Above this weight, an output spans at most a sixteenth of the shortest retention, so that
  // retention and short windows skip whole files.
  private static final long MAX_WEIGHT_OF_ANY_SPAN = 4 << 20;
  private static final int MIN_SPANS_PER_RETENTION = 16;

  private final List<SegmentRange> ranges;
  private final RetentionRules rules;
  private final long logTimeMillis;
  private final long maxSpanMillis;
  private final long maxHeapBytes;
  // In an idle partition, scans for recent records count back from the last record, not from now.
  private final long sealedLogAppendTime;

  RewritePlanner(
      List<SegmentRange> ranges,
      RetentionRules rules,
      long logTimeMillis,
      long sealedLogAppendTime,
      long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    this.ranges = ranges;
    this.rules = rules;
    this.logTimeMillis = logTimeMillis;
    this.sealedLogAppendTime = sealedLogAppendTime;
    maxSpanMillis = rules.getShortestRetentionMillis() / MIN_SPANS_PER_RETENTION;
  }

  /**
   * Returns the oldest range that has expired records or foreign keys, or needs an upgrade or an
   * erasure, and whose output fits, or an empty list.
   */
  List<SegmentRange> planRetention(long freeBytes) {
    for (SegmentRange range : ranges) {
      boolean isDue =
          range.getSegment().isUpgradeRequested() || range.getSegment().hasForeignKeys();

      for (SectionSummary section : range.getSegment().getSummary().sections()) {
        isDue |= rules.selectRule(section.sectionId()).requiresRewrite(section);
      }
      boolean fits =
          isOutputEmpty(range.getSegment(), rules)
              || range.getSegment().getContentBytes() * 2 < freeBytes;
      if (fits
          && (range.getSegment().needsErasure() || (isDue && !isRecent(range, logTimeMillis)))) {
        return List.of(range);
      }
    }
    return List.of();
  }

  /** Returns whether a rewrite of {@code segment} keeps no record, and so reads none. */
  static boolean isOutputEmpty(Segment segment, RetentionRules rules) {
    for (SectionSummary section : segment.getSummary().sections()) {
      RetentionRule rule = rules.selectRule(section.sectionId());
      if (section.maxTime() >= rule.cutoffTime() || rule.keepsExpiredRecords()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the merge with the smallest inputs, or an empty list. */
  List<SegmentRange> planMerge() {
    long[] weights = ranges.stream().mapToLong(RewritePlanner::computeWeight).toArray();
    boolean[] hasFewLateEvents = new boolean[ranges.size()];
    List<RewriteHeap> heaps = ranges.stream().map(RewriteHeap::estimateInput).toList();
    for (int i = 0; i < ranges.size(); i++) {
      hasFewLateEvents[i] =
          weights[i] < MAX_SEGMENT_BYTES
              && hasFewLateEvents(ranges.get(i).getSegment().getSummary());
    }
    List<SegmentRange> best = List.of();
    long bestMeanWeight = Long.MAX_VALUE;
    for (int start = 0; start < ranges.size(); start++) {
      int end = findMergeEnd(start, weights, hasFewLateEvents, heaps);
      if (end > start) {
        long meanWeight = Arrays.stream(weights, start, end).sum() / (end - start);
        if (meanWeight < bestMeanWeight) {
          bestMeanWeight = meanWeight;
          best = ranges.subList(start, end);
        }
      }
    }
    return best;
  }

  /**
   * Returns the exclusive end of the longest worthwhile merge from {@code start}, or {@code start}.
   * A merge must grow its largest input fourfold, or by half if the output can grow no further.
   * Segments with few late events wait for such a final merge, so that each record is rewritten
   * only once.
   */
  private int findMergeEnd(
      int start, long[] weights, boolean[] hasFewLateEvents, List<RewriteHeap> heaps) {
    int bestEnd = start;
    long totalWeight = 0;
    long largestWeight = 0;
    long bufferedBytes = 0;
    RewriteHeap heap = RewriteHeap.NONE;
    boolean allHaveFewLateEvents = true;
    long oldestTime = Long.MAX_VALUE;
    long newestTime = Long.MIN_VALUE;
    for (int index = start; index < Math.min(ranges.size(), start + MAX_FAN_IN); index++) {
      SegmentRange range = ranges.get(index);
      if (isRecent(range, Math.min(logTimeMillis, sealedLogAppendTime))
          || (index > start
              && ranges.get(index - 1).getLastOffset() + 1 < range.getFirstOffset())) {
        break;
      }
      SegmentSummary summary = range.getSegment().getSummary();
      if (!isFullyPurged(summary)) {
        oldestTime = Math.min(oldestTime, summary.getMaxEventTime());
        newestTime = Math.max(newestTime, summary.getMaxEventTime());
      }
      long newWeight = totalWeight + weights[index];
      boolean exceedsSpan = newestTime > oldestTime && newestTime - oldestTime > maxSpanMillis;
      bufferedBytes +=
          Math.min(range.getSegment().getContentBytes(), SectionEncoder.MAX_STRIPE_BYTES);
      heap = heap.addInput(heaps.get(index));
      if (newWeight > MAX_SEGMENT_BYTES
          || (index - start >= 2 && heap.getTotalBytes() > maxHeapBytes)
          || bufferedBytes > MAX_BUFFERED_BYTES
          || (exceedsSpan && newWeight > MAX_WEIGHT_OF_ANY_SPAN)) {
        return index - start >= 2 && largestWeight * 3 <= totalWeight * 2 ? index : bestEnd;
      }
      totalWeight = newWeight;
      largestWeight = Math.max(largestWeight, weights[index]);
      allHaveFewLateEvents &= hasFewLateEvents[index];
      int minFanIn =
          allHaveFewLateEvents && totalWeight > MAX_WEIGHT_OF_ANY_SPAN ? MAX_FAN_IN : MIN_FAN_IN;
      if (index - start + 1 >= minFanIn && largestWeight * 4 <= totalWeight) {
        bestEnd = index + 1;
      }
    }
    return bestEnd;
  }

  static boolean isRecent(SegmentRange range, long nowMillis) {
    return range.getSegment().getSummary().maxLiveLogAppendTime() >= nowMillis - RECENT_MILLIS;
  }

  /**
   * A segment of over half the maximum is final. Purged segments merge whatever their size, since
   * the output has one value for each key.
   */
  private static long computeWeight(SegmentRange range) {
    Segment segment = range.getSegment();
    long weight =
        Math.max(
            segment.getContentBytes(), segment.getSummary().getRecordCount() * MIN_RECORD_WEIGHT);
    if (isFullyPurged(segment.getSummary())) {
      return Math.clamp(weight, MIN_WEIGHT, MAX_SEGMENT_BYTES / MIN_FAN_IN);
    }
    return weight > MAX_SEGMENT_BYTES / 2 ? MAX_SEGMENT_BYTES : Math.max(weight, MIN_WEIGHT);
  }

  /**
   * Returns whether few records are old, so that a lookup of another time reads little or nothing.
   */
  private static boolean hasFewLateEvents(SegmentSummary summary) {
    long totalBytes = 0;
    long oldBytes = 0;
    for (SectionSummary section : summary.sections()) {
      for (FilterSummary filter : section.filters()) {
        totalBytes += filter.getSizeBytes();
        boolean isOld = filter.minTime() < summary.maxLogAppendTime() - LATE_EVENT_AGE_MILLIS;
        oldBytes += isOld ? filter.getSizeBytes() : 0;
      }
    }
    return oldBytes * 4 <= totalBytes;
  }

  private static boolean isFullyPurged(SegmentSummary summary) {
    for (SectionSummary section : summary.sections()) {
      if (!section.isFullyPurged()) {
        return false;
      }
    }
    return true;
  }
}
