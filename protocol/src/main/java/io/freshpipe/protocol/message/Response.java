package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ClockSum;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.rejected.RejectedPage;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's answer to the {@link Request} with the same id. */
@SuppressWarnings("ArrayRecordComponent") // Buffers are handed over, not copied or compared.
public sealed interface Response {
  /** The load of a response that has none, such as one from release 0.4.0. */
  int UNKNOWN_LOAD = -1;

  long requestId();

  /**
   * The node's metadata and cluster time.
   *
   * @param table null unless it is newer than the client's, or has another history id
   * @param confirmed whether the node is in contact with a metadata leader; if not, a name that its
   *     catalog lacks may still exist
   * @param delta replaces {@code table} if the node still has the version that the request names
   */
  record Routing(
      long requestId,
      long clusterTimeMillis,
      @Nullable RoutingTable table,
      boolean confirmed,
      @Nullable RoutingDelta delta)
      implements Response {
    public Routing(
        long requestId, long clusterTimeMillis, @Nullable RoutingTable table, boolean confirmed) {
      this(requestId, clusterTimeMillis, table, confirmed, null);
    }

    /** Returns the streams of the table or of the delta. */
    List<StreamSchema> listStreams() {
      return table != null
          ? table.catalog().streams()
          : delta != null ? delta.catalog().streams() : List.of();
    }

    Routing withStreams(List<StreamSchema> streams) {
      return new Routing(
          requestId,
          clusterTimeMillis,
          table == null ? null : table.withCatalog(table.catalog().withStreams(streams)),
          confirmed,
          delta == null ? null : delta.withStreams(streams));
    }

    public Routing(long requestId, long clusterTimeMillis, @Nullable RoutingTable table) {
      this(requestId, clusterTimeMillis, table, true);
    }
  }

  /**
   * Acknowledges every record of a write that is not deferred. The records that are not duplicates
   * took consecutive offsets that end at {@code lastOffset}. A duplicate's first copy is at or
   * below {@code lastOffset}.
   *
   * @param duplicates the indexes of the duplicate records in the request
   * @param duplicateDetails one for each duplicate, in order; empty if the node sent none
   * @param deferred the indexes of the records that were left out, which the client must send again
   *     before any later record of their keys; empty unless the write allows deferral or is a
   *     backlog
   */
  record Written(
      long requestId,
      long lastOffset,
      long logAppendTime,
      BitSet duplicates,
      List<Duplicate> duplicateDetails,
      BitSet deferred,
      @Nullable AppendRound appendRound)
      implements Response {
    public Written(
        long requestId,
        long lastOffset,
        long logAppendTime,
        BitSet duplicates,
        List<Duplicate> duplicateDetails,
        BitSet deferred) {
      this(requestId, lastOffset, logAppendTime, duplicates, duplicateDetails, deferred, null);
    }

    public Written(long requestId, long lastOffset, long logAppendTime, BitSet duplicates) {
      this(requestId, lastOffset, logAppendTime, duplicates, List.of(), new BitSet());
    }

    public boolean isAppended(int recordIndex) {
      return !duplicates.get(recordIndex) && !deferred.get(recordIndex);
    }

    /** Returns the offset before the appended records of a write of {@code recordCount} records. */
    public long computePreviousOffset(int recordCount) {
      return lastOffset - recordCount + duplicates.cardinality() + deferred.cardinality();
    }
  }

  /**
   * How a duplicate record relates to its stored copy.
   *
   * @param conflict whether their fields differ
   * @param ageMillis how long ago the copy was appended, or {@link Long#MAX_VALUE} if it has no log
   *     append time. It is a lower bound, which for a backfilled copy is at most 1 s too low
   */
  record Duplicate(boolean conflict, long ageMillis, StoredEvent event) {
    public Duplicate(boolean conflict, long ageMillis) {
      this(conflict, ageMillis, StoredEvent.UNKNOWN);
    }
  }

