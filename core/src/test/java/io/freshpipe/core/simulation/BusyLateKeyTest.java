package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One producer sends one key, with 1% late events and slow lookups. */
class BusyLateKeyTest {
  private static final int CLIENT_ID = 101;
  private static final int STEP_MILLIS = 10;
  private static final int STEP_COUNT = 150;
  private static final int STEPS_PER_LOOKUP = 4;
  private static final int FIRST_STEADY_STEP = 80;

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);

  @ParameterizedTest
  @CsvSource({"12000, 100", "48000, 40"})
  void acknowledgmentsKeepUpAndKeepTheOrder(int eventsPerSecond, int roundTripMillis) {
    test.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {merchant: string, note: string}, keys: {merchant: merchant}}}");
    SimulatedClient client = test.connectClient();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      test.cluster
          .getNetwork()
          .delayLink(new Link(CLIENT_ID, nodeId), roundTripMillis * MILLISECOND, 60 * SECOND);
    }
    int eventsPerStep = eventsPerSecond * STEP_MILLIS / 1000;
    List<List<WriteResult>> results = new ArrayList<>();

    for (int step = 0; step < STEP_COUNT; step++) {
      int firstIndex = step * eventsPerStep;
      results.add(
          test.startWrite(
              client,
              "payments",
              IntStream.range(firstIndex, firstIndex + eventsPerStep)
                  .mapToObj(this::createEvent)
                  .toList()));
      setLookupsStalled(step % STEPS_PER_LOOKUP != 0);
      test.timeline.runFor(STEP_MILLIS * MILLISECOND);
      if (step >= FIRST_STEADY_STEP) {
        // An event waits for the batch in flight, and then for its own.
        assertThat(results.stream().filter(List::isEmpty).count() * STEP_MILLIS)
            .as("milliseconds of unacknowledged events at step %d", step)
            .isLessThanOrEqualTo(2L * (roundTripMillis + STEPS_PER_LOOKUP * STEP_MILLIS));
      }
    }

    setLookupsStalled(false);
    test.waitUntil(() -> !results.getLast().isEmpty());
    assertThat(
            results.stream()
                .flatMap(List::stream)
                .map(result -> result.offsets().get("merchant"))
                .toList())
        .isEqualTo(LongStream.rangeClosed(1, (long) STEP_COUNT * eventsPerStep).boxed().toList());
  }

  private Map<String, Object> createEvent(int index) {
    long eventTime = test.timeline.getWallMillis() - (index % 100 == 0 ? 3_600_000 : 0);
    return Map.of(
        "event_id",
        "e-" + index,
        "event_time",
        eventTime,
        "merchant",
        "m-1",
        "note",
        "n".repeat(80));
  }

  private void setLookupsStalled(boolean isStalled) {
    test.cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(WorkClass.LIVE, isStalled));
  }
}
