package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve nodes and 80 clients, each of which sends a node only 22 reads a second. */
class ManyClientsTest {
  private final ManyClientsModel model = new ManyClientsModel(12, 80, 600);

  @BeforeEach
  void openConnections() {
    model.runLoad(1500);
    model.stallShare = 0.03;
  }

  @Test
  void stallsOfBusyNodesMakeNoDecisionLateAndCostFewFrames() {
    model.cluster.frameCostNanos = 250_000;
    ManyClientsModel.Outcome outcome = model.runLoad(8000);

    assertThat(outcome.lateShare()).isLessThan(0.001);
    assertThat(outcome.frameCount()).isLessThan(3);
    assertThat(outcome.p999AgeMillis()).isLessThan(500);
  }

  @Test
  void decisionDoesNotWaitForAStalledNodeAfterItsHedgeHasWon() {
    SplittableRandom random = new SplittableRandom(1);
    model.cluster.responseDelayNanos =
        nodeId -> (long) (random.nextExponential() * (random.nextDouble() < 0.04 ? 9e6 : 2.5e6));
    model.runLoad(2000);

    assertThat(model.runLoad(4000).slowShare()).isLessThan(0.003);
  }

  @Test
  void shortStallsOfThreeNodesCauseFewHedges() {
    ManyClientsModel busyModel = new ManyClientsModel(3, 3, 6000);
    busyModel.cluster.responseDelayNanos = nodeId -> 300_000;
    busyModel.runLoad(500);
    busyModel.cluster.frameCostNanos = 30_000;
    busyModel.stallShare = 0.2;
    busyModel.meanStallNanos = 7_000_000;
    busyModel.runLoad(2000);

    assertThat(busyModel.runLoad(3000).hedgeCount()).isLessThan(0.45);
  }

  @Test
  void stallsOfTheClientsCauseFewHedges() {
    model.stallShare = 0;
    model.clientStallShare = 0.15;
    model.runLoad(2000);

    assertThat(model.runLoad(4000).hedgeCount()).isLessThan(0.1);
  }

  @Test
  void overloadEndsWithinTwoSecondsOfItsCause() {
    model.cluster.frameCostNanos = 700_000;
    model.runLoad(1500);
    model.cluster.frameCostNanos = 250_000;
    model.stallShare = 0;
    model.runLoad(2000);

    assertThat(model.runLoad(1000).lateShare()).isZero();
  }
}
