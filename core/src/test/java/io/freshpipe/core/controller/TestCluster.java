package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeInfo;
import io.freshpipe.core.metadata.report.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Control planes with a real metadata group, on a network with 2 ms of delay, in virtual time. */
final class TestCluster {
  static final int STEP_MILLIS = 2;
  static final int TICK_MILLIS = 10;
  static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(10);
  static final List<Integer> SEED_IDS = List.of(1, 2, 3);

  private static final int TIMEOUT_MILLIS = 120_000;

  final SplittableRandom random;
  final ClusterMetadata initialMetadata;
  final Map<Integer, TestNode> nodes = new TreeMap<>();
  // The first metadata that any node saw for each version.
  final Map<Long, ClusterMetadata> metadataByVersion = new HashMap<>();
  BiPredicate<Integer, Integer> isLinkCut = (_, _) -> false;
  BiPredicate<Integer, ControlMessage> isMessageDropped = (_, _) -> false;
  double lossProbability;
  long moveDurationMillis = 300;
  long nowMillis = 1;

  private List<Runnable> deliveries = new ArrayList<>();

  TestCluster(int nodeCount, int partitionCount, long seed) {
    this(TestNodes.createMetadata(nodeCount, partitionCount, 1, 1), seed);
  }

  TestCluster(ClusterMetadata initialMetadata, long seed) {
    random = new SplittableRandom(seed);
    this.initialMetadata = initialMetadata;
    for (NodeEntry node : initialMetadata.nodes()) {
      nodes.put(node.id(), TestNode.createFounder(this, node.info()));
    }
    waitUntil(() -> nodes.values().stream().allMatch(node -> node.control.isSynchronized()));
  }

  /** Starts a node with an empty disk. */
  TestNode startEmptyNode(NodeInfo info, String clusterId) {
    TestNode node = new TestNode(this, info, clusterId, new MemoryFileStore(), new ArrayList<>());
    nodes.put(info.id(), node);
    return node;
  }

  /** Starts a new incarnation on the disk of {@code previous}. */
  TestNode restartNode(TestNode previous) {
    TestNode node =
        new TestNode(
            this, previous.info, TestNodes.CLUSTER_ID, previous.files, previous.walBatches);
    nodes.put(node.getNodeId(), node);
    return node;
  }

  TestNode killNode(int nodeId) {
    return nodes.remove(nodeId);
  }

  /** Returns the node that leads the metadata group in the highest term. */
  TestNode getLeader() {
    return nodes.values().stream()
        .filter(TestNode::isMetadataLeader)
        .max(Comparator.comparingLong(node -> node.group.getTerm()))
        .orElseThrow();
  }

  /** Returns the last node that is no member of the metadata group. */
  TestNode getNonMember() {
    return nodes.values().stream().filter(node -> node.group == null).toList().getLast();
  }

  /** Returns the newest metadata on any running node. */
  ClusterMetadata getMetadata() {
    return nodes.values().stream()
        .map(node -> node.control.getMetadata())
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(ClusterMetadata::version))
        .orElseThrow();
  }

  AdminResult runCommand(TestNode origin, AdminCommand command) {
    return waitForReply(callback -> origin.control.handleAdmin(command, callback));
  }

  ClusterStatus getStatus(TestNode origin) {
    return waitForReply(
        callback -> origin.control.getClusterStatus(ClusterStatus.Detail.FULL, callback));
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineMillis = nowMillis + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      if (nowMillis > deadlineMillis) {
        throw new AssertionError("the condition is false after " + TIMEOUT_MILLIS + " ms");
      }
      runFor(STEP_MILLIS);
    }
  }

  void runFor(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      nowMillis += STEP_MILLIS;
      List<Runnable> dueDeliveries = deliveries;
      deliveries = new ArrayList<>();
      dueDeliveries.forEach(Runnable::run);
      nodes.values().forEach(TestNode::runStep);
    }
  }

  /** Delivers a frame in the next step, to the incarnation that runs now. */
  void sendFrame(TestNode sender, int recipientId, Consumer<TestNode> delivery) {
    TestNode recipient = nodes.get(recipientId);
    if (recipient == null
        || isLinkCut.test(sender.getNodeId(), recipientId)
        || isLinkCut.test(recipientId, sender.getNodeId())
        || random.nextDouble() < lossProbability) {
      return;
    }
    deliveries.add(
        () -> {
          if (recipient.equals(nodes.get(recipientId)) && !recipient.isPaused) {
            recipient.recordIncarnation(sender);
            delivery.accept(recipient);
          }
        });
  }

  private <T> T waitForReply(Consumer<Consumer<T>> request) {
    List<T> replies = new ArrayList<>();
    request.accept(replies::add);
    waitUntil(() -> !replies.isEmpty());
    return replies.getFirst();
  }
}
