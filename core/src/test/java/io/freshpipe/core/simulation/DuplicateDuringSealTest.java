package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A first copy that is sealed during a resend's history lookup is found only by the id table. */
class DuplicateDuringSealTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new SimulatedCluster.Shape(
              3,
              0,
              1,
              MILLISECOND / 4,
              1L << 30,
              1L << 30,
              60_000,
              new LogTuning(2000, 600 * SECOND, 1_000_000)));
  private final Timeline timeline = cluster.getTimeline();
  private final SimulatedClient client = new SimulatedClient(cluster, 101);
  private final long eventTime = timeline.getWallMillis() - 600_000;
  private int eventCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void resendAtTheEndOfAWriteOfSeveralEntriesIsADuplicate() {
    String pipeline = SimulatedPipeline.createFile("card", 1);
    cluster.sendAdminCommand(cluster.pickMachine(), new AdminCommand.Apply(pipeline, 0), _ -> {});
    timeline.runFor(5 * SECOND);
    client.runOnLoop(
        () ->
            client.getCore().read(List.of(new KeyRead("card", "c")), ReadOptions.DEFAULT, _ -> {}));
    timeline.runFor(SECOND);

    // The 200 events start a seal. The delays vary, so that some lookups overlap its end.
    for (int round = 0; round < 24; round++) {
      int delayMillis = round % 8;
      List<EncodedEvent> firstCopy = createEvents(1);
      assertThat(backfillEvents(firstCopy)).isEqualTo(WriteStatus.ACCEPTED);
      timeline.runFor(1100 * MILLISECOND);
      assertThat(backfillEvents(createEvents(200))).isEqualTo(WriteStatus.ACCEPTED);
      timeline.runFor(delayMillis * MILLISECOND);
      List<EncodedEvent> resend = createEvents(1500);
      resend.addAll(firstCopy);

      assertThat(backfillEvents(resend))
          .as("the resend after %d ms", delayMillis)
          .isEqualTo(WriteStatus.DUPLICATE);
      timeline.runFor(500 * MILLISECOND);
    }
  }

  private List<EncodedEvent> createEvents(int count) {
    return new ArrayList<>(
        IntStream.range(0, count)
            .mapToObj(
                _ ->
                    client
                        .getCore()
                        .getEncoder()
                        .encode(
                            SimulatedPipeline.PAYMENTS,
                            Map.of(
                                "event_id",
                                "e" + eventCount++,
                                "event_time",
                                eventTime,
                                "card",
                                "c"),
                            OptionalLong.of(timeline.getWallMillis())))
            .toList());
  }

  /** Returns the status of the last event. */
  private WriteStatus backfillEvents(List<EncodedEvent> events) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(events, WriteOptions.DEFAULT, results::addAll));
    assertThat(timeline.runUntil(() -> !results.isEmpty(), 60 * SECOND, MILLISECOND)).isTrue();
    return results.getLast().status();
  }
}
