package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.cluster.MaintenanceJob.Kind;
import io.freshpipe.core.metadata.cluster.MaintenanceJob.Phase;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.report.PurgeReport;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Tells why a batch of erasures does not advance. {@code reports} are sorted by node id. */
record ErasureWaits(ClusterMetadata metadata, Map<Integer, IndexedReport> reports) {
  /** Returns null if no batch is due or running, or if it waits for nothing. */
  @Nullable String findWaitReason() {
    Erasures erasures = metadata.catalog().getErasures();
    Phase runningPhase = MaintenanceJob.findRunningBatchPhase(erasures.progress());
    Phase nextPhase = MaintenanceJob.findNextBatchPhase(erasures);
    boolean isNextDue = nextPhase != null && (nextPhase != Phase.PENDING || isUrgent());
    String conflict =
        isNextDue && runningPhase != Phase.REBUILDING
            ? MaintenanceJob.findConflict(Kind.ERASURE_BATCH, metadata)
            : null;
    if (conflict != null) {
      return conflict;
    }
    if (runningPhase != null) {
      return findWaitReason(runningPhase);
    }
    String purgeReason = findPurgeReason();
    return purgeReason == null && isNextDue
        ? findWaitReason(Objects.requireNonNull(nextPhase))
        : purgeReason;
  }

  /** Returns why the batch in {@code phase} stays in it, or null if no reason is known. */
  @Nullable String findWaitReason(Phase phase) {
    ErasureProgress progress = metadata.catalog().getErasureProgress();
    return switch (phase) {
      case REWRITING ->
          describeNodeWait(
              (nodeId, report) ->
                  report.getReport().replicas().stream()
                      .anyMatch(replica -> lacksRewrite(nodeId, replica, progress.batchId())),
              "has yet to rewrite its history");
      case REBUILDING -> findRebuildReason(metadata.catalog());
      case PURGING ->
          describeNodeWait(
              (_, report) -> !report.hasPurgedErasure(progress.rebuiltId()),
              "has yet to delete its replaced files and objects");
      case COLLECTING -> "the replicas have yet to report the ids of the erased events";
      default ->
          phase == Phase.PENDING && !isUrgent()
              ? "a batch starts once a day, unless an erasure is urgent"
              : findStartReason(progress);
    };
  }

  private boolean isUrgent() {
    ErasureProgress progress = metadata.catalog().getErasureProgress();
    return progress.urgentId() > progress.batchId();
  }

  private String findStartReason(ErasureProgress progress) {
    return Objects.requireNonNullElse(
        MaintenanceJob.findConflict(Kind.ERASURE_BATCH, metadata),
        progress.isBatchRunning()
            ? "an earlier batch is running"
            : "the batch starts once every partition's leader has the current metadata");
  }

  /** Names the report that the batch lacks, if no node knows a more specific reason. */
  private String describeNodeWait(BiPredicate<Integer, IndexedReport> isUnfinished, String work) {
    ErasureProgress progress = metadata.catalog().getErasureProgress();
    return metadata.nodes().stream()
        .filter(
            node -> node.state() == NodeState.DOWN && progress.purgedId() < progress.rebuiltId())
        .map(node -> "node " + node.id() + " is down")
        .findFirst()
        .or(() -> Optional.ofNullable(findPurgeReason()))
        .orElseGet(() -> describeFirstNode(isUnfinished, work));
  }

  /** An index copy has no history. */
  private boolean lacksRewrite(int nodeId, NodeReport.Replica replica, long batchId) {
    return replica.partition() >= 0
        && replica.partition() < metadata.getPartitionCount()
        && metadata.getPlacement(replica.partition()).hosts().contains(nodeId)
        && replica.rewrittenErasureId() < batchId;
  }

  private String describeFirstNode(BiPredicate<Integer, IndexedReport> isUnfinished, String work) {
    return reports.entrySet().stream()
        .filter(entry -> isUnfinished.test(entry.getKey(), entry.getValue()))
        .findFirst()
        .map(entry -> "node " + entry.getKey() + " " + work)
        .orElse("a node or a partition's leader has yet to report");
  }

  private @Nullable String findPurgeReason() {
    for (Map.Entry<Integer, IndexedReport> entry : reports.entrySet()) {
      PurgeReport purge = entry.getValue().getReport().health().purge();
      NodeEntry node = metadata.findNode(entry.getKey());
      if (purge != null
          && purge.waitReason() != null
          && node != null
          && node.state() != NodeState.REMOVED) {
        return "on node %d, %s".formatted(entry.getKey(), purge.waitReason());
      }
    }
    return null;
  }

  private @Nullable String findRebuildReason(Catalog catalog) {
    if (catalog.regrouping() == null) {
      return catalog.views().stream()
          .filter(view -> view.state() == ViewState.PAUSED)
          .map(view -> "the replay of view " + view.definition().name() + " is paused")
          .findFirst()
          .orElse(null);
    }
    if (catalog.views().stream().anyMatch(view -> view.state() == ViewState.REPLAYING)) {
      return "a replay is running";
    }
    ViewDefinition group = catalog.regrouping().group();
    for (Map.Entry<Integer, IndexedReport> entry : reports.entrySet()) {
      NodeReport.View view = entry.getValue().findView(group.id());
      if (view != null && view.throttleReason() != null) {
        return "rebuilding view %s on node %d: %s"
            .formatted(group.name(), entry.getKey(), view.throttleReason());
      }
    }
    return null;
  }
}
