package io.freshpipe.protocol.message;

import io.freshpipe.protocol.record.RecordBatch;
import java.util.List;

/**
 * A message from a client to a node. A frame holds any number of requests. Each gets one {@link
 * Response} with the same id, in any order.
 */
@SuppressWarnings("ArrayRecordComponent") // Buffers are handed over, not copied or compared.
public sealed interface Request {
  long requestId();

  /** Asks for {@link Response.Routing}. */
  record GetRouting(long requestId, long knownMetadataVersion) implements Request {}

  /**
   * Appends records, in order, at a partition's leader. The client has validated their event times.
   * A backfill write can wait up to a second for admission before it fails with {@code THROTTLED}.
   *
   * @param metadataVersion the version whose catalog encoded the records
   * @param records concatenated records in the format of {@code RecordCursor}
   * @param dropsFields whether an event had a property that is no field in {@code metadataVersion}
   * @param allowsDeferral whether the leader may leave out the keys that wait for a slow history
   *     lookup
   * @param streams what the records' ids mean; empty if the client's release does not say
   * @param targetNodeId the leader to which the receiver forwards the write, since the client
   *     cannot reach it, or {@code NO_NODE}
   * @param batchId see {@link RecordBatch#batchId}
   * @param sessionSourceTime the lowest source time that the records' sessions hold for the
   *     partition, or 0. The acknowledgment has the {@link SourceTimeGaps} after it
   */
  record Write(
      long requestId,
      int partition,
      long metadataVersion,
      boolean backfill,
      byte[] records,
      boolean dropsFields,
      boolean allowsDeferral,
      List<StreamFingerprint> streams,
      int targetNodeId,
      int batchId,
      long sessionSourceTime)
      implements Request {
    public Write(
        long requestId,
        int partition,
        long metadataVersion,
        boolean backfill,
        byte[] records,
        boolean dropsFields,
        boolean allowsDeferral,
        List<StreamFingerprint> streams,
        int targetNodeId) {
      this(
          requestId,
          partition,
          metadataVersion,
          backfill,
          records,
          dropsFields,
          allowsDeferral,
          streams,
          targetNodeId,
          RecordBatch.NO_BATCH_ID,
          SourceTimeGaps.NO_TIME);
    }

    public Write(
        long requestId,
        int partition,
        long metadataVersion,
        boolean backfill,
        byte[] records,
        boolean dropsFields,
        boolean allowsDeferral) {
      this(
          requestId,
          partition,
          metadataVersion,
          backfill,
          records,
          dropsFields,
          allowsDeferral,
          List.of(),
          NodeAddress.NO_NODE);
    }

    public Write(
        long requestId, int partition, long metadataVersion, boolean backfill, byte[] records) {
      this(requestId, partition, metadataVersion, backfill, records, false);
    }

    public Write(
        long requestId,
        int partition,
        long metadataVersion,
        boolean backfill,
        byte[] records,
        boolean dropsFields) {
      this(requestId, partition, metadataVersion, backfill, records, dropsFields, false);
    }

    public Write withTarget(long newRequestId, int newTargetNodeId) {
      return new Write(
          newRequestId,
          partition,
          metadataVersion,
          backfill,
          records,
          dropsFields,
          allowsDeferral,
          streams,
          newTargetNodeId,
          batchId,
          sessionSourceTime);
    }
  }

  /**
   * Reads one key at any replica. The replica answers as soon as its index has reached {@code
   * minOffset} and, with {@code latest}, a proof instant after the request's arrival. It answers
   * whatever its bound is; the client classifies freshness.
   *
   * @param version a view version, or {@code Catalog.ACTIVE_VERSION}
   * @param waitMillis how long the replica may wait before it fails with {@code BEHIND}
   * @param sessionSequence the metadata sequence that the session has observed, or 0. The read
   *     fails if it is in a {@link VersionGap}
   * @param clockCheckMillis how long the replica may wait for a peer to show that it was not
   *     suspended, before it answers with an unproven bound; 0 for the default
   * @param checksClockLimits whether the replica may skip that wait, and return {@link ClockLimits}
   * @param sessionSourceTime the source time that the session holds for the partition, or 0. The
   *     read fails if it is in one of the {@link SourceTimeGaps}
   */
  record Read(
      long requestId,
      int partition,
      String view,
      int version,
      byte[] key,
      long minOffset,
      boolean latest,
      int waitMillis,
      long sessionSequence,
      int clockCheckMillis,
      boolean checksClockLimits,
      long sessionSourceTime)
      implements Request {

    public Read(
        long requestId,
        int partition,
        String view,
        int version,
        byte[] key,
        long minOffset,
        boolean latest,
        int waitMillis) {
      this(requestId, partition, view, version, key, minOffset, latest, waitMillis, 0, 0, false, 0);
    }

    /** Returns a read that waits for {@code offset} in place of the latest writes. */
    public Read toSessionRead(long offset) {
      return new Read(
          requestId,
          partition,
          view,
          version,
          key,
          Math.max(minOffset, offset),
          false,
          waitMillis,
          sessionSequence,
          clockCheckMillis,
          checksClockLimits,
          sessionSourceTime);
    }
  }

  /** Asks any node for {@link Response.Clock}. */
  record ReadClock(long requestId) implements Request {}

  /** Asks a replica for {@link Response.ReplicaStatus}. */
  record Inspect(long requestId, int partition) implements Request {}

  /**
   * Reports a declared source's progress, and asks for {@link Response.SourceWatermark}. Only the
   * node that issued a barrier can accept it.
   *
   * @param metadataVersion the version whose catalog assigned {@code streamId}
   */
  record ReportSource(
      long requestId, int streamId, String source, SourceProgress progress, long metadataVersion)
      implements Request {}

  /**
   * Advances a node's copy of a sequence to {@code position}, unless that is unknown or earlier,
   * and asks for {@link Response.SequencePosition}.
   */
  record AdvanceSequence(long requestId, ProducerSequence sequence, int position)
      implements Request {}
}
