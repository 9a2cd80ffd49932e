package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One call's events, from submission until each has a result. */
final class WriteOperation {
  static final long NOT_PROVISIONAL = Long.MAX_VALUE;

  private final List<EncodedEvent> events;
  private final WriteOptions options;
  private final Counters counters;
  private final EventEncoder encoder;
  private final Consumer<List<WriteResult>> callback;
  private final Scheduler.Timer timeoutTimer;
  private final List<PendingRecord> records = new ArrayList<>();
  private int unresolvedCount;
  private @Nullable Catalog dispatchCatalog;
  private boolean isComplete;

  /** One record of the operation, and its outcome. */
  final class PendingRecord {
    private final int eventIndex;
    private EncodedEvent.KeyRecord record;
    private long provisionalVersion;
    private boolean hasAmbiguousAttempt;
    private boolean isAcknowledged;
    private RecordOutcome outcome = RecordOutcome.APPENDED;
    private boolean isNeverApplied;
    private long offset;
    private long sourceTime;
    private @Nullable String error;

    private PendingRecord(int eventIndex, EncodedEvent.KeyRecord record, long metadataVersion) {
      this.eventIndex = eventIndex;
      this.record = record;
      provisionalVersion =
          events.get(eventIndex).isProvisional() ? metadataVersion : NOT_PROVISIONAL;
    }

    /**
     * Returns the metadata version that encoded a provisional event, or else {@link
     * #NOT_PROVISIONAL}.
     */
    long getProvisionalVersion() {
      return provisionalVersion;
    }

    /**
     * Encodes a provisional event under the current {@code table}. Returns why the record is now
     * invalid, or null.
     */
    @Nullable String encodeAgain(RoutingTable table) {
      long metadataVersion = table.metadataVersion();
      if (provisionalVersion >= metadataVersion) {
        return isStreamMissing(table.catalog())
            ? "the event was encoded for a stream that has since been dropped"
            : null;
      }
      EncodedEvent event = encoder.encodeAgain(events.get(eventIndex));
      for (EncodedEvent.KeyRecord newRecord : event.getRecords()) {
        if (event.getRecords().size() == events.get(eventIndex).getRecords().size()
            && newRecord.entity().equals(record.entity())
            && newRecord.partition() == record.partition()) {
          events.set(eventIndex, event);
          record = newRecord;
          provisionalVersion = event.isProvisional() ? metadataVersion : NOT_PROVISIONAL;
          return null;
        }
      }
      return Objects.requireNonNullElse(
          event.getError(),
          "a new field of the stream changed the event's keys during the write; send it again");
    }

    /** Records that an attempt of an earlier batch may still commit. */
    void recordAmbiguousAttempt() {
      hasAmbiguousAttempt = true;
    }

    int getPartition() {
      return record.partition();
    }

    byte[] getBytes() {
      return record.bytes();
    }

    /** Returns whether the caller already has its result, so that the record need not be sent. */
    boolean isAbandoned() {
      return isComplete;
    }

    boolean isSettled() {
      return isAcknowledged || error != null || isComplete;
    }

    /**
     * Fails the record with an error of {@link #encodeAgain}. If its stream was dropped during the
     * write, a new one may have the same name, so the caller is told to resend.
     */
    void failEncoding(String reason) {
      fail(
          reason,
          provisionalVersion != NOT_PROVISIONAL
              || isStreamMissing(Objects.requireNonNull(dispatchCatalog)));
    }

    private boolean isStreamMissing(Catalog catalog) {
      RecordCursor cursor = new RecordCursor();
      cursor.reset(record.bytes(), 0, record.bytes().length);
      return cursor.next() && catalog.findStream(cursor.getStreamId()) == null;
    }

    void acknowledge(long newOffset, long newSourceTime, RecordOutcome newOutcome) {
      KeyListener listener = options.keyListener();
      if (listener != null && !isComplete) {
        listener.onKeyAcknowledged(eventIndex, record.entity());
      }
      isAcknowledged = true;
      offset = newOffset;
      sourceTime = newSourceTime;
      outcome = newOutcome;
      countResolvedRecord();
    }

    void fail(String reason, boolean neverApplied) {
      error = reason;
      isNeverApplied = neverApplied && !hasAmbiguousAttempt;
      countResolvedRecord();
    }
  }

