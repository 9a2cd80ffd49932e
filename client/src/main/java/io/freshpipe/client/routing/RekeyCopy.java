package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RekeyRange;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans the events of a {@link RekeyRange} that have one first key, and writes them under the added
 * one. Leaders discard the copies that they have, so any node may repeat a range. See
 * journal/rekeying.md.
 */
final class RekeyCopy {
  private static final long PACING_INTERVAL_NANOS = 20 * Scheduler.MILLISECOND;
  private static final long PAUSE_INTERVAL_NANOS = 250 * Scheduler.MILLISECOND;

  private final RoutingCore core;
  private final Scheduler scheduler;
  private final RekeyRange range;
  private final Consumer<RekeyRange.Result> callback;
  private final StreamSchema stream;
  private final long addedTime;
  private final List<StreamSchema.KeyBinding> earlierKeys;
  private final IntSupplier runningCopyCount;
  private final BiFunction<RecordCursor, RecordOrigin, @Nullable EncodedEvent> encoder;
  private final RekeyConflicts conflicts;
  private AliasFilters.Filter aliasFilter = new AliasFilters.Filter();
  private long eventCount;

  /**
   * A scanned row, and its event for the added key.
   *
   * @param mayHaveOtherSource whether another key may yield the event too
   */
  record Event(ScanRow row, RecordOrigin origin, EncodedEvent copy, boolean mayHaveOtherSource) {
    boolean isLiveEvent() {
      return !origin.kind().isAlias() && !origin.isBackfill();
    }

    RecordCursor openSource() {
      return RecordCursor.openRecord(row.record());
    }
  }

  /** The {@code runningCopyCount} copies of the range share its rate. */
  RekeyCopy(
      RoutingCore core,
      Scheduler scheduler,
      RekeyRange range,
      StreamSchema stream,
      IntSupplier runningCopyCount,
      Consumer<RekeyRange.Result> callback) {
    this.core = core;
    this.scheduler = scheduler;
    this.range = range;
    this.callback = callback;
    StreamSchema.KeyBinding key = Objects.requireNonNull(stream.findKey(range.entityId()));
    this.stream = stream;
    addedTime = key.addedTime();
    earlierKeys = listEarlierKeys(stream, range);
    this.runningCopyCount = runningCopyCount;
    encoder = core.getEncoder().createRekeyEncoder(stream, key);
    conflicts = new RekeyConflicts(this, range, stream);
  }

  static List<StreamSchema.KeyBinding> listEarlierKeys(StreamSchema stream, RekeyRange range) {
    StreamSchema.KeyBinding key = stream.findKey(range.entityId());
    return stream.keys().subList(0, stream.keys().indexOf(key));
  }

  void scanKey(int entityId) {
    aliasFilter =
        core.getAliasFilters()
            .getFilter(
                new AliasFilters.Id(
                    range.streamId(), range.startVersion(), entityId, range.partition()));
    if (aliasFilter.maxOffset >= range.minOffset() - 1) {
      scanEvents(entityId);
      return;
    }
    scanRecords(
        range.partition(),
        createQuery(
            ScanQuery.Kind.ALIASES, entityId, aliasFilter.maxOffset + 1, ScanQuery.LATEST_OFFSET),
        aliasFilter::addEventId,
        () -> {
          aliasFilter.maxOffset = Math.max(aliasFilter.maxOffset, range.maxOffset());
          scanEvents(entityId);
        });
  }

  private void scanEvents(int entityId) {
    scanRows(
        range.partition(),
        createQuery(ScanQuery.Kind.REKEYED_EVENTS, entityId, range.minOffset(), range.maxOffset()),
        this::copyRows,
        () -> {
          aliasFilter.maxOffset = Math.max(aliasFilter.maxOffset, range.maxOffset());
          callback.accept(new RekeyRange.Result(eventCount, null));
        });
  }

