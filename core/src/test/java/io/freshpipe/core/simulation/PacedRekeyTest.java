package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.operations.rekey.RekeyWorker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rekey on busy, distant nodes, where each scan takes several paced round trips. */
class PacedRekeyTest {
  private static final List<String> ENTITIES =
      List.of("card", "device", "merchant", "account", "email", "phone", "address");

  private int eventCount;

  /** With the delay, no pass takes under 3 s, as when a node's scans wait for each other's heap. */
  @ParameterizedTest
  @CsvSource({"0, 25", "4, 80"})
  void rekeyOfAStreamWithManyKeysEndsBesideItsWrites(int rangeDelaySeconds, int maxSeconds) {
    try (DirectedCluster nodes = new DirectedCluster(3, 2)) {
      nodes.applyPipeline(
          1,
          "streams: {payments: {retention: 1d, fields: {ip: string, %s}, keys: {%s}}}"
              .formatted(joinEntities("%s: string"), joinEntities("%1$s: %1$s")));
      nodes.cluster.getNetwork().setDistances(_ -> 35 * MILLISECOND);
      nodes
          .cluster
          .getMachines()
          .forEach(machine -> machine.getProcess().getClock().setLoopLoad(1));
      new SimulatedRekeyWorkers(
              nodes.cluster,
              RekeyWorker.DEFAULT_RANGE_OFFSETS,
              copier ->
                  (range, callback) ->
                      nodes.timeline.schedule(
                          rangeDelaySeconds * SECOND, () -> copier.copyRange(range, callback)))
          .startWorkers();
      nodes.timeline.runFor(5 * SECOND);
      SimulatedClient client = nodes.connectClient();
      writePayment(nodes, client);

      nodes.applyPipeline(
          1,
          "{streams: {payments: {keys: {ip: ip}}}, views: {ips: {version: 1, entity: ip, features: {count: {stream: payments, function: count, window: 1d}}}}}");
      long deadlineNanos = nodes.timeline.getNowNanos() + maxSeconds * SECOND;
      while (nodes.cluster.getNewestMetadata().catalog().isRekeying()) {
        assertThat(nodes.timeline.getNowNanos())
            .as("the rekey ends within %d s", maxSeconds)
            .isLessThan(deadlineNanos);
        writePayment(nodes, client);
      }

      nodes.waitUntilReady("ips", 1);
      assertThat(nodes.readKey(client, new KeyRead("ips", "ip")).features().getValue("count"))
          .isEqualTo((long) eventCount);
    }
  }

  private static String joinEntities(String format) {
    return ENTITIES.stream().map(format::formatted).collect(Collectors.joining(", "));
  }

  private void writePayment(DirectedCluster nodes, SimulatedClient client) {
    Map<String, Object> payment =
        new HashMap<>(
            Map.of(
                "event_id",
                ++eventCount,
                "event_time",
                nodes.timeline.getWallMillis(),
                "ip",
                "ip"));
    ENTITIES.forEach(entity -> payment.put(entity, "key-" + eventCount));
    assertThat(nodes.writeEvents(client, "payments", List.of(payment)))
        .allMatch(WriteResult::isAcknowledged);
  }
}
