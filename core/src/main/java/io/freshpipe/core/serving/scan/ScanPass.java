package io.freshpipe.core.serving.scan;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.serving.index.EventArguments;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.record.CopyTimes;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.KeyFields;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The order of one pass of a scan, and the records and fields that it needs. */
final class ScanPass {
  /**
   * The needed part of a stream.
   *
   * @param fieldIndexes ascending
   * @param selection {@link EventSelection#NONE} if the stream's events yield no rows
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record StreamInput(
      StreamSchema schema,
      int[] fieldIndexes,
      boolean needsEventIds,
      long startTime,
      EventSelection selection) {}

  /** The lowest time that an answer can have. Durations can be subtracted from it. */
  private static final long MIN_TIME = -(1L << 59);

  private final ScanQuery query;
  private final boolean isImportPass;
  private final Map<Integer, StreamInput> inputsByStreamId = new HashMap<>();
  private final long endTime;
  private final RecordEraser eraser;
  private final RecordEraser appliedEraser;
  private final long rekeyedTime;
  private final StreamTopic topic;

  ScanPass(ScanQuery query, ScanPosition position, Catalog catalog, List<ViewProgram> programs) {
    this.query = query;
    eraser = RecordEraser.forAllErasures(catalog);
    appliedEraser =
        query.kind() == ScanQuery.Kind.REKEYED_EVENTS
            ? RecordEraser.forBatch(catalog, catalog.getErasureProgress().batchId())
            : eraser;
    isImportPass = position.isImportPass();
    rekeyedTime = computeRekeyedTime(query, catalog);
    StreamSchema selectedStream = catalog.findStream(query.events().streamId());
    topic =
        selectedStream == null || query.kind() != ScanQuery.Kind.ARRIVAL_CONTEXTS
            ? StreamTopic.NONE
            : selectedStream.getTopic();
    if (isImportPass) {
      endTime = position.getImportEndTime();
    } else {
      endTime = isByEventTime() || programs.isEmpty() ? query.events().endTime() : Long.MAX_VALUE;
    }
    for (StreamSchema stream : catalog.streams()) {
      boolean isSelected =
          query.selectsAllStreams()
              ? stream.findKey(query.entityId()) != null
              : stream.id() == query.events().streamId();
      long startTime = isSelected ? query.events().startTime() : Long.MAX_VALUE;
      BitSet fields = new BitSet();
      boolean isExplained = query.kind() == ScanQuery.Kind.EXPLANATION;
      fields.set(
          0, isExplained || (isSelected && needsAllFields(catalog)) ? stream.fields().size() : 0);
      for (ViewProgram program : programs) {
        startTime =
            Math.min(startTime, program.computeMinEventTime(stream.id(), getMinAnswerTime()));
        Arrays.stream(program.getFieldIndexes(stream.id(), 0, 0)).forEach(fields::set);
      }
      if (startTime < endTime) {
        inputsByStreamId.put(
            stream.id(),
            new StreamInput(
                stream,
                fields.stream().toArray(),
                isSelected || isExplained,
                startTime,
                isSelected ? query.events() : EventSelection.NONE));
      }
    }
  }

  /**
   * Returns {@code stored} after the erasures, or null. A rekey gets it without the erasures that
   * have no batch yet, since it needs the added key's value, and may have skipped the event's other
   * keys. No batch starts during a rekey, and the copy's leader applies those erasures.
   */
  @Nullable FieldValues eraseRecord(int streamId, byte[] key, byte[] eventId, FieldValues stored) {
    return appliedEraser.eraseRecord(
        streamId,
        query.entityId(),
        ByteBuffer.wrap(key),
        ByteBuffer.wrap(eventId),
        stored,
        stored.getLogAppendTimeMillis());
  }

  /** Returns the topic whose initial loads count as imported. */
  StreamTopic getTopic() {
    return topic;
  }

  ScanQuery getQuery() {
    return query;
  }

  Collection<StreamInput> getInputs() {
    return inputsByStreamId.values();
  }

