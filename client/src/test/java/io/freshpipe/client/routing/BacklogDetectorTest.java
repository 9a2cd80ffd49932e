package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogDetectorTest {
  private final BacklogDetector detector = new BacklogDetector();
  private long nowMillis = 1_800_000_000_000L;

  @Test
  void mostOfEachRareBurstIsBacklog() {
    for (int i = 0; i < 10; i++) {
      assertThat(countBacklog(50_000, 5000)).isBetween(45_000, 46_000);
    }
  }

  @Test
  void steadyRateIsNoBacklogAfterItsStartAndAfterAPause() {
    for (int i = 0; i < 3000; i++) {
      countBacklog(100, 1);
    }

    for (int i = 0; i < 5000; i++) {
      assertThat(countBacklog(100, 1)).isZero();
    }
    assertThat(countBacklog(30_000, 300)).isZero();
    for (int i = 0; i < 5000; i++) {
      assertThat(countBacklog(300, 1)).isZero();
    }
  }

  /** Writes current events at once, after {@code delayMillis}. */
  private int countBacklog(int eventCount, long delayMillis) {
    nowMillis += delayMillis;
    int backlogCount = 0;
    for (int i = 0; i < eventCount; i++) {
      backlogCount += detector.classifyEvent(nowMillis, nowMillis) ? 1 : 0;
    }
    return backlogCount;
  }
}
