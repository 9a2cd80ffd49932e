package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.message.RoutingTable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored copy of the cluster has the address of one of the original's nodes. */
class ClusterCopyTest {
  private static final long COPY_VERSION = 7;
  private static final RoutingTable ORIGINAL_TABLE =
      FakeCluster.addHistoryId(FakeCluster.createTable(1), 1, false);

  @Test
  void clientStaysWithTheOriginalEvenIfThatLaterPauses() {
    FakeCluster cluster = createOriginal();
    startCopy(cluster);
    assertThat(getVersion(cluster)).isEqualTo(1);

    cluster.getNode(2).isPaused = true;
    cluster.getNode(3).isPaused = true;
    cluster.runFor(30_000);
    assertThat(getVersion(cluster)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newClientTakesTheTableOfTheOriginal(int copyId) {
    FakeCluster cluster =
        new FakeCluster(
            1,
            node ->
                node.offeredTable = node.id == copyId ? createCopyTable(copyId) : ORIGINAL_TABLE);

    assertThat(getVersion(cluster)).isEqualTo(1);
  }

  @Test
  void clientWritesNothingToACopyWhileTheOriginalIsDown() {
    FakeCluster cluster = createOriginal();
    cluster.killNode(2);
    cluster.killNode(3);
    startCopy(cluster);

    EncodedEvent event = cluster.core.getEncoder().encode("payments", Fixtures.createEvent("a"));
    List<WriteResult> results =
        cluster.awaitResult(
            60_000,
            callback ->
                cluster.core.write(
                    List.of(event),
                    WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(30)),
                    callback));

    assertThat(results).noneMatch(WriteResult::isAcknowledged);
    assertThat(cluster.logs).isEmpty();
  }

  /**
   * A producer over HTTP or the Kafka port is in this state at each request. The copy has no role,
   * since {@code restore} refuses a rehearsal at an address of the original.
   */
  @Test
  @ExpectedToFail(
      value = "The client gets the same messages as from a restore on partly new machines",
      withExceptions = AssertionError.class)
  void newClientThatReachesOnlyACopyWritesNothing() {
    FakeCluster cluster =
        new FakeCluster(
            1,
            node -> {
              node.offeredTable = createCopyTable(1);
              node.isKilled = node.id != 1;
            });
    cluster.runFor(5000);
    EncodedEvent event = cluster.core.getEncoder().encode("payments", Fixtures.createEvent("a"));

    cluster.core.write(List.of(event), WriteOptions.DEFAULT, results -> {});
    cluster.runFor(5000);

    assertThat(cluster.logs).isEmpty();
  }

  @Test
  void formerNodesWithoutALeaderDoNotKeepANewClient() {
    FakeCluster cluster = createClusterWithLeaderlessOriginal();
    readFor(cluster, 10_000);

    assertThat(getVersion(cluster)).isEqualTo(COPY_VERSION);
  }

  @Test
  void clientStaysWithAnOriginalThatIsElectingALeader() {
    FakeCluster cluster = createOriginal();
    cluster.nodes.forEach(node -> node.hasLeaderContact = node.id == 1);
    startCopy(cluster);
    readFor(cluster, 10_000);

    assertThat(getVersion(cluster)).isEqualTo(1);
  }

  @Test
  void newClientBetweenTwoClustersTakesTheOneThatRemains() {
    FakeCluster cluster =
        new FakeCluster(
            1,
            node ->
                node.offeredTable =
                    node.id == 1
                        ? createCopyTable(1)
                        : Fixtures.createTable(1, id -> "host-" + id + (id == 1 ? ":2" : ":1"))
                            .withHistory(ORIGINAL_TABLE.history()));
    cluster.runFor(10_000);
    cluster.killNode(1);
    cluster.runFor(10_000);

    assertThat(getVersion(cluster)).isEqualTo(1);
  }

  @Test
  void clientFollowsALaterRestoreAtTheAddressesOfARefusedCopy() {
    FakeCluster cluster = createOriginal();
    startCopy(cluster);
    long restoredVersion = COPY_VERSION + 1;
    RoutingTable restored =
        FakeCluster.addHistoryId(
            Fixtures.createTable(restoredVersion, id -> (id < 3 ? "host-" : "copy-") + id + ":1"),
            3,
            true);
    cluster.nodes.forEach(node -> node.offeredTable = restored);
    cluster.killNode(3);
    cluster.runFor(15_000);

    assertThat(getVersion(cluster)).isEqualTo(restoredVersion);
  }

  private static FakeCluster createClusterWithLeaderlessOriginal() {
    FakeCluster cluster =
        new FakeCluster(
            1,
            node -> {
              node.offeredTable = ORIGINAL_TABLE;
              node.hasLeaderContact = false;
            });
    cluster.getNode(1).offeredTable = createCopyTable(1);
    cluster.getNode(1).hasLeaderContact = true;
    return cluster;
  }

  private static FakeCluster createOriginal() {
    return new FakeCluster(1, node -> node.offeredTable = ORIGINAL_TABLE);
  }

  private static void readFor(FakeCluster cluster, int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      cluster.core.read(List.of(new KeyRead("cards", "c-1")), ReadOptions.DEFAULT, context -> {});
      cluster.runFor(100);
    }
  }

  private static void startCopy(FakeCluster cluster) {
    FakeCluster.Node copy = cluster.getNode(1);
    copy.offeredTable = createCopyTable(1);
    copy.routingRequestCount = 0;
    cluster.core.read(List.of(new KeyRead("cards", "c-1")), ReadOptions.DEFAULT, context -> {});
    cluster.runFor(30_000);
    assertThat(copy.routingRequestCount).isPositive();
  }

  private static RoutingTable createCopyTable(int sharedId) {
    return FakeCluster.addHistoryId(
        Fixtures.createTable(COPY_VERSION, id -> (id == sharedId ? "host-" : "copy-") + id + ":1"),
        2,
        true);
  }

  private static long getVersion(FakeCluster cluster) {
    return cluster.core.getRoutingTable().metadataVersion();
  }
}
