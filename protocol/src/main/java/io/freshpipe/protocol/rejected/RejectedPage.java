package io.freshpipe.protocol.rejected;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The result of a {@link RejectedQuery}.
 *
 * @param entries by ascending id
 * @param maxListedId {@code entries} lacks no selected entry up to this id
 * @param lastId the highest counted id, or 0
 */
public record RejectedPage(
    List<RejectedEntry> entries, long maxListedId, long lastId, long recordCount, long sizeBytes) {
  /** A page ends with the id at which its entries reach this size. */
  public static final int TARGET_BYTES = 1 << 20;

  /** Combines the pages of different partitions. */
  public RejectedPage mergeWith(RejectedPage other) {
    List<RejectedEntry> merged = new ArrayList<>(entries);
    merged.addAll(other.entries);
    merged.sort(Comparator.comparingLong(RejectedEntry::id));
    long maxId = Math.min(maxListedId, other.maxListedId);
    int entryCount = 0;
    for (long pageBytes = 0;
        entryCount < merged.size() && merged.get(entryCount).id() <= maxId;
        entryCount++) {
      pageBytes += merged.get(entryCount).record().computeSizeBytes();
      if (pageBytes >= TARGET_BYTES) {
        maxId = merged.get(entryCount).id();
      }
    }
    return new RejectedPage(
        List.copyOf(merged.subList(0, entryCount)),
        maxId,
        Math.max(lastId, other.lastId),
        recordCount + other.recordCount,
        sizeBytes + other.sizeBytes);
  }

  /** Returns whether the page's size, and not the time of the query, has excluded an entry. */
  public boolean hasMore() {
    return lastId > maxListedId && computeEntryBytes() >= TARGET_BYTES;
  }

  public long computeEntryBytes() {
    return entries.stream().mapToLong(entry -> entry.record().computeSizeBytes()).sum();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(entries, entry -> entry.writeTo(writer));
    writer.writeLong(maxListedId);
    writer.writeLong(lastId);
    writer.writeVarLong(recordCount);
    writer.writeVarLong(sizeBytes);
  }

  public static RejectedPage readFrom(ByteReader reader) {
    return new RejectedPage(
        reader.readList(() -> RejectedEntry.readFrom(reader)),
        reader.readLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
