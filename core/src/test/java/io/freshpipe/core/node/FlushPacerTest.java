package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.AppendRound;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushPacerTest {
  private static final long MILLISECOND = 1_000_000;

  private final FlushPacer pacer = new FlushPacer(1);
  private long nowNanos;

  @Test
  void framesWaitForTheSyncOfTheirOwnBatch() {
    pacer.startFlush(0);

    assertThat(pacer.isSendDue(1, MILLISECOND)).isFalse();
    assertThat(pacer.isFlushing()).isTrue();
    assertThat(pacer.isSendDue(0, MILLISECOND)).isTrue();
    pacer.finishFlush(2);
    assertThat(pacer.isSendDue(0, MILLISECOND)).isFalse();
  }

  @Test
  void framesDoNotWaitForASlowDisk() {
    pacer.startFlush(0);
    long deadlineNanos = pacer.updateDeadline(false, 0);

    assertThat(deadlineNanos).isBetween(MILLISECOND, 5 * MILLISECOND);
    assertThat(pacer.isSendDue(1, deadlineNanos)).isTrue();
    assertThat(pacer.isSendDue(2, 0)).isTrue();
  }

  @Test
  void pacedFramesWaitForTheirSyncForHalfOfTheTimeToTheNextFlush() {
    pacer.setInterval(96 * MILLISECOND, 0);
    pacer.startFlush(0);

    assertThat(pacer.isSendDue(1, 15 * MILLISECOND)).isFalse();
    assertThat(pacer.isSendDue(1, 16 * MILLISECOND)).isTrue();
  }

  @Test
  void flushIntervalGrowsWithTheFrameCountUpToATick() {
    assertThat(measureFlushInterval(0)).isZero();
    assertThat(measureFlushInterval(2)).isPositive().isLessThan(measureFlushInterval(6));
    assertThat(measureFlushInterval(100)).isLessThanOrEqualTo(10 * MILLISECOND);
  }

  @Test
  void onlyASmallClusterShortensTheFlushInterval() {
    long defaultNanos = measureFlushInterval(2);
    pacer.setNodeCount(8);
    assertThat(measureFlushInterval(2)).isEqualTo(defaultNanos);
    pacer.setNodeCount(3);
    assertThat(measureFlushInterval(2)).isPositive().isLessThan(MILLISECOND);
  }

  @Test
  void pacedShardFlushesOneDecisionAtOnceAndBatchesTheNext() {
    pacer.setNodeCount(3);
    pacer.setInterval(12 * MILLISECOND, 0);
    runFlush(2);
    long regularNanos = nowNanos;

    pacer.requestUrgentFlush();
    assertThat(runFlush(2)).isFalse();
    assertThat(nowNanos).isEqualTo(regularNanos);

    pacer.requestUrgentFlush();
    runFlush(2);
    long secondNanos = nowNanos;
    assertThat(secondNanos - regularNanos).isBetween(MILLISECOND, 3 * MILLISECOND);

    pacer.requestUrgentFlush();
    runFlush(2);
    assertThat(nowNanos).isEqualTo(secondNanos + 2 * MILLISECOND);
  }

  @Test
  void urgentFlushesStayWithinADecisionsDeadlineAndLetRegularOnesRun() {
    pacer.setInterval(96 * MILLISECOND, 0);
    int regularCount = 0;

    for (int i = 0; i < 11; i++) {
      pacer.requestUrgentFlush();
      regularCount += runFlush(6) ? 1 : 0;
    }

    assertThat(nowNanos).isEqualTo(100 * MILLISECOND - 10 * MILLISECOND / 3);
    assertThat(regularCount).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "60, 10", "90, 15", "1000, 20"})
  void urgentFlushesBecomeRarerOnALoopThatIsFarBehind(long backlogMillis, long periodMillis) {
    pacer.setInterval(96 * MILLISECOND, 0);
    pacer.setBacklog(backlogMillis * MILLISECOND);
    long previousNanos = 0;

    for (int i = 0; i < 3; i++) {
      previousNanos = nowNanos;
      pacer.requestUrgentFlush();
      runFlush(6);
    }

    assertThat(nowNanos - previousNanos).isEqualTo(periodMillis * MILLISECOND);
  }

  @Test
  void onlyUrgentFlushesFollowTheLoadBeyondTheShardsInterval() {
    pacer.setNodeCount(3);
    pacer.setInterval(24 * MILLISECOND, 0);
    pacer.setLoadInterval(96 * MILLISECOND);
    assertThat(measureFlushInterval(2)).isEqualTo(8 * MILLISECOND);

    for (int i = 0; i < 2; i++) {
      pacer.requestUrgentFlush();
      runFlush(2);
    }
    pacer.requestUrgentFlush();

    assertThat(pacer.updateDeadline(true, nowNanos)).isEqualTo(nowNanos + 10 * MILLISECOND);
  }

  @Test
  void unpacedFlushStartsWithinTwoMilliseconds() {
    pacer.setInterval(96 * MILLISECOND, 0);
    runFlush(40);

    pacer.requestUnpacedFlush();

    assertThat(pacer.updateDeadline(true, nowNanos)).isEqualTo(nowNanos + 2 * MILLISECOND);
  }

  @Test
  void pacedShardFlushesThreeTimesInEachIntervalOfClusterTime() {
    pacer.setNodeCount(3);
    pacer.setInterval(12 * MILLISECOND, 1_200_000_000_005L);
    List<Long> flushMillis = new ArrayList<>();

    for (int i = 0; i < 6; i++) {
      assertThat(runFlush(2)).isTrue();
      flushMillis.add(nowNanos / MILLISECOND);
    }

    assertThat(flushMillis).containsExactly(3L, 7L, 11L, 15L, 19L, 23L);
    assertThat(pacer.findAppendRound(17 * MILLISECOND))
        .isEqualTo(new AppendRound(2_000_000, 12_000_000));
  }

  @Test
  void longRoundsOfConsecutiveNodesStartAtDifferentFlushes() {
    assertThat(IntStream.rangeClosed(1, 3).mapToObj(FlushPacer::new))
        .map(
            each -> {
              each.setInterval(96 * MILLISECOND, 0);
              return each.findAppendRound(0).waitNanos() / MILLISECOND;
            })
        .containsExactlyInAnyOrder(32L, 64L, 96L);
  }

  @Test
  void idleShardAppendsInEveryFlush() {
    for (int i = 0; i < 9; i++) {
      assertThat(runFlush(2)).isTrue();
    }

    assertThat(pacer.findAppendRound(0)).isNull();
  }

  @Test
  void pacedFlushesKeepTheIntervalOfManyFrames() {
    pacer.setInterval(12 * MILLISECOND, 0);
    for (int frameCount = 1; frameCount < 10; frameCount++) {
      for (int i = 0; i < 9; i++) {
        assertThat(measureFlushInterval(frameCount))
            .isBetween(pacer.computeFrameIntervalNanos(frameCount), 10 * MILLISECOND);
      }
    }
  }

  /** Advances to the next flush, and returns whether that is a regular one. */
  private boolean runFlush(int frameCount) {
    nowNanos = Math.max(nowNanos, pacer.updateDeadline(true, nowNanos));
    boolean isRegular = pacer.startFlush(nowNanos);
    pacer.finishFlush(frameCount);
    return isRegular;
  }

  private long measureFlushInterval(int frameCount) {
    runFlush(frameCount);
    return pacer.updateDeadline(true, nowNanos) - nowNanos;
  }
}
