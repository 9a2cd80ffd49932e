package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.routing.NodeQueues.NodeQueue;
import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.StoredEvent;
import io.freshpipe.protocol.message.StreamFingerprint;
import io.freshpipe.protocol.record.RecordOrigin;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one partition's records in order, one batch at a time. The acknowledgment of any attempt
 * completes a batch; the log removes the other attempts' copies.
 *
 * <p>While a batch is unacknowledged, the writer probes the replicas for the leader. It never waits
 * for a silent node to fail. If only its link to the leader has failed, a follower forwards the
 * batch.
 *
 * <p>{@link DeferredWriters} send a backlog and other {@link DeferredKeys}, so that they delay no
 * other key.
 */
final class PartitionWriter {
  private static final int MAX_UNPROBED_REDIRECTS = 2;

  // A backlog record joins the batch that has an earlier record of its key, up to this many.
  private static final int MAX_UNPACED_BACKLOG_RECORDS = 32;

  // A leader takes part of a backlog's batch, and each batch is then twice that part.
  private static final int INITIAL_BACKLOG_BATCH_RECORDS = 64;

  private static final long MIN_BACKOFF_NANOS = 10 * MILLISECOND;
  private static final long MAX_BACKOFF_NANOS = 200 * MILLISECOND;
  // Longer than an election takes to begin, so that a failed leader causes no forwarding.
  private static final long FORWARDING_DELAY_NANOS = 500 * MILLISECOND;
  // Lets a new connection over a repaired link open before a follower gets a copy.
  private static final long RECONNECT_WAIT_NANOS = 5 * MILLISECOND;
  // Shorter than an election timeout, so that a new leader is found no later.
  private static final long MAX_ACKNOWLEDGMENT_GAP_NANOS = 200 * MILLISECOND;
  private static final long MAX_UNPROBED_NANOS = 2000 * MILLISECOND;
  // Longer than the time between two refusals of a batch that a rekey holds.
  private static final long REKEY_HOLD_NANOS = 500 * MILLISECOND;
  private static final String NO_RESPONSE = "no response from the leader";

  // The queue in which the next attempt waits.
  @Nullable NodeQueue nodeQueue;

  private final CoreContext context;
  private final WriteRouter router;
  private final WriteRouter.Profile profile;
  private final int partition;
  private final Route route;
  private final Deque<PendingRecord> queuedRecords = new ArrayDeque<>();
  private final Set<Integer> probedNodes = new HashSet<>();
  private final Scheduler.Timer probeTimer;
  private final Scheduler.Timer backoffTimer;
  private final Scheduler.Timer forwardingTimer;
  private final BatchSizer sizer;
  private final DrainRate drainRate = new DrainRate();
  private final DeferredKeys deferredKeys = new DeferredKeys(this::sendDeferredRecord);
  private final Scheduler.Timer releaseTimer;
  // The writer whose deferred records this one sends, and those that send this one's.
  private final @Nullable PartitionWriter mainWriter;
  private final DeferredWriters deferredWriters;
  // Since when records have waited with no acknowledgment.
  private long waitingSince;
  private int leaderId;
  private long backoff;
  private boolean isActive;
  // Until then, the records of streams that are being rekeyed are deferred.
  private long rekeyHoldEndsAt = Scheduler.DISTANT_PAST;

  // Halved while the leader refuses batches as invalid, until the invalid record is alone.
  private int maxBatchRecords;
  private int maxBacklogRecords;
  private @Nullable Batch batch;
  private @Nullable PendingRecord lastUrgentRecord;
  private String lastError = NO_RESPONSE;

  /** What the concurrent writers of a partition have last learned. */
  static final class Route {
    private int leaderId;
    // The follower through which the last batch was acknowledged.
    private int forwarderId = NodeAddress.NO_NODE;
    private long acknowledgedAt = Scheduler.DISTANT_PAST;

    Route(int leaderId) {
      this.leaderId = leaderId;
    }

    int getLeaderId() {
      return leaderId;
    }
  }

  private static final class Batch {
    final List<PendingRecord> records;
    final byte[] bytes;
    final long formedAt;
    // That of its records, or else formedAt.
    final long originTime;
    // All records are valid in this version's catalog.
    final long metadataVersion;
    final boolean dropsFields;
    final boolean readsNamedVersion;
    final List<StreamFingerprint> streams;
    final List<RecordOrigin> origins = new ArrayList<>(0);
    final List<Long> sendTimes;
    final NodeIdSet pendingForwarders = new NodeIdSet();
    final NodeIdSet pendingNodes = new NodeIdSet();

