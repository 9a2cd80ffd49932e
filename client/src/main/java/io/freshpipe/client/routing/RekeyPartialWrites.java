package io.freshpipe.client.routing;

import static io.freshpipe.protocol.record.RecordTimes.RESEND_WINDOW_MILLIS;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.routing.RekeyConflicts.Attempt;
import io.freshpipe.client.routing.RekeyConflicts.Identity;
import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final RekeyConflicts conflicts;
  private final Map<Location, Map<Identity, List<Event>>> searches = new LinkedHashMap<>();
  private final Set<Long> retryOffsets = new HashSet<>();

  private record Location(int entityId, int partition) {}

  RekeyPartialWrites(RekeyConflicts conflicts) {
    this.conflicts = conflicts;
  }

  /** Adds a search of {@code events} under the key for which {@code encoder} encodes them. */
  void addSearches(
      List<Event> events, BiFunction<RecordCursor, RecordOrigin, @Nullable EncodedEvent> encoder) {
    for (Event event : events) {
      EncodedEvent encoded = encoder.apply(event.openSource(), event.origin());
      if (encoded != null) {
        EncodedEvent.KeyRecord target = encoded.getRecords().get(0);
        RecordCursor record = RecordCursor.openRecord(target.bytes());
        searches
            .computeIfAbsent(
                new Location(record.getEntityId(), target.partition()), unused -> new HashMap<>())
            .computeIfAbsent(new Identity(record), unused -> new ArrayList<>())
            .add(event);
      }
    }
  }

  /** Passes the offsets of the events that are retries to {@code callback}. */
  void findRetries(Consumer<Set<Long>> callback) {
    runNextSearch(searches.keySet().iterator(), callback);
  }

  private void runNextSearch(Iterator<Location> remaining, Consumer<Set<Long>> callback) {
    if (!remaining.hasNext()) {
      callback.accept(retryOffsets);
      return;
    }
    Location location = remaining.next();
    Map<Identity, List<Event>> eventsByIdentity = Objects.requireNonNull(searches.get(location));
    conflicts.findAttempts(
        location.partition(),
        location.entityId(),
        eventsByIdentity.keySet(),
        eventsByIdentity.values().stream().flatMap(List::stream).toList(),
        attemptsByIdentity -> {
          eventsByIdentity.forEach(
              (identity, events) ->
                  addRetries(
                      events,
                      location.entityId(),
                      Objects.requireNonNull(attemptsByIdentity.get(identity))));
          runNextSearch(remaining, callback);
        });
  }

  /**
   * A retry that changed the added key's value is an alias under the other key, but yields an
   * event.
   */
  private void addRetries(List<Event> events, int otherEntityId, List<Attempt> attempts) {
    Map<Long, RecordKind> kinds = RekeyConflicts.computeKinds(attempts);
    for (Attempt other : attempts) {
      RecordKind kind = kinds.getOrDefault(other.offset(), other.origin().kind());
      if (other.isCopied() && !kind.isAlias() && !other.origin().isBackfill()) {
        events.stream()
            .filter(event -> isRetry(event, otherEntityId, other))
            .forEach(event -> retryOffsets.add(event.row().offset()));
      }
    }
  }

  /** The order is total, so that exactly one of two attempts is copied as an event. */
  private boolean isRetry(Event event, int otherEntityId, Attempt other) {
    RecordCursor record = event.openSource();
    long delayMillis = event.origin().logAppendTime() - other.origin().logAppendTime();
    return (delayMillis == 0 ? otherEntityId < record.getEntityId() : delayMillis > 0)
        && delayMillis <= RESEND_WINDOW_MILLIS
        && !RecordTimes.areCopyTimes(record.getTimeMillis(), other.eventTime())
        && Objects.equals(conflicts.readValue(record), other.value());
  }
}
