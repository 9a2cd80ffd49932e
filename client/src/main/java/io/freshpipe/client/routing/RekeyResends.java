package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.routing.RekeyConflicts.Identity;
import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RecordFilter;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the events that the added key already has as a resend with another event time, which their
 * copy would not match. That needs an earlier time at which producers wrote the key: before a
 * restore, or before the upgrade of a rekey in progress. The resend has left an alias under the
 * first key, so the added key is searched for the aliases' times.
 */
final class RekeyResends {
  private final RekeyCopy copy;
  private final RekeyRange range;
  private final List<Event> events;
  private final Consumer<Set<Long>> callback;
  private final Map<Identity, Set<Long>> aliasTimes = new HashMap<>();
  private final Set<Long> resentOffsets = new HashSet<>();

  private RekeyResends(
      RekeyCopy copy, RekeyRange range, List<Event> events, Consumer<Set<Long>> callback) {
    this.copy = copy;
    this.range = range;
    this.events = events;
    this.callback = callback;
  }

  /** Passes the offsets of those {@code events} to {@code callback}. Their keys have one entity. */
  static void findResentEvents(
      RekeyCopy copy,
      RekeyRange range,
      long keyAddedTime,
      List<Event> events,
      Consumer<Set<Long>> callback) {
    if (events.isEmpty()) {
      callback.accept(Set.of());
    } else {
      new RekeyResends(copy, range, events, callback).scanAliases(keyAddedTime);
    }
  }

  /**
   * Reads the aliases in the events' resend windows, and those from when producers wrote the key.
   */
  private void scanAliases(long keyAddedTime) {
    events.forEach(event -> aliasTimes.put(new Identity(event.openSource()), new HashSet<>()));
    RecordFilter filter = RecordFilter.selectEventIds(events.stream().map(Event::openSource));
    long maxTime =
        events.stream().mapToLong(event -> event.origin().logAppendTime()).max().orElseThrow()
            + RekeyConflicts.SEARCH_RADIUS_MILLIS;
    long minLaterTime = Math.max(maxTime + 1, keyAddedTime - RekeyConflicts.SEARCH_RADIUS_MILLIS);
    scanAliases(
        filter.withLogAppendTimes(Long.MIN_VALUE, maxTime),
        ScanQuery.LATEST_OFFSET,
        () ->
            scanAliases(
                filter.withLogAppendTimes(minLaterTime, Long.MAX_VALUE),
                range.historyEndOffset(),
                () -> searchNextEvent(events.iterator())));
  }

  private void scanAliases(RecordFilter filter, long maxOffset, Runnable onEnd) {
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.ALIASES,
            events.get(0).openSource().getEntityId(),
            List.of(),
            new EventSelection(range.streamId(), Long.MIN_VALUE, Long.MAX_VALUE),
            events.stream()
                .map(event -> event.openSource().decodeKey())
                .distinct()
                .map(ScanQuery.Key::new)
                .toList(),
            events.stream().mapToLong(event -> event.row().offset()).min().orElseThrow(),
            maxOffset,
            0);
    copy.scanRecords(
        range.partition(),
        query.withFilter(filter),
        alias -> {
          Set<Long> times = aliasTimes.get(new Identity(alias));
          if (times != null) {
            times.add(alias.getTimeMillis());
          }
        },
        onEnd);
  }

  private void searchNextEvent(Iterator<Event> remaining) {
    while (remaining.hasNext()) {
      Event event = remaining.next();
      Set<Long> times = Objects.requireNonNull(aliasTimes.get(new Identity(event.openSource())));
      if (!times.isEmpty()) {
        searchForResend(event, times, () -> searchNextEvent(remaining));
        return;
      }
    }
    callback.accept(resentOffsets);
  }

  private void searchForResend(Event event, Set<Long> times, Runnable onSearched) {
    EncodedEvent.KeyRecord target = event.copy().getRecords().get(0);
    Identity identity = new Identity(RecordCursor.openRecord(target.bytes()));
    Set<Long> storedTimes = new HashSet<>();
    copy.scanRecords(
        target.partition(),
        createQuery(ScanQuery.Kind.EVENTS, range.entityId(), identity, times),
        stored -> {
          if (times.contains(stored.getTimeMillis()) && identity.equals(new Identity(stored))) {
            storedTimes.add(stored.getTimeMillis());
          }
        },
        () -> excludeOtherEvents(event, storedTimes, onSearched));
  }

  /** An alias can repeat another event with the id, whose copy is no resend of {@code event}. */
  private void excludeOtherEvents(Event event, Set<Long> storedTimes, Runnable onSearched) {
    if (storedTimes.isEmpty()) {
      onSearched.run();
      return;
    }
    RecordCursor source = event.openSource();
    Identity identity = new Identity(source);
    copy.scanRows(
        range.partition(),
        createQuery(ScanQuery.Kind.REKEYED_EVENTS, source.getEntityId(), identity, storedTimes),
        (rows, next) -> {
          for (ScanRow row : rows) {
            RecordCursor other = RecordCursor.openRecord(row.record());
            boolean isAlias = RecordOrigin.readFrom(RekeyCopy.openSuffix(row)).kind().isAlias();
            if (identity.equals(new Identity(other))
                && (!isAlias || row.offset() <= event.row().offset())) {
              storedTimes.removeIf(time -> RecordTimes.areCopyTimes(time, other.getTimeMillis()));
            }
          }
          next.run();
        },
        () -> {
          if (!storedTimes.isEmpty()) {
            resentOffsets.add(event.row().offset());
          }
          onSearched.run();
        });
  }

  /** Selects the records of {@code identity} in the seconds of {@code times}. */
  private ScanQuery createQuery(
      ScanQuery.Kind kind, int entityId, Identity identity, Set<Long> times) {
    byte[] eventId = identity.eventId().getBytes(StandardCharsets.UTF_8);
    EventSelection selection =
        new EventSelection(
                range.streamId(),
                RecordTimes.computeMinCopyTime(Collections.min(times)),
                RecordTimes.computeMaxCopyTime(Collections.max(times)) + 1)
            .withEventHashes(
                times.stream()
                    .mapToLong(time -> EventSelection.hashEvent(eventId, time))
                    .sorted()
                    .toArray());
    return new ScanQuery(
        kind, entityId, List.of(), selection, List.of(new ScanQuery.Key(identity.key())));
  }
}
