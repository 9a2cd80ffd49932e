package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.ControlPlane;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.message.VersionGap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the requests whose ids come from another history of the catalog. Those ids may have
 * another meaning here, and the request may be meant for a copy of the cluster.
 */
final class ForeignRequests {
  private ForeignRequests() {}

  /** Returns null if the node may serve {@code request}. */
  static @Nullable Response findRefusal(
      ShardContext context, ControlPlane control, Request request) {
    return switch (request) {
      case Request.Write write when isFromOtherEpoch(context, write.metadataVersion()) ->
          context.createFailure(
              write,
              write.metadataVersion() < context.getMetadataVersion()
                  ? ErrorCode.STALE_CATALOG
                  : ErrorCode.UNAVAILABLE,
              "the write has another restore epoch than node " + context.getNodeId());
      case Request.Read read when isDiscarded(context, read.sessionSequence()) ->
          context.createFailure(
              read, ErrorCode.UNAVAILABLE, "the session is from before a restore of the cluster");
      case Request.Read read
          when read.sessionSequence() > MetadataVersions.getSequence(context.getMetadataVersion())
              && !control.areGapsComplete() ->
          context.createFailure(
              read,
              ErrorCode.BEHIND,
              "the session has seen metadata that node "
                  + context.getNodeId()
                  + " lacks, so it may be from before a restore of the cluster");
      case Request.Write write when isDiscarded(context, write.metadataVersion()) ->
          context.createFailure(
              write,
              ErrorCode.STALE_CATALOG,
              "the client's catalog is from before a restore of the cluster");
      case Request.Write write when hasForeignStream(context, write) ->
          context.createFailure(
              write,
              ErrorCode.STALE_CATALOG,
              "the client's catalog is of another cluster; if this one was rebuilt or restored,"
                  + " create a new client");
      case Request.ReportSource report when isFromOtherEpoch(context, report.metadataVersion()) ->
          context.createFailure(
              report,
              ErrorCode.UNAVAILABLE,
              "the report has another restore epoch than node " + context.getNodeId());
      default -> null;
    };
  }

  private static boolean isFromOtherEpoch(ShardContext context, long metadataVersion) {
    return MetadataVersions.getRestoreEpoch(metadataVersion)
        != MetadataVersions.getRestoreEpoch(context.getMetadataVersion());
  }

  private static boolean isDiscarded(ShardContext context, long metadataVersion) {
    ClusterMetadata metadata = context.getMetadata();
    return metadata != null && VersionGap.isSkipped(metadata.versionGaps(), metadataVersion);
  }

  private static boolean hasForeignStream(ShardContext context, Request.Write write) {
    Catalog catalog = context.getCatalog();
    for (StreamFingerprint fingerprint : write.streams()) {
      StreamSchema stream = catalog.findStream(fingerprint.streamId());
      boolean isForeign =
          (stream != null && stream.fields().size() >= fingerprint.fieldCount())
              ? !fingerprint.equals(StreamFingerprint.of(stream, fingerprint.fieldCount()))
              : (write.metadataVersion() <= context.getMetadataVersion()
                  && !catalog.isStreamDropped(fingerprint.streamId()));
      if (isForeign) {
        return true;
      }
    }
    return false;
  }
}
