package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.core.rejected.RejectedCommand;
import io.freshpipe.core.rejected.RejectedRecord;
import io.freshpipe.core.rejected.RejectedResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Drains and disk replacements preserve only the invalid records in the metadata group's log. */
class RejectedStoreQuorumTest {
  private static final RejectedCommand ADD_COMMAND =
      new RejectedCommand.AddBatches(
          List.of(
              new RejectedCommand.Batch(1, List.of(new RejectedRecord(7, "", "", new byte[10])))));

  @AutoClose private DirectedCluster nodes;

  @Test
  void recordIsAcknowledgedOnlyWithAMetadataQuorum() {
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                4, 0, 8, Timeline.MILLISECOND, 1L << 30, 1L << 30, 600_000, LogTuning.DEFAULT));
    nodes.applyPipeline(
        1, "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
    List<Integer> stoppedIds =
        nodes.cluster.getNewestMetadata().metadataPlacement().hosts().subList(0, 2);
    int gatewayId = nodes.listNodesExcept(stoppedIds).getLast();
    stoppedIds.forEach(nodeId -> nodes.cluster.getMachines().get(nodeId - 1).killProcess());
    nodes.timeline.runFor(5 * SECOND);

    assertThat(runCommand(gatewayId, ADD_COMMAND)).isInstanceOf(RejectedResult.Unavailable.class);

    stoppedIds.forEach(nodeId -> nodes.cluster.getMachines().get(nodeId - 1).startProcess());
    nodes.timeline.runFor(15 * SECOND);

    assertThat(runCommand(gatewayId, ADD_COMMAND)).isEqualTo(new RejectedResult.Added(List.of()));
    RejectedResult.Page page =
        (RejectedResult.Page) runCommand(gatewayId, new RejectedCommand.ListEntries(1, 0));
    assertThat(page.entries()).extracting(entry -> entry.record().identity()).containsExactly(7L);
  }

  private RejectedResult runCommand(int nodeId, RejectedCommand command) {
    List<RejectedResult> results = new ArrayList<>();
    SimulatedProcess process = nodes.cluster.findProcess(nodeId);
    process.runOnLoop(() -> process.getNode().handleRejectedCommand(command, results::add));
    nodes.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