  @Nullable StreamInput findInput(int streamId) {
    return inputsByStreamId.get(streamId);
  }

  /** Returns the event time, and by event time the sequence, from which no record is needed. */
  long getEndTime() {
    return endTime;
  }

  boolean isByEventTime() {
    return isImportPass || query.kind() == ScanQuery.Kind.EVENT_TIME_CONTEXTS;
  }

  long selectSequence(long eventTime, long offset) {
    return isByEventTime() ? eventTime : offset;
  }

  /** Returns the {@link Rank#sequence} of a record. By event time, it is at least that time. */
  long computeSequence(StreamSchema stream, FieldValues record, long offset, boolean isBackfill) {
    return isImportPass
        ? computeKnownTime(
            stream, record.getTimeMillis(), record.getLogAppendTimeMillis(), isBackfill)
        : selectSequence(record.getTimeMillis(), offset);
  }

  /** Returns an upper bound on the sequences of a stream's records in {@code range}. */
  long computeMaxSequence(SegmentRange range, int streamId) {
    long maxTime = range.getMaxEventTime(streamId, query.entityId());
    boolean hasLiveEvents = range.getMaxLiveEventTime(streamId, query.entityId()) > Long.MIN_VALUE;
    return isImportPass && hasLiveEvents
        ? Math.max(maxTime, range.getMaxLogAppendTime())
        : selectSequence(maxTime, range.getLastOffset());
  }

  /**
   * Returns the time after which the rows of imported events have a record: its event time, and for
   * a live one also its acceptance. Until a rekey has ended, only a late event's is known.
   */
  long computeKnownTime(
      StreamSchema stream, long eventTime, long logAppendTime, boolean isBackfill) {
    if (isBackfill || stream.getTopic().isInLoad(logAppendTime)) {
      return eventTime;
    }
    if (logAppendTime <= rekeyedTime) {
      StreamSchema.KeyBinding key = stream.findKey(query.entityId());
      if (!CopyTimes.isLate(eventTime, logAppendTime)
          || (key != null && CopyTimes.mayBeRounded(logAppendTime, key))) {
        return eventTime;
      }
    }
    return Math.max(eventTime, logAppendTime - 1);
  }

  /** Returns a lower bound on the times of the answers. */
  long getMinAnswerTime() {
    return query.isLookup()
        ? query.evaluatedAt()
        : Math.max(MIN_TIME, query.events().startTime()) - RecordTimes.MAX_STORED_LEAD_MILLIS;
  }

  /**
   * A live record from 0.1.0 has no log append time to evaluate it at. Until a rekey has ended, the
   * offsets of its key are in no order of arrival. A topic's initial load arrives long after its
   * events.
   */
  boolean isImported(boolean isBackfill, long logAppendTime) {
    return isBackfill
        || logAppendTime == RecordTimes.UNKNOWN_LOG_APPEND_TIME
        || logAppendTime <= rekeyedTime
        || topic.isInLoad(logAppendTime);
  }

  /** Returns whether a record yields a row. */
  boolean isSelected(StreamInput input, FieldValues record, byte[] eventId, boolean isImported) {
    if ((isImportPass && !isImported)
        || !input.selection().containsEvent(eventId, record.getTimeMillis())) {
      return false;
    }
    return (query.kind() != ScanQuery.Kind.FIRST_KEY_EVENTS
            && query.kind() != ScanQuery.Kind.REKEYED_EVENTS)
        || selectsAllRecords()
        || isFirstStoredKey(input.schema(), record, eraser);
  }

  /** Returns whether a rekey searches some keys for the records that its aliases repeat. */
  boolean selectsAllRecords() {
    return query.kind() == ScanQuery.Kind.REKEYED_EVENTS && !query.keys().isEmpty();
  }

  /**
   * Returns the entities whose rekey must skip the record, since their field has a surrogate or an
   * earlier key yields the event.
   */
  List<Integer> listSkippingEntityIds(FieldValues record, int streamId) {
    StreamSchema stream = Objects.requireNonNull(findInput(streamId)).schema();
    return listRekeyedEntityIds(
        stream,
        key ->
            hasSurrogate(stream, key.fieldIndex(), record)
                || !isFirstStoredKey(stream, record, selectRekeyEraser(key)));
  }

