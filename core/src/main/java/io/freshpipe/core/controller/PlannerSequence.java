package io.freshpipe.core.controller;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.storage.migration.CatalogMigration;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The metadata leader's planners, in order of priority. The first that is due and has a change
 * makes the next delta. Commands come last.
 */
final class PlannerSequence {
  static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final long SCAN_INTERVAL_PER_NODE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final NodeTracker tracker;
  private final PlannerGuard guard;
  private final HistoryRecorder history;
  private final ErasureCheck erasureCheck;
  private final ErasureImporter erasureImporter;
  private final StoreAdopter storeAdopter;
  private final TopologyManager topology;
  private final CommandQueue commands;
  private final ReadinessTracker readiness;
  private final Regrouper regrouper;
  private final RekeyCoordinator rekeys;
  private final RetentionHorizons horizons = new RetentionHorizons();
  private final List<Planner> importPlanners;
  private final List<Planner> regularPlanners;
  private long scanDeadlineNanos;
  private long historyDeadlineNanos;

  /** {@code name} completes "the metadata leader cannot plan". */
  private record Planner(
      String name, Predicate<Pass> isDue, Function<Pass, @Nullable MetadataDelta> createDelta) {}

  /** The inputs of one run through the planners. */
  private final class Pass {
    final ClusterMetadata metadata;
    final RaftGroup group;
    final long timeMillis;
    final long nowNanos;
    private boolean isScan;

    Pass(ClusterMetadata metadata, RaftGroup group, long timeMillis, long nowNanos) {
      this.metadata = metadata;
      this.group = group;
      this.timeMillis = timeMillis;
      this.nowNanos = nowNanos;
    }

    /** Every delta costs several messages for each node, so large clusters batch more changes. */
    boolean tryJoinScan() {
      if (nowNanos >= scanDeadlineNanos) {
        scanDeadlineNanos = nowNanos + Math.max(SCAN_INTERVAL_NANOS, computeNodeIntervalNanos());
        isScan = true;
      }
      return isScan;
    }

    boolean tryStartHistoryScan() {
      if (nowNanos < historyDeadlineNanos) {
        return false;
      }
      historyDeadlineNanos = nowNanos + computeNodeIntervalNanos();
      return true;
    }

    boolean isMigrationPending() {
      return CatalogMigration.isPending(metadata.catalog());
    }

    /** A stream's writes or its staged records wait for these steps of a rekey. */
    boolean isRekeySwitching() {
      return metadata.catalog().streams().stream()
          .anyMatch(stream -> stream.holdsWrites() || stream.isInHandover());
    }

    /** A change of the catalog would void the compilation of an {@code apply}. */
    boolean canChangeCatalog() {
      return !commands.isApplyInProgress(metadata.catalog());
    }

    private long computeNodeIntervalNanos() {
      return metadata.nodes().size() * SCAN_INTERVAL_PER_NODE_NANOS;
    }
  }

  PlannerSequence(
      NodeTracker tracker,
      PlannerGuard guard,
      HistoryRecorder history,
      ErasureCheck erasureCheck,
      ErasureImporter erasureImporter,
      StoreAdopter storeAdopter,
      TopologyManager topology,
      CommandQueue commands,
      ReplayProgress progress,
      LongSupplier roundStarter) {
    this.tracker = tracker;
    this.guard = guard;
    this.history = history;
    this.erasureCheck = erasureCheck;
    this.erasureImporter = erasureImporter;
    this.storeAdopter = storeAdopter;
    this.topology = topology;
    this.commands = commands;
    readiness = new ReadinessTracker(tracker, progress, roundStarter);
    regrouper = new Regrouper(tracker, readiness, roundStarter);
    rekeys = new RekeyCoordinator(tracker);
    // The import needs cluster time, whose voters change only by topology deltas and drains.
    importPlanners =
        List.of(
            new Planner("the import of erasures", _ -> true, this::planImport),
            new Planner("node states and moves", Pass::tryJoinScan, this::planTopology));
    regularPlanners =
        List.of(
            new Planner("log starts", Pass::tryStartHistoryScan, this::planLogStarts),
            new Planner("ready versions", _ -> true, this::planReadyVersions),
            new Planner("failed versions", Pass::tryJoinScan, this::planFailedVersions),
            new Planner("node states and moves", Pass::tryJoinScan, this::planTopology),
            new Planner("the split", Pass::tryJoinScan, this::planSplit),
            new Planner("the catalog's migration", Pass::isMigrationPending, this::planMigration),
            new Planner("new keys", Pass::isRekeySwitching, this::planRekeys),
            // Horizons precede commands, so that an apply after an upgrade finds one.
            new Planner("retention", Pass::canChangeCatalog, this::planRetention),
            new Planner("new keys", Pass::canChangeCatalog, this::planRekeys),
            new Planner("new fields", Pass::canChangeCatalog, this::planFields),
            new Planner("erasures", Pass::canChangeCatalog, this::planErasures),
            new Planner("the regrouping", Pass::canChangeCatalog, this::planRegrouping));
  }

