package io.freshpipe.protocol.message;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.rejected.RejectedQuery;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message from a client to a node. A frame holds any number of requests. Each gets one {@link
 * Response} with the same id, in any order.
 */
@SuppressWarnings("ArrayRecordComponent") // Buffers are handed over, not copied or compared.
public sealed interface Request {
  long requestId();

  /**
   * Asks for {@link Response.Routing}.
   *
   * @param knownHistoryId if not null, a node with another id sends its table whatever its version
   */
  record GetRouting(long requestId, long knownMetadataVersion, @Nullable HistoryId knownHistoryId)
      implements Request {
    public GetRouting(long requestId, long knownMetadataVersion) {
      this(requestId, knownMetadataVersion, null);
    }
  }

  /**
   * Appends records, in order, at a partition's leader. The client has validated their event times.
   * A backfill write can wait up to a second for admission before it fails with {@code THROTTLED}.
   *
   * @param metadataVersion the version whose catalog encoded the records
   * @param historyId the client's current id, which must be the leader's
   * @param records concatenated records in the format of {@code RecordCursor}
   * @param dropsFields whether an event had a property that is no field in {@code metadataVersion}
   * @param allowsDeferral whether the leader may leave out the keys that wait for a slow history
   *     lookup
   * @param streams what the records' ids mean; empty if the client's release does not say
   * @param targetNodeId the leader to which the receiver forwards the write, since the client
   *     cannot reach it, or {@code NO_NODE}
   * @param batchId see {@link RecordBatch#batchId}
   * @param isDecision whether decisions wait for the records, which are then never paced
   * @param minBacklogCount 0 unless the records are a backlog. The leader then takes a prefix of at
   *     least this many within {@link #MAX_BACKLOG_WAIT_NANOS}, and defers the rest
   * @param origins one for each record if they are a rekey's copies, which are admitted as
   *     backfill; otherwise empty
   * @param sendTimes empty, or for each record when its producer sent it to a topic, or 0 for now
   * @param isUrgent whether the producer can send nothing more until the acknowledgment
   * @param readsOnlyActiveVersions whether none of the decisions names a version of a view
   */
  record Write(
      long requestId,
      int partition,
      long metadataVersion,
      HistoryId historyId,
      boolean backfill,
      byte[] records,
      boolean dropsFields,
      boolean allowsDeferral,
      List<StreamFingerprint> streams,
      int targetNodeId,
      int batchId,
      boolean isDecision,
      int minBacklogCount,
      List<RecordOrigin> origins,
      List<Long> sendTimes,
      boolean isUrgent,
      boolean readsOnlyActiveVersions)
      implements Request {
    public static final long MAX_BACKLOG_WAIT_NANOS = 100_000_000;

    public Write(
        long requestId,
        int partition,
        long metadataVersion,
        HistoryId historyId,
        boolean backfill,
        byte[] records) {
      this(
          requestId,
          partition,
          metadataVersion,
          historyId,
          backfill,
          records,
          false,
          false,
          List.of(),
          NodeAddress.NO_NODE,
          RecordBatch.NO_BATCH_ID,
          false,
          0,
          List.of(),
          List.of(),
          false,
          false);
    }

    public long getSendTime(int recordIndex) {
      return recordIndex < sendTimes.size() ? sendTimes.get(recordIndex) : 0;
    }

    /** Returns whether the write waits for no round or regular flush. */
    public boolean needsUrgentFlush() {
      return isDecision || isUrgent;
    }

    public boolean hasCopies() {
      return !origins.isEmpty();
    }

    public Write withTarget(long newRequestId, int newTargetNodeId) {
      return createCopy(
          newRequestId, records, dropsFields, allowsDeferral, streams, newTargetNodeId);
    }

    public Write withRecords(byte[] newRecords) {
      return createCopy(requestId, newRecords, dropsFields, allowsDeferral, streams, targetNodeId);
    }

    public Write withChecks(
        boolean newDropsFields, boolean newAllowsDeferral, List<StreamFingerprint> newStreams) {
      return createCopy(
          requestId, records, newDropsFields, newAllowsDeferral, newStreams, targetNodeId);
    }

    private Write createCopy(
        long newRequestId,
        byte[] newRecords,
        boolean newDropsFields,
        boolean newAllowsDeferral,
        List<StreamFingerprint> newStreams,
        int newTargetNodeId) {
      return new Write(
          newRequestId,
          partition,
          metadataVersion,
          historyId,
          backfill,
          newRecords,
          newDropsFields,
          newAllowsDeferral,
          newStreams,
          newTargetNodeId,
          batchId,
          isDecision,
          minBacklogCount,
          origins,
          sendTimes,
          isUrgent,
          readsOnlyActiveVersions);
    }
  }

