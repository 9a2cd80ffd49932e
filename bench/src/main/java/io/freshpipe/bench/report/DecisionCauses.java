package io.freshpipe.bench.report;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.DecisionTrace;
import io.freshpipe.client.MissedPosition;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Times the steps of decisions, and gives each one that is not fresh exactly one cause. */
public final class DecisionCauses {
  /** A request that is sent this long after it was due shows a stall of the generator. */
  public static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  static final String STEP_PREFIX = "step_";
  static final List<String> STEPS =
      List.of("queue", "preparation", "first_ack", "last_ack", "read", "order");

  static final String FALLBACK_SENT = "fallback_sent";

  /** By this time after a decision, the stalls that overlap it have been recorded. */
  private static final long STALL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Failure(long dueNanos, long receivedNanos, String cause) {}

  private final Schedule schedule;
  private final long deadlineNanos;
  private final List<Histogram> stepLatencies =
      STEPS.stream().map(_ -> Measurements.createHistogram()).toList();
  private final Histogram fallbackSendTimes = Measurements.createHistogram();
  // By millisecond since the start of the warm-up.
  private final BitSet stalledMillis = new BitSet();
  private final Deque<Failure> uncountedFailures = new ArrayDeque<>();
  private final Map<String, Long> counts = new TreeMap<>();

  DecisionCauses(Schedule schedule, long deadlineNanos) {
    this.schedule = schedule;
    this.deadlineNanos = deadlineNanos;
  }

  /** Records that a thread of the generator did not run from {@code startNanos}. */
  public void recordStall(long startNanos, long endNanos) {
    stalledMillis.set(computeMillis(startNanos), computeMillis(endNanos));
  }

  public void recordDecision(long dueNanos, long receivedNanos, DecisionContext decision) {
    if (!schedule.isMeasured(dueNanos)) {
      return;
    }
    DecisionTrace trace = decision.trace();
    long[] stepNanos = {
      trace.queueNanos(),
      trace.preparationNanos(),
      trace.firstAcknowledgmentNanos(),
      trace.lastAcknowledgmentNanos(),
      trace.readNanos(),
      trace.orderNanos()
    };
    int longestStep = 0;
    for (int step = 0; step < stepNanos.length; step++) {
      stepLatencies.get(step).recordValue(stepNanos[step] / 1000);
      longestStep = stepNanos[step] > stepNanos[longestStep] ? step : longestStep;
    }
    boolean isLate = receivedNanos - dueNanos > deadlineNanos;
    boolean isTimely = !isLate && decision.getStatus() == ReadStatus.FRESH;
    recordMissedPositions(trace.missedPositions(), isTimely);
    if (!isTimely) {
      String cause;
      if (trace.shedding() != null) {
        cause = "shed_by_" + trace.shedding().name().toLowerCase(Locale.ROOT);
      } else if (stepNanos[longestStep] == 0) {
        cause = "untraced";
      } else {
        cause = (isLate ? "late_" : "failed_") + STEPS.get(longestStep);
      }
      uncountedFailures.add(new Failure(dueNanos, receivedNanos, cause));
    } else if (decision.write() != null) {
      recordTimelyWrite(decision.results(), decision.write().isAcknowledged());
      if (trace.shedding() != null) {
        counts.merge("timely_shed_count", 1L, Long::sum);
      }
    }
    countFailures(receivedNanos - STALL_REPORT_NANOS);
  }

  /** Counts a decision once: by its first read without a fresh result, or else its first. */
  private void recordMissedPositions(List<MissedPosition> missedPositions, boolean isTimely) {
    MissedPosition worst = null;
    for (MissedPosition missed : missedPositions) {
      if (missed.fallbackSentNanos() >= 0) {
        fallbackSendTimes.recordValue(missed.fallbackSentNanos() / 1000);
      }
      if (worst == null
          || (worst.fallback() == MissedPosition.Fallback.FRESH
              && missed.fallback() != MissedPosition.Fallback.FRESH)) {
        worst = missed;
      }
    }
    if (worst != null) {
      String name =
          "%s_position_%s_fallback_%s_count"
              .formatted(isTimely ? "timely" : "late", worst.cause(), worst.fallback());
      counts.merge(name.toLowerCase(Locale.ROOT), 1L, Long::sum);
    }
  }

  private void recordTimelyWrite(List<ReadResult> results, boolean isAcknowledged) {
    if (!isAcknowledged) {
      counts.merge("timely_unacknowledged_count", 1L, Long::sum);
    }
    if (results.stream()
        .anyMatch(each -> each.status() == ReadStatus.FRESH && !each.beforeWrite())) {
      counts.merge("timely_fallback_count", 1L, Long::sum);
    }
  }

  private void countFailures(long maxReceivedNanos) {
    while (!uncountedFailures.isEmpty()
        && uncountedFailures.element().receivedNanos <= maxReceivedNanos) {
      Failure failure = uncountedFailures.remove();
      int startMillis = computeMillis(failure.dueNanos);
      int endMillis =
          computeMillis(Math.min(failure.receivedNanos, failure.dueNanos + deadlineNanos));
      int stallMillis = stalledMillis.get(startMillis, endMillis).cardinality();
      boolean isStalled = TimeUnit.MILLISECONDS.toNanos(stallMillis) > deadlineNanos / 3;
      counts.merge(
          "cause_" + (isStalled ? "generator_stall" : failure.cause) + "_count", 1L, Long::sum);
    }
  }

  private int computeMillis(long nanos) {
    return (int) TimeUnit.NANOSECONDS.toMillis(nanos - schedule.warmUpStartNanos());
  }

  void exportTo(RunResult result) {
    countFailures(Long.MAX_VALUE);
    result.counts().putAll(counts);
    if (fallbackSendTimes.getTotalCount() > 0) {
      result.histograms().put(FALLBACK_SENT, fallbackSendTimes);
    }
    for (int step = 0; step < STEPS.size(); step++) {
      if (stepLatencies.get(step).getMaxValue() > 0) {
        result.histograms().put(STEP_PREFIX + STEPS.get(step), stepLatencies.get(step));
      }
    }
  }
}
