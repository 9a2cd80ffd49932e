package io.freshpipe.client.routing;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one partition that have a backlog, or whose records a leader has deferred for a slow
 * history lookup. Those records are sent apart from the partition's others, and the keys' later
 * records wait here, which keeps their order. See journal/cold-cluster.md.
 */
final class DeferredKeys {
  /**
   * About the age from which a leader needs a lookup. An error here costs only latency or
   * positions.
   */
  static final long MIN_LATE_AGE_MILLIS = 120_000;

  private final Consumer<PendingRecord> deferredSink;
  private final Map<ProducerKey, KeyState> statesByKey = new LinkedHashMap<>();

  // In the order in which they are sent.
  private final Map<@Nullable Object, Deque<DeferredRecord>> recordsByProducer =
      new LinkedHashMap<>();

  /** Records keep their order only within one of these. */
  private record ProducerKey(@Nullable Object producer, ByteBuffer bytes) {}

  private record DeferredRecord(PendingRecord record, KeyState state) {}

  private static final class KeyState {
    final ProducerKey key;
    final List<PendingRecord> heldRecords = new ArrayList<>();
    int deferredCount;

    KeyState(ProducerKey key) {
      this.key = key;
    }
  }

  /** The keys of a growing list of records, which are decoded only on demand. */
  static final class BatchKeys {
    private final List<PendingRecord> records;
    private final Set<ProducerKey> keys = new HashSet<>();
    private int decodedCount;

    BatchKeys(List<PendingRecord> records) {
      this.records = records;
    }

    boolean containsKeyOf(PendingRecord record) {
      while (decodedCount < records.size()) {
        keys.add(readKey(records.get(decodedCount++)));
      }
      return !keys.isEmpty() && keys.contains(readKey(record));
    }
  }

  DeferredKeys(Consumer<PendingRecord> deferredSink) {
    this.deferredSink = deferredSink;
  }

  /** Sends {@code record} apart. No earlier record of its key may wait in the main writer. */
  void deferRecord(PendingRecord record) {
    deferRecord(record, statesByKey.computeIfAbsent(readKey(record), KeyState::new));
  }

  private void deferRecord(PendingRecord record, KeyState state) {
    state.deferredCount++;
    recordsByProducer
        .computeIfAbsent(state.key.producer(), producer -> new ArrayDeque<>())
        .add(new DeferredRecord(record, state));
    deferredSink.accept(record);
  }

  boolean containsKeyOf(PendingRecord record) {
    return !statesByKey.isEmpty() && statesByKey.containsKey(readKey(record));
  }

  /** Removes each key's newest held records while {@code tryEvict} accepts them. */
  void evictHeldRecords(Predicate<PendingRecord> tryEvict) {
    for (KeyState state : List.copyOf(statesByKey.values())) {
      List<PendingRecord> records = state.heldRecords;
      while (!records.isEmpty() && tryEvict.test(records.get(records.size() - 1))) {
        records.remove(records.size() - 1);
      }
    }
  }

  /** Takes {@code record} if its key is deferred. */
  boolean tryTakeRecord(PendingRecord record) {
    KeyState state = statesByKey.isEmpty() ? null : statesByKey.get(readKey(record));
    if (state == null) {
      return false;
    }
    if (record.isBacklog) {
      deferHeldRecords(state);
      deferRecord(record, state);
    } else {
      state.heldRecords.add(record);
    }
    return true;
  }

  /**
   * Returns the records that waited for keys whose deferred records are all settled. If a key's
   * records include a late one, they are deferred at once: the leader would return them after a
   * round trip and a lookup, which would halve a busy key's throughput.
   */
  List<PendingRecord> releaseRecords(long clusterTimeMillis) {
    List<PendingRecord> released = new ArrayList<>();
    for (Deque<DeferredRecord> deferredRecords : recordsByProducer.values()) {
      releaseRecords(deferredRecords, clusterTimeMillis - MIN_LATE_AGE_MILLIS, released);
    }
    recordsByProducer.values().removeIf(Deque::isEmpty);
    return released;
  }

  private void releaseRecords(
      Deque<DeferredRecord> deferredRecords, long minPunctualTime, List<PendingRecord> released) {
    while (!deferredRecords.isEmpty() && deferredRecords.element().record().isSettled()) {
      KeyState state = deferredRecords.remove().state();
      if (--state.deferredCount > 0) {
        continue;
      }
      if (state.heldRecords.stream()
          .anyMatch(record -> record.getEvent().getEventTime() < minPunctualTime)) {
        deferHeldRecords(state);
      } else {
        released.addAll(state.heldRecords);
        statesByKey.remove(state.key);
      }
    }
  }

  /** Moves the waiting records to {@code records}, and forgets all keys. */
  void drainHeldRecords(List<PendingRecord> records) {
    statesByKey.values().forEach(state -> records.addAll(state.heldRecords));
    statesByKey.clear();
    recordsByProducer.clear();
  }

  private void deferHeldRecords(KeyState state) {
    state.heldRecords.forEach(record -> deferRecord(record, state));
    state.heldRecords.clear();
  }

  private static ProducerKey readKey(PendingRecord record) {
    RecordCursor cursor = RecordCursor.openRecord(record.getBytes());
    return new ProducerKey(
        record.getProducer(),
        ByteBuffer.wrap(cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength()));
  }
}
