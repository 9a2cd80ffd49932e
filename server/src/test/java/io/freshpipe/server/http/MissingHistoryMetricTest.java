package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.report.NodeActivity;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.core.storage.rowstore.RowStoreManager;
import io.freshpipe.protocol.catalog.Catalog;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissingHistoryMetricTest {
  @ParameterizedTest
  @CsvSource({"the node has not yet heard from the cluster, NaN", ", 0"})
  void isZeroOnlyOnceTheNodeHasBeenReady(String startingReason, double expectedValue) {
    NodeHealth health =
        new NodeHealth(
            startingReason,
            List.of(),
            Map.of(),
            null,
            false,
            List.of(),
            List.of(),
            NodeActivity.NONE,
            List.of(),
            null);
    NodeMetrics sample =
        new NodeMetrics(
            List.of(),
            new NodeReport(List.of(), List.of(), 1, 2, 3, health),
            0,
            1,
            Map.of(),
            new RowStoreManager.Statistics(0, 0, 0, 0, 0, 0, 0, 0),
            0,
            0,
            Map.of(),
            0,
            0,
            0,
            List.of(),
            List.of(),
            Map.of(),
            null);

    assertThat(NodeMetricsEncoder.encodeSample(sample, Catalog.EMPTY))
        .filteredOn(metric -> metric.getMetadata().getName().endsWith("history_missing_offsets"))
        .map(metric -> ((GaugeSnapshot) metric).getDataPoints().getFirst().getValue())
        .containsExactly(expectedValue);
  }
}
