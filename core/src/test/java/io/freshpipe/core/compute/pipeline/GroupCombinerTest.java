package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewEntry.FeatureLocation;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GroupCombinerTest {
  private static final int MIN_COUNT = GroupCombiner.MIN_GROUP_COUNT;
  private static final String COUNT = "{stream: payments, function: count, window: 1h}";
  private static final String SUM = "{stream: payments, function: sum, value: amount, window: 1h}";

  private Catalog catalog =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              streams:
                payments: {retention: 30d, fields: {id: string, amount: long}, keys: {card: id, account: id}}
                refunds: {retention: 30d, fields: {id: string}, keys: {card: id}}
              """,
              0)
          .catalog();

  @Test
  void enoughSmallViewsMoveToOneGroup() {
    addReadyViews(MIN_COUNT - 1, "card", "a: " + COUNT + ", b: " + SUM);
    assertThat(GroupCombiner.planCombination(catalog)).isNull();

    addReadyViews(1, "card", "a: " + COUNT);
    finishCombination();

    assertThat(catalog.groups()).hasSize(1);
    assertThat(catalog.findView("v1", 1).locations())
        .containsExactly(
            new FeatureLocation(MIN_COUNT + 1, 2), new FeatureLocation(MIN_COUNT + 1, 3));
    assertThat(GroupCombiner.planCombination(catalog)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{stream: refunds, function: count, window: 1h}",
        "{stream: payments, function: count, window: 1h, resolution: 1s}",
        "{stream: payments, function: max, value: id, window: 1h}",
        "{stream: payments, function: top_k, value: amount, n: 3, window: 1h}",
        "{stream: payments, function: last, value: \"id || id\"}"
      })
  void viewWithOtherStreamsOrUnboundedRowsStaysSeparate(String feature) {
    addReadyViews(1, "card", "a: " + feature);
    addReadyViews(MIN_COUNT, "card", "a: " + COUNT);
    finishCombination();

    assertThat(catalog.groups()).hasSize(2);
    assertThat(catalog.findView("v0", 1).listGroupIds()).containsExactly(1);
  }

  @Test
  void viewsOfOtherEntitiesDoNotCount() {
    addReadyViews(MIN_COUNT - 1, "card", "a: " + COUNT);
    addReadyViews(MIN_COUNT - 1, "account", "a: " + COUNT);

    assertThat(GroupCombiner.planCombination(catalog)).isNull();
  }

  @Test
  void sketchesAreDividedAmongGroups() {
    addReadyViews(
        40, "card", "a: {stream: payments, function: count_distinct, value: id, window: 1h}");
    finishCombination();
    finishCombination();

    assertThat(catalog.groups())
        .extracting(group -> group.definition().features().size())
        .containsExactly(32, 8);
  }

  @Test
  void newVersionReusesItsFeaturesOfTheCombinedGroup() {
    addReadyViews(MIN_COUNT, "card", "a: " + COUNT + ", b: " + SUM);
    finishCombination();

    applyVersion("v2", 2, "card", "a: " + COUNT + ", b: " + SUM.replace("1h", "2h"));

    assertThat(catalog.findView("v2", 2).listGroupIds())
        .containsExactly(MIN_COUNT + 1, MIN_COUNT + 2);
  }

  @Test
  void droppedViewCancelsTheCombination() {
    addReadyViews(MIN_COUNT + 1, "card", "a: " + COUNT);
    catalog = catalog.withRegrouping(GroupCombiner.planCombination(catalog));
    assertThat(catalog.regrouping()).isNotNull();

    assertThat(catalog.withViews(catalog.views().subList(1, MIN_COUNT + 1)).regrouping()).isNull();
  }

  @Test
  void combinationWaitsForReplays() {
    addReadyViews(MIN_COUNT, "card", "a: " + COUNT);
    applyVersion("replaying", 1, "card", "a: " + COUNT);

    assertThat(GroupCombiner.planCombination(catalog)).isNull();
  }

  private void finishCombination() {
    Regrouping plan = GroupCombiner.planCombination(catalog);
    catalog = catalog.withRegrouping(plan);
    catalog = catalog.withViews(catalog.views().stream().map(plan::relocateFeatures).toList());
    assertThat(catalog.regrouping()).isNull();
  }

  private void addReadyViews(int viewCount, String entity, String features) {
    for (int i = 0; i < viewCount; i++) {
      applyVersion("v" + catalog.views().size(), 1, entity, features);
    }
    List<ViewEntry> views =
        catalog.views().stream().map(view -> view.withState(ViewState.READY, null)).toList();
    catalog = catalog.withViews(views);
  }

  private void applyVersion(String view, int version, String entity, String features) {
    String file =
        "views: {%s: {version: %d, entity: %s, features: {%s}}}"
            .formatted(view, version, entity, features);
    catalog = PipelineCompiler.apply(catalog, file, 0).catalog();
  }
}
