package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** An empty node first hears from a restored copy, which has the address of one of its seeds. */
class FirstMetadataRuleTest {
  private static final long LATE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ClusterMetadata original = TestNodes.createMetadata(4, 3, 1, 1);
  private final ClusterMetadata copy =
      InitialMetadata.createMetadata(
              original.clusterId(),
              original.nodes().stream()
                  .map(node -> node.id() == 1 ? node.info() : moveNode(node.info()))
                  .toList(),
              original.getPartitionCount())
          .withRestoreEpoch(7);
  private final FirstMetadataRule rule =
      new FirstMetadataRule(4, List.of(1, 2, 3), original.getAddresses()::contains);

  @Test
  void nodeJoinsTheClusterAtItsSeedAddresses() {
    offerMetadata(1, copy);
    assertThat(rule.takeConfirmedOffer(0)).isNull();

    offerMetadata(2, original);
    assertThat(rule.takeConfirmedOffer(LATE_NANOS)).isEqualTo(original);
  }

  @Test
  void nodeWhoseSeedsHaveMovedJoinsAfterATimeout() {
    offerMetadata(1, copy);

    assertThat(rule.takeConfirmedOffer(LATE_NANOS)).isEqualTo(copy);
  }

  @Test
  void loneNodeAtASeedAddressBlocksACopyUntilItHasTheSameMetadata() {
    rule.recordOffer(2, new ControlMessage.Snapshot(original), 0);
    offerMetadata(1, copy);
    assertThat(rule.takeConfirmedOffer(LATE_NANOS)).isNull();

    rule.recordOffer(2, new ControlMessage.Snapshot(copy), LATE_NANOS);

    assertThat(rule.takeConfirmedOffer(LATE_NANOS)).isEqualTo(copy);
  }

  private void offerMetadata(int senderId, ClusterMetadata metadata) {
    rule.recordLeaderContact(senderId);
    rule.recordOffer(senderId, new ControlMessage.Snapshot(metadata), 0);
  }

  private static NodeInfo moveNode(NodeInfo node) {
    String host = "copy-" + node.id();
    return new NodeInfo(
        new NodeAddress(node.id(), host + ":4", host + ":3", "http://" + host + ":1", host + ":2"),
        host,
        node.zone());
  }
}
