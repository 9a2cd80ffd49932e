package io.freshpipe.core.node;

import io.freshpipe.core.base.admission.PermitBucket;
import io.freshpipe.core.base.runtime.NodeClock;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the share of the event loop that large answers and costly rows take, since an evaluation
 * cannot be interrupted. A row is costly if its evaluation takes much CPU time, as a {@code top_k}
 * of many values does. Beyond their share, costly rows get the time in which the loop has no other
 * work due, in slices.
 */
final class LargeAnswerBudget {
  /** An answer up to this size never waits for the budget. */
  static final int SMALL_ANSWER_BYTES = 64 << 10;

  /** A smaller row costs about as much as an empty one, and cold CPU caches can make that slow. */
  private static final int SMALL_ROW_BYTES = 512;

  private static final double LOOP_SHARE = 0.25;

  /**
   * The further share in idle time while other rows are read. With all of that time, the loop would
   * count as saturated, and shed their decisions.
   */
  private static final double CONTENDED_IDLE_SHARE = 0.125;

  /** The cost of framing, encrypting and sending, which happen after the measurement. */
  private static final long SEND_NANOS_PER_BYTE = 2;

  private static final long COSTLY_EVALUATION_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** A longer evaluation has met a stall, which is not the row's cost. */
  private static final int MAX_WALL_PER_CPU_TIME = 4;

  /** How long a row counts as costly after such an evaluation. */
  private static final long COSTLY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int MAX_SLOW_ROW_COUNT = 4096;

  private static final long IDLE_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Other rows count as being read for this long after a cheap evaluation. */
  private static final long CONTENDED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How many evaluations after a slow one are measured in CPU time, whatever their rows. */
  private static final int MEASURED_EVALUATION_COUNT = 16;

  /** Most slow evaluations were descheduled, so at most this many pass between two such series. */
  private static final int MAX_IGNORED_SLOW_COUNT = 15;

  private final NodeClock clock;
  private final SequencedSet<Runnable> idleListeners = new LinkedHashSet<>();
  private long remainingIdleNanos;

  // Until then, other rows count as being read; and until then, costly ones get no idle time.
  private long contendedEndNanos = Long.MIN_VALUE;
  private long idlePauseEndNanos = Long.MIN_VALUE;

  // The rows whose evaluations are measured in CPU time, and the instant until which each is
  // costly.
  private final SequencedMap<RowId, Long> slowRows = new LinkedHashMap<>();

  private final Map<Integer, CostlyRows> costlyRowsByViewId = new HashMap<>();
  private int remainingMeasuredCount;

  // The slow evaluations since the last measured series, and how many the next one waits for.
  private int slowCount;
  private int ignoredSlowCount;

  private final PermitBucket bucket = new PermitBucket(TimeUnit.MILLISECONDS.toNanos(250));

  // Small rows are charged here too, and wait only once they have used up the share by themselves.
  private final PermitBucket smallRowBucket = new PermitBucket(TimeUnit.MILLISECONDS.toNanos(250));

  // Repeated evaluations of costly rows are charged here too. They would otherwise spend the other
  // bucket's burst in one step, of over 60 ms.
  private final PermitBucket repeatBucket = new PermitBucket(TimeUnit.MILLISECONDS.toNanos(10));

  private record RowId(int viewId, ByteBuffer rowKey) {}

  /**
   * New costly rows of a view have used up the budget, so its other rows from {@code minRowBytes}
   * on count as costly until {@code endNanos}.
   */
  private record CostlyRows(long endNanos, long minRowBytes) {}

  /** Measures one evaluation of a row. */
  final class Evaluation {
    private final RowId row;
    private final @Nullable Long costlyEndNanos;
    private final boolean isMeasured;
    private final LongSupplier rowSize;
    private long rowBytes;
    private long startNanos;
    private long startCpuNanos;

    private Evaluation(RowId row, LongSupplier rowSize) {
      this.row = row;
      this.rowSize = rowSize;
      costlyEndNanos = slowRows.isEmpty() ? null : slowRows.get(row);
      isMeasured = costlyEndNanos != null || remainingMeasuredCount > 0;
    }

    private boolean isRowCostly(long nowNanos) {
      CostlyRows costlyRows = costlyRowsByViewId.get(row.viewId());
      boolean isViewCostly = costlyRows != null && nowNanos < costlyRows.endNanos();
      if (!isKnownCostly(nowNanos) && !isViewCostly) {
        return false;
      }
      long byteCount = rowSize.getAsLong();
      long minBytes = costlyRows == null || isKnownCostly(nowNanos) ? 0 : costlyRows.minRowBytes();
      return byteCount >= minBytes
          && (byteCount >= SMALL_ROW_BYTES || smallRowBucket.computeWaitNanos(nowNanos) > 0);
    }

    /** Returns whether the row must wait for a permit or for idle time. */
    boolean mustWait(long nowNanos) {
      return !allowsCostlyRows(nowNanos) && isRowCostly(nowNanos);
    }

    private boolean isKnownCostly(long nowNanos) {
      return costlyEndNanos != null && nowNanos < costlyEndNanos;
    }

    void startTimer() {
      // The evaluation may change the form in which the row is stored.
      rowBytes = isMeasured ? rowSize.getAsLong() : 0;
      startNanos = clock.getMonotonicNanos();
      // This clock is too slow for every read.
      startCpuNanos = isMeasured ? clock.getThreadCpuNanos() : 0;
    }

