package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedResult;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node stores invalid records while the metadata group has a quorum. */
class RejectedStoreCutLinkTest {
  private DirectedCluster test;

  @AfterEach
  void closeCluster() {
    test.close();
  }

  /** A voter's cut link causes an election, so only a node outside the group needs the relay. */
  @ParameterizedTest
  @CsvSource({"3, true", "7, false"})
  void recordIsStoredWhileTheLinkToTheMetadataLeaderIsCut(int nodeCount, boolean isVoter) {
    test = new DirectedCluster(nodeCount, 3);
    test.applyPipeline(
        1, "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}");
    List<ClusterStatus> statuses = new ArrayList<>();
    SimulatedProcess process = test.cluster.findProcess(1);
    process.runOnLoop(
        () -> process.getNode().getClusterStatus(ClusterStatus.Detail.VIEWS, statuses::add));
    test.waitUntil(() -> !statuses.isEmpty());
    List<Integer> leaderIds = List.of(statuses.getFirst().metadataLeaderId());
    List<Integer> voterIds = test.cluster.getNewestMetadata().metadataPlacement().hosts();
    int nodeId =
        test.listNodesExcept(leaderIds).stream()
            .filter(id -> voterIds.contains(id) == isVoter)
            .findFirst()
            .orElseThrow();
    assertThat(storeRecord(nodeId, 1)).isInstanceOf(RejectedResult.Added.class);
    test.cutLinks(List.of(nodeId), leaderIds);
    test.timeline.runFor(8 * Timeline.SECOND);

    assertThat(storeRecord(nodeId, 2)).isInstanceOf(RejectedResult.Added.class);
  }

  private RejectedResult storeRecord(int nodeId, int recordId) {
    RejectedRecord record = new RejectedRecord(recordId, "", "", new byte[1]);
    RejectedCommand command =
        new RejectedCommand.AddBatches(List.of(new RejectedCommand.Batch(1, List.of(record))));
    List<RejectedResult> results = new ArrayList<>();
    SimulatedProcess process = test.cluster.findProcess(nodeId);
    process.runOnLoop(() -> process.getNode().handleRejectedCommand(command, results::add));
    test.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