  /**
   * One key's features.
   *
   * @param boundNanos the staleness bound by the node's own clock
   * @param slowestStage the stage that adds most to the bound
   * @param limitingSource the declared source that sets the bound, as {@code stream/source}
   * @param features a value with a {@code ValueTag} for each feature and derived feature
   * @param viewFingerprint see {@link ViewFingerprint}
   * @param clockBaselines what the client must check before it uses {@code boundNanos}
   * @param historyId the node's current id
   * @param group the parts of the key that the node took from the read's event
   * @param loadPercent the recent share of time in which the answering shard's event loop was not
   *     asleep, from 0 to 100, or {@link #UNKNOWN_LOAD}
   * @param coldRankMask the {@link ColdRanks} of that shard, for this version
   */
  record Context(
      long requestId,
      long metadataVersion,
      int viewId,
      long offset,
      long evaluatedAt,
      long boundNanos,
      Stage slowestStage,
      @Nullable String limitingSource,
      byte[] features,
      long viewFingerprint,
      ClockBaselines clockBaselines,
      HistoryId historyId,
      List<Object> group,
      int loadPercent,
      int coldRankMask)
      implements Response {
    /** The bound of an answer whose age the node cannot prove: 50 years. */
    public static final long UNPROVEN_BOUND_NANOS = ClockSum.UNKNOWN_NANOS;

    /** Creates an answer without a fingerprint. */
    public Context(
        long requestId,
        long metadataVersion,
        int viewId,
        long offset,
        long evaluatedAt,
        long boundNanos,
        Stage slowestStage,
        @Nullable String limitingSource,
        byte[] features) {
      this(
          requestId,
          metadataVersion,
          viewId,
          offset,
          evaluatedAt,
          boundNanos,
          slowestStage,
          limitingSource,
          features,
          ViewFingerprint.NONE,
          ClockBaselines.NONE,
          HistoryId.INITIAL,
          List.of(),
          UNKNOWN_LOAD,
          ColdRanks.NONE);
    }

    /**
     * Returns whether the limiting source has no watermark, so that it ages from the Unix epoch.
     */
    public boolean lacksSourceWatermark() {
      return limitingSource != null
          && TimeUnit.NANOSECONDS.toMillis(boundNanos) > evaluatedAt - TimeUnit.DAYS.toMillis(1);
    }
  }

  /** The answer to {@link Request.ReadClock}. */
  record Clock(long requestId, ClockReading reading) implements Response {}

  /** The answer to {@link Request.CheckOffsets}. */
  record OffsetCheck(long requestId, boolean hasLostEvents) implements Response {}

  /**
   * A replica's view of its partition.
   *
   * @param blockedReason why the replica does not serve reads, or null if it does
   * @param watermarks one for each {@link Stage}, in order
   */
  record ReplicaStatus(
      long requestId,
      int leaderId,
      long term,
      @Nullable String blockedReason,
      List<StageWatermark> watermarks)
      implements Response {}

  /**
   * A stage's progress.
   *
   * @param ageMillis the age of the proof instant, or -1 before the first proof
   */
  record StageWatermark(long offset, long logAppendTime, long ageMillis) {}

  /**
   * The answer to a {@link Request.ReportSource}.
   *
   * @param watermark the source's highest event times that the node knows
   * @param barrier a new barrier, for a later report
   * @param isBarrierAccepted whether this process issued the report's barrier
   */
  record SourceWatermark(
      long requestId,
      PartitionedWatermark<Long> watermark,
      Barrier barrier,
      boolean isBarrierAccepted)
      implements Response {

    /** Returns the value of the partitions that do not lag. */
    public long eventTime() {
      return watermark.commonValue();
    }
  }

  /** The invalid Kafka records of a partition's log up to {@code offset}. */
  record RejectedRecords(long requestId, long offset, RejectedPage page) implements Response {}

  /** Concatenated {@code ScanRow}s, and the position from which any replica can continue. */
  record ScanPage(long requestId, byte[] rows, byte[] position, boolean isLast)
      implements Response {}

  /** The node's position after a {@link Request.AdvanceSequence}, which may be unknown. */
  record SequencePosition(long requestId, int position) implements Response {}

  /**
   * A request that was not served.
   *
   * @param leaderId the partition's leader, or {@code NodeAddress.NO_NODE}
   * @param loadPercent as in {@link Context}, if the request was a read that reached its shard
   */
  record Failure(
      long requestId,
      ErrorCode code,
      int leaderId,
      long metadataVersion,
      String message,
      int loadPercent)
      implements Response {
    public Failure(
        long requestId, ErrorCode code, int leaderId, long metadataVersion, String message) {
      this(requestId, code, leaderId, metadataVersion, message, UNKNOWN_LOAD);
    }
  }
}
