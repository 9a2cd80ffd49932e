package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EncodedEvent.KeyRecord;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Computes a declared source's progress from its writes. Thread-safe, with no I/O.
 *
 * <p>The producer states the barrier and the event time up to which it has finished. A record that
 * is neither acknowledged nor rejected holds its partition below its own time, and at the barrier
 * that was finished when its event was first written. So does a record that the event gains later.
 * An event that a newer catalog could make valid holds the barrier of all partitions.
 */
public final class SourceTracker {
  /** A hold under a partition count of 1 applies to every partition. */
  public static final PartitionKeys ALL_PARTITIONS = new PartitionKeys(0, 1);

  static final int MAX_UNACKNOWLEDGED_COUNT = 2_000_000;

  private static final long NONE = Long.MIN_VALUE;

  private final LongSupplier clockMillis;
  private final UnacknowledgedRecords unacknowledgedRecords = new UnacknowledgedRecords();
  private final BarrierQueue barriers = new BarrierQueue();
  // The unencoded events whose writes have ended as UNKNOWN.
  private final List<EncodedEvent> unsentEvents = new ArrayList<>();
  private volatile int streamId;
  private long acceptedReportNumber;
  private long encodedVersion;
  private long encodedMillis;
  private long maxDisorderMillis;
  private PartitionedWatermark<Long> inheritedWatermark = PartitionedWatermark.of(NONE);
  private long finishedTime = NONE;
  private PartitionedWatermark<Long> watermark = PartitionedWatermark.of(NONE);

  /**
   * {@code maxDisorder} is how much older than an earlier event a later event may be. {@code
   * clockMillis} is the wall clock of the arguments of {@link #advanceTo}.
   */
  public SourceTracker(Duration maxDisorder, LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    setMaxDisorder(maxDisorder);
  }

  /** Returns the id of the stream for which the source last reported. */
  public int getStreamId() {
    return streamId;
  }

  /**
   * Another id ends the holds of the {@code UNKNOWN} events that were written before the former
   * stream accepted its last report. A later event may have been meant for the new stream.
   */
  public synchronized void setStreamId(int streamId) {
    if (streamId != this.streamId) {
      unacknowledgedRecords.releaseWritesBefore(acceptedReportNumber);
    }
    this.streamId = streamId;
  }

  /** Returns the number of a report that starts now. */
  public synchronized long startReport() {
    return unacknowledgedRecords.startReport();
  }

  public synchronized void recordAcceptedReport(long reportNumber) {
    acceptedReportNumber = Math.max(acceptedReportNumber, reportNumber);
  }

  /**
   * Starts another instance of the source. The earlier instances' events keep their holds, except
   * as in {@link #setStreamId}. Their progress applies only to the same {@code streamId}.
   */
  public synchronized void reopenSource(int streamId, Duration maxDisorder) {
    setMaxDisorder(maxDisorder);
    barriers.discardArrivals();
    if (streamId != this.streamId) {
      barriers.discardFinished();
      finishedTime = NONE;
      watermark = PartitionedWatermark.of(NONE);
      inheritedWatermark = PartitionedWatermark.of(NONE);
    }
    setStreamId(streamId);
  }

