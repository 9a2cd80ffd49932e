package io.freshpipe.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockHistoryTest {
  private final ClockHistory history = new ClockHistory();

  @Test
  void readingThatArrivedAtTheInstantMayFollowIt() {
    history.addReading(110, 5, 10);
    history.addReading(5000, 5, 20);

    assertThat(history.findReadingBefore(10)).isNull();
    assertThat(history.findReadingBefore(20).peerNanos()).isEqualTo(110);
    assertThat(history.findReadingBefore(21).peerNanos()).isEqualTo(5000);
  }

  @Test
  void elapsedTimeRunsFromAnEarlierReceiptToTheFirstLaterEcho() {
    history.addReading(110, 5, 10);
    history.addReading(120, 15, 20);
    history.addReading(130, 25, 30);
    history.addReading(140, 25, 40);

    assertThat(history.findElapsedNanos(20, 20)).isEqualTo(20);
    assertThat(history.findElapsedNanos(21, 25)).isEqualTo(10);
    assertThat(history.findElapsedNanos(10, 25)).isEqualTo(ClockSum.UNKNOWN_NANOS);
    assertThat(history.findElapsedNanos(21, 26)).isEqualTo(ClockSum.UNKNOWN_NANOS);
  }

  @Test
  void gapsAreASmallPartOfTheirAge() {
    long nowNanos = 1_000_000;
    for (long nanos = 0; nanos < nowNanos; nanos++) {
      history.addReading(nanos, 0, nanos);
    }

    for (long ageNanos = 1; ageNanos < nowNanos; ageNanos *= 2) {
      long instant = nowNanos - ageNanos;
      assertThat(instant - history.findReadingBefore(instant).peerNanos())
          .isBetween(1L, 1 + ageNanos / 16);
    }
  }
}
