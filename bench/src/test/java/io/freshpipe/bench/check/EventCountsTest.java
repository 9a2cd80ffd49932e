package io.freshpipe.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventCountsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final Workload WORKLOAD =
      new Workload(
          WorkloadFile.parse(
              """
              load: {events_per_second_per_node: 10, expiry_window: 5m}
              entities: {card: {keys_per_node: 100}}
              traffic: {payments: {share: 1, values: {}}}
              pipeline:
                streams:
                  payments: {retention: 7m, fields: {card_id: string}, keys: {card: card_id}}
                views:
                  totals:
                    entity: card
                    features:
                      count: {stream: payments, function: count, window: 5m}
              """),
          new Scale(1, 1, 0, 1, "", 1, 1));

  /** Of one event each minute from minute 0 to 9, those from minute 5 on are in the window. */
  @ParameterizedTest
  @CsvSource({"4, LOST_WRITE", "5, ''", "6, DOUBLE_COUNT"})
  void readBackExpectsOnlyTheEventsInTheExpiryWindow(long actualCount, String expectedKind) {
    EventCounts counts = new EventCounts(WORKLOAD, new Shard(0, 1));
    for (long minute = 0; minute < 10; minute++) {
      GeneratedEvent event =
          new GeneratedEvent(
              WORKLOAD.getStreams().getFirst(),
              "id",
              START_MILLIS + minute * 60_000,
              false,
              new int[] {1},
              new Object[] {"c"});
      KeyWrite write = new TrackedWrite(event, 0).keyWrites[0];
      counts.countSent(write);
      counts.countAcknowledged(write);
    }
    List<String> kinds = new ArrayList<>();
    counts.checkTotals(
        new Answer(
            0,
            WORKLOAD.getViews().getFirst(),
            1,
            1,
            0,
            0,
            true,
            true,
            0,
            10,
            START_MILLIS + 570_000,
            () -> Map.of("count", actualCount),
            null),
        violation -> kinds.add(violation.kind().name()));

    assertThat(String.join(",", kinds)).isEqualTo(expectedKind);
  }
}
