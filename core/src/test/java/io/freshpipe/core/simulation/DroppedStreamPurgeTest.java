package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DroppedStreamPurgeTest {
  private static final String CARD = "card-4111111111111111";

  @Test
  void droppedStreamLeavesEveryWal() {
    try (DirectedCluster test = new DirectedCluster(3, 4)) {
      List<SimulatedMachine> machines = test.cluster.getMachines();
      test.applyPipeline(
          1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
      test.writeEvents(
          test.connectClient(),
          "payments",
          List.of(
              Map.of("event_id", "e", "event_time", test.timeline.getWallMillis(), "card", CARD)));
      test.timeline.runFor(SECOND);
      assertThat(machines).allMatch(machine -> machine.getDisk().hasTextInWal(CARD));
      machines.getLast().killProcess();

      test.runCommand(1, new AdminCommand.DropStream("payments"));
      test.timeline.runFor(10 * SECOND);
      machines.getLast().startProcess();
      test.timeline.runFor(150 * SECOND);

      assertThat(machines).noneMatch(machine -> machine.getDisk().hasTextInWal(CARD));
    }
  }
}
