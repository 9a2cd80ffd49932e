package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.CompilationTask;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.compute.pipeline.ApplyOptions;
import io.freshpipe.core.compute.pipeline.ApplyResult;
import io.freshpipe.core.compute.pipeline.DefinitionHashes;
import io.freshpipe.core.compute.pipeline.EvaluationRulesPlanner;
import io.freshpipe.core.compute.pipeline.NamePatterns;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.compute.pipeline.PipelineException;
import io.freshpipe.core.compute.pipeline.PromotionCheck;
import io.freshpipe.core.compute.pipeline.VersionReservations;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminCommand.Apply;
import io.freshpipe.core.metadata.cluster.AdminCommand.Cancel;
import io.freshpipe.core.metadata.cluster.AdminCommand.Drain;
import io.freshpipe.core.metadata.cluster.AdminCommand.Drop;
import io.freshpipe.core.metadata.cluster.AdminCommand.DropStream;
import io.freshpipe.core.metadata.cluster.AdminCommand.DropView;
import io.freshpipe.core.metadata.cluster.AdminCommand.Pause;
import io.freshpipe.core.metadata.cluster.AdminCommand.Promote;
import io.freshpipe.core.metadata.cluster.AdminCommand.Resume;
import io.freshpipe.core.metadata.cluster.AdminCommand.ViewCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.cluster.AdminResult.ViewVersion;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.CommandOutcome;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Catalog.DroppedVersion;
import io.freshpipe.protocol.catalog.CatalogDelta;
import io.freshpipe.protocol.catalog.StreamExtensions;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an admin command does to given metadata. The functions here are pure.
 *
 * @param catalog the new catalog, or null if it is unchanged
 * @param nodes the changed nodes
 * @param featureLevel the new feature level, or 0 if it is unchanged
 * @param split null if it is unchanged
 * @param leaderZones null if they are unchanged
 */
