package io.freshpipe.core.history;

import io.freshpipe.core.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the candidates that a snapshot holds with the same section, key, event id and time. */
final class DuplicateLookupTask implements SlicedTask<BitSet> {
  private static final int RECORDS_PER_SLICE = 2048;

  private final HistorySnapshot snapshot;
  private final LookupCache cache;
  private final BitSet candidates;
  private final long maxMissingEventTime;
  private final RecordCursor cursor = new RecordCursor();
  private final NavigableMap<Long, List<EventProbe>> probesBySection = new TreeMap<>();
  private final BitSet duplicates = new BitSet();
  private int recordIndex;
  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;
  private long sectionId;
  private EventProbe[] probes = new EventProbe[0];
  private int remainingRangeCount;
  private @Nullable SectionLookup lookup;

  /** Fails if a candidate is not found and its time is at most {@code maxMissingEventTime}. */
  DuplicateLookupTask(
      HistorySnapshot snapshot,
      LookupCache cache,
      byte[] records,
      BitSet candidates,
      long maxMissingEventTime) {
    this.snapshot = snapshot;
    this.cache = cache;
    this.candidates = candidates;
    this.maxMissingEventTime = maxMissingEventTime;
    cursor.reset(records, 0, records.length);
  }

  @Override
  public @Nullable BitSet runSlice() throws IOException {
    if (recordIndex < candidates.length()) {
      collectProbes();
      return null;
    }
    while (lookup == null) {
      if (remainingRangeCount > 0) {
        lookup = createLookup(snapshot.getAllRanges().get(--remainingRangeCount).getSegment());
      } else if (!startNextSection()) {
        return duplicates;
      }
    }
    if (lookup.runStep()) {
      lookup.close();
      lookup = null;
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
    int endIndex = Math.min(candidates.length(), recordIndex + RECORDS_PER_SLICE);
    for (; recordIndex < endIndex; recordIndex++) {
      if (!cursor.next()) {
        throw new MalformedDataException("a candidate exceeds the record count " + recordIndex);
      }
      if (candidates.get(recordIndex)) {
        long id = SegmentFormat.computeSectionId(cursor.getStreamId(), cursor.getEntityId());
        probesBySection
            .computeIfAbsent(id, _ -> new ArrayList<>())
            .add(EventProbe.create(cursor, recordIndex));
        minTime = Math.min(minTime, cursor.getTimeMillis());
        maxTime = Math.max(maxTime, cursor.getTimeMillis());
      }
    }
  }

  private boolean startNextSection() throws IOException {
    for (EventProbe probe : probes) {
      if (probe.eventTime() <= maxMissingEventTime && !duplicates.get(probe.recordIndex())) {
        throw new IOException(
            "history is being fetched, and may lack an event with time " + probe.eventTime());
      }
    }
    Map.Entry<Long, List<EventProbe>> section = probesBySection.pollFirstEntry();
    if (section != null) {
      sectionId = section.getKey();
      probes = EventProbe.sortByFilterPage(section.getValue());
      remainingRangeCount = snapshot.getAllRanges().size();
    }
    return section != null;
  }

  private @Nullable SectionLookup createLookup(Segment segment) {
    SectionSummary section = segment.getSummary().findSection(sectionId);
    if (section == null || section.minTime() > maxTime || section.maxTime() < minTime) {
      return null;
    }
    return new SectionLookup(segment, section, probes, cache, duplicates);
  }
}
