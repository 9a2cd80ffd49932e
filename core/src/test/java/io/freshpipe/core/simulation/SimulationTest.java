package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
  private static final Queue<Simulation.Summary> SUMMARIES = new ConcurrentLinkedQueue<>();

  static LongStream listSeeds() {
    // Every quick scenario twice, and each slow one once.
    return LongStream.concat(
        LongStream.rangeClosed(1, 4L * Scenario.values().length), LongStream.of(200, 400, 600));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromiseAndRecovers(long seed) {
    assertProgress(Simulation.runSeed(seed, _ -> {}));
  }

  /** A new {@link Scenario} changes which scenario a seed selects, but not these pairs. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      METADATA_GROUP_DOWN, 2 56 110
      DEAD_NODE, 4 58 112
      ROW_MEMORY_FULL, 6 60
      LOST_COPY, 8 62
      FORGOTTEN_TERM, 10 64
      UNSYNCED_REPORT, 12 66
      OLD_MEMBERSHIP, 14 68
      LAST_COPY_IN_LOG, 16 70
      ALL_WALS_DAMAGED, 18 72
      TRUSTED_DISK, 20 74
      RESTART_BESIDE_DEAD_NODE, 22 76
      UNCOMMITTED_REMOVAL, 24 78
      HIDDEN_PROMOTION, 26 80
      LOST_PAIR_VOTER, 28 82
      DEPOSED_LEADER, 30 84
      DELAYED_REPLIES, 32 86
      RETURNING_LEADER, 34 88
      ISOLATED_LEARNER, 36 90
      SUSPENDED_MACHINE, 38 92
      OUTDATED_CATALOG, 40 94
      BACKFILL_RETENTION, 42 96
      ROLLING_UPGRADE, 44 98
      REGROUPING, 46 100
      SINGLE_FAULT, 48 50 52 54 102 104 106 108
      """)
  void keepsEveryPromiseWithFixedSeeds(Scenario scenario, String seeds) {
    for (String seed : seeds.split(" ", -1)) {
      assertThatCode(
              () -> assertProgress(Simulation.runScenario(scenario, Long.parseLong(seed), _ -> {})))
          .as("seed %s", seed)
          .doesNotThrowAnyException();
    }
  }

  private static void assertProgress(Simulation.Summary summary) {
    assertThat(summary.acknowledgmentCount()).isPositive();
    assertThat(summary.answerCount()).isPositive();
    assertThat(summary.positionCount()).isPositive();
    SUMMARIES.add(summary);
  }

  /** Random faults can last for the whole workload, but rarely do. */
  @AfterAll
  static void assertPositionsUnderLoadInNearlyAllRuns() {
    assertThat(SUMMARIES)
        .filteredOn(summary -> summary.loadPositionCount() == 0)
        .hasSizeLessThanOrEqualTo(Math.ceilDiv(SUMMARIES.size(), 20));
  }

  @Test
  void repeatsRunFromItsSeed() {
    assertThat(Simulation.runSeed(7, _ -> {})).isEqualTo(Simulation.runSeed(7, _ -> {}));
  }
}
