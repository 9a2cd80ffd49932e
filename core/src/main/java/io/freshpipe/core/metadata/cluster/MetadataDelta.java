package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.metadata.restore.RecordedStart;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.CatalogDelta;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.MetadataVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The difference between metadata {@code version - 1} and {@code version}. It is the payload of the
 * metadata group's log entries. Only the first committed delta for a version takes effect, so a
 * proposal that was computed from outdated metadata is void.
 *
 * @param nodes added and changed nodes
 * @param placements changed placements, by group id
 * @param catalog the whole new catalog, in a delta from before release 0.3.0
 * @param featureLevel the new feature level, or 0 if it is unchanged
 * @param skippedVersionCount how far the resulting version is above {@code version}, in a delta
 *     from before release 0.3.0
 * @param featureLevelTimeMillis the cluster time of a new {@code featureLevel}; without one, a
 *     corrected {@link ClusterMetadata#secondLevelTimeMillis}; or 0
 * @param history the new history, or null if it is unchanged
 * @param recordedStarts changed starts, by partition
 * @param catalogDelta null if the catalog is unchanged
 * @param split null if it is unchanged
 * @param storeId null if it is unchanged
 * @param leaderZones null if they are unchanged
 */
public record MetadataDelta(
    long version,
    List<NodeEntry> nodes,
    Map<Integer, Placement> placements,
    @Nullable Catalog catalog,
    Map<Integer, Long> replayedEventCounts,
    @Nullable CommandOutcome outcome,
    int featureLevel,
    long skippedVersionCount,
    long featureLevelTimeMillis,
    @Nullable ClusterHistory history,
    Map<Integer, RecordedStart> recordedStarts,
    @Nullable CatalogDelta catalogDelta,
    @Nullable PartitionSplit split,
    @Nullable Long storeId,
    @Nullable List<String> leaderZones) {
  public static final int MAX_RECENT_COMMAND_COUNT = 64;

  MetadataDelta(
      long version,
      List<NodeEntry> nodes,
      Map<Integer, Placement> placements,
      @Nullable Catalog catalog,
      Map<Integer, Long> replayedEventCounts,
      @Nullable CommandOutcome outcome,
      int featureLevel,
      long skippedVersionCount,
      long featureLevelTimeMillis,
      @Nullable ClusterHistory history,
      Map<Integer, RecordedStart> recordedStarts,
      @Nullable CatalogDelta catalogDelta,
      @Nullable PartitionSplit split) {
    this(
        version,
        nodes,
        placements,
        catalog,
        replayedEventCounts,
        outcome,
        featureLevel,
        skippedVersionCount,
        featureLevelTimeMillis,
        history,
        recordedStarts,
        catalogDelta,
        split,
        null,
        null);
  }

  MetadataDelta(
      long version,
      List<NodeEntry> nodes,
      Map<Integer, Placement> placements,
      @Nullable CatalogDelta catalogDelta,
      Map<Integer, Long> replayedEventCounts,
      @Nullable CommandOutcome outcome,
      int featureLevel) {
    this(
        version,
        nodes,
        placements,
        null,
        replayedEventCounts,
        outcome,
        featureLevel,
        0,
        0,
        null,
        Map.of(),
        catalogDelta,
        null);
  }

  public MetadataDelta(
      long version,
      List<NodeEntry> nodes,
      Map<Integer, Placement> placements,
      @Nullable CatalogDelta catalogDelta,
      Map<Integer, Long> replayedEventCounts,
      @Nullable CommandOutcome outcome) {
    this(version, nodes, placements, catalogDelta, replayedEventCounts, outcome, 0);
  }

  public static MetadataDelta createCatalogDelta(
      ClusterMetadata base, Catalog catalog, Map<Integer, Long> replayedEventCounts) {
    return new MetadataDelta(
        base.version() + 1,
        List.of(),
        Map.of(),
        CatalogDelta.between(base.catalog(), catalog),
        replayedEventCounts,
        null);
  }

  public static MetadataDelta createHistoryDelta(
      long version, @Nullable ClusterHistory history, Map<Integer, RecordedStart> starts) {
    return new MetadataDelta(
        version, List.of(), Map.of(), null, Map.of(), null, 0, 0, 0, history, starts, null, null);
  }

  /** Returns the first delta after a full stop. It also raises a stored level that is too low. */
  public static MetadataDelta createOpeningDelta(ClusterMetadata base, ClusterHistory history) {
    int level = base.getRunningLevel() > base.featureLevel() ? base.getRunningLevel() : 0;
    return new MetadataDelta(
        base.version() + 1,
        List.of(),
        Map.of(),
        null,
        Map.of(),
        null,
        level,
        0,
        0,
        history,
        Map.of(),
        null,
        null);
  }

  /** Returns this history delta with a change of the catalog of {@code base}. */
  public MetadataDelta withCatalog(ClusterMetadata base, Catalog newCatalog) {
    CatalogDelta change = CatalogDelta.between(base.catalog(), newCatalog);
    return new MetadataDelta(
        version,
        List.of(),
        Map.of(),
        null,
        Map.of(),
        null,
        featureLevel,
        0,
        0,
        history,
        recordedStarts,
        change,
        null);
  }

  public static MetadataDelta createSplitDelta(ClusterMetadata base, PartitionSplit split) {
    return new MetadataDelta(
        base.version() + 1,
        List.of(),
        Map.of(),
        null,
        Map.of(),
        null,
        0,
        0,
        0,
        null,
        Map.of(),
        null,
        split);
  }

  public static MetadataDelta createStoreDelta(ClusterMetadata base, long storeId) {
    return new MetadataDelta(
        base.version() + 1,
        List.of(),
        Map.of(),
        null,
        Map.of(),
        null,
        0,
        0,
        0,
        null,
        Map.of(),
        null,
        null,
        storeId,
        null);
  }

  /** Ignores the restore epoch, since a restored log holds deltas from before the restore. */
  public boolean followsVersion(long baseVersion) {
    return MetadataVersions.getSequence(version) == MetadataVersions.getSequence(baseVersion) + 1;
  }

  public ClusterMetadata applyTo(ClusterMetadata base) {
    if (!followsVersion(base.version())) {
      throw new IllegalArgumentException(
          "delta version " + version + " does not follow metadata version " + base.version());
    }
    Catalog newCatalog =
        catalogDelta == null
            ? Objects.requireNonNullElse(catalog, base.catalog())
            : catalogDelta.applyTo(base.catalog());
    Map<Integer, Long> newCounts = new TreeMap<>(base.replayedEventCounts());
    newCounts.putAll(replayedEventCounts);
    newCounts.keySet().removeIf(viewId -> newCatalog.findView(viewId) == null);
    List<CommandOutcome> newCommands = new ArrayList<>(base.recentCommands());
    if (outcome != null) {
      newCommands.add(outcome);
      if (newCommands.size() > MAX_RECENT_COMMAND_COUNT) {
        newCommands.removeFirst();
      }
    }
    return new ClusterMetadata(
        base.version() + 1 + skippedVersionCount,
        base.clusterId(),
        nodes.isEmpty() ? base.nodes() : mergeNodes(base),
        placements.getOrDefault(ClusterMetadata.METADATA_GROUP, base.metadataPlacement()),
        placements.isEmpty() && split == null ? base.partitions() : mergePartitions(base),
        newCatalog,
        newCounts,
        newCommands,
        Math.max(featureLevel, base.featureLevel()),
        mergeHistory(base),
        recordedStarts.isEmpty() && split == null ? base.recordedStarts() : mergeStarts(base),
        featureLevel == FeatureLevels.SECOND || (featureLevel == 0 && featureLevelTimeMillis != 0)
            ? featureLevelTimeMillis
            : base.secondLevelTimeMillis(),
        split == null ? base.split() : split,
        storeId == null ? base.storeId() : storeId,
        leaderZones == null ? base.leaderZones() : leaderZones);
  }

  private ClusterHistory mergeHistory(ClusterMetadata base) {
    if (skippedVersionCount > 0) {
      long first = MetadataVersions.getSequence(version);
      return new SkippedVersions(first, first + skippedVersionCount - 1).addIdTo(base.history());
    }
    return history == null ? base.history() : history;
  }

  private Map<Integer, RecordedStart> mergeStarts(ClusterMetadata base) {
    Map<Integer, RecordedStart> starts = new TreeMap<>(base.recordedStarts());
    starts.putAll(recordedStarts);
    int logCount = (split == null ? base.getSplit() : split).getLogCount();
    starts.keySet().removeIf(partition -> partition >= logCount);
    return starts;
  }

  private List<NodeEntry> mergeNodes(ClusterMetadata base) {
    Map<Integer, NodeEntry> nodesById = new TreeMap<>();
    base.nodes().forEach(node -> nodesById.put(node.id(), node));
    nodes.forEach(node -> nodesById.put(node.id(), node));
    return List.copyOf(nodesById.values());
  }

  private List<Placement> mergePartitions(ClusterMetadata base) {
    List<Placement> partitions = new ArrayList<>(base.partitions());
    placements.forEach(
        (groupId, placement) -> {
          if (groupId != ClusterMetadata.METADATA_GROUP) {
            partitions.set(groupId, placement);
          }
        });
    if (split != null && split.getPartitionCount() > partitions.size()) {
      partitions.addAll(List.copyOf(partitions));
    }
    return partitions;
  }
}
