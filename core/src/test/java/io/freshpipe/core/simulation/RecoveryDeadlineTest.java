package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.operations.backup.RestorePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The deadlines of {@code BenchCommandTest} and {@code DataCompatibilityTest}, in simulated time.
 * If one of those misses a deadline while this test passes, suspect its machine's load first.
 */
class RecoveryDeadlineTest {
  private static final int EVENTS_PER_CARD = 20;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void acknowledgesEveryDecisionsEventBesideAKilledNode(int nodeId) {
    try (StallingCluster cluster = new StallingCluster(3, 1)) {
      SimulatedMachine machine = cluster.nodes.cluster.getMachines().get(nodeId - 1);
      cluster.nodes.timeline.schedule(SECOND, machine::killProcess);
      cluster.nodes.timeline.schedule(2 * SECOND, machine::startProcess);
      cluster.options = ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(1));

      assertThat(cluster.runDecisions(1800, 4 * SECOND))
          .hasSize(1800)
          .allMatch(decision -> decision.write().isAcknowledged());
      cluster.nodes.waitUntil(() -> isReady(machine));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void firstReadsAfterAFullStopAreFresh(long seed) {
    try (StoreFixture fixture =
        new StoreFixture(seed, 3, StoreFixture.createStorage(false), null)) {
      fixture.writeEvents(EVENTS_PER_CARD);
      fixture.test.cluster.getMachines().forEach(SimulatedMachine::killProcess);
      fixture.runSeconds(60);
      fixture.test.cluster.getMachines().forEach(SimulatedMachine::startProcess);

      assertFreshOnceReady(fixture.test.cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void firstReadsAfterARestoreAreFresh(long seed) throws IOException {
    ObjectStorage storage = StoreFixture.createStorage(false);
    try (StoreFixture source = new StoreFixture(seed, 3, storage, null)) {
      source.writeEvents(EVENTS_PER_CARD);
      source.runSeconds(5);
    }
    RestorePoint point =
        new SlowStore(storage.store(), () -> {}).openRepository().readRestorePoint("latest");
    SimulatedCluster.Shape shape =
        new SimulatedCluster.Shape(
            3,
            0,
            point.logs().size(),
            MILLISECOND,
            1L << 30,
            1L << 30,
            3_600_000,
            LogTuning.DEFAULT);
    try (SimulatedCluster restored =
        new SimulatedCluster(
            new SplittableRandom(-seed),
            shape,
            IntUnaryOperator.identity(),
            _ -> 0,
            storage,
            point)) {
      assertFreshOnceReady(restored);
    }
  }

  /** Reads with the default options, and a client that prefers each node in turn. */
  private static void assertFreshOnceReady(SimulatedCluster cluster) {
    List<SimulatedMachine> machines = cluster.getMachines();
    BooleanSupplier areReady = () -> machines.stream().allMatch(RecoveryDeadlineTest::isReady);
    assertThat(cluster.getTimeline().runUntil(areReady, 30 * SECOND, MILLISECOND)).isTrue();
    List<KeyRead> reads =
        StoreFixture.CARDS.stream().map(card -> new KeyRead("totals", 1, card)).toList();
    List<DecisionContext> decisions = new ArrayList<>();
    for (SimulatedMachine machine : machines) {
      SimulatedClient client = new SimulatedClient(cluster, 200 + machine.getId(), machine.getId());
      client.runOnLoop(() -> client.getCore().read(reads, ReadOptions.DEFAULT, decisions::add));
    }
    cluster.getTimeline().runFor(SECOND);

    assertThat(decisions)
        .flatMap(DecisionContext::results)
        .hasSize(machines.size() * reads.size())
        .allSatisfy(
            result -> {
              assertThat(result.status()).as("%s", result).isEqualTo(ReadStatus.FRESH);
              assertThat(result.features().getValue("total")).isEqualTo((long) EVENTS_PER_CARD);
            });
  }

  private static boolean isReady(SimulatedMachine machine) {
    return machine.getProcess().getNode().findUnreadyReason() == null;
  }
}
