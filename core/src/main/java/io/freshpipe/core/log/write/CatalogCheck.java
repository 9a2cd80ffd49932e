package io.freshpipe.core.log.write;

import io.freshpipe.core.log.state.StageHost;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from acknowledging a write, or proving a bound, under an outdated catalog.
 *
 * <p>A command succeeds only once at most one host of each partition lacks it, and each peer frame
 * names its sender's metadata version. So after a round trip with a majority, a node knows of every
 * command that succeeded before the round trip began. The metadata group takes no part.
 */
public final class CatalogCheck {
  /** How long a write that has passed the check may wait at its leader. */
  public static final long MAX_WAIT_MILLIS =
      TimeUnit.NANOSECONDS.toMillis(PendingWrite.MAX_WAIT_NANOS);

  /** A release appends all staged records in one step, beyond the limits on the log's memory. */
  private static final long MAX_STAGED_BYTES = 8 << 20;

  private CatalogCheck() {}

  /** Returns whether the node has every catalog that was applied before {@code arrivalNanos}. */
  static boolean isCatalogCurrent(WriteHost host, long proofNanos, long arrivalNanos) {
    return proofNanos > arrivalNanos && !host.hasNewerMetadataSince(arrivalNanos);
  }

  /**
   * Returns the proof instant to publish: {@code proofNanos} if it is later than {@code
   * publishedNanos}, and the node has every command that succeeded before it.
   */
  public static long selectProof(StageHost host, long proofNanos, long publishedNanos) {
    return proofNanos <= publishedNanos || host.hasNewerMetadataSince(proofNanos)
        ? publishedNanos
        : proofNanos;
  }

  /**
   * Returns whether a stream's {@linkplain StreamSchema#hasChangedEncoding encoding has changed}
   * since the client's catalog.
   */
  static boolean hasOutdatedEncoding(WriteHost host, Write request) {
    boolean isOlder = request.metadataVersion() < host.getMetadataVersion();
    for (StreamFingerprint fingerprint : request.streams()) {
      StreamSchema stream = host.getCatalog().findStream(fingerprint.streamId());
      if (stream != null
          && ((isOlder && stream.hasIdentityFieldFrom(fingerprint.fieldCount()))
              || (fingerprint.hasOtherWrittenKeys(stream) && !mayOmitKey(fingerprint, stream)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code fingerprint} lacks only a key that producers need not write yet. */
  private static boolean mayOmitKey(StreamFingerprint fingerprint, StreamSchema stream) {
    int earlierCount = stream.countWrittenKeys() - 1;
    RekeyProgress progress = stream.keys().get(earlierCount).progress();
    return progress != null
        && progress.phase() == RekeyProgress.Phase.OFFERING
        && fingerprint.hasWrittenKeyCount(stream, earlierCount);
  }

  /**
   * Returns whether a producer's write must wait for the end of a rekey. In a handover, only a
   * backfill does, or a write to a {@code log} whose staged records have reached their limit.
   */
  static boolean isHeldByRekey(WriteHost host, WritableLog log, Write request) {
    for (StreamFingerprint fingerprint : request.streams()) {
      StreamSchema stream = host.getCatalog().findStream(fingerprint.streamId());
      if (stream != null
          && (stream.holdsWrites()
              || (stream.isInHandover()
                  && (request.backfill()
                      || log.getStaging().getPendingBytes() > MAX_STAGED_BYTES)))) {
        return !request.hasCopies();
      }
    }
    return false;
  }

  static boolean hasDroppedStream(WriteHost host, Write request) {
    RecordCursor cursor = new RecordCursor();
    cursor.reset(request.records(), 0, request.records().length);
    while (cursor.next()) {
      if (host.getCatalog().isStreamDropped(cursor.getStreamId())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a stream that has more fields than a record of {@code request} was encoded with, or
   * that may since have begun to reject unknown fields; or null.
   */
  static @Nullable StreamSchema findChangedStream(WriteHost host, Write request) {
    if (request.metadataVersion() >= host.getMetadataVersion()) {
      return null;
    }
    RecordCursor cursor = new RecordCursor();
    cursor.reset(request.records(), 0, request.records().length);
    while (cursor.next()) {
      StreamSchema stream = host.getCatalog().findStream(cursor.getStreamId());
      if (stream != null
          && (stream.rejectsUnknownFields() || cursor.getFieldCount() < stream.fields().size())) {
        return stream;
      }
    }
    return null;
  }
}
