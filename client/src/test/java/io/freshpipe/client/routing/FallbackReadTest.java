package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.MissedPosition;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.message.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fallback read of a decision with a timeout of 90 ms, whose leader is node 1. */
class FallbackReadTest {
  private static final ReadOptions SESSION_FALLBACK =
      ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(90)).withFallback(Consistency.SESSION);

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void followerGetsHalfOfTheTimeout() {
    cluster.nodes.forEach(node -> node.delay = 35 * MILLISECOND);
    cluster.getNode(1).isPaused = true;

    DecisionContext decision = cluster.awaitDecision(90);

    assertThat(decision.getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(decision.write().status()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(decision.trace().firstAcknowledgmentNanos()).isEqualTo(90 * MILLISECOND);
    assertThat(decision.trace().missedPositions())
        .containsExactly(
            new MissedPosition(
                MissedPosition.Cause.LEADER_SILENT,
                MissedPosition.Fallback.FRESH,
                45 * MILLISECOND));
  }

  @ParameterizedTest
  @CsvSource({"SESSION, SESSION, false", "SESSION, LATEST, true", "LATEST, SESSION, true"})
  void fallbackIsLatestUnlessBothOptionsAreSession(
      Consistency consistency, Consistency fallback, boolean isLatest) {
    cluster.getNode(1).isPaused = true;

    DecisionContext decision =
        cluster.awaitDecision(SESSION_FALLBACK.withConsistency(consistency).withFallback(fallback));

    assertThat(decision.getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(cluster.getNode(decision.results().get(0).nodeId()).reads)
        .singleElement()
        .matches(read -> read.latest() == isLatest);
  }

  @Test
  void sessionFallbackHasAnAcknowledgedEvent() {
    cluster.shedsPositions = true;
    cluster.nodes.forEach(node -> node.offset = 0);
    cluster.getNode(1).delay = 50 * MILLISECOND;
    cluster.scheduleTask(60 * MILLISECOND, () -> cluster.nodes.forEach(node -> node.offset = 1000));

    DecisionContext decision = cluster.awaitDecision(SESSION_FALLBACK);

    assertThat(decision.write().status()).isEqualTo(WriteStatus.ACCEPTED);
    assertThat(decision.results().get(0).offset()).isEqualTo(1000);
  }

  @Test
  void lateRecordOfALeaderThatAcknowledgesOthersCausesNoProbe() {
    cluster.awaitDecision(90);
    cluster.getNode(1).delay = 100 * MILLISECOND;
    long frameCount = cluster.core.getMetrics(0).sentFrameCount();

    cluster.awaitDecision(90);
    cluster.runFor(200);

    // The write, and the fallback.
    assertThat(cluster.core.getMetrics(0).sentFrameCount()).isEqualTo(frameCount + 2);
  }

  @Test
  void slowLeaderGetsNoLatestRead() {
    cluster.getNode(1).delay = 200 * MILLISECOND;

    assertThat(cluster.awaitDecision(90).getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(cluster.getNode(1).reads).noneMatch(Request.Read::latest);
  }

  @Test
  void acknowledgmentJustBeforeTheDeadlineDoesNotCostTheAnswer() {
    cluster.shedsPositions = true;
    cluster.nodes.forEach(node -> node.offset = 0);
    cluster.nodes.forEach(node -> node.delay = 10 * MILLISECOND);
    cluster.getNode(1).delay = 85 * MILLISECOND;

    DecisionContext decision = cluster.awaitDecision(90);

    assertThat(decision.getStatus()).isEqualTo(ReadStatus.FRESH);
    assertThat(decision.results().get(0).beforeWrite()).isFalse();
    // An acknowledged write would promise that the answer has the event.
    assertThat(decision.write().status()).isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void positionThatStillAwaitsClocksDoesNotCountAsUnanswered() {
    // The leader sheds the position. Node 2's answer needs a slow clock, and node 3's none.
    cluster.getNode(1).delay = 20 * MILLISECOND;
    cluster.getNode(3).machineId = cluster.getNode(2).machineId;
    for (FakeCluster.Node node : cluster.nodes) {
      node.beforeRead =
          () -> {
            cluster.shedsPositions = node.id == 1;
            cluster.needsSecondClock = node.id == 2;
          };
    }

    assertThat(cluster.awaitDecision(90).results().get(0).nodeId()).isEqualTo(3);
    cluster.runFor(1000);

    assertThat(cluster.nodes).allMatch(node -> cluster.core.getQueueLength(node.id) == 0);
  }
}
