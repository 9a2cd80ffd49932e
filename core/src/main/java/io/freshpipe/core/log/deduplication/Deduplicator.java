package io.freshpipe.core.log.deduplication;

import io.freshpipe.core.storage.history.DuplicateMatch;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the records of one write are duplicates, by the resend rule:
 *
 * <ol>
 *   <li>A record duplicates a stored one with the same stream, entity, key and event id, if their
 *       event times are equal, or one is the whole second of the other.
 *   <li>A live record also duplicates a live one with any event time, within the resend window that
 *       the stored one starts.
 *   <li>A live duplicate with a new event time is stored as an alias, so that rule 1 finds its own
 *       resends. An alias starts a resend window only if it arrived outside of one.
 * </ol>
 *
 * <p>The stored records that match come from two indexes: {@link RecentIds}, and the result of the
 * write's history lookup. Each record is selected, classified and then added or reported, in order.
 * A new record allocates nothing.
 */
public final class Deduplicator {
  /** The number of records whose cache misses overlap. */
  private static final int PREFETCH_COUNT = 32;

  private final Write request;
  private final HashedIds hashedIds;
  private final DuplicateSet duplicates;
  private final RecentIds ids;
  private final Catalog catalog;
  private final long logAppendTime;
  private final boolean isLive;
  private int recordIndex = -1;
  private @Nullable DuplicateMatch match;
  private boolean comparesFields;
  // For a record with a masked alias: whether the unmasked identity has an open resend window.
  private boolean isInUnmaskedWindow;
  private @Nullable DuplicateMatch unmaskedMatch;

  /** What the log must store for a record. */
  public enum Result {
    /** The event. */
    NEW,
    /** An alias. */
    RETIMED_RESEND,
    /** Nothing. */
    EXACT_RESEND
  }

  /**
   * @param duplicates has the result of the history lookup, and receives the duplicates to report
   * @param logAppendTime the time that the records of {@code request} will get
   */
  public Deduplicator(
      Write request,
      HashedIds hashedIds,
      DuplicateSet duplicates,
      RecentIds ids,
      Catalog catalog,
      long logAppendTime) {
    this.request = request;
    this.hashedIds = hashedIds;
    this.duplicates = duplicates;
    this.ids = ids;
    this.catalog = catalog;
    this.logAppendTime = logAppendTime;
    isLive = !request.backfill();
  }

  /** Loads the index entries of the first records of a live write. */
  public static void prefetchIds(HashedIds hashedIds, RecentIds ids) {
    ids.prefetchIds(
        hashedIds,
        0,
        Math.min(hashedIds.getRecordCount(), PREFETCH_COUNT),
        /* isBackfill= */ false);
  }

  /** Selects the write's next record, which the next calls refer to. */
  public void selectNextRecord() {
    // The appender has prefetched the first records of live writes.
    if (++recordIndex % PREFETCH_COUNT == 0 && (recordIndex > 0 || !isLive)) {
      int endIndex = Math.min(hashedIds.getRecordCount(), recordIndex + PREFETCH_COUNT);
      ids.prefetchIds(hashedIds, recordIndex, endIndex, !isLive);
    }
    match = null;
    comparesFields = true;
    selectHashedIdentity();
    ids.selectSendTime(request.getSendTime(recordIndex));
  }

  /** Makes the id that is added next that of {@code stored}, as in a follower's table. */
  public void selectStoredForm(RecordCursor stored) {
    ids.selectIdentity(stored, catalog);
  }

  /** Must follow the write's last record. */
  public void finishWrite() {
    ids.selectSendTime(0);
    // The last id's index entry is still in the CPU's cache.
    ids.indexRecords(PREFETCH_COUNT);
  }

  /** Classifies a client's record. */
  public Result classifyRecord(RecordCursor record) {
    findMatch(record);
    return match == null ? Result.NEW : classifyDuplicate(match);
  }

  /**
   * Classifies a rekey's copy of a record of {@code kind}. It is a duplicate only by its event
   * time, since its first key has already applied the resend window. An alias can arrive before its
   * event, from another key or after a failed write, so it never makes an event a duplicate.
   */
  public Result classifyCopy(RecordCursor record, RecordKind kind) {
    findMatch(record);
    if (kind.isAlias()) {
      return match != null && match.hasExactLiveCopy()
          ? Result.EXACT_RESEND
          : Result.RETIMED_RESEND;
    }
    return match != null && match.hasEvent() ? Result.EXACT_RESEND : Result.NEW;
  }

  /** Returns whether a masked alias can match the selected record. */
  public boolean mayMatchMaskedAlias() {
    return ids.mayHaveMaskedAliases() || duplicates.findMaskedHistoryMatch(recordIndex) != null;
  }

