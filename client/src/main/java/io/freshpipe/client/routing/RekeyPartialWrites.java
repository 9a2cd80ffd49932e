package io.freshpipe.client.routing;

import static io.freshpipe.protocol.record.RecordTimes.RESEND_WINDOW_MILLIS;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events of which another key yields an earlier attempt with another event time. Two keys
 * yield an event if the first has an erasure, and after a partial write each can have stored
 * another attempt. The added key's leader would take those for two events.
 */
final class RekeyPartialWrites {
  private final RekeyCopy copy;
  private final Map<Location, Search> searches = new LinkedHashMap<>();
  private final Set<Long> retryOffsets = new HashSet<>();

  private record Location(int entityId, int partition) {}

  private record Search(Set<String> keys, Map<String, List<Event>> eventsById) {}

  RekeyPartialWrites(RekeyCopy copy) {
    this.copy = copy;
  }

  /** Adds a search of {@code events} under the key for which {@code encoder} encodes them. */
  void addSearches(
      List<Event> events, BiFunction<RecordCursor, RecordOrigin, @Nullable EncodedEvent> encoder) {
    for (Event event : events) {
      EncodedEvent encoded = encoder.apply(event.openSource(), event.origin());
      if (encoded != null) {
        EncodedEvent.KeyRecord target = encoded.getRecords().get(0);
        RecordCursor record = RecordCursor.openRecord(target.bytes());
        Search search =
            searches.computeIfAbsent(
                new Location(record.getEntityId(), target.partition()),
                unused -> new Search(new HashSet<>(), new HashMap<>()));
        search.keys().add(record.decodeKey());
        search
            .eventsById()
            .computeIfAbsent(record.decodeEventId(), unused -> new ArrayList<>())
            .add(event);
      }
    }
  }

  /** Passes the offsets of the events that are retries to {@code callback}. */
  void findRetries(Consumer<Set<Long>> callback) {
    runNextSearch(searches.entrySet().iterator(), callback);
  }

  private void runNextSearch(
      Iterator<Map.Entry<Location, Search>> remaining, Consumer<Set<Long>> callback) {
    if (!remaining.hasNext()) {
      callback.accept(retryOffsets);
      return;
    }
    Map.Entry<Location, Search> entry = remaining.next();
    Search search = entry.getValue();
    copy.scanRows(
        entry.getKey().partition(),
        copy.createSearchQuery(
            entry.getKey().entityId(),
            search.keys(),
            search.eventsById().values().stream().flatMap(List::stream).toList()),
        (rows, next) -> {
          rows.forEach(row -> compareRow(row, search));
          next.run();
        },
        () -> runNextSearch(remaining, callback));
  }

  private void compareRow(ScanRow row, Search search) {
    List<Event> events =
        search.eventsById().get(RecordCursor.openRecord(row.record()).decodeEventId());
    Event other = events == null ? null : copy.createEvent(row);
    if (events != null && other != null && other.isLiveEvent()) {
      events.stream()
          .filter(event -> isRetry(event, other))
          .forEach(event -> retryOffsets.add(event.row().offset()));
    }
  }

  /** The order is total, so that exactly one of two attempts is copied as an event. */
  private static boolean isRetry(Event event, Event other) {
    RecordCursor record = event.openSource();
    RecordCursor otherRecord = other.openSource();
    long delayMillis = event.origin().logAppendTime() - other.origin().logAppendTime();
    return (delayMillis == 0 ? otherRecord.getEntityId() < record.getEntityId() : delayMillis > 0)
        && delayMillis <= RESEND_WINDOW_MILLIS
        && !RecordTimes.areCopyTimes(record.getTimeMillis(), otherRecord.getTimeMillis())
        && decodeAddedKey(event).equals(decodeAddedKey(other));
  }

  private static String decodeAddedKey(Event event) {
    return RecordCursor.openRecord(event.copy().getRecords().get(0).bytes()).decodeKey();
  }
}
