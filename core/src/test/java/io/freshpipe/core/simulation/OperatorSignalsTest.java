package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorSignalsTest {
  @Test
  void nodeWithoutPartitionsIsUnreadyWhileIsolated() {
    try (DirectedCluster fixture = new DirectedCluster(4, 1)) {
      List<Integer> hostIds = fixture.cluster.getNewestMetadata().getPlacement(0).hosts();
      List<Integer> spareIds = fixture.listNodesExcept(hostIds);
      SimulatedNode spare = fixture.cluster.findProcess(spareIds.getFirst()).getNode();
      fixture.waitUntil(() -> spare.findUnreadyReason() == null);

      fixture.cutLinks(spareIds, hostIds);
      fixture.timeline.runFor(10 * SECOND);
      assertThat(spare.findUnreadyReason()).contains("no contact with a metadata leader");

      fixture.restoreLinks();
      fixture.waitUntil(() -> spare.findUnreadyReason() == null);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 10", "false, 0", "false, 10"})
  void finalizationIsRefusedWhileANodeIsDown(boolean isUpgraded, long downtimeSeconds) {
    int featureLevel = FeatureLevels.SUPPORTED.max();
    try (DirectedCluster fixture = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION)) {
      for (SimulatedMachine machine : fixture.cluster.getMachines()) {
        machine.killProcess();
        machine.setNextRelease(isUpgraded);
        machine.startProcess();
        fixture.timeline.runFor(5 * SECOND);
      }
      for (SimulatedMachine machine : fixture.cluster.getMachines().subList(1, 3)) {
        machine.killProcess();
        fixture.timeline.runFor(downtimeSeconds * SECOND + SECOND / 10);

        AdminResult result = fixture.runCommand(1, new AdminCommand.FinalizeUpgrade());

        assertThat(result.status()).isEqualTo(AdminResult.Status.CONFLICT);
        assertThat(result.message()).contains("[" + machine.getId() + "]");
        assertThat(fixture.cluster.getNewestMetadata().featureLevel()).isEqualTo(featureLevel);
        machine.startProcess();
        fixture.timeline.runFor(5 * SECOND);
      }

      assertThat(fixture.runCommand(1, new AdminCommand.FinalizeUpgrade()).status())
          .isEqualTo(AdminResult.Status.OK);
      assertThat(fixture.cluster.getNewestMetadata().featureLevel())
          .isEqualTo(featureLevel + (isUpgraded ? 1 : 0));
    }
  }
}
