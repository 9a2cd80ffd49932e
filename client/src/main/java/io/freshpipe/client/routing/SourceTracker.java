package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EncodedEvent.KeyRecord;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes a declared source's watermark from its writes. Thread-safe, with no I/O.
 *
 * <p>A partition's watermark is the event time up to which the producer has finished, held below
 * that partition's oldest record that is neither acknowledged nor rejected. It never decreases.
 */
public final class SourceTracker {
  static final int MAX_UNACKNOWLEDGED_COUNT = 2_000_000;

  /**
   * A partition that lags less than this lowers the common watermark, so most reports list none.
   */
  private static final long MIN_LISTED_LAG_MILLIS = 250;

  private static final long NONE = Long.MIN_VALUE;

  private final long maxDisorderMillis;
  // By partition and event time. A record is identified by its content, so that a resend matches.
  private final Map<Integer, TreeMap<Long, Set<ByteBuffer>>> unacknowledgedRecords =
      new HashMap<>();
  private int unacknowledgedCount;
  private long finishedTime = NONE;
  private PartitionedWatermark<Long> watermark = PartitionedWatermark.of(NONE);

  /** {@code maxDisorder} is how much older than an earlier event a later event may be. */
  public SourceTracker(Duration maxDisorder) {
    if (maxDisorder.isNegative()) {
      throw new IllegalArgumentException("maxDisorder must not be negative, but is " + maxDisorder);
    }
    maxDisorderMillis = maxDisorder.toMillis();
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
    if (unacknowledgedCount > MAX_UNACKNOWLEDGED_COUNT
        && !events.stream().allMatch(this::isTracked)) {
      throw new FreshpipeException(
          "the source has over "
              + MAX_UNACKNOWLEDGED_COUNT
              + " unacknowledged records; write their events again or abandon them before new events");
    }
    BitSet lateIndexes = new BitSet();
    for (int index = 0; index < events.size(); index++) {
      EncodedEvent event = events.get(index);
      lateIndexes.set(index, isLate(event, watermark));
      for (KeyRecord record : event.getRecords()) {
        addRecord(event.getEventTime(), record);
      }
    }
    return lateIndexes;
  }

  /** Moves the hold of an event that was encoded again, and returns whether it is late. */
  public synchronized boolean replaceEvent(EncodedEvent oldEvent, EncodedEvent newEvent) {
    releaseEvent(oldEvent);
    newEvent.getRecords().forEach(record -> addRecord(newEvent.getEventTime(), record));
    return isLate(newEvent, watermark);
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
   * Releases the events that need no resend. An {@code UNKNOWN} one keeps holding the watermark.
   */
  public synchronized void recordResults(List<EncodedEvent> events, List<WriteResult> results) {
    for (int index = 0; index < events.size(); index++) {
      if (results.get(index).status() != WriteStatus.UNKNOWN) {
        releaseEvent(events.get(index));
      }
    }
  }

  public synchronized void releaseEvent(EncodedEvent event) {
    event.getRecords().forEach(record -> releaseRecord(event.getEventTime(), record));
  }

  /** Records that every event up to and including {@code eventTime} has been registered. */
  public synchronized void advanceTo(long eventTime) {
    finishedTime = Math.max(finishedTime, eventTime);
  }

  /** Returns the watermark to report, or null. Later events at or below it are late. */
  public synchronized @Nullable PartitionedWatermark<Long> publishWatermark() {
    if (finishedTime == NONE) {
      return null;
    }
    List<Map.Entry<Integer, Long>> heldTimes = new ArrayList<>();
    unacknowledgedRecords.forEach(
        (partition, records) -> heldTimes.add(Map.entry(partition, records.firstKey() - 1)));
    heldTimes.sort(Map.Entry.comparingByValue());
    long commonTime = finishedTime;
    Map<Integer, Long> listedTimes = new HashMap<>();
    for (Map.Entry<Integer, Long> held : heldTimes) {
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

  private void addRecord(long eventTime, KeyRecord record) {
    if (eventTime > watermark.getValue(record.partition())
        && unacknowledgedRecords
            .computeIfAbsent(record.partition(), partition -> new TreeMap<>())
            .computeIfAbsent(eventTime, time -> new HashSet<>())
            .add(ByteBuffer.wrap(record.bytes()))) {
      unacknowledgedCount++;
      advanceTo(eventTime - maxDisorderMillis - 1);
    }
  }

  private synchronized void releaseRecord(long eventTime, KeyRecord record) {
    Set<ByteBuffer> sameTime = findRecords(eventTime, record.partition());
    if (sameTime == null || !sameTime.remove(ByteBuffer.wrap(record.bytes()))) {
      return;
    }
    unacknowledgedCount--;
    if (sameTime.isEmpty()) {
      unacknowledgedRecords.computeIfPresent(
          record.partition(),
          (partition, records) -> {
            records.remove(eventTime);
            return records.isEmpty() ? null : records;
          });
    }
  }

  private boolean isTracked(EncodedEvent event) {
    return event.getRecords().stream()
        .anyMatch(
            record -> {
              Set<ByteBuffer> sameTime = findRecords(event.getEventTime(), record.partition());
              return sameTime != null && sameTime.contains(ByteBuffer.wrap(record.bytes()));
            });
  }

  private @Nullable Set<ByteBuffer> findRecords(long eventTime, int partition) {
    TreeMap<Long, Set<ByteBuffer>> records = unacknowledgedRecords.get(partition);
    return records == null ? null : records.get(eventTime);
  }
}
