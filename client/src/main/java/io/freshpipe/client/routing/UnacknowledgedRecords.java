package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EncodedEvent.KeyRecord;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The records that hold a declared source's barrier and event time back. */
final class UnacknowledgedRecords {
  // A partition that lags less than this lowers the common value, so most reports list none.
  private static final long MIN_LISTED_LAG_MILLIS = 250;
  private static final long MIN_LISTED_LAG_BARRIERS =
      MIN_LISTED_LAG_MILLIS / SourceReporter.INTERVAL_MILLIS;

  private final Map<Identity, Attempts> attemptsByIdentity = new HashMap<>();
  // The events that are invalid by a catalog that may be outdated. Their partitions are unknown.
  private final Map<Map<String, ?>, ReceivedBarrier> barriersByProperties = new HashMap<>();
  private final PartitionHolds<Long> timeHolds = new PartitionHolds<>();
  private final PartitionHolds<ReceivedBarrier> barrierHolds = new PartitionHolds<>();
  private final Map<Integer, Integer> recordCountsByKeyCount = new HashMap<>();
  private long reportCount;
  private long obsoleteReportNumber;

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

  /**
   * {@code count} writes of a record are pending or have ended as {@code UNKNOWN}.
   *
   * @param keyCount that of {@code SourceProgress}, for the first of those writes
   * @param reportCount the number of reports that had started before the last of those writes
   */
  private record Attempts(
      PartitionKeys partition,
      long heldTime,
      ReceivedBarrier heldBarrier,
      int keyCount,
      int count,
      int unknownCount,
      long reportCount) {
    Attempts withCounts(int newCount, int newUnknownCount, long newReportCount) {
      return new Attempts(
          partition, heldTime, heldBarrier, keyCount, newCount, newUnknownCount, newReportCount);
    }
  }

  /** Returns the number of a report that starts now. */
  long startReport() {
    return ++reportCount;
  }

  /**
   * Ends the holds of the writes that began before report {@code reportNumber}, whose stream has
   * been dropped. A pending write holds until it ends, since it may be encoded for a new stream.
   */
  void releaseWritesBefore(long reportNumber) {
    obsoleteReportNumber = reportNumber;
    List.copyOf(attemptsByIdentity.keySet()).forEach(this::removeIfObsolete);
  }

  /** Records that one write of {@code record} has ended as {@code UNKNOWN}. */
  void recordUnknownResult(long eventTime, KeyRecord record) {
    Identity identity = Identity.fromRecord(eventTime, record);
    attemptsByIdentity.computeIfPresent(
        identity,
        (key, attempts) ->
            attempts.withCounts(
                attempts.count(), attempts.unknownCount() + 1, attempts.reportCount()));
    removeIfObsolete(identity);
  }

  Set<Integer> getKeyCounts() {
    return recordCountsByKeyCount.keySet();
  }

  int getSize() {
    return attemptsByIdentity.size() + barriersByProperties.size();
  }

  /** Returns the oldest of {@code barrier} and those that {@code event} holds. */
  ReceivedBarrier limitToHeldBarrier(EncodedEvent event, ReceivedBarrier barrier) {
    ReceivedBarrier oldest = barrier;
    for (KeyRecord record : event.getRecords()) {
      Attempts attempts = attemptsByIdentity.get(Identity.fromRecord(event.getEventTime(), record));
      if (attempts != null && attempts.heldBarrier().compareTo(oldest) < 0) {
        oldest = attempts.heldBarrier();
      }
    }
    return oldest;
  }

  /** Holds all partitions if {@code event} has unencoded properties. A resend adds no hold. */
  void addUnencodedEvent(EncodedEvent event, ReceivedBarrier heldBarrier) {
    Map<String, ?> properties = event.findUnencodedProperties();
    if (properties != null && barriersByProperties.putIfAbsent(properties, heldBarrier) == null) {
      barrierHolds.addCount(SourceTracker.ALL_PARTITIONS, heldBarrier, 1);
    }
  }

  /** Ends the hold of {@code event}'s unencoded properties, and returns its barrier or null. */
  @Nullable ReceivedBarrier removeUnencodedEvent(EncodedEvent event) {
    ReceivedBarrier heldBarrier = barriersByProperties.remove(event.findUnencodedProperties());
    if (heldBarrier != null) {
      barrierHolds.addCount(SourceTracker.ALL_PARTITIONS, heldBarrier, -1);
    }
    return heldBarrier;
  }

  boolean containsRecord(long eventTime, KeyRecord record) {
    return attemptsByIdentity.containsKey(Identity.fromRecord(eventTime, record));
  }

  /** Adds a write of {@code record}. A resend keeps the held values of the first write. */
  void addAttempt(
      long eventTime, KeyRecord record, long heldTime, ReceivedBarrier heldBarrier, int keyCount) {
    Attempts attempts =
        attemptsByIdentity.merge(
            Identity.fromRecord(eventTime, record),
            new Attempts(
                new PartitionKeys(record.partition(), record.partitionCount()),
                heldTime,
                heldBarrier,
                keyCount,
                1,
                0,
                reportCount),
            (earlier, added) ->
                earlier.withCounts(earlier.count() + 1, earlier.unknownCount(), reportCount));
    if (attempts.count() == 1) {
      addHolds(attempts, 1);
    }
  }

  /** Ends an attempt that stored nothing. Any other attempt may still commit. */
  void cancelAttempt(long eventTime, KeyRecord record) {
    removeAttempts(Identity.fromRecord(eventTime, record), 1);
  }

  void removeRecord(long eventTime, KeyRecord record) {
    removeAttempts(Identity.fromRecord(eventTime, record), Integer.MAX_VALUE);
  }

  PartitionedWatermark<Long> limitEventTime(long eventTime) {
    return timeHolds.limitValue(eventTime, eventTime - MIN_LISTED_LAG_MILLIS);
  }

  PartitionedWatermark<ReceivedBarrier> limitBarrier(ReceivedBarrier barrier) {
    return barrierHolds.limitValue(
        barrier,
        new ReceivedBarrier(
            Math.max(1, barrier.sequence() - MIN_LISTED_LAG_BARRIERS), Barrier.NONE));
  }

  private void removeIfObsolete(Identity identity) {
    Attempts attempts = attemptsByIdentity.get(identity);
    if (attempts != null
        && attempts.unknownCount() >= attempts.count()
        && attempts.reportCount() < obsoleteReportNumber) {
      removeAttempts(identity, attempts.count());
    }
  }

  private void removeAttempts(Identity identity, int count) {
    Attempts attempts = attemptsByIdentity.remove(identity);
    if (attempts != null && attempts.count() > count) {
      attemptsByIdentity.put(
          identity,
          attempts.withCounts(
              attempts.count() - count, attempts.unknownCount(), attempts.reportCount()));
    } else if (attempts != null) {
      addHolds(attempts, -1);
    }
  }

  private void addHolds(Attempts attempts, int delta) {
    timeHolds.addCount(attempts.partition(), attempts.heldTime(), delta);
    barrierHolds.addCount(attempts.partition(), attempts.heldBarrier(), delta);
    recordCountsByKeyCount.merge(
        attempts.keyCount(), delta, (count, added) -> count + added == 0 ? null : count + added);
  }
}
