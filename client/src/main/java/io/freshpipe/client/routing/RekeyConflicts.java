package io.freshpipe.client.routing;

import static io.freshpipe.protocol.record.RecordTimes.RESEND_WINDOW_MILLIS;

import io.freshpipe.client.routing.RekeyCopy.Event;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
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

    static Identity ignoreTime(RecordCursor record) {
      return new Identity(record.decodeKey(), record.decodeEventId(), 0);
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
          List<Event> retries =
              aliases.stream()
                  .filter(
                      alias ->
                          alias.origin().kind().matchesOnlyItsTime()
                              && !changedOffsets.contains(alias.row().offset())
                              && !unchangedOffsets.contains(alias.row().offset()))
                  .toList();
          compareRetries(
              retries,
              changedOffsets,
              unchangedOffsets,
              () -> {
                changedOffsets.removeAll(unchangedOffsets);
                callback.accept(changedOffsets);
              });
        });
  }

  /**
   * Compares resends that have a new time with the records of their id in their resend window. It
   * finds those whose event times are within a window too.
   */
  private void compareRetries(
      List<Event> retries, Set<Long> changedOffsets, Set<Long> unchangedOffsets, Runnable onEnd) {
    if (retries.isEmpty()) {
      onEnd.run();
      return;
    }
    Map<Identity, List<Event>> retriesById =
        retries.stream()
            .collect(Collectors.groupingBy(retry -> Identity.ignoreTime(retry.openSource())));
    LongSummaryStatistics times =
        retries.stream().mapToLong(retry -> retry.openSource().getTimeMillis()).summaryStatistics();
    copy.scanRows(
        range.partition(),
        new ScanQuery(
            ScanQuery.Kind.REKEYED_EVENTS,
            retries.get(0).openSource().getEntityId(),
            List.of(),
            new EventSelection(
                range.streamId(),
                times.getMin() - RESEND_WINDOW_MILLIS,
                times.getMax() + RESEND_WINDOW_MILLIS),
            retriesById.keySet().stream()
                .map(Identity::key)
                .distinct()
                .map(ScanQuery.Key::new)
                .toList(),
            0,
            range.maxOffset(),
            0),
        (rows, next) -> {
          for (ScanRow row : rows) {
            RecordCursor stored = RecordCursor.openRecord(row.record());
            RecordOrigin origin = RecordOrigin.readFrom(RekeyCopy.openSuffix(row));
            for (Event retry : retriesById.getOrDefault(Identity.ignoreTime(stored), List.of())) {
              // A leader rounds the start of a window up to a second.
              if (row.offset() >= retry.row().offset()
                  || origin.isBackfill()
                  || retry.origin().logAppendTime() - origin.logAppendTime()
                      > RESEND_WINDOW_MILLIS + 1000) {
                continue;
              }
              if (Objects.equals(readValue(stored), readValue(retry.openSource()))) {
                unchangedOffsets.add(retry.row().offset());
              } else if (!origin.kind().matchesOnlyItsTime()) {
                // The live copy of a backfill row is an alias, and starts a window too.
                changedOffsets.add(retry.row().offset());
              }
            }
          }
          next.run();
        },
        onEnd);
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
