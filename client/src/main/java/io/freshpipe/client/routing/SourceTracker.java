package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EncodedEvent.KeyRecord;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes a declared source's watermark from its writes. Thread-safe, with no I/O.
 *
 * <p>A partition's watermark is the event time up to which the producer has finished, held below
 * that partition's oldest record that is neither acknowledged nor rejected. It decreases only from
 * the future.
 */
public final class SourceTracker {
  static final int MAX_UNACKNOWLEDGED_COUNT = 2_000_000;

  /**
   * A partition that lags less than this lowers the common watermark, so most reports list none.
   */
  private static final long MIN_LISTED_LAG_MILLIS = 250;

  private static final long NONE = Long.MIN_VALUE;

  private final long maxDisorderMillis;
  private final LongSupplier clockMillis;
  private final UnacknowledgedRecords unacknowledgedRecords = new UnacknowledgedRecords();
  private final FutureEventFilter futureFilter = new FutureEventFilter();
  private final MajorityRun stepBackRun = new MajorityRun();
  private PartitionedWatermark<Long> inheritedWatermark = PartitionedWatermark.of(NONE);
  private long finishedTime = NONE;
  private PartitionedWatermark<Long> watermark = PartitionedWatermark.of(NONE);

  /**
   * {@code maxDisorder} is how much older than an earlier event a later event may be. An event
   * beyond {@code clockMillis} is future-dated.
   */
  public SourceTracker(Duration maxDisorder, LongSupplier clockMillis) {
    if (maxDisorder.isNegative()) {
      throw new IllegalArgumentException("maxDisorder must not be negative, but is " + maxDisorder);
    }
    maxDisorderMillis = maxDisorder.toMillis();
    this.clockMillis = clockMillis;
  }

  /** Makes the events up to an earlier instance's watermark late. They still hold this one's. */
  public synchronized void inheritWatermark(PartitionedWatermark<Long> reported) {
    inheritedWatermark = inheritedWatermark.mergeWith(reported);
  }

  /**
   * Returns whether {@code watermark} has reached a valid event's time in all of its partitions.
   */
  public static boolean isLate(EncodedEvent event, PartitionedWatermark<Long> watermark) {
    for (KeyRecord record : event.getRecords()) {
      if (event.getEventTime() > watermark.getValue(record.partition())) {
        return false;
      }
    }
    return event.getError() == null;
  }

  /** Registers events before they are sent, and returns the indexes of the late ones. */
  public synchronized BitSet addEvents(List<EncodedEvent> events) {
    if (unacknowledgedRecords.getSize() > MAX_UNACKNOWLEDGED_COUNT
        && !events.stream().allMatch(this::isTracked)) {
      throw new FreshpipeException(
          "the source has over "
              + MAX_UNACKNOWLEDGED_COUNT
              + " unacknowledged records; write their events again or abandon them before new events");
    }
    BitSet lateIndexes = new BitSet();
    for (int index = 0; index < events.size(); index++) {
      lateIndexes.set(index, addEvent(events.get(index)));
    }
    return lateIndexes;
  }

  /** Moves the hold of an event that was encoded again, and returns whether it is late. */
  public synchronized boolean replaceEvent(EncodedEvent oldEvent, EncodedEvent newEvent) {
    cancelAttempt(oldEvent);
    return addEvent(newEvent);
  }

  /**
   * Returns the listener for a write of {@code events}, so that a stalled key holds back no other.
   */
  public KeyListener createKeyListener(List<EncodedEvent> events) {
    return (eventIndex, entity) -> {
      EncodedEvent event = events.get(eventIndex);
      for (KeyRecord record : event.getRecords()) {
        if (record.entity().equals(entity)) {
          releaseRecord(event.getEventTime(), record);
        }
      }
    };
  }

