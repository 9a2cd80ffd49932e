package io.freshpipe.core.node;

import io.freshpipe.core.metadata.cluster.ReplayQueue;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.report.NodeReport.ViewPartition;
import io.freshpipe.core.serving.index.AnswerComposers;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports a version that is not yet {@code READY} as served only where it can be read. That takes
 * its own group, the groups that it reuses, and its compiled derived features.
 */
final class VersionReports {
  private VersionReports() {}

  /**
   * Returns {@code groupReports}, with the report under each such version's id replaced or added.
   */
  static List<NodeReport.View> combineReports(
      List<NodeReport.View> groupReports, Catalog catalog, AnswerComposers composers) {
    Map<Integer, NodeReport.View> reportsByGroupId = new TreeMap<>();
    groupReports.forEach(report -> reportsByGroupId.put(report.viewId(), report));
    Map<Integer, NodeReport.View> reports = new TreeMap<>(reportsByGroupId);
    for (ViewEntry view : ReplayQueue.listAdmittedVersions(catalog)) {
      if (reportsByGroupId.keySet().containsAll(view.listGroupIds())) {
        int viewId = view.definition().id();
        List<NodeReport.View> groups =
            view.listGroupIds().stream().map(reportsByGroupId::get).toList();
        reports.put(viewId, createReport(viewId, groups, composers));
      }
    }
    return List.copyOf(reports.values());
  }

  private static NodeReport.View createReport(
      int viewId, List<NodeReport.View> groups, AnswerComposers composers) {
    boolean isCompiled = composers.findComposer(viewId) != null;
    Map<Integer, Long> servedCountsByPartition =
        groups.stream()
            .flatMap(group -> group.partitions().stream())
            .filter(ViewPartition::serving)
            .collect(Collectors.groupingBy(ViewPartition::partition, Collectors.counting()));
    NodeReport.View ownGroup =
        groups.stream().filter(group -> group.viewId() == viewId).findFirst().orElse(null);
    return new NodeReport.View(
        viewId,
        Objects.requireNonNullElse(ownGroup, groups.getFirst()).partitions().stream()
            .map(
                replica ->
                    new ViewPartition(
                        replica.partition(),
                        isCompiled
                            && servedCountsByPartition.getOrDefault(replica.partition(), 0L)
                                == groups.size(),
                        ownGroup == null ? 0 : replica.replayedRecordCount(),
                        ownGroup == null ? 0 : replica.totalRecordCount()))
            .toList(),
        findFirstReason(
            groups.stream().map(NodeReport.View::throttleReason),
            isCompiled ? null : "compiling derived features"),
        findFirstReason(
            groups.stream().map(NodeReport.View::failure), composers.findFailure(viewId)));
  }

  private static @Nullable String findFirstReason(
      Stream<@Nullable String> reasons, @Nullable String defaultReason) {
    return reasons.filter(Objects::nonNull).findFirst().orElse(defaultReason);
  }
}
