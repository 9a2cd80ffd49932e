package io.freshpipe.client.routing;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The keys of one partition whose records a leader has deferred for a slow history lookup. Those
 * records are sent apart from the partition's others, and the keys' later records wait here, which
 * keeps their order. See journal/cold-cluster.md.
 */
final class DeferredKeys {
  /** About the age from which a leader needs a lookup. An error here costs only latency. */
  private static final long MIN_LATE_AGE_MILLIS = 120_000;

  private final Map<ByteBuffer, KeyState> statesByKey = new LinkedHashMap<>();
  private final RecordCursor cursor = new RecordCursor();

  private record KeyState(List<PendingRecord> deferredRecords, List<PendingRecord> heldRecords) {}

  void addDeferredRecord(PendingRecord record) {
    statesByKey
        .computeIfAbsent(readKey(record), key -> new KeyState(new ArrayList<>(), new ArrayList<>()))
        .deferredRecords()
        .add(record);
  }

  /** Takes {@code record} if its key is deferred. */
  boolean tryHoldRecord(PendingRecord record) {
    KeyState state = statesByKey.isEmpty() ? null : statesByKey.get(readKey(record));
    return state != null && state.heldRecords().add(record);
  }

  /**
   * Passes on the records that waited for keys whose deferred records are all settled. If a key's
   * records include a late one, they are deferred at once: the leader would return them after a
   * round trip and a lookup, which would halve a busy key's throughput.
   */
  void releaseRecords(
      long clusterTimeMillis,
      Consumer<PendingRecord> mainSink,
      Consumer<PendingRecord> deferredSink) {
    List<List<PendingRecord>> released = new ArrayList<>();
    for (Iterator<KeyState> states = statesByKey.values().iterator(); states.hasNext(); ) {
      KeyState state = states.next();
      if (state.deferredRecords().stream().allMatch(PendingRecord::isSettled)) {
        released.add(state.heldRecords());
        states.remove();
      }
    }

    for (List<PendingRecord> records : released) {
      if (records.stream().anyMatch(record -> isLate(record, clusterTimeMillis))) {
        statesByKey.put(readKey(records.get(0)), new KeyState(records, new ArrayList<>()));
        records.forEach(deferredSink);
      } else {
        records.forEach(mainSink);
      }
    }
  }

  private boolean isLate(PendingRecord record, long clusterTimeMillis) {
    selectRecord(record);
    return cursor.getTimeMillis() < clusterTimeMillis - MIN_LATE_AGE_MILLIS;
  }

  private ByteBuffer readKey(PendingRecord record) {
    selectRecord(record);
    return ByteBuffer.wrap(cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength());
  }

  private void selectRecord(PendingRecord record) {
    cursor.reset(record.getBytes(), 0, record.getBytes().length);
    cursor.next();
  }
}
