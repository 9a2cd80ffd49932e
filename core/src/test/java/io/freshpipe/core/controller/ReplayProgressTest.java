package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplayProgressTest {
  /** Otherwise every heartbeat would carry the count of each finished version. */
  @Test
  void omitsTheCountsThatTheMetadataHas() {
    ReplayProgress progress = new ReplayProgress();
    List.of(1, 2, 3).forEach(viewId -> progress.raiseCount(viewId, 50));
    ClusterMetadata metadata = createMetadata(Catalog.EMPTY, Map.of(1, 50L, 2, 49L));

    assertThat(progress.collectUnstoredCounts(metadata)).isEqualTo(Map.of(2, 50L, 3, 50L));
  }

  @Test
  void keepsTheTotalOfAPartitionWithoutReports() {
    Catalog catalog =
        PipelineCompiler.apply(
                Catalog.EMPTY,
                """
                streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}
                views:
                  totals: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}
                """,
                0)
            .catalog();
    ClusterMetadata metadata = createMetadata(catalog, Map.of());
    int viewId = catalog.findView("totals", 1).definition().id();
    NodeReport.View view =
        new NodeReport.View(
            viewId, List.of(new NodeReport.ViewPartition(0, false, 10, 50)), null, null);
    NodeReport report = new NodeReport(List.of(), List.of(view), 0, 0, 0, NodeHealth.HEALTHY);
    ReplayProgress progress = new ReplayProgress();

    progress.measureViews(metadata, List.of(new IndexedReport(report)), 0);
    progress.measureViews(metadata, List.of(), 1);

    assertThat(progress.getTotalEventCount(viewId)).isEqualTo(50);
  }

  private static ClusterMetadata createMetadata(Catalog catalog, Map<Integer, Long> eventCounts) {
    return new ClusterMetadata(
        1,
        "cluster",
        List.of(),
        new Placement(List.of(1, 2, 3), List.of(1, 2, 3), 1),
        List.of(new Placement(List.of(1, 2, 3), List.of(1, 2, 3), 1)),
        catalog,
        eventCounts,
        List.of(),
        FeatureLevels.FOURTH);
  }
}