  WriteOperation(
      List<EncodedEvent> events,
      WriteOptions options,
      CoreContext context,
      EventEncoder encoder,
      Consumer<WriteOperation> timeoutHandler,
      Consumer<List<WriteResult>> callback) {
    this.events = new ArrayList<>(events);
    this.options = options;
    this.callback = callback;
    this.encoder = encoder;
    counters = context.counters();
    timeoutTimer = context.scheduler().createTimeout(() -> timeoutHandler.accept(this));
  }

  Duration getTimeout() {
    return options.timeout();
  }

  void startTimeout(long startedAt) {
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

  List<PendingRecord> getRecords() {
    return records;
  }

  /** Settles which events are valid, and passes each one's records to {@code sink} in order. */
  void dispatch(RoutingTable table, Consumer<List<PendingRecord>> sink) {
    dispatchCatalog = table.catalog();
    events.replaceAll(encoder::encodeAgain);
    if (options.rejectsWholeBatch()) {
      rejectAllIfAnyIsInvalid();
    }
    for (int i = 0; i < events.size(); i++) {
      for (EncodedEvent.KeyRecord record : events.get(i).getRecords()) {
        records.add(new PendingRecord(i, record, table.metadataVersion()));
      }
    }
    unresolvedCount = records.size() + 1;
    int start = 0;
    for (EncodedEvent event : events) {
      int end = start + event.getRecords().size();
      sink.accept(records.subList(start, end));
      start = end;
    }
    countResolvedRecord();
  }

  /** Reports {@code UNKNOWN} for every event that has no outcome. */
  void expire(String routingError, IntFunction<String> errorByPartition) {
    for (PendingRecord record : records) {
      if (!record.isAcknowledged && record.error == null) {
        record.error = errorByPartition.apply(record.getPartition());
      }
    }
    complete(
        dispatchCatalog != null
            ? collectResults()
            : Collections.nCopies(
                events.size(), WriteResult.createFailure(WriteStatus.UNKNOWN, routingError)));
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
    }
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
    if (session != null) {
      for (PendingRecord record : records) {
        if (record.isAcknowledged) {
          session.recordWrite(record.getPartition(), record.offset);
        }
      }
    }
    callback.accept(results);
  }

  private List<WriteResult> collectResults() {
    List<WriteResult> results = new ArrayList<>(events.size());
    int start = 0;
    for (EncodedEvent event : events) {
      int end = start + event.getRecords().size();
      String error = event.getError();
      results.add(
          error == null
              ? combineOutcomes(records.subList(start, end))
              : WriteResult.createFailure(WriteStatus.REJECTED, error));
      start = end;
    }
    return Collections.unmodifiableList(results);
  }

  private static WriteResult combineOutcomes(List<PendingRecord> eventRecords) {
    PendingRecord first = eventRecords.get(0);
    if (eventRecords.size() == 1 && first.error == null) {
      return new WriteResult(
          first.outcome != RecordOutcome.APPENDED ? WriteStatus.DUPLICATE : WriteStatus.ACCEPTED,
          first.sourceTime,
          Collections.singletonMap(first.record.entity(), first.offset),
          null,
          false,
          first.outcome == RecordOutcome.CONFLICT,
          first.outcome.isAdded() ? 1 : 0);
    }
    Map<String, Long> offsets = new LinkedHashMap<>();
    long sourceTime = 0;
    boolean isDuplicate = false;
    boolean isConflict = false;
    int addedKeyCount = 0;
    for (PendingRecord record : eventRecords) {
      if (record.error != null) {
        boolean isRejected = eventRecords.stream().allMatch(other -> other.isNeverApplied);
        return WriteResult.createFailure(
            isRejected ? WriteStatus.REJECTED : WriteStatus.UNKNOWN, record.error);
      }
      offsets.put(record.record.entity(), record.offset);
      sourceTime = Math.max(sourceTime, record.sourceTime);
      isDuplicate |= record.outcome != RecordOutcome.APPENDED;
      isConflict |= record.outcome == RecordOutcome.CONFLICT;
      addedKeyCount += record.outcome.isAdded() ? 1 : 0;
    }
    return new WriteResult(
        isDuplicate ? WriteStatus.DUPLICATE : WriteStatus.ACCEPTED,
        sourceTime,
        Collections.unmodifiableMap(offsets),
        null,
        false,
        isConflict,
        addedKeyCount);
  }
}
