package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The events of one erasure whose resends can have a time after the erasure's.
 *
 * @param maxTimeMillis a record with a later event time and log append time is no such resend
 * @param idHashes of {@link Erasure#hashEventId}, in ascending order
 * @param maxRetryTimeMillis the last event time of a retry that a partition may have stored as a
 *     later event, or 0 if no leader has reported one
 * @param minLogAppendTimes of each {@link ErasedId}. Empty before feature level 4, when all are 0.
 * @param maxTimes of each {@link ErasedId}. Empty like {@code minLogAppendTimes}, when all are
 *     {@code maxTimeMillis}.
 */
public record ErasedEvents(
    long erasureId,
    long maxTimeMillis,
    List<Long> idHashes,
    long maxRetryTimeMillis,
    List<Long> minLogAppendTimes,
    List<Long> maxTimes) {
  /**
   * The records of one event id that are resends.
   *
   * @param minLogAppendTime an earlier record is the first attempt of a later event
   * @param maxTime a record with a later event time and log append time is a new event
   */
  public record ErasedId(long hash, long minLogAppendTime, long maxTime) {
    boolean coversId(ErasedId other) {
      return minLogAppendTime <= other.minLogAppendTime && maxTime >= other.maxTime;
    }

    ErasedId mergeId(ErasedId other) {
      return new ErasedId(
          hash,
          Math.min(minLogAppendTime, other.minLogAppendTime),
          Math.max(maxTime, other.maxTime));
    }
  }

  public ErasedEvents(long erasureId, long maxTimeMillis, List<Long> idHashes) {
    this(erasureId, maxTimeMillis, idHashes, 0, List.of(), List.of());
  }

  /** Takes {@code ids} in any order, and merges those with equal hashes. */
  public static ErasedEvents fromIds(long erasureId, long maxRetryTimeMillis, List<ErasedId> ids) {
    long maxTime = ids.stream().mapToLong(ErasedId::maxTime).max().orElse(0);
    return createEvents(erasureId, maxTime, maxRetryTimeMillis, mergeIds(ids.stream()));
  }

  /** {@code time} is the lower of the record's event time and log append time. */
  public boolean coversRecord(long idHash, long logAppendTime, long time) {
    return coversId(new ErasedId(idHash, logAppendTime, time));
  }

  public ErasedEvents withErasureId(long id) {
    return new ErasedEvents(
        id, maxTimeMillis, idHashes, maxRetryTimeMillis, minLogAppendTimes, maxTimes);
  }

  /** Returns these events with only the first {@code idCount} ids. */
  public ErasedEvents limitIds(int idCount) {
    return withIds(streamIds().limit(idCount).toList());
  }

  /** Returns these events in the format of feature level 3, where all ids have the same times. */
  public ErasedEvents removeIdTimes() {
    return new ErasedEvents(
        erasureId, maxTimeMillis, idHashes, maxRetryTimeMillis, List.of(), List.of());
  }

  public boolean hasIdTimes() {
    return !maxTimes.isEmpty();
  }

  public ErasedId getId(int index) {
    return hasIdTimes()
        ? new ErasedId(idHashes.get(index), minLogAppendTimes.get(index), maxTimes.get(index))
        : new ErasedId(idHashes.get(index), 0, maxTimeMillis);
  }

  public Stream<ErasedId> streamIds() {
    return IntStream.range(0, idHashes.size()).mapToObj(this::getId);
  }

  boolean coversId(ErasedId id) {
    int index = Collections.binarySearch(idHashes, id.hash());
    return index >= 0 && getId(index).coversId(id);
  }

  /** Returns {@code other} without the ids that a merge into these events would not need. */
  ErasedEvents selectMissingIds(ErasedEvents other) {
    boolean comparesTimes = hasIdTimes() || other.hasIdTimes();
    List<ErasedId> missing = new ArrayList<>();
    int index = 0;
    for (int otherIndex = 0; otherIndex < other.idHashes.size(); otherIndex++) {
      ErasedId id = other.getId(otherIndex);
      while (index < idHashes.size() && idHashes.get(index) < id.hash()) {
        index++;
      }
      if (index == idHashes.size()
          || idHashes.get(index) != id.hash()
          || (comparesTimes && !getId(index).coversId(id))) {
        missing.add(id);
      }
    }
    return other.withIds(missing);
  }

  ErasedEvents mergeEvents(ErasedEvents other) {
    // Sorting two ascending runs takes linear time.
    ErasedEvents merged =
        createEvents(
            erasureId,
            Math.max(maxTimeMillis, other.maxTimeMillis),
            Math.max(maxRetryTimeMillis, other.maxRetryTimeMillis),
            mergeIds(Stream.concat(streamIds(), other.streamIds())));
    return hasIdTimes() || other.hasIdTimes() ? merged : merged.removeIdTimes();
  }

  private ErasedEvents withIds(List<ErasedId> ids) {
    ErasedEvents events = createEvents(erasureId, maxTimeMillis, maxRetryTimeMillis, ids);
    return hasIdTimes() ? events : events.removeIdTimes();
  }

  private static List<ErasedId> mergeIds(Stream<ErasedId> ids) {
    List<ErasedId> merged = new ArrayList<>();
    for (ErasedId id : ids.sorted(Comparator.comparingLong(ErasedId::hash)).toList()) {
      int lastIndex = merged.size() - 1;
      if (lastIndex >= 0 && merged.get(lastIndex).hash() == id.hash()) {
        merged.set(lastIndex, merged.get(lastIndex).mergeId(id));
      } else {
        merged.add(id);
      }
    }
    return merged;
  }

  private static ErasedEvents createEvents(
      long erasureId, long maxTimeMillis, long maxRetryTimeMillis, List<ErasedId> ids) {
    return new ErasedEvents(
        erasureId,
        maxTimeMillis,
        ids.stream().map(ErasedId::hash).toList(),
        maxRetryTimeMillis,
        ids.stream().map(ErasedId::minLogAppendTime).toList(),
        ids.stream().map(ErasedId::maxTime).toList());
  }
}
