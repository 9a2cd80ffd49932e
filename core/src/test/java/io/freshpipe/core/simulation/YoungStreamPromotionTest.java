package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On a young stream, a new windowless {@code last} lacks history only if an event has expired. */
class YoungStreamPromotionTest {
  private static final long RETENTION_MILLIS = 86_400_000;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 1d, fields: {card: string, note: string}, keys: {card: card}}
        refunds: {retention: 1d, fields: {card: string, note: string}, keys: {card: card}}
      views:
        cards:
          version: %d
          entity: card
          features:
            text: {stream: payments, function: last, value: %s}
      """;

  @ParameterizedTest
  @CsvSource({
    "true, payments, 3600, false, OK",
    "true, refunds, 5, false, OK",
    "true, payments, 5, false, CONFLICT",
    "true, payments, 3600, true, OK",
    "true, payments, 5, true, CONFLICT",
    "false, payments, 3600, false, OK",
    "false, refunds, 5, false, OK",
    "false, payments, 5, false, CONFLICT",
    "false, payments, 3600, true, OK",
    "false, payments, 5, true, CONFLICT",
  })
  void promotionRequiresForceOnlyIfAnEventHasExpired(
      boolean isFromThirdLevel,
      String stream,
      long remainingSeconds,
      boolean isReloaded,
      Status expected) {
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            3, 0, 2, Timeline.MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT);
    try (DirectedCluster test = new DirectedCluster(shape)) {
      test.applyPipeline(1, PIPELINE.formatted(1, "note"));
      test.waitUntilReady("cards", 1);
      if (isFromThirdLevel) {
        ThirdLevelData.restartCluster(test);
      }
      long eventTime = test.timeline.getWallMillis() - RETENTION_MILLIS + remainingSeconds * 1000;
      Map<String, ?> event =
          Map.of("event_id", "a", "event_time", eventTime, "card", "c", "note", "n");
      assertThat(test.writeEvents(test.connectClient(), stream, List.of(event)))
          .allMatch(WriteResult::isAcknowledged);
      test.timeline.runFor(10 * SECOND);
      if (isReloaded) {
        // The event is then only in a segment.
        test.timeline.runFor(2 * LogTuning.DEFAULT.sealAgeNanos());
        test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
        test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
        test.timeline.runFor(10 * SECOND);
      }
      test.applyPipeline(1, PIPELINE.formatted(2, "card"));
      test.waitUntilReady("cards", 2);

      assertThat(test.runCommand(1, new AdminCommand.Promote("cards", 2)).status())
          .isEqualTo(expected);
    }
  }

  @Test
  void featureOfAYoungStreamIgnoresAnEventThatHasJustLeftTheRetention() {
    try (DirectedCluster test = new DirectedCluster(3, 2)) {
      test.applyPipeline(1, PIPELINE.formatted(1, "note"));
      test.waitUntilReady("cards", 1);
      long eventTime = test.timeline.getWallMillis() - RETENTION_MILLIS + 5000;
      test.writeEvents(
          test.connectClient(),
          "payments",
          List.of(Map.of("event_id", "a", "event_time", eventTime, "card", "c")));
      test.timeline.runFor(10 * SECOND);
      test.applyPipeline(1, PIPELINE.formatted(2, "card"));
      test.waitUntilReady("cards", 2);

      assertThat(
              test.readKey(test.connectClient(), new KeyRead("cards", 2, "c"))
                  .features()
                  .getValue("text"))
          .isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"3600, c", "5,"})
  void featureOfAnAddedKeyIgnoresAnExpiredBackfillRow(long remainingSeconds, String expected) {
    DirectedCluster test = new DirectedCluster(3, 1);
    try (RekeyFixture fixture = new RekeyFixture(test, 10)) {
      long eventTime =
          test.timeline.getWallMillis() - 35 * RETENTION_MILLIS + remainingSeconds * 1000;
      Map<String, ?> row = Map.of("event_id", "a", "event_time", eventTime, "card", "c", "ip", "i");
      SimulatedClient client = test.connectClient();
      List<EncodedEvent> rows = List.of(client.getCore().getEncoder().encode("payments", row));
      List<WriteResult> results = new ArrayList<>();
      client.runOnLoop(
          () -> client.getCore().writeBackfill(rows, WriteOptions.DEFAULT, results::addAll));
      fixture.timeline.runFor(10 * SECOND);
      assertThat(results).singleElement().matches(WriteResult::isAcknowledged);
      test.applyPipeline(
          1,
          """
          streams: {payments: {keys: {ip: ip}}}
          views:
            ips: {version: 1, entity: ip, features: {text: {stream: payments, function: last, value: card}}}
          """);
      test.waitUntilReady("ips", 1);

      assertThat(
              test.readKey(test.connectClient(), new KeyRead("ips", "i"))
                  .features()
                  .getValue("text"))
          .isEqualTo(expected);
    }
  }

  @Test
  void promotionAfterALongerRetentionOfAYoungStreamNeedsNoForce() {
    try (DirectedCluster test = new DirectedCluster(3, 2)) {
      test.applyPipeline(1, PIPELINE.formatted(1, "note"));
      test.waitUntilReady("cards", 1);
      test.applyPipeline(1, PIPELINE.formatted(2, "card").replace("1d", "9d"));
      test.waitUntilReady("cards", 2);

      assertThat(test.runCommand(1, new AdminCommand.Promote("cards", 2)).status())
          .isEqualTo(Status.OK);
    }
  }

  @ParameterizedTest
  @CsvSource({"3600, OK", "5, CONFLICT"})
  void promotionRequiresForceIfAnEventOfALongerRetentionHasExpired(
      long remainingSeconds, Status expected) {
    try (DirectedCluster test = new DirectedCluster(3, 2)) {
      String streams = PIPELINE.substring(0, PIPELINE.indexOf("views:"));
      test.applyPipeline(1, PIPELINE.formatted(1, "note"));
      test.waitUntilReady("cards", 1);
      test.applyPipeline(1, streams.replace("1d", "9d"));
      test.timeline.runFor(5 * SECOND);
      long eventTime =
          test.timeline.getWallMillis() - 9 * RETENTION_MILLIS + remainingSeconds * 1000;
      Map<String, ?> event =
          Map.of("event_id", "a", "event_time", eventTime, "card", "c", "note", "n");
      SimulatedClient client = test.connectClient();
      assertThat(test.writeEvents(client, "payments", List.of(event)))
          .allMatch(WriteResult::isAcknowledged);
      test.timeline.runFor(10 * SECOND);
      test.applyPipeline(1, PIPELINE.formatted(2, "card").replace("1d", "9d"));
      test.waitUntilReady("cards", 2);

      assertThat(List.of(1, 2))
          .map(version -> test.readKey(client, new KeyRead("cards", version, "c")).features())
          .map(features -> features.getValue("text"))
          .containsExactly("n", expected == Status.OK ? "c" : null);
      assertThat(test.runCommand(1, new AdminCommand.Promote("cards", 2)).status())
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, OK", "180, CONFLICT"})
  void youngStreamExemptsNoOtherStream(long streamAgeSeconds, Status expected) {
    try (DirectedCluster test = new DirectedCluster(3, 1)) {
      String pipeline = PIPELINE.replaceFirst("retention: 1d", "retention: 2m");
      test.applyPipeline(1, pipeline.formatted(1, "note"));
      test.waitUntilReady("cards", 1);
      Map<String, ?> event =
          Map.of(
              "event_id",
              "a",
              "event_time",
              test.timeline.getWallMillis(),
              "card",
              "c",
              "note",
              "n");
      assertThat(test.writeEvents(test.connectClient(), "payments", List.of(event)))
          .allMatch(WriteResult::isAcknowledged);
      test.timeline.runFor(streamAgeSeconds * SECOND);
      test.applyPipeline(
          1,
          pipeline.formatted(2, "note, where: note <> 'x'")
              + "      refund: {stream: refunds, function: last, value: note}");
      test.waitUntilReady("cards", 2);

      assertThat(test.runCommand(1, new AdminCommand.Promote("cards", 2)).status())
          .isEqualTo(expected);
    }
  }
}
