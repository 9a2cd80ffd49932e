package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PreconnectionTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void everyNodeGetsAConnection() {
    assertThat(measurePreconnectionMillis()).isLessThan(10);
    assertThat(cluster.listConnectedNodeIds()).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void silentNodeDelaysTheResultOnlyBriefly() {
    cluster.getNode(3).isPaused = true;

    assertThat(measurePreconnectionMillis()).isBetween(250L, 260L);
  }

  private long measurePreconnectionMillis() {
    long startedAt = cluster.now;
    long endedAt =
        cluster.awaitResult(
            1000, callback -> cluster.core.preconnect(() -> callback.accept(cluster.now)));
    return (endedAt - startedAt) / MILLISECOND;
  }
}
