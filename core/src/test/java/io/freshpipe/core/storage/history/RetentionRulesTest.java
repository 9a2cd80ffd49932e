package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionRulesTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @Test
  void onlyTheCatalogsHorizonDeletesRecords() throws IOException {
    sealEvents(TestEvent.create("a", "1", START_MILLIS, "open"));

    assertThat(purgeRecords(createCatalog("function: count, window: 1h", START_MILLIS)))
        .containsExactly(1L);
    assertThat(purgeRecords(createCatalog("function: count, window: 1h", START_MILLIS + 1)))
        .isEmpty();
  }

  @Test
  void outdatedCatalogKeepsAnEventThatALongerRetentionHasAdmitted() throws IOException {
    sealEvents(TestEvent.create("a", "1", START_MILLIS, "open"));
    Catalog catalog = createCatalog("function: count, window: 1h", START_MILLIS + 1);

    assertThat(
            purgeRecords(
                catalog.withStreams(
                    List.of(catalog.findStream(1).withMinAcceptedTime(START_MILLIS + 2)))))
        .containsExactly(1L);
  }

  @Test
  void keepsTheRecordThatClearsAValue() throws IOException {
    sealEvents(
        TestEvent.create("a", "1", START_MILLIS - 2, "open"),
        TestEvent.create("a", "2", START_MILLIS - 1, "blocked"),
        TestEvent.create("a", "3", START_MILLIS));

    assertThat(
            purgeRecords(
                createCatalog(
                    "function: last, value: status, nulls: keep", START_MILLIS + DAY_MILLIS)))
        .containsExactly(2L, 3L);
    assertThat(
            purgeRecords(
                createCatalog("function: last, value: (STATUS)", START_MILLIS + DAY_MILLIS)))
        .containsExactly(2L);
  }

  @Test
  void keepsTheNewestEventTime() throws IOException {
    sealEvents(
        TestEvent.create("a", "1", START_MILLIS),
        TestEvent.create("a", "2", START_MILLIS - 1, "open"));

    assertThat(
            purgeRecords(
                createCatalog("function: last, value: event_time", START_MILLIS + DAY_MILLIS)))
        .containsExactly(1L);
  }

  @Test
  void futureDatedRecordDoesNotDisplaceALaterWrite() throws IOException {
    log.appendBatch(
        START_MILLIS - 1000,
        false,
        List.of(
            TestEvent.create("a", "1", START_MILLIS + 240_000, "open"),
            TestEvent.create("a", "2", START_MILLIS + 120_000, "active")));
    sealEvents(TestEvent.create("a", "3", START_MILLIS, "blocked"));

    assertThat(
            purgeRecords(createCatalog("function: last, value: status", START_MILLIS + DAY_MILLIS)))
        .containsExactly(2L, 3L);
  }

  @Test
  void backfillRowDoesNotDisplaceANewerFutureDatedRecord() throws IOException {
    log.appendBatch(
        START_MILLIS - 1000, false, List.of(TestEvent.create("a", "1", START_MILLIS, "blocked")));
    log.appendBatch(
        START_MILLIS, true, List.of(TestEvent.create("a", "2", START_MILLIS - 200, "open")));
    replica.sealBatches(log.batches);

    assertThat(
            purgeRecords(createCatalog("function: last, value: status", START_MILLIS + DAY_MILLIS)))
        .contains(1L);
  }

  @Test
  void keepsTheLiveRecordThatSupersedesAFutureDatedOne() throws IOException {
    log.appendBatch(
        START_MILLIS - 1000, false, List.of(TestEvent.create("a", "1", START_MILLIS, "open")));
    log.appendBatch(
        START_MILLIS, false, List.of(TestEvent.create("a", "2", START_MILLIS - 300, "blocked")));
    log.appendBatch(
        START_MILLIS, true, List.of(TestEvent.create("a", "3", START_MILLIS - 200, "closed")));
    replica.sealBatches(log.batches);

    assertThat(
            purgeRecords(createCatalog("function: last, value: status", START_MILLIS + DAY_MILLIS)))
        .contains(2L, 3L);
  }

  @Test
  void aliasDoesNotDisplaceTheNewestRecord() throws IOException {
    log.appendBatch(
        START_MILLIS,
        false,
        List.of(
            TestEvent.create("a", "1", START_MILLIS - 300, "open"),
            TestEvent.create("a", "2", START_MILLIS - 200, "closed")));
    List<TestEvent> aliases = List.of(TestEvent.create("a", "1", START_MILLIS - 100, "open"));
    log.events.addAll(aliases);
    log.batches.add(
        RecordBatch.create(
            3, 1, START_MILLIS, RecordKind.RETRY_ALIAS, TestEvent.encodeAll(aliases)));
    replica.sealBatches(log.batches);

    assertThat(
            purgeRecords(createCatalog("function: last, value: status", START_MILLIS + DAY_MILLIS)))
        .containsExactly(2L);
  }

  @ParameterizedTest
  @CsvSource({"-1000, 2", "-999, 3"})
  void correctionKeepsItsServedValueOnlyIfItsRowHadExpiredAtTheUpgrade(
      long horizonMillis, long expectedOffset) throws IOException {
    log.appendBatch(
        START_MILLIS, true, List.of(TestEvent.create("a", "1", START_MILLIS - 1000, "open")));
    log.appendBatch(
        START_MILLIS, false, List.of(TestEvent.create("a", "2", START_MILLIS - 200, "closed")));
    List<TestEvent> corrections = List.of(TestEvent.create("a", "1", START_MILLIS - 100, "open"));
    log.events.addAll(corrections);
    log.batches.add(
        RecordBatch.create(
            3, 1, START_MILLIS, RecordKind.CORRECTION, TestEvent.encodeAll(corrections)));
    replica.sealBatches(log.batches);
    Catalog catalog = createCatalog("function: last, value: status", START_MILLIS + DAY_MILLIS);
    StreamSchema stream = catalog.findStream(1);

    assertThat(purgeRecords(catalog.withStreams(List.of(stream.withLegacyOrder(null))))).hasSize(3);
    LegacyOrder order = new LegacyOrder(START_MILLIS + horizonMillis, 0);
    assertThat(purgeRecords(catalog.withStreams(List.of(stream.withLegacyOrder(order)))))
        .containsExactly(expectedOffset);
  }

  @Test
  void deletesADroppedStreamButNotOneThatIsNewerThanTheCatalog() throws IOException {
    sealEvents(
        TestEvent.create("a", "1", START_MILLIS, "open"),
        new TestEvent(2, 1, "a", "2", START_MILLIS, List.of()));
    Catalog catalog = createCatalog("function: last, value: status", 0);

    assertThat(purgeRecords(catalog.withViews(List.of()).withStreams(List.of()))).isEmpty();
    assertThat(replica.history.getRecordCount()).isEqualTo(1);
  }

  private void sealEvents(TestEvent... events) {
    log.appendBatch(START_MILLIS, false, List.of(events));
    replica.sealBatches(log.batches);
  }

  /** Runs retention with a clock far past it, and returns the offsets that remain in stream 1. */
  private List<Long> purgeRecords(Catalog catalog) throws IOException {
    replica.catalog = catalog;
    replica.runTicks(3, log.getLastOffset(), START_MILLIS + 100 * DAY_MILLIS);
    return replica.scanRows(log.getLastOffset()).stream().map(TestLog.Row::offset).toList();
  }

  private static Catalog createCatalog(String feature, long horizon) {
    String yaml =
        """
        streams: {accounts: {retention: 1h, fields: {status: string, card: string}, keys: {card: card}}}
        views: {account: {version: 1, entity: card, features: {result: {stream: accounts, %s}}}}
        """
            .formatted(feature);
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
    return catalog.withStreams(List.of(catalog.findStream(1).withRetentionHorizon(horizon)));
  }
}
