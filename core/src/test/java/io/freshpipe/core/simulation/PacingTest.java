package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes whose loops are busy collect their work for longer. */
final class PacingTest {
  private static final long MAX_INTERVAL_NANOS = 96 * MILLISECOND;
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 2h, fields: {card: string}, keys: {card: card}}
      views:
        card:
          version: 1
          entity: card
          features:
            payment_count: {stream: payments, function: count, window: 1h}
      """;

  private DirectedCluster test;
  private SimulatedClient client;
  private int eventCount;

  /** The frames that were sent in one second, and the times until acknowledgments. */
  private record Traffic(
      long peerFrameCount, long producerFrameCount, LongSummaryStatistics latencyNanos) {}

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void busyNodesAndTheirProducersSendFewFramesUntilTheLoadEnds() {
    startCluster(3, 6);
    Traffic idle = writeForOneSecond();

    setLoopLoads(1);
    Traffic busy = writeForOneSecond();

    assertThat(getIntervalNanos(1)).isEqualTo(MAX_INTERVAL_NANOS);
    // Each of two peers gets three frames in an interval, and each of three nodes one.
    assertThat(busy.peerFrameCount()).isLessThan(75).isLessThan(idle.peerFrameCount() / 4);
    assertThat(busy.producerFrameCount()).isLessThan(45);
    assertThat(busy.latencyNanos().getMax()).isLessThan(160 * MILLISECOND);

    setLoopLoads(0);
    test.timeline.runFor(4 * SECOND);

    assertThat(getIntervalNanos(1)).isZero();
    assertThat(writeForOneSecond().latencyNanos().getAverage())
        .isLessThan(1.25 * idle.latencyNanos().getAverage());
  }

  @Test
  void urgentWritesWaitForNoRoundOrRegularFlush() {
    startCluster(3, 6);
    setLoopLoads(1);
    writeForOneSecond();
    test.timeline.runFor(2 * MAX_INTERVAL_NANOS);

    for (int i = 0; i < 40; i++) {
      List<WriteResult> results =
          test.startWrite(
              client, "payments", List.of(createPayment()), WriteOptions.DEFAULT.withUrgency());
      test.timeline.runFor(37 * MILLISECOND);
      assertThat(results).singleElement().matches(WriteResult::isAcknowledged);
    }
  }

  @Test
  void producersOfALargeClusterLingerAsLong() {
    startCluster(15, 15);
    setLoopLoads(1);

    assertThat(writeForOneSecond().producerFrameCount()).isLessThan(15 * 13);
  }

  @Test
  void intervalSettlesWhereTheLoopHasRoom() {
    startCluster(3, 6);
    listProcesses().forEach(process -> process.getClock().setStepAwakeNanos(1_500_000));
    IntStream.range(0, 6).forEach(_ -> writeForOneSecond());
    Set<Long> intervals = new HashSet<>();

    for (int i = 0; i < 8; i++) {
      writeForOneSecond();
      intervals.add(getIntervalNanos(1));
    }

    assertThat(intervals).hasSize(1).allMatch(nanos -> nanos > 0 && nanos < MAX_INTERVAL_NANOS);
    assertThat(test.cluster.findProcess(1).getNode().getShards().getLast().getLoopLoad())
        .isLessThan(0.8);
  }

  @Test
  void sessionAndLatestReadsDoNotWaitForABusyFollowersFlush() {
    startCluster(3, 1);
    int followerId = findFollowerId();
    test.cluster.findProcess(followerId).getClock().setLoopLoad(1);
    test.timeline.runFor(4 * SECOND);
    assertThat(getIntervalNanos(followerId)).isEqualTo(MAX_INTERVAL_NANOS);

    for (int i = 0; i < 40; i++) {
      test.writeEvents(client, "payments", List.of(createPayment()));
      boolean isLatest = i % 2 == 0;
      assertThat(measureReadNanos(followerId, isLatest))
          .as("latest: " + isLatest)
          .isLessThan(10 * MILLISECOND);
      test.timeline.runFor(7 * MILLISECOND);
    }
  }

  @Test
  void sessionReadAfterADecisionDoesNotWaitForABusyLeadersFlush() {
    startCluster(3, 1);
    setLoopLoads(1);
    int followerId = findFollowerId();
    test.timeline.runFor(3 * MAX_INTERVAL_NANOS);

    for (int i = 0; i < 20; i++) {
      List<DecisionContext> decisions = new ArrayList<>();
      EncodedEvent payment = client.encodePayment(createPayment());
      List<KeyRead> reads = List.of(KeyRead.ofEvent("card"));
      client.runOnLoop(
          () ->
              client.getCore().decide(payment, false, reads, ReadOptions.DEFAULT, decisions::add));
      test.waitUntil(() -> !decisions.isEmpty());

      assertThat(measureReadNanos(followerId, /* isLatest= */ false)).isLessThan(10 * MILLISECOND);
      test.timeline.runFor(23 * MILLISECOND);
    }
  }

  @Test
  void latestReadsDoNotWaitWhileEveryNodeIsBusy() {
    startCluster(3, 1);
    setLoopLoads(1);

    for (int i = 0; i < 90; i++) {
      test.startWrite(client, "payments", List.of(createPayment()));
      test.timeline.runFor(11 * MILLISECOND);
      assertThat(measureReadNanos(1 + i % 3, /* isLatest= */ true)).isLessThan(10 * MILLISECOND);
    }
  }

  @Test
  void readAppliesTheRecordsThatABusyFollowersTicksLeft() {
    startCluster(3, 1);
    setLoopLoads(1);
    int followerId = findFollowerId();

    for (int i = 0; i < 10; i++) {
      test.writeEvents(client, "payments", List.of(createPayment()));
      test.timeline.runFor(MAX_INTERVAL_NANOS);
      Response.Context answer =
          (Response.Context)
              test.sendRequest(
                  followerId, new Request.Read(1, 0, "card", 1, new byte[] {'c'}, 0, false, 0));

      assertThat(answer.offset()).isEqualTo(eventCount);
      assertThat(answer.boundNanos()).isLessThan(2 * MAX_INTERVAL_NANOS);
    }
  }

  @Test
  void pacingDoesNotSlowAReplay() {
    startCluster(3, 6);
    var _ =
        test.cluster
            .findProcess(1)
            .getNode()
            .getScheduler()
            .submitTask(WorkClass.REPLAY, -1, () -> null, _ -> {}, _ -> {});
    test.cluster.findProcess(1).getClock().setQuota(new CpuQuota(test.timeline, 8, false));
    IntStream.range(0, 3).forEach(_ -> writeForOneSecond());
    double idleWorkers = test.cluster.findProcess(1).getNode().collectMetrics().allowedWorkers();

    listProcesses().forEach(process -> process.getClock().setLoopLoad(1));

    for (int i = 0; i < 6; i++) {
      writeForOneSecond();
      assertThat(test.cluster.findProcess(1).getNode().collectMetrics().allowedWorkers())
          .isGreaterThanOrEqualTo(0.9 * idleWorkers);
    }
  }

  @Test
  void pacingDoesNotHoldABacklogAtItsLowestRate() {
    startCluster(3, 1);
    setLoopLoads(1);

    // Unpaced nodes take 0.9 s.
    assertThat(measureOldWritesNanos(/* isBackfill= */ false)).isLessThan(3 * SECOND);
  }

  @Test
  void backfillDoesNotWaitForRegularFlushes() {
    startCluster(3, 6);
    measureOldWritesNanos(/* isBackfill= */ true);
    long idleNanos = measureOldWritesNanos(/* isBackfill= */ true);
    setLoopLoads(1);

    assertThat(measureOldWritesNanos(/* isBackfill= */ true)).isLessThan(2 * idleNanos);
  }

  private long measureOldWritesNanos(boolean isBackfill) {
    long eventTime = test.timeline.getWallMillis() - 30_000;
    List<EncodedEvent> events =
        Stream.generate(() -> client.encodePayment(createPayment(eventTime)))
            .limit(40_000)
            .toList();
    long startNanos = test.timeline.getNowNanos();
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> {
          if (isBackfill) {
            client.getCore().writeBackfill(events, WriteOptions.DEFAULT, results::addAll);
          } else {
            client.getCore().write(events, WriteOptions.DEFAULT, results::addAll);
          }
        });
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    return test.timeline.getNowNanos() - startNanos;
  }

  private void startCluster(int nodeCount, int partitionCount) {
    test = new DirectedCluster(nodeCount, partitionCount);
    test.applyPipeline(1, PIPELINE);
    test.waitUntilReady("card", 1);
    client = test.connectClient();
  }

  /** Also writes until the client has the nodes' new rounds. */
  private void setLoopLoads(double load) {
    listProcesses().forEach(process -> process.getClock().setLoopLoad(load));
    test.timeline.runFor(3 * SECOND);
    writeForOneSecond();
  }

  private List<SimulatedProcess> listProcesses() {
    return test.cluster.getMachines().stream().map(SimulatedMachine::getProcess).toList();
  }

  private long getIntervalNanos(int nodeId) {
    return test.cluster
        .findProcess(nodeId)
        .getNode()
        .getShards()
        .getLast()
        .getPacingIntervalNanos();
  }

  private int findFollowerId() {
    return ((Response.ReplicaStatus) test.sendRequest(1, new Request.Inspect(1, 0))).leaderId() % 3
        + 1;
  }

  private Traffic writeForOneSecond() {
    long peerFrameCount = countPeerFrames();
    long producerFrameCount = client.getCore().getMetrics(0).sentFrameCount();
    LongSummaryStatistics latencies = new LongSummaryStatistics();
    for (int i = 0; i < 500; i++) {
      long startNanos = test.timeline.getNowNanos();
      client.runOnLoop(
          () ->
              client
                  .getCore()
                  .write(
                      List.of(client.encodePayment(createPayment())),
                      WriteOptions.DEFAULT,
                      _ -> latencies.accept(test.timeline.getNowNanos() - startNanos)));
      test.timeline.runFor(2 * MILLISECOND);
    }
    assertThat(latencies.getCount()).isPositive();
    return new Traffic(
        countPeerFrames() - peerFrameCount,
        client.getCore().getMetrics(0).sentFrameCount() - producerFrameCount,
        latencies);
  }

  private long countPeerFrames() {
    return test.cluster.findProcess(1).getNode().collectMetrics().sentFrameCount();
  }

  /** A session read requires all events so far, which have one record each. */
  private long measureReadNanos(int nodeId, boolean isLatest) {
    long startNanos = test.timeline.getNowNanos();
    long minOffset = isLatest ? 0 : eventCount;
    assertThat(
            test.sendRequest(
                nodeId,
                new Request.Read(1, 0, "card", 1, new byte[] {'c'}, minOffset, isLatest, 1000)))
        .isInstanceOf(Response.Context.class);
    return test.timeline.getNowNanos() - startNanos;
  }

  private Map<String, Object> createPayment() {
    return createPayment(test.timeline.getWallMillis());
  }

  private Map<String, Object> createPayment(long eventTime) {
    return Map.of("event_id", ++eventCount, "event_time", eventTime, "card", "c" + eventCount);
  }
}
