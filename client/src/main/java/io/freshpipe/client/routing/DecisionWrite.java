package io.freshpipe.client.routing;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EncodedEvent.KeyRecord;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.Limits;
import io.freshpipe.client.ReadArgumentEncoder;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The event of a {@link Decision}: its write, and the reads of the positions before it. */
final class DecisionWrite implements RecordListener, KeyListener {
  /**
   * Once a key has its answer, the others get this much time since it was sent. Otherwise the
   * answer would expire while a slow partition uses up a long timeout.
   */
  private static final long MAX_ANSWER_WAIT_NANOS = Limits.STALENESS_BUDGET.toNanos() / 8 * 7;

  /** A {@code latest} read takes two round trips, and may need a hedge. */
  private static final long LATEST_READ_NANOS = 50 * Scheduler.MILLISECOND;

  /** A {@code session} read may need two hedges. */
  private static final long SESSION_READ_NANOS = 40 * Scheduler.MILLISECOND;

  private record EntityRead(String entity, PositionRead read) {}

  private final CoreContext context;
  private final WriteRouter router;
  private final EventEncoder encoder;
  private final boolean isRetry;
  private final int readCount;
  private final ReadNames readNames;
  private final List<EntityRead> positionReads = new ArrayList<>();
  private final List<EventRecord> readRecords = new ArrayList<>();
  private final Scheduler.Timer overdueTimer;
  private EncodedEvent event;
  // The leader of each record, while admission counts it as pending.
  private int[] leaderIds = new int[0];
  private long sentAt;
  private long encodedVersion;
  private long recordsChangedAt = Scheduler.DISTANT_PAST;
  private boolean hasSessionFallback;
  private boolean isOverdue;
  private boolean resumesPositions;
  private boolean isAcknowledgmentWithdrawn;
  private long deadline = Long.MAX_VALUE;
  private List<KeyRecord> records = List.of();
  private Runnable changeListener = () -> {};
  private @Nullable DecisionTimes times;
  private @Nullable LookupTask lookupTask;
  private @Nullable String referenceError;
  private @Nullable WriteOperation operation;
  private @Nullable WriteResult result;

  /** Outlives the decision, so it refers to none of its state. */
  private record ShedListener(ReadNames readNames) implements RecordListener {
    @Override
    public ReadNames findReadNames() {
      return readNames;
    }

    @Override
    public boolean isShed() {
      return true;
    }
  }

  /** The event's record for one key, with the fields that its stream gains during the call. */
  final class EventRecord {
    private final KeyRecord initialRecord;
    private long acknowledgedOffset;
    private long acknowledgedAt;

    private EventRecord(KeyRecord initialRecord) {
      this.initialRecord = initialRecord;
    }

    /** Returns false if the record only supplies fields to a read of another key. */
    boolean isOfReadKey() {
      return readRecords.contains(this);
    }

    /** Returns 0 until the key has acknowledged the event. */
    long getAcknowledgedOffset() {
      return acknowledgedOffset;
    }

    byte[] getBytes() {
      updateRecords();
      return Objects.requireNonNullElse(findRecord(initialRecord.entity()), initialRecord).bytes();
    }

    BoundArguments addUnstoredFields(BoundArguments arguments, ViewDefinition view) {
      return DecisionWrite.this.addUnstoredFields(arguments, view);
    }

    /** Returns whether the key has acknowledged the event, and a fallback predates that. */
    boolean mayBeMissingFrom(Answer answer) {
      return !isAcknowledgmentWithdrawn
          && isAcknowledgedAbove(answer)
          && answer.sentAt() <= acknowledgedAt;
    }

    boolean isAcknowledgedAbove(Answer answer) {
      return answer.context().offset() < acknowledgedOffset;
    }

    /**
     * Returns whether a node may know a field that the record sent at {@code attemptAt} dropped.
     */
    boolean mayLackFields(ViewDefinition view, long nodeVersion, long attemptAt) {
      updateRecords();
      return usesEventFields(view)
          && ((event.isProvisional() && nodeVersion > encodedVersion)
              || attemptAt < recordsChangedAt);
    }
  }

