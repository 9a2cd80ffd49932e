package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.MissedPosition;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Decisions with {@code write} and a short timeout, while nodes stall. */
class StalledLeaderTest {
  @AutoClose private final StallingCluster cluster = new StallingCluster(6, 2);

  @Test
  void leaderWithSlowLinksDelaysNoLatestRead() {
    // Paced nodes always have entries that are not yet committed.
    cluster
        .nodes
        .cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().getClock().setLoopLoad(0.7));
    cluster.runDecisions(1000, 3 * SECOND);
    List<DecisionContext> decisions = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      for (int peerId : cluster.nodes.listNodesExcept(List.of(nodeId))) {
        for (Link link : List.of(new Link(nodeId, peerId), new Link(peerId, nodeId))) {
          cluster.nodes.cluster.getNetwork().delayLink(link, 50 * MILLISECOND, SECOND / 4);
        }
      }
      decisions.addAll(cluster.runDecisions(150, SECOND / 4));
      cluster.nodes.timeline.runFor(SECOND / 4);
    }

    assertThat(decisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(decisions).anyMatch(decision -> !decision.write().isAcknowledged());
  }

  @Test
  void decisionsAreFreshInTime() {
    for (int i = 0; i < 12; i++) {
      cluster.scheduleStall(1 + i % 6, i * 300L * MILLISECOND, (60 + 10L * i) * MILLISECOND);
    }

    List<DecisionContext> decisions = cluster.runDecisions(2000, 4 * SECOND);

    assertThat(decisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(decisions).allMatch(decision -> decision.waitedMillis() <= 90);
    assertThat(decisions)
        .flatMap(decision -> decision.trace().missedPositions())
        .noneMatch(missed -> missed.cause() == MissedPosition.Cause.OVERTAKEN);
    assertThat(decisions).anyMatch(decision -> !decision.write().isAcknowledged());
    checkAcknowledgedEvents(decisions);
  }

  @ParameterizedTest
  @ValueSource(longs = {90, 160})
  void sessionFallbackNeedsNoQuorum(long timeoutMillis) {
    cluster.options =
        cluster
            .options
            .withTimeout(Duration.ofMillis(timeoutMillis))
            .withFallback(Consistency.SESSION);
    long stallNanos = (timeoutMillis + 10) * MILLISECOND;
    for (int i = 0; i < 10; i++) {
      cluster.scheduleStall(1 + i % 6, (50 + i * 400L) * MILLISECOND, stallNanos);
      cluster.scheduleStall(1 + (i + 1) % 6, (70 + i * 400L) * MILLISECOND, stallNanos);
    }

    List<DecisionContext> decisions = cluster.runDecisions(2000, 4 * SECOND);

    assertThat(decisions).allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(decisions).anyMatch(decision -> !decision.write().isAcknowledged());
    checkAcknowledgedEvents(decisions);
  }

  private static void checkAcknowledgedEvents(List<DecisionContext> decisions) {
    for (DecisionContext decision : decisions) {
      for (ReadResult result : decision.results()) {
        if (decision.write().isAcknowledged() && !result.beforeWrite()) {
          assertThat(result.offset())
              .isGreaterThanOrEqualTo(decision.write().offsets().get(result.view()));
        }
      }
    }
  }
}
