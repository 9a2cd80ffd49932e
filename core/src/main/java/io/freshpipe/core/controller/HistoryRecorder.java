package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.restore.LocalHistory;
import io.freshpipe.core.metadata.restore.LogStart;
import io.freshpipe.core.metadata.restore.RecordedStart;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.protocol.message.ClusterHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the metadata leader's changes to the {@link ClusterHistory} and the recorded log starts.
 */
final class HistoryRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryRecorder.class);

  private final LocalHistory localHistory;
  private final Map<Integer, LogStart> reportedStarts = new TreeMap<>();
  private final Map<Integer, Long> reportedStartOffsets = new TreeMap<>();
  private final Map<Integer, Integer> reportedLossCounts = new TreeMap<>();

  HistoryRecorder(LocalHistory localHistory) {
    this.localHistory = localHistory;
  }

  void addReport(LocalHistory.Report report) {
    reportedStarts.putAll(report.starts());
    reportedStartOffsets.putAll(report.startOffsets());
    reportedLossCounts.putAll(report.lossCounts());
  }

  /**
   * Makes the next report delta record a loss of the metadata group, if {@code metadata} is the
   * newest.
   */
  void addMetadataLoss(ClusterMetadata metadata) {
    reportedLossCounts.put(
        ClusterMetadata.METADATA_GROUP,
        metadata.getRecordedStart(ClusterMetadata.METADATA_GROUP).lossCount());
  }

  /** Returns the delta that must precede all others after a full stop, or null. */
  @Nullable MetadataDelta createOpeningDelta(ClusterMetadata metadata) {
    if (localHistory.isOpen()) {
      return null;
    }
    MetadataDelta delta =
        MetadataDelta.createOpeningDelta(
            metadata, addId(metadata, localHistory.isMarkedRestored()));
    return metadata.awaitsTopicHolds()
        ? delta.withCatalog(
            metadata,
            RetentionHorizons.recordRestore(LaterTopics.recordUnknownChanges(metadata.catalog())))
        : delta;
  }

  /** Returns the delta that records the reports, or null. Any loss invalidates all sessions. */
  @Nullable MetadataDelta createReportDelta(ClusterMetadata metadata) {
    // The metadata keeps no start of a split's discarded child.
    int logCount = metadata.getSplit().getLogCount();
    reportedStarts.keySet().removeIf(partition -> partition >= logCount);
    reportedLossCounts.keySet().removeIf(partition -> partition >= logCount);
    Map<Integer, RecordedStart> changes = new TreeMap<>();
    reportedStarts.forEach(
        (partition, start) -> {
          RecordedStart recorded = metadata.getRecordedStart(partition);
          // A log commits one start for each history id, so that of another id is outdated.
          if (start.historyId().equals(metadata.history().getCurrentId())
              && start.id() != recorded.id()) {
            // A split's unlisted child has only copies, and may replace a discarded one.
            boolean isIntact =
                start.includesStart(recorded) || partition >= metadata.getPartitionCount();
            int lossCount = recorded.lossCount() + (isIntact ? 0 : 1);
            Long offset = reportedStartOffsets.get(partition);
            RecordedStart.Position position =
                offset == null ? null : new RecordedStart.Position(start.historyId(), offset);
            changes.put(partition, new RecordedStart(start.id(), lossCount, position));
          }
        });
    reportedLossCounts.forEach(
        (partition, lossCount) -> {
          RecordedStart recorded = metadata.getRecordedStart(partition);
          if (lossCount == recorded.lossCount()) {
            changes.put(
                partition, changes.getOrDefault(partition, recorded).withLossCount(lossCount + 1));
          }
        });
    reportedStarts.clear();
    reportedStartOffsets.clear();
    reportedLossCounts.clear();
    if (changes.isEmpty()) {
      return null;
    }
    List<Integer> truncatedPartitions =
        changes.entrySet().stream()
            .filter(
                change ->
                    change.getValue().lossCount()
                        > metadata.getRecordedStart(change.getKey()).lossCount())
            .map(Map.Entry::getKey)
            .toList();
    ClusterHistory history = null;
    if (!truncatedPartitions.isEmpty()) {
      LOG.warn(
          "Partitions {} (-1 is the metadata) were recovered, or started from older disks, and may have lost acknowledged events; every session is refused once",
          truncatedPartitions);
      history = addId(metadata, true);
    }
    return MetadataDelta.createHistoryDelta(metadata.version() + 1, history, changes);
  }

  private ClusterHistory addId(ClusterMetadata metadata, boolean invalidatesEarlierIds) {
    return metadata
        .history()
        .withId(localHistory.createId(metadata.version() + 1), invalidatesEarlierIds);
  }
}
