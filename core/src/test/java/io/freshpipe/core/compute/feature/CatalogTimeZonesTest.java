package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.compute.expression.TimeZoneDatabase;
import io.freshpipe.core.compute.pipeline.EvaluationRulesPlanner;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.compute.pipeline.RegroupingPlanner;
import io.freshpipe.core.serving.index.AnswerComposers;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.EvaluationRules;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.record.ValueTag;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A catalog with the rules of another JDK, in which Tokyo has an offset of 3 hours instead of 9.
 */
final class CatalogTimeZonesTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1h, fields: {amount: long, merchant: string}, keys: {card: merchant}}}
      views:
        hours:
          version: 1
          entity: card
          features: {hour: {stream: payments, function: last, value: "date_part('hour', 0, 'ZONE')"}}
          derived: {derived_hour: "date_part('hour', 0, 'Asia/Tokyo')"}
      """;

  @Test
  void nodeWithAnOlderJdkUsesTheRulesOfTheCatalog() {
    Catalog catalog = createCatalog("9999a", "Asia/Tokyo");

    assertThat(EvaluationRulesPlanner.updateRules(catalog, 2)).isEqualTo(catalog);
    assertThat(EvaluationRulesPlanner.findOutdatedGroup(catalog)).isNull();
    assertThat(evaluateFeature(catalog, 1)).isEqualTo(3L);
    assertThat(evaluateDerived(new AnswerComposers(), catalog)).isEqualTo(3L);
  }

  @Test
  void zoneMustBeInTheCatalogOrInTheJdk() {
    assertThat(evaluateFeature(createCatalog("9999a", "Future/Zone"), 1)).isEqualTo(5L);
    assertThatThrownBy(() -> createCatalog("9999a", "Berlin"))
        .hasMessageContaining("not an IANA time zone");
  }

  @Test
  void newerJdkChangesStoredFeaturesOnlyByAReplacement() {
    Catalog original = createCatalog("1999a", "Asia/Tokyo");
    AnswerComposers composers = new AnswerComposers();
    assertThat(evaluateDerived(composers, original)).isEqualTo(3L);

    Catalog updated = EvaluationRulesPlanner.updateRules(original, original.nextViewId());
    Regrouping regrouping =
        RegroupingPlanner.planReplacement(
            updated, EvaluationRulesPlanner.findOutdatedGroup(updated));
    Catalog building = EvaluationRulesPlanner.updateRules(updated.withRegrouping(regrouping), 3);
    assertThat(evaluateFeature(building, 1)).isEqualTo(3L);
    assertThat(evaluateFeature(building, 2)).isEqualTo(9L);
    assertThat(evaluateDerived(composers, building)).isEqualTo(9L);

    Catalog finished =
        EvaluationRulesPlanner.updateRules(
            building.withViews(
                building.views().stream().map(regrouping::relocateFeatures).toList()),
            3);
    assertThat(EvaluationRulesPlanner.findOutdatedGroup(finished)).isNull();
    assertThat(finished.getEvaluationRules().timeZones())
        .extracting(TimeZoneRules::version)
        .containsExactly(TimeZoneDatabase.getJdkVersion());
  }

  private static Catalog createCatalog(String version, String featureZone) {
    String data =
        new TimeZoneDatabase(
                Map.of(
                    "asia/tokyo", ZoneRules.of(ZoneOffset.ofHours(3)),
                    "future/zone", ZoneRules.of(ZoneOffset.ofHours(5))))
            .encode();
    Catalog empty =
        Catalog.EMPTY.withEvaluationRules(
            new EvaluationRules(0, List.of(new TimeZoneRules(1, version, data))));
    Catalog catalog =
        PipelineCompiler.apply(empty, PIPELINE.replace("ZONE", featureZone), 0).catalog();
    return catalog.withViews(List.of(catalog.views().getFirst().withState(ViewState.READY, null)));
  }

  private static Object evaluateFeature(Catalog catalog, int groupId) {
    try (TestView view =
        new TestView(ViewProgram.compile(catalog.findGroup(groupId).definition(), catalog))) {
      view.applyEvents(NOW, TestEvent.createLive("a", NOW));
      return view.readFeatures("a", NOW).getFirst();
    }
  }

  private static Object evaluateDerived(AnswerComposers composers, Catalog catalog) {
    ManualTaskExecutor executor = new ManualTaskExecutor();
    composers.applyCatalog(catalog, executor);
    executor.runUntilIdle();
    AnswerComposer composer = composers.findComposer(1);
    ByteWriter features = new ByteWriter();
    features.writeByte(ValueTag.NULL);
    ByteWriter answer = new ByteWriter();
    composer.beginAnswer(ReadArguments.NONE);
    composer.writeAnswer(features, NOW, Integer.MAX_VALUE, answer);
    return TestView.decodeValues(answer).getLast();
  }
}