  private void setMaxDisorder(Duration maxDisorder) {
    if (maxDisorder.isNegative()) {
      throw new IllegalArgumentException("maxDisorder must not be negative, but is " + maxDisorder);
    }
    maxDisorderMillis = maxDisorder.toMillis();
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
      EncodedEvent event = events.get(index);
      lateIndexes.set(
          index, addEvent(event, barriers.getFinished(), event.countWrittenKeys(), record -> true));
    }
    return lateIndexes;
  }

  /**
   * Moves the holds of an event that was encoded again, and returns whether it is late. Its
   * acknowledged keys hold nothing.
   */
  public synchronized boolean replaceEvent(EncodedEvent oldEvent, EncodedEvent newEvent) {
    ReceivedBarrier heldBarrier =
        Objects.requireNonNullElse(
            unacknowledgedRecords.removeUnencodedEvent(oldEvent),
            unacknowledgedRecords.limitToHeldBarrier(oldEvent, barriers.getFinished()));
    List<String> acknowledgedEntities =
        oldEvent.getRecords().stream()
            .filter(
                record -> !unacknowledgedRecords.containsRecord(oldEvent.getEventTime(), record))
            .map(KeyRecord::entity)
            .toList();
    cancelAttempt(oldEvent);
    // The partition of a record that the event has gained may be past the event's time.
    int keyCount =
        newEvent.countWrittenKeys() == oldEvent.countWrittenKeys()
            ? newEvent.countWrittenKeys()
            : SourceProgress.UNKNOWN_KEY_COUNT;
    return addEvent(
        newEvent, heldBarrier, keyCount, record -> !acknowledgedEntities.contains(record.entity()));
  }

  /**
   * Moves the hold of each {@code UNKNOWN} event that has become valid to its records, by which a
   * resend or {@link #releaseEvent} identifies it. An event's validity depends on the catalog of
   * {@code metadataVersion}, and on the time.
   */
  public synchronized void encodeUnsentEvents(
      long metadataVersion, UnaryOperator<EncodedEvent> encoder) {
    long nowMillis = clockMillis.getAsLong();
    if (metadataVersion == encodedVersion
        && Math.abs(nowMillis - encodedMillis) < SourceReporter.INTERVAL_MILLIS) {
      return;
    }
    encodedVersion = metadataVersion;
    encodedMillis = nowMillis;
    Set<Map<String, ?>> distinctProperties = new HashSet<>();
    unsentEvents.removeIf(event -> !distinctProperties.add(event.findUnencodedProperties()));
    unsentEvents.removeIf(
        event -> {
          EncodedEvent newEvent = encoder.apply(event);
          ReceivedBarrier heldBarrier = unacknowledgedRecords.removeUnencodedEvent(event);
          if (heldBarrier != null) {
            addEvent(newEvent, heldBarrier, newEvent.countWrittenKeys(), record -> true);
            recordUnknownResult(newEvent);
          }
          return heldBarrier == null || newEvent.getError() == null;
        });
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
      } else if (events.get(index).findUnencodedProperties() != null) {
        // The client's catalog may already be newer than the one that encoded the event.
        encodedVersion = -1;
        unsentEvents.add(events.get(index));
      } else {
        recordUnknownResult(events.get(index));
      }
    }
  }

  /** Ends an invalid event's hold on all partitions, before the rest of its write has a result. */
  public synchronized void releaseUnencodedEvent(EncodedEvent event) {
    unacknowledgedRecords.removeUnencodedEvent(event);
  }

  public synchronized void releaseEvent(EncodedEvent event) {
    unacknowledgedRecords.removeUnencodedEvent(event);
    event.getRecords().forEach(record -> releaseRecord(event.getEventTime(), record));
  }

  /** Records that all input up to {@code eventTime} on the wall clock has been registered. */
  public synchronized void advanceTo(long eventTime) {
    if (eventTime < finishedTime && finishedTime > clockMillis.getAsLong()) {
      // A watermark from the future would mark every event as late until its time has come.
      finishedTime = eventTime;
      watermark = watermark.mapValues(time -> Math.min(time, eventTime));
      // The producer has followed a step back of the clock, so it states no earlier reading again.
      barriers.discardArrivals();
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
            held.partitionCount())
        .withKeyCounts(unacknowledgedRecords.getKeyCounts());
  }

  /** Holds the progress back for an event, and returns whether the event is late. */
  private boolean addEvent(
      EncodedEvent event,
      ReceivedBarrier maxBarrier,
      int keyCount,
      Predicate<KeyRecord> isUnacknowledged) {
    long eventTime = event.getEventTime();
    ReceivedBarrier heldBarrier = unacknowledgedRecords.limitToHeldBarrier(event, maxBarrier);
    unacknowledgedRecords.addUnencodedEvent(event, heldBarrier);
    for (KeyRecord record : event.getRecords()) {
      if (isUnacknowledged.test(record)) {
        // If late records held the event time, a steady share of them would stop it.
        boolean isLate = eventTime <= getValue(watermark, record);
        unacknowledgedRecords.addAttempt(
            eventTime, record, isLate ? Long.MAX_VALUE : eventTime - 1, heldBarrier, keyCount);
      }
    }
    if (event.getError() == null && eventTime <= clockMillis.getAsLong()) {
      finishedTime = Math.max(finishedTime, eventTime - maxDisorderMillis - 1);
    }
    return isLate(event, watermark) || isLate(event, inheritedWatermark);
  }

  private void recordUnknownResult(EncodedEvent event) {
    event
        .getRecords()
        .forEach(record -> unacknowledgedRecords.recordUnknownResult(event.getEventTime(), record));
  }

  private void cancelAttempt(EncodedEvent event) {
    unacknowledgedRecords.removeUnencodedEvent(event);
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
