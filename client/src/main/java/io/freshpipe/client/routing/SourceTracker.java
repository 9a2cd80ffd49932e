package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EncodedEvent.KeyRecord;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Computes a declared source's progress from its writes. Thread-safe, with no I/O.
 *
 * <p>The producer states the barrier and the event time up to which it has finished. A record that
 * is neither acknowledged nor rejected holds its partition below its own time, and at the barrier
 * that was finished when it was written.
 */
public final class SourceTracker {
  static final int MAX_UNACKNOWLEDGED_COUNT = 2_000_000;

  private static final long NONE = Long.MIN_VALUE;

  private final long maxDisorderMillis;
  private final LongSupplier clockMillis;
  private final UnacknowledgedRecords unacknowledgedRecords = new UnacknowledgedRecords();
  private final BarrierQueue barriers = new BarrierQueue();
  private PartitionedWatermark<Long> inheritedWatermark = PartitionedWatermark.of(NONE);
  private long finishedTime = NONE;
  private PartitionedWatermark<Long> watermark = PartitionedWatermark.of(NONE);

  /**
   * {@code maxDisorder} is how much older than an earlier event a later event may be. {@code
   * clockMillis} is the wall clock of the arguments of {@link #advanceTo}.
   */
  public SourceTracker(Duration maxDisorder, LongSupplier clockMillis) {
    if (maxDisorder.isNegative()) {
      throw new IllegalArgumentException("maxDisorder must not be negative, but is " + maxDisorder);
    }
    maxDisorderMillis = maxDisorder.toMillis();
    this.clockMillis = clockMillis;
  }

  public synchronized void addBarrier(Barrier barrier, long monotonicNanos) {
    barriers.addBarrier(barrier, clockMillis.getAsLong(), monotonicNanos);
  }

  synchronized Barrier getNewestBarrier() {
    return barriers.getNewest().barrier();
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
      if (event.getEventTime() > getValue(watermark, record)) {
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

  /** Records that all input up to {@code eventTime} on the wall clock has been registered. */
  public synchronized void advanceTo(long eventTime) {
    if (eventTime < finishedTime && finishedTime > clockMillis.getAsLong()) {
      // A watermark from the future would mark every event as late until its time has come.
      finishedTime = eventTime;
      watermark = watermark.mapValues(time -> Math.min(time, eventTime));
    }
    finishedTime = Math.max(finishedTime, eventTime);
    barriers.finishBarriersBefore(eventTime);
  }

  /** Returns the progress to report. Later events at or below its event times are late. */
  public synchronized SourceProgress publishProgress() {
    PartitionedWatermark<ReceivedBarrier> held =
        unacknowledgedRecords.limitBarrier(barriers.getFinished());
    if (held.commonValue().equals(ReceivedBarrier.NONE)) {
      return SourceProgress.NONE;
    }
    if (finishedTime != NONE) {
      watermark = watermark.mergeWith(unacknowledgedRecords.limitEventTime(finishedTime));
    }
    Map<Integer, Barrier> olderBarriers = new HashMap<>();
    held.lowerValues().forEach((partition, older) -> olderBarriers.put(partition, older.barrier()));
    return new SourceProgress(
        SourcePart.WHOLE,
        watermark,
        held.commonValue().barrier(),
        olderBarriers,
        held.partitionCount());
  }

  /** Holds the progress back for an event, and returns whether the event is late. */
  private boolean addEvent(EncodedEvent event) {
    long eventTime = event.getEventTime();
    for (KeyRecord record : event.getRecords()) {
      // If late records held the event time, a steady share of them would stop it.
      boolean isLate = eventTime <= getValue(watermark, record);
      unacknowledgedRecords.addAttempt(
          eventTime, record, isLate ? Long.MAX_VALUE : eventTime - 1, barriers.getFinished());
    }
    if (event.getError() == null && eventTime <= clockMillis.getAsLong()) {
      finishedTime = Math.max(finishedTime, eventTime - maxDisorderMillis - 1);
    }
    return isLate(event, watermark) || isLate(event, inheritedWatermark);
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

  private static long getValue(PartitionedWatermark<Long> watermark, KeyRecord record) {
    return watermark.getValue(
        watermark.partitionCount() == 0
            ? record.partition()
            : record.computePartition(watermark.partitionCount()));
  }
}
