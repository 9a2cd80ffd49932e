package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttemptBudgetTest {
  private static final int KEY_COUNT = 10;
  private static final int BURST_COUNT = 2000;

  private final FakeCluster cluster = new FakeCluster();
  private final SplittableRandom random = new SplittableRandom(1);
  private int nextKey;

  @Test
  void overloadOfAllNodesAddsATenthToTheReads() {
    List<DecisionContext> decisions = sendDecisions(3000, 20, 200);
    cluster.runFor(1000);
    assertThat(decisions).hasSize(3000).allMatch(each -> each.getStatus() == ReadStatus.FRESH);
    assertThat(getHedgeCount()).isLessThanOrEqualTo(BURST_COUNT + 3000 * KEY_COUNT / 10);
  }

  @Test
  void jitterLeavesTheTokensThatANodeFailureNeeds() {
    // The hedge delay follows the many fast answers, so each slow one asks for a hedge.
    for (int i = 0; i < 1000; i++) {
      sendDecisions(3, 0, 0);
      sendDecisions(1, 10, 10);
    }
    assertThat(getHedgeCount()).isGreaterThan(BURST_COUNT / 2 + 4000 * KEY_COUNT / 10 - 100);
    cluster.nodes.forEach(node -> node.delay = 0);
    for (FakeCluster.Node node : cluster.nodes) {
      node.isPaused = true;
      for (int i = 0; i < 20; i++) {
        assertThat(readDecision(20).getStatus()).isEqualTo(ReadStatus.FRESH);
      }
      node.isPaused = false;
    }
  }

  @Test
  void readLeavesASilentNodeWithAnEmptyBudget() {
    sendDecisions(3000, 20, 200);
    List<DecisionContext> decisions = new ArrayList<>();
    cluster.getNode(1).isPaused = true;
    for (int i = 0; i < 100; i++) {
      cluster.core.read(createReads(), ReadOptions.DEFAULT, decisions::add);
      sendDecisions(1, 20, 200);
    }
    cluster.runFor(1000);
    assertThat(decisions).hasSize(100).allMatch(each -> each.getStatus() == ReadStatus.FRESH);
  }

  @Test
  void slowAnswersDoNotPostponeTheHedgesOfAFailure() {
    sendDecisions(100, 0, 0);
    for (int i = 0; i < 30; i++) {
      cluster.nodes.forEach(node -> node.delay = 25 * MILLISECOND);
      readDecision(50);
    }
    cluster.nodes.forEach(node -> node.delay = 0);
    cluster.runFor(1100);
    cluster.getNode(1).isPaused = true;
    assertThat(readDecision(20).getStatus()).isEqualTo(ReadStatus.FRESH);
  }

  @Test
  void laggingReplicasArePreferredToALateOneAndSpareTheBudget() {
    sendDecisions(100, 0, 0);
    cluster.getNode(1).delay = 130 * MILLISECOND;
    cluster.getNode(2).bound = 300 * MILLISECOND;
    cluster.getNode(3).bound = 300 * MILLISECOND;
    for (int i = 0; i < 3000; i++) {
      assertThat(readDecision(30).getStatus()).isEqualTo(ReadStatus.FRESH);
    }
    assertThat(getHedgeCount()).isLessThan(3000 * KEY_COUNT / 20);
  }

  @Test
  void silentNodeRanksBelowTheReplicasThatLagDuringItsElection() {
    sendDecisions(100, 0, 0);
    cluster.getNode(1).isPaused = true;
    readDecision(20);
    cluster.runFor(50);
    for (int boundMillis = 200; boundMillis < 500; boundMillis += 10) {
      cluster.getNode(2).bound = boundMillis * MILLISECOND;
      cluster.getNode(3).bound = boundMillis * MILLISECOND;
      long startNanos = cluster.now;
      readDecision(20);
      // A connection and two round trips at most, with no hedge delay.
      assertThat(cluster.now - startNanos).isLessThanOrEqualTo(3 * MILLISECOND);
    }
  }

  @Test
  void nodesThatShedReadsShareTheDecisionsEvenly() {
    // Every second decision is passed by later ones. The client prefers node 1.
    for (int i = 0; i < 1500; i++) {
      sendDecisions(1, 0, 0);
      sendDecisions(1, 300, 300);
    }
    assertThat(cluster.nodes.stream().map(node -> node.reads.size() / KEY_COUNT))
        .allMatch(decisionCount -> decisionCount > 700);
    assertThat(cluster.core.getMetrics(0).refusedHedgeCount()).isLessThan(4 * 1500 * KEY_COUNT);
  }

  @Test
  void readsOfADecisionShareARankAndDecisionsTakeAllRanks() {
    sendDecisions(100, 0, 0);
    cluster.runFor(100);
    cluster.getNode(1).reads.clear();
    sendDecisions(Request.Read.RANK_COUNT, 0, 0);
    cluster.runFor(10);
    assertThat(
            cluster.getNode(1).reads.stream()
                .collect(Collectors.groupingBy(Request.Read::rank))
                .values())
        .hasSize(Request.Read.RANK_COUNT)
        .allMatch(reads -> reads.size() == KEY_COUNT);
  }

  /** Sends one decision each millisecond, while every node delays its answers at random. */
  private List<DecisionContext> sendDecisions(int count, int minDelayMillis, int maxDelayMillis) {
    List<DecisionContext> decisions = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      cluster.nodes.forEach(
          node -> node.delay = random.nextLong(minDelayMillis, maxDelayMillis + 1) * MILLISECOND);
      cluster.core.read(createReads(), ReadOptions.DEFAULT, decisions::add);
      cluster.runFor(1);
    }
    return decisions;
  }

  private DecisionContext readDecision(long timeoutMillis) {
    return cluster.awaitResult(
        timeoutMillis, callback -> cluster.core.read(createReads(), ReadOptions.DEFAULT, callback));
  }

  private long getHedgeCount() {
    return cluster.core.getMetrics(0).hedgedReadCount();
  }

  /** Returns new keys, so that no read can take another's answer in place of a hedge. */
  private List<KeyRead> createReads() {
    nextKey += KEY_COUNT;
    return IntStream.range(nextKey - KEY_COUNT, nextKey)
        .mapToObj(key -> new KeyRead("cards", "c-" + key))
        .toList();
  }
}
