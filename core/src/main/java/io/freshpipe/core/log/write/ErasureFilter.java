package io.freshpipe.core.log.write;

import io.freshpipe.core.base.erasure.ErasedFields;
import io.freshpipe.core.base.erasure.MaskedAliases;
import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.log.deduplication.Deduplicator;
import io.freshpipe.core.log.deduplication.Deduplicator.Result;
import io.freshpipe.core.storage.history.DuplicateMatch;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Objects;

/**
 * Keeps erased keys out of the records of one write. A record of an erased key becomes a masked
 * alias, and an erased key among another record's fields becomes its surrogate.
 */
final class ErasureFilter {
  private final WriteHost host;
  private final Catalog catalog;
  private final ErasedIdCollector erasedIds;
  private final Deduplicator deduplicator;
  private final OpenEntry entry;
  private final RecordEraser eraser;
  private boolean mayHaveSurrogate;

  ErasureFilter(WritableLog log, WriteHost host, Deduplicator deduplicator, OpenEntry entry) {
    this.host = host;
    this.deduplicator = deduplicator;
    this.entry = entry;
    catalog = host.getCatalog();
    erasedIds = log.getErasedIds();
    eraser = RecordEraser.forAllErasures(catalog);
  }

  /**
   * Returns whether the selected {@code record} is erased, or is a copy of a masked alias. It then
   * stores the record's own masked alias, and acknowledges the record as a duplicate.
   */
  boolean trySuppressRecord(RecordCursor record) {
    FieldValues fields = eraser.eraseLogRecord(record, entry.logAppendTime);
    if (fields == null) {
      fields = selectKeyEraser(record).eraseLogRecord(record, entry.logAppendTime);
    }
    mayHaveSurrogate = fields instanceof ErasedFields;
    boolean isErased = fields == null;
    RecordCursor masked =
        isErased || deduplicator.mayMatchMaskedAlias()
            ? new MaskedAliases(catalog.getErasures(), host.getPartitionCount()).maskRecord(record)
            : null;
    boolean isSuppressed = masked == null ? isErased : tryAddMaskedAlias(record, masked, isErased);
    if (isSuppressed) {
      deduplicator.reportSuppressedRecord();
    }
    return isSuppressed;
  }

  /** Returns the stored form of a {@code record} that is not suppressed, once it is classified. */
  RecordCursor replaceErasedKeys(RecordCursor record) {
    DuplicateMatch match = deduplicator.getMatch();
    FieldValues fields = record;
    if (match != null && match.isConflict()) {
      // The match may have a surrogate, although this record's time is after the erasure.
      mayHaveSurrogate = eraser.replaceErasedFields(record) instanceof ErasedFields;
      fields = eraser.replaceErasedFields(record, match.selectMinTime());
    } else if (mayHaveSurrogate) {
      fields = RecordEraser.forCollectedBatch(catalog).eraseLogRecord(record, entry.logAppendTime);
    } else if (match != null) {
      fields = selectAliasEraser(match).replaceErasedFields(record);
    }
    if (mayHaveSurrogate) {
      deduplicator.ignoreFieldDifference();
    }
    RecordCursor stored = eraser.encodeRecord(record, Objects.requireNonNull(fields));
    if (fields instanceof ErasedFields) {
      deduplicator.selectStoredForm(stored);
    }
    if (match != null) {
      erasedIds.addDuplicate(record, entry.logAppendTime, match);
    }
    return stored;
  }

  private boolean tryAddMaskedAlias(RecordCursor record, RecordCursor masked, boolean isErased) {
    Result result = deduplicator.classifyMaskedRecord(masked, isErased);
    if (result == Result.NEW) {
      return false;
    }
    if (!isErased) {
      // A masked alias may itself be the resend of a later event, which the log then has.
      DuplicateMatch unmaskedMatch = deduplicator.getUnmaskedMatch();
      if (unmaskedMatch == null) {
        erasedIds.addMaskedDuplicate(record);
      } else {
        erasedIds.addDuplicate(record, entry.logAppendTime, unmaskedMatch);
      }
    }
    if (result == Result.RETIMED_RESEND) {
      entry.addAlias(masked, deduplicator.addMaskedAlias(record.getTimeMillis()));
    }
    return true;
  }

  /**
   * Returns the erasures that precede the arrival of {@code match}, and whose batch is requested.
   * They may cover {@code match} by its event time, although the resend filter lacks its id.
   */
  private RecordEraser selectAliasEraser(DuplicateMatch match) {
    return RecordEraser.forRequestedBatch(catalog).withEndTime(match.selectLogAppendTime());
  }

  /**
   * Returns the erasures for which {@code record} is replaced by a masked alias. For any other it
   * is stored, and reads skip it until the batch. A rekey may have skipped the event's other keys,
   * and needs this record. A record from before an erasure's time can be the only one that shows
   * the collection of event ids that its event is covered.
   */
  private RecordEraser selectKeyEraser(RecordCursor record) {
    StreamSchema stream = Objects.requireNonNull(catalog.findStream(record.getStreamId()));
    return stream.keys().stream().anyMatch(StreamSchema.KeyBinding::isRekeying)
        ? RecordEraser.forCollectedBatch(catalog)
        : eraser.withEndTime(isErasedByBatch(record) ? Long.MAX_VALUE : entry.logAppendTime);
  }

  private boolean isErasedByBatch(RecordCursor record) {
    return new RecordEraser(catalog, catalog.getErasureProgress().batchId())
            .eraseLogRecord(record, entry.logAppendTime)
        == null;
  }
}
