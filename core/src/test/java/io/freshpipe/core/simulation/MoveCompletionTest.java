package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.node.NodeInspector;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MoveCompletionTest {
  private static final int NODE_COUNT = 9;

  @AutoClose private final DirectedCluster test = new DirectedCluster(NODE_COUNT, NODE_COUNT);

  @Test
  void formerReplicaStaysIfAVoterFailsBeforeTheMoveIsReported() {
    List<Integer> metadataIds = getMetadata().metadataPlacement().hosts();
    int drainedId = test.listNodesExcept(metadataIds).getLast();
    test.cluster.sendAdminCommand(getMachine(1), new AdminCommand.Drain(drainedId), _ -> {});
    test.waitUntil(
        () ->
            test.cluster.getMachines().stream()
                .allMatch(
                    machine ->
                        machine.getProcess().getNode().getMetadata().partitions().stream()
                            .anyMatch(Placement::isMoving)));
    int partition =
        IntStream.range(0, NODE_COUNT)
            .filter(each -> getMetadata().getPlacement(each).isMoving())
            .filter(
                each ->
                    getMetadata().getPlacement(each).hosts().stream()
                            .filter(metadataIds::contains)
                            .count()
                        < 2)
            .findFirst()
            .orElseThrow();
    Placement placement = getMetadata().getPlacement(partition);
    List<SimulatedProcess> pausedProcesses =
        metadataIds.stream()
            .filter(nodeId -> !placement.hosts().contains(nodeId))
            .map(test.cluster::findProcess)
            .toList();
    pausedProcesses.forEach(SimulatedProcess::pause);
    test.timeline.runFor(5 * SECOND);
    RaftGroup group = findGroup(placement.target().getFirst(), partition);
    assertThat(group.getMembership().voters()).hasSameElementsAs(placement.target());
    assertThat(group.isLeader()).isTrue();

    SimulatedMachine failedMachine = getMachine(placement.target().getLast());
    failedMachine.killProcess();
    failedMachine.replaceDisk(new SimulatedDisk());
    test.timeline.runFor(SECOND / 2);
    pausedProcesses.forEach(SimulatedProcess::resume);
    test.timeline.runFor(5 * SECOND);

    assertThat(findGroup(drainedId, partition)).as("the former replica").isNotNull();
    failedMachine.startProcess();
    test.waitUntil(() -> findGroup(drainedId, partition) == null);
  }

  @Test
  void allThreeReplicasMoveAtOnceWithTheirEvents() {
    test.applyPipeline(
        1, "streams: {payments: {retention: 35d, fields: {card: string}, keys: {card: card}}}");
    List<Map<String, ?>> events =
        List.of(
            Map.of(
                "event_id",
                1,
                "event_time",
                test.timeline.getWallMillis(),
                "card",
                DirectedCluster.findKey(0, NODE_COUNT)));
    test.writeEvents(test.connectClient(), "payments", events);
    List<Integer> drainedIds = getMetadata().getPlacement(0).hosts();

    // No new replica loads its history, so no move ends before the last one has begun.
    setWorkersStalled(WorkClass.RECOVERY, true);
    for (int nodeId : drainedIds) {
      test.cluster.sendAdminCommand(getMachine(1), new AdminCommand.Drain(nodeId), _ -> {});
    }

    test.waitUntil(() -> getMetadata().getPlacement(0).hosts().size() == 6);
    setWorkersStalled(WorkClass.RECOVERY, false);
    test.waitUntil(
        () ->
            drainedIds.stream()
                .allMatch(nodeId -> getMetadata().findNode(nodeId).state() == NodeState.REMOVED));
    assertThat(test.writeEvents(test.connectClient(), "payments", events))
        .extracting(WriteResult::status)
        .containsExactly(WriteStatus.DUPLICATE);
  }

  private void setWorkersStalled(WorkClass workClass, boolean isStalled) {
    test.cluster
        .getMachines()
        .forEach(machine -> machine.getProcess().setWorkersStalled(workClass, isStalled));
  }

  private ClusterMetadata getMetadata() {
    return test.cluster.getNewestMetadata();
  }

  private SimulatedMachine getMachine(int nodeId) {
    return test.cluster.getMachines().get(nodeId - 1);
  }

  private RaftGroup findGroup(int nodeId, int partition) {
    return NodeInspector.findGroup(test.cluster.findProcess(nodeId).getNode(), partition);
  }
}
