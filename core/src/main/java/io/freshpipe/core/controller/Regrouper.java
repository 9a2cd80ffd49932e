package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.compute.pipeline.EvaluationRulesPlanner;
import io.freshpipe.core.compute.pipeline.GroupCombiner;
import io.freshpipe.core.compute.pipeline.LimitedWindows;
import io.freshpipe.core.compute.pipeline.RegroupingPlanner;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.Regrouping;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the groups that have unused features, outdated evaluation rules or {@link
 * LimitedWindows}, and combines small ones, one at a time, on the metadata leader. A {@link
 * Regrouping} takes the steps of a version: a replay, {@code READY} and a promotion.
 */
final class Regrouper {
  private static final Logger LOGGER = LoggerFactory.getLogger(Regrouper.class);

  private final NodeTracker tracker;
  private final ReadinessTracker readiness;
  private final LongSupplier roundStarter;
  private final Map<Integer, Long> plannedMillisByGroupId = new HashMap<>();
  private List<RegroupingPlanner.Plan> plans = List.of();
  private long plannedVersion;
  // The catalog with the planned times, which the next leader needs, or null if they are stored.
  private @Nullable Catalog timedCatalog;
  private long checkedRulesVersion;
  // The next replacement of an outdated group, or null if there is none.
  private @Nullable Catalog updatedCatalog;
  // The first round whose reports were made after the new group became READY, or 0.
  private long builtRound;

  Regrouper(NodeTracker tracker, ReadinessTracker readiness, LongSupplier roundStarter) {
    this.tracker = tracker;
    this.readiness = readiness;
    this.roundStarter = roundStarter;
  }

  /**
   * Returns the catalog after the next step, or null if none is due. {@code timeMillis} is 0 while
   * the cluster time is not trusted.
   */
  @Nullable Catalog advanceRegrouping(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    Catalog catalog = metadata.catalog();
    Regrouping regrouping = catalog.regrouping();
    if (regrouping == null) {
      builtRound = 0;
      if (timeMillis == 0) {
        return null;
      }
      if (checkedRulesVersion != metadata.version()) {
        checkedRulesVersion = metadata.version();
        updatedCatalog = updateGroups(catalog, timeMillis);
        if (updatedCatalog == null && metadata.featureLevel() >= FeatureLevels.FIFTH) {
          updatedCatalog = combineGroups(catalog);
        }
      }
      return updatedCatalog == null ? startRegrouping(metadata, timeMillis) : updatedCatalog;
    }
    int groupId = regrouping.group().id();
    if (!regrouping.built()) {
      return readiness.isConfirmed(groupId, metadata, nowNanos)
          ? catalog.withRegrouping(new Regrouping(regrouping.group(), regrouping.sources(), true))
          : null;
    }
    if (!isCaughtUp(groupId, metadata, nowNanos)) {
      return null;
    }
    LOGGER.info("view {}: regrouping has finished", regrouping.group().name());
    return catalog.withViews(catalog.views().stream().map(regrouping::relocateFeatures).toList());
  }

  /** Returns the catalog with the next replacement of an outdated group, or null for no change. */
  private static @Nullable Catalog updateGroups(Catalog catalog, long timeMillis) {
    Catalog updated = updateRules(catalog);
    Regrouping plan = updated == null ? LimitedWindows.planReplacement(catalog, timeMillis) : null;
    if (plan == null) {
      return updated;
    }
    LOGGER.info(
        "view {}: replaying into a new group, which can count the events that a longer retention admits",
        plan.group().name());
    return catalog.withRegrouping(plan);
  }

  /** Returns the catalog with the next combination of small groups, or null for no change. */
  private static @Nullable Catalog combineGroups(Catalog catalog) {
    Regrouping plan = GroupCombiner.planCombination(catalog);
    if (plan == null) {
      return null;
    }
    LOGGER.info(
        "entity {}: replaying {} features of small views into one group",
        plan.group().entity(),
        plan.sources().size());
    return catalog.withRegrouping(plan);
  }

  /** Returns the catalog with the newest rules and the first replacement, or null for no change. */
  private static @Nullable Catalog updateRules(Catalog catalog) {
    Catalog updated = EvaluationRulesPlanner.updateRules(catalog, catalog.nextViewId());
    FeatureGroup group = EvaluationRulesPlanner.findOutdatedGroup(updated);
    if (group == null) {
      return updated.getEvaluationRules().equals(catalog.getEvaluationRules()) ? null : updated;
    }
    LOGGER.info(
        "view {}: replaying group {} into a new one, for exact sums and the cluster's time zone rules",
        group.definition().name(),
        group.definition().id());
    return updated.withRegrouping(RegroupingPlanner.planReplacement(updated, group));
  }

  private @Nullable Catalog startRegrouping(ClusterMetadata metadata, long timeMillis) {
    Catalog catalog = metadata.catalog();
    if (plannedVersion != metadata.version()) {
      plannedVersion = metadata.version();
      plans = RegroupingPlanner.listPlans(catalog);
      plannedMillisByGroupId
          .keySet()
          .retainAll(plans.stream().map(RegroupingPlanner.Plan::groupId).toList());
      for (RegroupingPlanner.Plan plan : plans) {
        Long storedMillis =
            Objects.requireNonNull(catalog.findGroup(plan.groupId())).unusedSinceMillis();
        plannedMillisByGroupId.putIfAbsent(
            plan.groupId(), Objects.requireNonNullElse(storedMillis, timeMillis));
      }
      List<FeatureGroup> groups =
          catalog.groups().stream()
              .map(
                  group ->
                      group.withUnusedSinceMillis(
                          plannedMillisByGroupId.get(group.definition().id())))
              .toList();
      timedCatalog = groups.equals(catalog.groups()) ? null : catalog.withGroups(groups);
    }
    if (timedCatalog != null) {
      return timedCatalog;
    }
    for (RegroupingPlanner.Plan plan : plans) {
      long plannedMillis = Objects.requireNonNull(plannedMillisByGroupId.get(plan.groupId()));
      if (Duration.ofMillis(timeMillis - plannedMillis).compareTo(plan.delay()) >= 0) {
        LOGGER.info(
            "view {}: replaying {} features into a new group, to free unused ones",
            plan.regrouping().group().name(),
            plan.regrouping().sources().size());
        return catalog.withRegrouping(plan.regrouping());
      }
    }
    return null;
  }

  /**
   * A node that lacks the new group would lose its reads, so every one that has any must report.
   */
  private boolean isCaughtUp(int groupId, ClusterMetadata metadata, long nowNanos) {
    if (builtRound == 0
        && tracker.findNodesBelowVersion(metadata, metadata.version(), nowNanos).isEmpty()) {
      builtRound = roundStarter.getAsLong();
    }
    if (builtRound == 0 || !tracker.findNodesBelowRound(metadata, builtRound, nowNanos).isEmpty()) {
      return false;
    }
    for (int partition = 0; partition < metadata.getPartitionCount(); partition++) {
      for (int nodeId : metadata.getPlacement(partition).getReadHosts()) {
        IndexedReport report = tracker.getReports().get(nodeId);
        if (report == null || !report.isViewServed(groupId, partition)) {
          return false;
        }
        NodeReport.Replica replica = report.findReplica(partition);
        if (replica == null || replica.laggingGroupIds().contains(groupId)) {
          return false;
        }
      }
    }
    return true;
  }
}
