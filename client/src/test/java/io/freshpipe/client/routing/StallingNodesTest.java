package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ClientMetrics;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Reads from nodes that stall independently, for 20 ms on average, in virtual time. */
class StallingNodesTest {
  private static final int DECISION_COUNT = 50_000;
  private static final long MEAN_STALL_NANOS = 20 * MILLISECOND;
  private static final int KEY_COUNT = 3;

  private long meanJitterNanos;
  private boolean needsSecondClock = true;

  private record Outcome(long lateCount, List<Integer> readCounts, ClientMetrics metrics) {}

  @Test
  void hedgeBudgetCoversFrequentStalls() {
    Outcome outcome = runDecisions(0, 0.3, 0.3, 0.3);
    assertThat(outcome.lateCount()).isLessThan(DECISION_COUNT / 1000);
    assertThat(outcome.metrics().wonHedgeCount()).isGreaterThan(DECISION_COUNT * KEY_COUNT / 10);
    assertThat(outcome.metrics().refusedHedgeCount()).isZero();
  }

  @Test
  void nodeThatStallsMoreOftenGetsFewerReads() {
    for (int index = 0; index < 3; index++) {
      double[] stallShares = {0.002, 0.002, 0.002};
      stallShares[index] = 0.05;
      assertThat(runDecisions(0, stallShares).readCounts().get(index))
          .isLessThan(DECISION_COUNT * KEY_COUNT / 5);
    }
  }

  @Test
  void concurrentReadsOfHotKeysDoNotDelayEachOther() {
    needsSecondClock = false;
    meanJitterNanos = 6 * MILLISECOND;
    assertThat(runDecisions(0.3, 0.3, 0.3, 0.3).lateCount()).isLessThan(DECISION_COUNT / 1000);
  }

  /** A clock check needs two nodes, so concurrent stalls delay some decisions with any keys. */
  @Test
  void hotKeysAddNoDelayToClockChecks() {
    meanJitterNanos = 6 * MILLISECOND;
    long baselineLateCount = runDecisions(0, 0.3, 0.3, 0.3).lateCount();
    assertThat(runDecisions(0.3, 0.3, 0.3, 0.3).lateCount())
        .isLessThan(baselineLateCount)
        .isLessThan(DECISION_COUNT / 500);
  }

  @Test
  void clockChecksAreTimelyWhileAllNodesStall() {
    meanJitterNanos = 6 * MILLISECOND;
    assertThat(runDecisions(0.3, 0.3, 0.3, 0.3).lateCount()).isLessThan(DECISION_COUNT / 1000);
  }

  @Test
  void oneStallingNodeDelaysNoClockCheck() {
    meanJitterNanos = 6 * MILLISECOND;
    assertThat(runDecisions(0.3, 0.3, 0, 0).lateCount()).isLessThan(DECISION_COUNT / 1000);
  }

  @Test
  void onlySessionReadTakesAnotherAnswerWithoutOneOfItsOwn() {
    FakeCluster cluster = new FakeCluster();
    List<KeyRead> reads = List.of(new KeyRead("cards", "hot"));
    Map<Consistency, ReadStatus> statuses = new EnumMap<>(Consistency.class);
    cluster.nodes.forEach(node -> node.delay = 2000 * MILLISECOND);
    for (Consistency consistency : Consistency.values()) {
      cluster.core.read(
          reads,
          ReadOptions.DEFAULT.withConsistency(consistency),
          decision -> statuses.put(consistency, decision.getStatus()));
    }
    cluster.runFor(200);
    cluster.nodes.forEach(node -> node.delay = 0);
    cluster.core.read(reads, ReadOptions.DEFAULT, decision -> {});
    cluster.runFor(1000);
    assertThat(statuses)
        .isEqualTo(
            Map.of(Consistency.SESSION, ReadStatus.FRESH, Consistency.LATEST, ReadStatus.REFUSED));
  }

  /** Sends a decision each millisecond. Each node stalls for its share of the time. */
  private Outcome runDecisions(double hotKeyShare, double... stallShares) {
    FakeCluster cluster = new FakeCluster(NodeAddress.NO_NODE);
    cluster.needsSecondClock = needsSecondClock;
    SplittableRandom random = new SplittableRandom(1);
    SplittableRandom keyRandom = new SplittableRandom(2);
    SplittableRandom jitterRandom = new SplittableRandom(3);
    cluster.jitterNanos = () -> (long) (jitterRandom.nextExponential() * (double) meanJitterNanos);
    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < DECISION_COUNT; i++) {
      for (FakeCluster.Node node : cluster.nodes) {
        node.offset = i;
        double share = stallShares[node.id - 1];
        node.delay = Math.max(0, node.delay - MILLISECOND);
        if (node.delay == 0
            && random.nextDouble() < share / (1 - share) * MILLISECOND / MEAN_STALL_NANOS) {
          node.delay = (long) (random.nextExponential() * MEAN_STALL_NANOS);
        }
      }
      List<KeyRead> reads = new ArrayList<>();
      for (int key = 0; key < KEY_COUNT; key++) {
        reads.add(
            new KeyRead("cards", key + "/" + (keyRandom.nextDouble() < hotKeyShare ? "hot" : i)));
      }
      long sentAt = cluster.now;
      cluster.core.read(
          reads, ReadOptions.DEFAULT, decision -> latencies.add(cluster.now - sentAt));
      cluster.runFor(1);
    }
    cluster.runFor(1000);
    return new Outcome(
        latencies.stream().filter(nanos -> nanos > 50 * MILLISECOND).count(),
        cluster.nodes.stream().map(node -> node.reads.size()).toList(),
        cluster.core.getMetrics(0));
  }
}
