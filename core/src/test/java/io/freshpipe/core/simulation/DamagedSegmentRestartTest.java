package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Session;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DamagedSegmentRestartTest {
  private static final int PARTITION_COUNT = 6;

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, PARTITION_COUNT);

  @Test
  void nodeIsReadyLongBeforeItsPeersWouldSealTheDamagedRecords() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      fixture.writeEvents(new Session(), DirectedCluster.findKey(partition, PARTITION_COUNT), 5);
    }
    fixture.test.timeline.runUntil(
        () -> !listSealingMachines().isEmpty(), 90 * SECOND, 100 * MILLISECOND);
    fixture.test.timeline.runFor(SECOND);
    SimulatedMachine machine = listSealingMachines().getFirst();
    String segment = machine.getDisk().listHistoryFiles().getFirst();
    String directory = segment.substring(0, segment.lastIndexOf('/'));
    assertThat(fixture.test.cluster.getMachines())
        .filteredOn(each -> !each.getDisk().getFiles().listFiles(directory).isEmpty())
        .containsExactly(machine);

    machine.killProcess();
    MemoryFileStore files = machine.getDisk().getFiles();
    files.corruptByte(segment, files.listFiles(directory).getFirst().sizeBytes() - 1);
    machine.getDisk().deleteRowFiles();
    machine.startProcess();

    assertThat(
            fixture.test.timeline.runUntil(
                () -> machine.getProcess().getNode().findUnreadyReason() == null,
                4 * SECOND,
                100 * MILLISECOND))
        .as(() -> machine.getProcess().getNode().findUnreadyReason())
        .isTrue();
  }

  private List<SimulatedMachine> listSealingMachines() {
    return fixture.test.cluster.getMachines().stream()
        .filter(machine -> !machine.getDisk().listHistoryFiles().isEmpty())
        .toList();
  }
}
