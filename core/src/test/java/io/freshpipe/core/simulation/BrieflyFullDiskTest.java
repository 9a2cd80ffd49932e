package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.Placement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica falls behind on a nearly full disk, and a fourth node has space. */
class BrieflyFullDiskTest {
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
              ControlPlane.DEFAULT_REPLACEMENT_DELAY.toMillis(),
              new LogTuning(10_000, 2 * SECOND, 500)));

  @Test
  void replicaStaysIfSpaceReturnsWithinTheReplacementDelay() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    SimulatedClient client = test.connectClient();
    Placement placement = test.cluster.getNewestMetadata().getPlacement(0);
    SimulatedMachine machine = test.cluster.getMachines().get(placement.target().getLast() - 1);
    // Small recent files are exempt from the check of free space, so some must be over 2 minutes
    // old.
    machine.getDisk().getFiles().setCapacityBytes(512 << 20);
    test.cutLinks(List.of(machine.getId()), test.listNodesExcept(List.of(machine.getId())));
    for (int round = 0; round < 3; round++) {
      long timeMillis = test.timeline.getWallMillis();
      test.writeEvents(
          client,
          "payments",
          IntStream.range(0, 1000)
              .mapToObj(
                  id ->
                      Map.of(
                          "event_id", timeMillis + "-" + id, "event_time", timeMillis, "card", "c"))
              .toList());
      test.timeline.runFor(90 * SECOND);
    }
    test.restoreLinks();

    test.timeline.runFor(60 * SECOND);

    assertThat(test.cluster.getNewestMetadata().getPlacement(0)).isEqualTo(placement);
    assertThat(countMissingOffsets(machine)).isPositive();
    machine.getDisk().getFiles().setCapacityBytes(1L << 40);
    test.waitUntil(() -> countMissingOffsets(machine) == 0);
  }

  private static long countMissingOffsets(SimulatedMachine machine) {
    return machine
        .getProcess()
        .getNode()
        .collectMetrics()
        .partitions()
        .getFirst()
        .missingOffsetCount();
  }
}
