package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the copies of candidate records in a snapshot, and returns them by record index. */
final class DuplicateLookupTask implements SlicedTask<Map<Integer, DuplicateMatch>> {
  private static final int RECORDS_PER_SLICE = 2048;

  /** Visiting a segment costs about as much as this many records. */
  private static final int SEGMENT_COST = 4;

  private final HistorySnapshot snapshot;
  private final LookupCache cache;
  private final @Nullable SlowReadMeter meter;
  private final DuplicateQuery query;
  private final BitSet candidates;

  private final long maxMissingEventTime;
  private final RecordCursor cursor = new RecordCursor();
  private final NavigableMap<Long, List<EventProbe>> probesBySection = new TreeMap<>();
  private final Map<Integer, DuplicateMatch> copies = new TreeMap<>();
  private int recordIndex;
  private boolean mayReadStore = true;

  private long sectionId;
  private List<EventProbe> probes = List.of();
  private final NavigableSet<Long> probeTimes = new TreeSet<>();
  private List<EventProbe> lateProbes = List.of();
  private Iterator<SegmentRange> ranges = Collections.emptyIterator();
  private @Nullable SectionLookup lookup;

  /** Fails if no event matches a candidate, and its time is at most {@code maxMissingEventTime}. */
  DuplicateLookupTask(
      HistorySnapshot snapshot,
      LookupCache cache,
      @Nullable SlowReadMeter meter,
      DuplicateQuery query,
      long maxMissingEventTime) {
    this.snapshot = snapshot;
    this.cache = cache;
    this.meter = meter;
    this.query = query;
    candidates = query.candidates();

    this.maxMissingEventTime = maxMissingEventTime;
    cursor.reset(query.records(), 0, query.records().length);
  }

  /** Returns false if no candidate can have a copy with an event time up to {@code maxTime}. */
  static boolean needsSearch(DuplicateQuery query, long maxTime) {
    RecordCursor record = new RecordCursor();
    record.reset(query.records(), 0, query.records().length);
    for (int index = 0; index < query.candidates().length(); index++) {
      if (!record.next() || needsProbe(query, record, index, maxTime)) {
        return true;
      }
    }
    return false;
  }

  private static boolean needsProbe(
      DuplicateQuery query, RecordCursor record, int index, long maxTime) {
    return query.candidates().get(index)
        && EventProbe.computeMinSearchTime(
                record.getTimeMillis(), query.sendTimes().applyAsLong(index))
            <= maxTime;
  }

  /** See {@link SegmentFile#forbidStoreReads}. */
  void forbidStoreReads() {
    mayReadStore = false;
  }

  @Override
  public @Nullable Map<Integer, DuplicateMatch> runSlice() throws IOException {
    if (recordIndex < candidates.length()) {
      collectProbes();
      return null;
    }
    for (int cost = 0; cost < RECORDS_PER_SLICE; cost += SEGMENT_COST + probes.size()) {
      if (lookup != null) {
        boolean isComplete = lookup.runStep();
        boolean endsSlice = !isComplete || lookup.hasReadFile();
        if (isComplete) {
          lookup.close();
          lookup = null;
        }
        if (endsSlice) {
          break;
        }
      } else if (ranges.hasNext()) {
        lookup = createLookup(ranges.next().getSegment());
      } else if (!startNextSection()) {
        return copies;
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    snapshot.close();
    if (lookup != null) {
      lookup.close();
    }
  }

  private void collectProbes() {
    long maxStoredTime = Math.max(maxMissingEventTime, snapshot.getCoverage().getMaxEventTime());
    int endIndex = Math.min(candidates.length(), recordIndex + RECORDS_PER_SLICE);
    for (; recordIndex < endIndex; recordIndex++) {
      if (!cursor.next()) {
        throw new MalformedDataException("a candidate exceeds the record count " + recordIndex);
      }
      if (needsProbe(query, cursor, recordIndex, maxStoredTime)) {
        long id = SegmentFormat.computeSectionId(cursor.getStreamId(), cursor.getEntityId());
        EventProbe probe = new EventProbe(cursor, recordIndex, query);
        probesBySection.computeIfAbsent(id, _ -> new ArrayList<>()).add(probe);
      }
    }
  }

  private boolean startNextSection() throws IOException {
    for (EventProbe probe : probes) {
      DuplicateMatch copy = probe.getCopy();
      if (copy != null) {
        copies.put(probe.getRecordIndex(), copy);
      }
      if ((copy == null || !copy.hasEvent()) && probe.getMinSearchTime() <= maxMissingEventTime) {
        throw new IOException(
            "history is being fetched, and may lack an event with time " + probe.getEventTime());
      }
    }
    Map.Entry<Long, List<EventProbe>> section = probesBySection.pollFirstEntry();
    if (section != null) {
      sectionId = section.getKey();
      probes = section.getValue();
      probeTimes.clear();
      probes.forEach(probe -> probeTimes.add(probe.getMinTime()));
      lateProbes = probes.stream().filter(EventProbe::hasSendTime).toList();
      long minLateTime =
          lateProbes.stream().mapToLong(EventProbe::getMinSearchTime).min().orElse(Long.MAX_VALUE);
      long maxLateTime =
          lateProbes.stream().mapToLong(EventProbe::getMaxSearchTime).max().orElse(Long.MIN_VALUE);
      ranges =
          snapshot
              .getCoverage()
              .searchDescending(
                  bounds ->
                      hasProbeBetween(bounds.minEventTime(), bounds.maxEventTime())
                          || (bounds.minEventTime() <= maxLateTime
                              && bounds.maxEventTime() >= minLateTime));
    }
    return section != null;
  }

  /** A probe can match a later record of its own second. */
  private boolean hasProbeBetween(long minTime, long maxTime) {
    Long time = probeTimes.floor(maxTime);
    return time != null && time >= EventFilter.truncateToSecond(minTime);
  }

  /** Most segments of a late event's lookup end here, without a visit to their summaries. */
  private boolean areProbesExcluded(List<SparseFilter> filters) {
    for (EventProbe probe : probes) {
      int index = 0;
      while (index < filters.size() && !filters.get(index).excludes(sectionId, probe)) {
        index++;
      }
      if (index == filters.size()) {
        return false;
      }
    }
    return true;
  }

  private @Nullable SectionLookup createLookup(Segment segment) {
    if (lateProbes.isEmpty() && areProbesExcluded(segment.getCachedFilters())) {
      return null;
    }
    SectionSummary section = segment.getSummary().findSection(sectionId);
    if (section == null) {
      return null;
    }
    List<EventProbe> resendProbes =
        lateProbes.stream()
            .filter(probe -> probe.mayResendRecordOf(segment.getSummary(), section))
            .toList();
    if (resendProbes.isEmpty() && !hasProbeBetween(section.minTime(), section.maxTime())) {
      return null;
    }
    SectionLookup sectionLookup =
        new SectionLookup(segment, section, probes, resendProbes, cache, meter);
    if (!mayReadStore) {
      sectionLookup.forbidStoreReads();
    }
    return sectionLookup;
  }
}