    // That of the last attempt. The ids of earlier attempts are valid wherever it is.
    HistoryId historyId;
    // The relay of the first attempt, until it has passed on the leader's response.
    int pendingRelayId = NodeAddress.NO_NODE;
    int abandonedPrefixLength;
    int attemptCount;
    int failureCount;
    // The attempts that are unanswered, or that failed in a way that allows a commit.
    int ambiguousAttemptCount;
    // The last term in which each node named a leader. A restore lowers terms.
    final Map<Integer, Long> termsByNode = new HashMap<>();

    /** Gives this batch's id to the next batches of the records that it may have added. */
    void recordOrigin() {
      Set<ByteBuffer> earlierRecords = new HashSet<>();
      for (PendingRecord record : records) {
        if (earlierRecords.add(ByteBuffer.wrap(record.getBytes()))) {
          record.originTime = originTime;
        }
      }
    }

    /** A leader recognizes the copies that a batch with this id has added. */
    int computeId() {
      return 1 + Math.floorMod(originTime, Integer.MAX_VALUE);
    }

    Batch(
        List<PendingRecord> records,
        byte[] bytes,
        long formedAt,
        long originTime,
        RoutingTable table) {
      this.records = records;
      this.bytes = bytes;
      this.formedAt = formedAt;
      this.originTime = originTime == Scheduler.DISTANT_PAST ? formedAt : originTime;
      metadataVersion = table.metadataVersion();
      historyId = table.history().getCurrentId();
      boolean hasProvisionalRecord = false;
      boolean hasSendTime = false;
      boolean hasNamedVersion = false;
      streams = new ArrayList<>(2);
      for (PendingRecord record : records) {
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
      dropsFields = hasProvisionalRecord;
      readsNamedVersion = hasNamedVersion;
      sendTimes =
          hasSendTime ? records.stream().map(PendingRecord::getSendTime).toList() : List.of();
    }
  }

  PartitionWriter(
      CoreContext context,
      WriteRouter router,
      WriteRouter.Profile profile,
      int partition,
      Route route,
      @Nullable PartitionWriter mainWriter) {
    this.route = route;
    this.mainWriter = mainWriter;
    this.context = context;
    this.router = router;
    this.profile = profile;
    this.partition = partition;
    sizer = new BatchSizer(profile.minBatchBytes(), profile.maxBatchBytes());
    leaderId = route.leaderId;
    probeTimer = context.scheduler().createTimer(this::probeUnlessLeaderIsBusy);
    backoffTimer = context.scheduler().createTimer(this::endBackoff);
    forwardingTimer = context.scheduler().createTimer(this::reuseForwarder);
    releaseTimer = context.scheduler().createTimer(this::releaseHeldRecords);
    deferredWriters =
        new DeferredWriters(
            context.scheduler(),
            () -> new PartitionWriter(context, router, profile, partition, route, this));
    resetBatchLimit();
  }

  Route getRoute() {
    return route;
  }

  /** Returns {@link Scheduler#DISTANT_PAST} if the writer has no batch. */
  long getBatchFormedAt() {
    return batch == null ? Scheduler.DISTANT_PAST : batch.formedAt;
  }

  boolean isActive() {
    return isActive;
  }

  /**
   * Returns whether several producers wait for a batch that a responsive leader has not refused for
   * load. More writers would only add to an overload, or to the probes of an outage.
   */
  boolean awaitsSharedBatch() {
    if (batch == null
        || backoff > 0
        || context.pool().getEndpoint(leaderId, profile.isBackfill()).hasFailed()) {
      return false;
    }
    Object producer = batch.records.get(0).getProducer();
    return Stream.concat(batch.records.stream(), queuedRecords.stream())
        .anyMatch(record -> !Objects.equals(record.getProducer(), producer));
  }

  String getLastError(PendingRecord record) {
    PartitionWriter deferredWriter = deferredWriters.findWriter(record.getProducer());
    return deferredWriter != null && lastError.equals(NO_RESPONSE)
        ? deferredWriter.lastError
        : lastError;
  }

  /** Returns whether records have waited since {@code time}, and none was acknowledged. */
  boolean isStalledSince(long time) {
    return isActive && waitingSince <= time;
  }

