package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs production nodes at 20 partitions each through start-up, load and the loss of one node, and
 * reports virtual times and peer traffic. Nodes have unlimited CPU and bandwidth, so the figures
 * describe the protocols, not the speed of the code.
 */
final class ScaleSimulation {
  private static final int PARTITIONS_PER_NODE = 20;
  private static final int MAX_CHECKED_PARTITION_COUNT = 200;
  private static final long NETWORK_DELAY_NANOS = 200_000;
  private static final long MEMORY_LIMIT_BYTES = 2L << 30;
  // Below the silence timeout, since a virtual second of 1,000 nodes takes about a minute.
  private static final long REPLACEMENT_DELAY_MILLIS = 1000;
  private static final long WARM_UP_NANOS = 200 * MILLISECOND;
  private static final long MEASUREMENT_NANOS = SECOND;
  private static final long PROGRESS_TIMEOUT_NANOS = 120 * SECOND;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Consumer<String> output;

  private ScaleSimulation(SimulatedCluster cluster, Consumer<String> output) {
    this.cluster = cluster;
    this.output = output;
    timeline = cluster.getTimeline();
  }

  /** Runs at {@code loadPercent} of the per-node rates, and throws if a check fails. */
  static Simulation.Summary runCluster(int nodeCount, int loadPercent, Consumer<String> output) {
    if (nodeCount < 6 || (long) nodeCount * loadPercent < 10) {
      throw new IllegalArgumentException(
          "nodeCount (%d) must be at least 6, and its product with loadPercent (%d) at least 10"
              .formatted(nodeCount, loadPercent));
    }
    int partitionCount = nodeCount * PARTITIONS_PER_NODE;
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            nodeCount,
            0,
            partitionCount,
            NETWORK_DELAY_NANOS,
            MEMORY_LIMIT_BYTES,
            MEMORY_LIMIT_BYTES,
            REPLACEMENT_DELAY_MILLIS,
            LogTuning.DEFAULT);
    try (SimulatedCluster cluster = new SimulatedCluster(new SplittableRandom(1), shape)) {
      cluster
          .getObserver()
          .setPartitionStride(Math.ceilDiv(partitionCount, MAX_CHECKED_PARTITION_COUNT));
      return new ScaleSimulation(cluster, output).runPhases(loadPercent);
    }
  }

  private Simulation.Summary runPhases(int loadPercent) {
    waitUntil("every node is ready", this::areNodesHealthy);
    SimulatedPipeline.ENTITIES.forEach(this::createView);
    ClientHistory history = new ClientHistory(cluster.getObserver(), timeline);
    ScaleWorkload workload = new ScaleWorkload(cluster, history, loadPercent);
    timeline.runFor(WARM_UP_NANOS);
    measureTraffic("idle");
    printLine("load starts at " + workload.getEventsPerSecond() + " events/s");
    workload.sendBatches();
    timeline.runFor(WARM_UP_NANOS);
    printLine("warm-up: " + workload.takeOutcomeCounts());
    measureTraffic("loaded");
    printLine("loaded: " + workload.takeOutcomeCounts());
    long routingBytes = workload.getMeanRoutingBytes();
    long version = cluster.getNewestMetadata().version();
    repairLostNode();
    printLine(
        "repair: a client gets %d routing bytes for %d metadata versions, after %d before"
            .formatted(
                workload.getMeanRoutingBytes() - routingBytes,
                cluster.getNewestMetadata().version() - version,
                routingBytes));
    workload.stop();
    waitUntil("pending requests end", () -> !workload.hasPendingRequests());
    printLine("since the kill: " + workload.takeOutcomeCounts());
    cluster.getObserver().checkWatermarks();
    history.checkAgainstLog(cluster.getShape().partitionCount());
    return new Simulation.Summary(
        timeline.getActionCount(),
        history.getAcknowledgmentCount(),
        history.getAnswerCount(),
        history.getPositionCount(),
        history.getPositionCount());
  }

  private void createView(String entity) {
    cluster.sendAdminCommand(
        cluster.pickMachine(),
        new AdminCommand.Apply(SimulatedPipeline.createFile(entity, 1), 0),
        _ -> {});
    waitUntil(
        "view " + entity + " is ready",
        () -> {
          ViewEntry view = cluster.getNewestMetadata().catalog().findView(entity, 1);
          return view != null && view.state() == ViewState.READY;
        });
  }

  /** Kills the checked partition 0's host that is last in its placement, and never restarts it. */
  private void repairLostNode() {
    int nodeId = cluster.getNewestMetadata().getPlacement(0).target().getLast();
    List<Integer> groupIds =
        NodeInspector.getGroups(cluster.findProcess(nodeId).getNode()).stream()
            .map(RaftGroup::getGroupId)
            .toList();
    cluster.getMachines().get(nodeId - 1).killProcess();
    listProcesses().forEach(SimulatedProcess::takeTraffic);
    long killNanos = timeline.getNowNanos();
    printLine("node " + nodeId + " is killed with " + groupIds.size() + " replicas");
    waitUntil(
        "the node is DOWN",
        () -> cluster.getNewestMetadata().findNode(nodeId).state() == NodeState.DOWN);
    waitUntil(
        "copies start",
        () ->
            groupIds.stream()
                .anyMatch(
                    id -> !cluster.getNewestMetadata().getPlacement(id).target().contains(nodeId)));
    waitUntil(
        "every replica is replaced",
        () ->
            groupIds.stream()
                    .noneMatch(
                        id -> cluster.getNewestMetadata().getPlacement(id).hosts().contains(nodeId))
                && areNodesHealthy());
    printTraffic("repair", timeline.getNowNanos() - killNanos);
  }

  private void measureTraffic(String phase) {
    listProcesses().forEach(SimulatedProcess::takeTraffic);
    timeline.runFor(MEASUREMENT_NANOS);
    printTraffic(phase, MEASUREMENT_NANOS);
  }

  private void printTraffic(String phase, long durationNanos) {
    LongSummaryStatistics frameRates = new LongSummaryStatistics();
    LongSummaryStatistics byteRates = new LongSummaryStatistics();
    LongSummaryStatistics peerCounts = new LongSummaryStatistics();
    for (SimulatedProcess process : listProcesses()) {
      PeerTraffic traffic = process.takeTraffic();
      long frameRate = traffic.getSentFrameCount() * SECOND / durationNanos;
      RaftGroup group = NodeInspector.findGroup(process.getNode(), ClusterMetadata.METADATA_GROUP);
      if (group != null && group.isLeader()) {
        printLine(
            "%s: the metadata leader (term %d) sends %d and receives %d frames/s, %d bytes/s in all, with %d peers"
                .formatted(
                    phase,
                    group.getTerm(),
                    frameRate,
                    traffic.getReceivedFrameCount() * SECOND / durationNanos,
                    traffic.getByteCount() * SECOND / durationNanos,
                    traffic.getPeerCount()));
      } else {
        frameRates.accept(frameRate);
        byteRates.accept(traffic.getByteCount() * SECOND / durationNanos);
        peerCounts.accept(traffic.getPeerCount());
      }
    }
    printLine(
        "%s: other nodes send %.0f frames/s (max %d) to %.1f peers (max %d), %.0f bytes/s in all"
            .formatted(
                phase,
                frameRates.getAverage(),
                frameRates.getMax(),
                peerCounts.getAverage(),
                peerCounts.getMax(),
                byteRates.getAverage()));
  }

  private List<SimulatedProcess> listProcesses() {
    return cluster.getMachines().stream()
        .map(SimulatedMachine::getProcess)
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean areNodesHealthy() {
    return listProcesses().stream()
        .map(SimulatedProcess::getNode)
        .allMatch(node -> node.findUnreadyReason() == null && NodeInspector.holdsAllData(node));
  }

  private void waitUntil(String goal, BooleanSupplier condition) {
    if (!timeline.runUntil(condition, PROGRESS_TIMEOUT_NANOS)) {
      throw new InvariantViolation("progress", "timed out waiting until " + goal);
    }
    printLine(goal);
  }

  private void printLine(String line) {
    output.accept(timeline.getNowNanos() / MILLISECOND + " ms: " + line);
  }
}
