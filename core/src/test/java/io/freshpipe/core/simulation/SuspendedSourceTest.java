package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.simulation.SimulatedNetwork.Link;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Machines are suspended one at a time, with both clocks. No bound may be below a barrier's age.
 */
class SuspendedSourceTest {
  private static final String PIPELINE =
      """
      streams: {payments: {retention: 1h, fields: {card: string}, keys: {card: card}, sources: [east, west]}}
      views:
        cards: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}
      """;
  private static final List<String> SOURCES = List.of("east", "west");

  @AutoClose private DirectedCluster nodes;
  private IntUnaryOperator machineNumbers;
  private SplittableRandom random;
  private List<Integer> nodeIds;
  private List<Integer> issuerIds = List.of();
  private final long[] lagNanos = new long[SOURCES.size()];
  private final long[] reportedIssueNanos = new long[SOURCES.size()];
  private final List<String> falseBounds = new ArrayList<>();
  private int consecutiveFreshCount;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 18));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noScheduleOfSuspensionsLowersABound(int seed) {
    switch (seed % 6) {
      case 0 -> startCluster(seed, 3, 0, nodeId -> nodeId);
      case 1 -> startCluster(seed, 3, 0, nodeId -> nodeId / 2);
      case 2 -> startCluster(seed, 6, 0, nodeId -> (nodeId + 1) / 2);
      case 3 -> startCluster(seed, 7, 0, nodeId -> nodeId);
      case 4 -> startCluster(seed, 3, 2, nodeId -> nodeId % 3);
      default -> {
        startCluster(seed, 3, 2, nodeId -> nodeId);
        // Each index node shares a machine with a replica, under another name.
        machineNumbers = nodeId -> nodeId % 3;
      }
    }

    for (int round = 0; round < 8; round++) {
      issuerIds = nodeIds;
      lagNanos[random.nextInt(SOURCES.size())] = random.nextBoolean() ? 0 : drawNanos(3000);
      nodes.timeline.runFor(random.nextLong(SECOND));
      issuerIds = random.nextBoolean() ? List.of() : List.of(pickNode(nodeIds));
      for (int count = random.nextInt(3); count > 0; count--) {
        List<Integer> isolatedIds = listColocatedNodes(pickNode(nodeIds));
        nodes.cutLinks(isolatedIds, nodes.listNodesExcept(isolatedIds));
      }
      long durationNanos = drawNanos(2000);
      int nodeId = pickNode(nodeIds);
      for (long count = random.nextLong(1, 4 + SECOND / durationNanos); count > 0; count--) {
        nodeId = nodeId % nodeIds.size() + 1;
        if (random.nextBoolean()) {
          delayFrames(pickNode(nodeIds), nodeId, durationNanos + drawNanos(500));
        }
        nodes.suspendNodes(listColocatedNodes(nodeId), durationNanos / MILLISECOND);
        nodes.timeline.runFor(random.nextBoolean() ? 0 : drawNanos(50));
      }
      nodes.timeline.runFor(drawNanos(500));
      nodes.restoreLinks();
    }

    assertTrueBoundsAndRecovery();
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3", "2, 3, 1", "3, 1, 2"})
  void twoLongSuspensionsBesideADelayedLinkLowerNoBound(int firstId, int secondId, int thirdId) {
    startCluster(1, 3, 0, nodeId -> nodeId);
    issuerIds = List.of(thirdId);
    nodes.timeline.runFor(SECOND);

    nodes.suspendNodes(List.of(firstId), 3500);
    issuerIds = List.of();
    delayFrames(thirdId, secondId, 4 * SECOND);
    nodes.suspendNodes(List.of(secondId), 3500);
    nodes.timeline.runFor(2 * SECOND);

    assertTrueBoundsAndRecovery();
  }

  private void startCluster(int seed, int nodeCount, int indexCount, IntUnaryOperator machines) {
    random = new SplittableRandom(seed);
    machineNumbers = machines;
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                nodeCount,
                indexCount,
                1,
                MILLISECOND,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT),
            machines);
    nodeIds = nodes.listNodesExcept(List.of());
    nodes.applyPipeline(1, PIPELINE);
    nodes.waitUntilReady("cards", 1);
    reportRepeatedly();
    for (Consistency consistency : Consistency.values()) {
      readRepeatedly(nodes.connectClient(), consistency);
      readRepeatedly(nodes.connectClient(), consistency);
    }
  }

  private void assertTrueBoundsAndRecovery() {
    issuerIds = nodeIds;
    lagNanos[0] = 0;
    lagNanos[1] = 0;
    consecutiveFreshCount = 0;
    nodes.waitUntil(() -> consecutiveFreshCount >= 100);
    assertThat(falseBounds).isEmpty();
  }

  private void reportRepeatedly() {
    for (int index = 0; index < SOURCES.size() && !issuerIds.isEmpty(); index++) {
      reportAfterLag(index, pickNode(issuerIds));
    }
    nodes.timeline.schedule(50 * MILLISECOND, this::reportRepeatedly);
  }

  private void reportAfterLag(int sourceIndex, int nodeId) {
    sendReport(
        sourceIndex,
        nodeId,
        Barrier.NONE,
        barrier -> {
          long issueNanos = nodes.timeline.getNowNanos();
          nodes.timeline.schedule(
              lagNanos[sourceIndex],
              () -> {
                reportedIssueNanos[sourceIndex] =
                    Math.max(reportedIssueNanos[sourceIndex], issueNanos);
                sendReport(sourceIndex, nodeId, barrier, _ -> {});
              });
        });
  }

  private void sendReport(int sourceIndex, int nodeId, Barrier barrier, Consumer<Barrier> handler) {
    SimulatedProcess process = nodes.cluster.findProcess(nodeId);
    var progress =
        new SourceProgress(SourcePart.WHOLE, SourceProgress.NO_EVENT_TIMES, barrier, Map.of());
    var report =
        new Request.ReportSource(1, 1, SOURCES.get(sourceIndex), progress, HistoryId.INITIAL);
    Consumer<Response> reply =
        response -> {
          if (response instanceof Response.SourceWatermark answer) {
            handler.accept(answer.barrier());
          }
        };
    process.runOnLoop(() -> process.getNode().onClientRequest(report, reply));
  }

  private void readRepeatedly(SimulatedClient client, Consistency consistency) {
    long sentNanos = nodes.timeline.getNowNanos();
    List<KeyRead> reads = List.of(new KeyRead("cards", "c"));
    ReadOptions options =
        ReadOptions.DEFAULT
            .withConsistency(consistency)
            .withOnStale(OnStale.MARK)
            .withTimeout(Duration.ofMillis(200));
    client.runOnLoop(
        () ->
            client
                .getCore()
                .read(
                    reads, options, answer -> checkBound(answer.results().getFirst(), sentNanos)));
    nodes.timeline.schedule(
        random.nextLong(60 * MILLISECOND), () -> readRepeatedly(client, consistency));
  }

  private void checkBound(ReadResult result, long sentNanos) {
    long ageMillis =
        (sentNanos - Math.min(reportedIssueNanos[0], reportedIssueNanos[1])) / MILLISECOND;
    if (result.stalenessBoundMillis().orElse(Long.MAX_VALUE) < ageMillis) {
      falseBounds.add("the barrier's age is " + ageMillis + " ms in " + result);
    }
    consecutiveFreshCount = result.status() == ReadStatus.FRESH ? consecutiveFreshCount + 1 : 0;
  }

  private void delayFrames(int senderId, int receiverId, long delayNanos) {
    nodes.cluster.getNetwork().delayLink(new Link(senderId, receiverId), delayNanos, delayNanos);
  }

  private List<Integer> listColocatedNodes(int nodeId) {
    int machineNumber = machineNumbers.applyAsInt(nodeId);
    return nodeIds.stream().filter(id -> machineNumbers.applyAsInt(id) == machineNumber).toList();
  }

  private int pickNode(List<Integer> candidateIds) {
    return candidateIds.get(random.nextInt(candidateIds.size()));
  }

  /** Returns whole milliseconds from 10 to {@code maxMillis}, with a uniform logarithm. */
  private long drawNanos(long maxMillis) {
    return Math.round(10 * Math.pow(maxMillis / 10.0, random.nextDouble())) * MILLISECOND;
  }
}
