package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 start with 1, 2 and 3 shards. */
class ShardedNodeTest {
  private static final int PARTITION_COUNT = 12;

  private final int[] shardCounts = {0, 1, 2, 3};

  @AutoClose
  private final DirectedCluster test =
      new DirectedCluster(
          new SimulatedCluster(
              new SplittableRandom(1),
              new SimulatedCluster.Shape(
                  3,
                  0,
                  PARTITION_COUNT,
                  MILLISECOND,
                  1L << 30,
                  1L << 30,
                  3_600_000,
                  LogTuning.DEFAULT),
              IntUnaryOperator.identity(),
              nodeId -> shardCounts[nodeId],
              null,
              null));

  private SimulatedClient client;

  @BeforeEach
  void applyPipeline() {
    test.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    test.waitUntilReady("card", 1);
    client = test.connectClient();
  }

  @Test
  void restartWithOtherCountsKeepsEveryWrite() {
    writeToAllPartitions("a");
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    shardCounts[1] = 5;
    shardCounts[2] = 0;
    shardCounts[3] = 2;
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);

    writeToAllPartitions("b");

    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(
              test.readKey(
                      client,
                      new KeyRead("card", DirectedCluster.findKey(partition, PARTITION_COUNT)))
                  .offset())
          .isEqualTo(2);
    }
    test.waitUntil(() -> test.cluster.findProcess(1).getNode().findUnreadyReason() == null);
    assertThat(test.cluster.findProcess(1).getNode().collectMetrics().report().replicas())
        .hasSize(PARTITION_COUNT);
  }

  @Test
  void heartbeatsOfOneShardDoNotKeepTheLeadershipsOfAStalledOne() {
    test.cluster.findProcess(3).getLoops().get(findLeadingShardIndex(3)).stallFor(20 * SECOND);
    long startNanos = test.timeline.getNowNanos();

    writeToAllPartitions("a");

    assertThat(test.timeline.getNowNanos() - startNanos).isLessThan(2 * SECOND);
    test.cluster.getObserver().checkWatermarks();
  }

  @Test
  void stalledShardHasEveryCommandThatSucceededMeanwhile() {
    SimulatedProcess process = test.cluster.findProcess(3);
    process.getLoops().stream().skip(1).forEach(loop -> loop.stallFor(SECOND));
    test.timeline.runFor(MILLISECOND);
    List<Response> responses = new ArrayList<>();
    process.submitRequests(List.of(new Request.GetRouting(1, -1)), responses::add);

    test.applyPipeline(1, SimulatedPipeline.createFile("card", 2));
    assertThat(responses).isEmpty();
    test.waitUntil(() -> !responses.isEmpty());

    assertThat(((Response.Routing) responses.getFirst()).table().catalog().findView("card", 2))
        .isNotNull();
  }

  @Test
  void versionIsNotReadyUntilEveryShardServesIt() {
    test.cluster.findProcess(3).getLoops().get(2).stallFor(1500 * MILLISECOND);
    long endNanos = test.timeline.getNowNanos() + 1500 * MILLISECOND;

    test.applyPipeline(1, SimulatedPipeline.createFile("merchant", 1));
    test.waitUntilReady("merchant", 1);

    assertThat(test.timeline.getNowNanos()).isGreaterThan(endNanos);
  }

  private int findLeadingShardIndex(int nodeId) {
    return NodeInspector.getGroups(test.cluster.findProcess(nodeId).getNode()).stream()
        .filter(group -> group.isLeader() && group.getGroupId() >= 0)
        .mapToInt(group -> ShardId.selectOwnerIndex(group.getGroupId(), shardCounts[nodeId]))
        .findFirst()
        .orElseThrow();
  }

  private void writeToAllPartitions(String eventId) {
    List<Map<String, Object>> events =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                partition ->
                    Map.<String, Object>of(
                        "event_id",
                        eventId + partition,
                        "event_time",
                        test.timeline.getWallMillis(),
                        "card",
                        DirectedCluster.findKey(partition, PARTITION_COUNT)))
            .toList();
    assertThat(test.writeEvents(client, SimulatedPipeline.PAYMENTS, events))
        .allMatch(WriteResult::isAcknowledged);
  }
}
