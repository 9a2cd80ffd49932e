package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MaintenanceJob;
import io.freshpipe.core.metadata.cluster.MaintenanceJob.Kind;
import io.freshpipe.core.metadata.cluster.MaintenanceJob.Phase;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.protocol.catalog.ErasureProgress;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The jobs of given metadata, and the {@code MetadataInvariants}. */
class MaintenanceJobTest {
  private final ClusterMetadata idle = TestNodes.createMetadata(5, 3, 5, 1);

  @Test
  void batchTakesItsPhasesInOrder() {
    ClusterMetadata metadata = idle;
    Map<Phase, UnaryOperator<ErasureProgress>> steps =
        Map.of(
            Phase.REWRITING, progress -> progress.startBatch(7, 1),
            Phase.REBUILDING, progress -> progress.finishRewrite(1),
            Phase.PURGING, ErasureProgress::finishRebuild);
    for (Phase phase : List.of(Phase.REWRITING, Phase.REBUILDING, Phase.PURGING)) {
      metadata = applyDelta(metadata, changeProgress(metadata, steps.get(phase)));

      assertThat(MaintenanceJob.listJobs(metadata))
          .map(MaintenanceJob::phase)
          .containsExactly(phase);
      assertThat(MaintenanceJob.findConflict(Kind.SPLIT, metadata))
          .isEqualTo("a batch of erasures is running");
      assertThat(MaintenanceJob.findConflict(Kind.REKEY, metadata)).isNull();
    }

    metadata = applyDelta(metadata, changeProgress(metadata, ErasureProgress::finishPurge));
    assertThat(MaintenanceJob.listJobs(metadata)).isEmpty();
  }

  @Test
  void splitBlocksOtherJobsOnlyOnceItCopies() {
    PartitionSplit split = idle.getSplit().withPhase(PartitionSplit.Phase.PENDING);
    ClusterMetadata pending = applyDelta(idle, MetadataDelta.createSplitDelta(idle, split));
    ClusterMetadata copying = applyDelta(pending, startCopying(pending));

    for (Kind kind : List.of(Kind.REKEY, Kind.ERASURE_BATCH)) {
      assertThat(MaintenanceJob.findConflict(kind, pending)).isNull();
      assertThat(MaintenanceJob.findConflict(kind, copying)).isEqualTo("a split is running");
    }
  }

  @Test
  void noJobStartsBesideOneThatBlocksIt() {
    ClusterMetadata copying = applyDelta(idle, startCopying(idle));
    ClusterMetadata rewriting =
        applyDelta(idle, changeProgress(idle, each -> each.startBatch(7, 1)));

    assertRefusal(copying, changeProgress(copying, each -> each.startBatch(7, 1)), "a split");
    assertRefusal(rewriting, startCopying(rewriting), "a batch of erasures");
  }

  @Test
  void batchSkipsNoStep() {
    assertRefusal(
        idle,
        changeProgress(idle, _ -> new ErasureProgress(0, 7, 1, 0, 0, 7, 0, 0, false)),
        "in that order");
  }

  @Test
  void placementNamesThreeKnownVotersAndKeepsItsHosts() {
    Placement placement = idle.getPlacement(0);
    int firstId = placement.target().getFirst();
    int secondId = placement.target().get(1);
    int spareId =
        idle.nodes().stream()
            .map(NodeEntry::id)
            .filter(id -> !placement.hosts().contains(id))
            .findFirst()
            .orElseThrow();
    List<Integer> target = List.of(firstId, secondId, spareId);

    applyDelta(idle, changePlacement(placement.withTarget(target, 2)));
    assertRefusal(idle, changePlacement(placement.withTarget(target, 1)), "its epoch");
    assertRefusal(idle, changePlacement(new Placement(target, target, 2)), "remains a host");
    assertRefusal(
        idle,
        changePlacement(placement.withTarget(List.of(firstId, firstId, spareId), 2)),
        "three");
    assertRefusal(
        idle,
        changePlacement(placement.withTarget(List.of(firstId, secondId, 9), 2)),
        "registered");
  }

  @Test
  void removedNodeStaysRemoved() {
    ClusterMetadata removed = applyDelta(idle, changeState(idle, NodeState.REMOVED));

    assertRefusal(removed, changeState(removed, NodeState.UP), "stays removed");
  }

  private static MetadataDelta changeState(ClusterMetadata base, NodeState state) {
    List<NodeEntry> nodes = List.of(base.nodes().getLast().withState(state));
    return new MetadataDelta(base.version() + 1, nodes, Map.of(), null, Map.of(), null);
  }

  private MetadataDelta changePlacement(Placement placement) {
    return new MetadataDelta(
        idle.version() + 1, List.of(), Map.of(0, placement), null, Map.of(), null);
  }

  private static MetadataDelta changeProgress(
      ClusterMetadata base, UnaryOperator<ErasureProgress> step) {
    return MetadataDelta.createCatalogDelta(
        base,
        base.catalog().withErasureProgress(step.apply(base.catalog().getErasureProgress())),
        Map.of());
  }

  private static MetadataDelta startCopying(ClusterMetadata base) {
    return MetadataDelta.createSplitDelta(
        base, base.getSplit().startCopying(base.version() + 1, base.history().getCurrentId()));
  }

  private static ClusterMetadata applyDelta(ClusterMetadata base, MetadataDelta delta) {
    return PlannerGuard.verifyDelta(delta, base).applyTo(base);
  }

  private static void assertRefusal(
      ClusterMetadata base, MetadataDelta delta, String expectedText) {
    assertThatIllegalStateException()
        .isThrownBy(() -> PlannerGuard.verifyDelta(delta, base))
        .withMessageContaining(expectedText);
  }
}
