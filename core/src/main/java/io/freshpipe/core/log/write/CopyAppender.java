package io.freshpipe.core.log.write;

import io.freshpipe.core.base.erasure.ErasedFields;
import io.freshpipe.core.base.erasure.ErasedIdSelector;
import io.freshpipe.core.base.erasure.MaskedAliases;
import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.log.deduplication.Deduplicator;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.CopyTimes;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.List;
import java.util.Objects;

/**
 * Appends one write of a rekey's copies. A live event's copy is live, and has an earlier log append
 * time than its entry, which gives it the original's order time and resend window. So has the copy
 * of an alias that starts a resend window.
 */
final class CopyAppender {
  private final PendingWrite write;
  private final Deduplicator deduplicator;
  private final OpenEntry entry;
  private final RecordEraser eraser;
  private final RecordEraser batchEraser;
  private final MaskedAliases maskedAliases;
  private final RecordCursor record = new RecordCursor();

  CopyAppender(WritableLog log, WriteHost host, OrderCaps orderCaps, PendingWrite write) {
    this.write = write;
    eraser = RecordEraser.forAllErasures(host.getCatalog());
    Erasures erasures = host.getCatalog().getErasures();
    batchEraser = RecordEraser.forCollectedBatch(host.getCatalog());
    maskedAliases = new MaskedAliases(erasures, host.getPartitionCount());
    write.maxPlausibleTime = OrderCaps.findMaxPlausibleTime(write.getIds(), host.getClusterClock());
    entry = new OpenEntry(log, host, orderCaps, true, List.of(write));
    deduplicator = write.createDeduplicator(log, host.getCatalog(), entry.logAppendTime);
  }

  void appendCopies(WriteDeque commitQueue) {
    write.resetCursor(record);
    for (int i = 0; record.next(); i++) {
      deduplicator.selectNextRecord();
      RecordOrigin origin = write.request.origins().get(i);
      FieldValues fields = eraser.eraseLogRecord(record, origin.logAppendTime());
      if (hasExpired(origin)) {
        deduplicator.reportSuppressedRecord();
      } else if (fields != null) {
        FieldValues storedFields =
            fields instanceof ErasedFields
                ? Objects.requireNonNull(batchEraser.eraseLogRecord(record, origin.logAppendTime()))
                : fields;
        appendCopy(eraser.encodeRecord(record, storedFields), origin, /* isErased= */ false);
      } else if (!mayHaveUncoveredResend(origin)) {
        deduplicator.reportSuppressedRecord();
      } else if (origin.kind().isAlias()) {
        appendMaskedAlias(origin);
      } else {
        // Like the erased key's other records, it detects resends until a batch takes its event id.
        // No batch starts during a rekey.
        appendCopy(record, origin, /* isErased= */ true);
      }
    }
    deduplicator.finishWrite();
    entry.addWrite(write);
    entry.close(commitQueue);
  }

  /**
   * Returns whether the event expired after its scan, and before a longer retention. Nothing would
   * count its copy, which would still make the event's backfill a duplicate.
   */
  private boolean hasExpired(RecordOrigin origin) {
    StreamSchema stream = eraser.catalog().findStream(record.getStreamId());
    return stream != null
        && stream
            .getExpiredRecords()
            .containsRecord(record.getTimeMillis(), origin.logAppendTime());
  }

  /** Returns whether a resend of the erased record can have a time that no erasure covers. */
  private boolean mayHaveUncoveredResend(RecordOrigin origin) {
    long maxResendTime =
        Math.max(
            RecordTimes.computeMaxCopyTime(record.getTimeMillis()),
            origin.isBackfill() ? 0 : origin.logAppendTime() + ErasedIdSelector.WINDOW_MILLIS);
    return batchEraser.eraseLogRecord(record, origin.logAppendTime()) != null
        && maskedAliases
            .erasures()
            .findErasures(record.getArray(), record.getKeyStart(), record.getKeyLength())
            .stream()
            .anyMatch(erasure -> erasure.timeMillis() < maxResendTime);
  }

