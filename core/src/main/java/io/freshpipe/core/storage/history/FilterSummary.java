package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * Describes the {@link EventFilter} of a section's records with event times from {@code minTime} to
 * {@code maxTime}. The ranges of a section's filters share no second.
 */
record FilterSummary(long minTime, long maxTime, long position, int pageCount, int pageBytes) {
  static FilterSummary read(ByteReader reader) {
    return new FilterSummary(
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeSignedVarLong(minTime);
    writer.writeSignedVarLong(maxTime);
    writer.writeVarLong(position);
    writer.writeVarLong(pageCount);
    writer.writeVarLong(pageBytes);
  }

  long getSizeBytes() {
    return (long) pageCount * pageBytes;
  }

  long getPagePosition(int pageIndex) {
    return position + (long) pageIndex * pageBytes;
  }
}
