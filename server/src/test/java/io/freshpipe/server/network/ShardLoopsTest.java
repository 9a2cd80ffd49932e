package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardLoopsTest {
  @ParameterizedTest
  @CsvSource({"0.45, 24, 0", "0.6, 48, 2", "0.9, 96, 4", "0.9, 24, 2", "0.58, 0, 0"})
  void onlyABusyAndPacedLoopSpacesItsPolls(double load, long pacingMillis, double expectedMillis) {
    assertThat(ShardLoops.computePollIntervalNanos(load, pacingMillis * 1_000_000) / 1e6)
        .isCloseTo(expectedMillis, within(0.001));
  }
}
