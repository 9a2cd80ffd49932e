package io.freshpipe.core.storage.history;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Contiguous offsets that one segment supplies. Immutable, so any thread may use it. */
public final class SegmentRange {
  private final Segment segment;
  private final OffsetRange offsets;

  SegmentRange(Segment segment, OffsetRange offsets) {
    this.segment = segment;
    this.offsets = offsets;
  }

  public long getFirstOffset() {
    return offsets.afterOffset() + 1;
  }

  public long getLastOffset() {
    return offsets.throughOffset();
  }

  /**
   * Returns the number of records of a stream and entity. It is an upper bound if the range is only
   * a part of its segment.
   */
  public long getRecordCount(int streamId, int entityId) {
    SectionSummary section = findSection(streamId, entityId);
    return section == null ? 0 : getRecordCount(section);
  }

  long getRecordCount(SectionSummary section) {
    return Math.min(section.recordCount(), offsets.throughOffset() - offsets.afterOffset());
  }

  /** Returns the streams of which the range's segment has records for an entity. */
  public List<Integer> listStreamIds(int entityId) {
    return segment.getSummary().sections().stream()
        .filter(section -> SegmentFormat.getEntityId(section.sectionId()) == entityId)
        .map(section -> SegmentFormat.getStreamId(section.sectionId()))
        .toList();
  }

  /** Returns an upper bound of the event times of a stream and entity. */
  public long getMaxEventTime(int streamId, int entityId) {
    SectionSummary section = findSection(streamId, entityId);
    return section == null ? 0 : section.maxTime();
  }

  /** Returns an upper bound of the event times that were not backfilled. */
  public long getMaxLiveEventTime(int streamId, int entityId) {
    SectionSummary section = findSection(streamId, entityId);
    return section == null ? Long.MIN_VALUE : section.maxLiveTime();
  }

  /** Returns a lower bound of the event times of a stream and entity. */
  public long getMinEventTime(int streamId, int entityId) {
    SectionSummary section = findSection(streamId, entityId);
    return section == null ? 0 : section.minTime();
  }

  /** Returns an upper bound of the log append times. */
  public long getMaxLogAppendTime() {
    return segment.getSummary().maxLogAppendTime();
  }

  /** Returns whether retention may have removed records of a stream and entity. */
  public boolean isPurged(int streamId, int entityId) {
    SectionSummary section = findSection(streamId, entityId);
    return section != null && section.purgedBeforeTime() > 0;
  }

  public boolean hasCappedOrAliasRecords(int streamId, int entityId) {
    SectionSummary section = findSection(streamId, entityId);
    return section != null && section.hasCappedOrAliasRecords();
  }

  /**
   * Creates a scanner, which does no I/O before its first {@code next}.
   *
   * @param fieldIndexes the fields to read
   * @param minEventTime the scanner may omit records with an earlier event time
   */
  public SegmentScanner openScanner(
      int streamId, int entityId, int[] fieldIndexes, long minEventTime) {
    long sectionId = SegmentFormat.computeSectionId(streamId, entityId);
    return new SegmentScanner(this, sectionId, fieldIndexes, false, minEventTime);
  }

  /** Returns those of {@code keys} that the whole segment has. Their section must exist. */
  public NavigableSet<byte[]> findStoredKeys(int streamId, int entityId, NavigableSet<byte[]> keys)
      throws IOException {
    return StoredKeySearch.findStoredKeys(
        segment, Objects.requireNonNull(findSection(streamId, entityId)), keys);
  }

  private @Nullable SectionSummary findSection(int streamId, int entityId) {
    return segment.getSummary().findSection(SegmentFormat.computeSectionId(streamId, entityId));
  }

  Segment getSegment() {
    return segment;
  }

  OffsetRange getOffsets() {
    return offsets;
  }

  public boolean coversWholeSegment() {
    return offsets.equals(segment.getName().getOffsets());
  }

  public boolean needsObjectStore() {
    return segment.isStub();
  }
}
