package io.freshpipe.core.admission;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sets the allowance of background work from the slack in the freshness budget.
 *
 * <p>Slack is the budget, minus the worst index watermark age on this node, minus the queueing
 * delay before the log, minus a reserve for an election. With no slack, or no signal, the allowance
 * is zero. Otherwise it grows while the live delay stays within a margin of its baseline, and
 * halves when it does not.
 */
public final class AdmissionController {
  public static final long BUDGET_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long ELECTION_RESERVE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final double FULL_GROWTH_SECONDS = 1;
  private static final double MIN_WORKERS = 0.05;
  private static final double BASELINE_RISE_SECONDS = 30;
  private static final double BASELINE_FALL_SECONDS = 1;

  private final AdmissionPolicy policy;
  private final BackgroundScheduler scheduler;
  private final int workerCount;
  private double allowedWorkers;
  private double baselineNanos = -1;
  private long slackNanos;
  private long updatedNanos;

  public AdmissionController(
      AdmissionPolicy policy, BackgroundScheduler scheduler, int workerCount) {
    this.policy = policy;
    this.scheduler = scheduler;
    this.workerCount = workerCount;
  }

  /**
   * Takes one sample of the live path.
   *
   * @param worstAgeNanos the worst index watermark age, or {@link Long#MAX_VALUE} if one is missing
   * @param queueingNanos how late the event loop has run since the previous sample
   */
  public void updateAllowance(long worstAgeNanos, long queueingNanos, long nowNanos) {
    double elapsedSeconds = Math.min(0.1, (nowNanos - updatedNanos) / 1e9);
    updatedNanos = nowNanos;
    long delayNanos = Math.min(worstAgeNanos, BUDGET_NANOS) + queueingNanos;
    slackNanos = BUDGET_NANOS - ELECTION_RESERVE_NANOS - delayNanos;
    if (policy != AdmissionPolicy.SLACK) {
      allowedWorkers = workerCount;
    } else if (slackNanos <= 0) {
      allowedWorkers = 0;
    } else {
      if (baselineNanos < 0) {
        baselineNanos = (double) delayNanos;
      }
      baselineNanos +=
          (delayNanos - baselineNanos)
              * elapsedSeconds
              / (delayNanos > baselineNanos ? BASELINE_RISE_SECONDS : BASELINE_FALL_SECONDS);
      allowedWorkers =
          delayNanos > baselineNanos + MARGIN_NANOS
              ? allowedWorkers / 2
              : allowedWorkers + workerCount * elapsedSeconds / FULL_GROWTH_SECONDS;
      allowedWorkers = Math.clamp(allowedWorkers, MIN_WORKERS, workerCount);
    }
    scheduler.setAllowance(allowedWorkers);
  }

  public long getSlackNanos() {
    return slackNanos;
  }

  public double getAllowedWorkers() {
    return allowedWorkers;
  }

  /** Returns why replay runs below the node's capacity, or null. */
  public @Nullable String getHoldReason() {
    if (allowedWorkers == 0) {
      return "no slack in the freshness budget";
    }
    return allowedWorkers < workerCount / 2.0 ? "live latency is above its baseline" : null;
  }
}
