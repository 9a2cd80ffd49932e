package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.ApplyOptions;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * What a replica deletes after a longer retention has admitted events before the former horizon.
 */
class ExtendedRetentionTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long EXTENSION_MILLIS = START_MILLIS + 2 * DAY_MILLIS;
  private static final String STREAM =
      "streams: {payments: {retention: %s, fields: {status: string, merchant: long, card: string}, keys: {card: card}}}\n";
  private static final String VIEW =
      "views: {%1$s: {version: 1, entity: card, features: {%1$s: {stream: payments, function: last, value: %1$s}}}}";

  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @Test
  void catalogThatMayBeOutdatedDeletesNoRecord() throws IOException {
    log.appendBatch(
        EXTENSION_MILLIS, true, List.of(TestEvent.create("a", "admitted", START_MILLIS, "open")));
    replica.sealBatches(log.batches);
    replica.catalog =
        raiseHorizon(
            PipelineCompiler.apply(Catalog.EMPTY, STREAM.formatted("1d"), 0).catalog(),
            START_MILLIS + 1000);

    replica.isCatalogCurrent = false;
    assertThat(purgeRecords()).containsExactly(1L);
    replica.isCatalogCurrent = true;
    assertThat(purgeRecords()).isEmpty();
  }

  @Test
  void expiredRecordDoesNotDisplaceTheValueOfALaterFeature() throws IOException {
    log.appendBatch(
        START_MILLIS, false, List.of(TestEvent.create("a", "expired", START_MILLIS, "open", 1L)));
    log.appendBatch(
        EXTENSION_MILLIS + 1000,
        true,
        List.of(
            TestEvent.create("a", "admitted", START_MILLIS - 1, "open", 2L),
            TestEvent.create("a", "older", START_MILLIS - 2, "open", 3L)));
    replica.sealBatches(log.batches);
    Catalog former =
        PipelineCompiler.apply(Catalog.EMPTY, STREAM.formatted("1d") + VIEW.formatted("status"), 0)
            .catalog();

    Catalog extended =
        extendRetention(raiseHorizon(former, START_MILLIS + 1000), VIEW.formatted("merchant"));
    replica.catalog = raiseHorizon(extended, EXTENSION_MILLIS);

    assertThat(purgeRecords()).containsExactly(1L, 2L);
  }

  @Test
  void longerRetentionRefusesTheEventsThatAnExpiredErasureCovered() {
    Catalog former =
        raiseHorizon(
            PipelineCompiler.apply(Catalog.EMPTY, STREAM.formatted("1d"), 0).catalog(),
            START_MILLIS);
    long erasureTime = START_MILLIS - 3 * DAY_MILLIS;

    Catalog extended =
        extendRetention(
            former.withErasureProgress(former.getErasureProgress().withExpiredId(erasureTime)), "");

    assertThat(extended.findStream(1).computeExpiryTime(EXTENSION_MILLIS))
        .isEqualTo(erasureTime + DAY_MILLIS);
  }

  private static Catalog extendRetention(Catalog catalog, String views) {
    return PipelineCompiler.apply(
            catalog, STREAM.formatted("30d") + views, new ApplyOptions(0, false, EXTENSION_MILLIS))
        .catalog();
  }

  private static Catalog raiseHorizon(Catalog catalog, long horizon) {
    return catalog.withStreams(List.of(catalog.findStream(1).withRetentionHorizon(horizon)));
  }

  /** Returns the offsets of the records that remain. */
  private List<Long> purgeRecords() throws IOException {
    replica.runTicks(3, log.getLastOffset(), START_MILLIS + 100 * DAY_MILLIS);
    return replica.scanRows(log.getLastOffset(), 0).stream().map(TestLog.Row::offset).toList();
  }
}
