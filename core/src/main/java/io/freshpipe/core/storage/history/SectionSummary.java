package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;

/**
 * Describes the records of one stream and entity in a segment. The section's stripes start at
 * {@code dataPosition}, and are followed by its block index and its filters.
 *
 * @param maxLiveTime the highest event time that was not backfilled, or {@link Long#MIN_VALUE}
 * @param purgedBeforeTime retention has been applied to the records before this event time
 * @param retainedFieldsHash identifies the fields whose newest values retention kept
 * @param version the format version of the file
 * @param hasCappedOrAliasRecords whether a fold needs the log append time column
 */
record SectionSummary(
    long sectionId,
    long recordCount,
    int fieldCount,
    long minTime,
    long maxTime,
    long maxLiveTime,
    long purgedBeforeTime,
    long retainedFieldsHash,
    long dataPosition,
    long indexPosition,
    int indexLength,
    int version,
    boolean hasCappedOrAliasRecords,
    List<FilterSummary> filters) {
  private static final int MAX_TINY_FILTER_BYTES = 512;
  private static final int MAX_SPARSE_FILTER_BYTES = 512 << 10;

  static SectionSummary read(ByteReader reader, int version) {
    long sectionId = reader.readVarLong();
    long recordCount = reader.readVarLong();
    int fieldCount = reader.readVarInt();
    long minTime = reader.readLong();
    long maxTime = reader.readLong();
    long maxLiveTime = reader.readLong();
    long purgedBeforeTime = reader.readLong();
    long retainedFieldsHash = reader.readSignedVarLong();
    long dataPosition = reader.readVarLong();
    long indexPosition = reader.readVarLong();
    int indexLength = reader.readVarInt();
    boolean hasLogAppendTimes = version >= SegmentFormat.FIRST_LOG_APPEND_TIME_VERSION;
    boolean hasCappedOrAliasRecords = hasLogAppendTimes && reader.readBoolean();
    List<FilterSummary> filters =
        hasLogAppendTimes
            ? reader.readList(() -> FilterSummary.read(reader))
            : List.of(
                new FilterSummary(
                    minTime,
                    maxTime,
                    indexPosition + indexLength,
                    reader.readVarInt(),
                    reader.readVarInt()));
    return new SectionSummary(
        sectionId,
        recordCount,
        fieldCount,
        minTime,
        maxTime,
        maxLiveTime,
        purgedBeforeTime,
        retainedFieldsHash,
        dataPosition,
        indexPosition,
        indexLength,
        version,
        hasCappedOrAliasRecords,
        filters);
  }

  /** Writes the summary in the current version's layout. */
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(sectionId);
    writer.writeVarLong(recordCount);
    writer.writeVarLong(fieldCount);
    writer.writeLong(minTime);
    writer.writeLong(maxTime);
    writer.writeLong(maxLiveTime);
    writer.writeLong(purgedBeforeTime);
    writer.writeSignedVarLong(retainedFieldsHash);
    writer.writeVarLong(dataPosition);
    writer.writeVarLong(indexPosition);
    writer.writeVarLong(indexLength);
    writer.writeBoolean(hasCappedOrAliasRecords);
    writer.writeList(filters, filter -> filter.writeTo(writer));
  }

  SectionSummary withRetentionOf(SectionSummary other) {
    return new SectionSummary(
        sectionId,
        recordCount,
        fieldCount,
        minTime,
        maxTime,
        maxLiveTime,
        other.purgedBeforeTime,
        other.retainedFieldsHash,
        dataPosition,
        indexPosition,
        indexLength,
        version,
        hasCappedOrAliasRecords,
        filters);
  }

  SectionSummary withVersion(int fileVersion) {
    return new SectionSummary(
        sectionId,
        recordCount,
        fieldCount,
        minTime,
        maxTime,
        maxLiveTime,
        purgedBeforeTime,
        retainedFieldsHash,
        dataPosition,
        indexPosition,
        indexLength,
        fileVersion,
        hasCappedOrAliasRecords,
        filters);
  }

  /** Returns whether {@code filter} has so few of the records that it is read and cached whole. */
  boolean isSparse(FilterSummary filter) {
    long totalBytes =
        filters.getLast().getPagePosition(filters.getLast().pageCount())
            - filters.getFirst().position();
    return filter.getSizeBytes()
        <= Math.clamp(totalBytes / 8, MAX_TINY_FILTER_BYTES, MAX_SPARSE_FILTER_BYTES);
  }

  boolean hasLogAppendTimes() {
    return version >= SegmentFormat.FIRST_LOG_APPEND_TIME_VERSION;
  }

  /** Returns whether the filters hash exact event times, and not their seconds. */
  boolean hashesExactTimes() {
    return !hasLogAppendTimes();
  }

  /** Returns true if the section holds only newest values that outlived retention. */
  boolean isFullyPurged() {
    return maxTime < purgedBeforeTime;
  }
}
