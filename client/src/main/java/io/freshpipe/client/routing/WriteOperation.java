package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.LookupValues;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One call's events, from submission until each has a result. */
final class WriteOperation {
  private static final String RESTORED_ERROR =
      "the cluster was restored from a backup during the write; send the event again";
  private static final String EARLIER_FAILURE_ERROR =
      "the event was not sent, since it would overtake an earlier event of its key: ";

  // The number of earlier operations of its router.
  private final long index;
  private final boolean isBackfill;
  private List<EncodedEvent> events;
  private WriteOptions options;
  private final Counters counters;
  private final EventEncoder encoder;
  private RecordListener recordListener;
  private Consumer<List<WriteResult>> callback;
  private final Scheduler.Timer timeoutTimer;
  private final Scheduler scheduler;
  private Consumer<List<PendingRecord>> sink = unsent -> {};
  private List<PendingRecord> records = new ArrayList<>();
  // By entity and key, the first record that the caller must resend. No later one may overtake it.
  private final Map<EntityKey, PendingRecord> firstFailedRecords = new HashMap<>();
  private final List<PendingRecord> heldRecords = new ArrayList<>(0);
  private final RoutingCache routing;
  private final OffsetChecker offsetChecker;
  private @Nullable HistoryId lastAcknowledgedId;
  private long pacingDeadline;
  private int unresolvedCount;
  private boolean isDispatched;
  private boolean isCatalogUnconfirmed;
  private boolean isComplete;

  private record EntityKey(String entity, ByteBuffer key) {}

  /** One record of the operation, and its outcome. */
  final class PendingRecord {
    private final int eventIndex;
    // Set by the router.
    @Nullable PartitionWriter writer;
    // When the first batch was formed that may have added the record without acknowledging it.
    long originTime = Scheduler.DISTANT_PAST;
    boolean isBacklog;
    // Why the listener forbids the write, while the record waits for the event's other keys.
    private @Nullable String catalogError;
    private EncodedEvent.KeyRecord record;
    // Those of record, which has left the CPU's cache by the time that a long queue is sent.
    private final String entity;
    private byte[] bytes;
    // The event that has the record, and the last metadata version that it was checked against.
    private EncodedEvent event;
    private long metadataVersion;
    private boolean hasAmbiguousAttempt;
    private boolean isAcknowledged;
    private RecordOutcome outcome = RecordOutcome.APPENDED;
    private boolean isNeverApplied;
    // For a duplicate, the log's end and the stored copy's offset.
    private long offset;
    private long eventOffset;
    private long sourceTime;
    private HistoryId historyId = HistoryId.INITIAL;
    private @Nullable String error;

    private PendingRecord(int eventIndex, EncodedEvent.KeyRecord record, long metadataVersion) {
      this.eventIndex = eventIndex;
      this.record = record;
      entity = record.entity();
      bytes = record.bytes();
      this.metadataVersion = metadataVersion;
      event = events.get(eventIndex);
    }

    EncodedEvent getEvent() {
      return event;
    }

    WriteOperation getOperation() {
      return WriteOperation.this;
    }

    long getOperationIndex() {
      return index;
    }

    int getEventIndex() {
      return eventIndex;
    }

    @Nullable RecordOrigin getCopyOrigin() {
      return record.origin();
    }

    long getSendTime() {
      return options.sendTimes() == null ? 0 : options.sendTimes().applyAsLong(eventIndex);
    }

    @Nullable Object getProducer() {
      return options.producer();
    }

    boolean isUrgent() {
      return options.isUrgent();
    }

    boolean isProvisional() {
      return event.isProvisional();
    }

    /**
     * Makes the record valid in the catalog of {@code table}, and returns whether it may be sent.
     * Otherwise it has failed, or the operation holds it.
     */
    boolean prepareAttempt(RoutingTable table) {
      String orderError = findOrderError();
      if (orderError != null) {
        fail(orderError, false);
      } else if (lastAcknowledgedId != null && !table.history().isValid(lastAcknowledgedId)) {
        fail(RESTORED_ERROR, false);
      } else if (metadataVersion != table.metadataVersion() && !tryHoldRecord()) {
        // The caller is forming a batch, perhaps of an added record's partition.
        updateEncoding(table, WriteOperation.this::scheduleDispatch);
      }
      return error == null && catalogError == null;
    }