  /**
   * Returns since when records have waited while no writer of the partition got an acknowledgment,
   * or {@link Long#MAX_VALUE}.
   */
  long getPartitionStallStart() {
    return isActive ? Math.max(waitingSince, route.acknowledgedAt) : Long.MAX_VALUE;
  }

  long estimateQueueDelayNanos() {
    return drainRate.estimateDelayNanos(queuedRecords.size());
  }

  void addRecord(PendingRecord record) {
    queuedRecords.add(record);
    lastUrgentRecord = record.isUrgent() ? record : lastUrgentRecord;
    activateWriter();
    if (record.isUrgent() && nodeQueue != null) {
      nodeQueue.requestUrgentFrame();
    }
  }

  /** Returns whether an urgent record waits for the current or the next batch. */
  private boolean hasUrgentRecord() {
    if (lastUrgentRecord != null && lastUrgentRecord.isSettled()) {
      lastUrgentRecord = null;
    }
    return lastUrgentRecord != null;
  }

  /** Moves all records to {@code records}. The answer to the batch in flight is then ignored. */
  void drainRecords(List<PendingRecord> records) {
    deferredWriters.listWriters().forEach(writer -> writer.drainRecords(records));
    deferredKeys.drainHeldRecords(records);
    if (batch != null) {
      requeueRecords(batch);
    }
    records.addAll(queuedRecords);
    queuedRecords.clear();
    startNextBatch();
  }

  /** Returns the writer whose stall would hold back {@code record}. */
  PartitionWriter selectSender(PendingRecord record) {
    PartitionWriter deferredWriter = deferredWriters.findWriter(record.getProducer());
    return deferredWriter != null
            && deferredWriter.isActive
            && (record.isBacklog || deferredKeys.containsKeyOf(record))
        ? deferredWriter
        : this;
  }

  private void activateWriter() {
    if (!isActive) {
      waitingSince = context.scheduler().getNow();
      drainRate.startBacklog(waitingSince);
      leaderId = route.leaderId;
      startNextBatch();
    }
  }

  void failStalledRecord(PendingRecord record) {
    record.fail(
        "the event was not sent to partition "
            + partition
            + ", which is stalled while half of the client's write buffer is in use: "
            + lastError,
        false);
  }

  /** Fails the newest records if they have waited since {@code stallStart}. */
  void evictStalledRecords(long stallStart, BooleanSupplier needsSpace) {
    deferredKeys.evictHeldRecords(
        record -> {
          PartitionWriter sender = selectSender(record);
          boolean isEvicted = sender.isStalledSince(stallStart) && needsSpace.getAsBoolean();
          if (isEvicted && !record.isAbandoned()) {
            sender.failStalledRecord(record);
          }
          return isEvicted;
        });
    deferredWriters
        .listWriters()
        .forEach(writer -> writer.evictStalledRecords(stallStart, needsSpace));
    while (isStalledSince(stallStart) && !queuedRecords.isEmpty() && needsSpace.getAsBoolean()) {
      PendingRecord record = queuedRecords.removeLast();
      if (!record.isAbandoned()) {
        failStalledRecord(record);
      }
    }
  }

  /** Frees the records of expired operations, and stops resending a batch that nobody awaits. */
  void dropAbandonedRecords() {
    for (PartitionWriter deferredWriter : deferredWriters.listWriters()) {
      deferredWriter.dropAbandonedRecords();
      releaseTimer.scheduleAfter(0);
    }
    dropAbandonedHead();
    if (batch == null) {
      if (queuedRecords.isEmpty()) {
        abandonBatch();
      }
      return;
    }
    while (batch.records.get(batch.abandonedPrefixLength).isAbandoned()) {
      if (++batch.abandonedPrefixLength == batch.records.size()) {
        abandonBatch();
        return;
      }
    }
  }

  /**
   * With timeouts below the probe interval, only this probe lets a writer leave a silent leader.
   */
  private void abandonBatch() {
    if (isActive && !context.scheduler().isClosed()) {
      probeReplicas();
    }
    leaderId = route.leaderId;
    startNextBatch();
  }

  /** Returns the batch, which it first forms if there is none, or null if that has no record. */
  private @Nullable Batch prepareBatch() {
    RoutingTable table = context.routing().getTable();
    if (batch != null && !table.history().isValid(batch.historyId)) {
      requeueRecords(batch);
    }
    if (batch == null) {
      batch = formBatch(table);
    }
    batch.historyId = table.history().getCurrentId();
    if (batch.records.isEmpty()) {
      startNextBatch();
    }
    return batch;
  }

