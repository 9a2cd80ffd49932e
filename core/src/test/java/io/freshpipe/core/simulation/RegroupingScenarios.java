package io.freshpipe.core.simulation;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Unused features and many small views, whose regroupings overlap the random faults. */
final class RegroupingScenarios {
  private static final int SMALL_VIEW_COUNT = 10;
  private static final List<String> COMBINED_FUNCTIONS =
      SimulatedPipeline.FUNCTIONS.stream()
          .filter(function -> !List.of("quantile", "top_k").contains(function))
          .toList();

  private RegroupingScenarios() {}

  static void regroupUnderFaults(ScenarioContext context) {
    context.workload.getOperator().startReplacingFeatures();
    context.runBetween(2000, 6000);
    context.runRandomFaults();
    context.endAllFaults();
    context.runBetween(1000, 3000);
  }

  /** The second versions keep one feature, and arrive before, during or after the combination. */
  static void combineUnderFaults(ScenarioContext context) {
    for (int index = 0; index < SMALL_VIEW_COUNT; index++) {
      String view = "small_" + index;
      FeatureModel kept = drawFeature(context, "kept");
      context.workload.addProbedCardView(view);
      applyVersion(context, view, 1, kept, drawFeature(context, "first"));
      context.requireProgress(
          view + " exists", () -> getCatalog(context).findView(view, 1) != null);
      if (index % 3 == 0) {
        context.timeline.schedule(
            context.random.nextLong(Timeline.SECOND, 8 * Timeline.SECOND),
            () -> applyVersion(context, view, 2, drawFeature(context, "second"), kept));
      }
    }
    context.runRandomFaults();
    context.endAllFaults();
    context.workload.getOperator().stopAddingVersions();
    context.requireProgress(
        "the small views share a group", () -> hasSharedGroup(getCatalog(context)));
    context.runBetween(1000, 3000);
  }

  private static boolean hasSharedGroup(Catalog catalog) {
    List<List<Integer>> groupIds =
        catalog.views().stream()
            .filter(view -> view.active() && view.definition().name().startsWith("small_"))
            .map(ViewEntry::listGroupIds)
            .toList();
    return groupIds.stream().distinct().count() < groupIds.size();
  }

  private static FeatureModel drawFeature(ScenarioContext context, String name) {
    String function = context.cluster.pickOne(COMBINED_FUNCTIONS);
    long windowMillis = context.cluster.pickOne(List.of(3000L, 6000L, 3_600_000L));
    return new FeatureModel(
        name,
        SimulatedPipeline.PAYMENTS,
        function,
        function.equals("sum") && context.random.nextBoolean()
            ? FeatureModel.FAILING_VALUE
            : "amount",
        context.random.nextBoolean(),
        windowMillis,
        windowMillis / 20);
  }

  private static void applyVersion(
      ScenarioContext context, String view, int version, FeatureModel... features) {
    context
        .cluster
        .getObserver()
        .getViews()
        .addVersion(
            new ViewHistory.Version(view, version),
            List.of(features),
            context.timeline.getWallMillis());
    String file =
        "views: {%s: {version: %d, entity: card, features: {%s}}}"
            .formatted(
                view,
                version,
                Stream.of(features)
                    .map(feature -> feature.name() + ": " + feature.formatDefinition())
                    .collect(Collectors.joining(", ")));
    context.cluster.sendAdminCommand(
        context.cluster.pickMachine(), new AdminCommand.Apply(file, 0), _ -> {});
  }

  private static Catalog getCatalog(ScenarioContext context) {
    return context.cluster.getNewestMetadata().catalog();
  }
}