  /**
   * Reads one key at any replica. The replica answers as soon as its index has reached {@code
   * minOffset} and, with {@code latest}, a proof instant after the request's arrival. It answers
   * whatever its bound is; the client classifies freshness.
   *
   * @param version a view version, or {@code Catalog.ACTIVE_VERSION}
   * @param waitMillis how long the replica may wait before it fails with {@code BEHIND}
   * @param rank below {@link #RANK_COUNT}, and equal for all reads of a decision. An overloaded
   *     node serves the lowest first
   * @param timeoutMillis the time that remained of the caller's deadline when the read was sent,
   *     rounded up, or {@link #NO_TIMEOUT}. The node counts it from the read's arrival, and may
   *     then fail the read with {@code THROTTLED} instead of evaluating it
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
      ReadArguments arguments,
      @Nullable ReadEvent event,
      int rank,
      int timeoutMillis)
      implements Request {
    public static final int RANK_COUNT = 32;
    public static final int NO_TIMEOUT = 0;

    public Read(
        long requestId,
        int partition,
        String view,
        int version,
        byte[] key,
        long minOffset,
        boolean latest,
        int waitMillis) {
      this(
          requestId,
          partition,
          view,
          version,
          key,
          minOffset,
          latest,
          waitMillis,
          ReadArguments.NONE,
          null,
          0,
          NO_TIMEOUT);
    }

    /** Returns whether only a replica of the log can answer, at the position before the event. */
    public boolean isBeforeEvent() {
      return event != null && event.position() != ReadEvent.Position.CURRENT;
    }

    /** Returns a read that waits for {@code offset} in place of the latest writes. */
    public Read toSessionRead(long offset) {
      return createCopy(Math.max(minOffset, offset), false, arguments, event, timeoutMillis);
    }

    public Read withEvent(ReadEvent newEvent) {
      return createCopy(minOffset, latest, arguments, newEvent, timeoutMillis);
    }

    public Read withTimeout(int newTimeoutMillis) {
      return createCopy(minOffset, latest, arguments, event, newTimeoutMillis);
    }

    public Read withArguments(ReadArguments newArguments) {
      return createCopy(minOffset, latest, newArguments, event, timeoutMillis);
    }

    /** Returns the read of one of the {@link ReadArguments#otherViews}. */
    public Read createOtherRead(String otherView) {
      return new Read(
          requestId,
          partition,
          otherView,
          Catalog.ACTIVE_VERSION,
          key,
          minOffset,
          latest,
          waitMillis,
          ReadArguments.NONE,
          event,
          rank,
          timeoutMillis);
    }

    private Read createCopy(
        long newMinOffset,
        boolean isLatest,
        ReadArguments newArguments,
        @Nullable ReadEvent newEvent,
        int newTimeoutMillis) {
      return new Read(
          requestId,
          partition,
          view,
          version,
          key,
          newMinOffset,
          isLatest,
          waitMillis,
          newArguments,
          newEvent,
          rank,
          newTimeoutMillis);
    }
  }

  /** Asks any node for {@link Response.Clock}. */
  record ReadClock(long requestId) implements Request {}

  /** Asks a replica for {@link Response.RejectedRecords}. */
  record ListRejected(long requestId, int partition, int partitionCount, RejectedQuery query)
      implements Request {}

  /**
   * Asks a replica for the next {@link Response.ScanPage}.
   *
   * @param scanId random, and new whenever {@code query} is sent
   * @param metadataVersion the scan uses at least this version's catalog
   * @param historyId must be valid at the node
   * @param query an encoded {@code ScanQuery} in a scan's first request, and otherwise empty
   * @param position with {@code query}, that of the last page received; empty at the start
   */
  record Scan(
      long requestId,
      int partition,
      int partitionCount,
      long scanId,
      long metadataVersion,
      HistoryId historyId,
      byte[] query,
      byte[] position)
      implements Request {}

  /**
   * Asks any node whether the logs still reached a session's offsets at their next start, and for
   * {@link Response.OffsetCheck}.
   *
   * @param historyId the earlier id under which the session observed them
   * @param offsets by partition
   */
  record CheckOffsets(long requestId, HistoryId historyId, Map<Integer, Long> offsets)
      implements Request {}

  /** Asks a replica for {@link Response.ReplicaStatus}. */
  record Inspect(long requestId, int partition) implements Request {}

  /**
   * Reports a declared source's progress, and asks for {@link Response.SourceWatermark}. Only the
   * node that issued a barrier can accept it.
   *
   * @param historyId the client's current id, which must be valid at the node
   */
  record ReportSource(
      long requestId, int streamId, String source, SourceProgress progress, HistoryId historyId)
      implements Request {}

  /**
   * Advances a node's copy of a sequence to {@code position}, unless that is unknown or earlier,
   * and asks for {@link Response.SequencePosition}.
   */
  record AdvanceSequence(long requestId, ProducerSequence sequence, int position)
      implements Request {}
}
