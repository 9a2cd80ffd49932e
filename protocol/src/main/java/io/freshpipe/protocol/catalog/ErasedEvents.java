package io.freshpipe.protocol.catalog;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The events of one erasure whose resends can have a time after the erasure's.
 *
 * @param maxTimeMillis a record with a later event time and log append time is no such resend
 * @param idHashes of {@link Erasure#hashEventId}, in ascending order
 */
public record ErasedEvents(long erasureId, long maxTimeMillis, List<Long> idHashes) {
  public boolean containsId(long idHash) {
    return Collections.binarySearch(idHashes, idHash) >= 0;
  }

  ErasedEvents mergeEvents(ErasedEvents other) {
    return new ErasedEvents(
        erasureId,
        Math.max(maxTimeMillis, other.maxTimeMillis),
        Stream.concat(idHashes.stream(), other.idHashes.stream()).distinct().sorted().toList());
  }
}