  /**
   * Classifies a record whose key has an erasure, by its {@code masked} alias. Only a record that
   * is not erased and matches no masked alias is {@link Result#NEW}, and must then go to {@link
   * #classifyRecord}. Otherwise the masked alias stays selected.
   */
  public Result classifyMaskedRecord(RecordCursor masked, boolean isErased) {
    long eventTime = masked.getTimeMillis();
    unmaskedMatch =
        duplicates.selectMatch(recordIndex, ids.findMatch(eventTime, isLive, logAppendTime));
    isInUnmaskedWindow = ids.isInResendWindow(logAppendTime);
    ids.selectIdentity(masked, catalog);
    DuplicateMatch maskedMatch =
        DuplicateMatch.mergeMatches(
            duplicates.findMaskedHistoryMatch(recordIndex),
            ids.findMatch(eventTime, isLive, logAppendTime));
    if (maskedMatch == null && !isErased) {
      selectHashedIdentity();
      return Result.NEW;
    }
    match = DuplicateMatch.mergeMatches(maskedMatch, unmaskedMatch);
    return classifyDuplicate(match);
  }

  /** Returns the stored records that match the last classified record, or null. */
  public @Nullable DuplicateMatch getMatch() {
    return match;
  }

  /** Reports no conflict for the selected record, whose fields may differ only by a surrogate. */
  public void ignoreFieldDifference() {
    comparesFields = false;
  }

  /** Returns whether the producer is told that the selected record's match has other fields. */
  public boolean isConflict() {
    return comparesFields && match != null && match.isConflict();
  }

  /** Returns what {@link #classifyMaskedRecord} found under the record's own key, or null. */
  public @Nullable DuplicateMatch getUnmaskedMatch() {
    return unmaskedMatch;
  }

  /** Adds the id of a {@link Result#NEW} record. */
  public void addEvent(long eventTime, long offset, int batchIdOrTag) {
    ids.selectOffset(offset, /* hasExactTime= */ true);
    ids.addRecord(eventTime, isLive, logAppendTime, batchIdOrTag);
  }

  /** Adds the id of a rekey's copy of an event, whose resend window starts at {@code copyTime}. */
  public void addCopiedEvent(long eventTime, long offset, boolean isBackfill, long copyTime) {
    ids.selectOffset(offset, copyTime == logAppendTime);
    if (!isBackfill && copyTime < logAppendTime) {
      ids.addLaggedRecord(eventTime, copyTime, logAppendTime, RecordKind.EVENT);
    } else {
      ids.addRecord(eventTime, !isBackfill, logAppendTime, RecordBatch.NO_BATCH_ID);
    }
  }

  /** Adds the id of a {@link Result#RETIMED_RESEND}, and returns the kind of its alias. */
  public RecordKind addAlias(long eventTime) {
    // A surrogate may hide a changed field, and a rekey examines only conflicts for one.
    return addAlias(
        eventTime, Objects.requireNonNull(match).isConflict(), match.isInResendWindow());
  }

  /** Like {@link #addAlias(long)}, after {@link #classifyMaskedRecord}. */
  public RecordKind addMaskedAlias(long eventTime) {
    return addAlias(
        eventTime,
        /* isConflict= */ false,
        isInUnmaskedWindow || (match != null && match.isInResendWindow()));
  }

  /** Adds the id of a rekey's copy of an alias, which was appended at {@code copyTime}. */
  public void addCopiedAlias(long eventTime, long copyTime, RecordKind kind) {
    ids.addAlias(eventTime, copyTime, logAppendTime, kind);
  }

  /** Adds the match of the selected record, if it has one, to the write's acknowledgment. */
  public void reportDuplicate(long nextOffset) {
    if (match == null) {
      return;
    }
    // The id of a discarded entry would acknowledge an event that no log has.
    if (match.event().offset() >= nextOffset) {
      throw new IllegalStateException(
          "partition %d: record %d duplicates offset %d, but the next offset is %d"
              .formatted(request.partition(), recordIndex, match.event().offset(), nextOffset));
    }
    duplicates.addDuplicate(recordIndex, match, isConflict(), logAppendTime, request);
  }

  /** Acknowledges the selected record as a duplicate, and reveals nothing about its match. */
  public void reportSuppressedRecord() {
    duplicates.addErasedRecord(recordIndex);
  }

  private void selectHashedIdentity() {
    ids.selectIdentity(hashedIds, recordIndex);
  }

  private void findMatch(RecordCursor record) {
    DuplicateMatch recentMatch = ids.findMatch(record, isLive, logAppendTime, catalog);
    match = duplicates.selectMatch(recordIndex, recentMatch);
  }

  private Result classifyDuplicate(@Nullable DuplicateMatch copy) {
    return isLive && (copy == null || !copy.hasExactLiveCopy())
        ? Result.RETIMED_RESEND
        : Result.EXACT_RESEND;
  }

  private RecordKind addAlias(long eventTime, boolean isConflict, boolean isInKnownWindow) {
    RecordKind kind =
        RecordKind.selectAliasKind(
            isConflict, isInKnownWindow || ids.isInResendWindow(logAppendTime));
    ids.addAlias(eventTime, logAppendTime, kind);
    return kind;
  }
}
