package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.Limits;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.message.RoutingTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes one class of writes: in submission order to partitions, and then in frames to nodes. */
final class WriteRouter {
  // A partition moves one batch in each round trip, so the size limits the rate of a busy key.
  static final Profile LIVE =
      new Profile(false, false, 1 << 20, 1 << 20, 8 << 20, 50 * MILLISECOND);
  static final Profile DECISION =
      new Profile(false, true, 1 << 20, 1 << 20, 8 << 20, 50 * MILLISECOND);
  static final Profile BACKFILL =
      new Profile(true, false, 32 << 10, 512 << 10, 1 << 20, 250 * MILLISECOND);

  private static final WriteOptions SHED_OPTIONS =
      WriteOptions.DEFAULT.withTimeout(Duration.ofNanos(3 * ShedRecords.MAX_HOLD_NANOS));

  // Up to this many decisions wait for no other's batch, except in a LateDecisionOrder.
  private static final int MAX_DECISION_WRITERS_PER_PARTITION = 32;

  private final CoreContext context;
  private final Profile profile;
  private final EventEncoder encoder;
  private final Deque<QueuedOperation> queuedOperations = new ArrayDeque<>();
  private final Map<Integer, List<PartitionWriter>> writersByPartition = new HashMap<>();
  private final NodeQueues nodeQueues;
  private final RoundTrips acknowledgmentTimes = new RoundTrips(0);
  private final LookupGate lookupGate;
  private final LateDecisionOrder lateDecisionOrder;
  private final ShedRecords shedRecords;
  private BufferSpace bufferSpace = BufferSpace.UNLIMITED;
  private final BacklogDetector backlogDetector = new BacklogDetector();
  private @Nullable RelayGroups relayGroups;
  private BooleanSupplier isBufferHalfFull = () -> false;
  // The records of the operations that have no result yet.
  private long pendingRecordCount;
  private long operationCount;
  private long lastAcknowledgedAt = Scheduler.DISTANT_PAST;
  // The end of the last period in which records waited, and no partition acknowledged any.
  private long outageEndedAt = Scheduler.DISTANT_PAST;
  private final Scheduler.Timer evictionTimer;
  private long lastBlockedAt = Scheduler.DISTANT_PAST;
  private long lastThrottledAt = Scheduler.DISTANT_PAST;

  /**
   * The limits of a class of writes.
   *
   * @param minBatchBytes with {@code maxBatchBytes}, the range of a {@link BatchSizer}
   * @param targetNodeBytes the unanswered bytes at which a node is sent no more batches
   * @param probeInterval the interval between leader probes while a batch is unacknowledged
   */
  record Profile(
      boolean isBackfill,
      boolean isDecision,
      int minBatchBytes,
      int maxBatchBytes,
      int targetNodeBytes,
      long probeInterval) {}

  /** An operation that waits for a refresh, or behind one that does, which keeps per-key order. */
  private final class QueuedOperation implements Runnable {
    private final WriteOperation operation;
    private boolean awaitsRefresh;
    private int unconfirmedTableCount;

    QueuedOperation(WriteOperation operation) {
      this.operation = operation;
      awaitsRefresh = operation.needsRefresh();
    }

    /**
     * Ends the wait at the second unconfirmed table that lacks a stream, so that later writes go
     * on. Unlike a client's first table, it has every stream whose {@code apply} succeeded.
     */
    boolean acceptUnconfirmedTable(RoutingTable table) {
      if (!operation.hasUnknownStream(table.catalog())) {
        return true;
      }
      if (++unconfirmedTableCount < 2) {
        return false;
      }
      operation.markCatalogUnconfirmed();
      return true;
    }

    @Override
    public void run() {
      awaitsRefresh = false;
      dispatchQueuedOperations();
    }
  }

  WriteRouter(
      CoreContext context,
      Profile profile,
      EventEncoder encoder,
      LookupReads lookupReads,
      Duration maxLinger) {
    lookupGate = new LookupGate(context, encoder, lookupReads, profile);
    this.context = context;
    this.profile = profile;
    this.encoder = encoder;
    nodeQueues = new NodeQueues(context, profile, maxLinger);
    lateDecisionOrder = new LateDecisionOrder(context, this::routeBatch);
    shedRecords = new ShedRecords(context, this::findLeaderId, this::routeBatch);
    evictionTimer = context.scheduler().createTimer(this::runEviction);
    context.routing().addPartitionCountListener(this::rerouteRecords);
    context.routing().addWrittenKeyListener(this::addNewKeys);
  }

