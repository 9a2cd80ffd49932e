package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.compute.pipeline.ApplyOptions;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.metadata.report.NodeReport.ViewPartition;
import io.freshpipe.core.serving.index.AnswerComposers;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VersionReportsTest {
  private final ManualTaskExecutor executor = new ManualTaskExecutor();
  private final AnswerComposers composers = new AnswerComposers();
  private Catalog catalog = Catalog.EMPTY;

  @BeforeEach
  void applyVersions() {
    applyPipeline(
        """
        streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}
        views:
          cards:
            version: 1
            entity: card
            features: {hourly: {stream: payments, function: count, window: 1h}}
        """);
    catalog =
        catalog.withViews(List.of(catalog.views().getFirst().withState(ViewState.READY, null)));
    applyPipeline(
        """
        views:
          cards:
            version: 2
            entity: card
            features:
              hourly: {stream: payments, function: count, window: 1h}
              daily: {stream: payments, function: count, window: 1d}
            derived: {earlier: daily - hourly}
        """);
    composers.applyCatalog(catalog, executor);
  }

  @Test
  void versionIsServedOnlyOnceItsDerivedFeaturesAreCompiled() {
    assertThat(isVersionServed(true)).isFalse();

    executor.runUntilIdle();

    assertThat(isVersionServed(true)).isTrue();
  }

  @Test
  void versionIsNotServedWithoutItsReusedGroup() {
    executor.runUntilIdle();

    assertThat(isVersionServed(false)).isFalse();
  }

  private boolean isVersionServed(boolean isReusedGroupServed) {
    List<NodeReport.View> groups =
        List.of(createGroupReport(1, isReusedGroupServed), createGroupReport(2, true));
    return VersionReports.combineReports(groups, catalog, composers)
        .getLast()
        .partitions()
        .getFirst()
        .serving();
  }

  private static NodeReport.View createGroupReport(int groupId, boolean isServed) {
    return new NodeReport.View(groupId, List.of(new ViewPartition(0, isServed, 0, 0)), null, null);
  }

  private void applyPipeline(String yaml) {
    catalog = PipelineCompiler.apply(catalog, yaml, new ApplyOptions(0, false, 1)).catalog();
  }
}
