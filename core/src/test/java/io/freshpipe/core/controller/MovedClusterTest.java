package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The data of all nodes starts at new addresses, after a move or as a copy. */
class MovedClusterTest {
  private final TestCluster cluster = new TestCluster(5, 5, 1);

  @Test
  void copyNeverUsesTheAddressesOfTheOriginal() {
    List<TestNode> originals = stopNodes();
    TestNode first = startAtNewAddress(originals.getFirst());
    cluster.runFor(10_000);
    assertThat(first.control.findAddressProblem()).contains("has moved");

    originals.subList(1, 5).stream()
        .filter(node -> node.group != null)
        .forEach(this::startAtNewAddress);
    cluster.waitUntil(() -> first.control.findAddressProblem() == null);
    cluster.runFor(8000);

    assertThat(first.addresses.values())
        .doesNotContainAnyElementsOf(cluster.initialMetadata.getAddresses());
  }

  @Test
  void restartedPartialCopyNeverUsesTheAddressesOfTheOriginal() {
    List<TestNode> voters =
        cluster.nodes.values().stream().filter(node -> node.group != null).toList();
    stopNodes();
    voters.forEach(this::startAtNewAddress);
    cluster.runFor(10_000);
    List<TestNode> restarted = stopNodes().stream().map(this::startAtNewAddress).toList();
    cluster.runFor(10_000);

    for (TestNode node : restarted) {
      assertThat(node.control.findAddressProblem()).isNull();
      assertThat(node.addresses.values())
          .extracting(NodeAddress::peerAddress)
          .doesNotContainAnyElementsOf(
              cluster.initialMetadata.getAddresses().stream()
                  .map(NodeAddress::peerAddress)
                  .toList());
    }
  }

  @Test
  void partialCopyGivesClientsNoAddressOfTheOriginal() {
    List<TestNode> voters =
        cluster.nodes.values().stream().filter(node -> node.group != null).toList();
    stopNodes();
    voters.forEach(this::startAtNewAddress);
    cluster.runFor(10_000);

    List<NodeAddress> addresses = cluster.getMetadata().toRoutingTable().nodes();
    assertThat(addresses).hasSize(5);
    for (NodeAddress original : cluster.initialMetadata.getAddresses()) {
      assertThat(addresses)
          .extracting(NodeAddress::clientAddress)
          .doesNotContain(original.clientAddress());
      assertThat(addresses)
          .extracting(NodeAddress::kafkaAddress)
          .doesNotContain(original.kafkaAddress());
    }
  }

  @Test
  void nodesLearnEachOthersAddressesWithoutALeader() {
    List<TestNode> moved =
        stopNodes().stream()
            .filter(node -> node.getNodeId() == 1 || node.group == null)
            .map(this::startAtNewAddress)
            .toList();
    cluster.runFor(5000);

    assertThat(moved).hasSize(3).noneMatch(TestNode::isMetadataLeader);
    assertThat(moved.getLast().addresses.values()).contains(moved.get(1).info.address());
    assertThat(moved.get(1).addresses.values()).contains(moved.getLast().info.address());
  }

  @Test
  void addressOfARunningNodeThatDidNotMoveIsUsed() {
    TestNode unmoved = cluster.getNonMember();
    List<TestNode> moved =
        stopNodes().stream()
            .filter(node -> !node.equals(unmoved))
            .map(this::startAtNewAddress)
            .toList();
    cluster.restartNode(unmoved);
    cluster.runFor(15_000);

    for (TestNode node : moved) {
      assertThat(node.addresses.values()).contains(unmoved.info.address());
      assertThat(node.control.findAddressProblem()).isNull();
    }
  }

  @Test
  void newNodeGivesClientsNoAddressBeforeALeaderHasRegisteredIt() {
    stopNodes().stream().filter(node -> node.getNodeId() != 3).forEach(this::startAtNewAddress);
    TestNode joined =
        cluster.startEmptyNode(
            TestNodes.createMetadata(6, 5, 1, 1).findNode(6).info(), TestNodes.CLUSTER_ID);
    cluster.waitUntil(() -> joined.control.getMetadata() != null);

    assertThat(joined.control.findAddressProblem()).contains("is new");
  }

  @Test
  void nodeWithTheWrongRoleDoesNotBlockTheOthers() {
    TestNode misconfigured = cluster.killNode(cluster.getNonMember().getNodeId());
    List<TestNode> moved = stopNodes().stream().map(this::startAtNewAddress).toList();
    startAtNewAddress(misconfigured, NodeRole.INDEX);
    cluster.runFor(15_000);

    assertThat(moved).allSatisfy(node -> assertThat(node.control.findAddressProblem()).isNull());
    assertThat(cluster.getMetadata().findNode(misconfigured.getNodeId()).info().role())
        .isEqualTo(NodeRole.REPLICA);
  }

  private List<TestNode> stopNodes() {
    return List.copyOf(cluster.nodes.keySet()).stream().map(cluster::killNode).toList();
  }

  private TestNode startAtNewAddress(TestNode original) {
    return startAtNewAddress(original, NodeRole.REPLICA);
  }

  private TestNode startAtNewAddress(TestNode original, NodeRole role) {
    String host = "moved-" + original.getNodeId();
    NodeInfo info =
        new NodeInfo(
            new NodeAddress(
                original.getNodeId(),
                host + ":4",
                host + ":3",
                "http://" + host + ":1",
                host + ":2"),
            host,
            original.info.zone(),
            role);
    TestNode node =
        new TestNode(cluster, info, TestNodes.CLUSTER_ID, original.files, original.walBatches);
    cluster.nodes.put(info.id(), node);
    return node;
  }
}
