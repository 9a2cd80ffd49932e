package io.freshpipe.core.base.admission;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sets the allowance of background work from the slack of the live path. The law and its
 * measurements are in journal/operating-targets.md.
 *
 * <p>Each delay of the live path has an operating target, and the limits on CPU time and on bytes
 * grow or shrink with the least slack against those. The delays include whatever the network, a
 * peer, steal time or a CPU quota adds. {@link CpuHeadroom} acts before they show.
 *
 * <p>The allowance is zero without slack in the freshness budget: the budget, minus the worst index
 * watermark age on this node, minus the event loop's delay, minus a reserve for an election.
 */
public final class AdmissionController {
  private static final long ELECTION_RESERVE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double MIN_WORKERS = 0.05;
  private static final double MIN_BYTES_PER_SECOND = 4e6;
  private static final double MAX_BYTES_PER_SECOND = 4e9;

  /** An index backlog above this is a stall. It has no baseline, which a stall would raise. */
  private static final long STALL_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A watermark age this far above its target is a stall. */
  private static final long STALL_EXCESS_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** Delays are divided by this while there is no live request to protect. */
  private static final int NO_TRAFFIC_DIVISOR = 10;

  private static final long TRAFFIC_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One long pause of the event loop, such as a compilation's, counts for no longer. */
  static final double MAX_STEP_SECONDS = 0.02;

  private final AdmissionPolicy policy;
  private final BackgroundScheduler scheduler;
  private final int workerCount;
  private final DelaySignal watermarkAge = new DelaySignal(Duration.ofMillis(35));
  private final DelaySignal backlog = new DelaySignal(Duration.ofMillis(15));
  private final DelaySignal readDelay = new DelaySignal(Duration.ofMillis(3));
  private final DelaySignal diskDelay = new DelaySignal(Duration.ofMillis(20));
  private final DiskSaturationLimit saturationLimit = new DiskSaturationLimit();
  private final CpuHeadroom headroom;
  private final RateLimit workerLimit;
  private final RateLimit byteLimit = new RateLimit(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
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
   * @param loopDelayNanos how late the event loop ran its timer, which is what a request queues
   *     for. On a busy loop, only the part that other threads may have caused counts
   * @param syncNanos the longest wait for a WAL sync
   */
  public record Sample(
      long worstAgeNanos, long backlogNanos, long loopDelayNanos, long syncNanos) {}

  public AdmissionController(
      AdmissionPolicy policy, BackgroundScheduler scheduler, int workerCount) {
    this.policy = policy;
    this.scheduler = scheduler;
    this.workerCount = workerCount;
    headroom = new CpuHeadroom(workerCount);
    workerLimit = new RateLimit(MIN_WORKERS, workerCount);
  }

  /** Records that a read or a live write has arrived. */
  public void recordLiveRequest() {
    trafficExpiryNanos = updatedNanos + TRAFFIC_TIMEOUT_NANOS;
  }

  /** Takes one sample of a live path that is not paced. */
  public void updateAllowance(Sample sample, long nowNanos) {
    updateAllowance(sample, 0, nowNanos);
  }

  /**
   * Takes one sample of the live path. Called at each tick.
   *
   * @param pacingAgeNanos the age that pacing gives a watermark. It takes slack, but does not count
   *     against the operating target
   */
  public void updateAllowance(Sample sample, long pacingAgeNanos, long nowNanos) {
    double elapsedSeconds = Math.max(1, nowNanos - updatedNanos) / 1e9;
    updatedNanos = nowNanos;
    boolean hasTraffic = nowNanos < trafficExpiryNanos;
    double meteredCpus = workerLimit.recordUsage(scheduler.getMeteredNanos() / 1e9, elapsedSeconds);
    double spareCpus =
        headroom.updateSpareCpus(scheduler.getClock().getCpuLoad(), meteredCpus, elapsedSeconds);
    byteLimit.recordUsage((double) scheduler.getMeteredBytes(), elapsedSeconds);
    slackNanos =
        FreshnessBudget.NANOS
            - ELECTION_RESERVE_NANOS
            - Math.min(sample.worstAgeNanos(), FreshnessBudget.NANOS)
            - sample.loopDelayNanos();
    long diskNanos = Math.max(sample.syncNanos(), scheduler.computeLiveTaskAgeNanos(nowNanos));
    int divisor = hasTraffic ? 1 : NO_TRAFFIC_DIVISOR;
    double stepSeconds = Math.min(elapsedSeconds, MAX_STEP_SECONDS);
    if (policy != AdmissionPolicy.SLACK) {
      allowance = new Allowance(workerCount, Allowance.UNLIMITED.bytesPerSecond());
    } else if (slackNanos <= 0) {
      if (allowance.workers() > 0) {
        saturationLimit.onSlackExhausted();
      }
      workerLimit.resetToMinimum();
      byteLimit.resetToMinimum();
      allowance = Allowance.NONE;
    } else {
      long ageNanos = Math.max(0, sample.worstAgeNanos() - pacingAgeNanos) / divisor;
      updateLimits(sample, ageNanos, diskNanos, divisor, stepSeconds);
      double maxWorkers =
          hasTraffic ? Math.max(spareCpus, WorkQueue.GUARANTEED_WORKERS) : workerCount;
      allowance =
          isStalled(sample, ageNanos, divisor)
              ? new Allowance(MIN_WORKERS, MIN_BYTES_PER_SECOND)
              : new Allowance(Math.min(maxWorkers, workerLimit.getRate()), byteLimit.getRate());
    }
    if (policy == AdmissionPolicy.SLACK) {
      applySaturationLimit(diskNanos / divisor, stepSeconds);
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
    return policy == AdmissionPolicy.SLACK
            && (byteLimit.isBinding() || allowance.bytesPerSecond() < MIN_BYTES_PER_SECOND)
        ? "disk latency is above its baseline"
        : null;
  }

  private void applySaturationLimit(long diskNanos, double seconds) {
    double fraction = saturationLimit.updateFraction(diskNanos, seconds);
    scheduler.setMinimumByteFraction(fraction);
    if (fraction < 1) {
      byteLimit.resetToMinimum();
      allowance =
          new Allowance(
              allowance.workers(),
              Math.min(allowance.bytesPerSecond(), fraction * MIN_BYTES_PER_SECOND));
    }
  }

  private boolean isStalled(Sample sample, long ageNanos, int divisor) {
    return sample.backlogNanos() / divisor > STALL_BACKLOG_NANOS
        || ageNanos > watermarkAge.computeTargetNanos() + STALL_EXCESS_AGE_NANOS;
  }

  private void updateLimits(
      Sample sample, long ageNanos, long diskNanos, int divisor, double seconds) {
    boolean isIdle = workerLimit.isIdle() && byteLimit.isIdle();
    double agePressure =
        Math.max(
            watermarkAge.addSample(ageNanos, seconds, isIdle),
            backlog.addSample(sample.backlogNanos() / divisor, seconds, isIdle));
    double readPressure =
        readDelay.addSample(sample.loopDelayNanos() / divisor, seconds, workerLimit.isIdle());
    double diskPressure = diskDelay.addSample(diskNanos / divisor, seconds, byteLimit.isIdle());
    workerLimit.applyPressure(Math.max(agePressure, readPressure), seconds);
    byteLimit.applyPressure(Math.max(agePressure, diskPressure), seconds);
  }
}
