package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * On full disks, a burst takes the leader's log further over the memory limit than the followers'.
 */
class FullTailTest {
  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1, 4 << 20);
  private int nextEventId;

  @BeforeEach
  void exceedMemoryLimit() {
    test.applyPipeline(
        1,
        """
        streams: {payments: {retention: 1d, fields: {card: string, note: string}, keys: {card: card}}}
        views: {totals: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}}
        """);
    test.waitUntilReady("totals", 1);
    List<SimulatedClient> clients = Stream.generate(test::connectClient).limit(16).toList();
    clients.forEach(client -> test.writeEvents(client, "payments", createEvents(1)));
    setDiskCapacity(0);
    test.cluster.getMachines().forEach(machine -> machine.getProcess().pause());
    clients.forEach(client -> test.startWrite(client, "payments", createEvents(200)));
    test.timeline.runFor(100 * MILLISECOND);
    test.cluster.getMachines().forEach(machine -> machine.getProcess().resume());
    test.timeline.runFor(5 * SECOND);
  }

  @Test
  void readsStayFresh() {
    assertThat(test.readKey(test.connectClient(), new KeyRead("totals", "c")).status())
        .isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void writesResumeAfterARestartWithMoreSpace() {
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    setDiskCapacity(1L << 40);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);

    assertThat(test.writeEvents(test.connectClient(), "payments", createEvents(1)))
        .allMatch(WriteResult::isAcknowledged);
  }

  private void setDiskCapacity(long capacityBytes) {
    test.cluster
        .getMachines()
        .forEach(machine -> machine.getDisk().getFiles().setCapacityBytes(capacityBytes));
  }

  private List<Map<String, Object>> createEvents(int eventCount) {
    return IntStream.range(0, eventCount)
        .mapToObj(
            _ ->
                Map.<String, Object>of(
                    "event_id",
                    nextEventId++,
                    "event_time",
                    test.timeline.getWallMillis(),
                    "card",
                    "c",
                    "note",
                    "n".repeat(1000)))
        .toList();
  }
}
