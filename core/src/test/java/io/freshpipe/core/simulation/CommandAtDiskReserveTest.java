package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CommandAtDiskReserveTest {
  @AutoClose private final DirectedCluster directed = new DirectedCluster(3, 1);

  @Test
  void droppingAStreamSucceeds() {
    directed.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    for (SimulatedMachine machine : directed.cluster.getMachines()) {
      MemoryFileStore files = machine.getDisk().getFiles();
      files.setReserveBytes(files.getFreeBytes());
    }

    AdminResult result = directed.runCommand(1, new AdminCommand.DropStream("payments"));

    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
  }
}
