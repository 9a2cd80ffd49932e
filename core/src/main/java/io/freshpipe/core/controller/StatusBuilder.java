package io.freshpipe.core.controller;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import io.freshpipe.core.consensus.raft.ZoneLayout;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.cluster.ReplayQueue;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.operations.rekey.RekeyStates;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the metadata with node reports into a {@link ClusterStatus}. */
final class StatusBuilder {
  private final ClusterMetadata metadata;
  private final Map<Integer, IndexedReport> reports;
  private final ZoneLayout zoneLayout;
  private final Map<Integer, Integer> replicaCounts = new HashMap<>();
  private final Map<Integer, Integer> leaderCounts = new HashMap<>();

  private StatusBuilder(ClusterMetadata metadata, Map<Integer, IndexedReport> reports) {
    this.metadata = metadata;
    this.reports = reports;
    zoneLayout = metadata.createZoneLayout();
  }

  /** Builds a status without nodes and partitions. {@code reports} are sorted by node id. */
  static ClusterStatus buildSummary(
      ClusterMetadata metadata,
      Map<Integer, IndexedReport> reports,
      ReplayProgress progress,
      int metadataLeaderId,
      @Nullable String warning,
      @Nullable String controlProblem,
      @Nullable String placementProblem) {
    StatusBuilder builder = new StatusBuilder(metadata, reports);
    Set<Integer> admittedIds =
        ReplayQueue.listAdmittedVersions(metadata.catalog()).stream()
            .map(view -> view.definition().id())
            .collect(Collectors.toSet());
    ClusterStatus.Split split = new SplitPlanner(metadata, reports).describeSplit();
    return new ClusterStatus(
        metadata.clusterId(),
        metadata.version(),
        metadata.featureLevel(),
        metadataLeaderId,
        warning,
        List.of(),
        List.of(),
        metadata.catalog().views().stream()
            .map(view -> builder.buildView(view, admittedIds, progress, metadataLeaderId))
            .toList(),
        split,
        controlProblem,
        new ErasureWaits(metadata, reports).findWaitReason(),
        placementProblem,
        List.of(),
        new MaintenanceWaits(metadata, reports).listJobs(split));
  }

  /** Lists the nodes and partitions. Any thread may call it. */
  static ClusterStatus.Topology buildTopology(
      ClusterMetadata metadata, Map<Integer, IndexedReport> reports) {
    StatusBuilder builder = new StatusBuilder(metadata, reports);
    List<ClusterStatus.Partition> partitions =
        IntStream.range(0, metadata.getPartitionCount()).mapToObj(builder::buildPartition).toList();
    for (ClusterStatus.Partition partition : partitions) {
      builder.leaderCounts.merge(partition.leaderId(), 1, Integer::sum);
      for (int nodeId : listAllHosts(metadata.getPlacement(partition.id()))) {
        builder.replicaCounts.merge(nodeId, 1, Integer::sum);
      }
    }
    return new ClusterStatus.Topology(
        metadata.nodes().stream().map(builder::buildNode).toList(),
        partitions,
        builder.buildZones());
  }

  /** Returns {@code status} with no replay count below what this node has already seen. */
  static ClusterStatus raiseCounts(ClusterStatus status, ReplayProgress progress) {
    List<ClusterStatus.View> views = new ArrayList<>();
    for (ClusterStatus.View view : status.views()) {
      long eventCount = progress.raiseCount(view.id(), view.replayedEventCount());
      views.add(
          new ClusterStatus.View(
              view.id(),
              view.name(),
              view.version(),
              view.state(),
              view.active(),
              eventCount,
              Math.max(eventCount, view.totalEventCount()),
              view.eventsPerSecond(),
              view.remainingMillis(),
              view.maxReplayRate(),
              view.throttleReason(),
              view.failure(),
              view.failedEventCount()));
    }
    return new ClusterStatus(
        status.clusterId(),
        status.metadataVersion(),
        status.featureLevel(),
        status.metadataLeaderId(),
        status.warning(),
        status.nodes(),
        status.partitions(),
        List.copyOf(views),
        status.split(),
        status.controlProblem(),
        status.erasureWaitReason(),
        status.placementProblem(),
        status.zones(),
        status.maintenanceJobs());
  }

