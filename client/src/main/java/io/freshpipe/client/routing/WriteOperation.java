package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One call's events, from submission until each has a result. */
final class WriteOperation {
  private final List<EncodedEvent> events;
  private final WriteOptions options;
  private final Consumer<List<WriteResult>> callback;
  private final Scheduler.Timer timeoutTimer;
  private final List<PendingRecord> records = new ArrayList<>();
  private int unresolvedCount;
  private boolean isDispatched;
  private boolean isComplete;

  /** One record of the operation, and its outcome. */
  final class PendingRecord {
    private final EncodedEvent.KeyRecord record;
    private boolean isAcknowledged;
    private boolean isDuplicate;
    private boolean isNeverApplied;
    private long offset;
    private long sourceTime;
    private @Nullable String error;

    private PendingRecord(EncodedEvent.KeyRecord record) {
      this.record = record;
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

    void acknowledge(long newOffset, long newSourceTime, boolean duplicate) {
      isAcknowledged = true;
      offset = newOffset;
      sourceTime = newSourceTime;
      isDuplicate = duplicate;
      countResolvedRecord();
    }

    void fail(String reason, boolean neverApplied) {
      error = reason;
      isNeverApplied = neverApplied;
      countResolvedRecord();
    }
  }

  WriteOperation(
      List<EncodedEvent> events,
      WriteOptions options,
      Scheduler scheduler,
      Consumer<WriteOperation> timeoutHandler,
      Consumer<List<WriteResult>> callback) {
    this.events = new ArrayList<>(events);
    this.options = options;
    this.callback = callback;
    timeoutTimer = scheduler.createTimeout(() -> timeoutHandler.accept(this));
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

  boolean hasProvisionalEvent() {
    for (EncodedEvent event : events) {
      if (event.isProvisional()) {
        return true;
      }
    }
    return false;
  }

  List<PendingRecord> getRecords() {
    return records;
  }

  /** Settles which events are valid, and passes their records to {@code sink} in order. */
  void dispatch(EventEncoder encoder, Counters counters, Consumer<PendingRecord> sink) {
    isDispatched = true;
    events.replaceAll(encoder::encodeAgain);
    if (options.rejectsWholeBatch()) {
      rejectAllIfAnyIsInvalid();
    }
    for (EncodedEvent event : events) {
      if (event.getError() == null && event.getUnknownFieldCount() > 0) {
        counters.unknownFieldCount.add(event.getUnknownFieldCount());
      }
      event.getRecords().forEach(record -> records.add(new PendingRecord(record)));
    }
    unresolvedCount = records.size() + 1;
    records.forEach(sink);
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
        isDispatched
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
          first.isDuplicate ? WriteStatus.DUPLICATE : WriteStatus.ACCEPTED,
          first.sourceTime,
          Collections.singletonMap(first.record.entity(), first.offset),
          null);
    }
    Map<String, Long> offsets = new LinkedHashMap<>();
    long sourceTime = 0;
    boolean isDuplicate = false;
    for (PendingRecord record : eventRecords) {
      if (record.error != null) {
        boolean isRejected = eventRecords.stream().allMatch(other -> other.isNeverApplied);
        return WriteResult.createFailure(
            isRejected ? WriteStatus.REJECTED : WriteStatus.UNKNOWN, record.error);
      }
      offsets.put(record.record.entity(), record.offset);
      sourceTime = Math.max(sourceTime, record.sourceTime);
      isDuplicate |= record.isDuplicate;
    }
    return new WriteResult(
        isDuplicate ? WriteStatus.DUPLICATE : WriteStatus.ACCEPTED,
        sourceTime,
        Collections.unmodifiableMap(offsets),
        null);
  }
}
