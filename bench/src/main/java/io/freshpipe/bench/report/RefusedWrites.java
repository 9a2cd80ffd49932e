package io.freshpipe.bench.report;

import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Identifies the refused writes that a stalled duplicate lookup in history can have caused. */
final class RefusedWrites {
  /** A leader has the ids of younger events in memory, so those need no lookup. */
  private static final long MIN_LATE_AGE_MILLIS = TimeUnit.MINUTES.toMillis(2);

  private final List<Refusal> currentRefusals = new ArrayList<>();
  private final Map<Key, List<Refusal>> lateRefusalsByKey = new HashMap<>();
  private long lateCount;

  private record Key(KeySpace space, int index) {}

  private record Refusal(GeneratedEvent event, long dueNanos, long refusedNanos) {
    List<Key> listKeys() {
      return IntStream.range(0, event.keyIndexes().length)
          .mapToObj(slot -> new Key(event.stream().keySpaces().get(slot), event.keyIndexes()[slot]))
          .toList();
    }

    boolean overlaps(Refusal other) {
      return dueNanos <= other.refusedNanos && other.dueNanos <= refusedNanos;
    }
  }

  /** {@code refusedTimeMillis} is the wall-clock time at {@code refusedNanos}. */
  void addRefusal(GeneratedEvent event, long dueNanos, long refusedNanos, long refusedTimeMillis) {
    Refusal refusal = new Refusal(event, dueNanos, refusedNanos);
    if (refusedTimeMillis - event.eventTime() < MIN_LATE_AGE_MILLIS) {
      currentRefusals.add(refusal);
      return;
    }
    lateCount++;
    for (Key key : refusal.listKeys()) {
      lateRefusalsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(refusal);
    }
  }

  long getLateCount() {
    return lateCount;
  }

  /** Counts the other refused writes that were pending together with a late one of their key. */
  long countBehindLate() {
    return currentRefusals.stream().filter(this::isBehindLate).count();
  }

  private boolean isBehindLate(Refusal refusal) {
    return refusal.listKeys().stream()
        .flatMap(key -> lateRefusalsByKey.getOrDefault(key, List.of()).stream())
        .anyMatch(refusal::overlaps);
  }
}