    /** Holds the record if the listener forbids the write, and no key has acknowledged it. */
    private boolean tryHoldRecord() {
      catalogError = lastAcknowledgedId == null ? recordListener.findCatalogError() : null;
      if (catalogError == null) {
        return false;
      }
      writer = null;
      heldRecords.add(this);
      resolveHeldRecords();
      return true;
    }

    /**
     * Encodes the record for {@code table}, or fails it. {@code addedSink} gets new keys' records.
     */
    void updateEncoding(RoutingTable table, Consumer<PendingRecord> addedSink) {
      metadataVersion = table.metadataVersion();
      if (!event.matchesCatalog(table.catalog())) {
        failOutdatedRecord(table.catalog());
      } else {
        encodeAgain(addedSink);
      }
      // The leader would refuse the record's whole batch.
      if (!isBackfill
          && error == null
          && event.findStreamWithMissingLookup(table.catalog()) != null) {
        fail("the event's stream gained a lookup during the write; send it again", false);
      }
    }

    /** The former stream may have taken the event's other keys, so the whole event is resent. */
    private void failOutdatedRecord(Catalog catalog) {
      String reason = "the event's stream was dropped or restored during the write; send it again";
      if (catalog.findStream(openCursor().getStreamId()) == null) {
        // All of the stream's records in this call fail alike, and other streams' go on.
        error = reason;
        recordListener.onFailed(entity);
        countResolvedRecord();
      } else {
        fail(reason, false);
      }
    }

    /** Encodes the event with the fields and keys that its stream has gained. */
    private void encodeAgain(Consumer<PendingRecord> addedSink) {
      EncodedEvent newEvent = encoder.encodeAgain(events.get(eventIndex));
      if (newEvent.equals(event)) {
        return;
      }
      List<EncodedEvent.KeyRecord> addedRecords =
          listAddedRecords(events.get(eventIndex), newEvent);
      for (EncodedEvent.KeyRecord newRecord : newEvent.getRecords()) {
        if (addedRecords != null
            && newRecord.entity().equals(entity)
            && newRecord.partition() == record.computePartition(newRecord.partitionCount())) {
          replaceEvent(eventIndex, newEvent);
          event = newEvent;
          record = newRecord;
          bytes = newRecord.bytes();
          addedRecords.forEach(added -> addedSink.accept(addRecord(added)));
          return;
        }
      }
      fail(
          Objects.requireNonNullElse(
              newEvent.getError(),
              "a new field of the stream changed the event's keys during the write; send it again"),
          newEvent.getError() != null);
    }

    private PendingRecord addRecord(EncodedEvent.KeyRecord added) {
      PendingRecord pending = new PendingRecord(eventIndex, added, metadataVersion);
      records.add(pending);
      unresolvedCount++;
      return pending;
    }

    /** Returns an error if an earlier event of the same key and call must be resent, or null. */
    @Nullable String findOrderError() {
      PendingRecord failed =
          firstFailedRecords.isEmpty() ? null : firstFailedRecords.get(readKey());
      if (failed == null || failed.eventIndex >= eventIndex) {
        return null;
      }
      String cause = Objects.requireNonNull(failed.error);
      return cause.startsWith(EARLIER_FAILURE_ERROR) ? cause : EARLIER_FAILURE_ERROR + cause;
    }

    private RecordCursor openCursor() {
      return RecordCursor.openRecord(bytes);
    }

    private EntityKey readKey() {
      RecordCursor cursor = openCursor();
      return new EntityKey(
          entity, ByteBuffer.wrap(bytes, cursor.getKeyStart(), cursor.getKeyLength()));
    }

    /** Records that an attempt of an earlier batch may still commit. */
    void recordAmbiguousAttempt() {
      hasAmbiguousAttempt = true;
    }

    /** Returns the time at which half of the operation's timeout has passed. */
    long getPacingDeadline() {
      return pacingDeadline;
    }

    int getPartition() {
      return record.computePartition(routing.getPartitionCount());
    }

    byte[] getBytes() {
      return bytes;
    }

    /** Returns whether the caller already has its result, so that the record need not be sent. */
    boolean isAbandoned() {
      return isComplete;
    }

