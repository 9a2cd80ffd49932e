package io.freshpipe.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockHistoryTest {
  private final ClockHistory history = new ClockHistory();

  @Test
  void readingThatArrivedAtTheInstantMayFollowIt() {
    history.addReading(10, 110);
    history.addReading(20, 5000);

    assertThat(history.findReadingBefore(10)).isEmpty();
    assertThat(history.findReadingBefore(20)).hasValue(110);
    assertThat(history.findReadingBefore(21)).hasValue(5000);
  }

  @Test
  void gapsAreASmallPartOfTheirAge() {
    long nowNanos = 1_000_000;
    for (long nanos = 0; nanos < nowNanos; nanos++) {
      history.addReading(nanos, nanos);
    }

    for (long ageNanos = 1; ageNanos < nowNanos; ageNanos *= 2) {
      long instant = nowNanos - ageNanos;
      assertThat(instant - history.findReadingBefore(instant).orElseThrow())
          .isBetween(1L, 1 + ageNanos / 16);
    }
  }
}