  private List<ClusterStatus.Zone> buildZones() {
    Map<String, List<Integer>> nodeIdsByZone = new TreeMap<>();
    for (NodeEntry node : metadata.nodes()) {
      if (node.state() != NodeState.REMOVED) {
        nodeIdsByZone.computeIfAbsent(node.info().zone(), _ -> new ArrayList<>()).add(node.id());
      }
    }
    return Stream.concat(metadata.leaderZones().stream(), nodeIdsByZone.keySet().stream())
        .distinct()
        .map(zone -> buildZone(zone, nodeIdsByZone.getOrDefault(zone, List.of())))
        .toList();
  }

  private ClusterStatus.Zone buildZone(String zone, List<Integer> nodeIds) {
    List<IndexedReport> zoneReports =
        nodeIds.stream().map(reports::get).filter(Objects::nonNull).toList();
    return new ClusterStatus.Zone(
        zone,
        metadata.leaderZones().contains(zone),
        nodeIds.size(),
        zoneReports.size(),
        nodeIds.stream().mapToInt(nodeId -> leaderCounts.getOrDefault(nodeId, 0)).sum(),
        zoneReports.stream()
            .flatMap(report -> report.getReport().replicas().stream())
            .filter(replica -> replica.serving() && replica.partition() >= 0)
            .mapToLong(NodeReport.Replica::watermarkAgeMillis)
            .max()
            .orElse(ClusterStatus.UNKNOWN));
  }

  private ClusterStatus.Node buildNode(NodeEntry node) {
    IndexedReport indexed = reports.get(node.id());
    NodeReport report = indexed == null ? null : indexed.getReport();
    return new ClusterStatus.Node(
        node.info(),
        node.state(),
        replicaCounts.getOrDefault(node.id(), 0),
        leaderCounts.getOrDefault(node.id(), 0),
        report == null ? ClusterStatus.UNKNOWN : report.usedMemoryBytes(),
        report == null ? ClusterStatus.UNKNOWN : report.memoryLimitBytes(),
        report == null ? ClusterStatus.UNKNOWN : report.freeDiskBytes(),
        report == null ? null : report.health());
  }

  private ClusterStatus.Partition buildPartition(int partition) {
    Placement placement = metadata.getPlacement(partition);
    int leaderId = NodeAddress.NO_NODE;
    long highestTerm = -1;
    int servingCount = 0;
    int slowestNodeId = NodeAddress.NO_NODE;
    NodeReport.Replica slowest = null;
    String blockedReason = null;
    List<Integer> staleNodeIds = new ArrayList<>();
    for (int nodeId : listAllHosts(placement)) {
      IndexedReport report = reports.get(nodeId);
      NodeReport.Replica replica = report == null ? null : report.findReplica(partition);
      if (replica == null) {
        continue;
      }
      if (replica.term() > highestTerm
          || (replica.term() == highestTerm && leaderId == NodeAddress.NO_NODE)) {
        highestTerm = replica.term();
        leaderId = replica.leaderId();
      }
      if (replica.serving() && placement.getReadHosts().contains(nodeId)) {
        servingCount++;
        if (replica.watermarkAgeMillis() > FreshnessBudget.MAX_PROOF_AGE_MILLIS) {
          staleNodeIds.add(nodeId);
        }
        if (slowest == null || replica.watermarkAgeMillis() > slowest.watermarkAgeMillis()) {
          slowest = replica;
          slowestNodeId = nodeId;
        }
      }
      if (blockedReason == null && replica.blockedReason() != null) {
        blockedReason = "node " + nodeId + ": " + replica.blockedReason();
      } else if (blockedReason == null
          && replica.serving()
          && !placement.getReadHosts().contains(nodeId)
          && replica.watermarkAgeMillis() > FreshnessBudget.MILLIS) {
        blockedReason = "node " + nodeId + ": the replica is older than the budget";
      }
    }
    return new ClusterStatus.Partition(
        partition,
        leaderId,
        zoneLayout.sortNodes(placement.target()),
        placement.getLeavingHosts(),
        placement.indexCopies().getHosts(),
        servingCount,
        slowest == null ? ClusterStatus.UNKNOWN : slowest.watermarkAgeMillis(),
        slowestNodeId,
        slowest == null ? null : slowest.slowestStage(),
        blockedReason,
        staleNodeIds.stream().sorted().toList());
  }

