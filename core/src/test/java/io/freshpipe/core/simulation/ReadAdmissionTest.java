package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.node.Shard;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader has one CPU, and each answer takes 4 ms of it. Its callers send each decision once, and
 * shed nothing themselves.
 */
class ReadAdmissionTest {
  private static final long ANSWER_NANOS = 4 * MILLISECOND;
  private static final int CAPACITY = 200;
  private static final long TIMELY_NANOS = 100 * MILLISECOND;
  private static final byte[] KEY = "c".getBytes(UTF_8);
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 2h, fields: {card: string}, keys: {card: card}}
      views:
        card:
          version: 1
          entity: card
          features: {count: {stream: payments, function: count, window: 1h}}
      """;

  private final DirectedCluster nodes = new DirectedCluster(3, 1);
  private final CpuQuota quota = new CpuQuota(nodes.timeline, 1, false, MILLISECOND);
  private SimulatedClient client;
  private SimulatedProcess leader;
  private long metadataVersion;
  private int decisionCount;

  /** The outcome of one decision's read. */
  private static final class Outcome {
    Response response;
    long latencyNanos = Long.MAX_VALUE;

    boolean isAnswered() {
      return response instanceof Response.Context;
    }

    boolean isTimely() {
      return isAnswered() && latencyNanos <= TIMELY_NANOS;
    }
  }

  @BeforeEach
  void startCluster() {
    nodes.applyPipeline(1, PIPELINE);
    nodes.waitUntilReady("card", 1);
    client = nodes.connectClient();
    nodes.timeline.runFor(5 * SECOND);
    leader =
        nodes.cluster.findProcess(
            NodeInspector.findGroup(nodes.cluster.findProcess(1).getNode(), 0).getLeaderId());
    metadataVersion =
        ((Response.Context) nodes.sendRequest(1, createRead(null, 0, 1000))).metadataVersion();
    // The leader would hand over its partition to a peer with spare capacity.
    nodes
        .listNodesExcept(List.of(leader.getNodeId()))
        .forEach(id -> nodes.cluster.findProcess(id).getClock().setLoopLoad(1));
    leader.getClock().setQuota(quota);
    leader.getClock().setStepAwakeNanos(CpuQuota.LOOP_STEP_NANOS);
  }

  @AfterEach
  void closeCluster() {
    nodes.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void overloadCostsOnlyTheExcessAndLosesNoPayment(int timeoutMillis) {
    List<Outcome> baseline = sendDecisions(CAPACITY, 1000, timeoutMillis);
    nodes.timeline.runFor(TIMELY_NANOS);
    sendDecisions(2 * CAPACITY, 2000, timeoutMillis);
    List<Outcome> peak = sendDecisions(2 * CAPACITY, 2000, timeoutMillis);
    sendDecisions(CAPACITY / 2, 200, timeoutMillis);
    List<Outcome> recovery = sendDecisions(CAPACITY / 2, 1000, timeoutMillis);
    nodes.timeline.runFor(SECOND);

    assertThat(baseline).allMatch(Outcome::isTimely);
    assertThat(peak.stream().filter(Outcome::isTimely).count())
        .isGreaterThanOrEqualTo((long) (0.85 * 2 * CAPACITY));
    assertThat(recovery).allMatch(Outcome::isTimely);
    assertThat(nodes.readKey(client, new KeyRead("card", "c")).features().getValue("count"))
        .isEqualTo((long) decisionCount);
  }

  @Test
  void overloadShedsTheHighestRanksFirst() {
    List<Outcome> outcomes = sendDecisions(2 * CAPACITY, 3000, 100);

    long[] answerCounts = new long[2];
    for (int i = 0; i < outcomes.size(); i++) {
      answerCounts[2 * computeRank(i) / Request.Read.RANK_COUNT] +=
          outcomes.get(i).isAnswered() ? 1 : 0;
    }
    assertThat(answerCounts[0]).isGreaterThan(3 * answerCounts[1] / 2);
  }

  @ParameterizedTest
  @CsvSource({"1000, 100, 1", "150, 80, 0", "300, 150, 1"})
  void shortStallShedsNoDecisionThatCanWait(int timeoutMillis, int stallMillis, double addedLoad) {
    leader.getClock().setLoopLoad(addedLoad);
    nodes.timeline.runFor(2 * SECOND);
    leader.pause();
    nodes.timeline.schedule(stallMillis * MILLISECOND, leader::resume);

    List<Outcome> outcomes = sendDecisions(CAPACITY / 2, 1000, timeoutMillis);
    nodes.timeline.runFor(SECOND);

    assertThat(outcomes).allMatch(Outcome::isAnswered);
  }

  @Test
  void overloadOfUnderHalfOfTheTimeoutShedsNoDecision() {
    List<Outcome> outcomes = sendDecisions(2 * CAPACITY, 600, 4000);
    nodes.timeline.runFor(2 * SECOND);

    assertThat(outcomes).allMatch(Outcome::isAnswered);
  }

  @Test
  void shortStallSoonAfterAnOverloadShedsNoDecision() {
    sendDecisions(2 * CAPACITY, 2000, 150);
    sendDecisions(CAPACITY / 4, 1200, 150);
    leader.pause();
    nodes.timeline.schedule(80 * MILLISECOND, leader::resume);

    List<Outcome> outcomes = sendDecisions(CAPACITY / 2, 500, 150);
    nodes.timeline.runFor(SECOND);

    assertThat(outcomes).allMatch(Outcome::isAnswered);
  }

  @Test
  void readThatExpiresInTheLoopsQueueIsNotEvaluated() {
    leader.pause();
    Outcome expired = sendRequests(List.of(createRead(null, 0, 40)));
    Outcome unexpired = sendRequests(List.of(createRead(null, 0, 80)));
    nodes.timeline.runFor(50 * MILLISECOND);
    leader.resume();
    nodes.timeline.runFor(SECOND);

    assertThat(((Response.Failure) expired.response).code()).isEqualTo(ErrorCode.THROTTLED);
    assertThat(unexpired.isAnswered()).isTrue();
    assertThat(leader.getNode().getShards().stream().mapToLong(Shard::getThrottledReadCount).sum())
        .isOne();
  }

  @Test
  void positionThatExpiresBeforeItsCommitIsNotEvaluated() {
    nodes.cluster.getMachines().forEach(machine -> machine.setExtraDiskNanos(30 * MILLISECOND));

    Outcome outcome = sendDecisions(1, 1000, 20).getFirst();

    assertThat(((Response.Failure) outcome.response).code()).isEqualTo(ErrorCode.THROTTLED);
  }

  private List<Outcome> sendDecisions(int rate, int durationMillis, int timeoutMillis) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < rate * durationMillis / 1000; i++) {
      int rank = computeRank(decisionCount++);
      Map<String, Object> payment =
          Map.of(
              "event_id", decisionCount, "event_time", nodes.timeline.getWallMillis(), "card", "c");
      byte[] record = client.encodePayment(payment).getRecords().getFirst().bytes();
      ReadEvent event = new ReadEvent(record, ReadEvent.Position.BEFORE_NEXT_WRITE);
      outcomes.add(
          sendRequests(List.of(createRead(event, rank, timeoutMillis), createWrite(record))));
      nodes.timeline.runFor(SECOND / rate);
    }
    return outcomes;
  }

  private Outcome sendRequests(List<Request> requests) {
    Outcome outcome = new Outcome();
    long sentNanos = nodes.timeline.getNowNanos();
    leader.submitRequests(
        requests,
        response -> {
          if (response.requestId() == 1) {
            outcome.response = response;
            outcome.latencyNanos = nodes.timeline.getNowNanos() - sentNanos;
            // The end of the loop's step throttles the process.
            long costNanos = outcome.isAnswered() ? ANSWER_NANOS : 0;
            var _ = quota.chargeCpuTime(costNanos);
            leader.getClock().addAwakeNanos(costNanos);
          }
        });
    return outcome;
  }

  private static int computeRank(int decisionIndex) {
    return 13 * decisionIndex % Request.Read.RANK_COUNT;
  }

  private static Request createRead(ReadEvent event, int rank, int timeoutMillis) {
    return new Request.Read(
        1, 0, "card", 1, KEY, 0, false, 500, ReadArguments.NONE, event, rank, timeoutMillis);
  }

  private Request createWrite(byte[] record) {
    return new Request.Write(
        2,
        0,
        metadataVersion,
        nodes.getHistoryId(),
        false,
        record,
        false,
        false,
        List.of(),
        NodeAddress.NO_NODE,
        RecordBatch.NO_BATCH_ID,
        true,
        0,
        List.of(),
        List.of(),
        false,
        false);
  }
}
