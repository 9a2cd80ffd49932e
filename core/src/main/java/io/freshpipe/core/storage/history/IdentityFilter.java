package io.freshpipe.core.storage.history;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the keys and event ids of a section's records that start a resend window. The
 * stored filters need an event's second, which a resend may change. Only a topic that is read late
 * needs this one, so it is built on demand, and cached.
 */
final class IdentityFilter {
  private static final int BITS_PER_RECORD = 16;

  private final Segment segment;
  private final SectionSummary section;
  private final LookupCache cache;
  private final EventFilter filter;
  // Null once the filter is complete.
  private @Nullable SegmentScanner records;

  IdentityFilter(Segment segment, SectionSummary section, SegmentFile file, LookupCache cache) {
    this.segment = segment;
    this.section = section;
    this.cache = cache;
    EventFilter cached = cache.findValue(segment, getCacheKey(section), EventFilter.class);
    filter = cached == null ? new EventFilter(section.recordCount(), BITS_PER_RECORD) : cached;
    if (cached == null) {
      records =
          new SegmentScanner(
              new SegmentRange(segment, segment.getName().getOffsets()),
              file,
              section.sectionId(),
              new int[0],
              /* readsEventIds= */ true,
              /* readsLogAppendTimes= */ true,
              Long.MIN_VALUE);
    }
  }

  static boolean startsResendWindow(SortedRecords record) {
    return !record.isBackfill() && !record.getKind().matchesOnlyItsTime();
  }

  static long hashIdentity(long keyHash, long eventIdHash) {
    return EventFilter.hashEvent(keyHash, eventIdHash, /* eventTime= */ 0);
  }

  static long hashIdentity(SortedRecords record) {
    return hashIdentity(
        EventFilter.hashBytes(record.getKeyArray(), record.getKeyStart(), record.getKeyLength()),
        EventFilter.hashBytes(
            record.getEventIdArray(), record.getEventIdStart(), record.getEventIdLength()));
  }

  boolean isComplete() {
    return records == null;
  }

  /** Adds the records of one block, unless the filter is complete. */
  void addNextBlock() throws IOException {
    SegmentScanner scanner = records;
    if (scanner == null) {
      return;
    }
    int recordCount = scanner.decodeNextBlock();
    for (int i = 0; i < recordCount; i++) {
      scanner.seekInBlock(i);
      if (startsResendWindow(scanner)) {
        long hash = hashIdentity(scanner);
        filter.addEntry(hash, hash);
      }
    }
    if (recordCount == 0) {
      records = null;
      cache.putValue(
          segment,
          getCacheKey(section),
          filter,
          (long) filter.getPageCount() * filter.getPageBytes());
    }
  }

  boolean mayContain(EventProbe probe) {
    return filter.mayContainEvent(probe.getIdentityHash());
  }

  /** Returns a negative number that differs from every other key of the segment. */
  private static long getCacheKey(SectionSummary section) {
    return Long.MIN_VALUE + section.indexPosition();
  }
}