  /** Sends the batch, and returns its size. */
  int sendBatch(NodeQueue queue) {
    int nodeId = queue.getNodeId();
    int targetId = leaderId;
    Batch sentBatch = prepareBatch();
    if (sentBatch == null) {
      return 0;
    }
    boolean isDirect = nodeId == targetId;
    long sentAt = context.scheduler().getNow();
    if (isDirect) {
      sentBatch.pendingNodes.add(nodeId);
    } else {
      sentBatch.pendingRelayId = nodeId;
    }
    if (profile.isDecision()) {
      sentBatch.records.forEach(record -> record.prepareSend(nodeId));
    }
    sendAttempt(
        sentBatch,
        nodeId,
        isDirect ? NodeAddress.NO_NODE : targetId,
        response -> {
          if (isDirect) {
            sentBatch.pendingNodes.remove(nodeId);
          } else if (!(response instanceof Response.Failure failure
              && failure.code() == ErrorCode.UNAVAILABLE)) {
            sentBatch.pendingRelayId = NodeAddress.NO_NODE;
          }
          queue.releaseBytes(sentBatch.bytes.length);
          if (response instanceof Response.Written written) {
            queue.recordAppendRound(sentAt, written.appendRound());
            route.forwarderId = NodeAddress.NO_NODE;
            if (isDirect) {
              queue.acknowledgedAt = context.scheduler().getNow();
            }
          }
          onResponse(sentBatch, targetId, response);
        });
    return sentBatch.bytes.length;
  }

  /**
   * Sends the batch through {@code followerId} if its leader is unreachable. A leader that is only
   * slow gets no second copy. There may be no batch yet, if the attempts that wait for the
   * connection fill the leader's queue.
   */
  private void forwardIfUnreachable(int followerId, long probedAt) {
    long now = context.scheduler().getNow();
    int targetId = leaderId;
    Endpoint leader = context.pool().getEndpoint(targetId, profile.isBackfill());
    long unreachableNanos = leader.measureUnreachableNanos(probedAt);
    NodeIdSet pendingForwarders = batch == null ? new NodeIdSet() : batch.pendingForwarders;
    // A follower may not reach the leader either, so the next one gets a copy after another delay.
    int delayCount = pendingForwarders.size() + (route.forwarderId == NodeAddress.NO_NODE ? 1 : 0);
    boolean isDue =
        now - waitingSince >= delayCount * FORWARDING_DELAY_NANOS
            || (pendingForwarders.isEmpty() && unreachableNanos >= FORWARDING_DELAY_NANOS);
    if (followerId == targetId
        || pendingForwarders.contains(followerId)
        || !isDue
        || unreachableNanos < 0) {
      return;
    }
    Batch sentBatch = prepareBatch();
    if (sentBatch == null) {
      return;
    }
    sentBatch.pendingForwarders.add(followerId);
    sendAttempt(
        sentBatch,
        followerId,
        targetId,
        response -> {
          sentBatch.pendingForwarders.remove(followerId);
          if (response instanceof Response.Written && sentBatch.equals(batch)) {
            route.forwarderId = followerId;
          }
          onResponse(sentBatch, targetId, response);
          if (response instanceof Response.Written
              && leader.isConnected()
              && leader.measureUnreachableNanos(now) >= 0) {
            leader.disconnect("the node answers only through node " + followerId);
          }
        });
  }

  private void reuseForwarder() {
    if (isActive && context.routing().getReplicas(partition).contains(route.forwarderId)) {
      forwardIfUnreachable(route.forwarderId, Scheduler.DISTANT_PAST);
    }
  }

  private void sendAttempt(Batch sentBatch, int nodeId, int targetId, Consumer<Response> handler) {
    if (sentBatch.attemptCount++ > 0) {
      context.counters().resentWriteCount.increment();
    }
    sentBatch.ambiguousAttemptCount++;
    int minBacklogCount = computeMinBacklogCount(sentBatch.records);
    context
        .pool()
        .getEndpoint(nodeId, profile.isBackfill())
        .send(
            id ->
                new Request.Write(
                    id,
                    partition,
                    sentBatch.metadataVersion,
                    sentBatch.historyId,
                    profile.isBackfill(),
                    sentBatch.bytes,
                    sentBatch.dropsFields,
                    mainWriter == null && !profile.isBackfill(),
                    sentBatch.streams,
                    targetId,
                    sentBatch.computeId(),
                    profile.isDecision(),
                    minBacklogCount,
                    sentBatch.origins,
                    sentBatch.sendTimes,
                    hasUrgentRecord(),
                    profile.isDecision() && !sentBatch.readsNamedVersion),
            handler);
  }

