package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.node.NodeInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteCoalescingTest {
  private static final int CLIENT_COUNT = 30;

  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), SimulatedCluster.Shape.SINGLE_PARTITION);
  private final Timeline timeline = cluster.getTimeline();
  private final List<SimulatedClient> clients =
      IntStream.range(0, CLIENT_COUNT)
          .mapToObj(index -> new SimulatedClient(cluster, 101 + index))
          .toList();

  @BeforeEach
  void connectClients() {
    cluster.sendAdminCommand(
        cluster.pickMachine(),
        new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0),
        _ -> {});
    timeline.runFor(5 * SECOND);
    for (SimulatedClient client : clients) {
      client.runOnLoop(
          () -> client.getCore().refreshRouting(Duration.ofSeconds(1), _ -> {}, _ -> {}));
    }
    timeline.runFor(SECOND);
    writeFromAllClients(index -> "first-" + index);
    timeline.runFor(SECOND);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void concurrentWritesShareEntriesAndGetDistinctOffsets() {
    long firstIndex = getLastLogIndex();

    List<WriteResult> results = writeFromAllClients(index -> "second-" + index);

    assertThat(results).extracting(WriteResult::status).containsOnly(WriteStatus.ACCEPTED);
    assertThat(results)
        .extracting(result -> result.offsets().get("card"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(CLIENT_COUNT + 1, 2 * CLIENT_COUNT).boxed().toList());
    assertThat(getLastLogIndex() - firstIndex).isBetween(1L, 3L);
  }

  @Test
  void copiesWithinOneEntryAreDuplicates() {
    List<WriteResult> results = writeFromAllClients(_ -> "shared");

    assertThat(results).extracting(WriteResult::status).containsOnlyOnce(WriteStatus.ACCEPTED);
    assertThat(results).allMatch(WriteResult::isAcknowledged);
    assertThat(results)
        .extracting(result -> result.offsets().get("card"))
        .containsOnly(CLIENT_COUNT + 1L);
  }

  private long getLastLogIndex() {
    return NodeInspector.findGroup(cluster.getMachines().getFirst().getProcess().getNode(), 0)
        .getLastIndex();
  }

  private List<WriteResult> writeFromAllClients(IntFunction<String> eventIdOfClient) {
    List<WriteResult> results = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      SimulatedClient client = clients.get(index);
      Map<String, Object> fields = new HashMap<>(Map.of("card", "c"));
      fields.put("event_id", eventIdOfClient.apply(index));
      fields.put("event_time", timeline.getWallMillis());
      EncodedEvent event = client.encodePayment(fields);
      client.runOnLoop(
          () -> client.getCore().write(List.of(event), WriteOptions.DEFAULT, results::addAll));
    }
    assertThat(timeline.runUntil(() -> results.size() == CLIENT_COUNT, 5 * SECOND)).isTrue();
    timeline.runFor(SECOND);
    return results;
  }
}
