package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.expression.TimeZoneDatabase;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.compute.pipeline.ApplyOptions;
import io.freshpipe.core.compute.pipeline.EvaluationRulesPlanner;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.compute.pipeline.RegroupingPlanner;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.EvaluationRules;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupRetentionTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 1h, fields: {status: string, merchant: long, note: string, card: string}, keys: {card: card}}
      views:
        cards: {version: 1, entity: card, features: {status: {stream: payments, function: last, value: status}}}
      """;
  private static final String GROUPED_VIEW =
      """
      views:
        pairs: {version: 1, entity: card, group_by: [merchant], features: {status: {stream: payments, function: last, value: status}}}
      """;

  private final Catalog ungroupedCatalog =
      PipelineCompiler.apply(Catalog.EMPTY, PIPELINE, 0).catalog();
  private final TestLog log = new TestLog();
  private final TestReplica replica = new TestReplica();

  @Test
  void keepsEachGroupsNewestValueUntilItsViewIsDropped() throws IOException {
    // One key has more groups than a single pass of the search may hold.
    int groupCount = 70_000;
    List<TestEvent> events = new ArrayList<>();
    for (long i = 0; i < groupCount + 5000; i++) {
      events.add(TestEvent.create("a", "e" + i, START_MILLIS - 1, "open", i % groupCount, "note"));
    }
    events.add(TestEvent.create("b", "newer", START_MILLIS - 1, "open", 7L, "note"));
    events.add(TestEvent.create("b", "older", START_MILLIS - 2, "open", 7L));
    events.add(TestEvent.create("b", "no group", START_MILLIS - 2, "open"));
    log.appendBatch(START_MILLIS, false, events);
    replica.sealBatches(log.batches);

    List<TestLog.Row> rows =
        purgeRecords(PipelineCompiler.apply(ungroupedCatalog, GROUPED_VIEW, 0).catalog());

    assertThat(rows.stream().map(TestLog.Row::offset).toList())
        .isEqualTo(LongStream.rangeClosed(5001, groupCount + 5001).boxed().toList());
    assertThat(rows.getLast().fields()).containsExactly("open", 7L, null);
    assertThat(purgeRecords(ungroupedCatalog))
        .map(TestLog.Row::offset)
        .containsExactly(groupCount + 5000L, groupCount + 5001L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed_function(merchant)", "merchant +"})
  void groupThatDoesNotCompileKeepsEveryRecord(String expression) throws IOException {
    log.appendBatch(
        START_MILLIS,
        false,
        List.of(
            TestEvent.create("a", "older", START_MILLIS - 2, "open", 7L),
            TestEvent.create("a", "newer", START_MILLIS - 1, "open", 8L)));
    replica.sealBatches(log.batches);
    Catalog catalog = PipelineCompiler.apply(ungroupedCatalog, GROUPED_VIEW, 0).catalog();
    ViewEntry entry = catalog.findView("pairs", 1);
    ViewDefinition view = entry.definition();
    ViewDefinition invalid =
        new ViewDefinition(
            view.id(),
            view.name(),
            view.version(),
            view.entityId(),
            view.entity(),
            view.features(),
            view.derived(),
            List.of(new ViewDefinition.GroupPart(expression, FieldType.LONG)),
            view.request());
    ViewEntry failed =
        new ViewEntry(invalid, ViewState.FAILED, false, 0, "failure", entry.locations());

    assertThat(purgeRecords(catalog.withViews(List.of(catalog.findView("cards", 1), failed))))
        .map(TestLog.Row::offset)
        .containsExactly(1L, 2L);
  }

  @Test
  void keepsTheValuesOfAGroupWithEarlierTimeZoneRules() throws IOException {
    Catalog catalog = writeAroundMidnight(/* offsetHours= */ 3);

    assertThat(purgeRecords(EvaluationRulesPlanner.updateRules(catalog, catalog.nextViewId())))
        .map(TestLog.Row::offset)
        .containsExactly(1L, 2L);
  }

  /** The later rules put the two records in different rows. The horizon follows 1 or 2 of them. */
  @ParameterizedTest
  @ValueSource(longs = {START_MILLIS - 1, START_MILLIS})
  void laterTimeZoneRulesGiveTheSameRowsBeforeAndAfterRetention(long horizon) throws IOException {
    Catalog catalog = withHorizon(writeAroundMidnight(/* offsetHours= */ 9), horizon);
    List<Long> keptOffsets = purgeUntilHorizon(catalog).stream().map(TestLog.Row::offset).toList();

    Catalog replaced = replaceGroups(catalog);

    assertThat(findNewestOffsets(replaced, keptOffsets))
        .isEqualTo(findNewestOffsets(replaced, List.of(1L, 2L)))
        .hasSize(horizon == START_MILLIS ? 1 : 2);
  }

  @Test
  void expiredRecordsKeepTheirRowsAfterTheReplacementUntilTheirViewIsDropped() throws IOException {
    Catalog replaced =
        replaceGroups(withHorizon(writeAroundMidnight(/* offsetHours= */ 3), START_MILLIS));

    assertThat(purgeRecords(replaced)).map(TestLog.Row::offset).containsExactly(1L, 2L);
    assertThat(findNewestOffsets(replaced, List.of(1L, 2L))).hasSize(2);
    assertThat(EvaluationRulesPlanner.updateRules(replaced, replaced.nextViewId()))
        .isEqualTo(replaced);
    Catalog dropped = replaced.withViews(List.of(replaced.findView("cards", 1)));
    assertThat(
            EvaluationRulesPlanner.updateRules(dropped, dropped.nextViewId())
                .getEvaluationRules()
                .timeZones())
        .map(TimeZoneRules::version)
        .containsExactly(TimeZoneDatabase.getJdkVersion());
  }

  /** Returns the catalog after a complete replacement with this JDK's time zone rules. */
  private static Catalog replaceGroups(Catalog catalog) {
    Catalog updated =
        EvaluationRulesPlanner.updateRules(
            catalog.withViews(
                catalog.views().stream()
                    .map(view -> view.withState(ViewState.READY, null))
                    .toList()),
            catalog.nextViewId());
    Regrouping regrouping =
        RegroupingPlanner.planReplacement(
            updated, EvaluationRulesPlanner.findOutdatedGroup(updated));
    Catalog building = updated.withRegrouping(regrouping);
    Catalog finished =
        building.withViews(building.views().stream().map(regrouping::relocateFeatures).toList());
    return EvaluationRulesPlanner.updateRules(finished, finished.nextViewId());
  }

  /** Returns the last of {@code offsets} in each row of the grouped view. */
  private Map<ByteBuffer, Long> findNewestOffsets(Catalog catalog, List<Long> offsets) {
    int groupId = catalog.findView("pairs", 1).listGroupIds().getFirst();
    ViewProgram program = ViewProgram.compile(catalog.findGroup(groupId).definition(), catalog);
    Map<ByteBuffer, Long> offsetsByRow = new HashMap<>();
    RecordCursor record = new RecordCursor();
    log.batches.getFirst().resetCursor(record);
    for (long offset = 1; record.next(); offset++) {
      if (offsets.contains(offset)) {
        offsetsByRow.put(ByteBuffer.wrap(program.findRowKey(record)), offset);
      }
    }
    return offsetsByRow;
  }

  /**
   * Seals two records that are on different days only at {@code offsetHours}. Returns a catalog
   * that groups by day, with earlier rules in which Tokyo has an offset of 3 hours instead of 9.
   */
  private Catalog writeAroundMidnight(int offsetHours) {
    long midnightMillis = (24 - offsetHours) * 3_600_000L;
    log.appendBatch(
        START_MILLIS,
        false,
        List.of(
            TestEvent.create(
                "a", "first day", START_MILLIS - DAY_MILLIS, "open", midnightMillis - 1),
            TestEvent.create("a", "second day", START_MILLIS - 1, "open", midnightMillis)));
    replica.sealBatches(log.batches);
    String data =
        new TimeZoneDatabase(Map.of("asia/tokyo", ZoneRules.of(ZoneOffset.ofHours(3)))).encode();
    return PipelineCompiler.apply(
            ungroupedCatalog.withEvaluationRules(
                new EvaluationRules(0, List.of(new TimeZoneRules(1, "1999a", data)))),
            GROUPED_VIEW.replace("[merchant]", "[\"date_part('day', merchant, 'Asia/Tokyo')\"]"),
            0)
        .catalog();
  }

  @Test
  void groupedFeatureDoesNotInheritTheExpiredValuesOfAnUngroupedOne() {
    Catalog catalog =
        PipelineCompiler.apply(
                ungroupedCatalog, GROUPED_VIEW, new ApplyOptions(0, false, START_MILLIS))
            .catalog();

    assertThat(catalog.findView("pairs", 1).definition().features().getFirst().minEventTime())
        .isEqualTo(START_MILLIS - 3_600_000);
  }

  private static Catalog withHorizon(Catalog catalog, long horizon) {
    return catalog.withStreams(List.of(catalog.findStream(1).withRetentionHorizon(horizon)));
  }

  private List<TestLog.Row> purgeRecords(Catalog catalog) throws IOException {
    return purgeUntilHorizon(withHorizon(catalog, START_MILLIS + DAY_MILLIS));
  }

  private List<TestLog.Row> purgeUntilHorizon(Catalog catalog) throws IOException {
    replica.catalog = catalog;
    replica.runTicks(3, log.getLastOffset(), START_MILLIS + 100 * DAY_MILLIS);
    return replica.scanRows(log.getLastOffset(), 0, 1, 2);
  }
}