  /** Sends the unacknowledged records to their keys' new partitions, in each key's order. */
  private void rerouteRecords() {
    drainRecords().forEach(this::routeRecord);
  }

  /**
   * Adds the records of the keys whose rekey has ended, and new lookups, to the unacknowledged
   * events, in submission order, so that no later event of such a key overtakes one.
   */
  private void addNewKeys() {
    List<PendingRecord> records = drainRecords();
    records.sort(
        Comparator.comparingLong(PendingRecord::getOperationIndex)
            .thenComparingInt(PendingRecord::getEventIndex));
    if (lookupGate.isInUse()) {
      lookupGate.readmitRecords(records, this::updateAndRouteRecord);
    } else {
      records.forEach(this::updateAndRouteRecord);
    }
  }

  private void updateAndRouteRecord(PendingRecord record) {
    if (!record.isSettled()) {
      record.updateEncoding(context.routing().getTable(), this::routeRecord);
    }
    routeRecord(record);
  }

  private List<PendingRecord> drainRecords() {
    List<PendingRecord> records = new ArrayList<>();
    writersByPartition
        .values()
        .forEach(writers -> writers.forEach(writer -> writer.drainRecords(records)));
    lateDecisionOrder.drainRecords(records);
    shedRecords.drainRecords(records);
    return records;
  }

  /** Gives {@code records} of one partition to one writer. */
  private void routeBatch(List<PendingRecord> records) {
    PartitionWriter writer = null;
    for (PendingRecord record : records) {
      if (!record.isSettled()) {
        record.writer = writer;
        writer = getWriter(record);
        writer.addRecord(record);
      }
    }
  }

  private void routeRecord(PendingRecord record) {
    record.writer = null;
    if (!record.isSettled()) {
      getWriter(record).addRecord(record);
    }
  }

  WriteOperation write(
      List<EncodedEvent> events,
      WriteOptions options,
      long submittedAt,
      RecordListener recordListener,
      Consumer<List<WriteResult>> callback) {
    if (profile.equals(LIVE)) {
      nodeQueues.recordSubmissionDelay(context.scheduler().getNow() - submittedAt);
    }
    int recordCount = countRecords(events);
    pendingRecordCount += recordCount;
    WriteOperation operation =
        new WriteOperation(
            operationCount++,
            profile.isBackfill(),
            events,
            options,
            context,
            encoder,
            recordListener,
            this::onTimeout,
            results -> {
              pendingRecordCount -= recordCount;
              callback.accept(results);
            });
    operation.startTimeout(submittedAt);
    RoutingTable knownTable = context.routing().findTable();
    if (knownTable != null) {
      operation.encodeOutdatedEvents(knownTable.catalog());
    }
    QueuedOperation queued = new QueuedOperation(operation);
    queued.awaitsRefresh |= knownTable == null;
    queuedOperations.add(queued);
    if (queued.awaitsRefresh) {
      context.routing().awaitRefresh(queued, queued::acceptUnconfirmedTable);
    }
    dispatchQueuedOperations();
    return operation;
  }

  /**
   * Writes the event of a shed decision once its leaders have time. Returns false if the buffer has
   * no space for it.
   */
  boolean tryWriteShedEvent(EncodedEvent event, long submittedAt, RecordListener listener) {
    BufferSpace space = bufferSpace;
    if (!space.tryReserve(event)) {
      return false;
    }
    write(List.of(event), SHED_OPTIONS, submittedAt, listener, results -> space.release(event));
    return true;
  }

  void setBufferSpace(BufferSpace space) {
    bufferSpace = space;
    shedRecords.setBufferMonitor(space::needsSpace);
  }

  /** Returns the node that last led {@code partition}, or else its preferred leader. */
  int findLeaderId(int partition) {
    List<PartitionWriter> writers = writersByPartition.get(partition);
    return writers == null
        ? context.routing().getReplicas(partition).get(0)
        : writers.get(0).getRoute().leaderId;
  }

  private static int countRecords(List<EncodedEvent> events) {
    int recordCount = 0;
    for (EncodedEvent event : events) {
      recordCount += event.getRecords().size();
    }
    return recordCount;
  }

  /** Returns {@code recordCount} as a multiple of the mean partition's pending records. */
  double computeRelativeLoad(int recordCount) {
    return (double) recordCount
        * context.routing().getTable().replicas().size()
        / Math.max(1, pendingRecordCount);
  }

  void enableRelays(RelayGroups groups) {
    relayGroups = groups;
  }

  boolean usesRelays() {
    return relayGroups != null && RelayGroups.usesRelays(context.routing());
  }

