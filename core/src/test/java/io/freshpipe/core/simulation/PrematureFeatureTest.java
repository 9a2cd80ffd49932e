package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.core.log.state.LogTuning;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view that is applied while all clocks are ahead by more than the retention. */
class PrematureFeatureTest {
  private static final String PIPELINE =
      """
      streams: {accounts: {retention: 1h, fields: {status: string, card: string}, keys: {card: card}}}
      views:
        account:
          version: %d
          entity: card
          features:
            status: {stream: accounts, function: last, value: status}
            total: {stream: accounts, function: count, window: 10m}
      """;

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void includesTheEventsThatItsFirstRowsIgnored(int indexNodeCount) {
    var shape =
        new SimulatedCluster.Shape(
            3, indexNodeCount, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT);
    try (DirectedCluster nodes = new DirectedCluster(shape)) {
      nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(86_400_000));
      nodes.timeline.runFor(5 * SECOND);
      nodes.applyPipeline(1, PIPELINE.lines().findFirst().orElseThrow());
      // The features of a younger stream get no earliest event time.
      nodes.timeline.runFor(130 * SECOND);
      for (int version = 1; version <= 2; version++) {
        nodes.applyPipeline(1, PIPELINE.formatted(version));
        nodes.waitUntilReady("account", version);
      }
      nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(0));
      nodes.timeline.runFor(SECOND);
      SimulatedClient client = nodes.connectClient();
      Map<String, Object> event =
          Map.of(
              "event_id",
              "a",
              "event_time",
              nodes.timeline.getWallMillis(),
              "card",
              "c",
              "status",
              "open");

      nodes.writeEvents(client, "accounts", List.of(event));
      nodes.timeline.runFor(10 * SECOND);

      for (int version = 1; version <= 2; version++) {
        assertThat(
                nodes.readKey(client, new KeyRead("account", version, "c")).features().getValues())
            .isEqualTo(Map.of("status", "open", "total", 1L));
      }
    }
  }
}
