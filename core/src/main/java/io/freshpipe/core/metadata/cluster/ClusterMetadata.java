package io.freshpipe.core.metadata.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.consensus.raft.ZoneLayout;
import io.freshpipe.core.consensus.transport.MetadataStamp;
import io.freshpipe.core.metadata.restore.RecordedStart;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the cluster's nodes, placement and catalog. Equal versions of a cluster
 * have equal contents on every node.
 *
 * @param version see {@link MetadataVersions}
 * @param nodes in ascending id order, including removed nodes
 * @param partitions indexed by partition
 * @param replayedEventCounts the final count of each {@code READY} or {@code FAILED} view version,
 *     by view id
 * @param recentCommands the newest admin commands, oldest first
 * @param featureLevel which formats nodes may use; see {@link FeatureLevels}
 * @param recordedStarts by partition
 * @param secondLevelTimeMillis the cluster time at which the feature level reached 2, or 0 if it
 *     was never raised to that
 * @param split null until the first {@code split-partitions}
 * @param storeId the identity of the object store; null without one, and until it is recorded
 * @param leaderZones the zones that should lead, the most preferred first; empty for balancing
 */
public record ClusterMetadata(
    long version,
    String clusterId,
    List<NodeEntry> nodes,
    Placement metadataPlacement,
    List<Placement> partitions,
    Catalog catalog,
    Map<Integer, Long> replayedEventCounts,
    List<CommandOutcome> recentCommands,
    int featureLevel,
    ClusterHistory history,
    Map<Integer, RecordedStart> recordedStarts,
    long secondLevelTimeMillis,
    @Nullable PartitionSplit split,
    @Nullable Long storeId,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> leaderZones) {
  /** The id of the Raft group that replicates the metadata. Partitions have ids from 0. */
  public static final int METADATA_GROUP = -1;

  public static final int MAX_PARTITION_COUNT = 100_000;

  public ClusterMetadata {
    if (featureLevel == FeatureLevels.FIRST) {

      secondLevelTimeMillis = Long.MAX_VALUE;
    }
    featureLevel = Math.max(featureLevel, FeatureLevels.THIRD);
    nodes = List.copyOf(nodes);
    partitions = List.copyOf(partitions);
    replayedEventCounts = Collections.unmodifiableMap(new TreeMap<>(replayedEventCounts));
    recentCommands = List.copyOf(recentCommands);
    recordedStarts = Map.copyOf(recordedStarts);
    leaderZones = List.copyOf(leaderZones);
  }

  /** Creates the metadata of a cluster that has had no metadata leader. */
  public ClusterMetadata(
      long version,
      String clusterId,
      List<NodeEntry> nodes,
      Placement metadataPlacement,
      List<Placement> partitions,
      Catalog catalog,
      Map<Integer, Long> replayedEventCounts,
      List<CommandOutcome> recentCommands,
      int featureLevel) {
    this(
        version,
        clusterId,
        nodes,
        metadataPlacement,
        partitions,
        catalog,
        replayedEventCounts,
        recentCommands,
        featureLevel,
        ClusterHistory.INITIAL,
        Map.of(),
        0,
        null,
        null,
        List.of());
  }

  /** Creates metadata with the highest feature level that all of {@code nodes} support. */
  public ClusterMetadata(
      long version,
      String clusterId,
      List<NodeEntry> nodes,
      Placement metadataPlacement,
      List<Placement> partitions,
      Catalog catalog,
      Map<Integer, Long> replayedEventCounts,
      List<CommandOutcome> recentCommands) {
    this(
        version,
        clusterId,
        nodes,
        metadataPlacement,
        partitions,
        catalog,
        replayedEventCounts,
        recentCommands,
        nodes.stream()
            .filter(node -> node.state() != NodeState.REMOVED)
            .mapToInt(node -> node.info().featureLevels().max())
            .min()
            .orElseThrow());
  }

  /**
   * Returns the next version, with the nodes and placement of {@code founding} and only a new
   * history id.
   */
  public ClusterMetadata moveToNodes(ClusterMetadata founding, long historyNonce) {
    HistoryId id = new HistoryId(version + 1, historyNonce);
    return new ClusterMetadata(
        id.metadataVersion(),
        founding.clusterId,
        founding.nodes,
        founding.metadataPlacement,
        founding.partitions,
        catalog.withErasureProgress(catalog.getErasureProgress().withImportPending(true)),
        replayedEventCounts,
        List.of(),
        featureLevel,
        new ClusterHistory(List.of(id), id.metadataVersion()),
        Map.of(),
        secondLevelTimeMillis,
        split == null ? null : split.endSplit(),
        storeId,
        List.of());
  }

  /**
   * Returns whether the first version after the restore of a cold copy is yet to hold the topics.
   */
  public boolean awaitsTopicHolds() {
    return history.getCurrentId().precedesRestoreOf(version);
  }

  /** Returns what a reader of {@code streamName} must wait for after a restore, or null. */
  public @Nullable PostBackupChanges findPostBackupChanges(String streamName) {
    return awaitsTopicHolds()
        ? PostBackupChanges.UNKNOWN
        : catalog.getPostBackupChanges().get(streamName);
  }

  public ClusterMetadata withRestoreEpoch(int restoreEpoch) {
    return withHistory(MetadataVersions.withRestoreEpoch(version, restoreEpoch), history);
  }

  /** Keeps the version, so it is only for a state that is about to be restored. */
  public ClusterMetadata withCatalog(Catalog newCatalog) {
    return copyMetadata(version, history, newCatalog);
  }

  ClusterMetadata withHistory(long newVersion, ClusterHistory newHistory) {
    return copyMetadata(newVersion, newHistory, catalog);
  }

  private ClusterMetadata copyMetadata(
      long newVersion, ClusterHistory newHistory, Catalog newCatalog) {
    return new ClusterMetadata(
        newVersion,
        clusterId,
        nodes,
        metadataPlacement,
        partitions,
        newCatalog,
        replayedEventCounts,
        recentCommands,
        featureLevel,
        newHistory,
        recordedStarts,
        secondLevelTimeMillis,
        split,
        storeId,
        leaderZones);
  }

  public static List<NodeEntry> selectReplicaNodes(List<NodeEntry> nodes) {
    return nodes.stream().filter(node -> node.info().role() == NodeRole.REPLICA).toList();
  }

  /** Returns whether index nodes serve the reads. That is fixed when the cluster is created. */
  public boolean hasIndexNodes() {
    return !partitions.getFirst().indexCopies().target().isEmpty();
  }

  /** Returns whether a cluster with an object store has yet to record its identity. */
  public boolean lacksStoreId() {
    return storeId == null;
  }

  /**
   * Returns the feature level at which this release runs on this metadata. It exceeds {@link
   * #featureLevel} only until the first delta after a full stop has recorded it.
   */
  public int getRunningLevel() {
    return Math.max(featureLevel, FeatureLevels.SUPPORTED.min());
  }

  public int getPartitionCount() {
    return partitions.size();
  }

  public PartitionSplit getSplit() {
    return split == null ? PartitionSplit.createInitial(partitions.size()) : split;
  }

  /**
   * Returns the placement of a partition or of {@link #METADATA_GROUP}. An unlisted child has its
   * parent's.
   */
  public Placement getPlacement(int groupId) {
    return groupId == METADATA_GROUP
        ? metadataPlacement
        : partitions.get(groupId % partitions.size());
  }

  /** Its cost grows with the node count. */
  public ZoneLayout createZoneLayout() {
    return leaderZones.isEmpty()
        ? ZoneLayout.NONE
        : new ZoneLayout(
            leaderZones,
            nodes.stream().collect(Collectors.toMap(NodeEntry::id, node -> node.info().zone())));
  }

  /** Returns each partition's hosts, with the preferred leader first. */
  List<List<Integer>> listRankedHosts() {
    ZoneLayout zones = createZoneLayout();
    return partitions.stream().map(placement -> placement.rankHosts(zones)).toList();
  }

  public RecordedStart getRecordedStart(int partition) {
    return recordedStarts.getOrDefault(partition, RecordedStart.NONE);
  }

  public @Nullable NodeEntry findNode(int nodeId) {
    int low = 0;
    int high = nodes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      NodeEntry node = nodes.get(middle);
      if (node.id() == nodeId) {
        return node;
      } else if (node.id() < nodeId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return null;
  }

  public @Nullable CommandOutcome findOutcome(long commandId) {
    return recentCommands.stream()
        .filter(outcome -> outcome.commandId() == commandId)
        .findFirst()
        .orElse(null);
  }

  /** Returns the nodes that host a replica of any group, or an index copy. */
  public Set<Integer> findHostIds() {
    Set<Integer> hostIds = new HashSet<>(metadataPlacement.hosts());
    partitions.forEach(placement -> hostIds.addAll(placement.hosts()));
    partitions.forEach(placement -> hostIds.addAll(placement.getReadHosts()));
    return hostIds;
  }

  /** Returns the index nodes of a node's replicas, or the replicas of an index node's copies. */
  public Set<Integer> findFeedPeerIds(int nodeId) {
    if (!hasIndexNodes()) {
      return Set.of();
    }
    Set<Integer> peerIds = new TreeSet<>();
    for (Placement placement : partitions) {
      List<Integer> indexNodeIds = placement.indexCopies().getHosts();
      if (indexNodeIds.contains(nodeId)) {
        peerIds.addAll(placement.hosts());
      } else if (placement.hosts().contains(nodeId)) {
        peerIds.addAll(indexNodeIds);
      }
    }
    return peerIds;
  }

  /** Returns the addresses of all nodes that are not removed. */
  public List<NodeAddress> getAddresses() {
    return nodes.stream()
        .filter(node -> node.state() != NodeState.REMOVED)
        .map(node -> node.info().address())
        .toList();
  }

  /**
   * Returns the stamp of a node's frames. An index node may run during a backup, so it opens no
   * history.
   */
  public MetadataStamp createStamp(NodeRole role, boolean isHistoryOpen) {
    return new MetadataStamp(
        version,
        getRunningLevel(),
        history.getCurrentId(),
        isHistoryOpen && role == NodeRole.REPLICA);
  }

  /** Lists every host as a replica, since the node that a partition leaves may still lead it. */
  public RoutingTable toRoutingTable() {
    return new RoutingTable(
        version,
        getAddresses(),
        listRankedHosts(),
        partitions.stream().map(placement -> placement.indexCopies().getHosts()).toList(),
        catalog,
        history,
        nodes.stream()
            .filter(node -> node.state() != NodeState.REMOVED)
            .map(node -> node.info().zone())
            .toList());
  }
}
