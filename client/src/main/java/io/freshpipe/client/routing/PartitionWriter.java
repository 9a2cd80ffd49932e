package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.routing.NodeQueues.NodeQueue;
import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one partition's records in order, one batch at a time. The acknowledgment of any attempt
 * completes a batch; the log removes the other attempts' copies.
 *
 * <p>Its {@link RecordQueue} forms the batches, and its {@link LeaderProber} finds their leader.
 *
 * <p>{@link DeferredWriters} send a backlog and other {@link DeferredKeys}, so that they delay no
 * other key.
 */
final class PartitionWriter {
  private static final int MAX_UNPROBED_REDIRECTS = 2;

  private static final long MIN_BACKOFF_NANOS = 10 * MILLISECOND;
  private static final long MAX_BACKOFF_NANOS = 200 * MILLISECOND;
  private static final String NO_RESPONSE = "no response from the leader";

  // The queue in which the next attempt waits.
  @Nullable NodeQueue nodeQueue;

  private final CoreContext context;
  private final WriteRouter router;
  private final WriteRouter.Profile profile;
  private final PartitionRoute route;
  private final RecordQueue queue;
  private final LeaderProber prober;
  private final Scheduler.Timer backoffTimer;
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
  private @Nullable WriteBatch batch;
  private String lastError = NO_RESPONSE;

  PartitionWriter(
      CoreContext context,
      WriteRouter router,
      WriteRouter.Profile profile,
      PartitionRoute route,
      @Nullable PartitionWriter mainWriter) {
    this.route = route;
    this.mainWriter = mainWriter;
    this.context = context;
    this.router = router;
    this.profile = profile;
    queue = new RecordQueue(context, route.partition, deferredKeys, mainWriter != null);
    sizer = new BatchSizer(profile.minBatchBytes(), profile.maxBatchBytes());
    leaderId = route.leaderId;
    prober = new LeaderProber(context, router, profile, route, this);
    backoffTimer = context.scheduler().createTimer(this::endBackoff);
    releaseTimer = context.scheduler().createTimer(this::releaseHeldRecords);
    deferredWriters =
        new DeferredWriters(
            context.scheduler(), () -> new PartitionWriter(context, router, profile, route, this));
  }

  PartitionRoute getRoute() {
    return route;
  }

  int getLeaderId() {
    return leaderId;
  }

  Endpoint getLeaderEndpoint() {
    return context.pool().getEndpoint(leaderId, profile.isBackfill());
  }

  long getWaitingSince() {
    return waitingSince;
  }

  @Nullable WriteBatch findBatch() {
    return batch;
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
    if (batch == null || backoff > 0 || getLeaderEndpoint().hasFailed()) {
      return false;
    }
    Object producer = batch.records.get(0).getProducer();
    return queue
        .streamRecords(batch)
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
    return drainRate.estimateDelayNanos(queue.getSize());
  }

  void addRecord(PendingRecord record) {
    queue.addRecord(record);
    activateWriter();
    if (record.isUrgent() && nodeQueue != null) {
      nodeQueue.requestUrgentFrame();
    }
  }

