package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

final class PacingIntervalTest {
  private static final long MILLISECOND = 1_000_000;

  private PacingInterval interval = new PacingInterval();
  private long nowNanos;
  private double load;

  @Test
  void saturatedLoopReachesTheLongestIntervalInSecondsAndAnIdleOneLeavesIt() {
    runSeconds(3, 20_000, _ -> 1);
    assertThat(interval.getNanos()).isEqualTo(96 * MILLISECOND);

    runSeconds(8, 0, _ -> 0.05);
    assertThat(interval.getNanos()).isZero();
  }

  @Test
  void highRecordRateLimitsTheInterval() {
    runSeconds(3, 20_000, _ -> 1);
    runSeconds(3, 220_000, _ -> 1);

    assertThat(interval.getNanos()).isEqualTo(24 * MILLISECOND);
  }

  @Test
  void halfBusyLoopIsPacedOnlyIfItHasManyWrites() {
    runSeconds(5, 9_000, _ -> 0.55);
    assertThat(interval.getNanos()).isZero();

    runSeconds(5, 22_000, _ -> 0.55);
    assertThat(interval.getNanos()).isPositive();
  }

  /** A doubling saves up to 0.1 here, as it does on a real node. */
  @Test
  void intervalSettlesWhateverTheShareOfFixedCosts() {
    for (double variableLoad = 0.05; variableLoad < 0.9; variableLoad += 0.01) {
      for (double fixedLoad = 0.1; fixedLoad < 0.6; fixedLoad += 0.05) {
        double variable = variableLoad;
        double fixed = fixedLoad;
        DoubleUnaryOperator plant = millis -> Math.min(1, variable + fixed / (1 + millis / 8));
        interval = new PacingInterval();
        runSeconds(15, 20_000, plant);

        assertThat(runSeconds(10, 20_000, plant))
            .as("variable load %.2f, fixed load %.2f", variable, fixed)
            .hasSize(1);
      }
    }
  }

  /** Returns the intervals used. {@code plant} maps one, in milliseconds, to the loop's load. */
  private Set<Long> runSeconds(int seconds, long recordsPerSecond, DoubleUnaryOperator plant) {
    Set<Long> intervals = new HashSet<>();
    for (int i = 0; i < 20 * seconds; i++) {
      nowNanos += 50 * MILLISECOND;
      load += (plant.applyAsDouble((double) interval.getNanos() / MILLISECOND) - load) / 10;
      interval.updateInterval(
          load, new PacingInterval.RecordRates(recordsPerSecond, recordsPerSecond), nowNanos);
      intervals.add(interval.getNanos());
    }
    return intervals;
  }
}
