package io.freshpipe.core.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Describes the records of one stream and entity in a segment. The section's stripes start at
 * {@code dataPosition}, and are followed by its block index and its filter.
 *
 * @param maxLiveTime the highest event time that was not backfilled, or {@link Long#MIN_VALUE}
 * @param purgedBeforeTime retention has been applied to the records before this event time
 * @param retainedFieldsHash identifies the fields whose newest values retention kept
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
    int filterPageCount,
    int filterPageBytes) {
  static SectionSummary read(ByteReader reader) {
    return new SectionSummary(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt());
  }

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
    writer.writeVarLong(filterPageCount);
    writer.writeVarLong(filterPageBytes);
  }

  long getFilterPagePosition(int pageIndex) {
    return indexPosition + indexLength + (long) pageIndex * filterPageBytes;
  }

  /** Returns true if the section holds only newest values that outlived retention. */
  boolean isFullyPurged() {
    return maxTime < purgedBeforeTime;
  }
}
