package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewEntry.FeatureLocation;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GroupPlannerTest {
  private Catalog catalog =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              streams:
                payments: {retention: 30d, fields: {id: string}, keys: {card: id}}
                refunds: {retention: 30d, fields: {id: string}, keys: {card: id}}
              """,
              0)
          .catalog();
  private List<String> changes = List.of();
  private int versionCount;

  @Test
  void changedFeatureReplaysOnlyItsWindow() {
    applyVersion(formatCount(1), formatCount(24), formatCount(720));
    ViewEntry view = applyVersion(formatCount(720), formatCount(2), formatCount(24));

    assertThat(view.locations())
        .containsExactly(
            new FeatureLocation(1, 2), new FeatureLocation(2, 0), new FeatureLocation(1, 1));
    assertThat(changes)
        .endsWith(
            "view cards version 2 reuses 2 of 3 features, and replays the last 2h of payments for f1");
  }

  @Test
  void versionWithoutNewFeaturesIsReadyAtOnce() {
    applyVersion(formatCount(1), formatCount(2));

    assertThat(applyVersion(formatCount(2)).state()).isEqualTo(ViewState.READY);
    assertThat(catalog.groups()).hasSize(1);
  }

  @Test
  void mostlyUnusedGroupIsNotReused() {
    applyVersion(formatCount(1), formatCount(2), formatCount(3));

    assertThat(applyVersion(formatCount(1)).listGroupIds()).containsExactly(2);
  }

  @Test
  void groupWithAnUnusedStreamIsNotReused() {
    applyVersion(formatCount(1), formatCount(1).replace("payments", "refunds"));

    assertThat(applyVersion(formatCount(1)).listGroupIds()).containsExactly(2);
  }

  @Test
  void featureThatRetentionHasStoppedKeepingIsNotReused() {
    String lastId = "{stream: payments, function: last, value: id}";
    applyVersion(formatCount(1), lastId);
    applyVersion(formatCount(1));
    catalog =
        catalog.withStreams(
            catalog.streams().stream().map(stream -> stream.withRetentionHorizon(5000)).toList());

    assertThat(applyVersion(formatCount(1), lastId).listGroupIds()).containsExactly(1, 3);
  }

  @Test
  void randomChangesKeepGroupsFewAndAtLeastHalfUsed() {
    SplittableRandom random = new SplittableRandom(1);
    String[] features =
        IntStream.rangeClosed(1, 20).mapToObj(GroupPlannerTest::formatCount).toArray(String[]::new);
    for (int change = 0; change < 200; change++) {
      features[random.nextInt(features.length)] = formatCount(random.nextInt(1, 700));
      ViewEntry view = applyVersion(features);

      assertThat(catalog.groups()).hasSizeLessThanOrEqualTo(GroupPlanner.MAX_GROUPS_PER_VERSION);
      assertThat(catalog.groups())
          .flatMap(group -> group.definition().features())
          .hasSizeLessThanOrEqualTo(2 * features.length);
      assertThat(view.locations())
          .map(
              location ->
                  catalog
                      .findGroup(location.groupId())
                      .definition()
                      .features()
                      .get(location.featureIndex())
                      .toIdentity())
          .isEqualTo(view.definition().features().stream().map(Feature::toIdentity).toList());
    }
  }

  @Test
  void regroupingMergesNoOtherGroup() {
    applyVersion(formatCount(720));
    applyVersion(formatCount(720), formatCount(24), formatCount(48));
    applyVersion(formatCount(720), formatCount(24), formatCount(1));

    assertThat(RegroupingPlanner.listPlans(catalog))
        .singleElement()
        .satisfies(
            plan -> {
              assertThat(plan.regrouping().sources()).containsExactly(new FeatureLocation(2, 0));
              assertThat(plan.delay()).hasMinutes(4);
            });
  }

  @Test
  void regroupingPausesForAReplayAndRelocatesItsVersion() {
    applyVersion(formatCount(1), formatCount(2), formatCount(3));
    applyVersion(formatCount(2), formatCount(3));
    catalog = catalog.withRegrouping(RegroupingPlanner.listPlans(catalog).getFirst().regrouping());

    ViewEntry view = applyVersion(formatCount(3), formatCount(2), formatCount(4));

    assertThat(catalog.withViews(List.of(view)).findGroup(3).state()).isEqualTo(ViewState.PAUSED);
    assertThat(catalog.findGroup(3).state()).isEqualTo(ViewState.REPLAYING);
    assertThat(catalog.regrouping().relocateFeatures(view).locations())
        .containsExactly(
            new FeatureLocation(3, 1), new FeatureLocation(3, 0), new FeatureLocation(4, 0));
  }

  private static String formatCount(int windowHours) {
    return "{stream: payments, function: count, window: " + windowHours + "h}";
  }

  /** Returns a new version as applied, and then makes it the only one, and {@code READY}. */
  private ViewEntry applyVersion(String... features) {
    String entries =
        IntStream.range(0, features.length)
            .mapToObj(i -> "f" + i + ": " + features[i])
            .collect(Collectors.joining(", "));
    ApplyResult result =
        PipelineCompiler.apply(
            catalog,
            "views: {cards: {version: %d, entity: card, features: {%s}}}"
                .formatted(++versionCount, entries),
            0);
    ViewEntry view = result.catalog().views().getLast();
    changes = result.changes();
    catalog =
        result.catalog().withViews(List.of(view.withState(ViewState.READY, null).withActive(true)));
    return view;
  }
}
