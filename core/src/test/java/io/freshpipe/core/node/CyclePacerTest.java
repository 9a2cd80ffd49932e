package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CyclePacerTest {
  private static final long MILLISECOND = 1_000_000;

  private final CyclePacer pacer = new CyclePacer(0);

  @Test
  void framesWaitForTheSyncOfTheirOwnBatch() {
    pacer.startTick(60, 0);
    pacer.startFlush(0);

    assertThat(pacer.isSendDue(1, MILLISECOND)).isFalse();
    assertThat(pacer.canStartFlush(MILLISECOND)).isFalse();
    assertThat(pacer.isSendDue(0, MILLISECOND)).isTrue();
    pacer.finishFlush(2, 0);
    assertThat(pacer.isSendDue(0, MILLISECOND)).isFalse();
  }

  @Test
  void framesDoNotWaitForASlowDisk() {
    pacer.startTick(60, 0);
    pacer.startFlush(0);
    long deadlineNanos = pacer.getNextDeadlineNanos(false);

    assertThat(deadlineNanos).isBetween(MILLISECOND, 5 * MILLISECOND);
    assertThat(pacer.isSendDue(1, deadlineNanos)).isTrue();
    assertThat(pacer.isSendDue(2, 0)).isTrue();
  }

  @Test
  void flushIntervalGrowsWithTheFrameCountUpToATick() {
    pacer.startTick(2500, 0);

    assertThat(measureFlushInterval(0)).isZero();
    assertThat(measureFlushInterval(2)).isPositive().isLessThan(measureFlushInterval(6));
    assertThat(measureFlushInterval(100)).isLessThanOrEqualTo(10 * MILLISECOND);
  }

  @Test
  void onlyAHighRecordRateLengthensTheFlushInterval() {
    pacer.startTick(2500, 0);

    pacer.setNodeCount(3);
    assertThat(measureFlushInterval(2, 9_000)).isEqualTo(measureFlushInterval(2));
    assertThat(measureFlushInterval(2, 30_000)).isEqualTo(5 * MILLISECOND);
    assertThat(measureFlushInterval(2, 200_000)).isEqualTo(10 * MILLISECOND);
    assertThat(measureFlushInterval(2, 5_000_000)).isEqualTo(20 * MILLISECOND);
  }

  @Test
  void onlyASmallClusterShortensTheFlushInterval() {
    pacer.startTick(2500, 0);
    long defaultNanos = measureFlushInterval(2);

    pacer.setNodeCount(8);
    assertThat(measureFlushInterval(2)).isEqualTo(defaultNanos);
    pacer.setNodeCount(3);
    assertThat(measureFlushInterval(2)).isPositive().isLessThan(MILLISECOND);
  }

  private long measureFlushInterval(int frameCount) {
    return measureFlushInterval(frameCount, 0);
  }

  private long measureFlushInterval(int frameCount, long liveRecordsPerSecond) {
    pacer.startFlush(0);
    pacer.finishFlush(frameCount, liveRecordsPerSecond);
    return pacer.getNextDeadlineNanos(true);
  }
}
