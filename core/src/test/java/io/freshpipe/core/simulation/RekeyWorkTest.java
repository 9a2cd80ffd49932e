package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.RekeyFixture.NEW_KEY;
import static io.freshpipe.core.simulation.RekeyFixture.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the bytes that the rekey of one busy first key scans. */
class RekeyWorkTest {
  private static final int BATCH_COUNT = 20;
  private static final int BATCH_SIZE = 100;

  @Test
  void retriesOfABusyKeyCauseNoScanOfItsOtherEvents() {
    assertThat(countScannedBytes(/* hasRetries= */ true, /* hasErasure= */ false))
        .isLessThan(countScannedBytes(false, false) * 3 / 2);
  }

  @Test
  void erasedKeyCausesNoScanOfABusyKeysOtherEvents() {
    assertThat(countScannedBytes(/* hasRetries= */ false, /* hasErasure= */ true))
        .isLessThan(countScannedBytes(false, false) * 3 / 2);
  }

  /** Each batch is about one range of the rekey. Its first event has the card {@code erased}. */
  private static long countScannedBytes(boolean hasRetries, boolean hasErasure) {
    DirectedCluster test = new DirectedCluster(3, 1);
    try (RekeyFixture fixture = new RekeyFixture(test, 2 * BATCH_SIZE)) {
      SimulatedClient client = test.connectClient();
      if (hasErasure) {
        test.runCommand(1, new AdminCommand.Erase("card", "erased", false, 1, 2));
        test.timeline.runFor(Timeline.SECOND);
      }
      for (int batch = 0; batch < BATCH_COUNT; batch++) {
        long time = test.timeline.getWallMillis();
        writeEvents(test, client, batch, BATCH_SIZE, time);
        if (hasRetries) {
          writeEvents(test, client, batch, 2, time + 1001);
        }
      }
      test.applyPipeline(1, NEW_KEY);
      test.waitUntilReady("ips", 1);

      assertThat(test.readKey(client, new KeyRead("ips", "ip")).features().getValue("count"))
          .isEqualTo((long) BATCH_COUNT * BATCH_SIZE);
      return fixture.workers.countScanPageBytes();
    }
  }

  private static void writeEvents(
      DirectedCluster test, SimulatedClient client, int batch, int eventCount, long time) {
    List<Map<String, ?>> events =
        IntStream.range(0, eventCount)
            .<Map<String, ?>>mapToObj(
                index ->
                    Map.of(
                        "event_id",
                        batch + "-" + index,
                        "event_time",
                        time,
                        "card",
                        index == 0 ? "erased" : "busy",
                        "device",
                        "busy",
                        "ip",
                        "ip"))
            .toList();
    assertThat(test.writeEvents(client, STREAM, events)).allMatch(WriteResult::isAcknowledged);
  }
}
