package io.freshpipe.client.routing;

import static io.freshpipe.protocol.record.RecordTimes.RESEND_WINDOW_MILLIS;

import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RecordFilter;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats duplicate detection for the records of one first key and id, with each value of the added
 * key apart. A resend that changed that value is an alias under its first key, but it is the first
 * event with its id under the value, and starts a resend window there.
 */
record RekeyConflicts(RekeyCopy copy, RekeyRange range, StreamSchema stream) {
  /** A record depends on the start of its resend window, which depends on the start of another. */
  static final long SEARCH_RADIUS_MILLIS = 2 * RESEND_WINDOW_MILLIS;

  record Identity(String key, String eventId) {
    Identity(RecordCursor record) {
      this(record.decodeKey(), record.decodeEventId());
    }
  }

  /**
   * A record under an earlier key.
   *
   * @param value that of the added key's field
   * @param isCopied whether the rekey copies the record from this key
   */
  record Attempt(
      long offset, long eventTime, RecordOrigin origin, @Nullable Object value, boolean isCopied) {
    boolean hasValueOf(Attempt other) {
      return Objects.equals(value, other.value);
    }

    boolean hasTimeOf(Attempt other) {
      return RecordTimes.areCopyTimes(eventTime, other.eventTime);
    }

    boolean isInWindowOf(Attempt start) {
      // A leader rounds the start of a window up to a second.
      long roundingMillis = origin.kind().isAlias() ? 1000 : 0;
      return !start.origin.isBackfill()
          && origin.logAppendTime() - start.origin.logAppendTime()
              <= RESEND_WINDOW_MILLIS + roundingMillis;
    }
  }

  /**
   * Passes the kinds that {@code events} have under the added key to {@code callback}, by offset.
   * It may omit an unchanged kind. The keys of {@code events} have one entity.
   */
  void findKinds(List<Event> events, Consumer<Map<Long, RecordKind>> callback) {
    if (events.isEmpty()) {
      callback.accept(Map.of());
      return;
    }
    findAttempts(
        range.partition(),
        events.get(0).openSource().getEntityId(),
        events.stream().map(event -> new Identity(event.openSource())).toList(),
        events,
        attemptsByIdentity -> {
          Map<Long, RecordKind> kinds = new HashMap<>();
          attemptsByIdentity.values().forEach(attempts -> kinds.putAll(computeKinds(attempts)));
          callback.accept(kinds);
        });
  }

  /**
   * Finds the records of {@code identities} that {@code events} can depend on: those that arrived
   * shortly before them, with any event time, and earlier ones with a close event time.
   */
  void findAttempts(
      int partition,
      int entityId,
      Collection<Identity> identities,
      List<Event> events,
      Consumer<Map<Identity, List<Attempt>>> callback) {
    Map<Identity, List<Attempt>> attemptsByIdentity = new HashMap<>();
    identities.forEach(identity -> attemptsByIdentity.put(identity, new ArrayList<>()));
    BiConsumer<List<ScanRow>, Runnable> handler =
        (rows, next) -> {
          rows.forEach(row -> addAttempt(row, attemptsByIdentity));
          next.run();
        };
    List<ScanQuery.Key> keys =
        identities.stream().map(Identity::key).distinct().map(ScanQuery.Key::new).toList();
    RecordFilter filter = RecordFilter.selectEventIds(events.stream().map(Event::openSource));
    LongSummaryStatistics eventTimes =
        events.stream().mapToLong(event -> event.openSource().getTimeMillis()).summaryStatistics();
    LongSummaryStatistics logAppendTimes =
        events.stream().mapToLong(event -> event.origin().logAppendTime()).summaryStatistics();
    long minLogAppendTime = logAppendTimes.getMin() - SEARCH_RADIUS_MILLIS;
    ScanQuery recentQuery =
        createQuery(entityId, keys, Long.MIN_VALUE, Long.MAX_VALUE)
            .withFilter(filter.withLogAppendTimes(minLogAppendTime, logAppendTimes.getMax()));
    ScanQuery earlierQuery =
        createQuery(
                entityId,
                keys,
                eventTimes.getMin() - SEARCH_RADIUS_MILLIS,
                eventTimes.getMax() + SEARCH_RADIUS_MILLIS)
            .withFilter(filter.withLogAppendTimes(Long.MIN_VALUE, minLogAppendTime - 1));
    copy.scanRows(
        partition,
        recentQuery,
        handler,
        () ->
            copy.scanRows(
                partition, earlierQuery, handler, () -> callback.accept(attemptsByIdentity)));
  }