    boolean readsNamedVersion() {
      return recordListener.readsNamedVersion();
    }

    boolean isShed() {
      return recordListener.isShed();
    }

    void prepareSend(int nodeId) {
      recordListener.onSend(entity, nodeId);
    }

    boolean isAcknowledged() {
      return isAcknowledged;
    }

    boolean isSettled() {
      return isAcknowledged || error != null || isComplete;
    }

    void acknowledge(
        long newOffset,
        long newEventOffset,
        long newSourceTime,
        RecordOutcome newOutcome,
        HistoryId attemptId) {
      KeyListener listener = options.keyListener();
      if (listener != null && !isComplete) {
        listener.onKeyAcknowledged(eventIndex, entity);
      }
      isAcknowledged = true;
      lastAcknowledgedId = attemptId;
      offset = newOffset;
      eventOffset = newEventOffset;
      sourceTime = newSourceTime;
      historyId = attemptId;
      outcome = newOutcome;
      if (outcome == RecordOutcome.APPENDED) {
        recordListener.onAppended(entity);
      }
      recordListener.onAcknowledged(
          entity,
          offset,
          outcome.isAdded() || (hasAmbiguousAttempt && outcome != RecordOutcome.CONFLICT));
      countResolvedRecord();
    }

    void fail(String reason, boolean neverApplied) {
      error = reason;
      isNeverApplied = neverApplied && !hasAmbiguousAttempt;
      recordListener.onFailed(entity);
      if (!neverApplied) {
        firstFailedRecords.merge(
            readKey(),
            this,
            (first, second) -> first.eventIndex < second.eventIndex ? first : second);
      }
      countResolvedRecord();
    }
  }

  WriteOperation(
      long index,
      boolean isBackfill,
      List<EncodedEvent> events,
      WriteOptions options,
      CoreContext context,
      EventEncoder encoder,
      RecordListener recordListener,
      Consumer<WriteOperation> timeoutHandler,
      Consumer<List<WriteResult>> callback) {
    this.index = index;
    this.isBackfill = isBackfill;
    this.events = new ArrayList<>(events);
    this.options = options;
    this.callback = callback;
    this.encoder = encoder;
    this.recordListener = recordListener;
    counters = context.counters();
    scheduler = context.scheduler();
    routing = context.routing();
    offsetChecker = context.offsetChecker();
    timeoutTimer = context.scheduler().createTimeout(() -> timeoutHandler.accept(this));
  }

  Duration getTimeout() {
    return options.timeout();
  }