  private void appendCopy(RecordCursor copy, RecordOrigin origin, boolean isErased) {
    switch (deduplicator.classifyCopy(record, origin.kind())) {
      case NEW -> addEvent(copy, origin, isErased);
      case RETIMED_RESEND -> {
        deduplicator.reportDuplicate(entry.getNextOffset());
        addAlias(copy, origin);
      }
      case EXACT_RESEND -> deduplicator.reportDuplicate(entry.getNextOffset());
    }
  }

  /** A retry's alias gets its entry's log append time, which the erasure does not cover. */
  private void appendMaskedAlias(RecordOrigin origin) {
    RecordCursor masked = Objects.requireNonNull(maskedAliases.maskRecord(record));
    deduplicator.selectStoredForm(masked);
    addAlias(
        masked,
        new RecordOrigin(
            RecordKind.selectAliasKind(false, origin.kind().matchesOnlyItsTime()),
            false,
            origin.logAppendTime(),
            origin.orderCap()));
    deduplicator.reportSuppressedRecord();
  }

  private void addAlias(RecordCursor copy, RecordOrigin origin) {
    RecordKind kind = origin.kind();
    if (!kind.matchesOnlyItsTime()) {
      addLaggedAlias(copy, origin);
    } else {
      deduplicator.addCopiedAlias(record.getTimeMillis(), entry.logAppendTime, kind);
      entry.addAlias(copy, kind);
    }
  }

  /** Adds an alias whose resend window ends with that of its original. */
  private void addLaggedAlias(RecordCursor copy, RecordOrigin origin) {
    long logAppendTime = Math.clamp(roundLogAppendTime(origin), 1, entry.logAppendTime);
    deduplicator.addCopiedAlias(record.getTimeMillis(), logAppendTime, origin.kind());
    entry.addAlias(copy, origin.kind(), logAppendTime);
  }

  private void addEvent(RecordCursor copy, RecordOrigin origin, boolean isErased) {
    long leadMillis = entry.selectCopyLead(origin, isErased);
    boolean isBackfill = origin.isBackfill();
    // An erased row keeps the log append time by which its erasure covers it.
    long logAppendTime =
        isBackfill && !isErased
            ? entry.logAppendTime
            : selectLogAppendTime(origin, isErased, leadMillis);
    deduplicator.addCopiedEvent(
        record.getTimeMillis(), entry.getNextOffset(), isBackfill, logAppendTime);
    entry.addCopy(copy, isBackfill, logAppendTime, leadMillis);
  }

  /**
   * Returns the log append time of a live event's copy. Unless its order cap matters, the time is
   * rounded up, so that many copies share an entry. An erased copy keeps the time by which its
   * erasure covers it, and a late one the time from which training rows have it.
   */
  private long selectLogAppendTime(RecordOrigin origin, boolean isErased, long leadMillis) {
    if (isErased) {
      return Math.clamp(origin.logAppendTime(), 1, entry.logAppendTime);
    } else if (needsOwnTime(origin)) {
      return Math.clamp(CopyTimes.computeLateTime(origin.logAppendTime()), 1, entry.logAppendTime);
    }
    long minOrderCap = origin.isCapped() ? origin.orderCap() : record.getTimeMillis() + 1;
    long time = minOrderCap - leadMillis;
    return Math.clamp(
        origin.isCapped() ? time : Math.max(time, roundLogAppendTime(origin)),
        1,
        entry.logAppendTime);
  }

  /** An old event of an initial load counts as imported with the rounded time too. */
  private boolean needsOwnTime(RecordOrigin origin) {
    StreamSchema stream = eraser.catalog().findStream(record.getStreamId());
    return CopyTimes.isLate(record.getTimeMillis(), origin.logAppendTime())
        && stream != null
        && (origin.logAppendTime() > computeMaxExpiredTime()
            || !stream.getTopic().isInLoad(origin.logAppendTime()));
  }

  private long roundLogAppendTime(RecordOrigin origin) {
    return origin.logAppendTime() <= computeMaxExpiredTime()
        ? computeMaxExpiredTime()
        : origin.logAppendTime() / 1000 * 1000 + 999;
  }

  /**
   * Returns the highest log append time whose resend window has ended, after rounding to seconds.
   */
  private long computeMaxExpiredTime() {
    return CopyTimes.computeRoundedTime(entry.logAppendTime);
  }
}