  /**
   * Returns how many records of a backlog each turn must take, so that all are sent by their pacing
   * deadlines; or 0 if {@code records} are no backlog, or cannot wait.
   */
  private int computeMinBacklogCount(List<PendingRecord> records) {
    if (mainWriter == null || !records.get(0).isBacklog) {
      return 0;
    }
    long count =
        queuedRecords.isEmpty()
            ? 0
            : computeTurnCount(queuedRecords.getLast(), records.size() + queuedRecords.size());
    for (int i = 0; i < records.size(); i++) {
      count = Math.max(count, computeTurnCount(records.get(i), i + 1));
    }
    return count > records.size() ? 0 : (int) count;
  }

  private long computeTurnCount(PendingRecord lastRecord, int recordCount) {
    long remainingNanos = lastRecord.getPacingDeadline() - context.scheduler().getNow();
    return 1 + recordCount * Request.Write.MAX_BACKLOG_WAIT_NANOS / Math.max(1, remainingNanos);
  }

  private Batch formBatch(RoutingTable table) {
    List<PendingRecord> records = new ArrayList<>();
    int byteCount = 0;
    long originTime = Scheduler.DISTANT_PAST;
    int targetBytes = sizer.computeTargetBytes(router.computeRelativeLoad(queuedRecords.size()));
    boolean isPaced =
        mainWriter != null && !queuedRecords.isEmpty() && queuedRecords.element().isBacklog;
    int maxRecordCount = isPaced ? Math.min(maxBatchRecords, maxBacklogRecords) : maxBatchRecords;
    int unpacedCount = 0;
    DeferredKeys.BatchKeys batchKeys = new DeferredKeys.BatchKeys(records);
    boolean hasRekeyHold = context.scheduler().getNow() < rekeyHoldEndsAt;
    while (!queuedRecords.isEmpty()
        && byteCount < targetBytes
        && records.size() < maxRecordCount
        && unpacedCount < MAX_UNPACED_BACKLOG_RECORDS) {
      long nextOriginTime = queuedRecords.element().originTime;
      if (originTime == Scheduler.DISTANT_PAST) {
        originTime = nextOriginTime;
      } else if (nextOriginTime != Scheduler.DISTANT_PAST && nextOriginTime != originTime) {
        break;
      }
      PendingRecord record = queuedRecords.remove();
      if (record.isAbandoned() || deferredKeys.tryTakeRecord(record)) {
        continue;
      }
      boolean isUnpaced = mainWriter == null && record.isBacklog;
      boolean isHeld = hasRekeyHold && isRekeying(record);
      if ((isUnpaced || isHeld) && !batchKeys.containsKeyOf(record)) {
        deferredKeys.deferRecord(record);
      } else if (isHeld) {
        // It must not overtake its key's record in this batch.
        queuedRecords.addFirst(record);
        break;
      } else if (record.prepareAttempt(table)) {
        unpacedCount += isUnpaced ? 1 : 0;
        records.add(record);
        byteCount += record.getBytes().length;
      }
    }
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    records.forEach(record -> bytes.put(record.getBytes()));
    return new Batch(records, bytes.array(), context.scheduler().getNow(), originTime, table);
  }

  /** Keeps the queue's head awaited, so that a batch is never empty. */
  private void dropAbandonedHead() {
    while (!queuedRecords.isEmpty() && queuedRecords.element().isAbandoned()) {
      queuedRecords.remove();
    }
  }

  private void startNextBatch() {
    dropAbandonedHead();
    batch = null;
    backoff = 0;
    probeTimer.cancel();
    backoffTimer.cancel();
    if (mainWriter != null) {
      mainWriter.releaseTimer.scheduleAfter(0);
    }
    isActive = !queuedRecords.isEmpty();
    if (isActive) {
      queueFor(leaderId);
      probeIfLeaderIsSilent();
    } else {
      resetBatchLimit();
      nodeQueue = null;
      lastUrgentRecord = null;
    }
  }

