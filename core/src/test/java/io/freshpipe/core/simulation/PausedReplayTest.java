package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PausedReplayTest {
  private static final long MEMORY_LIMIT_BYTES = 2000;
  private static final int EVENT_COUNT = 600;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 35d, fields: {card_id: string}, keys: {card: card_id}}
      views:
        cards:
          version: VERSION
          entity: card
          features:
            event_count: {stream: payments, function: count, window: VERSIONd}
      """;

  @AutoClose
  private final DirectedCluster fixture =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3, 0, 1, MILLISECOND, MEMORY_LIMIT_BYTES, 1L << 30, 60_000, LogTuning.DEFAULT));

  @Test
  void pausedReplayReleasesTheChainsThatBlockBackfill() {
    fixture.applyPipeline(1, PIPELINE.replace("VERSION", "1"));
    fixture.waitUntilReady("cards", 1);
    SimulatedClient client = fixture.connectClient();
    long eventTime = fixture.cluster.findProcess(1).getClock().getWallMillis();
    for (int index = 0; index < EVENT_COUNT; index++) {
      fixture.writeEvents(
          client,
          "payments",
          List.of(Map.of("event_id", "e-" + index, "event_time", eventTime, "card_id", "c-1")));
    }
    fixture.runCommand(1, new AdminCommand.Apply(PIPELINE.replace("VERSION", "2"), 20));
    fixture.timeline.runFor(10 * SECOND);
    assertThat(sumChainBytes()).isGreaterThan(MEMORY_LIMIT_BYTES / 2);

    fixture.runCommand(1, new AdminCommand.Pause("cards", 2));
    fixture.timeline.runFor(2 * SECOND);

    assertThat(sumChainBytes()).isZero();
    fixture.runCommand(1, new AdminCommand.Resume("cards", 2));
    fixture.timeline.runFor(30 * SECOND);
    fixture.waitUntilReady("cards", 2);
    assertThat(
            fixture
                .readKey(client, new KeyRead("cards", 2, "c-1"))
                .features()
                .getValue("event_count"))
        .isEqualTo((long) EVENT_COUNT);
  }

  private long sumChainBytes() {
    return IntStream.rangeClosed(1, 3)
        .mapToLong(
            id -> fixture.cluster.findProcess(id).getNode().collectMetrics().rows().chainBytes())
        .sum();
  }
}
