package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.log.write.IngestStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The mean ingest delay, against the threshold of the alert FreshpipeIngestDelayed. */
class IngestDelayTest {
  private static final long ALERT_THRESHOLD_MILLIS = 60_000;

  @ParameterizedTest
  @CsvSource({"1, P1D, false", "25, P1D, true", "100, PT70S, true"})
  void meanDelayIgnoresAFewVeryLateEvents(int latePercent, Duration delay, boolean expectsAlert) {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      test.applyPipeline(
          1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
      long nowMillis = test.timeline.getWallMillis();
      List<Map<String, Object>> events =
          IntStream.range(0, 100)
              .mapToObj(
                  index ->
                      Map.<String, Object>of(
                          "event_id",
                          "e-" + index,
                          "event_time",
                          nowMillis - (index < latePercent ? delay.toMillis() : 0),
                          "card",
                          "c"))
              .toList();

      test.writeEvents(test.connectClient(), "payments", events);

      List<IngestStatistics.Sample> samples =
          test.cluster.getMachines().stream()
              .flatMap(
                  machine -> machine.getProcess().getNode().collectMetrics().streams().stream())
              .toList();
      assertThat(samples).extracting(IngestStatistics.Sample::recordCount).containsExactly(100L);
      long meanDelayMillis = samples.getFirst().delaySumMillis() / samples.getFirst().recordCount();
      assertThat(meanDelayMillis > ALERT_THRESHOLD_MILLIS).isEqualTo(expectsAlert);
    }
  }
}
