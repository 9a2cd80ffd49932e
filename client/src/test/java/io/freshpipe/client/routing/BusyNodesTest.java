package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * One client sends 750 decisions a second to 100 nodes. A tenth of them read one key, whose three
 * nodes are slow and have old proofs.
 */
class BusyNodesTest {
  private static final int DECISION_COUNT = 22_500;
  private static final KeyRead BUSY_KEY = new KeyRead("cards", "busy");

  private final LargeFakeCluster cluster = new LargeFakeCluster(100);
  private final LargeFakeCluster.Client client = cluster.addClient();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<DecisionContext> decisions = new ArrayList<>();

  @Test
  void slowNodesGetFewClockRequests() {
    client.schedule(
        0, () -> client.core.read(List.of(BUSY_KEY), ReadOptions.DEFAULT, decisions::add));
    cluster.runFor(200);
    List<Integer> busyIds =
        client
            .core
            .getRoutingTable()
            .replicas()
            .get(decisions.remove(0).results().get(0).partition());
    cluster.responseDelayNanos =
        nodeId ->
            busyIds.contains(nodeId)
                ? 10 * MILLISECOND + random.nextLong(15 * MILLISECOND)
                : MILLISECOND + random.nextLong(5 * MILLISECOND);
    cluster.proofAgeNanos = nodeId -> (busyIds.contains(nodeId) ? 100 : 25) * MILLISECOND;

    for (int i = 0; i < DECISION_COUNT; i++) {
      List<KeyRead> reads = List.of(drawKey(), drawKey(), i % 10 == 0 ? BUSY_KEY : drawKey());
      client.schedule(
          random.nextLong(30 * Scheduler.SECOND),
          () -> client.core.read(reads, ReadOptions.DEFAULT, decisions::add));
    }
    cluster.runFor(32_000);

    int readCount = busyIds.stream().mapToInt(id -> cluster.readCounts[id]).sum();
    int clockRequestCount = busyIds.stream().mapToInt(id -> cluster.clockRequestCounts[id]).sum();
    assertThat(decisions)
        .hasSize(DECISION_COUNT)
        .allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(clockRequestCount).isLessThan(readCount / 2);
  }

  @Test
  void otherDecisionsAnswersAreTheReadingsForASingleKey() {
    cluster.responseDelayNanos = nodeId -> 4 * MILLISECOND + random.nextLong(4 * MILLISECOND);
    for (int i = 0; i < DECISION_COUNT; i++) {
      List<KeyRead> reads = List.of(drawKey());
      client.schedule(
          random.nextLong(10 * Scheduler.SECOND),
          () -> client.core.read(reads, ReadOptions.DEFAULT, decisions::add));
    }
    cluster.runFor(12_000);

    assertThat(decisions)
        .hasSize(DECISION_COUNT)
        .allMatch(decision -> decision.getStatus() == ReadStatus.FRESH);
    assertThat(Arrays.stream(cluster.clockRequestCounts).sum()).isLessThan(DECISION_COUNT * 7 / 10);
  }

  private KeyRead drawKey() {
    return new KeyRead("cards", "c" + random.nextInt());
  }
}
