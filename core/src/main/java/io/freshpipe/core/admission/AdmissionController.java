package io.freshpipe.core.admission;

import io.freshpipe.core.freshness.FreshnessBudget;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sets the allowance of background work from the slack in the freshness budget. The law and its
 * measurements are in journal/admission-control-law.md.
 *
 * <p>Slack is the budget, minus the worst index watermark age on this node, minus the event loop's
 * delay, minus a reserve for an election. With no slack, or no watermark, the allowance is zero.
 * Otherwise the watermark age and the index backlog are held within margins of their baselines by
 * both limits, and the wait for WAL syncs and duplicate lookups by the byte limit. {@link
 * CpuController} lowers the worker limit further, for the event loop's delays.
 */
public final class AdmissionController {
  private static final long ELECTION_RESERVE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double MIN_WORKERS = 0.05;
  private static final double MIN_BYTES_PER_SECOND = 4e6;
  private static final double MAX_BYTES_PER_SECOND = 4e9;

  /** While a delay is this many margins high, the allowance is at its minimum. */
  static final double CUTOFF_PRESSURE = 3;

  /** The cutoff already answers a higher one, so a short pause lowers the limits only a little. */
  private static final double MAX_AGE_PRESSURE = 2;

  /** The weight of each pressure while there is no live request to protect. */
  private static final double NO_TRAFFIC_WEIGHT = 0.1;

  private static final long TRAFFIC_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  static final double MAX_STEP_SECONDS = 0.05;

  private final AdmissionPolicy policy;
  private final BackgroundScheduler scheduler;
  private final int workerCount;
  private final DelaySignal watermarkAge = new DelaySignal(25e6, 125e6, 0.05, 3);
  // It is normally near 0, so its baseline can decay quickly after a stall.
  private final DelaySignal backlog = new DelaySignal(15e6, 100e6, 0.05, 0.3);
  private final DelaySignal diskDelay = new DelaySignal(15e6, 75e6, 0.1, 3);
  private final CpuController cpuController;
  private final RateLimit workerLimit;
  private final RateLimit byteLimit =
      new RateLimit(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND, 2 * MIN_BYTES_PER_SECOND);
  private Allowance allowance = Allowance.NONE;
  private long slackNanos;
  private long updatedNanos;
  private long trafficExpiryNanos;

  /**
   * The live path's delays since the previous sample.
   *
   * @param worstAgeNanos the worst index watermark age, or {@link Long#MAX_VALUE} if one is missing
   * @param backlogNanos the longest time since an index was level with its log. Unlike the age, it
   *     has none of the network's jitter
   * @param loopDelayNanos how late the event loop ran its timer, which is what a request queues for
   * @param syncNanos the longest wait for a WAL sync
   */
  public record Sample(
      long worstAgeNanos, long backlogNanos, long loopDelayNanos, long syncNanos) {}

  public AdmissionController(
      AdmissionPolicy policy, BackgroundScheduler scheduler, int workerCount) {
    this.policy = policy;
    this.scheduler = scheduler;
    this.workerCount = workerCount;
    cpuController = new CpuController(scheduler.getClock(), workerCount);
    workerLimit = new RateLimit(MIN_WORKERS, workerCount, 2 * MIN_WORKERS);
  }

  /** Records that a read or a live write has arrived. */
  public void recordLiveRequest() {
    trafficExpiryNanos = updatedNanos + TRAFFIC_TIMEOUT_NANOS;
  }

  /** Takes one sample of the live path. Called at each tick. */
  public void updateAllowance(Sample sample, long nowNanos) {
    double elapsedSeconds = Math.max(1, nowNanos - updatedNanos) / 1e9;
    updatedNanos = nowNanos;
    double weight = nowNanos < trafficExpiryNanos ? 1 : NO_TRAFFIC_WEIGHT;
    double usedSeconds = scheduler.getMeteredNanos() / 1e9;
    double cpuLimit =
        cpuController.updateLimit(sample.loopDelayNanos(), usedSeconds, weight, elapsedSeconds);
    workerLimit.recordUsage(usedSeconds, elapsedSeconds);
    byteLimit.recordUsage((double) scheduler.getMeteredBytes(), elapsedSeconds);
    slackNanos =
        FreshnessBudget.NANOS
            - ELECTION_RESERVE_NANOS
            - Math.min(sample.worstAgeNanos(), FreshnessBudget.NANOS)
            - sample.loopDelayNanos();
    long diskNanos = Math.max(sample.syncNanos(), scheduler.computeLiveTaskAgeNanos(nowNanos));
    if (policy != AdmissionPolicy.SLACK) {
      allowance = new Allowance(workerCount, Allowance.UNLIMITED.bytesPerSecond());
    } else if (slackNanos <= 0) {
      resetLimits();
      allowance = Allowance.NONE;
    } else {
      updateLimits(sample, diskNanos, weight, Math.min(MAX_STEP_SECONDS, elapsedSeconds));
      allowance =
          isCutoffDue(sample, weight)
              ? new Allowance(MIN_WORKERS, MIN_BYTES_PER_SECOND)
              : new Allowance(Math.min(cpuLimit, workerLimit.getRate()), byteLimit.getRate());
    }
    scheduler.setAllowance(allowance);
  }

  public long getSlackNanos() {
    return slackNanos;
  }

  public double getAllowedWorkers() {
    return allowance.workers();
  }

  /** Returns why replay runs below the node's capacity, or null. */
  public @Nullable String getThrottleReason() {
    if (allowance.workers() == 0) {
      return "no slack in the freshness budget";
    }
    if (allowance.workers() < workerCount / 2.0) {
      return "live latency is above its baseline";
    }
    return policy == AdmissionPolicy.SLACK && diskDelay.getPressure() > 1
        ? "disk latency is above its baseline"
        : null;
  }

  private void updateLimits(Sample sample, long diskNanos, double weight, double elapsedSeconds) {
    double ageNanos = (double) sample.worstAgeNanos();
    double backlogNanos = (double) sample.backlogNanos();
    boolean isIdle = workerLimit.isIdle() && byteLimit.isIdle();
    watermarkAge.addSample(ageNanos, elapsedSeconds, isIdle);
    backlog.addSample(backlogNanos, elapsedSeconds, isIdle);
    diskDelay.addSample((double) diskNanos, elapsedSeconds, byteLimit.isIdle());
    double agePressure =
        Math.min(
            MAX_AGE_PRESSURE, weight * Math.max(watermarkAge.getPressure(), backlog.getPressure()));
    workerLimit.applyPressure(agePressure, elapsedSeconds);
    byteLimit.applyPressure(
        Math.max(agePressure, weight * diskDelay.getPressure()), elapsedSeconds);
  }

  private boolean isCutoffDue(Sample sample, double weight) {
    double pressure =
        Math.max(
            watermarkAge.computePressure((double) sample.worstAgeNanos()),
            backlog.computePressure((double) sample.backlogNanos()));
    return weight * pressure > CUTOFF_PRESSURE;
  }

  private void resetLimits() {
    workerLimit.resetToMinimum();
    byteLimit.resetToMinimum();
  }
}
