package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.log.state.LogTuning;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IndexCatchUpBacklogTest {
  private static final int EVENT_COUNT = 400;
  private static final String NOTE = "n".repeat(10_000);

  @AutoClose
  private final DirectedCluster fixture =
      new DirectedCluster(
          new SimulatedCluster.Shape(
              3,
              2,
              1,
              MILLISECOND,
              4 << 20,
              1L << 30,
              3_600_000,
              new LogTuning(16 << 20, 600 * SECOND, 250_000)));

  @Test
  void replayEndsAlthoughItsCatchUpExceedsTheChainLimitOfAnIndexNode() {
    fixture.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}");
    SimulatedClient client = fixture.connectClient();
    for (int index = 0; index < EVENT_COUNT; index++) {
      fixture.writeEvents(
          client,
          "payments",
          List.of(
              Map.of(
                  "event_id",
                  index,
                  "event_time",
                  fixture.timeline.getWallMillis(),
                  "card",
                  "c",
                  "note",
                  NOTE)));
    }

    // Without merges, the feeder offers an empty base, and all events arrive as a catch-up.
    setReplicaMergesStalled(true);
    fixture.applyPipeline(
        1,
        """
        views:
          notes:
            version: 1
            entity: card
            features:
              last_note: {stream: payments, function: last, value: note}
              event_count: {stream: payments, function: count, window: 1d}
        """);
    fixture.timeline.runFor(5 * SECOND);
    setReplicaMergesStalled(false);

    fixture.waitUntilReady("notes", 1);
    assertThat(fixture.readKey(client, new KeyRead("notes", 1, "c")).features().getValues())
        .isEqualTo(Map.of("last_note", NOTE, "event_count", (long) EVENT_COUNT));
  }

  private void setReplicaMergesStalled(boolean isStalled) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.cluster.findProcess(nodeId).setWorkersStalled(WorkClass.SEALING, isStalled);
    }
  }
}
