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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictingCopyTest {
  private final ClusterFixture fixture =
      new ClusterFixture(SimulatedCluster.Shape.SINGLE_PARTITION);

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  /** After 400 s, the first copy is only in history. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void reportsTruncatedAndConflictingCopies(int delaySeconds) {
    long secondStart = fixture.timeline.getWallMillis() / 1000 * 1000 - 1000;
    assertThat(sendPayment(secondStart + 250, 5, false).status()).isEqualTo(WriteStatus.ACCEPTED);
    fixture.timeline.runFor(delaySeconds * SECOND);

    assertThat(
            List.of(
                sendPayment(secondStart, 5, true),
                sendPayment(secondStart, 6, true),
                sendPayment(secondStart + 250, 5, false),
                sendPayment(secondStart + 250, 6, false)))
        .allMatch(result -> result.status() == WriteStatus.DUPLICATE)
        .extracting(WriteResult::conflict)
        .containsExactly(false, true, false, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 80, 400})
  void liveEventDuplicatesAnEarlierTruncatedRow(int delaySeconds) {
    long secondStart = fixture.timeline.getWallMillis() / 1000 * 1000 - 2000;
    assertThat(sendPayment(secondStart, 5, true).status()).isEqualTo(WriteStatus.ACCEPTED);
    fixture.timeline.runFor(delaySeconds * SECOND);

    assertThat(
            List.of(
                sendPayment(secondStart + 1, 5, false), sendPayment(secondStart + 999, 6, false)))
        .allMatch(result -> result.status() == WriteStatus.DUPLICATE)
        .extracting(WriteResult::conflict)
        .containsExactly(false, true);
    assertThat(sendPayment(secondStart + 2000, 5, false).status())
        .as("a live resend within 2 minutes")
        .isEqualTo(WriteStatus.DUPLICATE);
    fixture.timeline.runFor(130 * SECOND);
    assertThat(sendPayment(secondStart + 1000, 5, false).status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 80, 400})
  void liveEventOfTheNextSecondDuplicatesNoTruncatedRow(int delaySeconds) {
    long secondStart = fixture.timeline.getWallMillis() / 1000 * 1000 - 2000;
    assertThat(sendPayment(secondStart, 5, true).status()).isEqualTo(WriteStatus.ACCEPTED);
    fixture.timeline.runFor(delaySeconds * SECOND);

    assertThat(sendPayment(secondStart + 1000, 5, false).status()).isEqualTo(WriteStatus.ACCEPTED);
  }

  private WriteResult sendPayment(long eventTime, long amount, boolean isBackfill) {
    SimulatedClient client = fixture.client;
    List<EncodedEvent> events =
        List.of(
            client.encodePayment(
                Map.of(
                    "event_id", "p-1", "event_time", eventTime, "card", "c-1", "amount", amount)));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> {
          if (isBackfill) {
            client.getCore().writeBackfill(events, WriteOptions.DEFAULT, results::addAll);
          } else {
            client.getCore().write(events, WriteOptions.DEFAULT, results::addAll);
          }
        });
    fixture.timeline.runUntil(() -> !results.isEmpty(), 20 * SECOND, MILLISECOND);
    return results.getFirst();
  }
}