  private ClusterStatus.View buildView(
      ViewEntry view, Set<Integer> admittedIds, ReplayProgress progress, int metadataLeaderId) {
    ViewDefinition definition = view.definition();
    int viewId = definition.id();
    long eventCount =
        progress.raiseCount(viewId, metadata.replayedEventCounts().getOrDefault(viewId, 0L));
    long totalCount = Math.max(eventCount, progress.getTotalEventCount(viewId));
    boolean isReplaying = view.state() == ViewState.REPLAYING;
    StreamSchema.KeyBinding incompleteKey =
        view.state() == ViewState.READY
            ? null
            : RekeyStates.findIncompleteKey(metadata.catalog(), view);
    RekeyProgress rekey = incompleteKey == null ? null : incompleteKey.progress();
    if (rekey != null && rekey.countEvents() > 0) {
      // The version folds the copies as they arrive.
      eventCount = progress.raiseCount(viewId, rekey.countEvents());
      totalCount = Math.round(eventCount / rekey.computeFraction());
    }
    // A former leader still has its last samples.
    long rate =
        isReplaying && metadataLeaderId != NodeAddress.NO_NODE
            ? progress.computeEventsPerSecond(viewId)
            : 0;
    long remainingMillis = view.state() == ViewState.READY ? 0 : ClusterStatus.UNKNOWN;
    if (rate > 0 && (incompleteKey == null || totalCount > eventCount)) {
      remainingMillis = (totalCount - eventCount) * 1000 / rate;
    }
    return new ClusterStatus.View(
        viewId,
        definition.name(),
        definition.version(),
        view.state(),
        view.active(),
        eventCount,
        totalCount,
        rate,
        remainingMillis,
        view.maxReplayRate(),
        isReplaying ? findThrottleReason(viewId, admittedIds, incompleteKey) : null,
        view.failure(),
        countFailedEvents(view));
  }

  /** Every replica evaluates a live event, so a partition counts with its highest report. */
  private long countFailedEvents(ViewEntry view) {
    List<Integer> groupIds = view.listGroupIds();
    Map<Integer, Long> countsByPartition = new HashMap<>();
    for (IndexedReport report : reports.values()) {
      for (NodeReport.Replica replica : report.getReplicasWithFailedEvents()) {
        long eventCount =
            groupIds.stream()
                .mapToLong(id -> replica.failedEventCounts().getOrDefault(id, 0L))
                .sum();
        countsByPartition.merge(replica.partition(), eventCount, Math::max);
      }
    }
    return countsByPartition.values().stream().mapToLong(Long::longValue).sum();
  }

  private @Nullable String findThrottleReason(
      int viewId, Set<Integer> admittedIds, StreamSchema.@Nullable KeyBinding incompleteKey) {
    if (incompleteKey != null) {
      return RekeyCoordinator.describeProgress(incompleteKey)
          + reports.values().stream()
              .flatMap(report -> report.getReport().health().rekeys().stream())
              .filter(report -> report.entityId() == incompleteKey.entityId())
              .map(MaintenanceWaits::describeDelay)
              .filter(Objects::nonNull)
              .map(delay -> "; " + delay)
              .findFirst()
              .orElse("");
    }
    if (!admittedIds.contains(viewId)) {
      return "waiting for earlier replays";
    }
    for (Map.Entry<Integer, IndexedReport> entry : reports.entrySet()) {
      NodeReport.View view = entry.getValue().findView(viewId);
      if (view != null && view.throttleReason() != null) {
        return "node " + entry.getKey() + ": " + view.throttleReason();
      }
    }
    return null;
  }

  private static List<Integer> listAllHosts(Placement placement) {
    return Stream.concat(placement.hosts().stream(), placement.indexCopies().getHosts().stream())
        .toList();
  }
}
