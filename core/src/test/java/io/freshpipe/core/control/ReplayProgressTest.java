package io.freshpipe.core.control;

import static org.assertj.core.api.Assertions.assertThat;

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
    ClusterMetadata metadata =
        new ClusterMetadata(
            1,
            "cluster",
            List.of(),
            new Placement(List.of(1, 2, 3), List.of(1, 2, 3), 1),
            List.of(),
            Catalog.EMPTY,
            Map.of(1, 50L, 2, 49L),
            List.of(),
            FeatureLevels.FOURTH);

    assertThat(progress.collectUnstoredCounts(metadata)).isEqualTo(Map.of(2, 50L, 3, 50L));
  }
}
