package io.freshpipe.core.log.write;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.ExpiredRecords;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Validates a write's records against the catalog. One that drops fields, or whose new leader may
 * be outdated, waits for a {@link CatalogCheck}. One that a rekey holds waits here too, so that its
 * client learns of the end at once.
 */
final class WriteValidator {

  /** A held write blocks its client's other streams, until a refusal tells the client why. */
  private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final WritableLog log;
  private final WriteHost host;
  private final WriteGuard guard;
  private final Consumer<PendingWrite> nextStage;
  private final WriteDeque waiting = new WriteDeque();
  private final WriteDeque heldWrites = new WriteDeque();
  // The last term in which this node had all metadata that its voters had when they voted.
  private long confirmedTerm;

  WriteValidator(
      WritableLog log, WriteHost host, WriteGuard guard, Consumer<PendingWrite> nextStage) {
    this.log = log;
    this.host = host;
    this.guard = guard;
    this.nextStage = nextStage;
  }

  WriteDeque getWaitingWrites() {
    return waiting;
  }

  WriteDeque getHeldWrites() {
    return heldWrites;
  }

  /** Returns whether the write is valid; otherwise fails it. */
  boolean submitWrite(PendingWrite write) {
    Write request = write.request;
    try {
      write.recordCount =
          RecordValidator.validateRecords(
              openRecords(write),
              host.getCatalog(),
              request.partition(),
              host.getPartitionCount(),
              host.getClusterClock().getTimeMillis(),
              request.hasCopies());
    } catch (RecordValidator.DroppedStreamException e) {
      guard.failWrite(write, ErrorCode.STALE_CATALOG, String.valueOf(e.getMessage()));
      return false;
    } catch (RecordValidator.ForeignKeyException e) {
      boolean mayPrecedeSplit =
          host.getPartitionCount() > host.getSplit().initialCount()
              && request.metadataVersion() < host.getMetadataVersion();
      guard.failWrite(
          write,
          mayPrecedeSplit ? ErrorCode.STALE_CATALOG : ErrorCode.INVALID_REQUEST,
          String.valueOf(e.getMessage()));
      return false;
    } catch (MalformedDataException e) {
      // The records may use a stream or field that this node has yet to learn of.
      boolean isCatalogOlder = request.metadataVersion() > host.getMetadataVersion();
      guard.failWrite(
          write,
          isCatalogOlder ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_REQUEST,
          String.valueOf(e.getMessage()));
      return false;
    }
    if (request.hasCopies()
        && (!request.backfill() || request.origins().size() != write.recordCount)) {
      guard.failWrite(
          write,
          ErrorCode.INVALID_REQUEST,
          "a write of copies must be a backfill with an origin for each of its %d records, but has %d"
              .formatted(write.recordCount, request.origins().size()));
      return false;
    }
    if (mayAwaitLongerRetention(write)) {
      guard.failWrite(
          write,
          ErrorCode.UNAVAILABLE,
          "an event needs a longer retention, which is not yet in force at the leader");
      return false;
    }
    if (mayPrecedeShorterRetention(write)) {
      guard.failWrite(
          write,
          ErrorCode.STALE_CATALOG,
          "an event is older than its stream's retention, which may have changed since metadata version "
              + request.metadataVersion());
      return false;
    }
    write.validatedVersion = host.getMetadataVersion();
    write.validatedPartitionCount = host.getPartitionCount();
    write.arrivalIndex = log.getGroup().getLastIndex();
    if (CatalogCheck.isHeldByRekey(host, log, request)) {
      heldWrites.addLast(write);
      log.requestTicks();
      return true;
    }
    return forwardWrite(write);
  }

  /** Only the client rejects an expired event, so that all of its keys have one result. */
  private boolean mayPrecedeShorterRetention(PendingWrite write) {
    if (write.request.hasCopies() || write.request.metadataVersion() >= host.getMetadataVersion()) {
      return false;
    }
    return hasExpiredEvent(write);
  }

  /**
   * Returns whether a record may be admitted by a catalog that the leader lacks, or would be one of
   * its stream's {@link ExpiredRecords} if it were appended now.
   */
  private boolean mayAwaitLongerRetention(PendingWrite write) {
    if (write.request.metadataVersion() > host.getMetadataVersion() && hasExpiredEvent(write)) {
      return true;
    }
    long nowMillis = host.getClusterClock().getTimeMillis();
    for (StreamFingerprint fingerprint : write.request.streams()) {
      StreamSchema stream = host.getCatalog().findStream(fingerprint.streamId());
      if (stream != null && stream.getExpiredRecords().containsRecord(Long.MIN_VALUE, nowMillis)) {
        return RecordValidator.hasExpiredRecord(openRecords(write), host.getCatalog(), nowMillis);
      }
    }
    return false;
  }

  private boolean hasExpiredEvent(PendingWrite write) {
    return RecordValidator.hasExpiredEvent(
        openRecords(write), host.getCatalog(), host.getClusterClock().getTimeMillis());
  }

  /** Passes on or refuses the writes whose hold has ended or timed out. */
  void releaseHeldWrites() {
    while (!heldWrites.isEmpty()
        && (!CatalogCheck.isHeldByRekey(host, log, heldWrites.getFirst().request)
            || host.getNowNanos() - heldWrites.getFirst().arrivalNanos > MAX_HOLD_NANOS)) {
      forwardWrite(heldWrites.removeFirst());
    }
  }

  private boolean forwardWrite(PendingWrite write) {
    if (!guard.checkEncoding(write)) {
      return false;
    }
    if (write.request.dropsFields() || !hasMetadataOfVoters()) {
      waiting.addLast(write);
      log.getGroup().requestProof();
      log.requestTicks();
      if (write.request.needsUrgentFlush()) {
        host.scheduleUrgentAppend(() -> {}, log.getGroup().getHostPeerIds());
      }
    } else {
      nextStage.accept(write);
    }
    return true;
  }

  /** Passes on or refuses the writes whose {@link CatalogCheck} can be made. It appends nothing. */
  void checkCatalogs() {
    while (!waiting.isEmpty()) {
      PendingWrite write = waiting.getFirst();
      boolean isCurrent =
          CatalogCheck.isCatalogCurrent(host, log.getGroup().getProofNanos(), write.arrivalNanos);
      if (!isCurrent && !write.hasTimedOut(host.getNowNanos())) {
        return;
      }
      waiting.removeFirst();
      StreamSchema changedStream = CatalogCheck.findChangedStream(host, write.request);
      if (!isCurrent) {
        guard.failWrite(
            write,
            ErrorCode.UNAVAILABLE,
            "no majority of the replicas has confirmed the leader's catalog");
      } else if (changedStream != null) {
        guard.failWrite(
            write,
            ErrorCode.STALE_CATALOG,
            "stream "
                + changedStream.name()
                + " may have changed since metadata version "
                + write.request.metadataVersion());
      } else {
        confirmedTerm = log.getGroup().getTerm();
        if (guard.checkEncoding(write)) {
          nextStage.accept(write);
        }
      }
    }
  }

  private static RecordCursor openRecords(PendingWrite write) {
    RecordCursor cursor = WriteBuffers.getForThread().arrivalCursor;
    write.resetCursor(cursor);
    return cursor;
  }

  private boolean hasMetadataOfVoters() {
    long term = log.getGroup().getTerm();
    if (confirmedTerm != term && !host.hasNewerMetadataSince(0)) {
      confirmedTerm = term;
    }
    return confirmedTerm == term;
  }
}