record CommandEffect(
    AdminResult result,
    @Nullable Catalog catalog,
    List<NodeEntry> nodes,
    int featureLevel,
    @Nullable PartitionSplit split,
    @Nullable List<String> leaderZones) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommandEffect.class);

  CommandEffect(AdminResult result, @Nullable Catalog catalog, List<NodeEntry> nodes) {
    this(result, catalog, nodes, 0);
  }

  CommandEffect(
      AdminResult result, @Nullable Catalog catalog, List<NodeEntry> nodes, int featureLevel) {
    this(result, catalog, nodes, featureLevel, null, null);
  }

  static CommandEffect evaluateCommand(
      AdminCommand command, ClusterMetadata metadata, long timeMillis) {
    return evaluateCommand(command, metadata, timeMillis, Set.of(), Set.of());
  }

  /** A failure becomes the command's result. Once that is committed, its resends end. */
  static CommandEffect evaluateCommand(
      AdminCommand command,
      ClusterMetadata metadata,
      long timeMillis,
      Set<Integer> oversizedGroupIds,
      Set<Integer> fullHistoryViewIds) {
    try {
      return Objects.requireNonNull(
          new CompilationTask<>(
                  () ->
                      TableCommands.keepLookupSources(
                          command,
                          computeEffect(
                              command,
                              metadata,
                              timeMillis,
                              oversizedGroupIds,
                              fullHistoryViewIds)))
              .runSlice());
    } catch (MalformedDataException e) {
      LOGGER.error("evaluating the command {} failed", command.getClass().getSimpleName(), e);
      return changeNothing(Status.BAD_REQUEST, e.getMessage() + "; nothing is changed");
    }
  }

  /** Returns the delta of this effect or, if a node could not apply that, of an error. */
  MetadataDelta toVerifiedDelta(long commandId, ClusterMetadata metadata, long timeMillis) {
    try {
      return PlannerGuard.verifyDelta(toDelta(commandId, metadata, timeMillis), metadata);
    } catch (RuntimeException | StackOverflowError e) {
      LOGGER.error("the metadata delta of command {} is invalid", commandId, e);
      return changeNothing(
              Status.BAD_REQUEST, "the change cannot be stored: " + e + "; nothing is changed")
          .toDelta(commandId, metadata, timeMillis);
    }
  }

  private static CommandEffect computeEffect(
      AdminCommand command,
      ClusterMetadata metadata,
      long timeMillis,
      Set<Integer> oversizedGroupIds,
      Set<Integer> fullHistoryViewIds) {
    CommandEffect refusal = TableCommands.refuseCommand(command, metadata.catalog());
    if (refusal != null) {
      return refusal;
    }
    return switch (command) {
      case Apply apply -> applyPipeline(apply, metadata, timeMillis, oversizedGroupIds);
      case ViewCommand viewCommand ->
          changeView(viewCommand, metadata, timeMillis, fullHistoryViewIds);
      case DropView drop -> dropView(drop.view(), metadata);
      case AdminCommand.DropTable drop ->
          TableCommands.dropTable(drop.table(), metadata.catalog(), timeMillis);
      case DropStream drop -> dropStream(drop.stream(), metadata.catalog());
      case AdminCommand.FinalizeUpgrade _ -> FeatureLevelNegotiation.raiseLevel(metadata);
      case AdminCommand.SplitPartitions split ->
          SplitPlanner.requestSplit(split.partitionCount(), metadata);
      case AdminCommand.CancelSplit _ -> SplitPlanner.cancelSplit(metadata);
      case AdminCommand.Erase erase -> ErasureCommand.computeEffect(erase, metadata, timeMillis);
      case AdminCommand.EndTopicLoad end -> TopicLoads.endLoad(end, metadata.catalog());
      case AdminCommand.AcceptRestoreLoss accept ->
          acceptRestoreLoss(accept.stream(), metadata.catalog(), timeMillis);
      case AdminCommand.SetLeaderZones set ->
          LeaderZonesCommand.computeEffect(set.zones(), metadata);
      case Drain drain -> drainNode(drain.nodeId(), metadata);
    };
  }

  private static CommandEffect acceptRestoreLoss(
      String streamName, Catalog catalog, long timeMillis) {
    Catalog released = LaterTopics.releaseLookupHold(catalog, streamName, timeMillis);
    return released == null
        ? changeCatalog(
            "accepted that the stream may lack records or values that its topics delivered after the restored backup",
            LaterTopics.acceptLoss(catalog, streamName))
        : changeCatalog(
            "the stream's topic no longer waits for what its lookups or its reference read; 'freshpipe status' shows any further step of the restore",
            released);
  }

  MetadataDelta toDelta(long commandId, ClusterMetadata base, long timeMillis) {
    long version = base.version() + 1;
    return new MetadataDelta(
        version,
        nodes,
        Map.of(),
        null,
        Map.of(),
        new CommandOutcome(commandId, version, result),
        featureLevel,
        0,
        featureLevel == 0 ? 0 : timeMillis,
        null,
        Map.of(),
        catalog == null ? null : CatalogDelta.between(base.catalog(), catalog),
        split,
        null,
        leaderZones);
  }

  /** Returns a catalog in which {@code view} has another state. */
  static Catalog changeViewState(
      Catalog catalog, ViewEntry view, ViewState state, @Nullable String failure) {
    List<ViewEntry> views = new ArrayList<>(catalog.views());
    views.set(views.indexOf(view), view.withState(state, failure));
    return catalog.withViews(views);
  }

  private static CommandEffect applyPipeline(
      Apply apply, ClusterMetadata metadata, long timeMillis, Set<Integer> oversizedGroupIds) {
    Catalog catalog = metadata.catalog();
    ApplyResult applied;
    try {
      applied =
          PipelineCompiler.apply(
              catalog,
              apply.yaml(),
              new ApplyOptions(
                  apply.maxRate(), apply.rebuild(), timeMillis, oversizedGroupIds, apply.force()));
    } catch (PipelineException e) {
      return changeNothing(Status.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
    if (metadata.featureLevel() < FeatureLevels.FIFTH
        && applied.catalog().streams().stream().anyMatch(StreamExtensions::hasExtension)) {
      return changeNothing(
          Status.CONFLICT,
          "tables, lookups, references and window_time_field need every node on 0.5.0 or later; run 'freshpipe finalize-upgrade' first");
    }
    String excludedName = new NamePatterns(apply.allowedNames()).findExcludedName(catalog, applied);
    if (excludedName != null) {
      return changeNothing(
          Status.FORBIDDEN,
          "the token is limited to the names %s, so it cannot use '%s'"
              .formatted(apply.allowedNames(), excludedName));
    }
    Catalog newCatalog =
        TopicLoads.updateLoads(
            catalog,
            EvaluationRulesPlanner.updateRules(
                RetentionHorizons.recordNewStreams(
                    metadata, RekeyCoordinator.keepEmptyValues(applied.catalog()), timeMillis),
                catalog.nextViewId()),
            timeMillis);
    newCatalog = FieldPropagation.markAddedFields(catalog, newCatalog);
    if (metadata.featureLevel() >= FeatureLevels.FIFTH) {
      newCatalog = AddedKeys.markKeys(catalog, newCatalog);
    }
    newCatalog = LaterTopics.updateCatalog(newCatalog, timeMillis);
    List<ViewVersion> views = new ArrayList<>();
    for (int viewId : applied.viewIds()) {
      ViewEntry entry = Objects.requireNonNull(applied.catalog().findView(viewId));
      ViewDefinition view = entry.definition();
      views.add(new ViewVersion(view.name(), view.version()));
      // Even a version that replays nothing must compile.
      if (viewId >= catalog.nextViewId()
          && entry.state() == ViewState.READY
          && !view.derived().isEmpty()) {
        newCatalog = changeViewState(newCatalog, entry, ViewState.REPLAYING, null);
      }
    }
    boolean isChanged = !applied.catalog().equals(catalog);
    String message =
        !isChanged
            ? "the pipeline file changes nothing"
            : apply.dryRun()
                ? "this was a dry run; nothing is changed"
                : "the pipeline file is applied";
    return new CommandEffect(
        new AdminResult(Status.OK, message, applied.changes(), List.copyOf(views)),
        isChanged && !apply.dryRun()
            ? VersionReservations.mergeOldest(ErasureRepeater.repeatErasures(newCatalog))
            : null,
        List.of());
  }

  private static CommandEffect changeView(
      ViewCommand command,
      ClusterMetadata metadata,
      long timeMillis,
      Set<Integer> fullHistoryViewIds) {
    Catalog catalog = metadata.catalog();
    String subject = "view " + command.view() + " version " + command.version();
    ViewEntry view =
        command.version() == Catalog.ACTIVE_VERSION
            ? null
            : catalog.findView(command.view(), command.version());
    if (view == null) {
      return changeNothing(Status.BAD_REQUEST, subject + " does not exist");
    }
    String conflict = findConflict(command, view);
    if (conflict != null) {
      return changeNothing(Status.CONFLICT, subject + " is " + conflict);
    }
    return switch (command) {
      case Pause _ ->
          changeCatalog(
              subject + " is paused", changeViewState(catalog, view, ViewState.PAUSED, null));
      case Resume _ ->
          changeCatalog(
              subject + " is replaying", changeViewState(catalog, view, ViewState.REPLAYING, null));
      case Cancel _ -> changeCatalog(subject + " is cancelled", removeView(metadata, view));
      case Promote promote ->
          promoteView(
              subject,
              view,
              promote.force(),
              catalog,
              timeMillis,
              fullHistoryViewIds.contains(view.definition().id()));
      case Drop _ -> changeCatalog(subject + " is dropped", removeView(metadata, view));
    };
  }

  private static CommandEffect promoteView(
      String subject,
      ViewEntry view,
      boolean isForced,
      Catalog catalog,
      long timeMillis,
      boolean hasFullHistory) {
    ViewEntry active = catalog.findView(view.definition().name(), Catalog.ACTIVE_VERSION);
    CommandEffect effect = changeCatalog(subject + " is active", activateView(catalog, view));
    // No option overrides a lookup's refusal, so that comes first.
    CommandEffect refusal = TableCommands.findLookupRefusal(effect);
    if (refusal != null) {
      return refusal;
    }
    if (!isForced && active != null && active.state() == ViewState.READY) {
      List<String> changes =
          PromotionCheck.findBreakingChanges(
              active.definition(), view.definition(), catalog, timeMillis, hasFullHistory);
      if (!changes.isEmpty()) {
        return changeNothing(
            Status.CONFLICT,
            "%s may break the readers of version %d: %s; to promote it anyway, use --force (?force=true in HTTP)"
                .formatted(subject, active.definition().version(), String.join("; ", changes)));
      }
    }
    return effect;
  }

  private static CommandEffect dropView(String name, ClusterMetadata metadata) {
    Catalog catalog = metadata.catalog();
    List<ViewEntry> versions =
        catalog.views().stream().filter(view -> view.definition().name().equals(name)).toList();
    return versions.isEmpty()
        ? changeNothing(Status.BAD_REQUEST, "view " + name + " does not exist")
        : changeCatalog(
            "all versions of view " + name + " are dropped", removeVersions(metadata, versions));
  }

  private static CommandEffect dropStream(String name, Catalog catalog) {
    StreamSchema stream = catalog.findStream(name);
    if (stream == null) {
      return changeNothing(Status.BAD_REQUEST, "stream " + name + " does not exist");
    }
    for (StreamSchema other : catalog.streams()) {
      if (other.reference() != null && other.reference().stream().equals(name)) {
        return changeNothing(
            Status.CONFLICT,
            "stream %s refers to stream %s; drop it first".formatted(other.name(), name));
      }
    }
    List<String> readers =
        catalog.views().stream()
            .map(ViewEntry::definition)
            .filter(
                view ->
                    view.features().stream().anyMatch(feature -> feature.streamId() == stream.id()))
            .map(view -> view.name() + " version " + view.version())
            .toList();
    if (!readers.isEmpty()) {
      return changeNothing(
          Status.CONFLICT,
          "stream "
              + name
              + " is used by "
              + String.join(", ", readers)
              + "; drop those versions first");
    }
    return changeCatalog(
        "stream " + name + " is dropped",
        catalog.withStreams(
            catalog.streams().stream().filter(other -> other.id() != stream.id()).toList()));
  }

  /** Removes versions, and reserves their numbers for their definitions. */
  private static Catalog removeVersions(ClusterMetadata metadata, List<ViewEntry> removedViews) {
    Catalog catalog = metadata.catalog();
    Set<DroppedVersion> droppedVersions = new LinkedHashSet<>(catalog.droppedVersions());
    for (ViewEntry removed : removedViews) {
      ViewDefinition view = removed.definition();
      droppedVersions.add(
          new DroppedVersion(view.name(), view.version(), DefinitionHashes.computeHash(view)));
      droppedVersions.add(
          new DroppedVersion(
              view.name(), view.version(), DefinitionHashes.computeSchemaHash(view, catalog)));
      if (removed.state() == ViewState.READY && metadata.featureLevel() >= FeatureLevels.FIFTH) {
        droppedVersions =
            new LinkedHashSet<>(
                VersionReservations.keepDefinition(droppedVersions, removed, catalog));
      }
    }
    return VersionReservations.mergeOldest(
        catalog
            .withViews(
                catalog.views().stream().filter(view -> !removedViews.contains(view)).toList())
            .withDroppedVersions(List.copyOf(droppedVersions)));
  }

  /** Returns why the view's state forbids the command, or null. */
  private static @Nullable String findConflict(ViewCommand command, ViewEntry view) {
    ViewState state = view.state();
    return switch (command) {
      case Pause _, Resume _ ->
          switch (state) {
            case REPLAYING, PAUSED -> null;
            case READY -> "READY; its replay has ended";
            case FAILED -> "FAILED; cancel it and apply it again";
          };
      case Cancel _ -> state == ViewState.READY ? "READY; use drop to delete it" : null;
      case Promote _ ->
          state == ViewState.READY ? null : state + "; only a READY version can be promoted";
      case Drop _ -> {
        String remedy = state == ViewState.READY ? "promote another version first" : "use cancel";
        yield view.active() ? "active; " + remedy : null;
      }
    };
  }

  /** Removes a version. If it was active, the newest remaining one takes over, READY ones first. */
  private static Catalog removeView(ClusterMetadata metadata, ViewEntry removed) {
    Catalog remaining = removeVersions(metadata, List.of(removed));
    return remaining.views().stream()
        .filter(view -> removed.active() && haveSameName(view, removed))
        .max(
            Comparator.comparing((ViewEntry view) -> view.state() == ViewState.READY)
                .thenComparing(view -> view.state() != ViewState.FAILED)
                .thenComparingInt(view -> view.definition().version()))
        .map(successor -> activateView(remaining, successor))
        .orElse(remaining);
  }

  private static Catalog activateView(Catalog catalog, ViewEntry selected) {
    List<ViewEntry> views = new ArrayList<>();
    for (ViewEntry view : catalog.views()) {
      boolean isActive = haveSameName(view, selected) ? view.equals(selected) : view.active();
      views.add(view.withActive(isActive));
    }
    return catalog.withViews(views);
  }

  private static boolean haveSameName(ViewEntry first, ViewEntry second) {
    return first.definition().name().equals(second.definition().name());
  }

  private static CommandEffect drainNode(int nodeId, ClusterMetadata metadata) {
    NodeEntry node = metadata.findNode(nodeId);
    if (node == null) {
      return changeNothing(Status.BAD_REQUEST, "node " + nodeId + " does not exist");
    }
    if (node.state() == NodeState.DRAINING || node.state() == NodeState.REMOVED) {
      return changeNothing(Status.OK, "node " + nodeId + " is already " + node.state());
    }
    long remainingCount =
        metadata.nodes().stream()
            .filter(other -> other.id() != nodeId && other.state() == NodeState.UP)
            .filter(other -> other.info().role() == node.info().role())
            .count();
    int requiredCount =
        node.info().role() == NodeRole.REPLICA
            ? Placement.REPLICA_COUNT
            : metadata.getPlacement(0).indexCopies().target().size();
    if (remainingCount < requiredCount) {
      return changeNothing(
          Status.CONFLICT,
          "draining node %d would leave %d nodes UP; at least %d must remain"
              .formatted(nodeId, remainingCount, requiredCount));
    }
    return new CommandEffect(
        AdminResult.of(Status.OK, "node " + nodeId + " is draining"),
        null,
        List.of(node.withState(NodeState.DRAINING)));
  }

  static CommandEffect changeCatalog(String message, Catalog catalog) {
    return new CommandEffect(AdminResult.of(Status.OK, message), catalog, List.of());
  }

  static CommandEffect changeNothing(Status status, String message) {
    return new CommandEffect(AdminResult.of(status, message), null, List.of());
  }
}