  /** Moves all records to {@code records}. The answer to the batch in flight is then ignored. */
  void drainRecords(List<PendingRecord> records) {
    deferredWriters.listWriters().forEach(writer -> writer.drainRecords(records));
    deferredKeys.drainHeldRecords(records);
    if (batch != null) {
      requeueRecords(batch);
    }
    queue.drainRecords(records);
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
            + route.partition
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
    while (isStalledSince(stallStart) && !queue.isEmpty() && needsSpace.getAsBoolean()) {
      PendingRecord record = queue.removeNewestRecord();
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
    queue.dropAbandonedHead();
    if (batch == null) {
      if (queue.isEmpty()) {
        abandonBatch();
      }
      return;
    }
    if (batch.checkAbandoned()) {
      abandonBatch();
    }
  }

  /**
   * With timeouts below the probe interval, only this probe lets a writer leave a silent leader.
   */
  private void abandonBatch() {
    if (isActive && !context.scheduler().isClosed()) {
      prober.probeUnlessLeaderIsBusy();
    }
    leaderId = route.leaderId;
    startNextBatch();
  }

  /** Returns the batch, which it first forms if there is none, or null if that has no record. */
  @Nullable WriteBatch prepareBatch() {
    RoutingTable table = context.routing().getTable();
    if (batch != null && !table.history().isValid(batch.historyId)) {
      requeueRecords(batch);
    }
    if (batch == null) {
      batch =
          queue.formBatch(
              table, sizer.computeTargetBytes(router.computeRelativeLoad(queue.getSize())));
    }
    batch.historyId = table.history().getCurrentId();
    if (batch.records.isEmpty()) {
      startNextBatch();
    }
    return batch;
  }

  /** Sends the batch, and returns its size. */
  int sendBatch(NodeQueue hop) {
    int nodeId = hop.getNodeId();
    int targetId = leaderId;
    WriteBatch sentBatch = prepareBatch();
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
          hop.releaseBytes(sentBatch.bytes.length);
          if (response instanceof Response.Written written) {
            hop.recordAppendRound(sentAt, written.appendRound());
            route.forwarderId = NodeAddress.NO_NODE;
            if (isDirect) {
              hop.acknowledgedAt = context.scheduler().getNow();
            }
          }
          onResponse(sentBatch, targetId, response);
        });
    return sentBatch.bytes.length;
  }

  void sendAttempt(WriteBatch sentBatch, int nodeId, int targetId, Consumer<Response> handler) {
    if (sentBatch.attemptCount++ > 0) {
      context.counters().resentWriteCount.increment();
    }
    sentBatch.ambiguousAttemptCount++;
    int minBacklogCount = queue.computeMinBacklogCount(sentBatch.records);
    context
        .pool()
        .getEndpoint(nodeId, profile.isBackfill())
        .send(
            id ->
                sentBatch.createRequest(
                    id,
                    profile,
                    targetId,
                    mainWriter != null,
                    minBacklogCount,
                    queue.hasUrgentRecord()),
            handler);
  }

  private void startNextBatch() {
    queue.dropAbandonedHead();
    batch = null;
    backoff = 0;
    prober.cancelProbe();
    backoffTimer.cancel();
    if (mainWriter != null) {
      mainWriter.releaseTimer.scheduleAfter(0);
    }
    isActive = !queue.isEmpty();
    if (isActive) {
      queueFor(leaderId);
      prober.probeIfLeaderIsSilent();
    } else {
      queue.resetState();
      nodeQueue = null;
    }
  }

  void queueFor(int nodeId) {
    setLeader(nodeId);
    backoffTimer.cancel();
    long pacingDelayNanos = 0;
    if (batch == null || !batch.pendingNodes.contains(nodeId)) {
      // A resend bypasses the relay, which may be what has failed.
      int hopId = batch == null ? router.selectFirstHop(nodeId) : nodeId;
      NodeQueue hop = router.getNodeQueues().getQueue(hopId);
      hop.addWriter(this);
      if (queue.hasUrgentRecord()) {
        hop.requestUrgentFrame();
      }
      pacingDelayNanos = hop.computePacingDelayNanos();
    }
    prober.watchAttempt(pacingDelayNanos);
  }

  private void setLeader(int nodeId) {
    if (nodeId != leaderId) {
      nodeQueue = null;
      leaderId = nodeId;
      route.leaderId = nodeId;
    }
  }

  void onResponse(WriteBatch sentBatch, int nodeId, Response response) {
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

  private void acknowledgeBatch(WriteBatch sentBatch, Response.Written written) {
    lastError = NO_RESPONSE;
    queue.recordAcknowledgedBatch(sentBatch.records.size());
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
    sentBatch.acknowledgeRecords(written, waitingSince);
  }

  private void deferRecords(WriteBatch sentBatch, BitSet indexes) {
    List<PendingRecord> records = indexes.stream().mapToObj(sentBatch.records::get).toList();
    if (sentBatch.ambiguousAttemptCount > 1) {
      sentBatch.recordOrigin();
      records.forEach(PendingRecord::recordAmbiguousAttempt);
    }
    if (mainWriter == null) {
      records.forEach(deferredKeys::deferRecord);
    } else {
      queue.prependRecords(records);
      queue.recordPartialBatch(indexes.nextSetBit(0));
    }
  }

  private void sendDeferredRecord(PendingRecord record) {
    deferredWriters.addRecord(record);
  }

  private void releaseHeldRecords() {
    List<PendingRecord> records =
        deferredKeys.releaseRecords(context.routing().getClusterTimeMillis());
    if (!records.isEmpty()) {
      queue.prependRecords(records);
      activateWriter();
    }
  }

  private void onFailure(WriteBatch sentBatch, int nodeId, Response.Failure failure) {
    switch (failure.code()) {
      case INVALID_REQUEST, FORBIDDEN -> {
        boolean isNeverApplied = --sentBatch.ambiguousAttemptCount == 0;
        // A token is forbidden whole streams.
        if (failure.code() == ErrorCode.INVALID_REQUEST
            ? sentBatch.records.size() > 1
            : sentBatch.hasSeveralStreams()) {
          queue.recordInvalidBatch(sentBatch.records.size());
          requeueRecords(sentBatch);
          startNextBatch();
          return;
        }
        String error = "partition " + route.partition + " refused the write: " + lastError;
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
            prober.scheduleProbeAfter(0);
          }
        }
      }
    }
  }

  /**
   * A leader refuses a whole batch while a rekey holds one of its streams. That stream's records
   * are then sent apart from the other streams', for as long as the refusals last.
   */
  private void deferRekeyingStreams(WriteBatch refusedBatch) {
    if (refusedBatch.records.stream().noneMatch(queue::isRekeying)) {
      return;
    }
    if (mainWriter != null) {
      if (mainWriter.queue.hasRekeyHold()) {
        mainWriter.queue.extendRekeyHold();
      }
    } else if (!queue.streamRecords(refusedBatch).allMatch(queue::isRekeying)) {
      queue.extendRekeyHold();
      requeueRecords(refusedBatch);
      startNextBatch();
    }
  }

  private void startBackoff() {
    prober.cancelProbe();
    backoff = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, backoff * 2));
    backoffTimer.scheduleAfter(backoff);
  }

  private void endBackoff() {
    queueFor(leaderId);
  }

  /** Returns the records of a refused batch to the queue. */
  private void dissolveBatch(WriteBatch refusedBatch) {
    requeueRecords(refusedBatch);
    dropAbandonedRecords();
  }

  private void requeueRecords(WriteBatch refusedBatch) {
    if (refusedBatch.ambiguousAttemptCount > 0) {
      refusedBatch.recordOrigin();
      refusedBatch.records.forEach(PendingRecord::recordAmbiguousAttempt);
    }
    queue.prependRecords(refusedBatch.records);
    batch = null;
  }
}
