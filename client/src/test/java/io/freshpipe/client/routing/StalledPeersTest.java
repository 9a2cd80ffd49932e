package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A read on one of six fake nodes, while its partition's other replicas stall. */
class StalledPeersTest {
  private final LargeFakeCluster cluster = new LargeFakeCluster(6);
  private final LargeFakeCluster.Client client = cluster.addClient();

  @Test
  void nodeOutsideThePartitionGivesTheSecondClock() {
    cluster.runFor(200);
    for (int i = 0; i < 100; i++) {
      readKey("c-" + i, 5);
    }
    ReadResult first = readKey("c-0", 20).get(0).results().get(0);
    int leaderId = cluster.getLeaderId(first.partition());
    for (int i = 0; i < 3; i++) {
      int replicaId = 1 + (leaderId - 1 + i) % 6;
      cluster.occupyNode(replicaId, replicaId == first.nodeId() ? 0 : 200 * MILLISECOND);
    }
    cluster.hasQuorum = false;

    assertThat(readKey("c-0", 50))
        .singleElement()
        .extracting(DecisionContext::getStatus)
        .isEqualTo(ReadStatus.FRESH);
  }

  /** Returns the decision if it ends within {@code millis}. */
  private List<DecisionContext> readKey(String key, long millis) {
    List<DecisionContext> decisions = new ArrayList<>();
    client.schedule(
        0,
        () ->
            client.core.read(
                List.of(new KeyRead("cards", key)), ReadOptions.DEFAULT, decisions::add));
    cluster.runFor(millis);
    return decisions;
  }
}
