package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.cluster.Placement;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * One seeded run of production nodes and clients: set-up, load under faults, then the checks for
 * progress and for each promise.
 */
final class Simulation {

  private static final long PROGRESS_TIMEOUT_NANOS = 60 * SECOND;

  /** A split can wait for a batch of erasures, which takes 30 s, and then for a rekey. */
  private static final long KEY_CHANGES_TIMEOUT_NANOS = 180 * SECOND;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Consumer<String> trace;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final ClientHistory history;
  private final Workload workload;
  private final boolean changesKeys;
  private int loadPositionCount;

  /**
   * How much a run did. Equal seeds give equal summaries. {@code loadPositionCount} omits the
   * decisions from more than 1 s after the faults.
   */
  record Summary(
      long actionCount,
      int acknowledgmentCount,
      int answerCount,
      int positionCount,
      int loadPositionCount) {}

  private Simulation(SimulatedCluster cluster, boolean changesKeys, Consumer<String> output) {
    this.changesKeys = changesKeys;
    this.cluster = cluster;
    timeline = cluster.getTimeline();
    trace = line -> output.accept(timeline.getNowNanos() / MILLISECOND + " ms: " + line);
    history = new ClientHistory(cluster.getObserver(), timeline);
    workload = new Workload(cluster, clients, history);
  }

  /** Runs one seed, and throws if a promise or an invariant breaks. */
  static Summary runSeed(long seed, Consumer<String> output) {
    return runScenario(Scenario.selectForSeed(seed), seed, output);
  }

