package io.freshpipe.client.routing;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Holds the records of decisions while a late record of their key is in flight. Decisions have
 * concurrent batches, so they would overtake its history lookup. Two keys' logs could then have
 * opposite orders, for which {@link DeliveryOrder} must discard positions. The order has a timeout.
 */
final class LateDecisionOrder {
  private final CoreContext context;
  private final Consumer<List<PendingRecord>> batchSink;
  private final Scheduler.Timer releaseTimer;
  private final Map<RecordKey, KeyState> statesByKey = new LinkedHashMap<>();

  private static final class KeyState {
    // They include a late record.
    List<PendingRecord> sentRecords;
    List<PendingRecord> heldRecords = new ArrayList<>(0);
    // From this time, no record is held until sentRecords are settled.
    long deadline;

    KeyState(List<PendingRecord> sentRecords, long now) {
      this.sentRecords = sentRecords;
      deadline = now + DeliveryOrder.MAX_DELAY_NANOS;
    }
  }

  /** {@code batchSink} sends records of one key through one writer, which keeps their order. */
  LateDecisionOrder(CoreContext context, Consumer<List<PendingRecord>> batchSink) {
    this.context = context;
    this.batchSink = batchSink;
    releaseTimer = context.scheduler().createTimer(this::releaseRecords);
  }

  /** Holds {@code record} for at most {@code maxDelayNanos}, or else the caller must send it. */
  boolean tryHoldRecord(PendingRecord record, long maxDelayNanos) {
    boolean isLate = isLate(record);
    if (!isLate && statesByKey.isEmpty()) {
      return false;
    }
    long now = context.scheduler().getNow();
    RecordKey key = RecordKey.readFrom(record.getBytes());
    KeyState state = statesByKey.get(key);
    if (state == null) {
      if (isLate) {
        statesByKey.put(key, new KeyState(List.of(record), now));
        releaseTimer.scheduleNoLaterThan(now + DeliveryOrder.MAX_DELAY_NANOS);
      }
      return false;
    }
    if (now >= state.deadline && state.heldRecords.isEmpty()) {
      return false;
    }
    state.heldRecords.add(record);
    state.deadline = Math.min(state.deadline, now + maxDelayNanos);
    releaseTimer.scheduleNoLaterThan(state.deadline);
    return true;
  }

  /** Call it when sent records may have settled. */
  void scheduleRelease() {
    if (!statesByKey.isEmpty()) {
      releaseTimer.scheduleNoLaterThan(context.scheduler().getNow());
    }
  }

  /** Moves the held records to {@code records}, and forgets all keys. */
  void drainRecords(List<PendingRecord> records) {
    statesByKey.values().forEach(state -> records.addAll(state.heldRecords));
    statesByKey.clear();
  }

  private void releaseRecords() {
    long now = context.scheduler().getNow();
    List<List<PendingRecord>> batches = new ArrayList<>();
    statesByKey.values().removeIf(state -> !updateState(state, batches, now));
    batches.forEach(batchSink);
  }

  /** Adds the records that are due to {@code batches}, and returns whether the state remains. */
  private boolean updateState(KeyState state, List<List<PendingRecord>> batches, long now) {
    boolean isSettled = state.sentRecords.stream().allMatch(PendingRecord::isSettled);
    List<PendingRecord> records = state.heldRecords;
    if (!records.isEmpty() && (isSettled || now >= state.deadline)) {
      batches.add(records);
      state.heldRecords = new ArrayList<>(0);
      if (!isSettled) {
        // After a slow lookup, a leader would defer all records that follow a late one.
        long minTime = computeMinPunctualTime();
        records.sort(Comparator.comparing(record -> record.getEvent().getEventTime() < minTime));
      } else if (records.stream().anyMatch(this::isLate)) {
        state.sentRecords = records;
        state.deadline = now + DeliveryOrder.MAX_DELAY_NANOS;
        isSettled = false;
      }
    }
    if (!isSettled) {
      releaseTimer.scheduleNoLaterThan(
          now < state.deadline ? state.deadline : now + DeliveryOrder.MAX_DELAY_NANOS);
    }
    return !isSettled;
  }

  private boolean isLate(PendingRecord record) {
    return record.getEvent().getEventTime() < computeMinPunctualTime();
  }

  private long computeMinPunctualTime() {
    return context.routing().getClusterTimeMillis() - DeferredKeys.MIN_LATE_AGE_MILLIS;
  }
}