  /** Returns the node that gets a batch's first attempt. */
  int selectFirstHop(int leaderId) {
    return usesRelays() ? Objects.requireNonNull(relayGroups).selectRelay(leaderId) : leaderId;
  }

  void recordRelayFailure(int relayId, int leaderId) {
    Objects.requireNonNull(relayGroups).recordFailure(relayId, leaderId);
  }

  LookupGate getLookupGate() {
    return lookupGate;
  }

  /** Returns the times from the sends of decisions' records to their acknowledgments. */
  RoundTrips getAcknowledgmentTimes() {
    return acknowledgmentTimes;
  }

  NodeQueues getNodeQueues() {
    return nodeQueues;
  }

  /** Restarts the timeouts of backfill: the cluster is reachable, and sets the pace. */
  void recordBackfillResponse() {
    lastThrottledAt = context.scheduler().getNow();
  }

  /** {@code waitingSince} is the time from which the writer had records and no acknowledgment. */
  void recordAcknowledgment(long roundTripNanos, long waitingSince) {
    nodeQueues.recordRoundTrip(roundTripNanos);
    lateDecisionOrder.scheduleRelease();
    long now = context.scheduler().getNow();
    if (now - Math.max(waitingSince, lastAcknowledgedAt) > Limits.STALENESS_BUDGET.toNanos()) {
      outageEndedAt = now;
    }
    lastAcknowledgedAt = now;
  }

  void setBufferMonitor(BooleanSupplier isBufferHalfFull) {
    this.isBufferHalfFull = isBufferHalfFull;
  }

  /** A burst can fill the buffer before its partition counts as stalled. */
  void evictStalledRecords(Set<Integer> blockedPartitions) {
    long now = context.scheduler().getNow();
    if (blockedPartitions.stream()
        .map(this::selectWriter)
        .anyMatch(writer -> !writer.isStalledSince(now))) {
      lastBlockedAt = now;
      evictionTimer.scheduleNoLaterThan(now + profile.probeInterval());
    }
  }

  /** Repeats until every backlog from before the last blocked write has had time to stall. */
  private void runEviction() {
    long stallStart = context.scheduler().getNow() - Limits.STALENESS_BUDGET.toNanos();
    if (stallStart < lastBlockedAt) {
      evictionTimer.scheduleAfter(profile.probeInterval());
    }
    if (outageEndedAt > stallStart) {
      return;
    }
    for (PartitionWriter writer :
        writersByPartition.values().stream().flatMap(List::stream).toList()) {
      writer.evictStalledRecords(stallStart, isBufferHalfFull);
    }
  }

  /**
   * An operation holds its part of the buffer until its last record is answered. So while the
   * buffer is half full and other partitions work, a stalled one gets no more records. After an
   * outage of all partitions, they resume one by one, and each one's stall counts from the first.
   */
  private void dispatchOperation(WriteOperation operation) {
    long stallStart = context.scheduler().getNow() - Limits.STALENESS_BUDGET.toNanos();
    boolean skipsStalled =
        lastAcknowledgedAt > stallStart
            && outageEndedAt <= stallStart
            && isBufferHalfFull.getAsBoolean();
    operation.dispatch(
        context.routing().getTable(),
        records ->
            dispatchEvent(
                records,
                operation.getTimeout().toNanos() / 2,
                skipsStalled ? stallStart : Long.MIN_VALUE));
  }

  /**
   * An event that one overloaded partition would not take in time goes to none. Otherwise each
   * partition would take a different subset of the events, and few would be acknowledged for all of
   * their keys. The same holds for the later events of those keys in the call.
   */
  private void dispatchEvent(List<PendingRecord> records, long maxDelayNanos, long stallStart) {
    boolean isBacklog =
        profile.equals(LIVE)
            && !records.isEmpty()
            && backlogDetector.classifyEvent(
                records.get(0).getEvent().getEventTime(), context.routing().getClusterTimeMillis());
    if (!records.isEmpty() && records.get(0).isShed()) {
      records.forEach(shedRecords::holdRecord);
      return;
    }
    for (PendingRecord record : records) {
      record.isBacklog = isBacklog;
      String error = findRefusal(record, maxDelayNanos, stallStart);
      if (error != null) {
        records.forEach(each -> each.fail(error, false));
        return;
      }
    }
    for (PendingRecord record : records) {
      PartitionWriter writer = getWriter(record);
      PartitionWriter sender = writer.selectSender(record);
      if (sender.isStalledSince(stallStart)) {
        sender.failStalledRecord(record);
      } else if (profile.isDecision()) {
        for (PendingRecord earlier : shedRecords.takeEarlierRecords(record)) {
          addDecisionRecord(earlier, writer, maxDelayNanos / 2);
        }
        addDecisionRecord(record, writer, maxDelayNanos / 2);
      } else {
        writer.addRecord(record);
      }
    }
  }