  static Summary runScenario(Scenario scenario, long seed, Consumer<String> output) {
    RandomGenerator random = new SplittableRandom(seed);
    SimulatedCluster.Shape shape = scenario.createShape(random, seed % 5 == 0);
    int maxShardCount = Integer.getInteger("shards", seed % 3 == 0 ? 3 : 0);
    boolean changesKeys = Boolean.getBoolean("keyChanges") || scenario.changesKeys(seed);
    output.accept(
        scenario
            + (changesKeys ? " and key changes" : "")
            + " with up to "
            + maxShardCount
            + " shards on "
            + shape);
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            random,
            shape,
            IntUnaryOperator.identity(),
            _ -> maxShardCount == 0 ? 0 : random.nextInt(maxShardCount + 1),
            scenario.createObjectStorage(random),
            null,
            FeatureLevels.SUPPORTED.max(),
            scenario::getZone)) {
      if (Boolean.getBoolean("pacing") || scenario.variesLoopLoads(seed)) {
        varyLoopLoads(cluster, new SplittableRandom(~seed));
      }
      return new Simulation(cluster, changesKeys, output).run(scenario);
    }
  }

  /** Gives each node another load every few seconds, and so another pacing interval. */
  private static void varyLoopLoads(SimulatedCluster cluster, RandomGenerator random) {
    for (SimulatedMachine machine : cluster.getMachines()) {
      if (machine.getProcess() != null) {
        machine.getProcess().getClock().setLoopLoad(Math.min(1, random.nextDouble(1.5)));
      }
    }
    cluster
        .getTimeline()
        .schedule(random.nextLong(SECOND, 4 * SECOND), () -> varyLoopLoads(cluster, random));
  }

  private Summary run(Scenario scenario) {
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
    KeyChanges keyChanges =
        changesKeys
            ? new KeyChanges(cluster, clients, workload, history, this::requireProgress)
            : null;
    if (keyChanges != null) {
      keyChanges.applyPipeline();
    }
    clients.addAll(List.of(new SimulatedClient(cluster, 101), new SimulatedClient(cluster, 102)));
    timeline.runFor(300 * MILLISECOND);
    workload.start();
    if (keyChanges != null) {
      keyChanges.start();
    }
    ScenarioContext context =
        new ScenarioContext(cluster, clients, workload, history, trace, this::requireProgress);
    scenario.runFaults(context);
    context.endAllFaults();
    trace.accept("the faults are over");
    timeline.runFor(SECOND);
    loadPositionCount = history.getPositionCount();
    if (loadPositionCount == 0) {
      // The faults can last for the whole workload, which then continues.
      workload.setPaused(false);
      workload.setPingBackfillOnly(false);
      requireProgress(
          "a decision gets its position under load", () -> history.getPositionCount() > 0);
    }
    workload.stop();
    if (keyChanges != null) {
      keyChanges.finishChanges();
    }
    checkProgress();
    if (keyChanges != null) {
      keyChanges.checkFinalState();
    }
    cluster.getObserver().checkWatermarks();
    history.checkAgainstLog(cluster.getNewestMetadata().getPartitionCount());
    return new Summary(
        timeline.getActionCount(),
        history.getAcknowledgmentCount(),
        history.getAnswerCount(),
        history.getPositionCount(),
        loadPositionCount);
  }

  private void checkProgress() {
    requireProgress(
        "every node is ready and holds its history",
        () -> cluster.getMachines().stream().allMatch(this::isHealthy));
    requireClientProgress("pending writes end", () -> !workload.hasPendingWrites());
    requireProgress(
        "replays and moves end",
        () ->
            areReplaysFinished()
                && cluster.getNewestMetadata().catalog().regrouping() == null
                && cluster.getNewestMetadata().partitions().stream()
                    .noneMatch(Placement::isMoving));
    requireProgress(
        "no node keeps files of a partition that has moved",
        () -> cluster.getMachines().stream().noneMatch(this::hasOrphanFiles));
    int[] successCount = {0};
    workload.writeToAllCards(() -> successCount[0]++);
    requireClientProgress(
        "writes are acknowledged", () -> successCount[0] == workload.getCardCount());
    successCount[0] = 0;
    List<KeyRead> reads = workload.listAllReads();
    reads.forEach(read -> requireFreshRead(read, () -> successCount[0]++));
    requireClientProgress("reads are answered", () -> successCount[0] == reads.size());
    workload.decideOnNewPayment();
    requireClientProgress("a decision is answered", () -> !workload.hasPendingWrites());
    workload.probeAllReplicas();
    requireProgress("the metadata stops changing", new MetadataStability(cluster)::isStable);
  }

  private boolean isHealthy(SimulatedMachine machine) {
    NodeEntry entry = cluster.getNewestMetadata().findNode(machine.getId());
    SimulatedNode node = machine.getProcess() == null ? null : machine.getProcess().getNode();
    return node != null
        && entry != null
        && (entry.state() == NodeState.REMOVED
            || (node.findUnreadyReason() == null && NodeInspector.holdsAllData(node)));
  }

  private boolean hasOrphanFiles(SimulatedMachine machine) {
    return machine.getDisk().getFiles().listAllFiles().stream()
        .map(FileStore.FileInfo::name)
        .filter(name -> name.startsWith("partitions/"))
        .map(name -> Integer.parseInt(name.split("/", -1)[1]))
        .anyMatch(
            partition ->
                partition >= cluster.getNewestMetadata().getPartitionCount()
                    || !cluster
                        .getNewestMetadata()
                        .getPlacement(partition)
                        .hosts()
                        .contains(machine.getId()));
  }

  private boolean areReplaysFinished() {
    return cluster.getNewestMetadata().catalog().views().stream()
        .noneMatch(view -> view.state() == ViewState.REPLAYING);
  }

  /** A recorded loss refuses a session once, which {@link ClientHistory} checks. */
  private void requireFreshRead(KeyRead read, Runnable onSuccess) {
    workload.readKeys(
        clients.getFirst(),
        List.of(read),
        true,
        result -> {
          if (result.status() == ReadStatus.FRESH) {
            onSuccess.run();
          } else if (result.cause() == ReadCause.CLUSTER_RESTORED) {
            requireFreshRead(read, onSuccess);
          } else {
            throw new InvariantViolation("progress", "after the faults, a read gave " + result);
          }
        });
  }

  private void requireProgress(String goal, BooleanSupplier condition) {
    requireProgress(
        goal, condition, changesKeys ? KEY_CHANGES_TIMEOUT_NANOS : PROGRESS_TIMEOUT_NANOS);
  }

  /** A client's request waits for no batch of erasures, so key changes do not raise its timeout. */
  private void requireClientProgress(String goal, BooleanSupplier condition) {
    requireProgress(goal, condition, PROGRESS_TIMEOUT_NANOS);
  }

  private void requireProgress(String goal, BooleanSupplier condition, long timeoutNanos) {
    if (!timeline.runUntil(condition, timeoutNanos)) {
      ClusterMetadata metadata = cluster.getNewestMetadata();
      trace.accept(
          "metadata "
              + metadata.version()
              + " "
              + metadata.nodes().stream().map(NodeEntry::state).toList()
              + " "
              + metadata.metadataPlacement()
              + " "
              + metadata.partitions()
              + " "
              + metadata.getSplit()
              + " "
              + metadata.catalog().getErasures().progress());
      for (SimulatedMachine machine : cluster.getMachines()) {
        trace.accept(
            "node "
                + machine.getId()
                + ": "
                + (machine.getProcess() == null
                    ? "down"
                    : machine.getProcess().getNode().describeState()));
      }
      throw new InvariantViolation("progress", "timed out waiting until " + goal);
    }
  }
}