  private ScanQuery createQuery(ScanQuery.Kind kind, int entityId, long minOffset, long maxOffset) {
    return new ScanQuery(
        kind,
        entityId,
        List.of(),
        new EventSelection(range.streamId(), Long.MIN_VALUE, Long.MAX_VALUE),
        List.of(),
        minOffset,
        maxOffset,
        0);
  }

  /**
   * Passes each page to {@code handler}, with the action that continues after it. A failure ends
   * the copy.
   */
  void scanRows(
      int partition, ScanQuery query, BiConsumer<List<ScanRow>, Runnable> handler, Runnable onEnd) {
    fetchPage(
        core.openScan(
            new PartitionKeys(partition, core.getRoutingTable().replicas().size()),
            query.encode(),
            new byte[0]),
        handler,
        onEnd);
  }

  void scanRecords(int partition, ScanQuery query, Consumer<RecordCursor> action, Runnable onEnd) {
    scanRows(
        partition,
        query,
        (rows, next) -> {
          rows.forEach(row -> action.accept(RecordCursor.openRecord(row.record())));
          next.run();
        },
        onEnd);
  }

  /** Runs {@code onStored} once all events are acknowledged. A failure ends the copy. */
  private void writeEvents(List<EncodedEvent> copies, Runnable onStored) {
    Consumer<List<WriteResult>> onResults =
        results ->
            results.stream()
                .filter(result -> !result.isAcknowledged())
                .findFirst()
                .ifPresentOrElse(result -> failCopy(String.valueOf(result.error())), onStored);
    if (copies.isEmpty()) {
      onStored.run();
    } else {
      core.writeCopies(copies, deferCallback(onResults));
    }
  }

  /** Returns what follows the record of a row of {@code REKEYED_EVENTS}, from its origin on. */
  static ByteReader openSuffix(ScanRow row) {
    ByteReader suffix = new ByteReader(row.record());
    suffix.skipBytes(RecordCursor.openRecord(row.record()).getRecordLength());
    return suffix;
  }

  /** Returns null if the row gives the added key no record. */
  @Nullable Event createEvent(ScanRow row) {
    RecordCursor source = RecordCursor.openRecord(row.record());
    ByteReader suffix = openSuffix(row);
    RecordOrigin origin = RecordOrigin.readFrom(suffix);
    EncodedEvent copy = isEntityInNextList(suffix) ? null : encoder.apply(source, origin);
    return copy == null ? null : new Event(row, origin, copy, isEntityInNextList(suffix));
  }

  private boolean isEntityInNextList(ByteReader suffix) {
    return suffix.readList(suffix::readVarInt).contains(range.entityId());
  }

  /** Returns the live record of {@code kind}, or {@code event} itself if that is null. */
  private Event convertEvent(Event event, @Nullable RecordKind kind) {
    if (kind == null) {
      return event;
    }
    RecordOrigin origin =
        new RecordOrigin(
            kind,
            false,
            event.origin().logAppendTime(),
            kind.isAlias() ? RecordTimes.NO_ORDER_CAP : event.origin().orderCap());
    return new Event(
        event.row(),
        origin,
        Objects.requireNonNull(encoder.apply(event.openSource(), origin)),
        event.mayHaveOtherSource());
  }

  /** A write's callback runs inside the writers, and also when the client closes. */
  private <T> Consumer<T> deferCallback(Consumer<T> action) {
    return value -> scheduler.createTimer(() -> action.accept(value)).scheduleAfter(0);
  }

