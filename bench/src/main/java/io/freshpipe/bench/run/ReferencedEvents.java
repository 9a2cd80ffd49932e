package io.freshpipe.bench.run;

import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledged events of the first stream, for references to name. Half are live and recent, and
 * half are spread over the history. Thread-safe.
 */
final class ReferencedEvents {
  private static final int HALF_SIZE = 4096;

  private final AtomicReferenceArray<@Nullable GeneratedEvent> events =
      new AtomicReferenceArray<>(2 * HALF_SIZE);
  private final boolean isUsed;
  private final long slotMillis;

  ReferencedEvents(Workload workload) {
    isUsed = workload.getStreams().stream().anyMatch(stream -> stream.spec().reference() != null);
    Duration history = workload.getFile().load().computeHistoryLength();
    slotMillis = Math.ceilDiv(history.toMillis(), HALF_SIZE);
  }

  void addEvents(List<WriteOutcome> outcomes) {
    for (int i = 0; isUsed && i < outcomes.size(); i++) {
      GeneratedEvent event = outcomes.get(i).write().getEvent();
      if (event.stream().id() == 0 && outcomes.get(i).isAcknowledged()) {
        events.set(
            event.backfill()
                ? Math.floorMod(event.eventTime() / slotMillis, HALF_SIZE)
                : HALF_SIZE + Math.floorMod(event.eventId().hashCode(), HALF_SIZE),
            event);
      }
    }
  }

  /** Returns null if the chosen slot has no event yet. */
  @Nullable GeneratedEvent selectEvent(RandomGenerator random) {
    return events.get(random.nextInt(events.length()));
  }
}
