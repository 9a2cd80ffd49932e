package io.freshpipe.core.log.state;

import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.StagedRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The {@link StagedRecord}s and release markers among a replica's unsealed entries. A staged record
 * is pending until a marker follows it. Records are identified by their batch's first offset.
 */
public final class StagingTracker {
  // For each marker, and for the log's base, the records that are staged between it and the next.
  private final NavigableMap<Long, Interval> intervalsByMarker = new TreeMap<>();

  public record AddedKey(int streamId, int entityId) {
    public static AddedKey of(RecordCursor record) {
      return new AddedKey(record.getStreamId(), record.getEntityId());
    }
  }

  private static final class Interval {
    final Map<AddedKey, Long> firstOffsets = new HashMap<>();
    // An upper bound, since it ignores discarded entries.
    long byteCount;

    long findFirstOffset() {
      return firstOffsets.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    }
  }

  /** Adds a record with {@link StagedRecord#STREAM_ID}, of the batch at {@code batchOffset}. */
  public void addRecord(RecordCursor record, long batchOffset) {
    if (StagedRecord.isMarker(record)) {
      intervalsByMarker.put(batchOffset, new Interval());
      return;
    }
    if (intervalsByMarker.isEmpty()) {
      intervalsByMarker.put(0L, new Interval());
    }
    Interval last = intervalsByMarker.lastEntry().getValue();
    last.firstOffsets.putIfAbsent(AddedKey.of(StagedRecord.openOriginal(record)), batchOffset);
    last.byteCount += record.getRecordLength();
  }

  /** Removes the batches from {@code batchOffset} on. */
  public void discardFrom(long batchOffset) {
    intervalsByMarker.tailMap(batchOffset, true).clear();
    if (!intervalsByMarker.isEmpty()) {
      intervalsByMarker
          .lastEntry()
          .getValue()
          .firstOffsets
          .values()
          .removeIf(offset -> offset >= batchOffset);
    }
  }

  public void clear() {
    intervalsByMarker.clear();
  }

  /** Returns the keys that have a pending record at the log's end. */
  public Set<AddedKey> getPendingKeys() {
    return intervalsByMarker.isEmpty()
        ? Set.of()
        : intervalsByMarker.lastEntry().getValue().firstOffsets.keySet();
  }

  public long getPendingBytes() {
    return getPendingKeys().isEmpty() ? 0 : intervalsByMarker.lastEntry().getValue().byteCount;
  }

  /**
   * Returns the first batch with a record that no marker through {@code offset} follows, or {@code
   * Long.MAX_VALUE}.
   */
  public long findFirstPendingOffset(long offset) {
    Map.Entry<Long, Interval> interval = intervalsByMarker.floorEntry(offset);
    return interval == null ? Long.MAX_VALUE : interval.getValue().findFirstOffset();
  }
}