    /** {@code largeAnswerBytes} is 0 unless a large answer was written. */
    void chargeCost(int largeAnswerBytes) {
      long nowNanos = clock.getMonotonicNanos();
      long cpuNanos = isMeasured ? clock.getThreadCpuNanos() - startCpuNanos : 0;
      remainingMeasuredCount = Math.max(0, remainingMeasuredCount - 1);
      if (costlyEndNanos == null && nowNanos - startNanos <= COSTLY_EVALUATION_NANOS) {
        contendedEndNanos = nowNanos + CONTENDED_NANOS;
      }
      if (largeAnswerBytes > 0) {
        bucket.charge((double) (nowNanos - startNanos + SEND_NANOS_PER_BYTE * largeAnswerBytes));
      } else if (cpuNanos > COSTLY_EVALUATION_NANOS) {
        // Caching a row is often this slow, but rarely uses up the budget.
        ignoredSlowCount = hasPermit(nowNanos) ? ignoredSlowCount : 0;
        // A loop that shares its CPU is blocked for longer than it computes.
        long blockedNanos =
            Math.clamp(nowNanos - startNanos, cpuNanos, MAX_WALL_PER_CPU_TIME * cpuNanos);
        if (remainingIdleNanos > 0) {
          remainingIdleNanos -= Math.max(cpuNanos, nowNanos - startNanos);
          if (startNanos < contendedEndNanos) {
            idlePauseEndNanos =
                Math.max(idlePauseEndNanos, startNanos)
                    + (long) (blockedNanos / CONTENDED_IDLE_SHARE);
          }
        } else {
          bucket.charge((double) cpuNanos);
          if (isKnownCostly(nowNanos)) {
            repeatBucket.chargeAt((double) blockedNanos, nowNanos);
          }
          if (rowBytes < SMALL_ROW_BYTES) {
            smallRowBucket.chargeAt((double) cpuNanos, nowNanos);
          }
        }
        if (!isKnownCostly(nowNanos) && !hasPermit(nowNanos)) {
          costlyRowsByViewId.values().removeIf(rows -> rows.endNanos() <= nowNanos);
          costlyRowsByViewId.merge(
              row.viewId(),
              new CostlyRows(nowNanos + bucket.computeWaitNanos(nowNanos), rowBytes / 2),
              (earlier, later) ->
                  new CostlyRows(
                      later.endNanos(), Math.min(earlier.minRowBytes(), later.minRowBytes())));
        }
        recordSlowRow(nowNanos + COSTLY_PERIOD_NANOS);
      } else if (!isMeasured && nowNanos - startNanos > COSTLY_EVALUATION_NANOS) {
        recordSlowRow(Long.MIN_VALUE);
      } else if (costlyEndNanos != null && !isKnownCostly(nowNanos)) {
        slowRows.remove(row);
      }
    }

    /** One slow evaluation makes no row costly, since the thread may have been descheduled. */
    private void recordSlowRow(long endNanos) {
      if (costlyEndNanos != null) {
        slowRows.putLast(row, endNanos);
        return;
      }
      if (slowCount++ >= ignoredSlowCount) {
        slowCount = 0;
        ignoredSlowCount = Math.min(MAX_IGNORED_SLOW_COUNT, 2 * ignoredSlowCount + 1);
        remainingMeasuredCount = MEASURED_EVALUATION_COUNT;
      }
      slowRows.putLast(row, Long.MIN_VALUE);
      if (slowRows.size() > MAX_SLOW_ROW_COUNT) {
        slowRows.pollFirstEntry();
      }
    }
  }

  LargeAnswerBudget(NodeClock clock) {
    this.clock = clock;
    long nowNanos = clock.getMonotonicNanos();
    bucket.setRate(LOOP_SHARE * TimeUnit.SECONDS.toNanos(1), nowNanos);
    repeatBucket.setRate(LOOP_SHARE * TimeUnit.SECONDS.toNanos(1), nowNanos);
    smallRowBucket.setRate(LOOP_SHARE * TimeUnit.SECONDS.toNanos(1), nowNanos);
  }

  boolean hasPermit(long nowNanos) {
    return bucket.computeWaitNanos(nowNanos) == 0;
  }

  boolean allowsCostlyRows(long nowNanos) {
    return hasIdleTime() || (hasPermit(nowNanos) && repeatBucket.computeWaitNanos(nowNanos) == 0);
  }

  boolean hasIdleTime() {
    return remainingIdleNanos > 0;
  }

  /** Runs {@code listener} once, in a later idle slice. */
  void addIdleListener(Runnable listener) {
    idleListeners.add(listener);
  }

  /** Call it when the loop has no other work due. Returns whether a listener ran. */
  boolean runIdleSlice() {
    if (clock.getMonotonicNanos() < idlePauseEndNanos) {
      remainingIdleNanos = 0;
      return false;
    }
    remainingIdleNanos = IDLE_SLICE_NANOS;
    int listenerCount = idleListeners.size();
    for (int i = 0; i < listenerCount && hasIdleTime(); i++) {
      idleListeners.removeFirst().run();
    }
    return listenerCount > 0;
  }

  /** {@code rowSize} gives the row's stored bytes, and is called only beside costly rows. */
  Evaluation createEvaluation(int viewId, byte[] rowKey, LongSupplier rowSize) {
    return new Evaluation(new RowId(viewId, ByteBuffer.wrap(rowKey)), rowSize);
  }
}
