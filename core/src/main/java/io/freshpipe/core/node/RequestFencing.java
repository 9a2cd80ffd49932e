package io.freshpipe.core.node;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.StreamFingerprint;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the requests whose ids come from another history of the catalog. Those ids may have
 * another meaning here, and the request may be meant for a copy of the cluster. Also refuses
 * requests for data while the node has failed to apply its metadata.
 */
final class RequestFencing {
  private RequestFencing() {}

  /** Returns null if the node may serve {@code request}. */
  static @Nullable Response findRefusal(ShardContext context, Request request) {
    String metadataFailure = context.findMetadataFailure();
    return switch (request) {
      case Request.Read _, Request.Write _, Request.Scan _, Request.ListRejected _
          when metadataFailure != null ->
          context.createFailure(request, ErrorCode.UNAVAILABLE, metadataFailure);
      case Request.Write write when !write.historyId().equals(context.getLocalHistory().getId()) ->
          refuseHistory(context, write);
      case Request.Write write when skipsReference(context.getCatalog(), write) ->
          context.createFailure(
              write,
              ErrorCode.INVALID_REQUEST,
              "a stream with a reference needs a Java client of 0.5.0 or later");
      case Request.Write write when hasForeignStream(context, write) ->
          context.createFailure(
              write,
              ErrorCode.STALE_CATALOG,
              "the client's catalog is of another cluster; if this one was rebuilt or restored,"
                  + " create a new client");
      case Request.ReportSource report when !isValid(context, report.historyId()) ->
          refuseHistory(context, report);
      case Request.Scan scan when !isValid(context, scan.historyId()) ->
          refuseHistory(context, scan);
      default -> null;
    };
  }

  private static boolean isValid(ShardContext context, HistoryId id) {
    ClusterMetadata metadata = context.getMetadata();
    return metadata != null && metadata.history().isValid(id);
  }

  private static Response refuseHistory(ShardContext context, Request request) {
    return context.createFailure(
        request,
        ErrorCode.OTHER_HISTORY,
        "the client has another history id than node "
            + context.getNodeId()
            + ", as after a restart or restore of all nodes");
  }

  private static boolean skipsReference(Catalog catalog, Request.Write write) {
    for (StreamFingerprint fingerprint : write.streams()) {
      StreamSchema stream = catalog.findStream(fingerprint.streamId());
      if (stream != null
          && stream.reference() != null
          && stream.fields().size() >= fingerprint.fieldCount()
          && fingerprint.equals(
              StreamFingerprint.of(stream.withReference(null), fingerprint.fieldCount()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasForeignStream(ShardContext context, Request.Write write) {
    Catalog catalog = context.getCatalog();
    for (StreamFingerprint fingerprint : write.streams()) {
      StreamSchema stream = catalog.findStream(fingerprint.streamId());
      boolean isForeign =
          (stream != null && stream.fields().size() >= fingerprint.fieldCount())
              ? (!fingerprint.equals(StreamFingerprint.of(stream, fingerprint.fieldCount()))
                  && !fingerprint.hasOtherWrittenKeys(stream))
              : (write.metadataVersion() <= context.getMetadataVersion()
                  && !catalog.isStreamDropped(fingerprint.streamId()));
      if (isForeign) {
        return true;
      }
    }
    return false;
  }
}