  private ScanQuery createQuery(
      int entityId, List<ScanQuery.Key> keys, long startTime, long endTime) {
    return new ScanQuery(
        ScanQuery.Kind.REKEYED_EVENTS,
        entityId,
        List.of(),
        new EventSelection(range.streamId(), startTime, endTime),
        keys);
  }

  private void addAttempt(ScanRow row, Map<Identity, List<Attempt>> attemptsByIdentity) {
    RecordCursor record = RecordCursor.openRecord(row.record());
    List<Attempt> attempts = attemptsByIdentity.get(new Identity(record));
    if (attempts != null) {
      RecordOrigin origin = RecordOrigin.readFrom(RekeyCopy.openSuffix(row));
      attempts.add(
          new Attempt(
              row.offset(),
              record.getTimeMillis(),
              origin,
              readValue(record),
              copy.createEvent(row) != null));
    }
  }

  /** Returns the changed kinds of one identity's records, by offset. */
  static Map<Long, RecordKind> computeKinds(List<Attempt> records) {

    List<Attempt> attempts =
        records.stream().sorted(Comparator.comparingLong(Attempt::offset)).toList();
    Map<Long, RecordKind> kinds = new HashMap<>();
    Map<@Nullable Object, Attempt> windowStartsByValue = new HashMap<>();
    for (int index = 0; index < attempts.size(); index++) {
      Attempt attempt = attempts.get(index);
      RecordKind kind = attempt.origin().kind();
      Attempt start = windowStartsByValue.get(attempt.value());
      if (attempt.origin().isBackfill()) {
        continue;
      }
      if (start != null && attempt.isInWindowOf(start)) {
        // The first key has applied every window but those that start with one of its retries.
        if (start.origin().kind().matchesOnlyItsTime() && kinds.containsKey(start.offset())) {
          if (!kind.matchesOnlyItsTime()) {
            kinds.put(attempt.offset(), RecordKind.CONFLICT_ALIAS);
          }
          continue;
        }
        if (kind.isAlias()) {
          continue;
        }
      }
      windowStartsByValue.put(attempt.value(), attempt);
      RecordKind firstKind = selectFirstKind(attempt, attempts.subList(0, index));
      if (firstKind != kind) {
        kinds.put(attempt.offset(), firstKind);
      }
    }
    return kinds;
  }

  /**
   * Returns the kind of a record that is in no resend window of its value. An alias keeps its kind
   * unless {@code earlier} has the record that made it one, which may have expired.
   */
  private static RecordKind selectFirstKind(Attempt attempt, List<Attempt> earlier) {
    RecordKind kind = attempt.origin().kind();
    boolean hasWindowStart =
        kind.matchesOnlyItsTime()
            && earlier.stream()
                .filter(each -> !each.origin().kind().matchesOnlyItsTime())
                .anyMatch(attempt::isInWindowOf);
    if (earlier.stream().anyMatch(each -> attempt.hasTimeOf(each) && attempt.hasValueOf(each))) {
      return hasWindowStart ? RecordKind.selectAliasKind(kind.isConflict(), false) : kind;
    }
    return kind.isConflict() && (hasWindowStart || earlier.stream().anyMatch(attempt::hasTimeOf))
        ? RecordKind.EVENT
        : kind;
  }

  @Nullable Object readValue(RecordCursor record) {
    int index = Objects.requireNonNull(stream.findKey(range.entityId())).fieldIndex();
    return ScalarValues.getField(record, index, stream.fields().get(index).type());
  }
}
