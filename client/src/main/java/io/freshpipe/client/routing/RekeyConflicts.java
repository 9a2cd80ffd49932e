package io.freshpipe.client.routing;

import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanQuery;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the resends that have another value for the added key than their event. The first key has
 * only an alias of such a resend, but it is the first event with its id under that value.
 */
record RekeyConflicts(RekeyCopy copy, RekeyRange range, StreamSchema stream) {
  private record Identity(String key, String eventId, long secondStartTime) {
    Identity(RecordCursor record) {
      this(
          record.decodeKey(),
          record.decodeEventId(),
          RecordTimes.computeMinCopyTime(record.getTimeMillis()));
    }
  }

  /** Passes the offsets of those {@code events} to {@code callback}. Their keys have one entity. */
  void findChangedValues(List<Event> events, Consumer<Set<Long>> callback) {
    List<Event> aliases =
        events.stream().filter(event -> event.origin().kind().isConflict()).toList();
    if (aliases.isEmpty()) {
      callback.accept(Set.of());
      return;
    }
    Map<Identity, List<Event>> aliasesByIdentity =
        aliases.stream().collect(Collectors.groupingBy(alias -> new Identity(alias.openSource())));
    Set<Long> changedOffsets = new HashSet<>();
    Set<Long> unchangedOffsets = new HashSet<>();
    copy.scanRecords(
        range.partition(),
        createQuery(aliases.get(0).openSource().getEntityId(), aliasesByIdentity.keySet()),
        stored -> {
          for (Event alias : aliasesByIdentity.getOrDefault(new Identity(stored), List.of())) {
            RecordCursor resend = alias.openSource();
            if (RecordTimes.areCopyTimes(stored.getTimeMillis(), resend.getTimeMillis())) {
              (Objects.equals(readValue(stored), readValue(resend))
                      ? unchangedOffsets
                      : changedOffsets)
                  .add(alias.row().offset());
            }
          }
        },
        () -> {
          changedOffsets.removeAll(unchangedOffsets);
          callback.accept(changedOffsets);
        });
  }

  private ScanQuery createQuery(int entityId, Set<Identity> identities) {
    LongSummaryStatistics times =
        identities.stream().mapToLong(Identity::secondStartTime).summaryStatistics();
    long[] hashes =
        identities.stream()
            .mapToLong(
                identity ->
                    EventSelection.hashEvent(
                        identity.eventId().getBytes(StandardCharsets.UTF_8),
                        identity.secondStartTime()))
            .sorted()
            .toArray();
    return new ScanQuery(
        ScanQuery.Kind.EVENTS,
        entityId,
        List.of(),
        new EventSelection(
                range.streamId(),
                times.getMin(),
                RecordTimes.computeMaxCopyTime(times.getMax()) + 1)
            .withEventHashes(hashes),
        identities.stream().map(Identity::key).distinct().map(ScanQuery.Key::new).toList());
  }

  private @Nullable Object readValue(RecordCursor record) {
    int index = Objects.requireNonNull(stream.findKey(range.entityId())).fieldIndex();
    return ScalarValues.getField(record, index, stream.fields().get(index).type());
  }
}
