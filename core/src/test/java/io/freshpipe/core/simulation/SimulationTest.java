package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
  static LongStream listSeeds() {
    // Every quick scenario twice, and each slow one once.
    return LongStream.concat(
        LongStream.rangeClosed(1, 4L * Scenario.values().length), LongStream.of(200, 400, 600));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromiseAndRecovers(long seed) {
    Simulation.Summary summary = Simulation.runSeed(seed, _ -> {});

    assertThat(summary.acknowledgmentCount()).isPositive();
    assertThat(summary.answerCount()).isPositive();
  }

  @Test
  void repeatsRunFromItsSeed() {
    assertThat(Simulation.runSeed(7, _ -> {})).isEqualTo(Simulation.runSeed(7, _ -> {}));
  }
}
