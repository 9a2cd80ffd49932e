package io.freshpipe.client.routing;

import static io.freshpipe.protocol.record.RecordTimes.RESEND_WINDOW_MILLIS;

import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Repeats duplicate detection for the records of one first key and id, with each value of the added
 * key apart. A resend that changed that value is an alias under its first key, but it is the first
 * event with its id under the value, and starts a resend window there.
 */
record RekeyConflicts(RekeyCopy copy, RekeyRange range, StreamSchema stream) {
  private record Identity(String key, String eventId) {
    Identity(RecordCursor record) {
      this(record.decodeKey(), record.decodeEventId());
    }
  }

  /** A record under the first key. {@code value} is that of the added key's field. */
  private record Attempt(long offset, long eventTime, RecordOrigin origin, @Nullable Object value) {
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
    Map<Identity, List<Attempt>> attemptsByIdentity = new HashMap<>();
    events.forEach(
        event -> attemptsByIdentity.put(new Identity(event.openSource()), new ArrayList<>()));
    copy.scanRows(
        range.partition(),
        copy.createSearchQuery(
            events.get(0).openSource().getEntityId(),
            attemptsByIdentity.keySet().stream().map(Identity::key).collect(Collectors.toSet()),
            events),
        (rows, next) -> {
          for (ScanRow row : rows) {
            RecordCursor record = RecordCursor.openRecord(row.record());
            List<Attempt> attempts = attemptsByIdentity.get(new Identity(record));
            if (attempts != null) {
              RecordOrigin origin = RecordOrigin.readFrom(RekeyCopy.openSuffix(row));
              attempts.add(
                  new Attempt(row.offset(), record.getTimeMillis(), origin, readValue(record)));
            }
          }
          next.run();
        },
        () -> {
          Map<Long, RecordKind> kinds = new HashMap<>();
          attemptsByIdentity.values().forEach(attempts -> addKinds(attempts, kinds));
          callback.accept(kinds);
        });
  }

  private static void addKinds(List<Attempt> attempts, Map<Long, RecordKind> kinds) {
    attempts.sort(Comparator.comparingLong(Attempt::offset));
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
                // The verdict must not depend on the other events of the page.
                .filter(
                    each ->
                        Math.abs(each.eventTime() - attempt.eventTime())
                            < RekeyCopy.SEARCH_RADIUS_MILLIS)
                .anyMatch(attempt::isInWindowOf);
    if (earlier.stream().anyMatch(each -> attempt.hasTimeOf(each) && attempt.hasValueOf(each))) {
      return hasWindowStart ? RecordKind.selectAliasKind(kind.isConflict(), false) : kind;
    }
    return kind.isConflict() && (hasWindowStart || earlier.stream().anyMatch(attempt::hasTimeOf))
        ? RecordKind.EVENT
        : kind;
  }

  private @Nullable Object readValue(RecordCursor record) {
    int index = Objects.requireNonNull(stream.findKey(range.entityId())).fieldIndex();
    return ScalarValues.getField(record, index, stream.fields().get(index).type());
  }
}
