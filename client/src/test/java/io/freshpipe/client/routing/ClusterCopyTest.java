package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Fixtures;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.protocol.message.MetadataVersions;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored copy of the cluster has the address of one of the original's nodes. */
class ClusterCopyTest {
  private static final long COPY_VERSION = MetadataVersions.withRestoreEpoch(1, 7);

  @Test
  void clientStaysWithTheOriginalEvenIfThatLaterPauses() {
    FakeCluster cluster = new FakeCluster();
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
            1, node -> node.offeredTable = node.id == copyId ? createCopyTable(copyId) : null);

    assertThat(getVersion(cluster)).isEqualTo(1);
  }

  @Test
  void clientFollowsARestoreAtNewAddressesOnceTheFormerNodesHaveStopped() {
    FakeCluster cluster = new FakeCluster();
    cluster.hasMetadataLeader = false;
    cluster.getNode(2).isPaused = true;
    startCopy(cluster);
    assertThat(getVersion(cluster)).isEqualTo(1);

    cluster.killNode(3);
    cluster.runFor(15_000);
    assertThat(getVersion(cluster)).isEqualTo(COPY_VERSION);
  }

  @Test
  void formerNodesWithoutALeaderOnlyDelayAConfirmedTable() {
    FakeCluster cluster = createClusterWithLeaderlessOriginal();
    readFor(cluster, 10_000);

    assertThat(getVersion(cluster)).isEqualTo(COPY_VERSION);
  }

  @Test
  void clientStaysWithAnOriginalThatIsElectingALeader() {
    FakeCluster cluster = createClusterWithLeaderlessOriginal();
    cluster.nodes.forEach(node -> node.hasLeaderContact = true);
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
                        : Fixtures.createTable(1, id -> "host-" + id + (id == 1 ? ":2" : ":1")));
    cluster.runFor(10_000);
    cluster.killNode(1);
    cluster.runFor(10_000);

    assertThat(getVersion(cluster)).isEqualTo(1);
  }

  @Test
  void clientFollowsALaterRestoreAtTheAddressesOfARefusedCopy() {
    FakeCluster cluster = new FakeCluster();
    startCopy(cluster);
    long restoredVersion = MetadataVersions.withRestoreEpoch(1, 8);
    cluster.getNode(1).offeredTable =
        Fixtures.createTable(restoredVersion, id -> (id == 1 ? "host-" : "copy-") + id + ":1");
    cluster.killNode(2);
    cluster.killNode(3);
    cluster.runFor(15_000);

    assertThat(getVersion(cluster)).isEqualTo(restoredVersion);
  }

  /** Returns a cluster whose client has been offered the copy's confirmed table for 2 s. */
  private static FakeCluster createClusterWithLeaderlessOriginal() {
    FakeCluster cluster = new FakeCluster(1, node -> node.hasLeaderContact = node.id == 1);
    cluster.getNode(1).offeredTable = createCopyTable(1);
    cluster.getNode(1).answerVersion = COPY_VERSION;
    readFor(cluster, 2_000);
    return cluster;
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
    copy.answerVersion = COPY_VERSION;
    copy.routingRequestCount = 0;
    cluster.core.read(List.of(new KeyRead("cards", "c-1")), ReadOptions.DEFAULT, context -> {});
    cluster.runFor(30_000);
    assertThat(copy.routingRequestCount).isPositive();
  }

  private static RoutingTable createCopyTable(int sharedId) {
    return Fixtures.createTable(
        COPY_VERSION, id -> (id == sharedId ? "host-" : "copy-") + id + ":1");
  }

  private static long getVersion(FakeCluster cluster) {
    return cluster.core.getRoutingTable().metadataVersion();
  }
}
