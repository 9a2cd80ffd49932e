package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.StoredEvent;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record to look up, and the closest copy of it that has been found. */
final class EventProbe {
  private final int recordIndex;
  private final long sendTime;
  private final long evictedEndTime;
  private final ExpiredRecords expiredRecords;
  private final long identityHash;
  private final long eventTime;
  private final long minTime;
  private final long maxTime;
  private final byte[] key;
  private final byte[] eventId;
  private final long idHash;
  private final long exactTimeHash;
  private final long secondHash;
  private final @Nullable StreamSchema stream;
  private final int fieldsHash;
  private final List<Integer> formerHashes;
  private @Nullable DuplicateMatch copy;

  EventProbe(RecordCursor record, int recordIndex, DuplicateQuery query) {
    sendTime = query.sendTimes().applyAsLong(recordIndex);
    evictedEndTime = query.evictedEndTime();
    stream = query.catalog().findStream(record.getStreamId());
    expiredRecords = stream == null ? ExpiredRecords.NONE : stream.getExpiredRecords();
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
    identityHash = sendTime == 0 ? 0 : IdentityFilter.hashIdentity(keyHash, idHash);
    fieldsHash = FieldHasher.hashFields(record, stream);
    formerHashes = stream == null ? List.of() : FieldHasher.hashFormerEncodings(record, stream);
  }

  /** Returns the lowest event time of a copy, or of a record whose resend window has the probe. */
  static long computeMinSearchTime(long eventTime, long sendTime) {
    return sendTime == 0
        ? RecordTimes.computeMinCopyTime(eventTime)
        : Math.min(eventTime, sendTime) - RecordTimes.RESEND_WINDOW_MILLIS;
  }

  long getMinSearchTime() {
    return computeMinSearchTime(eventTime, sendTime);
  }

  long getMaxSearchTime() {
    return sendTime == 0
        ? maxTime
        : Math.max(eventTime, sendTime) + RecordTimes.RESEND_WINDOW_MILLIS;
  }

  boolean hasSendTime() {
    return sendTime != 0;
  }

  long getIdentityHash() {
    return identityHash;
  }

  /** Returns false if no record of {@code section} has an evicted resend window with the probe. */
  boolean mayResendRecordOf(SegmentSummary segment, SectionSummary section) {
    return section.hasLogAppendTimes()
        && sendTime - RecordTimes.RESEND_WINDOW_MILLIS
            <= Math.min(evictedEndTime - 1, segment.maxLiveLogAppendTime())
        && mayResendTimeBetween(section.minTime(), section.maxLiveTime());
  }

  /** History has no send times, so a stored record's event time stands for its send time. */
  boolean mayResendTimeBetween(long lowestTime, long highestTime) {
    return isNearRange(eventTime, lowestTime, highestTime)
        || isNearRange(sendTime, lowestTime, highestTime);
  }

  private static boolean isNearRange(long time, long lowestTime, long highestTime) {
    return time - RecordTimes.RESEND_WINDOW_MILLIS <= highestTime
        && time + RecordTimes.RESEND_WINDOW_MILLIS >= lowestTime;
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

  @Nullable DuplicateMatch getCopy() {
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
    if (RecordTimes.areCopyTimes(record.getTimeMillis(), eventTime)) {
      addCopy(record, section, hasher, /* isInResendWindow= */ false);
    }
  }

  /** Like {@link #compareRecord}, for a {@code record} that starts a resend window. */
  void compareResendWindow(SortedRecords record, SectionSummary section, FieldHasher hasher) {
    long logAppendTime = record.getLogAppendTimeMillis();
    if (logAppendTime >= sendTime - RecordTimes.RESEND_WINDOW_MILLIS
        && logAppendTime < evictedEndTime
        && mayResendTimeBetween(record.getTimeMillis(), record.getTimeMillis())) {
      addCopy(record, section, hasher, /* isInResendWindow= */ true);
    }
  }

  private boolean matchesFieldsHash(int storedHash) {
    return storedHash == fieldsHash || formerHashes.contains(storedHash);
  }

  private void addCopy(
      SortedRecords record, SectionSummary section, FieldHasher hasher, boolean isInResendWindow) {
    long time = record.getTimeMillis();
    int idStart = record.getEventIdStart();
    if (!expiredRecords.containsRecord(time, record.getLogAppendTimeMillis())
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
          time >= section.purgedBeforeTime()
              && !matchesFieldsHash(hasher.hashStoredFields(record, stream));
      copy =
          DuplicateMatch.mergeMatches(
              copy,
              new DuplicateMatch(
                  isConflict,
                  record.getLogAppendTimeMillis(),
                  time == eventTime && !record.isBackfill(),
                  RecordBatch.NO_BATCH_ID,
                  !record.isAlias(),
                  isInResendWindow,
                  record.isAlias()
                      ? StoredEvent.UNKNOWN
                      : new StoredEvent(record.getOffset(), record.getLogAppendTimeMillis()),
                  DuplicateMatch.computeMinTime(
                      record.getKind(), time, record.getLogAppendTimeMillis())));
    }
  }
}
