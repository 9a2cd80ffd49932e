package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk fills under a load that would use up its preallocated WAL within a second. */
class FullDiskInPairTest {
  private static final int PREALLOCATED_BYTES = 100_000;

  @AutoClose private final DirectedCluster test = new DirectedCluster(3, 1);
  private SimulatedClient client;
  private int eventCount;

  @BeforeEach
  void connectClient() {
    test.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}");
    client = test.connectClient();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void pairReadmitsItsThirdVoter(int fullNodeId) {
    getMachine(3).killProcess();
    test.timeline.runFor(3 * SECOND);
    RaftGroup group = NodeInspector.findGroup(getMachine(1).getProcess().getNode(), 0);
    assertThat(group.getReportedMembership().getMembers()).containsOnly(1, 2);
    // The disk fills while an entry is in flight.
    long lastIndex = group.getLastIndex();
    test.startWrite(client, "payments", createEvents());
    assertThat(
            test.timeline.runUntil(
                () -> group.getLastIndex() > lastIndex, SECOND, MILLISECOND / 100))
        .isTrue();
    getMachine(fullNodeId).getDisk().limitWal(PREALLOCATED_BYTES);
    runLoad();

    getMachine(3).startProcess();

    assertThat(test.writeEvents(client, "payments", createEvents()))
        .allMatch(WriteResult::isAcknowledged);
  }

  @Test
  void followerThatNoQuorumNeedsKeepsItsSpaceAndCatchesUpLater() {
    SimulatedMachine machine = getMachine(3);
    machine.getDisk().limitWal(PREALLOCATED_BYTES);
    runLoad();
    assertThat(machine.getDisk().isWalExhausted()).isFalse();

    machine.getDisk().removeWalLimit();

    test.waitUntil(() -> machine.getProcess().getNode().findUnreadyReason() == null);
  }

  private void runLoad() {
    for (int i = 0; i < 300; i++) {
      test.startWrite(client, "payments", createEvents());
      test.timeline.runFor(10 * MILLISECOND);
    }
  }

  private List<Map<String, ?>> createEvents() {
    return List.of(
        Map.of(
            "event_id",
            ++eventCount,
            "event_time",
            test.timeline.getWallMillis(),
            "card",
            "c",
            "note",
            "n".repeat(1000)));
  }

  private SimulatedMachine getMachine(int nodeId) {
    return test.cluster.getMachines().get(nodeId - 1);
  }
}
