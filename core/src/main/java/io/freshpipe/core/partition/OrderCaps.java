package io.freshpipe.core.partition;

import static io.freshpipe.protocol.record.RecordTimes.MAX_ORDER_LEAD_MILLIS;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.HashMap;
import java.util.Map;

/**
 * A leader's source times for future-dated records. An entry's source time puts the order cap above
 * every key's plausible event times, but a record needs only to follow those of its own key. See
 * journal/bug-other-keys-clock-hides-events.md.
 */
final class OrderCaps {
  // The source times above minSourceTime that a key needs. A collision can only raise one.
  private final Map<Long, Long> sourceTimesByKeyHash = new HashMap<>();
  private long minSourceTime;
  private long prunedSourceTime;
  private long term = -1;

  /**
   * Must precede each entry. The keys of earlier terms are unknown, so a new term starts from the
   * log's {@code lastSourceTime}.
   */
  void startEntry(long currentTerm, long lastSourceTime, long baseTime) {
    minSourceTime = Math.max(baseTime, currentTerm == term ? minSourceTime : lastSourceTime);
    if (currentTerm != term) {
      term = currentTerm;
      sourceTimesByKeyHash.clear();
      prunedSourceTime = minSourceTime;
    } else if (minSourceTime - prunedSourceTime >= MAX_ORDER_LEAD_MILLIS) {
      sourceTimesByKeyHash.values().removeIf(time -> time <= minSourceTime);
      prunedSourceTime = minSourceTime;
    }
  }

  /** Returns the lowest source time that leaves {@code record} ordered by its event time. */
  static long computeUncappedSourceTime(RecordCursor record) {
    return record.getTimeMillis() + 1 - MAX_ORDER_LEAD_MILLIS;
  }

  /**
   * Makes the key's later future-dated records follow {@code record}, which has {@code sourceTime}.
   */
  void raiseKeyCap(RecordCursor record, long sourceTime) {
    long requiredTime = Math.min(sourceTime, computeUncappedSourceTime(record));
    if (requiredTime > minSourceTime) {
      sourceTimesByKeyHash.merge(hashKey(record), requiredTime, Math::max);
    }
  }

  /** Returns the source time of a future-dated {@code record}. For one key it never decreases. */
  long selectSourceTime(RecordCursor record) {
    return Math.max(minSourceTime, sourceTimesByKeyHash.getOrDefault(hashKey(record), 0L));
  }

  private static long hashKey(RecordCursor record) {
    return Hashing.xxh3_64()
        .hashBytesToLong(record.getArray(), record.getKeyStart(), record.getKeyLength());
  }
}
