package io.freshpipe.core.history;

import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record to look up, and the closest copy of it that has been found. */
final class EventProbe {
  private final int recordIndex;
  private final long eventTime;
  private final long minTime;
  private final long maxTime;
  private final byte[] key;
  private final byte[] eventId;
  private final long idHash;
  private final long exactTimeHash;
  private final long secondHash;
  private final int fieldsHash;
  private @Nullable StoredCopy copy;

  EventProbe(RecordCursor record, int recordIndex) {
    this.recordIndex = recordIndex;
    eventTime = record.getTimeMillis();
    minTime = RecordTimes.computeMinCopyTime(eventTime);
    maxTime = RecordTimes.computeMaxCopyTime(eventTime);
    int keyStart = record.getKeyStart();
    key = Arrays.copyOfRange(record.getArray(), keyStart, keyStart + record.getKeyLength());
    int idStart = record.getEventIdStart();
    eventId = Arrays.copyOfRange(record.getArray(), idStart, idStart + record.getEventIdLength());
    long keyHash = EventFilter.hashBytes(key, 0, key.length);
    idHash = EventFilter.hashBytes(eventId, 0, eventId.length);
    exactTimeHash = EventFilter.hashEvent(keyHash, idHash, eventTime);
    secondHash = EventFilter.hashEvent(keyHash, idHash, EventFilter.truncateToSecond(eventTime));
    fieldsHash = FieldHasher.hashFields(record);
  }

  int getRecordIndex() {
    return recordIndex;
  }

  long getEventTime() {
    return eventTime;
  }

  /** Returns the lowest event time of a copy. */
  long getMinTime() {
    return minTime;
  }

  long getIdHash() {
    return idHash;
  }

  byte[] getKey() {
    return key;
  }

  @Nullable StoredCopy getCopy() {
    return copy;
  }

  /** Returns whether no further copy can change the result. */
  boolean isResolved() {
    return copy != null && !copy.isConflict() && copy.hasEvent();
  }

  boolean overlapsTimes(long lowestTime, long highestTime) {
    return minTime <= highestTime && maxTime >= lowestTime;
  }

  boolean isWithinTimes(long lowestTime, long highestTime) {
    return minTime >= lowestTime && maxTime <= highestTime;
  }

  long getSecondHash() {
    return secondHash;
  }

  long getFilterHash(SectionSummary section) {
    return section.hashesExactTimes() ? exactTimeHash : secondHash;
  }

  /** Returns false if a copy in {@code section} may have another hash than the probe's. */
  boolean canUseFilter(SectionSummary section) {
    return !section.hashesExactTimes() || maxTime == eventTime || section.maxTime() <= eventTime;
  }

  /** Records {@code record} of {@code section} as the probe's copy, if it is a closer one. */
  void compareRecord(SortedRecords record, SectionSummary section, FieldHasher hasher) {
    long time = record.getTimeMillis();
    int idStart = record.getEventIdStart();
    if (RecordTimes.areCopyTimes(time, eventTime)
        && Arrays.equals(
            record.getEventIdArray(),
            idStart,
            idStart + record.getEventIdLength(),
            eventId,
            0,
            eventId.length)
        && record.hasKey(key, 0, key.length)) {
      // Retention has removed fields from a purged record, so they cannot be compared.
      boolean isConflict =
          time >= section.purgedBeforeTime() && hasher.hashStoredFields(record) != fieldsHash;
      copy =
          StoredCopy.selectClosest(
              copy,
              new StoredCopy(
                  isConflict,
                  record.getLogAppendTimeMillis(),
                  time == eventTime && !record.isBackfill(),
                  RecordBatch.NO_BATCH_ID,
                  !record.isAlias()));
    }
  }
}