  void startTimeout(long startedAt) {
    pacingDeadline = startedAt + options.timeout().toNanos() / 2;
    timeoutTimer.scheduleAt(startedAt + options.timeout().toNanos());
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Returns whether a newer catalog could change which events are sent. Otherwise the partitions'
   * leaders check the catalog of provisional events.
   */
  boolean needsRefresh() {
    for (EncodedEvent event : events) {
      if (event.isProvisional() && (event.getError() != null || options.rejectsWholeBatch())) {
        return true;
      }
    }
    return false;
  }

  boolean hasUnknownStream(Catalog catalog) {
    return events.stream().anyMatch(event -> event.hasUnknownStream(catalog));
  }

  /** Makes the events of unknown streams {@code UNKNOWN}, since those streams may exist. */
  void markCatalogUnconfirmed() {
    isCatalogUnconfirmed = true;
  }

  List<EncodedEvent> getEvents() {
    return events;
  }

  /** {@code operator} must keep each event's records. */
  void replaceEvents(UnaryOperator<EncodedEvent> operator) {
    if (!isComplete) {
      events.replaceAll(operator);
    }
  }

  @Nullable Object getProducer() {
    return options.producer();
  }

  long getPacingDeadline() {
    return pacingDeadline;
  }

  List<PendingRecord> getRecords() {
    return records;
  }

  /**
   * Encodes again, by their names, the events whose ids have another meaning in {@code catalog}.
   */
  void encodeOutdatedEvents(Catalog catalog) {
    encodeEventsAgain(event -> !event.matchesCatalog(catalog));
  }

  private void encodeEventsAgain(Predicate<EncodedEvent> isSelected) {
    for (int i = 0; i < events.size(); i++) {
      if (isSelected.test(events.get(i))) {
        replaceEvent(i, encoder.encodeAgain(events.get(i)));
      }
    }
  }

  private void replaceEvent(int eventIndex, EncodedEvent event) {
    KeyListener listener = options.keyListener();
    if (!events.set(eventIndex, event).equals(event) && listener != null) {
      listener.onEventEncodedAgain(eventIndex, event);
    }
  }

  /** Settles which events are valid, and passes each one's records to {@code sink} in order. */
  void dispatch(RoutingTable table, Consumer<List<PendingRecord>> newSink) {
    sink = newSink;
    isDispatched = true;
    encodeEventsAgain(event -> true);
    if (options.rejectsWholeBatch()) {
      rejectAllIfAnyIsInvalid();
    }
    KeyListener listener = options.keyListener();
    for (int i = 0; i < events.size(); i++) {
      if (listener != null && !isCatalogUnconfirmed && events.get(i).getError() != null) {
        listener.onEventRejected(i);
      }
      for (EncodedEvent.KeyRecord record : events.get(i).getRecords()) {
        records.add(new PendingRecord(i, record, table.metadataVersion()));
      }
    }
    unresolvedCount = records.size() + 1;
    int start = 0;
    for (EncodedEvent event : events) {
      int end = start + event.getRecords().size();
      if (event.awaitsReference() && event.matchesCatalog(table.catalog())) {
        records
            .get(start)
            .fail("the event was not sent, since its reference was not resolved in time", false);
      } else if (event.matchesCatalog(table.catalog())) {
        sink.accept(records.subList(start, end));
      } else {
        records
            .subList(start, end)
            .forEach(
                record ->
                    record.fail(
                        "the event was encoded for a former definition of its stream; encode it again",
                        false));
      }
      start = end;
    }
    countResolvedRecord();
  }

  /** Reports {@code UNKNOWN} for every event that has no outcome. */
  void failPendingRecords(String routingError, Function<PendingRecord, String> errorByRecord) {
    for (PendingRecord record : records) {
      if (!record.isAcknowledged && record.error == null) {
        record.error = errorByRecord.apply(record);
      }
    }
    complete(
        isDispatched
            ? collectResults()
            : Collections.nCopies(
                events.size(), WriteResult.createFailure(WriteStatus.UNKNOWN, routingError)));
  }

  /**
   * Returns the records that follow those of {@code oldEvent}'s entities, or null if one of those
   * is gone.
   */
  private static @Nullable List<EncodedEvent.KeyRecord> listAddedRecords(
      EncodedEvent oldEvent, EncodedEvent newEvent) {
    List<EncodedEvent.KeyRecord> oldRecords = oldEvent.getRecords();
    List<EncodedEvent.KeyRecord> newRecords = newEvent.getRecords();
    for (int i = 0; i < oldRecords.size(); i++) {
      if (i == newRecords.size()
          || !newRecords.get(i).entity().equals(oldRecords.get(i).entity())) {
        return null;
      }
    }
    return newRecords.subList(oldRecords.size(), newRecords.size());
  }

  private void rejectAllIfAnyIsInvalid() {
    for (int i = 0; i < events.size(); i++) {
      String error = events.get(i).getError();
      if (error != null) {
        EncodedEvent rejected =
            EncodedEvent.createInvalid("event " + i + " of the batch is invalid: " + error);
        events.replaceAll(event -> event.getError() == null ? rejected : event);
        return;
      }
    }
  }

  private void countResolvedRecord() {
    if (--unresolvedCount == 0 && !isComplete) {
      complete(collectResults());
    } else if (!heldRecords.isEmpty()) {
      resolveHeldRecords();
    }
  }

  /**
   * Completes a forbidden write once one key has stored it, and fails it once all keys wait for
   * that.
   */
  private void resolveHeldRecords() {
    if (lastAcknowledgedId == null && heldRecords.size() < unresolvedCount) {
      return;
    }
    List<PendingRecord> resolvedRecords = List.copyOf(heldRecords);
    heldRecords.clear();
    String prefix =
        records.stream().anyMatch(record -> record.hasAmbiguousAttempt)
            ? "an attempt got no answer, and the event was not sent again: "
            : "the event was not stored: ";
    for (PendingRecord record : resolvedRecords) {
      if (lastAcknowledgedId == null) {
        record.fail(prefix + record.catalogError, true);
      } else {
        record.catalogError = null;
        scheduleDispatch(record);
      }
    }
  }

  private void scheduleDispatch(PendingRecord record) {
    scheduler.createTimer(() -> sink.accept(List.of(record))).scheduleAfter(0);
  }

  private void complete(List<WriteResult> results) {
    isComplete = true;
    timeoutTimer.cancel();
    for (EncodedEvent event : events) {
      if (event.getError() == null && event.getUnknownFieldCount() > 0) {
        counters.unknownFieldCount.add(event.getUnknownFieldCount());
      }
    }
    Session session = options.session();
    if (session != null && isDispatched) {
      recordWrites(session);
    }
    callback.accept(results);
    releaseEvents();
  }

  /** An unanswered batch refers to this operation, and must retain only its own records. */
  private void releaseEvents() {
    events = List.of();
    records = List.of();
    firstFailedRecords.clear();
    heldRecords.clear();
    sink = unsent -> {};
    options = WriteOptions.DEFAULT;
    recordListener = RecordListener.NONE;
    callback = results -> {};
  }

  private void recordWrites(Session session) {
    synchronized (session) {
      ClusterHistory history = routing.getTable().history();
      // If the table lacks the session's id, that is newer, or the next read discards the offsets.
      session.tryEnterHistory(history, null);
      offsetChecker.startCheck(session);
      int partitionCount = session.enterPartitionCount(routing.getPartitionCount());
      for (PendingRecord record : records) {
        if (record.isAcknowledged && history.isValid(record.historyId)) {
          session.recordWrite(record.record.computePartition(partitionCount), record.offset);
        }
      }
    }
  }

  private List<WriteResult> collectResults() {
    ClusterHistory history = routing.getTable().history();
    for (PendingRecord record : records) {
      if (record.isAcknowledged && !history.isValid(record.historyId)) {
        record.error = RESTORED_ERROR;
      }
    }
    // The records of added keys are at the end.
    records.sort(Comparator.comparingInt(record -> record.eventIndex));
    List<WriteResult> results = new ArrayList<>(events.size());
    int start = 0;
    for (EncodedEvent event : events) {
      int end = start + event.getRecords().size();
      String error = event.getError();
      WriteResult result =
          error == null
              ? combineOutcomes(records.subList(start, end))
              : createInvalidResult(event, error);
      LookupValues values = event.getLookupValues();
      results.add(values == null ? result : result.withLookups(values.getResults()));
      start = end;
    }
    return Collections.unmodifiableList(results);
  }

  private WriteResult createInvalidResult(EncodedEvent event, String error) {
    return isCatalogUnconfirmed && event.hasUnknownStream(routing.getTable().catalog())
        ? WriteResult.createFailure(
            WriteStatus.UNKNOWN,
            "the event was not sent: " + error + ", but " + RoutingCache.UNCONFIRMED_ERROR)
        : WriteResult.createFailure(WriteStatus.REJECTED, error);
  }

  private static WriteResult combineOutcomes(List<PendingRecord> eventRecords) {
    String[] entities = new String[eventRecords.size()];
    long[] offsets = new long[entities.length];
    long sourceTime = 0;
    boolean isDuplicate = false;
    boolean isConflict = false;
    int addedKeyCount = 0;
    for (int i = 0; i < entities.length; i++) {
      PendingRecord record = eventRecords.get(i);
      if (record.error != null) {
        boolean isRejected = eventRecords.stream().allMatch(other -> other.isNeverApplied);
        return WriteResult.createFailure(
            isRejected ? WriteStatus.REJECTED : WriteStatus.UNKNOWN, record.error);
      }
      entities[i] = record.entity;
      offsets[i] = record.eventOffset;
      sourceTime = Math.max(sourceTime, record.sourceTime);
      isDuplicate |= record.outcome != RecordOutcome.APPENDED;
      isConflict |= record.outcome == RecordOutcome.CONFLICT;
      addedKeyCount += record.outcome.isAdded() ? 1 : 0;
    }
    return new WriteResult(
        isDuplicate ? WriteStatus.DUPLICATE : WriteStatus.ACCEPTED,
        sourceTime,
        new EntityOffsets(entities, offsets),
        null,
        false,
        isConflict,
        addedKeyCount);
  }
}