  /**
   * A batch with a short timeout must find a new leader or a forwarder before the next interval.
   */
  private void probeIfLeaderIsSilent() {
    Endpoint leader = context.pool().getEndpoint(leaderId, profile.isBackfill());
    if (route.forwarderId == NodeAddress.NO_NODE
        && leader.assessPenalty(context.scheduler().getNow()) > 0) {
      probeTimer.scheduleAfter(0);
    }
  }

  private void resetBatchLimit() {
    maxBatchRecords = Integer.MAX_VALUE;
    maxBacklogRecords = INITIAL_BACKLOG_BATCH_RECORDS;
  }

  private void queueFor(int nodeId) {
    setLeader(nodeId);
    backoffTimer.cancel();
    long pacingDelayNanos = 0;
    if (batch == null || !batch.pendingNodes.contains(nodeId)) {
      // A resend bypasses the relay, which may be what has failed.
      int hopId = batch == null ? router.selectFirstHop(nodeId) : nodeId;
      NodeQueue queue = router.getNodeQueues().getQueue(hopId);
      queue.addWriter(this);
      if (hasUrgentRecord()) {
        queue.requestUrgentFrame();
      }
      pacingDelayNanos = queue.computePacingDelayNanos();
    }
    if (route.forwarderId != NodeAddress.NO_NODE) {
      Endpoint leader = context.pool().getEndpoint(nodeId, profile.isBackfill());
      forwardingTimer.scheduleAfter(
          Math.max(0, RECONNECT_WAIT_NANOS - leader.getUnansweredNanos()));
    }
    scheduleProbe(
        (router.usesRelays() ? 5 : 2) + (int) (pacingDelayNanos / profile.probeInterval()));
  }

  private void setLeader(int nodeId) {
    if (nodeId != leaderId) {
      nodeQueue = null;
      leaderId = nodeId;
      route.leaderId = nodeId;
    }
  }

  /** Aligns probes to multiples of the interval, so that all partitions' probes share frames. */
  private void scheduleProbe(int intervalCount) {
    long interval = profile.probeInterval();
    probeTimer.scheduleNoLaterThan(
        (context.scheduler().getNow() / interval + intervalCount) * interval);
  }

  private void onResponse(Batch sentBatch, int nodeId, Response response) {
    if (!sentBatch.equals(batch)) {
      return;
    }
    if (response instanceof Response.Written written) {
      setLeader(nodeId);
      acknowledgeBatch(sentBatch, written);
      return;
    }
    lastError = "node " + nodeId + ": " + Endpoint.describeFailure(response);
    if (response instanceof Response.Failure failure) {
      context.routing().observeVersion(nodeId, failure.metadataVersion());
      onFailure(sentBatch, nodeId, failure);
    }
  }

  private void acknowledgeBatch(Batch sentBatch, Response.Written written) {
    lastError = NO_RESPONSE;
    maxBatchRecords = (int) Math.min(Integer.MAX_VALUE, 2L * maxBatchRecords);
    maxBacklogRecords = Math.max(maxBacklogRecords, 2 * sentBatch.records.size());
    sizer.recordAcknowledgment(
        sentBatch.bytes.length, context.scheduler().getNow() - sentBatch.formedAt);
    if (profile.isBackfill()) {
      router.recordBackfillResponse();
    }
    if (!written.deferred().isEmpty()) {
      deferRecords(sentBatch, written.deferred());
    }
    startNextBatch();
    router.recordAcknowledgment(context.scheduler().getNow() - sentBatch.formedAt, waitingSince);
    waitingSince = context.scheduler().getNow();
    route.acknowledgedAt = waitingSince;
    drainRate.recordAcknowledgment(sentBatch.records.size(), waitingSince);
    long offset = written.computePreviousOffset(sentBatch.records.size());
    List<RecordOutcome> outcomes =
        RecordOutcome.classifyRecords(
            sentBatch.records,
            written,
            sentBatch.ambiguousAttemptCount > 1,
            (context.scheduler().getNow() - sentBatch.originTime) / MILLISECOND + 1);
    Iterator<Response.Duplicate> duplicates = written.duplicateDetails().iterator();
    for (int i = 0; i < sentBatch.records.size(); i++) {
      PendingRecord record = sentBatch.records.get(i);
      if (written.isAppended(i)) {
        offset++;
        record.acknowledge(
            offset, offset, written.logAppendTime(), outcomes.get(i), sentBatch.historyId);
      } else if (!written.deferred().get(i)) {
        StoredEvent event = duplicates.hasNext() ? duplicates.next().event() : StoredEvent.UNKNOWN;
        record.acknowledge(
            written.lastOffset(),
            event.isKnown() ? event.offset() : written.lastOffset(),
            event.logAppendTime(),
            outcomes.get(i),
            sentBatch.historyId);
      }
    }
  }

