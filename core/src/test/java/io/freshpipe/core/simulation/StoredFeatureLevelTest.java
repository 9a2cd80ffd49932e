package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FeatureLevels;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Data whose feature level is below the lowest at which this release runs. */
class StoredFeatureLevelTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);

  @Test
  void fullStopRaisesTheStoredLevelOnlyToTheLowestSupportedOne() {
    ThirdLevelData.restartCluster(test);

    assertThat(test.cluster.getMachines())
        .extracting(machine -> machine.getProcess().getNode().getMetadata().featureLevel())
        .containsOnly(FeatureLevels.FOURTH);
  }
}