  private void addDecisionRecord(PendingRecord record, PartitionWriter writer, long maxHoldNanos) {
    record.writer = writer;
    if (!record.isSettled() && !lateDecisionOrder.tryHoldRecord(record, maxHoldNanos)) {
      writer.addRecord(record);
    }
  }

  /** Returns why the event of {@code record} goes to none of its partitions, or null. */
  private @Nullable String findRefusal(PendingRecord record, long maxDelayNanos, long stallStart) {
    PartitionWriter writer = getWriter(record);
    if (writer.estimateQueueDelayNanos() > maxDelayNanos) {
      return "the event was not sent: partition "
          + record.getPartition()
          + " is overloaded, and its backlog would take over half of the timeout";
    }
    // A stalled partition takes no record of the call, and must not hold back other keys.
    return writer.selectSender(record).isStalledSince(stallStart) ? null : record.findOrderError();
  }

  private void dispatchQueuedOperations() {
    while (!queuedOperations.isEmpty() && !context.scheduler().isClosed()) {
      QueuedOperation head = queuedOperations.element();
      if (head.awaitsRefresh && !head.operation.isComplete()) {
        return;
      }
      queuedOperations.remove();
      if (head.operation.isComplete()) {
        context.routing().cancelWaiter(head);
      } else if (lookupGate.isInUse()) {
        lookupGate.admitOperation(head.operation, () -> dispatchOperation(head.operation));
      } else {
        dispatchOperation(head.operation);
      }
    }
  }

  private void onTimeout(WriteOperation operation) {
    Scheduler scheduler = context.scheduler();
    if (!scheduler.isClosed()
        && scheduler.getNow() - lastThrottledAt < operation.getTimeout().toNanos()) {
      operation.startTimeout(lastThrottledAt);
      return;
    }
    expireOperation(operation, operation.getTimeout());
  }

  void expireOperation(WriteOperation operation, Duration timeout) {
    String expiry = context.scheduler().describeExpiry(timeout);
    List<PendingRecord> records = operation.getRecords();
    String lookupError = lookupGate.describeWait(operation);
    operation.failPendingRecords(
        lookupError != null
            ? "the event was not sent " + expiry + ": " + lookupError
            : "no routing table arrived " + expiry + ": " + context.routing().getLastError(),
        record ->
            "partition "
                + record.getPartition()
                + " did not acknowledge "
                + expiry
                + ": "
                + getWriter(record).getLastError(record));
    records.forEach(record -> getWriter(record).dropAbandonedRecords());
    lookupGate.removeOperation(operation);
    dispatchQueuedOperations();
  }

  /**
   * Returns since when a partition that {@code operation} awaits has acknowledged nothing, or
   * {@link Long#MAX_VALUE}.
   */
  long findStallStart(WriteOperation operation) {
    long stallStart = Long.MAX_VALUE;
    for (PendingRecord record : operation.getRecords()) {
      if (!record.isSettled()) {
        for (PartitionWriter writer :
            writersByPartition.getOrDefault(record.getPartition(), List.of())) {
          stallStart = Math.min(stallStart, writer.getPartitionStallStart());
        }
      }
    }
    return stallStart;
  }

  private PartitionWriter getWriter(PendingRecord record) {
    if (record.writer == null) {
      record.writer = selectWriter(record.getPartition());
    }
    return record.writer;
  }

  /** Returns a writer that has no batch in flight, if the profile allows another. */
  private PartitionWriter selectWriter(int partition) {
    List<PartitionWriter> writers =
        writersByPartition.computeIfAbsent(partition, key -> new ArrayList<>(1));
    PartitionWriter oldestWriter = null;
    for (PartitionWriter writer : writers) {
      if (oldestWriter == null || writer.getBatchFormedAt() < oldestWriter.getBatchFormedAt()) {
        oldestWriter = writer;
      }
    }
    if (oldestWriter != null
        && (oldestWriter.getBatchFormedAt() == Scheduler.DISTANT_PAST
            || !profile.isDecision()
            || writers.size() == MAX_DECISION_WRITERS_PER_PARTITION)) {
      return oldestWriter;
    }
    PartitionRoute route =
        oldestWriter == null
            ? new PartitionRoute(partition, context.routing().getReplicas(partition).get(0))
            : oldestWriter.getRoute();
    writers.add(new PartitionWriter(context, this, profile, route, null));
    return writers.get(writers.size() - 1);
  }
}
