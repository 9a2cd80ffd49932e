package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The way of a declared source's watermark from its producer to the answers. */
class SourceReportsTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1h, fields: {card: string}, keys: {card: card}, sources: [east]}}
      views:
        cards: {version: %d, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}
      """;

  @AutoClose private DirectedCluster nodes;

  @ParameterizedTest
  @ValueSource(longs = {-100, 300, 1500, 60_000})
  void reportFromTheFutureSupersedesNoLaterOne(long leadMillis) {
    startCluster(3);
    sendReport(1, nodes.timeline.getWallMillis() + 240_000);

    startSource(0, leadMillis);

    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void sourceOutlivesTheRecreationOfItsStream() {
    startCluster(3);
    startSource(0, 0);

    nodes.runCommand(1, new AdminCommand.DropView("cards"));
    nodes.runCommand(1, new AdminCommand.DropStream("payments"));
    nodes.applyPipeline(1, PIPELINE.formatted(2));
    nodes.waitUntilReady("cards", 2);
    nodes.timeline.runFor(6 * SECOND);

    assertThat(nodes.cluster.getNewestMetadata().catalog().findStream("payments").id())
        .isEqualTo(2);
    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void isolatedNodeRefusesReportsAndTheSourceUsesOthers() {
    startCluster(3);
    startSource(0, 0);

    nodes.cutLinks(List.of(1), List.of(2, 3));
    nodes.timeline.runFor(4 * SECOND);

    assertThat(sendReport(1, nodes.timeline.getWallMillis())).isInstanceOf(Response.Failure.class);
    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void reportReachesNodesThatShareNoPartition() {
    startCluster(9);
    long eventTime = nodes.timeline.getWallMillis();

    sendReport(1, eventTime);
    nodes.timeline.runFor(200 * MILLISECOND);

    assertThat(nodes.cluster.getMachines())
        .map(machine -> machine.getProcess().getNode().listSources().getFirst().eventTime())
        .containsOnly(eventTime);
  }

  @Test
  void fastClockOfTheReportingMachineHidesNoLag() {
    startCluster(3);

    startSource(5000, 0);
    assertThat(readStatus()).isEqualTo(ReadStatus.REFUSED);

    startSource(5000, 5000);
    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  @ExpectedToFail(
      value = "a source that is 5 s fast and 5 s behind sends the same bytes as a punctual one",
      withExceptions = InvariantViolation.class)
  void fastClockOfAnotherMachineHidesNoLag() {
    long clockErrorMillis = 5000;
    long lagMillis = 5000;
    startCluster(3);

    startSource(0, clockErrorMillis - lagMillis);

    if (readStatus() == ReadStatus.FRESH) {
      throw new InvariantViolation(
          "never falsely fresh", "the source lags by " + lagMillis + " ms");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, 60_000})
  void repeatedReportOfAFastClockHidesNoSilence(long leadMillis) {
    startCluster(3);
    sendReport(1, nodes.timeline.getWallMillis() + 240_000);
    long eventTime = nodes.timeline.getWallMillis() + leadMillis;

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      sendReport(nodeId, eventTime);
      nodes.timeline.runFor(SECOND);
    }

    assertThat(readStatus()).isEqualTo(ReadStatus.REFUSED);
  }

  @Test
  void repeatedLowerReportOfAFastClockHidesNoSilence() {
    startCluster(3);
    long eventTime = nodes.timeline.getWallMillis() + 3000;
    sendReport(1, eventTime);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      nodes.timeline.runFor(SECOND);
      sendReport(nodeId, eventTime - 200);
    }

    assertThat(readStatus()).isEqualTo(ReadStatus.REFUSED);
  }

  @Test
  void correctSourceDoesNotStallJustBelowAReportFromTheFuture() {
    startCluster(3);
    sendReport(1, nodes.timeline.getWallMillis() + 3000);
    startSource(0, -1400);

    for (int i = 0; i < 20; i++) {
      assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
      nodes.timeline.runFor(100 * MILLISECOND);
    }
  }

  @Test
  void resumedSourceWithASteppedWallClockIsFresh() {
    startCluster(3);
    SimulatedClock clock = startSource(0, 0).getClock();
    long startNanos = nodes.timeline.getNowNanos();

    clock.stop();
    nodes.timeline.runFor(4 * SECOND);
    clock.omitTimeSince(startNanos);
    nodes.timeline.runFor(SECOND);

    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  /** The producer dates each event by its own clock, and sends it 5 s after it occurred. */
  @ParameterizedTest
  @ValueSource(longs = {0, 5000})
  void boundCoversTheOldestMissingEventOfADelayedProducer(long clockErrorMillis) {
    startCluster(3);
    Timeline timeline = nodes.timeline;
    SimulatedClient client = nodes.connectClient();
    SourceTracker tracker =
        new SourceTracker(Duration.ZERO, client.getCore()::getClusterTimeMillis);
    client.runOnLoop(
        () ->
            client
                .getCore()
                .startReporter(
                    "payments",
                    "east",
                    tracker,
                    () -> timeline.getWallMillis() + clockErrorMillis));
    long startMillis = timeline.getWallMillis() - 5000;

    for (int index = 0; index < 100; index++) {
      long occurrenceMillis = startMillis + index * 50L;
      timeline.runFor(
          Math.max(0, occurrenceMillis + 5000 - timeline.getWallMillis()) * MILLISECOND);
      Map<String, ?> event =
          Map.of("event_id", index, "event_time", occurrenceMillis + clockErrorMillis, "card", "c");
      List<EncodedEvent> encoded = List.of(client.encodePayment(event));
      tracker.addEvents(encoded);
      tracker.recordResults(encoded, nodes.writeEvents(client, "payments", List.of(event)));
      long readMillis = timeline.getWallMillis();
      ReadResult result = nodes.readKey(client, new KeyRead("cards", "c"));

      assertThat(result.stalenessBoundMillis().orElseThrow())
          .isGreaterThanOrEqualTo(readMillis - (occurrenceMillis + 50));
    }
  }

  private void startCluster(int nodeCount) {
    nodes = new DirectedCluster(nodeCount, 1);
    nodes.applyPipeline(1, PIPELINE.formatted(1));
    nodes.waitUntilReady("cards", 1);
  }

  /** Starts an idle source that prefers node 1, and runs for longer than the budget. */
  private SimulatedClient startSource(long wallErrorMillis, long watermarkLeadMillis) {
    Timeline timeline = nodes.timeline;
    SimulatedClient client = new SimulatedClient(nodes.cluster, 200, 1);
    SourceTracker tracker = new SourceTracker(Duration.ZERO, timeline::getWallMillis);
    timeline.runFor(100 * MILLISECOND);
    client.runOnLoop(
        () ->
            client
                .getCore()
                .startReporter(
                    "payments", "east", tracker, () -> timeline.getWallMillis() + wallErrorMillis));
    for (long delay = 0; delay < 60 * SECOND; delay += 100 * MILLISECOND) {
      timeline.schedule(
          delay, () -> tracker.advanceTo(timeline.getWallMillis() + watermarkLeadMillis));
    }
    timeline.runFor(3 * SECOND);
    return client;
  }

  private Response sendReport(int nodeId, long eventTime) {
    return nodes.sendRequest(
        nodeId, new Request.ReportSource(1, 1, "east", PartitionedWatermark.of(eventTime)));
  }

  private ReadStatus readStatus() {
    return nodes.readKey(nodes.connectClient(), new KeyRead("cards", "c")).status();
  }
}
