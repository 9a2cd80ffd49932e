package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
  @ParameterizedTest
  @CsvSource({"0, 1200", "700, 1200", "800, 1200", "801, 1602", "5000, 10000"})
  void limitRisesOnlyWhenLessThanAThirdIsFree(long liveBytes, long expectedLimitBytes) {
    assertThat(HeapSizer.computeLimit(1200, liveBytes, 0)).isEqualTo(expectedLimitBytes);
  }

  @ParameterizedTest
  @CsvSource({"1000, 600, 1200", "1001, 600, 1402", "5000, 4000, 6000"})
  void fixedBytesGetNoHeadroom(long liveBytes, long fixedBytes, long expectedLimitBytes) {
    assertThat(HeapSizer.computeLimit(1200, liveBytes, fixedBytes)).isEqualTo(expectedLimitBytes);
  }
}
