package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.core.rejected.RejectedCommand;
import io.freshpipe.core.rejected.RejectedRecord;
import io.freshpipe.core.rejected.RejectedResult;
import io.freshpipe.core.rejected.RejectedStore;
import io.freshpipe.core.runtime.FileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invalid records that arrive while the metadata group has no quorum. */
class RejectedSpoolTest {
  private static final RejectedResult STORED = new RejectedResult.Added(List.of());

  @AutoClose private DirectedCluster nodes;
  private List<Integer> stoppedIds;
  private int gatewayId;

  @Test
  void recordsAreAcknowledgedAndLaterStoredOnce() throws IOException {
    startCluster(2);
    stopMetadataQuorum();

    for (int identity : List.of(1, 2, 1)) {
      assertThat(addBatches(createBatch(identity, 10))).isEqualTo(STORED);
    }
    startMetadataQuorum();

    assertThat(listIdentities()).containsExactlyInAnyOrder(1L, 2L);
    assertThat(listHolderIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordSurvivesTheLossOfEachCopyInTurn(boolean isDamaged) throws IOException {
    startCluster(2);
    stopMetadataQuorum();
    assertThat(addBatches(createBatch(1, 10))).isEqualTo(STORED);
    assertThat(listHolderIds()).hasSizeGreaterThanOrEqualTo(2);

    for (int nodeId : nodes.listNodesExcept(stoppedIds)) {
      SimulatedMachine machine = nodes.cluster.getMachines().get(nodeId - 1);
      machine.killProcess();
      FileStore files = machine.openFiles();
      for (FileStore.FileInfo file : files.listFiles("rejected")) {
        files.deletePath(file.name());
        if (isDamaged) {
          try (FileStore.Writer writer = files.createFile(file.name())) {
            writer.publish();
          }
        }
      }
      machine.startProcess();
      nodes.timeline.runFor(20 * SECOND);
    }
    startMetadataQuorum();

    assertThat(listIdentities()).containsExactly(1L);
  }

  @Test
  void recordThatDoesNotFitWaitsUntilTheStoreIsCleared() throws IOException {
    spoolBeyondTheStoreLimit();

    runCommand(new RejectedCommand.ClearEntries(1, 2));
    nodes.timeline.runFor(10 * SECOND);

    assertThat(listIdentities()).containsExactly(3L);
    assertThat(listHolderIds()).isEmpty();
  }

  @Test
  void recordsOfADroppedStreamAreDeleted() throws IOException {
    spoolBeyondTheStoreLimit();

    nodes.runCommand(gatewayId, new AdminCommand.DropStream("payments"));
    nodes.timeline.runFor(10 * SECOND);

    assertThat(listHolderIds()).isEmpty();
  }

  @Test
  void fullSpoolAcknowledgesNothing() {
    startCluster(2);
    stopMetadataQuorum();
    List<RejectedResult> results = new ArrayList<>();

    for (int identity = 1; identity <= 4; identity++) {
      results.add(addBatches(createBatch(identity, 6 << 20)));
    }

    assertThat(results.getFirst()).isEqualTo(STORED);
    assertThat(results.getLast()).isInstanceOf(RejectedResult.Unavailable.class);
  }

  @Test
  void oneCopyAcknowledgesNothing() {
    startCluster(2);
    stopMetadataQuorum();
    nodes.cutLinks(List.of(gatewayId), nodes.listNodesExcept(List.of(gatewayId)));

    assertThat(addBatches(createBatch(1, 10))).isInstanceOf(RejectedResult.Unavailable.class);
  }

  @Test
  void featureLevelOneHasNoSpool() throws IOException {
    startCluster(1);
    stopMetadataQuorum();

    assertThat(addBatches(createBatch(1, 10))).isInstanceOf(RejectedResult.Unavailable.class);
    assertThat(listHolderIds()).isEmpty();
  }

  private void spoolBeyondTheStoreLimit() throws IOException {
    startCluster(2);
    assertThat(addBatches(createBatch(1, RejectedStore.MAX_STREAM_BYTES - 500))).isEqualTo(STORED);
    stopMetadataQuorum();
    assertThat(addBatches(createBatch(2, 10), createBatch(3, 1000))).isEqualTo(STORED);
    startMetadataQuorum();
    assertThat(listHolderIds()).hasSizeGreaterThanOrEqualTo(2);
  }

  private void startCluster(int featureLevel) {
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                4, 0, 8, Timeline.MILLISECOND, 1L << 30, 1L << 30, 600_000, LogTuning.DEFAULT),
            featureLevel);
    nodes.applyPipeline(
        1, "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
    stoppedIds = nodes.cluster.getNewestMetadata().metadataPlacement().hosts().subList(0, 2);
    gatewayId = nodes.listNodesExcept(stoppedIds).getLast();
  }

  private void stopMetadataQuorum() {
    stoppedIds.forEach(nodeId -> nodes.cluster.getMachines().get(nodeId - 1).killProcess());
    nodes.timeline.runFor(5 * SECOND);
  }

  private void startMetadataQuorum() {
    stoppedIds.forEach(nodeId -> nodes.cluster.getMachines().get(nodeId - 1).startProcess());
    nodes.timeline.runFor(15 * SECOND);
  }

  private List<Integer> listHolderIds() throws IOException {
    List<Integer> holderIds = new ArrayList<>();
    for (SimulatedMachine machine : nodes.cluster.getMachines()) {
      if (!machine.openFiles().listFiles("rejected").isEmpty()) {
        holderIds.add(machine.getId());
      }
    }
    return holderIds;
  }

  private List<Long> listIdentities() {
    RejectedResult.Page page =
        (RejectedResult.Page) runCommand(new RejectedCommand.ListEntries(1, 0));
    return page.entries().stream().map(entry -> entry.record().identity()).toList();
  }

  private static RejectedCommand.Batch createBatch(long identity, int valueBytes) {
    return new RejectedCommand.Batch(
        1, List.of(new RejectedRecord(identity, "", "", new byte[valueBytes])));
  }

  private RejectedResult addBatches(RejectedCommand.Batch... batches) {
    return runCommand(new RejectedCommand.AddBatches(List.of(batches)));
  }

  private RejectedResult runCommand(RejectedCommand command) {
    List<RejectedResult> results = new ArrayList<>();
    SimulatedProcess process = nodes.cluster.findProcess(gatewayId);
    process.runOnLoop(() -> process.getNode().handleRejectedCommand(command, results::add));
    nodes.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
