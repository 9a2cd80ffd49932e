package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ClockReading;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A simulated cluster with blocking operations, for tests that script each step. */
final class DirectedCluster implements AutoCloseable {
  final SimulatedCluster cluster;
  final Timeline timeline;
  private final List<Link> cutLinks = new ArrayList<>();
  private int nextClientId = 101;

  DirectedCluster(int nodeCount, int partitionCount) {
    this(nodeCount, partitionCount, 1L << 30);
  }

  DirectedCluster(int nodeCount, int partitionCount, long heapBytes) {
    this(
        new SimulatedCluster.Shape(
            nodeCount,
            0,
            partitionCount,
            MILLISECOND,
            1L << 30,
            heapBytes,
            3_600_000,
            LogTuning.DEFAULT));
  }

  DirectedCluster(SimulatedCluster.Shape shape) {
    this(shape, IntUnaryOperator.identity());
  }

  DirectedCluster(SimulatedCluster.Shape shape, IntUnaryOperator machineNumbers) {
    this(new SimulatedCluster(new SplittableRandom(1), shape, machineNumbers));
  }

  DirectedCluster(SimulatedCluster cluster) {
    this.cluster = cluster;
    timeline = cluster.getTimeline();
    timeline.runFor(3 * SECOND);
  }

  /** Returns a key of the pipeline's first entity that belongs to {@code partition}. */
  static String findKey(int partition, int partitionCount) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "c-" + index)
        .filter(
            key ->
                Partitioner.computePartition(1, key.getBytes(UTF_8), partitionCount) == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a client that has the current routing table. */
  SimulatedClient connectClient() {
    SimulatedClient client = new SimulatedClient(cluster, nextClientId++);
    timeline.runFor(100 * MILLISECOND);
    return client;
  }

  HistoryId getHistoryId() {
    return cluster.getNewestMetadata().history().getCurrentId();
  }

  List<Integer> listNodesExcept(Collection<Integer> excludedIds) {
    return cluster.getMachines().stream()
        .map(SimulatedMachine::getId)
        .filter(id -> !excludedIds.contains(id))
        .toList();
  }

  void cutLinks(Collection<Integer> firstIds, Collection<Integer> secondIds) {
    for (int firstId : firstIds) {
      for (int secondId : secondIds) {
        for (Link link : List.of(new Link(firstId, secondId), new Link(secondId, firstId))) {
          cutLinks.add(link);
          cluster.getNetwork().cutLink(link);
        }
      }
    }
  }

  void restoreLinks() {
    cutLinks.forEach(cluster.getNetwork()::restoreLink);
    cutLinks.clear();
  }

  /** Stops the nodes, and both of their clocks. */
  void suspendNodes(List<Integer> nodeIds, long durationMillis) {
    List<SimulatedProcess> processes = nodeIds.stream().map(cluster::findProcess).toList();
    long startNanos = timeline.getNowNanos();
    processes.forEach(SimulatedProcess::pause);
    timeline.runFor(durationMillis * MILLISECOND);
    processes.forEach(process -> process.getClock().omitTimeSince(startNanos));
    for (int nodeId : nodeIds) {
      SimulatedMachine machine = cluster.getMachines().get(nodeId - 1);
      machine.setWallErrorMillis(machine.getWallErrorMillis() - durationMillis);
    }
    processes.forEach(SimulatedProcess::resume);
  }

  AdminResult runCommand(int nodeId, AdminCommand command) {
    return awaitResult(
        reply -> cluster.sendAdminCommand(cluster.getMachines().get(nodeId - 1), command, reply));
  }

  void applyPipeline(int nodeId, String yaml) {
    AdminResult result = runCommand(nodeId, new AdminCommand.Apply(yaml, 0));
    assertThat(result.status()).as(result.message()).isEqualTo(AdminResult.Status.OK);
  }

  /** Waits for version 1 of a view whose key is being added. */
  void waitUntilRekeyed(String view) {
    assertThat(
            timeline.runUntil(
                () ->
                    cluster.getNewestMetadata().catalog().findView(view, 1).state()
                        == ViewState.READY,
                300 * Timeline.SECOND,
                10 * Timeline.MILLISECOND))
        .isTrue();
  }

  void waitUntilReady(String view, int version) {
    waitUntil(
        () ->
            cluster.getNewestMetadata().catalog().findView(view, version).state()
                == ViewState.READY);
    timeline.runFor(100 * MILLISECOND);
  }

  /** Starts a write, and returns the list that receives its results. */
  List<WriteResult> startWrite(
      SimulatedClient client, String stream, List<? extends Map<String, ?>> events) {
    return startWrite(client, stream, events, WriteOptions.DEFAULT);
  }

  List<WriteResult> startWrite(
      SimulatedClient client,
      String stream,
      List<? extends Map<String, ?>> events,
      WriteOptions options) {
    List<WriteResult> results = new ArrayList<>();
    client.runOnLoop(
        () ->
            client
                .getCore()
                .write(
                    events.stream()
                        .map(event -> client.getCore().getEncoder().encode(stream, event))
                        .toList(),
                    options,
                    results::addAll));
    return results;
  }

  List<WriteResult> writeEvents(
      SimulatedClient client, String stream, List<? extends Map<String, ?>> events) {
    List<WriteResult> results = startWrite(client, stream, events);
    waitUntil(() -> !results.isEmpty());
    return results;
  }

  ReadResult readKey(SimulatedClient client, KeyRead read) {
    ReadOptions options = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);
    DecisionContext context =
        awaitResult(
            reply -> client.runOnLoop(() -> client.getCore().read(List.of(read), options, reply)));
    return context.results().getFirst();
  }

  ClusterStatus readStatus(int nodeId) {
    return readStatus(nodeId, ClusterStatus.Detail.VIEWS);
  }

  ClusterStatus readStatus(int nodeId, ClusterStatus.Detail detail) {
    SimulatedProcess process = cluster.findProcess(nodeId);
    return awaitResult(
        reply -> process.runOnLoop(() -> process.getNode().getClusterStatus(detail, reply)));
  }

  Response sendRequest(int nodeId, Request request) {
    SimulatedProcess process = cluster.findProcess(nodeId);
    return awaitResult(
        reply -> process.runOnLoop(() -> process.getNode().onClientRequest(request, reply)));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(timeline.runUntil(condition, 30 * SECOND, MILLISECOND))
        .as("the condition holds within 30 s")
        .isTrue();
  }

  @Override
  public void close() {
    cluster.close();
  }

  private <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /**
   * Reads key {@code c} of view {@code card} from one node. Returns its bound plus the elapsed time
   * of a second machine.
   */
  long readSummedBoundNanos(int nodeId) {
    var answer =
        (Response.Context)
            sendRequest(nodeId, new Request.Read(1, 0, "card", 1, new byte[] {'c'}, 0, false, 0));
    List<Long> elapsedNanos = new ArrayList<>(List.of(0L));
    for (var peer : answer.clockBaselines().peers()) {
      if (sendRequest(peer.nodeId(), new Request.ReadClock(1)) instanceof Response.Clock clock
          && clock.reading().incarnation() == peer.incarnation()) {
        elapsedNanos.add(clock.reading().clockNanos() - peer.clockNanos());
      }
    }
    return answer.boundNanos()
        + elapsedNanos.stream()
            .sorted()
            .skip(
                answer.clockBaselines().arrival().machineId() == ClockReading.UNKNOWN_MACHINE
                    ? 2
                    : 1)
            .findFirst()
            .orElse(Response.Context.UNPROVEN_BOUND_NANOS);
  }
}
