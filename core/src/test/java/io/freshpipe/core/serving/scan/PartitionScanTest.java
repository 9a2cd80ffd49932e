package io.freshpipe.core.serving.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.Features;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.storage.history.OfflineHistory;
import io.freshpipe.core.storage.history.SegmentRange;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.RecordFilter;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares scans with a recomputation, while they move between replicas with other segments. */
class PartitionScanTest {
  private static final long START_TIME = 1_800_000_000_000L;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 1d, fields: {card: string, shop: long, amount: long}, keys: {card: card}}
        logins: {retention: 1d, fields: {card: string, shop: long, amount: long}, keys: {card: card}}
      views:
        cards:
          version: 1
          entity: card
          request: {amount: long}
          features:
            spend: {stream: payments, function: sum, value: amount, window: 1s, resolution: 1ms}
            login_count: {stream: logins, function: count, window: 1h}
            last_amount: {stream: payments, function: last, value: amount}
          derived: {total: spend + request.amount}
        shops:
          version: 1
          entity: card
          group_by: [shop]
          features:
            payment_count: {stream: payments, function: count, window: 1h}
      """;

  private record Event(
      long offset,
      int streamId,
      String card,
      Long shop,
      long amount,
      long time,
      long logAppendTime,
      boolean isImported) {}

  private Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, PIPELINE, 0).catalog();
  private final Map<Integer, ViewProgram> programs =
      catalog.groups().stream()
          .map(FeatureGroup::definition)
          .collect(
              Collectors.toMap(ViewDefinition::id, group -> ViewProgram.compile(group, catalog)));
  private final List<Event> events = new ArrayList<>();
  private SplittableRandom random;
  private int shopCount = 4;
  private long maxRowBytes = 1 << 20;

  @ParameterizedTest
  @EnumSource(names = {"ARRIVAL_CONTEXTS", "EVENT_TIME_CONTEXTS"})
  void yieldsEachSelectedEventOnceWithTheContextBeforeIt(ScanQuery.Kind kind) throws IOException {
    assertContextsEqualRecomputation(kind);
  }

  private void assertContextsEqualRecomputation(ScanQuery.Kind kind) throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      // The last seeds have no live event, or only a few at the end.
      createEvents(seed, seed < 40 ? 0 : 490 + seed % 2 * 110);
      EventSelection selection =
          new EventSelection(
              1,
              START_TIME + random.nextInt(-3000, seed < 40 ? 1000 : 0),
              START_TIME + 2500,
              seed % 2 == 0 ? 1 : 0.5,
              new long[0]);
      List<String> keys = seed % 3 == 0 ? List.of("c-0", "c-2", "c-11", "c-absent") : List.of();
      Map<Long, List<Object>> expected = new TreeMap<>();
      for (Event event : events) {
        if (event.streamId() == 1
            && selection.containsEvent(("e-" + event.offset()).getBytes(UTF_8), event.time())
            && (keys.isEmpty() || keys.contains(event.card()))) {
          expected.put(
              event.offset(),
              kind == ScanQuery.Kind.EVENT_TIME_CONTEXTS
                  ? computeValues(event, other -> other.time() < event.time(), event.time())
                  : computeArrivalValues(event, Event::isImported));
        }
      }

      List<ScanRow> rows =
          scanReplicas(
              new ScanQuery(
                  kind,
                  1,
                  List.of(1, 2),
                  selection,
                  keys.stream().map(ScanQuery.Key::new).toList()));

      assertThat(rows.stream().collect(Collectors.toMap(ScanRow::offset, this::decodeValues)))
          .as("seed %d", seed)
          .isNotEmpty()
          .containsExactlyInAnyOrderEntriesOf(expected);
    }
  }

  @Test
  void evaluatesTheEventsOfAnEndedInitialLoadAtTheirOwnTimes() throws IOException {
    createEvents(1);
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.ARRIVAL_CONTEXTS,
            1,
            List.of(1, 2),
            new EventSelection(1, START_TIME - 3000, START_TIME + 2500, 1, new long[0]),
            List.of());
    StreamTopic loading = StreamTopic.NONE.openLoad(START_TIME + 500);
    setTopic(loading);
    assertThatThrownBy(() -> scanReplicas(query))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("initial load");

    setTopic(loading.endLoad(0, START_TIME + 2000));
    List<ScanRow> rows = scanReplicas(query);
    assertThat(rows).hasSizeGreaterThan(300);
    for (ScanRow row : rows) {
      Event event = events.get((int) row.offset() - 1);
      assertThat(decodeValues(row))
          .isEqualTo(
              computeArrivalValues(
                  event,
                  other ->
                      other.isImported()
                          || (other.streamId() == 1
                              && other.logAppendTime() >= START_TIME + 500
                              && other.logAppendTime() <= START_TIME + 2000)));
    }
  }

  /** An imported event sees no live event that was accepted after its time. */
  private List<Object> computeArrivalValues(Event event, Predicate<Event> isImported) {
    return isImported.test(event)
        ? computeValues(
            event,
            other ->
                other.time() < event.time()
                    && (isImported.test(other) || other.logAppendTime() <= event.time()),
            event.time())
        : computeValues(event, other -> other.offset() < event.offset(), event.logAppendTime());
  }

  private void setTopic(StreamTopic topic) {
    catalog =
        catalog.withStreams(
            List.of(catalog.streams().getFirst().withTopic(topic), catalog.streams().getLast()));
  }

  @Test
  void looksUpEachKeyOnceAtAnOffset() throws IOException {
    assertLookupsEqualRecomputation();
  }

  private void assertLookupsEqualRecomputation() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      createEvents(seed);
      Event last = events.get(random.nextInt(events.size()));
      List<Event> reads =
          events.stream()
              .filter(event -> event.shop() != null)
              .limit(40)
              .sorted(Comparator.comparing(Event::card))
              .toList();
      List<ScanQuery.Key> keys =
          reads.stream()
              .map(
                  read ->
                      new ScanQuery.Key(
                          read.card(),
                          new ReadArguments(
                              List.of(read.shop()), Map.of("amount", read.amount()), List.of())))
              .toList();

      List<ScanRow> rows =
          scanReplicas(
              new ScanQuery(
                  ScanQuery.Kind.LOOKUP,
                  1,
                  List.of(1, 2),
                  EventSelection.NONE,
                  keys,
                  last.offset(),
                  last.logAppendTime()));

      assertThat(rows.stream().map(this::decodeValues).toList())
          .as("seed %d", seed)
          .isEqualTo(
              reads.stream()
                  .map(
                      read ->
                          computeValues(
                              read, other -> other.offset() <= last.offset(), last.logAppendTime()))
                  .toList());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ARRIVAL_CONTEXTS", "EVENT_TIME_CONTEXTS"})
  void yieldsTheEventsOfAKeyWhoseGroupsExceedTheLimit(ScanQuery.Kind kind) throws IOException {
    limitGroups();
    assertContextsEqualRecomputation(kind);
  }

  @Test
  void looksUpSomeGroupsOfAKeyWhoseGroupsExceedTheLimit() throws IOException {
    limitGroups();
    assertLookupsEqualRecomputation();
  }

  @Test
  void refusesAKeyWhoseRowsForOneEventExceedTheLimit() {
    maxRowBytes = 100;
    createEvents(1);

    assertThatThrownBy(() -> scanReplicas(createContextQuery()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("exceed 400 bytes; select fewer views");
  }

  @Test
  void oneScanAtATimeHoldsALargeKeyAlsoBetweenItsPages() throws IOException {
    shopCount = 1000;
    createEvents(1);
    HeapBudget.Account share = new HeapBudget(1 << 30).getAccount(HeapShare.LARGE_SCAN_KEY);
    LargeKeyReservation firstReservation = new LargeKeyReservation(share);
    ScanService.PageTask first = createTask(createReplica(), firstReservation);
    ScanService.PageTask second = createTask(createReplica(), new LargeKeyReservation(share));
    while (share.getUsedBytes() == 0) {
      assertThat(SlicedTask.runToCompletion(first).isLast()).isFalse();
    }

    while (!second.isThrottled(0)) {
      PartitionScan.Page page = second.runSlice();
      assertThat(page == null || !page.isLast()).isTrue();
    }
    firstReservation.close();

    assertThat(second.isThrottled(0)).isFalse();
    while (!SlicedTask.runToCompletion(second).isLast()) {
      assertThat(second.isThrottled(0)).isFalse();
    }
    assertThat(share.getUsedBytes()).isZero();
  }

  @Test
  void largeKeyIsRecalledFromAFullHeapAndWaitsUntilItFits() {
    HeapBudget budget = new HeapBudget(1 << 30);
    LargeKeyReservation reservation =
        new LargeKeyReservation(budget.getAccount(HeapShare.LARGE_SCAN_KEY));
    assertThat(reservation.trySetHeld(true)).isTrue();
    assertThat(reservation.isRecalled()).isFalse();

    budget.getAccount(HeapShare.RECENT_IDS).setUsedBytes(budget.getHeapBytes() * 3 / 4);
    assertThat(reservation.isRecalled()).isTrue();
    reservation.trySetHeld(false);
    assertThat(reservation.trySetHeld(true)).isFalse();
    assertThat(reservation.isWaiting()).isTrue();

    budget.getAccount(HeapShare.RECENT_IDS).setUsedBytes(0);
    assertThat(reservation.isWaiting()).isFalse();
    assertThat(reservation.trySetHeld(true)).isTrue();
  }

  @Test
  void uncheckedExceptionFailsOnlyTheScan() throws IOException {
    createEvents(1);
    ReplicaSnapshot replica = createReplica();
    // A scan of this replica throws NullPointerException.
    ReplicaSnapshot defective =
        new ReplicaSnapshot(
            replica.ranges(), replica.tail(), replica.offset(), () -> {}, catalog, programs, null);
    HeapBudget.Account share = new HeapBudget(1 << 30).getAccount(HeapShare.LARGE_SCAN_KEY);

    assertThatThrownBy(
            () -> SlicedTask.runToCompletion(createTask(defective, new LargeKeyReservation(share))))
        .isInstanceOf(MalformedDataException.class)
        .hasCauseInstanceOf(NullPointerException.class);
  }

  @Test
  void namesTheFeaturesWhoseWindowsStartBeforeTheHorizon() throws IOException {
    createEvents(1);
    catalog =
        catalog.withStreams(
            List.of(catalog.findStream(1).withRetentionHorizon(START_TIME), catalog.findStream(2)));

    List<ScanRow> rows =
        scanReplicas(
            new ScanQuery(
                ScanQuery.Kind.EVENT_TIME_CONTEXTS,
                1,
                List.of(1),
                new EventSelection(1, 0, Long.MAX_VALUE),
                List.of()));

    assertThat(rows).extracting(row -> row.time() < START_TIME + 999).contains(true, false);
    for (ScanRow row : rows) {
      assertThat(row.time()).isGreaterThanOrEqualTo(START_TIME);
      assertThat(decodeFeatures(row, 1).getIncompleteFeatures())
          .isEqualTo(row.time() < START_TIME + 999 ? List.of("spend", "total") : List.of());
    }
  }

  @Test
  void filterSelectsEventIdsAndLogAppendTimes() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      createEvents(seed);
      long minTime = START_TIME + 5L * random.nextInt(600);
      long maxTime = minTime + 5L * random.nextInt(200);
      List<Event> selected = events.stream().filter(_ -> random.nextBoolean()).toList();
      RecordFilter filter =
          RecordFilter.selectEventIds(selected.stream().map(PartitionScanTest::openRecord))
              .withLogAppendTimes(minTime, maxTime);

      assertThat(scanReplicas(createEventQuery(filter)))
          .extracting(ScanRow::offset)
          .containsExactlyInAnyOrderElementsOf(
              selected.stream()
                  .filter(event -> event.streamId() == 1)
                  .filter(
                      event -> event.logAppendTime() >= minTime && event.logAppendTime() <= maxTime)
                  .map(Event::offset)
                  .toList());
    }
  }

  @Test
  void filterSkipsTheSegmentsOfOtherLogAppendTimes() throws IOException {
    createEvents(1);
    long time = START_TIME + 5 * 300;
    ScanQuery query = createEventQuery(RecordFilter.ALL.withLogAppendTimes(time, time));
    List<SegmentRange> ranges = createReplica().ranges();
    ScanPass pass = new ScanPass(query, new ScanPosition(new byte[0]), catalog, List.of());

    assertThat(ranges).hasSizeGreaterThan(3);
    assertThat(ChunkReader.listSources(pass, ranges))
        .filteredOn(source -> source.range() != null)
        .singleElement()
        .matches(source -> source.minRank().offset() <= 300 && source.maxRank().offset() >= 300);
  }

  private static ScanQuery createEventQuery(RecordFilter filter) {
    return new ScanQuery(
            ScanQuery.Kind.EVENTS,
            1,
            List.of(),
            new EventSelection(1, 0, Long.MAX_VALUE),
            List.of())
        .withFilter(filter);
  }

  private static RecordCursor openRecord(Event event) {
    RecordCursor record = new RecordCursor();
    encodeEvent(event).resetCursor(record);
    record.next();
    return record;
  }

  @Test
  void refusesAnOffsetBeyondTheLog() {
    createEvents(1);
    ScanQuery query =
        new ScanQuery(
            ScanQuery.Kind.LOOKUP,
            1,
            List.of(1),
            EventSelection.NONE,
            List.of(new ScanQuery.Key("c-0")),
            601,
            START_TIME);
    assertThatThrownBy(() -> scanReplicas(query))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("0 to 600");
  }

  /** The busiest key then has twice the groups that fit, and every single row fits. */
  private void limitGroups() {
    shopCount = 300;
    maxRowBytes = 6000;
  }

  private static ScanQuery createContextQuery() {
    return new ScanQuery(
        ScanQuery.Kind.EVENT_TIME_CONTEXTS,
        1,
        List.of(1, 2),
        new EventSelection(1, 0, Long.MAX_VALUE),
        List.of());
  }

  private static ScanService.PageTask createTask(
      ReplicaSnapshot replica, LargeKeyReservation reservation) {
    Request.Scan request =
        new Request.Scan(
            1, 0, 1, 1, 1, HistoryId.INITIAL, createContextQuery().encode(), new byte[0]);
    return new ScanService.PageTask(
        request, replica, new PartitionScan.Limits(10_000, 1, 1 << 20), reservation);
  }

  private void createEvents(int seed) {
    createEvents(seed, 0);
  }

  private void createEvents(int seed, int importedPrefixCount) {
    random = new SplittableRandom(seed);
    events.clear();
    for (long offset = 1; offset <= 600; offset++) {
      long logAppendTime = START_TIME + 5 * offset;
      boolean isImported = random.nextInt(4) == 0 || offset <= importedPrefixCount;
      long time =
          isImported
              ? START_TIME + 500L * random.nextInt(-4, seed % 4 == 1 ? 5 : 2)
              : logAppendTime - random.nextInt(1 << random.nextInt(12));
      String card = "c-" + random.nextInt(1 << random.nextInt(6));
      Long shop = random.nextInt(5) == 0 ? null : random.nextLong(shopCount);
      events.add(
          new Event(
              offset,
              1 + random.nextInt(4) / 3,
              card,
              shop,
              random.nextInt(1000),
              time,
              logAppendTime,
              isImported));
    }
  }

  private List<Object> computeValues(Event read, Predicate<Event> isVisible, long time) {
    List<Event> visible =
        events.stream()
            .filter(isVisible)
            .filter(event -> event.card().equals(read.card()))
            .toList();
    List<Event> payments = visible.stream().filter(event -> event.streamId() == 1).toList();
    long spend =
        payments.stream()
            .filter(event -> event.time() > time - 1000)
            .mapToLong(Event::amount)
            .sum();
    Long lastAmount =
        payments.stream()
            .max(
                Comparator.comparingLong(Event::time)
                    .thenComparing(event -> !event.isImported())
                    .thenComparingLong(Event::offset))
            .map(Event::amount)
            .orElse(null);
    List<Object> values =
        new ArrayList<>(
            Arrays.asList(
                spend, (long) visible.size() - payments.size(), lastAmount, spend + read.amount()));
    if (read.shop() != null) {
      values.add(payments.stream().filter(event -> read.shop().equals(event.shop())).count());
    }
    return values;
  }

  private Features decodeFeatures(ScanRow row, int viewId) {
    byte[] features = row.answers().get(viewId - 1).features();
    return features.length == 0
        ? Features.EMPTY
        : new Features(catalog.findView(viewId).definition(), features);
  }

  private List<Object> decodeValues(ScanRow row) {
    return Stream.of(1, 2)
        .flatMap(viewId -> decodeFeatures(row, viewId).getValues().values().stream())
        .toList();
  }

  private List<ScanRow> scanReplicas(ScanQuery query) throws IOException {
    List<ReplicaSnapshot> replicas = List.of(createReplica(), createReplica());
    List<ScanRow> rows = new ArrayList<>();
    PartitionScan.Page page = new PartitionScan.Page(new byte[0], new byte[0], false);
    while (!page.isLast()) {
      PartitionScan.Limits limits =
          new PartitionScan.Limits(500 << random.nextInt(9), 1 << random.nextInt(10), maxRowBytes);
      try (PartitionScan scan =
          new PartitionScan(
              ScanQuery.decode(query.encode()),
              page.position(),
              replicas.get(random.nextInt(2)),
              limits)) {
        for (int pageCount = 1 << random.nextInt(8); pageCount > 0 && !page.isLast(); pageCount--) {
          do {
            page = scan.runSlice();
          } while (page == null);
          rows.addAll(ScanRow.decodeRows(page.rows()));
        }
      }
    }
    return rows;
  }

  private ReplicaSnapshot createReplica() throws IOException {
    List<RecordBatch> batches = events.stream().map(PartitionScanTest::encodeEvent).toList();
    FileStore files = new MemoryFileStore();
    int start = 0;
    for (int end = random.nextInt(1, 200); end < batches.size(); end += random.nextInt(1, 200)) {
      OfflineHistory.sealBatches(files, 0, batches.subList(start, end));
      start = end;
    }
    return new ReplicaSnapshot(
        OfflineHistory.listRanges(files, 0),
        batches.subList(start, batches.size()),
        batches.size(),
        () -> {},
        catalog,
        programs,
        PartitionKeys.ALL);
  }

  private static RecordBatch encodeEvent(Event event) {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(("e-" + event.offset()).getBytes(UTF_8), event.time());
    writer.addValue(event.card());
    writer.addValue(event.shop());
    writer.addValue(event.amount());
    ByteWriter record = new ByteWriter();
    writer.writeRecord(event.streamId(), 1, event.card().getBytes(UTF_8), record);
    return RecordBatch.create(event.offset(), 1, event.logAppendTime(), event.isImported(), record);
  }
}
