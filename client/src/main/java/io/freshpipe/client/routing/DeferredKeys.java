package io.freshpipe.client.routing;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys of one partition whose records a leader has deferred for a slow history lookup. Those
 * records are sent apart from the partition's others, and the keys' later records wait here, which
 * keeps their order.
 */
final class DeferredKeys {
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
   * Removes the keys whose deferred records are all settled, and returns the records that waited
   * for them.
   */
  List<PendingRecord> releaseRecords() {
    List<PendingRecord> released = new ArrayList<>();
    for (Iterator<KeyState> states = statesByKey.values().iterator(); states.hasNext(); ) {
      KeyState state = states.next();
      if (state.deferredRecords().stream().allMatch(PendingRecord::isSettled)) {
        released.addAll(state.heldRecords());
        states.remove();
      }
    }
    return released;
  }

  private ByteBuffer readKey(PendingRecord record) {
    cursor.reset(record.getBytes(), 0, record.getBytes().length);
    cursor.next();
    return ByteBuffer.wrap(cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength());
  }
}
