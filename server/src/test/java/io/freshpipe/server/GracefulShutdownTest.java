package io.freshpipe.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GracefulShutdownTest {
  @ParameterizedTest
  @CsvSource({"0, 24", "48, 24", "49, 23", "60, 12"})
  void waitsForPeersEndWithin72Seconds(long warmUpSeconds, long expectedSeconds) {
    assertThat(GracefulShutdown.computeRemovalTimeout(Duration.ofSeconds(warmUpSeconds)))
        .hasSeconds(expectedSeconds);
  }
}
