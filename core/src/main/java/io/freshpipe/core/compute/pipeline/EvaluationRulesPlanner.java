package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.SqlTimes;
import io.freshpipe.core.compute.expression.TimeZoneDatabase;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.EvaluationRules;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records the {@link EvaluationRules} once a view needs them, and finds the groups with earlier
 * ones. See journal/bugs/views-and-catalog/jdk-zone-rules-split-replicas.md.
 */
public final class EvaluationRulesPlanner {
  /** A {@code stddev} is among them for the rounded buckets that release 0.2.0 stored. */
  private static final Set<FeatureFunction> SUMMING_FUNCTIONS =
      EnumSet.of(FeatureFunction.SUM, FeatureFunction.AVG, FeatureFunction.STDDEV);

  private EvaluationRulesPlanner() {}

  /**
   * Returns {@code catalog} with the rules of this release and JDK for the groups from {@code
   * minGroupId} on, which no node may have built. Newer time zone rules in the catalog stay.
   */
  public static Catalog updateRules(Catalog catalog, int minGroupId) {
    EvaluationRules rules = catalog.getEvaluationRules();
    boolean startsExactSums =
        rules.minExactSumGroupId() == 0
            && streamGroups(catalog).anyMatch(group -> mayAddDoubles(group, catalog));
    EvaluationRules newRules =
        new EvaluationRules(
            startsExactSums ? minGroupId : rules.minExactSumGroupId(),
            selectTimeZones(catalog, minGroupId));
    return newRules.equals(rules) ? catalog : catalog.withEvaluationRules(newRules);
  }

  /** Returns a {@code READY} group whose values can differ from a replacement's, or null. */
  public static @Nullable FeatureGroup findOutdatedGroup(Catalog catalog) {
    return catalog.groups().stream()
        .filter(
            group -> group.state() == ViewState.READY && isOutdated(group.definition(), catalog))
        .findFirst()
        .orElse(null);
  }

  private static boolean isOutdated(ViewDefinition group, Catalog catalog) {
    EvaluationRules rules = catalog.getEvaluationRules();
    TimeZoneRules newest = rules.findNewestTimeZones();
    return (group.id() < rules.minExactSumGroupId() && mayAddDoubles(group, catalog))
        || (newest != null && group.id() < newest.minGroupId() && mayUseTimeZones(group));
  }

  /** Adds this JDK's rules if they are newer and needed, and removes the older unused ones. */
  private static List<TimeZoneRules> selectTimeZones(Catalog catalog, int minGroupId) {
    EvaluationRules rules = catalog.getEvaluationRules();
    TimeZoneRules newest = rules.findNewestTimeZones();
    String jdkVersion = TimeZoneDatabase.getJdkVersion();
    List<TimeZoneRules> timeZones = new ArrayList<>();
    // The newest copy stays, and so does the one before a copy with horizons.
    boolean isRequired = true;
    for (TimeZoneRules copy : rules.timeZones().reversed()) {
      if (isRequired
          || streamGroups(catalog)
              .filter(group -> copy.equals(rules.findTimeZones(group.id())))
              .anyMatch(EvaluationRulesPlanner::mayUseTimeZones)) {
        timeZones.addFirst(removeUnusedHorizons(copy, catalog));
        isRequired = !timeZones.getFirst().horizons().isEmpty();
      }
    }
    if ((newest == null || newest.version().compareTo(jdkVersion) < 0)
        && catalog.views().stream().anyMatch(view -> mayUseTimeZones(view.definition()))) {
      timeZones.add(
          new TimeZoneRules(
              minGroupId,
              jdkVersion,
              TimeZoneDatabase.load(null).encode(),
              newest == null ? List.of() : listHorizons(catalog)));
    }
    return List.copyOf(timeZones);
  }

  /** Returns the horizons of the streams with expired values in rows that depend on a zone. */
  private static List<TimeZoneRules.Horizon> listHorizons(Catalog catalog) {
    return catalog.streams().stream()
        .filter(stream -> stream.computeMaxHorizon() > stream.minAcceptedTime())
        .filter(
            stream ->
                streamZoneGroupedFeatures(catalog, stream.id())
                    .anyMatch(feature -> feature.windowMillis() == ViewDefinition.UNBOUNDED_WINDOW))
        .map(stream -> new TimeZoneRules.Horizon(stream.id(), stream.computeMaxHorizon()))
        .toList();
  }

  /** A horizon stays while it applies to any group, since a group's rules never change. */
  private static TimeZoneRules removeUnusedHorizons(TimeZoneRules copy, Catalog catalog) {
    return new TimeZoneRules(
        copy.minGroupId(),
        copy.version(),
        copy.data(),
        copy.horizons().stream()
            .filter(
                horizon ->
                    streamZoneGroupedFeatures(catalog, horizon.streamId()).findAny().isPresent())
            .toList());
  }

  private static Stream<ViewDefinition.Feature> streamZoneGroupedFeatures(
      Catalog catalog, int streamId) {
    return streamGroups(catalog)
        .filter(
            group ->
                group.groupBy().stream()
                    .anyMatch(part -> SqlTimes.mayUseTimeZone(part.expression())))
        .flatMap(group -> group.features().stream())
        .filter(feature -> feature.streamId() == streamId);
  }

  private static Stream<ViewDefinition> streamGroups(Catalog catalog) {
    return catalog.groups().stream().map(FeatureGroup::definition);
  }

  private static boolean mayUseTimeZones(ViewDefinition view) {
    return Stream.of(
            view.features().stream().flatMap(each -> Stream.of(each.value(), each.where())),
            view.groupBy().stream().map(ViewDefinition.GroupPart::expression),
            view.derived().stream().map(ViewDefinition.Derived::expression))
        .flatMap(expressions -> expressions)
        .filter(Objects::nonNull)
        .anyMatch(SqlTimes::mayUseTimeZone);
  }

  /** Any value but a long field counts, since the event loop must parse no expression. */
  private static boolean mayAddDoubles(ViewDefinition group, Catalog catalog) {
    return group.features().stream()
        .filter(feature -> SUMMING_FUNCTIONS.contains(feature.function()))
        .anyMatch(
            feature ->
                !Objects.requireNonNull(catalog.findStream(feature.streamId()))
                    .fields()
                    .contains(
                        new StreamSchema.Field(
                            Objects.requireNonNull(feature.value()), FieldType.LONG)));
  }
}
