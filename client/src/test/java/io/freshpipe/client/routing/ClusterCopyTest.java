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