  private void deferRecords(Batch sentBatch, BitSet indexes) {
    List<PendingRecord> records = indexes.stream().mapToObj(sentBatch.records::get).toList();
    if (sentBatch.ambiguousAttemptCount > 1) {
      sentBatch.recordOrigin();
      records.forEach(PendingRecord::recordAmbiguousAttempt);
    }
    if (mainWriter == null) {
      records.forEach(deferredKeys::deferRecord);
    } else {
      prependRecords(records);
      maxBacklogRecords = Math.max(INITIAL_BACKLOG_BATCH_RECORDS, 2 * indexes.nextSetBit(0));
    }
  }

  private void sendDeferredRecord(PendingRecord record) {
    deferredWriters.addRecord(record);
  }

  private void releaseHeldRecords() {
    List<PendingRecord> records =
        deferredKeys.releaseRecords(context.routing().getClusterTimeMillis());
    if (!records.isEmpty()) {
      prependRecords(records);
      activateWriter();
    }
  }

  private void prependRecords(List<PendingRecord> records) {
    for (int i = records.size() - 1; i >= 0; i--) {
      queuedRecords.addFirst(records.get(i));
    }
  }

  private void onFailure(Batch sentBatch, int nodeId, Response.Failure failure) {
    switch (failure.code()) {
      case INVALID_REQUEST, FORBIDDEN -> {
        boolean isNeverApplied = --sentBatch.ambiguousAttemptCount == 0;
        if (failure.code() == ErrorCode.INVALID_REQUEST && sentBatch.records.size() > 1) {
          maxBatchRecords = (sentBatch.records.size() + 1) / 2;
          requeueRecords(sentBatch);
          startNextBatch();
          return;
        }
        String error = "partition " + partition + " refused the write: " + lastError;
        startNextBatch();
        sentBatch.records.forEach(record -> record.fail(error, isNeverApplied));
      }
      case STALE_CATALOG -> {
        sentBatch.ambiguousAttemptCount--;
        setLeader(nodeId);
        // An awaited refresh starts sooner than a hinted one.
        context.routing().awaitRefresh(() -> {}, table -> true);
        startBackoff();
        dissolveBatch(sentBatch);
      }
      case OVERLOADED, THROTTLED -> {
        sentBatch.ambiguousAttemptCount--;
        if (profile.isBackfill()) {
          router.recordBackfillResponse();
        }
        if (nodeId == leaderId) {
          startBackoff();
          if (failure.code() == ErrorCode.OVERLOADED) {
            // A backfill has no deadline, so its backlog never makes the router refuse an event.
            if (!profile.isBackfill()) {
              drainRate.recordRefusal();
            }
            sizer.recordRefusal(sentBatch.bytes.length);
            dissolveBatch(sentBatch);
          } else if (profile.equals(WriteRouter.LIVE)) {
            deferRekeyingStreams(sentBatch);
          }
        }
      }
      default -> {
        if (failure.code() == ErrorCode.OTHER_HISTORY) {
          sentBatch.ambiguousAttemptCount--;
          context.routing().requestRefresh(nodeId);
        }
        sentBatch.ambiguousAttemptCount -= failure.code() == ErrorCode.REDIRECTED ? 1 : 0;
        // After a few failures the probes set the pace, so that stale hints cannot form a loop.
        if (nodeId == leaderId && sentBatch.failureCount++ < MAX_UNPROBED_REDIRECTS) {
          if (failure.leaderId() != nodeId && context.pool().hasNode(failure.leaderId())) {
            queueFor(failure.leaderId());
          } else {
            probeTimer.scheduleAfter(0);
          }
        }
      }
    }
  }