  DecisionWrite(
      CoreContext context,
      WriteRouter router,
      EventEncoder encoder,
      EncodedEvent event,
      boolean isRetry,
      List<KeyRead> reads) {
    readCount = reads.size();
    readNames = new ReadNames(context.routing(), reads);
    this.context = context;
    this.router = router;
    this.encoder = encoder;
    this.event = event;
    this.isRetry = isRetry;
    overdueTimer = context.scheduler().createTimer(this::markReadsOverdue);
  }

  /** Returns whether an answer for {@code view} can depend on its read's event. */
  static boolean usesEventFields(ViewDefinition view) {
    return !view.request().isEmpty() || !view.groupBy().isEmpty();
  }

  static boolean hasSessionFallback(ReadOptions options) {
    return options.fallback() == Consistency.SESSION
        && options.consistency() == Consistency.SESSION;
  }

  /** Returns whether a newer catalog or cluster time could make an invalid event valid. */
  boolean needsRefresh() {
    return event.isProvisional() && event.getError() != null;
  }

  boolean hasUnknownStream() {
    return event.hasUnknownStream(context.routing().getTable().catalog());
  }

  /** Returns why {@code read} cannot be served. The event is then not sent. */
  @Nullable String findReadError(KeyRead read, ViewDefinition view) {
    long eventBytes = records.isEmpty() ? 0 : records.get(0).bytes().length;
    if (eventBytes * readCount > Limits.MAX_DECISION_BYTES) {
      return "each of the %d reads carries the event's %d bytes, which exceeds the limit of %d in all"
          .formatted(readCount, eventBytes, Limits.MAX_DECISION_BYTES);
    }
    StreamSchema stream = event.findStream(context.routing().getTable().catalog());
    String missingPart =
        read.usesEventKey() && stream != null ? findMissingKeyPart(read, view, stream) : null;
    if (read.usesEventKey() && (stream == null || missingPart != null)) {
      return "a read of view '%s' needs a key: %s"
          .formatted(
              view.name(),
              stream == null
                  ? event.getError()
                  : "stream '" + stream.name() + "' has no " + missingPart);
    }
    return ReadArgumentEncoder.describeUnknownFeature(view, read);
  }

  private @Nullable String findMissingKeyPart(
      KeyRead read, ViewDefinition view, StreamSchema stream) {
    if (stream.findKey(view.entityId()) == null) {
      return "key of entity '" + view.entity() + "'";
    }
    Catalog catalog = context.routing().getTable().catalog();
    // Only the nodes can compile a part that is not a plain field.
    for (ViewDefinition.GroupPart part : view.groupBy()) {
      if (read.group().isEmpty()
          && part.findFieldIndex(stream) < 0
          && view.features().stream()
              .map(feature -> Objects.requireNonNull(catalog.findStream(feature.streamId())))
              .allMatch(viewStream -> part.findFieldIndex(viewStream) >= 0)) {
        return "field '" + part.expression() + "'";
      }
    }
    return null;
  }

  /**
   * Starts the event's missing lookups, and returns whether {@code callback} will run after them.
   * Those without an answer at {@code lookupDeadline} fail, so that the decision is still made.
   */
  boolean tryAwaitLookups(long lookupDeadline, Runnable callback) {
    LookupGate gate = router.getLookupGate();
    if (isStarted() || context.routing().findTable() == null || !gate.isInUse()) {
      return false;
    }
    // Unlike a lookup, a search has no failed result that would end the wait.
    if (lookupTask != null
        && context.scheduler().getNow() >= lookupDeadline
        && encoder.encodeAgain(event).awaitsReference()) {
      return false;
    }
    lookupTask = gate.createTask(lookupDeadline, callback);
    event = gate.addEvent(event, lookupTask);
    return lookupTask.isPending();
  }

