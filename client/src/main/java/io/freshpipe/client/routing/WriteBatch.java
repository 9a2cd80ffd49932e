package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.StoredEvent;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.record.RecordOrigin;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records of one partition that are sent and resent together, with the state of their attempts. */
final class WriteBatch {
  final List<PendingRecord> records;
  final byte[] bytes;
  final long formedAt;
  final NodeIdSet pendingForwarders = new NodeIdSet();
  final NodeIdSet pendingNodes = new NodeIdSet();
  // That of the last attempt. The ids of earlier attempts are valid wherever it is.
  HistoryId historyId;
  // The relay of the first attempt, until it has passed on the leader's response.
  int pendingRelayId = NodeAddress.NO_NODE;
  int attemptCount;
  int failureCount;
  // The attempts that are unanswered, or that failed in a way that allows a commit.
  int ambiguousAttemptCount;

  private final int partition;
  // That of its records, or else formedAt.
  private final long originTime;
  // All records are valid in this version's catalog.
  private final long metadataVersion;
  private final boolean dropsFields;
  private final boolean readsNamedVersion;
  private final List<StreamFingerprint> streams = new ArrayList<>(2);
  private final List<RecordOrigin> origins = new ArrayList<>(0);
  private final List<Long> sendTimes;
  // The last term in which each node named a leader. A restore lowers terms.
  private final Map<Integer, Long> termsByNode = new HashMap<>();
  private int abandonedPrefixLength;

  WriteBatch(
      int partition,
      List<PendingRecord> records,
      int byteCount,
      long formedAt,
      long originTime,
      RoutingTable table) {
    this.partition = partition;
    this.records = records;
    this.formedAt = formedAt;
    this.originTime = originTime == Scheduler.DISTANT_PAST ? formedAt : originTime;
    metadataVersion = table.metadataVersion();
    historyId = table.history().getCurrentId();
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    boolean hasProvisionalRecord = false;
    boolean hasSendTime = false;
    boolean hasNamedVersion = false;
    for (PendingRecord record : records) {
      buffer.put(record.getBytes());
      hasProvisionalRecord |= record.isProvisional();
      hasSendTime |= record.getSendTime() != 0;
      hasNamedVersion |= record.readsNamedVersion();
      StreamFingerprint fingerprint = record.getEvent().getFingerprint();
      if (!streams.contains(fingerprint)) {
        streams.add(fingerprint);
      }
      RecordOrigin origin = record.getCopyOrigin();
      if (origin != null) {
        origins.add(origin);
      }
    }
    bytes = buffer.array();
    dropsFields = hasProvisionalRecord;
    readsNamedVersion = hasNamedVersion;
    sendTimes = hasSendTime ? records.stream().map(PendingRecord::getSendTime).toList() : List.of();
  }

  Request.Write createRequest(
      long requestId,
      WriteRouter.Profile profile,
      int targetId,
      boolean isDeferred,
      int minBacklogCount,
      boolean isUrgent) {
    return new Request.Write(
        requestId,
        partition,
        metadataVersion,
        historyId,
        profile.isBackfill(),
        bytes,
        dropsFields,
        !isDeferred && !profile.isBackfill(),
        streams,
        targetId,
        // A leader recognizes the copies that a batch with this id has added.
        1 + Math.floorMod(originTime, Integer.MAX_VALUE),
        profile.isDecision(),
        minBacklogCount,
        origins,
        sendTimes,
        isUrgent,
        profile.isDecision() && !readsNamedVersion);
  }

  /** Gives this batch's id to the next batches of the records that it may have added. */
  void recordOrigin() {
    Set<ByteBuffer> earlierRecords = new HashSet<>();
    for (PendingRecord record : records) {
      if (earlierRecords.add(ByteBuffer.wrap(record.getBytes()))) {
        record.originTime = originTime;
      }
    }
  }

  /** Returns whether the callers of all records have their results, and remembers that. */
  boolean checkAbandoned() {
    while (!isKnownAbandoned() && records.get(abandonedPrefixLength).isAbandoned()) {
      abandonedPrefixLength++;
    }
    return isKnownAbandoned();
  }

  boolean isKnownAbandoned() {
    return abandonedPrefixLength == records.size();
  }

  boolean hasSeveralStreams() {
    return streams.stream().anyMatch(each -> each.streamId() != streams.get(0).streamId());
  }

  void forgetTerm(int nodeId) {
    termsByNode.remove(nodeId);
  }

  /** Records the term in which a node names a leader, and returns whether none is higher. */
  boolean recordTerm(int nodeId, long term) {
    termsByNode.put(nodeId, term);
    return term >= Collections.max(termsByNode.values());
  }

  /** Gives their outcomes to the records that the leader has not deferred. */
  void acknowledgeRecords(Response.Written written, long now) {
    long offset = written.computePreviousOffset(records.size());
    List<RecordOutcome> outcomes =
        RecordOutcome.classifyRecords(
            records, written, ambiguousAttemptCount > 1, (now - originTime) / MILLISECOND + 1);
    Iterator<Response.Duplicate> duplicates = written.duplicateDetails().iterator();
    for (int i = 0; i < records.size(); i++) {
      PendingRecord record = records.get(i);
      if (written.isAppended(i)) {
        offset++;
        record.acknowledge(offset, offset, written.logAppendTime(), outcomes.get(i), historyId);
      } else if (!written.deferred().get(i)) {
        StoredEvent event = duplicates.hasNext() ? duplicates.next().event() : StoredEvent.UNKNOWN;
        record.acknowledge(
            written.lastOffset(),
            event.isKnown() ? event.offset() : written.lastOffset(),
            event.logAppendTime(),
            outcomes.get(i),
            historyId);
      }
    }
  }
}
