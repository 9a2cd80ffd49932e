package io.freshpipe.core.log.write;

import io.freshpipe.core.log.state.SplitTracker;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.record.RecordCursor;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica can take a write at all, and sends the failures of every stage. */
final class WriteGuard {

  private final WritableLog log;
  private final WriteHost host;

  WriteGuard(WritableLog log, WriteHost host) {
    this.log = log;
    this.host = host;
  }

  /** Why the replica takes no write. A null {@code code} stands for its load. */
  record Refusal(@Nullable ErrorCode code, String reason) {}

  /** Returns why the replica takes no write now, or null. */
  @Nullable Refusal findRefusal() {
    if (!log.getGroup().canPropose()) {
      return new Refusal(ErrorCode.REDIRECTED, "this replica does not lead");
    }
    if (isSwitching()) {
      return new Refusal(ErrorCode.THROTTLED, "the partition is being split");
    }
    if (!log.hasLoadedRecentIds() || !host.getClusterClock().allowsWrites()) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "the leader is still loading recent event ids or the cluster time");
    }
    String exceededLimit = findExceededMemoryLimit();
    return exceededLimit == null ? null : new Refusal(null, exceededLimit);
  }

  /** Returns whether the write may go on; otherwise fails it. */
  boolean checkWritable(PendingWrite write) {
    return checkWritable(write, findRefusal());
  }

  /** Like {@link #checkWritable(PendingWrite)}, for writes that share one {@link #findRefusal}. */
  boolean checkWritable(PendingWrite write, @Nullable Refusal refusal) {
    if (refusal != null && refusal.code() != null) {
      failWrite(write, refusal.code(), refusal.reason());
    } else if (refusal != null) {
      refuseForLoad(write, refusal.reason());
    } else if (write.validatedPartitionCount < log.getSplits().getMinPartitionCount()) {
      failWrite(write, ErrorCode.STALE_CATALOG, "the partition was split while the write waited");
    } else {
      // A rekey copies only what was appended before the leader held the stream's writes.
      return write.validatedVersion == 0
          || write.validatedVersion == host.getMetadataVersion()
          || checkEncoding(write);
    }
    return false;
  }

  /** Returns whether the write's encoding is current, and no rekey holds it; otherwise fails it. */
  boolean checkEncoding(PendingWrite write) {
    if (CatalogCheck.isHeldByRekey(host, log, write.request)) {
      failWrite(write, ErrorCode.THROTTLED, "a rekey of the stream is copying its last events");
      return false;
    }
    // The client stores a decision's event only if the catalog has the names in its reads.
    if (write.request.isDecision() && host.getViewRemovals().mayAffectReadsOf(write.request)) {
      failWrite(
          write,
          ErrorCode.STALE_CATALOG,
          "a view may have been removed since metadata version " + write.request.metadataVersion());
      return false;
    }
    if (!checkLookups(write)) {
      return false;
    }
    if (write.request.hasCopies() || !CatalogCheck.hasOutdatedEncoding(host, write.request)) {
      return true;
    }
    failWrite(
        write,
        ErrorCode.STALE_CATALOG,
        "a stream's encoding has changed since metadata version "
            + write.request.metadataVersion());
    return false;
  }

  void refuseForLoad(PendingWrite write, String reason) {
    failWrite(write, write.request.backfill() ? ErrorCode.THROTTLED : ErrorCode.OVERLOADED, reason);
  }

  void failWrite(PendingWrite write, ErrorCode code, String message) {
    write.reply.accept(
        new Response.Failure(
            write.request.requestId(),
            code,
            log.getGroup().getLeaderId(),
            host.getMetadataVersion(),
            message));
  }

  long getUncommittedBytes() {
    return log.getGroup()
        .getBytesBetween(log.getGroup().getCommitIndex(), log.getGroup().getLastIndex());
  }

  private boolean isSwitching() {
    SplitTracker splits = log.getSplits();
    return splits.getLastPoint().isCopying()
        || splits.findSkipIndex(log.getMark().index()) < Long.MAX_VALUE
        || splits.getMinPartitionCount() > host.getPartitionCount();
  }

  private @Nullable String findExceededMemoryLimit() {
    String exceededLimit = log.findExceededLimit();
    return exceededLimit == null && log.getGroup().isQuorumUnderMemoryPressure()
        ? "the followers have reached a memory or disk limit"
        : exceededLimit;
  }

  /** Fails a live write that has skipped a lookup. Only a client of 0.4.0 does so knowingly. */
  private boolean checkLookups(PendingWrite write) {
    String skippedField = write.request.backfill() ? null : findSkippedLookup(write);
    if (skippedField == null) {
      return true;
    }
    long versionLead = write.request.metadataVersion() - host.getMetadataVersion();
    failWrite(
        write,
        versionLead == 0
            ? ErrorCode.INVALID_REQUEST
            : versionLead < 0 ? ErrorCode.STALE_CATALOG : ErrorCode.UNAVAILABLE,
        "the client did not look up "
            + skippedField
            + "; a stream with lookups needs a Java client of 0.5.0 or later");
    return false;
  }

  private @Nullable String findSkippedLookup(PendingWrite write) {
    // A client of an early release names no streams.
    boolean hasLookups = write.request.streams().isEmpty();
    for (StreamFingerprint fingerprint : write.request.streams()) {
      StreamSchema stream = host.getCatalog().findStream(fingerprint.streamId());
      hasLookups |= stream != null && stream.hasActiveLookups();
    }
    if (!hasLookups) {
      return null;
    }
    RecordCursor record = new RecordCursor();
    for (write.resetCursor(record); record.next(); ) {
      StreamSchema stream = host.getCatalog().findStream(record.getStreamId());
      Lookup lookup = stream == null ? null : record.findMissingLookup(stream);
      if (stream != null && lookup != null) {
        return "field "
            + stream.fields().get(lookup.fieldIndex()).name()
            + " of stream "
            + stream.name();
      }
    }
    return null;
  }
}
