package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.core.log.state.LogTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The clocks that a busy client's session reads rest on, and the frames that they cost. */
class ClockEvidenceTest {
  private static final int CLIENT_ID = 1001;
  private static final long MEAN_INTERVAL_NANOS = SECOND / 750;
  private static final long MAX_TRANSIT_NANOS = 2 * MILLISECOND;
  private static final ReadOptions OPTIONS =
      ReadOptions.DEFAULT.withOnStale(OnStale.MARK).withTimeout(Duration.ofMillis(100));

  @AutoClose private DirectedCluster nodes;
  private SplittableRandom random;
  private SimulatedClient client;
  private boolean isClientRunning = true;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 15));
  }

  @ParameterizedTest
  @CsvSource({"3, 2.1", "48, 2.8", "100, 3.0"})
  void decisionOfThreeKeysNeedsFewFrames(int nodeCount, double maxFrameCount) {
    startCluster(1, nodeCount, 0, IntUnaryOperator.identity());
    List<Long> boundsMillis = new ArrayList<>();
    readRepeatedly(
        (decision, _) ->
            boundsMillis.add(
                decision.results().stream()
                    .mapToLong(result -> result.stalenessBoundMillis().orElseThrow())
                    .max()
                    .orElseThrow()));
    nodes.timeline.runFor(SECOND);
    boundsMillis.clear();
    long startFrameCount = client.getCore().getMetrics(0).sentFrameCount();

    nodes.timeline.runFor(2 * SECOND);

    double frameCount =
        (double) (client.getCore().getMetrics(0).sentFrameCount() - startFrameCount);

    assertThat(frameCount / boundsMillis.size()).isLessThan(maxFrameCount);
    Collections.sort(boundsMillis);

    assertThat(boundsMillis.get(boundsMillis.size() / 2)).isLessThan(100);
    assertThat(boundsMillis.getLast()).isLessThan(nodeCount == 3 ? 120 : 500);
  }

  @Test
  void thirdClockKeepsAPartitionWithNoLeaderFreshForOverASecond() {
    startCluster(1, 3, 0, IntUnaryOperator.identity());
    nodes.timeline.runFor(SECOND);
    long cutNanos = nodes.timeline.getNowNanos() + 200 * MILLISECOND;
    List<Long> excessesMillis = new ArrayList<>();
    readRepeatedly(
        (decision, sentNanos) ->
            excessesMillis.add(
                decision.getStalenessBoundMillis().orElseThrow()
                    - Math.max(0, sentNanos - cutNanos) / MILLISECOND * 3 / 2));
    nodes.timeline.runFor(200 * MILLISECOND);

    nodes.cutLinks(List.of(1, 2, 3), List.of(1, 2, 3));
    nodes.timeline.runFor(1250 * MILLISECOND);

    assertThat(Collections.max(excessesMillis)).isLessThan(100);
  }

  /** A node that is cut off from its peers gets no later proof. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noScheduleOfSuspensionsLowersABound(int seed) {
    IntUnaryOperator machineNumbers = startLayout(seed);
    List<Integer> nodeIds = nodes.listNodesExcept(List.of());
    long[] cutNanos = {Long.MAX_VALUE};
    List<Long> marginsMillis = new ArrayList<>();
    readRepeatedly(
        (decision, sentNanos) -> {
          for (ReadResult result : decision.results()) {
            if (sentNanos > cutNanos[0] && result.stalenessBoundMillis().isPresent()) {
              marginsMillis.add(
                  result.stalenessBoundMillis().getAsLong()
                      - (sentNanos - cutNanos[0]) / MILLISECOND);
            }
          }
        });

    for (int round = 0; round < 10; round++) {
      nodes.timeline.runFor(300 * MILLISECOND);
      nodes.cutLinks(nodeIds, nodeIds);
      cutNanos[0] = nodes.timeline.getNowNanos() + MAX_TRANSIT_NANOS;
      long durationMillis = random.nextLong(10, 200);
      // The client of an even seed shares machine 1, and any other has machine -1.
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        int machine = random.nextInt(-1, 4);
        suspendMachine(
            nodeIds.stream().filter(id -> machineNumbers.applyAsInt(id) == machine).toList(),
            machine == (seed % 2 == 0 ? 1 : -1),
            durationMillis);
        nodes.timeline.runFor(random.nextBoolean() ? 0 : random.nextLong(10 * MILLISECOND));
      }
      nodes.timeline.runFor(30 * MILLISECOND);
      cutNanos[0] = Long.MAX_VALUE;
      nodes.restoreLinks();
    }

    assertThat(Collections.min(marginsMillis)).isBetween(0L, 100L);
  }

  /** Returns the true machine of each node. */
  private IntUnaryOperator startLayout(int seed) {
    IntUnaryOperator machineNumbers =
        switch (seed % 5) {
          case 0, 1 -> nodeId -> nodeId;
          case 2 -> nodeId -> nodeId / 2;
          default -> nodeId -> nodeId % 3;
        };
    if (seed % 5 == 4) {
      // Each index node shares a machine with a replica, under another name.
      startCluster(seed, 3, 2, IntUnaryOperator.identity());
    } else {
      startCluster(seed, seed % 5 % 2 == 0 ? 3 : 6, 0, machineNumbers);
    }
    return machineNumbers;
  }

  private void startCluster(int seed, int nodeCount, int indexCount, IntUnaryOperator machines) {
    random = new SplittableRandom(seed);
    nodes =
        new DirectedCluster(
            new SimulatedCluster.Shape(
                nodeCount,
                indexCount,
                2 * nodeCount,
                MILLISECOND / 5,
                1L << 30,
                1L << 30,
                3_600_000,
                LogTuning.DEFAULT),
            machines);
    nodes.applyPipeline(1, SimulatedPipeline.createFile("card", 1));
    nodes.waitUntilReady("card", 1);
    client = new SimulatedClient(nodes.cluster, CLIENT_ID);
  }

  /** In half of the suspensions, the client sends nothing, so that no reading shows the loss. */
  private void suspendMachine(List<Integer> nodeIds, boolean hasClient, long durationMillis) {
    long startNanos = nodes.timeline.getNowNanos();
    isClientRunning = !hasClient && random.nextBoolean();
    if (hasClient) {
      client.getClock().stop();
    }
    nodes.suspendNodes(nodeIds, durationMillis);
    if (hasClient) {
      client.getClock().omitTimeSince(startNanos);
    }
    isClientRunning = true;
  }

  private void readRepeatedly(ObjLongConsumer<DecisionContext> handler) {
    long sentNanos = nodes.timeline.getNowNanos();
    List<KeyRead> reads =
        Stream.generate(() -> new KeyRead("card", "c-" + random.nextInt())).limit(3).toList();
    if (isClientRunning) {
      client.runOnLoop(
          () ->
              client
                  .getCore()
                  .read(reads, OPTIONS, decision -> handler.accept(decision, sentNanos)));
    }
    nodes.timeline.schedule(
        Math.round(random.nextExponential() * MEAN_INTERVAL_NANOS), () -> readRepeatedly(handler));
  }
}
