package io.freshpipe.core.base.admission;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The rate at which one event loop's leaders take backlog records (journal/backlog.md).
 *
 * <p>It follows the control law of {@link AdmissionController} with higher targets, so background
 * work stops before a backlog slows. The watermarks' age does not count: one stalled partition must
 * not keep the others from catching up. Nor may other causes of delay, so the limit always lets
 * live traffic as a whole exceed its usual rate.
 */
public final class BacklogLimit {
  private static final double MIN_RECORDS_PER_SECOND = 500;
  private static final double MAX_RECORDS_PER_SECOND = 5e6;

  /** An unused limit falls to this, so that the next backlog cannot start with a burst. */
  private static final double INITIAL_RECORDS_PER_SECOND = 5000;

  private static final double UNUSED_PRESSURE = 1.25;
  private static final double CATCH_UP_FACTOR = 1.25;

  // The usual rate outlasts a producer's outage, and a short burst hardly raises it.
  private static final double USUAL_RATE_RISE_SECONDS = 20;
  private static final double USUAL_RATE_FALL_SECONDS = 3600;
  private static final double CURRENT_RATE_SECONDS = 1;

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final DelaySignal loopDelay = new DelaySignal(Duration.ofMillis(5));
  private final DelaySignal lookupDelay = new DelaySignal(Duration.ofMillis(50));
  private final RateLimit limit = new RateLimit(MIN_RECORDS_PER_SECOND, MAX_RECORDS_PER_SECOND);
  private final PermitBucket permits = new PermitBucket(BURST_NANOS);

  // The live records a second that are no backlog.
  private final MovingMean currentRate = new MovingMean();
  private final MovingMean usualRate = new MovingMean();
  private long unsampledCurrentCount;
  private long chargedCount;
  private long updatedNanos;

  /** Keeps the permits of a whole pacing interval, in which a producer takes only one turn. */
  public void setPacingInterval(long intervalNanos) {
    permits.setBurstNanos(BURST_NANOS + intervalNanos);
  }

  /** Takes one sample of the event loop's delay, and of that of the live lookups in history. */
  public void updateRate(long loopDelayNanos, long lookupDelayNanos, long nowNanos) {
    double elapsedSeconds = Math.max(1, nowNanos - updatedNanos) / 1e9;
    double stepSeconds = Math.min(elapsedSeconds, AdmissionController.MAX_STEP_SECONDS);
    updatedNanos = nowNanos;
    limit.recordUsage((double) chargedCount, elapsedSeconds);
    double pressure =
        Math.max(
            loopDelay.addSample(loopDelayNanos, stepSeconds, limit.isIdle()),
            lookupDelay.addSample(lookupDelayNanos, stepSeconds, limit.isIdle()));
    boolean isUnused = !limit.isBinding() && limit.getRate() > INITIAL_RECORDS_PER_SECOND;
    limit.applyPressure(isUnused ? Math.max(pressure, UNUSED_PRESSURE) : pressure, stepSeconds);
    currentRate.addSample(
        unsampledCurrentCount / elapsedSeconds, elapsedSeconds, CURRENT_RATE_SECONDS);
    unsampledCurrentCount = 0;
    boolean isRising = currentRate.getMean() > usualRate.getMean();
    usualRate.addSample(
        currentRate.getMean(),
        elapsedSeconds,
        isRising ? USUAL_RATE_RISE_SECONDS : USUAL_RATE_FALL_SECONDS);
    permits.setRate(
        Math.max(limit.getRate(), CATCH_UP_FACTOR * usualRate.getMean() - currentRate.getMean()),
        nowNanos);
  }

  public void countCurrentRecords(int recordCount) {
    unsampledCurrentCount += recordCount;
  }

  /** Returns how many records may be taken now. It is negative after more were charged. */
  public int computeAllowedCount(long nowNanos) {
    return (int) permits.computeBalance(nowNanos);
  }

  public void chargeRecords(int recordCount, long nowNanos) {
    chargedCount += recordCount;
    permits.chargeCapped(recordCount, recordCount, nowNanos);
  }
}