  /** Encodes the event against the current catalog, before its keys are used. */
  void encodeEvent() {
    if (!isStarted()) {
      EncodedEvent unresolved = encoder.findUnresolvedEncoding(event);
      event = encoder.encodeAgain(event);
      if (unresolved != null && (event.getError() != null || event.awaitsReference())) {
        failUnresolvedEvent();
        // The reads take the event's own fields from it.
        event = unresolved;
      }
      records = encoder.encodeValidFields(event);
      encodedVersion = context.routing().getTable().metadataVersion();
    }
  }

  private void failUnresolvedEvent() {
    String error = event.getError();
    if (error != null) {
      result = WriteResult.createFailure(WriteStatus.REJECTED, error);
    } else {
      referenceError =
          (lookupTask == null ? "its reference is unresolved" : lookupTask.describeWait())
              + "; half of the decision's timeout has passed";
      failUnsentEvent(WriteStatus.UNKNOWN, referenceError);
    }
  }

  /** Returns why {@code read} may lack a field that an unanswered search would copy, or null. */
  @Nullable String findReferenceError(KeyRead read, ViewDefinition view) {
    return referenceError != null && (read.key() == null || usesEventFields(view))
        ? referenceError
        : null;
  }

  private void updateRecords() {
    long version = context.routing().getTable().metadataVersion();
    EncodedEvent current = version == encodedVersion ? event : encoder.encodeAgain(event);
    encodedVersion = version;
    replaceEvent(current);
  }

