package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
  static LongStream listSeeds() {
    // Every quick scenario twice, ID_EVICTION once, and seeds that have found bugs.
    return LongStream.concat(
        LongStream.rangeClosed(1, 72),
        LongStream.of(200, 1580, 12800, 30361, 36385, 64580, 73724, 56925, 58373, 83985));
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
