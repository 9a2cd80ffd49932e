package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Times that the metadata stored while all clocks were a day ahead, after their correction. */
class CorrectedClocksTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final String STREAM =
      "streams: {accounts: {retention: 1h, fields: {status: string, card: string}, keys: {card: card}}}";

  /** Tells the known limit from a failure of a test's setup. */
  private static final class ErasedEventError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @AutoClose
  private DirectedCluster nodes = new DirectedCluster(SimulatedCluster.Shape.SINGLE_PARTITION);

  @Test
  void readIsRefusedUntilAPrematureFeatureIsRebuilt() {
    runWithFastClocks(
        () -> {
          nodes.applyPipeline(1, STREAM);
          // The features of a younger stream get no earliest event time.
          nodes.timeline.runFor(130 * SECOND);
          applyView(1, "status");
        });
    writeEvent("open", 0);

    for (int i = 0; i < 10; i++) {
      assertThat(readKey())
          .matches(
              result ->
                  result.status() == ReadStatus.REFUSED
                      || "open".equals(result.features().getValue("status")));
      nodes.timeline.runFor(500 * MILLISECOND);
    }
    assertThat(readKey().status()).isEqualTo(ReadStatus.FRESH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionThatLosesValuesIsRefused(boolean isFromThirdLevel) {
    runWithFastClocks(
        () -> {
          nodes.applyPipeline(1, STREAM);
          // Only a stream from feature level 4 on records that its horizon was lowered.
          if (isFromThirdLevel) {
            ThirdLevelData.restartCluster(nodes);
          }
        });
    nodes.timeline.runFor(5 * SECOND);
    applyView(1, "status");
    writeEvent("open", 5000 - 3_600_000);
    nodes.timeline.runFor(10 * SECOND);
    applyView(2, "card");

    assertThat(nodes.runCommand(1, new AdminCommand.Promote("account", 2)).status())
        .isEqualTo(AdminResult.Status.CONFLICT);
  }

  @Test
  void promotionIsRefusedWhenTheTimeNearsThatOfTheWrongClocks() {
    runWithFastClocks(150_000, () -> nodes.applyPipeline(1, STREAM));
    nodes.timeline.runFor(5 * SECOND);
    applyView(1, "status");
    writeEvent("open", 5000 - 3_600_000);
    nodes.timeline.runFor(100 * SECOND);
    applyView(2, "card");

    assertThat(nodes.runCommand(1, new AdminCommand.Promote("account", 2)).status())
        .isEqualTo(AdminResult.Status.CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"7000, OK", "30000, UNAVAILABLE"})
  void erasureSucceedsOnlyIfItCoversTheEventsOfTheFastClocks(
      long errorMillis, AdminResult.Status expectedStatus) {
    nodes.applyPipeline(1, STREAM);
    applyView(1, "status");
    runWithFastClocks(errorMillis, () -> writeEvent("open", errorMillis));
    AdminCommand erase = new AdminCommand.Erase("card", "c", true, 1, 2);

    AdminResult.Status status = nodes.runCommand(1, erase).status();
    nodes.timeline.runFor(errorMillis * MILLISECOND);
    if (status != AdminResult.Status.OK) {
      assertThat(nodes.runCommand(1, erase).status()).isEqualTo(AdminResult.Status.OK);
    }

    assertThat(readKey().features().getValue("status")).isNull();
    assertThat(status).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"0", "170", "340"})
  void erasureRightAfterAStepAwaitsTheReportsOfTheLogs(long phaseMillis) {
    nodes.applyPipeline(1, STREAM);
    applyView(1, "status");
    nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(30_000));
    nodes.timeline.runFor(3 * SECOND + phaseMillis * MILLISECOND);
    writeEvent("open", 30_000);
    nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(0));
    nodes.timeline.runFor(100 * MILLISECOND);

    AdminResult result = nodes.runCommand(1, new AdminCommand.Erase("card", "c", true, 1, 2));

    assertThat(result.status()).isEqualTo(AdminResult.Status.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value =
          "An event that is dated before an erasure's time is covered, although that time was wrong",
      withExceptions = ErasedEventError.class)
  void eventAfterTheCorrectionIsNotCoveredByAnEarlierErasure() {
    nodes.applyPipeline(1, STREAM);
    applyView(1, "status");
    runWithFastClocks(
        20_000,
        () ->
            assertThat(
                    nodes.runCommand(1, new AdminCommand.Erase("card", "c", false, 1, 2)).status())
                .isEqualTo(AdminResult.Status.OK));
    nodes.timeline.runFor(5 * SECOND);

    writeEvent("open", 0);
    nodes.timeline.runFor(20 * SECOND);

    if (readKey().features().getValue("status") == null) {
      throw new ErasedEventError();
    }
  }

  @Test
  void olderBackfillRowLosesToAFutureDatedEventAfterTheCorrection() {
    runWithFastClocks(() -> nodes.applyPipeline(1, STREAM));
    applyView(1, "status");

    writeEvent("newer", 2000);
    nodes.timeline.runFor(3 * SECOND);
    SimulatedClient client = nodes.connectClient();
    EncodedEvent row =
        client.getCore().getEncoder().encode("accounts", createEvent("older", -2000));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().writeBackfill(List.of(row), WriteOptions.DEFAULT, results::addAll));
    nodes.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);

    assertThat(readKey().features().getValue("status")).isEqualTo("newer");
  }

  private void runWithFastClocks(Runnable action) {
    runWithFastClocks(DAY_MILLIS, action);
  }

  private void runWithFastClocks(long errorMillis, Runnable action) {
    nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(errorMillis));
    nodes.timeline.runFor(3 * SECOND);
    action.run();
    nodes.timeline.runFor(3 * SECOND);
    nodes.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(0));
    nodes.timeline.runFor(500 * MILLISECOND);
  }

  private void applyView(int version, String value) {
    nodes.applyPipeline(
        1,
        "views: {account: {version: %d, entity: card, features: {status: {stream: accounts, function: last, value: %s}}}}"
            .formatted(version, value));
    nodes.waitUntilReady("account", version);
  }

  private Map<String, ?> createEvent(String status, long leadMillis) {
    long eventTime = nodes.timeline.getWallMillis() + leadMillis;
    return Map.of("event_id", status, "event_time", eventTime, "card", "c", "status", status);
  }

  private void writeEvent(String status, long leadMillis) {
    assertThat(
            nodes.writeEvents(
                nodes.connectClient(), "accounts", List.of(createEvent(status, leadMillis))))
        .allMatch(WriteResult::isAcknowledged);
  }

  private ReadResult readKey() {
    return nodes.readKey(nodes.connectClient(), new KeyRead("account", "c"));
  }
}