  private void replaceEvent(EncodedEvent current) {
    if (!current.equals(event)) {
      event = current;
      records = encoder.encodeValidFields(current);
      recordsChangedAt = context.scheduler().getNow();
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if a property of the event does not fit {@code view}.
   */
  BoundArguments addUnstoredFields(BoundArguments arguments, ViewDefinition view) {
    if (view.request().isEmpty()) {
      return arguments;
    }
    return arguments.withValues(
        ReadArgumentEncoder.addUnstoredFields(
            arguments.values(), view, event, context.routing().getTable().catalog()));
  }

  /** Returns {@code read} with the event's key if it omits its own. */
  KeyRead resolveKey(KeyRead read, ViewDefinition view) {
    return read.usesEventKey() ? read.withKey(findKey(view.entity())) : read;
  }

  /** Returns the event's key of {@code entity}, or null if it has none. */
  private @Nullable String findKey(String entity) {
    KeyRecord record = findRecord(entity);
    return record == null ? null : decodeKey(RecordCursor.openRecord(record.bytes()));
  }

  private static String decodeKey(RecordCursor cursor) {
    return new String(
        cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength(), StandardCharsets.UTF_8);
  }

  /** Gives a read the event's fields. A read of one of its keys is answered before it. */
  void addRead(
      PendingRead read, String entity, String storedKey, boolean isShed, long readDeadline) {
    KeyRecord record = findRecord(entity);
    RecordCursor cursor = record == null ? null : RecordCursor.openRecord(record.bytes());
    if (record != null && cursor != null && storedKey.equals(decodeKey(cursor))) {
      EventRecord readRecord = new EventRecord(record);
      readRecords.add(readRecord);
      read.setEventRecord(readRecord);
      boolean isWritten = event.hasRecord(entity) && !isStarted();
      read.requireEventConsistency(isWritten);
      PositionRead previous = resumesPositions ? findPositionRead(entity) : null;
      if (previous != null || (isWritten && !isShed)) {
        String eventId =
            new String(
                record.bytes(),
                cursor.getEventIdStart(),
                cursor.getEventIdLength(),
                StandardCharsets.UTF_8);
        Session.DecisionRecord identity =
            new Session.DecisionRecord(
                cursor.getStreamId(), cursor.getEntityId(), storedKey, eventId);
        PositionRead position = read.createPositionRead(identity, isRetry, readDeadline);
        positionReads.add(new EntityRead(entity, position));
        if (previous != null) {
          position.resumeFrom(previous);
        }
      }
    } else if (!records.isEmpty()) {
      read.setEventRecord(new EventRecord(records.get(0)));
    }
  }

  /** Sets whether later reads continue the positions of the cancelled ones. */
  void setResumesPositions(boolean newResumesPositions) {
    resumesPositions = newResumesPositions;
  }

  private @Nullable PositionRead findPositionRead(String entity) {
    return positionReads.stream()
        .filter(each -> each.entity().equals(entity))
        .map(EntityRead::read)
        .findFirst()
        .orElse(null);
  }

  boolean isStarted() {
    return operation != null || result != null;
  }

  /** Returns a leader that has no capacity for the event, or {@link NodeAddress#NO_NODE}. */
  int findOverloadedLeader(int rank, long now) {
    for (KeyRecord record : event.getRecords()) {
      int partition = record.computePartition(context.routing().getPartitionCount());
      int nodeId = router.findLeaderId(partition);
      if (!context.admission().tryAdmitRecord(nodeId, partition, rank, now)) {
        context.admission().recordDecision(/* isShed= */ true);
        return nodeId;
      }
    }
    context.admission().recordDecision(/* isShed= */ false);
    return NodeAddress.NO_NODE;
  }

  /**
   * Returns whether replicas that are not overloaded can serve {@code latest} reads of all keys.
   */
  boolean hasSpareReplicas(long now) {
    int partitionCount = context.routing().getPartitionCount();
    return context.admission().isOverloadLocal()
        && event.getRecords().stream()
            .allMatch(
                record ->
                    context
                        .admission()
                        .isMajorityUnlimited(
                            context.routing().getReplicas(record.computePartition(partitionCount)),
                            now));
  }

  private int[] findLeaderIds() {
    List<KeyRecord> eventRecords = event.getRecords();
    int[] ids = new int[eventRecords.size()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] =
          router.findLeaderId(
              eventRecords.get(i).computePartition(context.routing().getPartitionCount()));
    }
    return ids;
  }

  /** Gives the caller its result now, and stores the event later. */
  void shedEvent(String reason, long calledAt) {
    String error = event.getError();
    RecordListener listener = new ShedListener(readNames);
    if (error != null) {
      result = WriteResult.createFailure(WriteStatus.REJECTED, error);
    } else if (router.tryWriteShedEvent(event, calledAt, listener)) {
      result =
          WriteResult.createFailure(
              WriteStatus.UNKNOWN, "the event waits in the client's write buffer: " + reason);
    } else {
      failUnsentEvent(WriteStatus.UNKNOWN, reason + ", and the client's write buffer is full");
    }
  }

  void sendEvent(
      Session session,
      ReadOptions options,
      long calledAt,
      DecisionTimes newTimes,
      Runnable newChangeListener) {
    times = newTimes;
    hasSessionFallback = hasSessionFallback(options);
    changeListener = newChangeListener;
    String error = event.getError();
    if (error != null) {
      result = WriteResult.createFailure(WriteStatus.REJECTED, error);
      return;
    }
    sentAt = context.scheduler().getNow();
    leaderIds = findLeaderIds();
    context.admission().addPendingRecords(leaderIds, 1);
    operation =
        router.write(
            List.of(event),
            WriteOptions.DEFAULT
                .withSession(session)
                .withTimeout(options.timeout())
                .withKeyListener(this),
            calledAt,
            this,
            results -> {
              result = results.get(0);
              if (result.status() != WriteStatus.UNKNOWN) {
                newTimes.recordWriteEnd(context.scheduler().getNow());
              }
              context.admission().addPendingRecords(leaderIds, -1);
              changeListener.run();
            });
  }

  void failUnsentEvent(WriteStatus status, String reason) {
    result = WriteResult.createFailure(status, "the event was not sent: " + reason);
    positionReads.forEach(each -> each.read().abandonPosition());
  }

  /** Returns when the decision ends. */
  long updateDeadline(long callDeadline, long now) {
    deadline = Math.min(deadline, callDeadline);
    for (EntityRead each : positionReads) {
      Answer answer = each.read().findAnswer();
      if (answer != null && each.read().hasFreshAnswer(now)) {
        deadline = Math.min(deadline, answer.sentAt() + MAX_ANSWER_WAIT_NANOS);
      }
    }
    if (operation != null && !isOverdue) {
      overdueTimer.scheduleNoLaterThan(computeOverdueAt());
    }
    return deadline;
  }

  /**
   * The last quarter of the time is for fallbacks. Of a short timeout they get up to half, except
   * for {@code latest} ones while most acknowledgments take nearly that long.
   */
  private long computeOverdueAt() {
    long leadNanos = hasSessionFallback ? SESSION_READ_NANOS : LATEST_READ_NANOS;
    long earliestAt = deadline - Math.min(leadNanos, (deadline - sentAt) / 2);
    long unusualAt =
        sentAt + (hasSessionFallback ? 0 : 2 * router.getAcknowledgmentTimes().getMedian());
    return Math.min(deadline - (deadline - sentAt) / 4, Math.max(earliestAt, unusualAt));
  }

  /** Reports {@code UNKNOWN}, as if the acknowledgment had arrived after the deadline. */
  void withdrawAcknowledgment() {
    isAcknowledgmentWithdrawn = true;
    if (result != null && result.isAcknowledged()) {
      result =
          WriteResult.createFailure(
              WriteStatus.UNKNOWN,
              "the acknowledgment came too late for an answer that follows it");
    }
  }

  /** See {@link WriteRouter#findStallStart}. */
  long findStallStart() {
    return operation == null ? Long.MAX_VALUE : router.findStallStart(operation);
  }

  boolean hasResult() {
    return result != null;
  }

  boolean hasShedPosition() {
    for (EntityRead each : positionReads) {
      if (each.read().findShedError() != null) {
        return true;
      }
    }
    return false;
  }

  boolean isSettled() {
    for (EntityRead each : positionReads) {
      if (!each.read().hasEnded()) {
        return false;
      }
    }
    return result != null;
  }

  /** Ends the write as its timeout would, unless it has a result. */
  WriteResult finishWrite(Duration timeout) {
    overdueTimer.cancel();
    if (lookupTask != null) {
      lookupTask.cancel();
    }
    if (result == null && operation != null) {
      router.expireOperation(operation, timeout);
    } else if (result == null) {
      failUnsentEvent(WriteStatus.UNKNOWN, context.routing().getLastError());
    }
    return Objects.requireNonNull(result);
  }

  @Override
  public ReadNames findReadNames() {
    return readNames;
  }

  @Override
  public void onKeyAcknowledged(int eventIndex, String entity) {}

  /** The router has made the lookups that the stream gained during the call. */
  @Override
  public void onEventEncodedAgain(int eventIndex, EncodedEvent newEvent) {
    if (newEvent.getLookupValues() != null && newEvent.getError() == null) {
      replaceEvent(newEvent);
    }
  }

  @Override
  public void onSend(String entity, int nodeId) {
    forEachRead(entity, read -> read.sendWithWrite(nodeId));
  }

  @Override
  public void onAppended(String entity) {
    forEachRead(entity, PositionRead::onAppended);
  }

  @Override
  public void onAcknowledged(String entity, long offset, boolean isOwnCopy) {
    long now = context.scheduler().getNow();
    Objects.requireNonNull(times).recordAcknowledgment(now);
    router.getAcknowledgmentTimes().addSample(now - sentAt);
    for (EventRecord record : readRecords) {
      if (record.initialRecord.entity().equals(entity)) {
        record.acknowledgedOffset = offset;
        record.acknowledgedAt = now;
      }
    }
    forEachRead(
        entity,
        isOwnCopy || isRetry ? read -> read.onAcknowledged(offset) : PositionRead::abandonPosition);
  }

  @Override
  public void onFailed(String entity) {
    forEachRead(entity, PositionRead::abandonPosition);
  }

  private void markReadsOverdue() {
    isOverdue = true;
    positionReads.forEach(each -> each.read().markOverdue());
    changeListener.run();
  }

  private void forEachRead(String entity, Consumer<PositionRead> action) {
    for (EntityRead each : positionReads) {
      if (each.entity().equals(entity)) {
        action.accept(each.read());
      }
    }
  }

  private @Nullable KeyRecord findRecord(String entity) {
    for (KeyRecord record : records) {
      if (record.entity().equals(entity)) {
        return record;
      }
    }
    return null;
  }
}