  private void fetchPage(
      ScanCursor cursor, BiConsumer<List<ScanRow>, Runnable> handler, Runnable onEnd) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    var unused =
        result.thenAccept(
            deferCallback(
                response -> {
                  if (response instanceof Response.ScanPage page) {
                    handler.accept(
                        ScanRow.decodeRows(page.rows()),
                        page.isLast() ? onEnd : () -> fetchPage(cursor, handler, onEnd));
                  } else {
                    failCopy(Endpoint.describeFailure(response));
                  }
                }));
    cursor.fetchPage(result);
  }

  private void copyRows(List<ScanRow> rows, Runnable onCopied) {
    // Copies with close source times share a log entry.
    List<Event> events =
        rows.stream()
            .sorted(Comparator.comparingLong(ScanRow::offset))
            .map(this::createEvent)
            .filter(Objects::nonNull)
            .toList();
    events.stream()
        .filter(
            event ->
                event.origin().kind().mayAffectCopies(event.origin().logAppendTime(), addedTime))
        .forEach(alias -> aliasFilter.addEventId(alias.openSource()));
    conflicts.findKinds(
        events.stream().filter(this::mayChangeKind).toList(),
        kinds ->
            convertRetries(
                events.stream()
                    .map(event -> convertEvent(event, kinds.get(event.row().offset())))
                    .toList(),
                onCopied));
  }

  private boolean mayChangeKind(Event event) {
    return !event.origin().isBackfill() && aliasFilter.mayContainEventId(event.openSource());
  }

  private void convertRetries(List<Event> events, Runnable onCopied) {
    RekeyPartialWrites partialWrites = new RekeyPartialWrites(conflicts);
    List<Event> candidates =
        events.stream().filter(event -> event.mayHaveOtherSource() && event.isLiveEvent()).toList();
    for (StreamSchema.KeyBinding key : earlierKeys) {
      if (!candidates.isEmpty() && key.entityId() != candidates.get(0).openSource().getEntityId()) {
        partialWrites.addSearches(candidates, core.getEncoder().createRekeyEncoder(stream, key));
      }
    }
    partialWrites.findRetries(
        offsets ->
            copyEvents(
                events.stream()
                    .map(
                        event ->
                            offsets.contains(event.row().offset())
                                ? convertEvent(event, RecordKind.RETRY_ALIAS)
                                : event)
                    .toList(),
                onCopied));
  }

  private void copyEvents(List<Event> events, Runnable onCopied) {
    eventCount += events.stream().filter(event -> !event.origin().kind().isAlias()).count();
    if (range.isHistory()) {
      runWhenAllowed(events.size(), scheduler.getNow(), () -> copyHistory(events, onCopied));
    } else {
      writeEvents(events.stream().map(Event::copy).toList(), onCopied);
    }
  }

  private void copyHistory(List<Event> events, Runnable onCopied) {
    RekeyResends.findResentEvents(
        this,
        range,
        addedTime,
        events.stream().filter(this::mayHaveResend).toList(),
        resentOffsets ->
            writeEvents(
                events.stream()
                    .map(
                        event ->
                            resentOffsets.contains(event.row().offset())
                                ? convertEvent(event, RecordKind.RETRY_ALIAS).copy()
                                : event.copy())
                    .toList(),
                onCopied));
  }

  private boolean mayHaveResend(Event event) {
    return !event.origin().kind().isAlias() && aliasFilter.mayContainEventId(event.openSource());
  }

  private void runWhenAllowed(int count, long startNanos, Runnable action) {
    double maxRate = computeMaxRate() / runningCopyCount.getAsInt();
    if (maxRate > 0 && count / maxRate * Scheduler.SECOND <= scheduler.getNow() - startNanos) {
      action.run();
    } else {
      scheduler
          .createTimer(() -> runWhenAllowed(count, startNanos, action))
          .scheduleAfter(maxRate > 0 ? PACING_INTERVAL_NANOS : PAUSE_INTERVAL_NANOS);
    }
  }

  /**
   * Returns this range's share of the highest rate that a version which waits for the key allows.
   */
  private double computeMaxRate() {
    RoutingTable table = core.getRoutingTable();
    return table.catalog().computeMaxRekeyRate(range.streamId(), range.entityId())
        / Math.min(table.replicas().size(), RekeyRange.MAX_COUNT_PER_NODE * table.nodes().size());
  }

  private void failCopy(String reason) {
    callback.accept(new RekeyRange.Result(0, reason));
  }
}
