package io.freshpipe.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.NodeClock;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeAnswerBudgetTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long CHEAP_NANOS = 1000;
  private static final Map<String, Long> ROW_SIZES =
      Map.of("busy", 10_000L, "small", 1000L, "cheap", 1000L, "empty", 0L);

  private long nowNanos = 1000 * MILLISECOND;
  private long cpuNanos;
  private int cpuReadingCount;
  private final LargeAnswerBudget budget =
      new LargeAnswerBudget(
          new NodeClock() {
            @Override
            public long getMonotonicNanos() {
              return nowNanos;
            }

            @Override
            public long getThreadCpuNanos() {
              cpuReadingCount++;
              return cpuNanos;
            }

            @Override
            public long getWallMillis() {
              return 0;
            }
          });

  @Test
  void manyDifferentCostlyRowsDoNotHoldTheEventLoop() {
    nowNanos += 1000 * MILLISECOND;

    for (int index = 0; index < 1000; index++) {
      tryEvaluateRow(1, "busy-" + index, 5 * MILLISECOND, 0);
      tryEvaluateRow(1, "cheap-" + index, CHEAP_NANOS, 0);
    }

    assertThat(cpuNanos).isLessThan(150 * MILLISECOND);
    assertThat(tryEvaluateRow(2, "cheap", CHEAP_NANOS, 0)).as("another view").isTrue();
    nowNanos += 100 * MILLISECOND;
    assertThat(tryEvaluateRow(1, "cheap", CHEAP_NANOS, 0)).as("after a refill").isTrue();
  }

  @Test
  void manyDifferentCostlyRowsDeferNoCheapRowOfTheirView() {
    for (int index = 0; index < 1000; index++) {
      tryEvaluateRow(1, "busy-" + index, 5 * MILLISECOND, 0);
    }

    assertThat(tryEvaluateRow(1, "cheap", CHEAP_NANOS, 0)).isTrue();
  }

  @Test
  void smallCostlyRowsDoNotHoldTheEventLoopBesideLargeOnes() {
    for (int index = 0; index < 1000; index++) {
      tryEvaluateRow(1, (index < 100 ? "busy-" : "small-") + index, 5 * MILLISECOND, 0);
    }

    assertThat(cpuNanos).isLessThan(150 * MILLISECOND);
  }

  @Test
  void slowEmptyRowDoesNotWaitForLargeRows() {
    for (int index = 0; index < 1000; index++) {
      nowNanos += 5 * MILLISECOND;
      tryEvaluateRow(1, "busy-" + index, 5 * MILLISECOND, 0);
      assertThat(tryEvaluateRow(1, "empty", MILLISECOND / 2, 0)).isTrue();
    }
  }

  @Test
  void descheduledThreadDefersNoRow() {
    for (int index = 0; index < 1000; index++) {
      assertThat(tryEvaluateRow(1, "cheap-" + index, CHEAP_NANOS, 5 * MILLISECOND)).isTrue();
    }
  }

  @Test
  void descheduledThreadRarelyReadsItsCpuClock() {
    for (int index = 0; index < 10_000; index++) {
      tryEvaluateRow(1, "cheap-" + index, CHEAP_NANOS, index % 20 == 0 ? 5 * MILLISECOND : 0);
    }

    assertThat(cpuReadingCount).isLessThan(2000);
  }

  @Test
  void costlyRowsAreFoundAfterManyDescheduledOnes() {
    for (int index = 0; index < 1000; index++) {
      tryEvaluateRow(1, "cheap-" + index, CHEAP_NANOS, 5 * MILLISECOND);
    }
    for (int index = 0; index < 1000; index++) {
      tryEvaluateRow(1, "busy-" + index, 5 * MILLISECOND, 0);
    }

    assertThat(cpuNanos).isLessThan(250 * MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({"true, 0.25, 0.45", "false, 0.8, 1"})
  void costlyRowTakesAllIdleTimeOnlyIfNoOtherIsRead(
      boolean hasOtherReads, double minShare, double maxShare) {
    long startNanos = nowNanos;
    Runnable idleListener = () -> evaluateRow(createEvaluation(1, "busy"), 20 * MILLISECOND, 0);
    while (nowNanos < startNanos + 20_000 * MILLISECOND) {
      if (hasOtherReads) {
        tryEvaluateRow(1, "cheap", CHEAP_NANOS, 0);
      }
      tryEvaluateRow(1, "busy", 20 * MILLISECOND, 0);
      budget.addIdleListener(idleListener);
      budget.runIdleSlice();
      nowNanos += MILLISECOND;
    }

    assertThat((double) cpuNanos / (nowNanos - startNanos)).isBetween(minShare, maxShare);
  }

  @Test
  void knownCostlyRowDefersNoOtherRowOfItsView() {
    while (tryEvaluateRow(1, "busy", MILLISECOND, 0)) {
      assertThat(cpuNanos).isLessThan(1000 * MILLISECOND);
    }
    nowNanos += 100 * MILLISECOND;

    for (int index = 0; index < 1000; index++) {
      tryEvaluateRow(1, "busy", MILLISECOND, 0);
      assertThat(tryEvaluateRow(1, "cheap-" + index, CHEAP_NANOS, 0)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void knownCostlyRowBlocksTheLoopBriefly(int descheduledMillis) {
    while (tryEvaluateRow(1, "busy", MILLISECOND, 0)) {
      assertThat(cpuNanos).isLessThan(1000 * MILLISECOND);
    }
    nowNanos += 1000 * MILLISECOND;
    long startNanos = nowNanos;

    while (tryEvaluateRow(1, "busy", MILLISECOND, descheduledMillis * MILLISECOND)) {
      assertThat(nowNanos - startNanos).isLessThan(10 * MILLISECOND);
    }

    assertThat(nowNanos).isGreaterThan(startNanos);
  }

  /** Returns false if a read of the row must wait. */
  private boolean tryEvaluateRow(int viewId, String key, long costNanos, long descheduledNanos) {
    LargeAnswerBudget.Evaluation evaluation = createEvaluation(viewId, key);
    if (evaluation.mustWait(nowNanos)) {
      return false;
    }
    evaluateRow(evaluation, costNanos, descheduledNanos);
    return true;
  }

  private LargeAnswerBudget.Evaluation createEvaluation(int viewId, String key) {
    return budget.createEvaluation(
        viewId,
        key.getBytes(StandardCharsets.UTF_8),
        () -> ROW_SIZES.get(key.replaceAll("-.*", "")));
  }

  private void evaluateRow(
      LargeAnswerBudget.Evaluation evaluation, long costNanos, long descheduledNanos) {
    evaluation.startTimer();
    cpuNanos += costNanos;
    nowNanos += costNanos + descheduledNanos;
    evaluation.chargeCost(0);
  }
}
