package io.freshpipe.core.node;

import io.freshpipe.core.log.write.HotKeyTracker;
import io.freshpipe.core.log.write.IngestStatistics;
import io.freshpipe.core.metadata.report.NodeActivity;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.report.PurgeReport;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges the reports and metrics of a node's shards. The first of each list is the control plane's.
 */
final class ShardReports {
  private ShardReports() {}

  static NodeReport mergeReports(List<NodeReport> reports, long memoryLimitBytes) {
    if (reports.size() == 1) {
      return reports.getFirst();
    }
    Map<Integer, NodeReport.View> viewsById = new TreeMap<>();
    concatLists(reports, NodeReport::views)
        .forEach(view -> viewsById.merge(view.viewId(), view, ShardReports::mergeViews));
    return new NodeReport(
        concatLists(reports, NodeReport::replicas),
        List.copyOf(viewsById.values()),
        reports.stream().mapToLong(NodeReport::usedMemoryBytes).sum(),
        memoryLimitBytes,
        reports.getFirst().freeDiskBytes(),
        mergeHealth(reports.stream().map(NodeReport::health).toList()));
  }

  static NodeMetrics mergeMetrics(List<NodeMetrics> samples, long memoryLimitBytes) {
    NodeMetrics first = samples.getFirst();
    Map<Integer, IngestStatistics.Sample> streamsById = new TreeMap<>();
    concatLists(samples, NodeMetrics::streams)
        .forEach(
            stream -> streamsById.merge(stream.streamId(), stream, ShardReports::mergeStreams));
    return new NodeMetrics(
        concatLists(samples, NodeMetrics::partitions).stream()
            .sorted(Comparator.comparingInt(NodeMetrics.Partition::partition))
            .toList(),
        mergeReports(samples.stream().map(NodeMetrics::report).toList(), memoryLimitBytes),
        samples.stream().mapToLong(NodeMetrics::slackNanos).min().orElseThrow(),
        samples.stream().mapToDouble(NodeMetrics::allowedWorkers).min().orElseThrow(),
        first.backgroundNanos(),
        samples.stream().map(NodeMetrics::rows).reduce(ShardReports::mergeRows).orElseThrow(),
        first.logTailBytes(),
        first.recentIdBytes(),
        mergeMaps(samples, NodeMetrics::transferCounts, Long::sum),
        samples.stream().mapToLong(NodeMetrics::sentFrameCount).sum(),
        samples.stream().mapToLong(NodeMetrics::sentFrameBytes).sum(),
        first.clockErrorMillis(),
        List.copyOf(streamsById.values()),
        first.sources(),
        mergeMaps(samples, NodeMetrics::rejectedRecordCounts, ShardReports::addCounts),
        HotKeyTracker.mergeEstimates(
            samples.stream().map(NodeMetrics::hottestKey).filter(Objects::nonNull).toList()));
  }

  private static NodeReport.View mergeViews(NodeReport.View first, NodeReport.View second) {
    List<NodeReport.View> views = List.of(first, second);
    return new NodeReport.View(
        first.viewId(),
        concatLists(views, NodeReport.View::partitions),
        findFirstReason(views, NodeReport.View::throttleReason),
        findFirstReason(views, NodeReport.View::failure));
  }

  private static NodeHealth mergeHealth(List<NodeHealth> parts) {
    return new NodeHealth(
        findFirstReason(parts, NodeHealth::startingReason),
        ProducerMonitor.mergeProducers(concatLists(parts, NodeHealth::blockedProducers)),
        mergeMaps(parts, NodeHealth::rejectedRecordCounts, ShardReports::addCounts),
        findFirstReason(parts, NodeHealth::clockProblem),
        parts.stream().anyMatch(NodeHealth::hasWrongClock),
        concatLists(parts, NodeHealth::oversizedGroupIds).stream().distinct().toList(),
        concatLists(parts, NodeHealth::topicReaders),
        NodeActivity.merge(parts.stream().map(NodeHealth::activity).toList()),
        concatLists(parts, NodeHealth::rekeys),
        findFirstReason(parts, NodeHealth::storeProblem),
        parts.stream()
            .map(NodeHealth::purge)
            .filter(Objects::nonNull)
            .reduce(PurgeReport::mergeReport)
            .orElse(null),
        parts.stream().mapToLong(NodeHealth::maxLogAppendTime).max().orElse(0),
        parts.stream().mapToLong(NodeHealth::clusterTimeMillis).min().orElse(0),
        concatLists(parts, NodeHealth::getEarlierClients));
  }

  private static IngestStatistics.Sample mergeStreams(
      IngestStatistics.Sample first, IngestStatistics.Sample second) {
    return new IngestStatistics.Sample(
        first.streamId(),
        first.recordCount() + second.recordCount(),
        first.delaySumMillis() + second.delaySumMillis(),
        Math.max(first.lastLogAppendTime(), second.lastLogAppendTime()),
        first.conflictCount() + second.conflictCount());
  }

  private static RowStoreManager.Statistics mergeRows(
      RowStoreManager.Statistics first, RowStoreManager.Statistics second) {
    return new RowStoreManager.Statistics(
        first.baseBytes() + second.baseBytes(),
        first.residentBaseBytes() + second.residentBaseBytes(),
        first.chainBytes() + second.chainBytes(),
        first.cachedRowBytes() + second.cachedRowBytes(),
        first.mergeCount() + second.mergeCount(),
        first.rowLoadCount() + second.rowLoadCount(),
        first.mergedBytes() + second.mergedBytes(),
        first.rebuildCount() + second.rebuildCount());
  }

  private static int addCounts(int first, int second) {
    return Math.clamp((long) first + second, 0, Integer.MAX_VALUE);
  }

  private static <P, T> List<T> concatLists(List<P> parts, Function<P, List<T>> getList) {
    return parts.stream().flatMap(part -> getList.apply(part).stream()).toList();
  }

  private static <P, K extends Comparable<K>, V> Map<K, V> mergeMaps(
      List<P> parts, Function<P, Map<K, V>> getMap, BinaryOperator<V> mergeValues) {
    Map<K, V> merged = new TreeMap<>();
    parts.forEach(
        part -> getMap.apply(part).forEach((key, value) -> merged.merge(key, value, mergeValues)));
    return merged;
  }

  private static <P> @Nullable String findFirstReason(
      List<P> parts, Function<P, @Nullable String> getReason) {
    for (P part : parts) {
      String reason = getReason.apply(part);
      if (reason != null) {
        return reason;
      }
    }
    return null;
  }
}