  /**
   * Releases the events that need no resend. An {@code UNKNOWN} one keeps holding the watermark,
   * even if its resend is {@code REJECTED}.
   */
  public synchronized void recordResults(List<EncodedEvent> events, List<WriteResult> results) {
    for (int index = 0; index < events.size(); index++) {
      if (results.get(index).isAcknowledged()) {
        releaseEvent(events.get(index));
      } else if (results.get(index).status() == WriteStatus.REJECTED) {
        cancelAttempt(events.get(index));
      }
    }
  }

  public synchronized void releaseEvent(EncodedEvent event) {
    event.getRecords().forEach(record -> releaseRecord(event.getEventTime(), record));
  }

  /** Records that every event up to and including {@code eventTime} has been registered. */
  public synchronized void advanceTo(long eventTime) {
    long nowMillis = clockMillis.getAsLong();
    futureFilter.checkEvent(eventTime, nowMillis);
    if (isStepBack(eventTime, nowMillis)) {
      lowerWatermark(eventTime);
    }
    finishedTime = Math.max(finishedTime, eventTime);
  }

  /** Returns the watermark to report, or null. Later events at or below it are late. */
  public synchronized @Nullable PartitionedWatermark<Long> publishWatermark() {
    if (finishedTime == NONE) {
      return null;
    }

    long commonTime = finishedTime;
    Map<Integer, Long> listedTimes = new HashMap<>();
    for (Map.Entry<Integer, Long> held : unacknowledgedRecords.listHeldTimes()) {
      if (held.getValue() + MIN_LISTED_LAG_MILLIS < finishedTime
          && listedTimes.size() < PartitionedWatermark.MAX_LISTED_PARTITIONS) {
        listedTimes.put(held.getKey(), held.getValue());
      } else {
        commonTime = Math.min(commonTime, held.getValue());
      }
    }
    watermark = watermark.mergeWith(new PartitionedWatermark<>(commonTime, listedTimes));
    return watermark;
  }

  /** Holds the watermark below an event, and returns whether the event is late. */
  private boolean addEvent(EncodedEvent event) {
    long eventTime = event.getEventTime();
    long nowMillis = clockMillis.getAsLong();
    long impliedTime = eventTime - maxDisorderMillis - 1;
    boolean isAdvancing = event.getError() == null && futureFilter.checkEvent(eventTime, nowMillis);
    if (isAdvancing
        && stepBackRun.addEvent(
            isStepBack(eventTime, nowMillis) && !isTracked(event), eventTime, nowMillis)) {
      lowerWatermark(impliedTime);
    }
    for (KeyRecord record : event.getRecords()) {
      if (eventTime > watermark.getValue(record.partition())) {
        unacknowledgedRecords.addAttempt(eventTime, record);
      }
    }
    if (isAdvancing) {
      finishedTime = Math.max(finishedTime, impliedTime);
    }
    return isLate(event, watermark) || isLate(event, inheritedWatermark);
  }

  /** Returns whether {@code eventTime} is far below a watermark from the future. */
  private boolean isStepBack(long eventTime, long nowMillis) {
    return FutureEventFilter.isFuture(finishedTime, nowMillis)
        && eventTime < finishedTime - FutureEventFilter.LEAD_TOLERANCE_MILLIS;
  }

  /** Follows a corrected clock. The watermark would otherwise stand still, and hold nothing. */
  private void lowerWatermark(long eventTime) {
    finishedTime = eventTime;
    watermark = watermark.mapValues(time -> Math.min(time, eventTime));
  }

  private void cancelAttempt(EncodedEvent event) {
    event
        .getRecords()
        .forEach(record -> unacknowledgedRecords.cancelAttempt(event.getEventTime(), record));
  }

  private synchronized void releaseRecord(long eventTime, KeyRecord record) {
    unacknowledgedRecords.removeRecord(eventTime, record);
  }

  private boolean isTracked(EncodedEvent event) {
    return event.getRecords().stream()
        .anyMatch(record -> unacknowledgedRecords.containsRecord(event.getEventTime(), record));
  }
}
