package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * The events of one erasure whose resends can have a time after the erasure's.
 *
 * @param maxTimeMillis a record with a later event time and log append time is no such resend
 * @param idHashes of {@link Erasure#hashEventId}, in ascending order
 * @param maxRetryTimeMillis the last event time of a retry that a partition may have stored as a
 *     later event, or 0 if no leader has reported one
 * @param minLogAppendTimes for each id, the log append time before which a record is no resend, but
 *     the first attempt of a later event. Empty if all are 0, as before feature level 4.
 */
public record ErasedEvents(
    long erasureId,
    long maxTimeMillis,
    List<Long> idHashes,
    long maxRetryTimeMillis,
    List<Long> minLogAppendTimes) {
  public ErasedEvents {
    minLogAppendTimes =
        minLogAppendTimes.stream().allMatch(time -> time == 0) ? List.of() : minLogAppendTimes;
  }

  public ErasedEvents(long erasureId, long maxTimeMillis, List<Long> idHashes) {
    this(erasureId, maxTimeMillis, idHashes, 0, List.of());
  }

  public ErasedEvents(
      long erasureId, long maxTimeMillis, SortedMap<Long, Long> minLogAppendTimesByIdHash) {
    this(
        erasureId,
        maxTimeMillis,
        List.copyOf(minLogAppendTimesByIdHash.keySet()),
        0,
        List.copyOf(minLogAppendTimesByIdHash.values()));
  }

  /** Returns whether a record with this id and {@code logAppendTime} is a resend. */
  public boolean coversRecord(long idHash, long logAppendTime) {
    int index = Collections.binarySearch(idHashes, idHash);
    return index >= 0 && logAppendTime >= getMinLogAppendTime(index);
  }

  public ErasedEvents withErasureId(long id) {
    return new ErasedEvents(id, maxTimeMillis, idHashes, maxRetryTimeMillis, minLogAppendTimes);
  }

  /** Returns these events with only the first {@code idCount} ids. */
  public ErasedEvents limitIds(int idCount) {
    return withIds(
        idHashes.stream().limit(idCount).toList(),
        minLogAppendTimes.stream().limit(idCount).toList());
  }

  long getMinLogAppendTime(int index) {
    return minLogAppendTimes.isEmpty() ? 0 : minLogAppendTimes.get(index);
  }

  /** Returns {@code other} without the ids whose records these events cover. */
  ErasedEvents selectMissingIds(ErasedEvents other) {
    List<Long> hashes = new ArrayList<>();
    List<Long> times = new ArrayList<>();
    int index = 0;
    for (int otherIndex = 0; otherIndex < other.idHashes.size(); otherIndex++) {
      Long hash = other.idHashes.get(otherIndex);
      while (index < idHashes.size() && idHashes.get(index) < hash) {
        index++;
      }
      if (index == idHashes.size()
          || !idHashes.get(index).equals(hash)
          || getMinLogAppendTime(index) > other.getMinLogAppendTime(otherIndex)) {
        hashes.add(hash);
        times.add(other.getMinLogAppendTime(otherIndex));
      }
    }
    return other.withIds(hashes, times);
  }

  ErasedEvents mergeEvents(ErasedEvents other) {
    ErasedEvents added = selectMissingIds(other);
    ErasedEvents kept = added.selectMissingIds(this);
    List<Long> hashes = new ArrayList<>();
    List<Long> times = new ArrayList<>();
    int addedIndex = 0;
    int keptIndex = 0;
    while (hashes.size() < added.idHashes.size() + kept.idHashes.size()) {
      boolean isAdded =
          keptIndex == kept.idHashes.size()
              || (addedIndex < added.idHashes.size()
                  && added.idHashes.get(addedIndex) < kept.idHashes.get(keptIndex));
      ErasedEvents source = isAdded ? added : kept;
      int index = isAdded ? addedIndex++ : keptIndex++;
      hashes.add(source.idHashes.get(index));
      times.add(source.getMinLogAppendTime(index));
    }
    return new ErasedEvents(
        erasureId,
        Math.max(maxTimeMillis, other.maxTimeMillis),
        hashes,
        Math.max(maxRetryTimeMillis, other.maxRetryTimeMillis),
        times);
  }

  private ErasedEvents withIds(List<Long> hashes, List<Long> times) {
    return new ErasedEvents(erasureId, maxTimeMillis, hashes, maxRetryTimeMillis, times);
  }
}
