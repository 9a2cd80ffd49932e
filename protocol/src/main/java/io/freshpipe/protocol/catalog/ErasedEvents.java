package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The events of one erasure whose resends can have a time after the erasure's.
 *
 * @param maxTimeMillis a record with a later event time and log append time is no such resend
 * @param idHashes of {@link Erasure#hashEventId}, in ascending order
 * @param maxRetryTimeMillis the last event time of a retry that a partition may have stored as a
 *     later event, or 0 if no leader has reported one
 */
public record ErasedEvents(
    long erasureId, long maxTimeMillis, List<Long> idHashes, long maxRetryTimeMillis) {
  public ErasedEvents(long erasureId, long maxTimeMillis, List<Long> idHashes) {
    this(erasureId, maxTimeMillis, idHashes, 0);
  }

  public boolean containsId(long idHash) {
    return Collections.binarySearch(idHashes, idHash) >= 0;
  }

  /** Returns those of the ascending {@code otherHashes} that are not among these. */
  List<Long> selectMissingIds(List<Long> otherHashes) {
    List<Long> missing = new ArrayList<>();
    int index = 0;
    for (Long hash : otherHashes) {
      while (index < idHashes.size() && idHashes.get(index) < hash) {
        index++;
      }
      if (index == idHashes.size() || !idHashes.get(index).equals(hash)) {
        missing.add(hash);
      }
    }
    return missing;
  }

  ErasedEvents mergeEvents(ErasedEvents other) {
    // Sorting two ascending runs takes linear time.
    return new ErasedEvents(
        erasureId,
        Math.max(maxTimeMillis, other.maxTimeMillis),
        Stream.concat(idHashes.stream(), selectMissingIds(other.idHashes).stream())
            .sorted()
            .toList(),
        Math.max(maxRetryTimeMillis, other.maxRetryTimeMillis));
  }
}
