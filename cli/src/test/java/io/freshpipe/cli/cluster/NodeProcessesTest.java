package io.freshpipe.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeProcessesTest {
  private static final int REQUIRED_SAMPLE_COUNT = 100;

  @ParameterizedTest
  @CsvSource({"100, true", "50, false", "0, false"})
  void waitTimesOutOnlyOnceProgressHasStopped(int maxProgress, boolean expectedResult) {
    AtomicInteger sampleCount = new AtomicInteger();

    boolean result =
        NodeProcesses.waitWhileProgressing(
            () -> sampleCount.get() >= REQUIRED_SAMPLE_COUNT,
            Duration.ZERO,
            () -> Math.min(sampleCount.incrementAndGet(), maxProgress));

    assertThat(result).isEqualTo(expectedResult);
  }
}