  /**
   * A leader refuses a whole batch while a rekey holds one of its streams. That stream's records
   * are then sent apart from the other streams', for as long as the refusals last.
   */
  private void deferRekeyingStreams(Batch refusedBatch) {
    long now = context.scheduler().getNow();
    if (refusedBatch.records.stream().noneMatch(this::isRekeying)) {
      return;
    }
    if (mainWriter != null) {
      if (now < mainWriter.rekeyHoldEndsAt) {
        mainWriter.rekeyHoldEndsAt = now + REKEY_HOLD_NANOS;
      }
    } else if (!Stream.concat(refusedBatch.records.stream(), queuedRecords.stream())
        .allMatch(this::isRekeying)) {
      rekeyHoldEndsAt = now + REKEY_HOLD_NANOS;
      requeueRecords(refusedBatch);
      startNextBatch();
    }
  }

  private boolean isRekeying(PendingRecord record) {
    StreamSchema stream =
        context
            .routing()
            .getTable()
            .catalog()
            .findStream(record.getEvent().getFingerprint().streamId());
    return stream != null && stream.countWrittenKeys() < stream.keys().size();
  }

  private void startBackoff() {
    probeTimer.cancel();
    backoff = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, backoff * 2));
    backoffTimer.scheduleAfter(backoff);
  }

  private void endBackoff() {
    queueFor(leaderId);
  }

  /** Returns the records of a refused batch to the queue. */
  private void dissolveBatch(Batch refusedBatch) {
    requeueRecords(refusedBatch);
    dropAbandonedRecords();
  }

  private void requeueRecords(Batch refusedBatch) {
    if (refusedBatch.ambiguousAttemptCount > 0) {
      refusedBatch.recordOrigin();
      refusedBatch.records.forEach(PendingRecord::recordAmbiguousAttempt);
    }
    prependRecords(refusedBatch.records);
    batch = null;
  }

  /**
   * A leader that commits other writes would refuse this one if it had lost the partition. Probes
   * for each of its slow partitions would only add to an overload.
   */
  private void probeUnlessLeaderIsBusy() {
    long now = context.scheduler().getNow();
    NodeQueue leaderQueue = router.getNodeQueues().getQueue(leaderId);
    boolean awaitsLeader =
        batch == null ? leaderQueue.equals(nodeQueue) : batch.pendingNodes.contains(leaderId);
    if (awaitsLeader
        && leaderQueue.acknowledgedAt > now - MAX_ACKNOWLEDGMENT_GAP_NANOS
        && now - waitingSince < MAX_UNPROBED_NANOS) {
      scheduleProbe(1);
    } else {
      probeReplicas();
    }
  }

  private void probeReplicas() {
    Batch probedBatch = batch;
    long probedAt = context.scheduler().getNow();
    if (probedBatch != null && probedBatch.pendingRelayId != NodeAddress.NO_NODE) {
      router.recordRelayFailure(probedBatch.pendingRelayId, leaderId);
      probedBatch.pendingRelayId = NodeAddress.NO_NODE;
    }
    for (int nodeId : context.routing().getReplicas(partition)) {
      boolean awaitsWrite =
          probedBatch == null ? nodeId == leaderId : probedBatch.pendingNodes.contains(nodeId);
      if (!awaitsWrite && probedNodes.add(nodeId)) {
        context
            .pool()
            .getEndpoint(nodeId)
            .send(
                id -> new Request.Inspect(id, partition),
                response -> onProbeResponse(probedBatch, probedAt, nodeId, response));
      }
    }
    scheduleProbe(1);
  }

  private void onProbeResponse(
      @Nullable Batch probedBatch, long probedAt, int nodeId, Response response) {
    probedNodes.remove(nodeId);
    if (probedBatch != null) {
      probedBatch.termsByNode.remove(nodeId);
    }
    if (response instanceof Response.Failure failure) {
      context.routing().observeVersion(nodeId, failure.metadataVersion());
    } else if (response instanceof Response.ReplicaStatus status
        && (probedBatch == null
            ? !isActive
            : probedBatch.abandonedPrefixLength == probedBatch.records.size())
        && context.pool().hasNode(status.leaderId())) {
      route.leaderId = status.leaderId();
    } else if (response instanceof Response.ReplicaStatus status
        && isActive
        && (probedBatch == null || probedBatch.equals(batch))
        // An isolated candidate's term can exceed the working leader's.
        && context.pool().hasNode(status.leaderId())) {
      if (batch != null) {
        batch.termsByNode.put(nodeId, status.term());
        if (status.term() < Collections.max(batch.termsByNode.values())) {
          return;
        }
      }
      queueFor(status.leaderId());
      forwardIfUnreachable(nodeId, probedAt);
    }
  }
}
