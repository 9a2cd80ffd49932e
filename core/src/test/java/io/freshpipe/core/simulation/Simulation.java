package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.control.AdminCommand;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.control.NodeState;
import io.freshpipe.core.control.Placement;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seeded run of production nodes and clients: set-up, load under faults, then the checks for
 * progress and for each promise.
 */
final class Simulation {
  private static final long PROGRESS_TIMEOUT_NANOS = 60 * SECOND;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Consumer<String> trace;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final ClientHistory history;
  private final Workload workload;

  /** How much a run did. Equal seeds give equal summaries. */
  record Summary(long actionCount, int acknowledgmentCount, int answerCount) {}

  private Simulation(SimulatedCluster cluster, Consumer<String> output) {
    this.cluster = cluster;
    timeline = cluster.getTimeline();
    trace = line -> output.accept(timeline.getNowNanos() / MILLISECOND + " ms: " + line);
    history = new ClientHistory(cluster.getObserver(), timeline);
    workload = new Workload(cluster, clients, history);
  }

  /** Runs one seed, and throws if a promise or an invariant breaks. */
  static Summary runSeed(long seed, Consumer<String> output) {
    RandomGenerator random = new SplittableRandom(seed);
    LogTuning tuning =
        new LogTuning(
            random.nextLong(300, 10_000),
            random.nextLong(300, 8000) * MILLISECOND,
            random.nextLong(5, 200));
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            random.nextInt(3, 6),
            seed % 5 == 0 ? 2 + (int) (seed / 5 & 1) : 0,
            random.nextInt(1, 4),
            random.nextLong(50_000, random.nextInt(4) == 0 ? 20 * MILLISECOND : MILLISECOND),
            1L << 30,
            1L << 30,
            random.nextLong(500, 6000),
            tuning);
    output.accept(shape.toString());
    try (SimulatedCluster cluster = new SimulatedCluster(random, shape)) {
      return new Simulation(cluster, output).run();
    }
  }

  private Summary run() {
    for (String entity : SimulatedPipeline.ENTITIES) {
      cluster.sendAdminCommand(
          cluster.pickMachine(),
          new AdminCommand.Apply(SimulatedPipeline.createFile(entity, 1), 0),
          _ -> {});
      requireProgress(
          "the first " + entity + " view is ready",
          () ->
              cluster.getNewestMetadata().catalog().findView(entity, 1) != null
                  && areReplaysFinished());
    }
    clients.addAll(List.of(new SimulatedClient(cluster, 101), new SimulatedClient(cluster, 102)));
    timeline.runFor(300 * MILLISECOND);
    FaultInjector faults =
        new FaultInjector(cluster, clients.stream().map(SimulatedClient::getId).toList(), trace);
    workload.start();
    faults.start();
    timeline.runFor(cluster.getRandom().nextLong(5 * SECOND, 15 * SECOND));
    faults.stop();
    requireProgress("the faults end", faults::areFaultsOver);
    trace.accept("the faults are over");
    timeline.runFor(SECOND);
    workload.stop();
    checkProgress();
    cluster.getObserver().checkWatermarks();
    history.checkAgainstLog(cluster.getShape().partitionCount());
    return new Summary(
        timeline.getActionCount(), history.getAcknowledgmentCount(), history.getAnswerCount());
  }

  private void checkProgress() {
    requireProgress(
        "every node is ready and holds its history",
        () -> cluster.getMachines().stream().allMatch(this::isHealthy));
    requireProgress("pending writes end", () -> !workload.hasPendingWrites());
    requireProgress(
        "replays and moves end",
        () ->
            areReplaysFinished()
                && cluster.getNewestMetadata().partitions().stream()
                    .noneMatch(Placement::isMoving));
    int[] successCount = {0};
    workload.writeToAllCards(() -> successCount[0]++);
    requireProgress("writes are acknowledged", () -> successCount[0] == workload.getCardCount());
    successCount[0] = 0;
    List<KeyRead> reads = workload.listAllReads();
    reads.forEach(
        read ->
            workload.readKey(
                clients.getFirst(),
                read,
                true,
                result -> {
                  if (result.status() != ReadStatus.FRESH) {
                    throw new InvariantViolation(
                        "progress", "after the faults, a read gave " + result);
                  }
                  successCount[0]++;
                }));
    requireProgress("reads are answered", () -> successCount[0] == reads.size());
  }

  private boolean isHealthy(SimulatedMachine machine) {
    NodeEntry entry = cluster.getNewestMetadata().findNode(machine.getId());
    Node node = machine.getProcess() == null ? null : machine.getProcess().getNode();
    return node != null
        && entry != null
        && (entry.state() == NodeState.REMOVED
            || (node.getReadiness() == null && NodeInspector.holdsAllData(node)));
  }

  private boolean areReplaysFinished() {
    return cluster.getNewestMetadata().catalog().views().stream()
        .noneMatch(view -> view.state() == ViewState.REPLAYING);
  }

  private void requireProgress(String goal, BooleanSupplier condition) {
    if (!timeline.runUntil(condition, PROGRESS_TIMEOUT_NANOS)) {
      ClusterMetadata metadata = cluster.getNewestMetadata();
      trace.accept(
          "metadata "
              + metadata.version()
              + " "
              + metadata.nodes().stream().map(NodeEntry::state).toList()
              + " "
              + metadata.metadataPlacement()
              + " "
              + metadata.partitions());
      for (SimulatedMachine machine : cluster.getMachines()) {
        trace.accept(
            "node "
                + machine.getId()
                + ": "
                + (machine.getProcess() == null
                    ? "down"
                    : NodeInspector.describeNode(machine.getProcess().getNode())));
      }
      throw new InvariantViolation("progress", "timed out waiting until " + goal);
    }
  }
}
