package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.client.routing.RekeyCopy.WriteKind;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Copies the events that a producer may have resent with another event time: those with an alias,
 * and those from about the time of the {@code apply}. The added key may have only that resend,
 * which a backfill write of the event would not match.
 *
 * <p>An earlier resend has left an alias under the first key, so the added key is searched for its
 * time. Any other resend is close enough in time to match a live write of the event. All of the
 * event's other times then become aliases under the added key.
 */
final class RekeyResends {
  /** The search for aliases and the live write after it each get this part of the resend window. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  private final RekeyCopy copy;
  private final LongSupplier clusterClockMillis;
  private final Scheduler scheduler;
  private final RekeyRange range;
  private final long addedTime;

  private record Identity(String key, String eventId) {
    Identity(RecordCursor record) {
      this(record.decodeKey(), record.decodeEventId());
    }
  }

  RekeyResends(
      RekeyCopy copy,
      LongSupplier clusterClockMillis,
      Scheduler scheduler,
      RekeyRange range,
      long addedTime) {
    this.copy = copy;
    this.clusterClockMillis = clusterClockMillis;
    this.scheduler = scheduler;
    this.range = range;
    this.addedTime = addedTime;
  }

  boolean mayHaveResend(Event event) {
    return isWindowOpen(event, addedTime);
  }

  /** Stores {@code events}, whose first keys have one entity, and then runs {@code onCopied}. */
  void copyEvents(List<Event> events, Runnable onCopied) {
    if (events.isEmpty()) {
      onCopied.run();
    } else {
      new Attempt(events, onCopied).scanAliases();
    }
  }

  private static boolean isWindowOpen(Event event, long timeMillis) {
    return event.row().time() + RecordTimes.RESEND_WINDOW_MILLIS >= timeMillis;
  }

  private static RecordCursor openSource(Event event) {
    return RecordCursor.openRecord(event.row().record());
  }

  private final class Attempt {
    private final List<Event> events;
    private final Runnable onCopied;
    private final long startNanos = scheduler.getNow();
    private final long startMillis = clusterClockMillis.getAsLong();
    private final Map<Identity, Set<Long>> aliasTimes = new HashMap<>();
    private final List<Event> aliases = new ArrayList<>();
    private final List<Event> liveEvents = new ArrayList<>();
    private final List<Event> backfillEvents = new ArrayList<>();

    Attempt(List<Event> events, Runnable onCopied) {
      this.events = events;
      this.onCopied = onCopied;
    }

    void scanAliases() {
      events.forEach(event -> aliasTimes.put(new Identity(openSource(event)), new HashSet<>()));
      ScanQuery query =
          new ScanQuery(
              ScanQuery.Kind.ALIASES,
              openSource(events.get(0)).getEntityId(),
              List.of(),
              new EventSelection(range.streamId(), Long.MIN_VALUE, Long.MAX_VALUE),
              events.stream()
                  .map(event -> openSource(event).decodeKey())
                  .distinct()
                  .map(ScanQuery.Key::new)
                  .toList(),
              events.stream().mapToLong(event -> event.row().offset()).min().orElseThrow(),
              ScanQuery.LATEST_OFFSET,
              0);
      scanRecords(
          range.partition(),
          query,
          row -> {
            RecordCursor alias = RecordCursor.openRecord(row.record());
            Set<Long> times = aliasTimes.get(new Identity(alias));
            if (times != null) {
              times.add(alias.getTimeMillis());
              Optional.ofNullable(copy.createEvent(row)).ifPresent(aliases::add);
            }
          },
          () -> classifyEvents(events.iterator()));
    }

    private void classifyEvents(Iterator<Event> remaining) {
      while (remaining.hasNext()) {
        Event event = remaining.next();
        Set<Long> times = Objects.requireNonNull(aliasTimes.get(new Identity(openSource(event))));
        if (!times.isEmpty()) {
          aliases.add(event);
          searchForResend(event, times, () -> classifyEvents(remaining));
          return;
        }
        (isWindowOpen(event, startMillis) ? liveEvents : backfillEvents).add(event);
      }
      if (scheduler.getNow() - startNanos > STEP_TIMEOUT.toNanos()
          && liveEvents.stream().anyMatch(event -> isWindowOpen(event, startMillis))) {
        copyEvents(events, onCopied);
        return;
      }
      Runnable writeAliases =
          () -> copy.writeEvents(aliases, WriteKind.ALIAS, WriteOptions.DEFAULT, onCopied);
      copy.writeEvents(
          liveEvents,
          WriteKind.LIVE,
          WriteOptions.DEFAULT.withTimeout(STEP_TIMEOUT),
          () ->
              copy.writeEvents(
                  backfillEvents, WriteKind.BACKFILL, WriteOptions.DEFAULT, writeAliases));
    }

    /**
     * Adds {@code event} to the live events, unless the added key has it at one of {@code times}.
     */
    private void searchForResend(Event event, Set<Long> times, Runnable onSearched) {
      EncodedEvent.KeyRecord target = event.copy().getRecords().get(0);
      Identity identity = new Identity(RecordCursor.openRecord(target.bytes()));
      byte[] eventId = identity.eventId().getBytes(StandardCharsets.UTF_8);
      EventSelection selection =
          new EventSelection(range.streamId(), Collections.min(times), Collections.max(times) + 1)
              .withEventHashes(
                  times.stream()
                      .mapToLong(time -> EventSelection.hashEvent(eventId, time))
                      .sorted()
                      .toArray());
      List<RecordCursor> stored = new ArrayList<>();
      scanRecords(
          target.partition(),
          new ScanQuery(
              ScanQuery.Kind.EVENTS,
              range.entityId(),
              List.of(),
              selection,
              List.of(new ScanQuery.Key(identity.key()))),
          row -> stored.add(RecordCursor.openRecord(row.record())),
          () -> {
            if (stored.stream()
                .noneMatch(
                    record ->
                        times.contains(record.getTimeMillis())
                            && identity.equals(new Identity(record)))) {
              liveEvents.add(event);
            }
            onSearched.run();
          });
    }

    private void scanRecords(
        int partition, ScanQuery query, Consumer<ScanRow> action, Runnable onEnd) {
      copy.scanRows(
          partition,
          query,
          (rows, next) -> {
            rows.forEach(action);
            next.run();
          },
          onEnd);
    }
  }
}
