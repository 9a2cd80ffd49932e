package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Caches the sparse filters that a late event's lookup would test, on every replica, so that a new
 * leader's first lookups do not read one from each segment. The newest live segments show how late
 * events are.
 */
final class FilterPrefetchTask implements SlicedTask<Boolean> {
  /** A lookup reads the filters of fewer segments quickly enough. */
  static final int MIN_SEGMENT_COUNT = 128;

  static final int SHARD_COUNT = 4;
  private static final int SAMPLED_SEGMENT_COUNT = 16;

  private final HistorySnapshot snapshot;
  private final int shardIndex;
  private final LookupCache cache;
  private long remainingBytes;
  private @Nullable Iterator<SegmentRange> ranges;

  /** Creates one of {@link #SHARD_COUNT} tasks, which share the segments. */
  FilterPrefetchTask(HistorySnapshot snapshot, LookupCache cache, int shardIndex) {
    this.shardIndex = shardIndex;
    this.snapshot = snapshot;
    this.cache = cache;
    remainingBytes = cache.getSparseCapacityBytes() / SHARD_COUNT;
  }

  @Override
  public @Nullable Boolean runSlice() throws IOException {
    if (ranges == null) {
      ranges = selectRanges().iterator();
    }
    if (!ranges.hasNext() || remainingBytes <= 0) {
      return true;
    }
    Segment segment = ranges.next().getSegment();
    try (SegmentFile file = new SegmentFile(segment)) {
      for (SectionSummary section : segment.getSummary().sections()) {
        for (FilterSummary filter : section.filters()) {
          if (section.isSparse(filter) && section.maxLiveTime() >= filter.minTime()) {
            cache.loadSparseFilter(segment, section, filter, file);
            remainingBytes -= filter.getSizeBytes();
          }
        }
      }
    }
    return null;
  }

  @Override
  public void close() {
    snapshot.close();
  }

  private List<SegmentRange> selectRanges() {
    long minTime = findOldestRecentEventTime();
    List<SegmentRange> selected = new ArrayList<>();
    snapshot
        .getCoverage()
        .searchDescending(bounds -> bounds.maxEventTime() >= minTime)
        .forEachRemaining(selected::add);
    int count = selected.size() > MIN_SEGMENT_COUNT ? selected.size() : 0;
    return IntStream.range(0, count)
        .filter(index -> index % SHARD_COUNT == shardIndex)
        .mapToObj(selected::get)
        .toList();
  }

  private long findOldestRecentEventTime() {
    long minTime = Long.MAX_VALUE;
    Iterator<SegmentRange> newest = snapshot.getCoverage().searchDescending(_ -> true);
    for (int i = 0; i < SAMPLED_SEGMENT_COUNT && newest.hasNext(); i++) {
      SegmentSummary summary = newest.next().getSegment().getSummary();
      if (summary.maxLiveLogAppendTime() != Long.MIN_VALUE) {
        minTime = Math.min(minTime, summary.getMinEventTime());
      }
    }
    return minTime;
  }
}
