package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.core.storage.history.StubInspector;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node is down for longer than the store keeps the objects that its stubs name. */
class OutdatedStubTest {
  @AutoClose
  private final StoreFixture fixture =
      new StoreFixture(1, 3, StoreFixture.createStorage(false), null);

  @Test
  void returnedNodeBuildsAViewFromTheNewObjects() {
    fixture.writeEvents(300);
    fixture.runSeconds(200);
    SimulatedMachine machine = fixture.getMachine(3);
    assertThat(StubInspector.countEvictedOffsets(machine.getDisk().getFiles(), 0)).isEqualTo(300);
    List<String> formerKeys = fixture.store.listSegmentKeys();
    machine.killProcess();
    // After a later event, the leaders merge the earlier segments, and delete their objects.
    fixture.writeEvents(1);
    fixture.runSeconds(100);
    assertThat(formerKeys).anyMatch(key -> !fixture.store.listSegmentKeys().contains(key));

    machine.startProcess();
    // The stubs stay outdated, and no peer supplies a base.
    machine.getProcess().setWorkersStalled(WorkClass.STORE_TRANSFER, true);
    setPeerReplaysStalled(true);
    fixture.runSeconds(5);
    fixture.applyVersion(2);
    fixture.runSeconds(60);
    assertThat(listPartitions(machine)).hasSize(4).anyMatch(partition -> !partition.serving());

    machine.getProcess().setWorkersStalled(WorkClass.STORE_TRANSFER, false);

    fixture.test.waitUntil(
        () -> listPartitions(machine).stream().allMatch(NodeReport.ViewPartition::serving));
    assertThat(listPartitions(machine))
        .extracting(NodeReport.ViewPartition::replayedRecordCount)
        .containsOnly(301L);
    setPeerReplaysStalled(false);
    fixture.test.waitUntilReady("totals", 2);
    fixture.assertTotals(2, 301);
  }

  private void setPeerReplaysStalled(boolean isStalled) {
    for (int nodeId : List.of(1, 2)) {
      fixture.getMachine(nodeId).getProcess().setWorkersStalled(WorkClass.REPLAY, isStalled);
    }
  }

  private static List<NodeReport.ViewPartition> listPartitions(SimulatedMachine machine) {
    return machine.getProcess().getNode().collectMetrics().report().views().stream()
        .flatMap(view -> view.partitions().stream())
        .toList();
  }
}
