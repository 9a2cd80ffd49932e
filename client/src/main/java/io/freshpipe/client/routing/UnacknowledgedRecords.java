package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent.KeyRecord;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The records that hold a declared source's watermark back. */
final class UnacknowledgedRecords {
  private final Map<Identity, Attempts> attemptsByIdentity = new HashMap<>();
  // By partition and event time.
  private final Map<Integer, TreeMap<Long, Integer>> recordCounts = new HashMap<>();

  /** What a resend has in common with a record, even after its stream has changed. */
  private record Identity(String entity, ByteBuffer key, ByteBuffer eventId, long eventTime) {
    static Identity fromRecord(long eventTime, KeyRecord record) {
      RecordCursor cursor = new RecordCursor();
      cursor.reset(record.bytes(), 0, record.bytes().length);
      cursor.next();
      return new Identity(
          record.entity(),
          ByteBuffer.wrap(record.bytes(), cursor.getKeyStart(), cursor.getKeyLength()),
          ByteBuffer.wrap(record.bytes(), cursor.getEventIdStart(), cursor.getEventIdLength()),
          eventTime);
    }
  }

  /** {@code count} writes of a record are pending or have ended as {@code UNKNOWN}. */
  private record Attempts(int partition, int count) {}

  int getSize() {
    return attemptsByIdentity.size();
  }

  boolean containsRecord(long eventTime, KeyRecord record) {
    return attemptsByIdentity.containsKey(Identity.fromRecord(eventTime, record));
  }

  void addAttempt(long eventTime, KeyRecord record) {
    Attempts attempts =
        attemptsByIdentity.merge(
            Identity.fromRecord(eventTime, record),
            new Attempts(record.partition(), 1),
            (earlier, added) -> new Attempts(earlier.partition(), earlier.count() + 1));
    if (attempts.count() == 1) {
      addCount(record.partition(), eventTime, 1);
    }
  }

  /** Ends an attempt that stored nothing. Any other attempt may still commit. */
  void cancelAttempt(long eventTime, KeyRecord record) {
    removeAttempts(Identity.fromRecord(eventTime, record), 1);
  }

  void removeRecord(long eventTime, KeyRecord record) {
    removeAttempts(Identity.fromRecord(eventTime, record), Integer.MAX_VALUE);
  }

  /** Returns each held partition and the time just below its oldest record, lowest time first. */
  List<Map.Entry<Integer, Long>> listHeldTimes() {
    return recordCounts.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), entry.getValue().firstKey() - 1))
        .sorted(Map.Entry.comparingByValue())
        .toList();
  }

  private void removeAttempts(Identity identity, int count) {
    Attempts attempts = attemptsByIdentity.remove(identity);
    if (attempts != null && attempts.count() > count) {
      attemptsByIdentity.put(
          identity, new Attempts(attempts.partition(), attempts.count() - count));
    } else if (attempts != null) {
      addCount(attempts.partition(), identity.eventTime(), -1);
    }
  }

  private void addCount(int partition, long eventTime, int delta) {
    TreeMap<Long, Integer> counts = recordCounts.computeIfAbsent(partition, key -> new TreeMap<>());
    counts.merge(eventTime, delta, (count, added) -> count + added == 0 ? null : count + added);
    if (counts.isEmpty()) {
      recordCounts.remove(partition);
    }
  }
}
