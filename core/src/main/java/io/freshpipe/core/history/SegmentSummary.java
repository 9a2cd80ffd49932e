package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The footer of a segment, and the only part that stays in memory.
 *
 * @param maxSourceTime the source time of the last batch
 * @param maxLiveSourceTime that of the last batch that was not backfilled, or {@link
 *     Long#MIN_VALUE}
 * @param maxPrefixTime an upper bound of the event times and source times of all offsets from 1 to
 *     {@code lastOffset}
 * @param stub null unless the file is a stub. Positions are those in the whole segment.
 */
record SegmentSummary(
    long firstOffset,
    long lastOffset,
    long maxSourceTime,
    long maxLiveSourceTime,
    long maxPrefixTime,
    List<SectionSummary> sections,
    @Nullable Stub stub) {
  SegmentSummary(
      long firstOffset,
      long lastOffset,
      long maxSourceTime,
      long maxLiveSourceTime,
      long maxPrefixTime,
      List<SectionSummary> sections) {
    this(firstOffset, lastOffset, maxSourceTime, maxLiveSourceTime, maxPrefixTime, sections, null);
  }

  static SegmentSummary read(ByteReader reader, int version) {
    return new SegmentSummary(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readList(() -> SectionSummary.read(reader, version)));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(firstOffset);
    writer.writeVarLong(lastOffset);
    writer.writeLong(maxSourceTime);
    writer.writeLong(maxLiveSourceTime);
    writer.writeLong(maxPrefixTime);
    writer.writeList(sections, section -> section.writeTo(writer));
  }

  SegmentSummary mapSections(Function<SectionSummary, SectionSummary> mapper) {
    return new SegmentSummary(
        firstOffset,
        lastOffset,
        maxSourceTime,
        maxLiveSourceTime,
        maxPrefixTime,
        sections.stream().map(mapper).toList(),
        stub);
  }

  SegmentSummary withStub(@Nullable Stub newStub) {
    return new SegmentSummary(
        firstOffset,
        lastOffset,
        maxSourceTime,
        maxLiveSourceTime,
        maxPrefixTime,
        sections,
        newStub);
  }

  @Nullable SectionSummary findSection(long sectionId) {
    for (SectionSummary section : sections) {
      if (section.sectionId() == sectionId) {
        return section;
      }
    }
    return null;
  }

  long getRecordCount() {
    long recordCount = 0;
    for (SectionSummary section : sections) {
      recordCount += section.recordCount();
    }
    return recordCount;
  }

  /** Returns the lowest event time, or {@link Long#MAX_VALUE} if there is no record. */
  long getMinEventTime() {
    long minTime = Long.MAX_VALUE;
    for (SectionSummary section : sections) {
      minTime = Math.min(minTime, section.minTime());
    }
    return minTime;
  }

  /** Returns the highest event time, or {@link Long#MIN_VALUE} if there is no record. */
  long getMaxEventTime() {
    long maxTime = Long.MIN_VALUE;
    for (SectionSummary section : sections) {
      maxTime = Math.max(maxTime, section.maxTime());
    }
    return maxTime;
  }
}
