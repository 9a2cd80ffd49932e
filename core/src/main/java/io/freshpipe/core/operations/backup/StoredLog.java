package io.freshpipe.core.operations.backup;

import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The longest prefix of a partition's log that the store has.
 *
 * @param chunks the tails' records after the manifest's, in order. Each may overlap what precedes
 *     it.
 * @param completeTime the prefix has every event that was acknowledged before this cluster time; 0
 *     if no tail says so
 * @param maxOffset where a backup ends; the objects of a {@link TailRepairer} may continue past it
 */
public record StoredLog(
    ObjectKey manifestKey, List<LogTail.Chunk> chunks, long completeTime, long maxOffset) {
  static StoredLog joinChunks(ObjectKey manifestKey, List<LogTail.Chunk> candidates) {
    List<LogTail.Chunk> chunks = new ArrayList<>();
    long lastOffset = manifestKey.lastOffset();
    long completeTime = 0;
    for (LogTail.Chunk chunk :
        candidates.stream().sorted(Comparator.comparingLong(LogTail.Chunk::afterOffset)).toList()) {
      if (chunk.afterOffset() <= lastOffset) {
        completeTime = Math.max(completeTime, chunk.completeTime());
        if (chunk.throughOffset() > lastOffset) {
          chunks.add(chunk);
          lastOffset = chunk.throughOffset();
        }
      }
    }
    return new StoredLog(manifestKey, chunks, completeTime, Long.MAX_VALUE);
  }

  /** Returns the prefix up to {@code offset}. */
  StoredLog withMaxOffset(long offset) {
    return new StoredLog(
        manifestKey,
        manifestKey.lastOffset() >= offset
            ? List.of()
            : chunks.stream().filter(chunk -> chunk.afterOffset() < offset).toList(),
        completeTime,
        offset);
  }

  public long getLastOffset() {
    return Math.min(
        maxOffset, chunks.isEmpty() ? manifestKey.lastOffset() : chunks.getLast().throughOffset());
  }
}
