package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The way of a declared source's watermark from its producer to the answers. */
class SourceReportsTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1h, fields: {card: string}, keys: {card: card}, sources: [east]}}
      views:
        cards: {version: %d, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}
      """;

  private static final int SOURCE_CLIENT_ID = 200;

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

    assertThat(sendProgress(1, SourceProgress.NONE)).isInstanceOf(Response.Failure.class);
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
  void correctSourceDoesNotStallJustBelowAReportFromTheFuture() {
    startCluster(3);
    sendReport(1, nodes.timeline.getWallMillis() + 3000);
    startSource(0, -1000);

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

  @Test
  void everyNodeKnowsAPunctualSourcesAgeClosely() {
    startCluster(20);
    startSource(0, 0);
    nodes.timeline.runFor(10 * SECOND);

    assertThat(nodes.listNodesExcept(List.of()))
        .map(this::findAgeMillis)
        .allMatch(age -> age < 400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceStaysFreshWhenTheIssuerOfItsBarriersFails(boolean isKilled) {
    startCluster(4);
    int spareId =
        nodes.listNodesExcept(nodes.cluster.getNewestMetadata().getPlacement(0).hosts()).getFirst();
    nodes.cutLinks(List.of(SOURCE_CLIENT_ID), nodes.listNodesExcept(List.of(spareId)));
    startSource(0, -300);
    nodes.restoreLinks();
    nodes.timeline.runFor(15 * SECOND);

    if (isKilled) {
      getMachine(spareId).killProcess();
    } else {
      nodes.cutLinks(List.of(spareId), nodes.listNodesExcept(List.of(spareId)));
    }

    for (int i = 0; i < 30; i++) {
      assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
    }
  }

  @Test
  void fastClockOfTheReportingMachineHidesNoLag() {
    startCluster(3);
    startSource(5000, -5000);
    nodes.timeline.runFor(5 * SECOND);

    assertThat(readBoundMillis()).isBetween(computeLowestBound(5000), computeLowestBound(5500));
  }

  @Test
  void punctualSourceWithAFastClockIsFresh() {
    startCluster(3);
    startSource(5000, 0);

    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1500, 60_000})
  void laterEventTimesWithOneBarrierHideNoSilence(long leadMillis) {
    startCluster(3);
    sendReport(1, nodes.timeline.getWallMillis() + 240_000);
    Barrier barrier = fetchBarrier(1);
    for (int nodeId : List.of(1, 2, 3, 1)) {
      nodes.timeline.runFor(SECOND);
      sendProgress(
          nodeId, new SourceProgress(nodes.timeline.getWallMillis() + leadMillis, barrier));
    }

    assertThat(readBoundMillis()).isBetween(computeLowestBound(4000), computeLowestBound(4600));
  }

  @Test
  void reportFromTheFutureHidesNoLagOfALaterEventTime() {
    startCluster(3);
    sendReport(1, nodes.timeline.getWallMillis() + 240_000);
    nodes.timeline.runFor(10 * SECOND);
    sendReport(2, nodes.timeline.getWallMillis() - 8000);

    assertThat(readBoundMillis()).isBetween(8000L, 8000 + computeLowestBound(300));
  }

  /** Each event is sent 5 s after it occurred, and another machine's clock may have dated it. */
  @ParameterizedTest
  @CsvSource({"0, 0", "5000, 5000", "0, 5000"})
  void boundCoversTheOldestMissingEventOfADelayedProducer(
      long ownErrorMillis, long eventErrorMillis) {
    startCluster(3);
    Timeline timeline = nodes.timeline;
    SimulatedClient client = nodes.connectClient();
    SourceTracker tracker =
        new SourceTracker(Duration.ZERO, () -> timeline.getWallMillis() + ownErrorMillis);
    client.runOnLoop(() -> client.getCore().startReporter("payments", "east", tracker));
    long startMillis = timeline.getWallMillis() + 500;

    for (int index = 0; index < 100; index++) {
      long occurrenceMillis = startMillis + index * 50L;
      timeline.runFor(
          Math.max(0, occurrenceMillis + 5000 - timeline.getWallMillis()) * MILLISECOND);
      Map<String, ?> event =
          Map.of("event_id", index, "event_time", occurrenceMillis + eventErrorMillis, "card", "c");
      List<EncodedEvent> encoded = List.of(client.encodePayment(event));
      tracker.addEvents(encoded);
      tracker.advanceTo(occurrenceMillis + ownErrorMillis);
      tracker.recordResults(encoded, nodes.writeEvents(client, "payments", List.of(event)));
      long readMillis = timeline.getWallMillis();
      ReadResult result = nodes.readKey(client, new KeyRead("cards", "c"));

      assertThat(result.stalenessBoundMillis().orElseThrow())
          .isBetween(
              readMillis - (occurrenceMillis + 50),
              index < 10 ? Long.MAX_VALUE : computeLowestBound(5500));
    }
  }

  @Test
  void reportWithNoBarrierIsRefused() {
    startCluster(3);

    assertThat(sendProgress(1, new SourceProgress(nodes.timeline.getWallMillis(), Barrier.NONE)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.message()).contains("fetchBarrier"));
  }

  @Test
  void barrierOfAnotherProcessOrFromTheFutureProvesNothing() {
    startCluster(3);
    Barrier own = fetchBarrier(1);
    // An earlier process of this node, or one of another cluster, can have the same readings.
    Barrier foreign = new Barrier(1, own.incarnation() + 1, own.clockNanos(), own.clusterMillis());
    Barrier future =
        new Barrier(
            1, own.incarnation(), own.clockNanos() + 60 * SECOND, own.clusterMillis() + 60_000);
    sendPart(1, SourcePart.WHOLE, foreign);
    sendPart(1, SourcePart.WHOLE, future);
    sendProgress(
        1,
        new SourceProgress(
            SourcePart.WHOLE, SourceProgress.NO_EVENT_TIMES, own, Map.of(0, foreign)));

    assertThat(readStatus()).isEqualTo(ReadStatus.REFUSED);
    sendPart(1, SourcePart.WHOLE, fetchBarrier(1));
    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void sourceIsAsOldAsTheOldestPartOfOneCount() {
    startCluster(3);
    sendPart(1, new SourcePart(0, 2), fetchBarrier(1));
    assertThat(findAgeMillis(3)).isNull();
    sendPart(2, new SourcePart(1, 2), fetchBarrier(2));
    nodes.timeline.runFor(3 * SECOND);

    sendPart(3, new SourcePart(0, 2), fetchBarrier(3));
    sendPart(2, new SourcePart(1, 3), fetchBarrier(2));
    sendPart(3, new SourcePart(2, 3), fetchBarrier(3));
    assertThat(findAgeMillis(1)).isBetween(3000L, 3500L);

    sendPart(1, new SourcePart(0, 3), fetchBarrier(1));
    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void stepBackOfClusterTimeLowersNoAgeAndStallsNoSource() {
    startCluster(3);
    sendReport(1, nodes.timeline.getWallMillis() - 30_000);
    Barrier barrier = fetchBarrier(1);
    stepAllClocks(-60_000);
    nodes.timeline.runFor(5 * SECOND);
    assertThat(readBoundMillis())
        .isBetween(30_000 + computeLowestBound(5000), 30_000 + computeLowestBound(5500));

    sendPart(1, SourcePart.WHOLE, barrier);
    assertThat(readBoundMillis()).isBetween(computeLowestBound(5000), computeLowestBound(7000));
    sendPart(2, SourcePart.WHOLE, fetchBarrier(2));
    assertThat(readStatus()).isEqualTo(ReadStatus.FRESH);
  }

  /** No wall clock counts its suspension, so cluster time loses the second one. */
  @Test
  void suspensionOfEachNodeInTurnLowersNoAge() {
    startCluster(3);
    long issueMillis = nodes.timeline.getWallMillis();
    Barrier barrier = fetchBarrier(2);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      sendPart(2, SourcePart.WHOLE, barrier);
      nodes.suspendNodes(List.of(nodeId), 5000);
      nodes.timeline.runFor(5 * SECOND);
    }

    long ageMillis = nodes.timeline.getWallMillis() - issueMillis;
    assertThat(readBoundMillis()).isBetween(ageMillis, computeLowestBound(ageMillis - 4000));
  }

  /** Every clock loses the same time, so no comparison of clocks shows a loss. */
  @ParameterizedTest
  @CsvSource({"200, false", "200, true", "700, false", "700, true", "5000, false", "5000, true"})
  void suspensionsOfIsolatedNodesInTurnLowerNoAge(long suspensionMillis, boolean isReportLate) {
    startCluster(3);
    Barrier barrier = fetchBarrier(2);
    long issueMillis = nodes.timeline.getWallMillis();
    if (!isReportLate) {
      sendPart(2, SourcePart.WHOLE, barrier);
    }

    suspendIsolatedNodesInTurn(suspensionMillis);
    sendPart(2, SourcePart.WHOLE, barrier);

    assertBoundsCover(issueMillis);
  }

  @Test
  void shortSuspensionsOfIsolatedNodesInTurnLowerNoAge() {
    startCluster(3);
    Barrier barrier = fetchBarrier(2);
    long issueMillis = nodes.timeline.getWallMillis();
    sendPart(2, SourcePart.WHOLE, barrier);

    for (int round = 0; round < 5; round++) {
      suspendIsolatedNodesInTurn(50);
    }

    assertBoundsCover(issueMillis);
  }

  /** Two nodes share each machine. The source always echoes a barrier that is at least 3 s old. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noClockFaultOrRestartLowersALaggingSourcesBound(long seed) {
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                6, 0, 1, MILLISECOND, 1L << 30, 1L << 30, 3_600_000, LogTuning.DEFAULT),
            nodeId -> (nodeId + 1) / 2);
    createView();
    SplittableRandom random = new SplittableRandom(seed);
    List<Long> boundsMillis = new ArrayList<>();
    SimulatedClient reader = startSource(0, -3000);
    ReadOptions options =
        ReadOptions.DEFAULT.withOnStale(OnStale.MARK).withTimeout(Duration.ofMillis(100));
    for (long delay = 0; delay < 50 * SECOND; delay += 20 * MILLISECOND) {
      nodes.timeline.schedule(
          delay,
          () ->
              reader.runOnLoop(
                  () ->
                      reader
                          .getCore()
                          .read(
                              List.of(new KeyRead("cards", "c")),
                              options,
                              context ->
                                  context
                                      .results()
                                      .getFirst()
                                      .stalenessBoundMillis()
                                      .ifPresent(boundsMillis::add))));
    }

    for (int round = 0; round < 8; round++) {
      int nodeId = 2 * random.nextInt(1, 4);
      switch (random.nextInt(4)) {
        case 0 -> stepAllClocks(random.nextLong(-20_000, 1000));
        case 1 -> {
          getMachine(nodeId).killProcess();
          getMachine(nodeId).startProcess();
        }
        default -> nodes.suspendNodes(List.of(nodeId - 1, nodeId), random.nextLong(200, 5000));
      }
      nodes.timeline.runFor(random.nextLong(SECOND, 6 * SECOND));
    }

    assertThat(Collections.min(boundsMillis)).isBetween(3000L, computeLowestBound(3300));
  }

  /** Returns the most true time in which each of three machines counts {@code elapsedMillis}. */
  private static long computeLowestBound(long elapsedMillis) {
    return elapsedMillis * 3 / 2;
  }

  private void startCluster(int nodeCount) {
    nodes = new DirectedCluster(nodeCount, 1);
    createView();
  }

  private void createView() {
    nodes.applyPipeline(1, PIPELINE.formatted(1));
    nodes.waitUntilReady("cards", 1);
  }

  /**
   * Starts an idle source that states its own clock's time plus {@code leadMillis}, and runs for
   * longer than the budget.
   */
  private SimulatedClient startSource(long wallErrorMillis, long leadMillis) {
    Timeline timeline = nodes.timeline;
    SimulatedClient client = new SimulatedClient(nodes.cluster, SOURCE_CLIENT_ID, 1);
    LongSupplier wallClock = () -> timeline.getWallMillis() + wallErrorMillis;
    SourceTracker tracker = new SourceTracker(Duration.ZERO, wallClock);
    timeline.runFor(3 * SECOND);
    client.runOnLoop(() -> client.getCore().startReporter("payments", "east", tracker));
    for (long delay = 0; delay < 60 * SECOND; delay += 100 * MILLISECOND) {
      timeline.schedule(delay, () -> tracker.advanceTo(wallClock.getAsLong() + leadMillis));
    }
    timeline.runFor(3 * SECOND);
    return client;
  }

  private void stepAllClocks(long stepMillis) {
    nodes.listNodesExcept(List.of()).forEach(nodeId -> stepClock(nodeId, stepMillis));
  }

  private void stepClock(int nodeId, long stepMillis) {
    getMachine(nodeId).setWallErrorMillis(getMachine(nodeId).getWallErrorMillis() + stepMillis);
  }

  private void suspendIsolatedNodesInTurn(long durationMillis) {
    List<Integer> nodeIds = nodes.listNodesExcept(List.of());
    nodes.cutLinks(nodeIds, nodeIds);
    nodes.timeline.runFor(10 * MILLISECOND);
    nodeIds.forEach(nodeId -> nodes.suspendNodes(List.of(nodeId), durationMillis));
    nodes.restoreLinks();
    nodes.timeline.runFor(100 * MILLISECOND);
  }

  private void assertBoundsCover(long issueMillis) {
    SimulatedClient client = nodes.connectClient();
    for (int index = 0; index < 20; index++) {
      long ageMillis = nodes.timeline.getWallMillis() - issueMillis;
      ReadResult result = nodes.readKey(client, new KeyRead("cards", "c"));
      if (result.stalenessBoundMillis().orElseThrow() < ageMillis) {
        throw new InvariantViolation("true bound", "the age is " + ageMillis + " ms in " + result);
      }
      nodes.timeline.runFor(50 * MILLISECOND);
    }
  }

  private SimulatedMachine getMachine(int nodeId) {
    return nodes.cluster.getMachines().get(nodeId - 1);
  }

  private Barrier fetchBarrier(int nodeId) {
    return ((Response.SourceWatermark) sendProgress(nodeId, SourceProgress.NONE)).barrier();
  }

  private void sendReport(int nodeId, long eventTime) {
    sendProgress(nodeId, new SourceProgress(eventTime, fetchBarrier(nodeId)));
  }

  private void sendPart(int nodeId, SourcePart part, Barrier barrier) {
    sendProgress(
        nodeId, new SourceProgress(part, SourceProgress.NO_EVENT_TIMES, barrier, Map.of()));
  }

  private Response sendProgress(int nodeId, SourceProgress progress) {
    return nodes.sendRequest(
        nodeId, new Request.ReportSource(1, 1, "east", progress, HistoryId.INITIAL));
  }

  private Long findAgeMillis(int nodeId) {
    return nodes.cluster.findProcess(nodeId).getNode().listSources().getFirst().ageMillis();
  }

  private long readBoundMillis() {
    return nodes
        .readKey(nodes.connectClient(), new KeyRead("cards", "c"))
        .stalenessBoundMillis()
        .orElseThrow();
  }

  private ReadStatus readStatus() {
    return nodes.readKey(nodes.connectClient(), new KeyRead("cards", "c")).status();
  }
}
