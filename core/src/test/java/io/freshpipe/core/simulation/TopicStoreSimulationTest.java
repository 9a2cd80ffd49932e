package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.controller.TopicStoreService;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.core.node.NodeInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopicStoreSimulationTest {
  private static final TopicKey KEY = new TopicKey(1, 1);

  private final DirectedCluster test = new DirectedCluster(7, 3);

  @BeforeEach
  void startTopic() {
    test.applyPipeline(
        1,
        "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}, topic: {cluster: main, name: p}}}");
    runCommand(1, createStart("first", null));
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void keepsPositionsAcrossACompactionAndARestartOfAllNodes() {
    runCommand(1, createAdvance("first", 9));
    for (int i = 0; i < 150; i++) {
      runCommand(1, new TopicCommand.Load(KEY));
    }
    test.timeline.runFor(Timeline.SECOND);
    test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
    test.cluster.getMachines().forEach(SimulatedMachine::startProcess);
    test.timeline.runFor(3 * Timeline.SECOND);
    assertThat(runCommand(2, new TopicCommand.Load(KEY)).getPosition(0).offset()).isEqualTo(9);
  }

  @Test
  void reachesTheMetadataLeaderAroundACutLink() {
    List<Integer> voterIds = test.cluster.getNewestMetadata().metadataPlacement().hosts();
    List<Integer> leaderIds =
        voterIds.stream()
            .filter(
                id ->
                    NodeInspector.findGroup(
                            test.cluster.findProcess(id).getNode(), ClusterMetadata.METADATA_GROUP)
                        .isLeader())
            .toList();
    int nodeId = test.listNodesExcept(voterIds).getFirst();
    test.cutLinks(List.of(nodeId), leaderIds);
    test.timeline.runFor(8 * Timeline.SECOND);
    assertThat(runCommand(nodeId, createAdvance("first", 9))).isNotNull();
  }

  @Test
  void ignoresTheCommandsOfOutdatedReaders() {
    runCommand(1, createAdvance("first", 9));
    runCommand(1, createAdvance("first", 3));
    assertThat(runCommand(1, createReset(3, 5)).loss()).isNull();
    assertThat(runCommand(1, createReset(9, 5)).loss()).contains("truncated");
    runCommand(1, createAdvance("first", 9));
    assertThat(runCommand(1, new TopicCommand.AcceptLoss(KEY, "another loss")).loss()).isNotNull();
    assertThat(runCommand(1, createStart("first", null)).getPosition(0).offset()).isEqualTo(5);

    runCommand(1, createStart("second", "first"));
    runCommand(1, createAdvance("first", 20));
    assertThat(runCommand(1, new TopicCommand.Load(KEY)).getPosition(0).offset()).isZero();
    assertThat(runCommand(1, new TopicCommand.Load(new TopicKey(1, 2)))).isNull();
  }

  @Test
  void storesTheLeaderEpochOfAResetPositionThatHasNotAdvanced() {
    runCommand(1, createAdvance("first", 9));
    runCommand(1, createReset(9, 5));
    TopicPosition position = new TopicPosition(5, /* leaderEpoch= */ 3, /* resetCount= */ 1, 0);

    runCommand(1, createAdvance("first", 5));
    runCommand(1, new TopicCommand.Advance(KEY, "first", Map.of(0, position), null));

    assertThat(runCommand(1, new TopicCommand.Load(KEY)).getPosition(0)).isEqualTo(position);
  }

  private static TopicCommand createStart(String topicId, String replacedTopicId) {
    return new TopicCommand.Start(
        new TopicState(KEY, topicId, Map.of(), Map.of(), null), replacedTopicId);
  }

  private static TopicCommand createAdvance(String topicId, long offset) {
    return new TopicCommand.Advance(
        KEY, topicId, Map.of(0, new TopicPosition(offset, 0, 0, 0)), null);
  }

  private static TopicCommand createReset(long failedOffset, long newOffset) {
    return new TopicCommand.Reset(
        KEY, "first", Map.of(0, new TopicPosition(failedOffset, 0, 0, 0)), Map.of(0, newOffset));
  }

  private TopicState runCommand(int nodeId, TopicCommand command) {
    List<TopicStoreService.Result> results = new ArrayList<>();
    SimulatedProcess process = test.cluster.findProcess(nodeId);
    process.runOnLoop(() -> process.getNode().getTopicStore().submitCommand(command, results::add));
    test.waitUntil(() -> !results.isEmpty());
    assertThat(results.getFirst().isCommitted()).isTrue();
    return results.getFirst().state();
  }
}
