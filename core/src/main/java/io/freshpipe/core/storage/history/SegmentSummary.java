package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The footer of a segment, and the only part that stays in memory.
 *
 * @param maxLogAppendTime the log append time of the last batch
 * @param maxLiveLogAppendTime that of the last batch that was not backfilled, or {@link
 *     Long#MIN_VALUE}
 * @param maxPrefixTime an upper bound of the event times and log append times of all offsets from 1
 *     to {@code lastOffset}
 * @param stub null unless the file is a stub. Positions are those in the whole segment.
 * @param partitionCount the segment has exactly its partition's keys under this count; 0 for the
 *     count before the first split
 * @param erasureId all erasures through this id have been applied to the records
 * @param compactedOffset no record through this offset supersedes one of the segment's tables; or 0
 */
record SegmentSummary(
    long firstOffset,
    long lastOffset,
    long maxLogAppendTime,
    long maxLiveLogAppendTime,
    long maxPrefixTime,
    List<SectionSummary> sections,
    @Nullable Stub stub,
    int partitionCount,
    long erasureId,
    long compactedOffset) {
  private static final int PARTITION_COUNT_TAG = 1;
  private static final int ERASURE_ID_TAG = 2;
  private static final int COMPACTED_OFFSET_TAG = 3;

  SegmentSummary(
      long firstOffset,
      long lastOffset,
      long maxLogAppendTime,
      long maxLiveLogAppendTime,
      long maxPrefixTime,
      List<SectionSummary> sections) {
    this(
        firstOffset,
        lastOffset,
        maxLogAppendTime,
        maxLiveLogAppendTime,
        maxPrefixTime,
        sections,
        null,
        0,
        0,
        0);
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
    writer.writeLong(maxLogAppendTime);
    writer.writeLong(maxLiveLogAppendTime);
    writer.writeLong(maxPrefixTime);
    writer.writeList(sections, section -> section.writeTo(writer));
  }

  SegmentSummary mapSections(Function<SectionSummary, SectionSummary> mapper) {
    return new SegmentSummary(
        firstOffset,
        lastOffset,
        maxLogAppendTime,
        maxLiveLogAppendTime,
        maxPrefixTime,
        sections.stream().map(mapper).toList(),
        stub,
        partitionCount,
        erasureId,
        compactedOffset);
  }

  SegmentSummary withStub(@Nullable Stub newStub) {
    return new SegmentSummary(
        firstOffset,
        lastOffset,
        maxLogAppendTime,
        maxLiveLogAppendTime,
        maxPrefixTime,
        sections,
        newStub,
        partitionCount,
        erasureId,
        compactedOffset);
  }

  SegmentSummary withPartitionCount(int newCount) {
    return new SegmentSummary(
        firstOffset,
        lastOffset,
        maxLogAppendTime,
        maxLiveLogAppendTime,
        maxPrefixTime,
        sections,
        stub,
        newCount,
        erasureId,
        compactedOffset);
  }

  SegmentSummary withErasureId(long newId) {
    return new SegmentSummary(
        firstOffset,
        lastOffset,
        maxLogAppendTime,
        maxLiveLogAppendTime,
        maxPrefixTime,
        sections,
        stub,
        partitionCount,
        newId,
        compactedOffset);
  }

  SegmentSummary withCompactedOffset(long newOffset) {
    return new SegmentSummary(
        firstOffset,
        lastOffset,
        maxLogAppendTime,
        maxLiveLogAppendTime,
        maxPrefixTime,
        sections,
        stub,
        partitionCount,
        erasureId,
        newOffset);
  }

  void writeOptionalFields(ByteWriter writer) {
    if (partitionCount > 0) {
      writer.writeField(PARTITION_COUNT_TAG, () -> writer.writeVarLong(partitionCount));
    }
    if (erasureId > 0) {
      writer.writeField(ERASURE_ID_TAG, () -> writer.writeVarLong(erasureId));
    }
    if (compactedOffset > 0) {
      writer.writeField(COMPACTED_OFFSET_TAG, () -> writer.writeVarLong(compactedOffset));
    }
  }

  /**
   * Reads the rest of {@code reader}. No field may be unknown, since it could change the records.
   */
  SegmentSummary readOptionalFields(ByteReader reader) {
    SegmentSummary summary = this;
    while (reader.hasRemaining()) {
      int tag = reader.readVarInt();
      ByteReader field = new ByteReader(reader.readBytes());
      summary =
          switch (tag) {
            case PARTITION_COUNT_TAG -> summary.withPartitionCount(field.readVarInt());
            case ERASURE_ID_TAG -> summary.withErasureId(field.readVarLong());
            case COMPACTED_OFFSET_TAG -> summary.withCompactedOffset(field.readVarLong());
            default -> throw new MalformedDataException("the summary has the unknown field " + tag);
          };
    }
    return summary;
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
