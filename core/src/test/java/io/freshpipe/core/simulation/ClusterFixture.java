package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A simulated cluster with version 1 of the card view and one client, for directed tests. */
final class ClusterFixture implements AutoCloseable {
  final SimulatedCluster cluster;
  final Timeline timeline;
  final SimulatedClient client;
  private int eventCount;

  ClusterFixture(SimulatedCluster.Shape shape) {
    cluster = new SimulatedCluster(new SplittableRandom(1), shape);
    timeline = cluster.getTimeline();
    sendCommand(new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0));
    timeline.runFor(4 * SECOND);
    client = new SimulatedClient(cluster, 101);
    timeline.runFor(500 * MILLISECOND);
  }

  void sendCommand(AdminCommand command) {
    cluster.sendAdminCommand(getMachine(1), command, _ -> {});
  }

  SimulatedMachine getMachine(int nodeId) {
    return cluster.getMachines().get(nodeId - 1);
  }

  /** Returns a node's replica of partition 0. */
  RaftGroup getGroup(int nodeId) {
    return NodeInspector.findGroup(cluster.findProcess(nodeId).getNode(), 0);
  }

  /**
   * Writes a payment that is {@code ageMillis} old, and returns the time until its acknowledgment.
   */
  long measureWriteMillis(long ageMillis) {
    long startNanos = timeline.getNowNanos();
    EncodedEvent event =
        client.encodePayment(
            Map.of(
                "event_id",
                ++eventCount,
                "event_time",
                timeline.getWallMillis() - ageMillis,
                "card",
                "c-" + eventCount));
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () -> client.getCore().write(List.of(event), WriteOptions.DEFAULT, results::addAll));
    timeline.runUntil(() -> !results.isEmpty(), 20 * SECOND, MILLISECOND);
    assertThat(results).singleElement().matches(WriteResult::isAcknowledged);
    return (timeline.getNowNanos() - startNanos) / MILLISECOND;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
