package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FullReceiverTest {
  private static final long REPLACEMENT_DELAY_MILLIS = 600_000;

  @AutoClose
  private final DirectedCluster test =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              4,
              0,
              1,
              MILLISECOND,
              1L << 30,
              1L << 30,
              REPLACEMENT_DELAY_MILLIS,
              new LogTuning(10_000, 2 * SECOND, 500)));

  @Test
  void drainLeavesAReceiverThatFillsUp() {
    writeOldHistory();
    List<Integer> hostIds = getPlacement().hosts();
    int receiverId = test.listNodesExcept(hostIds).getFirst();
    SimulatedMachine receiver = test.cluster.getMachines().get(receiverId - 1);
    receiver.getProcess().setWorkersStalled(WorkClass.REPAIR, true);
    test.runCommand(1, new AdminCommand.Drain(hostIds.getLast()));
    test.waitUntil(() -> getPlacement().isMoving());
    SimulatedMachine spare = test.cluster.addMachine();
    spare.startProcess();

    receiver.getDisk().getFiles().setCapacityBytes(512 << 20);
    receiver.getProcess().setWorkersStalled(WorkClass.REPAIR, false);

    assertThat(test.timeline.runUntil(() -> !getPlacement().isMoving(), 90 * SECOND)).isTrue();
    assertThat(getPlacement().hosts()).contains(spare.getId()).doesNotContain(receiverId);
  }

  @Test
  void statusNamesADrainWithoutAReceiverUntilSpaceIsAdded() {
    writeOldHistory();
    List<Integer> hostIds = getPlacement().hosts();
    int receiverId = test.listNodesExcept(hostIds).getFirst();
    SimulatedMachine receiver = test.cluster.getMachines().get(receiverId - 1);
    receiver.getDisk().getFiles().setCapacityBytes(512 << 20);
    test.timeline.runFor(5 * SECOND);
    assertThat(test.readStatus(receiverId).placementProblem()).isNull();

    test.runCommand(1, new AdminCommand.Drain(hostIds.getLast()));
    test.timeline.runFor(10 * SECOND);
    assertThat(test.readStatus(receiverId).placementProblem())
        .contains("free disk space", "partitions [0]");

    receiver.getDisk().getFiles().setCapacityBytes(100L << 30);
    test.timeline.runFor(60 * SECOND);
    assertThat(test.readStatus(receiverId).placementProblem()).isNull();
    assertThat(getPlacement().target()).contains(receiverId);
  }

  /** Recent history is copied at any level of free space. */
  private void writeOldHistory() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    SimulatedClient client = test.connectClient();
    for (int round = 0; round < 4; round++) {
      long nowMillis = test.timeline.getWallMillis();
      test.writeEvents(
          client,
          "payments",
          IntStream.range(1000 * round, 1000 * (round + 1))
              .mapToObj(id -> Map.of("event_id", id, "event_time", nowMillis, "card", "c" + id))
              .toList());
      test.timeline.runFor(70 * SECOND);
    }
  }

  private Placement getPlacement() {
    return test.cluster.getNewestMetadata().getPlacement(0);
  }
}