  @Nullable MetadataDelta createDelta(
      ClusterMetadata metadata, RaftGroup group, long timeMillis, long nowNanos) {
    MetadataDelta opening = history.createOpeningDelta(metadata);
    if (opening != null) {
      // Nothing may precede it, even if it fails.
      return guard.runPlanner(
          "the history id",
          metadata,
          () -> erasureImporter.requireImportAfterLoss(metadata, opening));
    }
    MetadataDelta adoption = storeAdopter.createDelta(metadata, nowNanos);
    if (adoption != null) {
      return adoption;
    }
    boolean isImportPending = metadata.catalog().getErasureProgress().isImportPending();
    Pass pass = new Pass(metadata, group, timeMillis, nowNanos);
    for (Planner planner : isImportPending ? importPlanners : regularPlanners) {
      MetadataDelta delta =
          planner.isDue().test(pass)
              ? guard.runPlanner(planner.name(), metadata, () -> planner.createDelta().apply(pass))
              : null;
      if (delta != null) {
        return delta;
      }
    }
    String waitReason = isImportPending ? erasureImporter.findWaitReason(metadata) : null;
    return commands.createDelta(metadata, waitReason, timeMillis, nowNanos);
  }

  private @Nullable MetadataDelta planImport(Pass pass) {
    return erasureImporter.createDelta(pass.metadata, pass.timeMillis, pass.nowNanos);
  }

  private @Nullable MetadataDelta planLogStarts(Pass pass) {
    ClusterMetadata metadata = pass.metadata;
    if (erasureCheck.hasMissingErasures(metadata)) {
      history.addMetadataLoss(metadata);
    }
    MetadataDelta delta = history.createReportDelta(metadata);
    return delta == null ? null : erasureImporter.requireImportAfterLoss(metadata, delta);
  }

  private @Nullable MetadataDelta planReadyVersions(Pass pass) {
    return readiness.createReadyDelta(pass.metadata, pass.nowNanos);
  }

  private @Nullable MetadataDelta planFailedVersions(Pass pass) {
    return readiness.createFailureDelta(pass.metadata);
  }

  private @Nullable MetadataDelta planTopology(Pass pass) {
    return topology.createDelta(pass.metadata, pass.group, pass.nowNanos);
  }

  private @Nullable MetadataDelta planSplit(Pass pass) {
    return new SplitPlanner(pass.metadata, tracker.getReports()).createDelta();
  }

  private @Nullable MetadataDelta planMigration(Pass pass) {
    ClusterMetadata metadata = pass.metadata;
    return toDelta(
        pass,
        CatalogMigration.migrateCatalog(metadata.catalog(), metadata.secondLevelTimeMillis()));
  }

  private @Nullable MetadataDelta planRetention(Pass pass) {
    return toDelta(pass, horizons.raiseHorizons(pass.metadata, pass.timeMillis, pass.nowNanos));
  }

  private @Nullable MetadataDelta planRekeys(Pass pass) {
    return toDelta(pass, rekeys.advanceRekeys(pass.metadata, pass.timeMillis, pass.nowNanos));
  }

  private @Nullable MetadataDelta planFields(Pass pass) {
    return toDelta(
        pass, FieldPropagation.finishPropagation(pass.metadata, tracker, pass.timeMillis));
  }

  private @Nullable MetadataDelta planErasures(Pass pass) {
    ErasurePlanner planner = new ErasurePlanner(pass.metadata, tracker);
    return toDelta(pass, planner.advanceErasures(pass.timeMillis, pass.nowNanos));
  }

  private @Nullable MetadataDelta planRegrouping(Pass pass) {
    return toDelta(
        pass, regrouper.advanceRegrouping(pass.metadata, pass.timeMillis, pass.nowNanos));
  }

  private static @Nullable MetadataDelta toDelta(Pass pass, @Nullable Catalog catalog) {
    return catalog == null
        ? null
        : MetadataDelta.createCatalogDelta(pass.metadata, catalog, Map.of());
  }
}
