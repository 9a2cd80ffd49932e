package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlannerGuardTest {
  private final ClusterMetadata metadata = TestNodes.createMetadata(4, 3, 2, 2);
  private final PlannerGuard guard = new PlannerGuard();

  @Test
  void exceptionIsReportedUntilItsPlannerSucceeds() {
    assertThat(
            guard.runPlanner(
                "moves",
                metadata,
                () -> {
                  throw new IllegalStateException("no receiver");
                }))
        .isNull();
    MetadataDelta valid = createPlacementDelta(0);

    assertThat(guard.runPlanner("retention", metadata, () -> valid)).isSameAs(valid);
    assertThat(guard.findFailure()).contains("moves", "no receiver");
    assertThat(guard.runPlanner("moves", metadata, () -> valid)).isSameAs(valid);
    assertThat(guard.findFailure()).isNull();
  }

  @Test
  void deltaThatNoNodeCouldApplyIsWithheld() {
    assertThat(guard.runPlanner("moves", metadata, () -> createPlacementDelta(99))).isNull();
    assertThat(guard.findFailure()).contains("IndexOutOfBoundsException");
  }

  @Test
  void commandWhoseDeltaNoNodeCouldApplyGetsAnError() {
    CommandEffect effect =
        new CommandEffect(
            AdminResult.of(AdminResult.Status.OK, "done"),
            null,
            List.of(new NodeEntry(null, NodeState.UP)));

    ClusterMetadata result = effect.toVerifiedDelta(7, metadata, 1).applyTo(metadata);

    assertThat(result.findOutcome(7).result().message()).contains("nothing is changed");
    assertThat(result.nodes()).isEqualTo(metadata.nodes());
  }

  private MetadataDelta createPlacementDelta(int partition) {
    return new MetadataDelta(
        metadata.version() + 1,
        List.of(),
        Map.of(partition, metadata.getPlacement(0)),
        null,
        Map.of(),
        null);
  }
}
