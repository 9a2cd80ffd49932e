package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.catalog.ErasureProgress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An erasure's last step, with a store so slow that a collection outlasts its interval. */
class SlowStorePurgeTest {
  @AutoClose
  private final ErasureFixture cluster =
      new ErasureFixture(
          0,
          3,
          0,
          3_600_000,
          1 << 20,
          new ObjectStorage(new MemoryObjectStore(), 900_000, true),
          null,
          _ -> {});

  private final List<SimulatedProcess> processes =
      cluster.test.cluster.getMachines().stream().map(SimulatedMachine::getProcess).toList();

  @BeforeEach
  void stallTransfersBeforeThePurge() {
    cluster.writePayments(1);
    cluster.eraseKey("card", ErasureFixture.CARD, true);
    cluster.test.waitUntil(() -> getProgress().rewrittenId() > 0);
    processes.forEach(process -> process.setWorkersStalled(WorkClass.STORE_TRANSFER, true));
    cluster.writePayments(1);
  }

  @Test
  void erasureCompletes() {
    runTransfers(1500, 400);
    assertThat(cluster.isComplete()).isTrue();
  }

  @Test
  void statusNamesAnOverduePurge() {
    runTransfers(100, 5000);
    assertThat(cluster.isComplete()).isFalse();
    assertThat(processes)
        .map(process -> process.getNode().collectMetrics().report().health().purge())
        .flatMap(purge -> Stream.ofNullable(purge.waitReason()).toList())
        .anyMatch(reason -> reason.toString().contains("the object store is slow"));
  }

  /** Gives each node one request to the store in each of {@code stepCount} steps. */
  private void runTransfers(int stepCount, long stepMillis) {
    for (int step = 0; step < stepCount && !cluster.isComplete(); step++) {
      cluster.test.timeline.runFor(stepMillis * Timeline.MILLISECOND);
      processes.forEach(
          process -> process.getNode().getScheduler().runNextSlice(WorkClass.STORE_TRANSFER));
    }
  }

  private ErasureProgress getProgress() {
    return cluster.getErasures().progress();
  }
}
