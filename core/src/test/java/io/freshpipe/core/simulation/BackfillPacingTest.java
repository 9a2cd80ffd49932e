package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BackfillPacingTest {
  private static final int EVENT_COUNT = 6000;

  @AutoClose private final DirectedCluster fixture = new DirectedCluster(3, 6);

  @Test
  void importsThatWaitForPermitsAfterTheirLookupsStillFindEachOthersCopies() {
    fixture.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    fixture.waitUntilReady("card", 1);
    long eventTime = fixture.timeline.getWallMillis() - 600 * SECOND / MILLISECOND;
    List<WriteResult> results = new ArrayList<>();

    for (SimulatedClient client : List.of(fixture.connectClient(), fixture.connectClient())) {
      List<EncodedEvent> events =
          IntStream.range(0, EVENT_COUNT)
              .mapToObj(
                  index ->
                      client.encodePayment(
                          Map.of(
                              "event_id",
                              index,
                              "event_time",
                              eventTime,
                              "card",
                              "c-" + index % 100)))
              .toList();
      client.runOnLoop(
          () -> client.getCore().writeBackfill(events, WriteOptions.DEFAULT, results::addAll));
    }
    fixture.waitUntil(() -> results.size() == 2 * EVENT_COUNT);

    assertThat(results)
        .allMatch(WriteResult::isAcknowledged)
        .filteredOn(result -> result.status() == WriteStatus.ACCEPTED)
        .hasSize(EVENT_COUNT);
  }
}