  /** Returns the entities whose rekey may get the record's event from another key too. */
  List<Integer> listSearchingEntityIds(FieldValues record, int streamId) {
    StreamSchema stream = Objects.requireNonNull(findInput(streamId)).schema();
    return listRekeyedEntityIds(
        stream,
        key ->
            key.nextErasureId() != 0
                && stream.keys().stream()
                    .takeWhile(earlier -> earlier.entityId() != key.entityId())
                    .anyMatch(
                        earlier -> selectRekeyEraser(key).mayEraseCopy(stream, earlier, record)));
  }

  private static List<Integer> listRekeyedEntityIds(
      StreamSchema stream, Predicate<StreamSchema.KeyBinding> filter) {
    return stream.keys().stream()
        .filter(key -> key.isRekeying() && filter.test(key))
        .map(StreamSchema.KeyBinding::entityId)
        .toList();
  }

  /**
   * Returns the erasures that can have removed a record which the rekey by {@code key} needs. They
   * are the same in all of its scans: leaders store the records that a later erasure covers, and
   * only a restore can continue a rekey after a later batch.
   */
  private RecordEraser selectRekeyEraser(StreamSchema.KeyBinding key) {
    Catalog catalog = eraser.catalog();
    return key.nextErasureId() == 0
        ? eraser
        : new RecordEraser(
            catalog,
            Math.max(key.nextErasureId() - 1, RecordEraser.forRequestedBatch(catalog).maxId()));
  }

  /**
   * An event has no record under a value that is no valid key, or that an erasure has replaced. For
   * an erased key's later events that is uncertain, so two keys can yield the event.
   */
  private boolean isFirstStoredKey(
      StreamSchema stream, FieldValues record, RecordEraser keyEraser) {
    for (StreamSchema.KeyBinding key : stream.keys()) {
      if (key.entityId() == query.entityId()) {
        return true;
      }
      if (KeyFields.hasKey(record, stream, key)
          && !hasSurrogate(stream, key.fieldIndex(), record)
          && !keyEraser.mayEraseCopy(stream, key, record)) {
        return false;
      }
    }
    return false;
  }

  private boolean hasSurrogate(StreamSchema stream, int fieldIndex, FieldValues record) {
    Erasures erasures = eraser.catalog().getErasures();
    return !erasures.entries().isEmpty()
        && erasures.isSurrogate(
            ScalarValues.getField(record, fieldIndex, stream.fields().get(fieldIndex).type()));
  }

  /** Throws {@link MalformedDataException} if a rekey would make the query's rows wrong. */
  private static long computeRekeyedTime(ScanQuery query, Catalog catalog) {
    StreamSchema stream = catalog.findStream(query.events().streamId());
    StreamSchema.KeyBinding key = stream == null ? null : stream.findKey(query.entityId());
    if (key == null || query.kind() != ScanQuery.Kind.ARRIVAL_CONTEXTS) {
      return 0;
    }
    List<Long> times =
        query.viewIds().stream()
            .map(id -> Objects.requireNonNull(catalog.findView(id)).definition())
            .map(view -> Math.max(key.rekeyedTime(), catalog.computeRekeyedTime(view)))
            .distinct()
            .toList();
    if (times.size() > 1) {
      throw new MalformedDataException(
          "only some of the selected views of entity '%s' read a stream that gained this key later, so they order events differently; select them in separate commands, or pass --order event_time"
              .formatted(key.entity()));
    }
    return times.isEmpty() ? 0 : times.getFirst();
  }

  /** Groups and request fields come from the selected event. */
  private boolean needsAllFields(Catalog catalog) {
    return query.viewIds().isEmpty()
        || query.viewIds().stream()
            .map(id -> Objects.requireNonNull(catalog.findView(id)).definition())
            .anyMatch(EventArguments::needsArguments);
  }
}
