package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.AppendRound;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long LOADED_RATE = 30_000;

  private final FlushPacer pacer = new FlushPacer();

  @Test
  void framesWaitForTheSyncOfTheirOwnBatch() {
    pacer.startFlush(0);

    assertThat(pacer.isSendDue(1, MILLISECOND)).isFalse();
    assertThat(pacer.canStartFlush(MILLISECOND)).isFalse();
    assertThat(pacer.isSendDue(0, MILLISECOND)).isTrue();
    pacer.finishFlush(2, 0);
    assertThat(pacer.isSendDue(0, MILLISECOND)).isFalse();
  }

  @Test
  void framesDoNotWaitForASlowDisk() {
    pacer.startFlush(0);
    long deadlineNanos = pacer.getDeadlineNanos(false);

    assertThat(deadlineNanos).isBetween(MILLISECOND, 5 * MILLISECOND);
    assertThat(pacer.isSendDue(1, deadlineNanos)).isTrue();
    assertThat(pacer.isSendDue(2, 0)).isTrue();
  }

  @Test
  void flushIntervalGrowsWithTheFrameCountUpToATick() {
    assertThat(measureFlushInterval(0, 0)).isZero();
    assertThat(measureFlushInterval(2, 0)).isPositive().isLessThan(measureFlushInterval(6, 0));
    assertThat(measureFlushInterval(100, 0)).isLessThanOrEqualTo(10 * MILLISECOND);
  }

  @Test
  void onlyAHighRecordRateLengthensTheFlushInterval() {
    pacer.setNodeCount(3);

    assertThat(measureFlushInterval(2, 9_000)).isEqualTo(measureFlushInterval(2, 0));
    for (long rate : List.of(LOADED_RATE, 5_000_000L)) {
      assertThat(LongStream.range(0, 6).map(_ -> measureFlushInterval(2, rate)).max())
          .hasValue(5 * MILLISECOND);
    }
  }

  @Test
  void onlyASmallClusterShortensTheFlushInterval() {
    long defaultNanos = measureFlushInterval(2, 0);
    pacer.setNodeCount(8);
    assertThat(measureFlushInterval(2, 0)).isEqualTo(defaultNanos);
    pacer.setNodeCount(3);
    assertThat(measureFlushInterval(2, 0)).isPositive().isLessThan(MILLISECOND);
  }

  @Test
  void loadedNodeFlushesOneDecisionAtOnceAndBatchesTheNext() {
    pacer.setNodeCount(3);
    measureFlushInterval(2, LOADED_RATE);

    pacer.requestUrgentFlush();
    assertThat(pacer.canStartFlush(1)).isTrue();
    pacer.startFlush(1);
    pacer.finishFlush(2, LOADED_RATE);

    pacer.requestUrgentFlush();
    assertThat(pacer.getDeadlineNanos(true)).isBetween(MILLISECOND, 3 * MILLISECOND);
  }

  @Test
  void loadedNodeAppendsAtMultiplesOfClusterTimeAndRepliesSoonAfter() {
    pacer.setNodeCount(3);
    pacer.setClusterOffsetMillis(1_200_000_000_005L);
    List<Long> flushMillis = new ArrayList<>();
    List<Long> appendMillis = new ArrayList<>();

    for (int i = 0; i < 9; i++) {
      long startNanos = pacer.getDeadlineNanos(true);
      (pacer.startFlush(startNanos) ? appendMillis : flushMillis).add(startNanos / MILLISECOND);
      pacer.finishFlush(2, LOADED_RATE);
    }

    assertThat(appendMillis).containsExactly(0L, 7L, 19L, 31L);
    assertThat(flushMillis).containsExactly(3L, 10L, 15L, 22L, 27L);
    assertThat(pacer.findAppendRound(17 * MILLISECOND))
        .isEqualTo(new AppendRound(2_000_000, 12_000_000));
  }

  @Test
  void lightlyLoadedNodeAppendsInEveryFlush() {
    for (int i = 0; i < 9; i++) {
      assertThat(pacer.startFlush(pacer.getDeadlineNanos(true))).isTrue();
      pacer.finishFlush(2, 9_000);
    }

    assertThat(pacer.findAppendRound(0)).isNull();
  }

  @Test
  void roundsKeepTheIntervalOfManyFrames() {
    for (int frameCount = 1; frameCount < 10; frameCount++) {
      for (int i = 0; i < 9; i++) {
        assertThat(measureFlushInterval(frameCount, LOADED_RATE))
            .isBetween(pacer.computeFrameIntervalNanos(frameCount), 10 * MILLISECOND);
      }
    }
  }

  private long measureFlushInterval(int frameCount, long recordsPerSecond) {
    long startNanos = pacer.getDeadlineNanos(true);
    pacer.startFlush(startNanos);
    pacer.finishFlush(frameCount, recordsPerSecond);
    return pacer.getDeadlineNanos(true) - startNanos;
  }
}
