package io.freshpipe.core.history;

import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.List;

/** A record to look up. Its event id is a slice of the request's array. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record EventProbe(
    int recordIndex,
    long hash,
    long eventTime,
    byte[] key,
    byte[] records,
    int eventIdStart,
    int eventIdLength) {
  static EventProbe create(RecordCursor record, int recordIndex) {
    byte[] array = record.getArray();
    int keyStart = record.getKeyStart();
    byte[] key = Arrays.copyOfRange(array, keyStart, keyStart + record.getKeyLength());
    int idStart = record.getEventIdStart();
    int idLength = record.getEventIdLength();
    long hash =
        EventFilter.hashEvent(
            EventFilter.hashBytes(key, 0, key.length),
            EventFilter.hashBytes(array, idStart, idLength),
            record.getTimeMillis());
    return new EventProbe(recordIndex, hash, record.getTimeMillis(), key, array, idStart, idLength);
  }

  /** Sorts probes so that they visit the pages of any filter in ascending order. */
  static EventProbe[] sortByFilterPage(List<EventProbe> probes) {
    long[] order = new long[probes.size()];
    Arrays.setAll(order, i -> (probes.get(i).hash() >>> 32) << 31 | i);
    Arrays.sort(order);
    EventProbe[] sorted = new EventProbe[order.length];
    Arrays.setAll(sorted, i -> probes.get((int) (order[i] & Integer.MAX_VALUE)));
    return sorted;
  }
}
