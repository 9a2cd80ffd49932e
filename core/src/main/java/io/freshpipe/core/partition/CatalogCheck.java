package io.freshpipe.core.partition;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Request.Write;
import io.freshpipe.protocol.record.RecordCursor;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write may drop the properties that its client's catalog lacks.
 *
 * <p>An {@code apply} succeeds only once a majority of every partition's replicas has it, and each
 * peer frame names its sender's metadata version. So after a round trip with a majority, the leader
 * knows of every {@code apply} that succeeded before the write arrived. The metadata group takes no
 * part.
 */
final class CatalogCheck {
  private CatalogCheck() {}

  /** Returns whether the node has every catalog that was applied before {@code arrivalNanos}. */
  static boolean isCatalogCurrent(PartitionHost host, long proofNanos, long arrivalNanos) {
    return proofNanos > arrivalNanos && !host.hasNewerMetadataSince(arrivalNanos);
  }

  /**
   * Returns a stream that has more fields than a record of {@code request} was encoded with, or
   * null.
   */
  static @Nullable StreamSchema findExtendedStream(PartitionHost host, Write request) {
    if (request.metadataVersion() >= host.getMetadataVersion()) {
      return null;
    }
    RecordCursor cursor = new RecordCursor();
    cursor.reset(request.records(), 0, request.records().length);
    while (cursor.next()) {
      StreamSchema stream = host.getCatalog().findStream(cursor.getStreamId());
      if (stream != null && cursor.getFieldCount() < stream.fields().size()) {
        return stream;
      }
    }
    return null;
  }
}
