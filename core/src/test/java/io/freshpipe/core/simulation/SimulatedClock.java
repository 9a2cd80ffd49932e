package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.NodeClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A process's clocks: a monotonic one with its own origin and drift, and a wall clock. */
final class SimulatedClock implements NodeClock {
  private static final double MAX_DRIFT = 500e-6;

  private final Timeline timeline;
  private final LongSupplier wallErrorMillis;
  private final long originNanos;
  private final double rate;
  private final List<Suspension> suspensions = new ArrayList<>();
  private long suspendedNanos;
  private long stoppedNanos = Long.MAX_VALUE;
  private long sliceCpuNanos;
  private long cpuNanos;
  private long readingNanos;
  private long addedNanos;
  private CpuQuota quota;
  private double cpuLoad;
  private double loopLoad;
  private long loopLoadStartNanos;
  private long awakeNanos;
  private long stepAwakeNanos;

  private record Suspension(long startNanos, long durationNanos) {}

  SimulatedClock(Timeline timeline, RandomGenerator random, LongSupplier wallErrorMillis) {
    this.timeline = timeline;
    this.wallErrorMillis = wallErrorMillis;
    originNanos = random.nextLong(1, 1000 * Timeline.SECOND);
    rate = 1 + random.nextDouble(-MAX_DRIFT, MAX_DRIFT);
  }

  @Override
  public long getMonotonicNanos() {
    timeline.getRuntimeListener().run();
    addedNanos += readingNanos;
    return originNanos
        + addedNanos
        + (long) ((Math.min(timeline.getNowNanos(), stoppedNanos) - suspendedNanos) * rate);
  }

  @Override
  public long getWallMillis() {
    return timeline.getWallMillis() + wallErrorMillis.getAsLong();
  }

  /** A slice is charged the difference of two readings. */
  @Override
  public long getThreadCpuNanos() {
    cpuNanos += quota == null ? sliceCpuNanos : CpuQuota.SLICE_NANOS;
    return cpuNanos;
  }

  @Override
  public double getCpuLoad() {
    return quota == null ? cpuLoad : quota.getLoad();
  }

  /** All event loops of a process have the same load. */
  @Override
  public long getThreadAwakeNanos() {
    return awakeNanos + (long) (loopLoad * (timeline.getNowNanos() - loopLoadStartNanos));
  }

  /** Sets the share of time in which the loops count as awake, apart from their steps. */
  void setLoopLoad(double load) {
    awakeNanos = getThreadAwakeNanos();
    loopLoadStartNanos = timeline.getNowNanos();
    loopLoad = load;
  }

  /** Makes each step of a loop count as this long awake. It takes no simulated time. */
  void setStepAwakeNanos(long nanos) {
    stepAwakeNanos = nanos;
  }

  void addCpuNanos(long nanos) {
    cpuNanos += nanos;
  }

  void addAwakeNanos(long nanos) {
    awakeNanos += nanos;
  }

  void countLoopStep() {
    awakeNanos += stepAwakeNanos;
  }

  /** Advances the monotonic clock at each reading, as if the code between two were slow. */
  void setReadingNanos(long readingNanos) {
    this.readingNanos = readingNanos;
  }

  /** Sets the load of other processes, which applies without a quota. */
  void setCpuLoad(double cpuLoad) {
    this.cpuLoad = cpuLoad;
  }

  /**
   * Gives each step of the event loop and each background slice a CPU cost, under {@code quota}.
   */
  void setQuota(CpuQuota quota) {
    this.quota = quota;
  }

  /** Returns null if CPU time is unlimited. */
  CpuQuota getQuota() {
    return quota;
  }

  /** Sets the CPU time of each background slice, during which the event loop cannot run. */
  void setSliceCpuNanos(long nanos) {
    sliceCpuNanos = nanos;
  }

  long getSliceCpuNanos() {
    return sliceCpuNanos;
  }

  /** Returns the true instant of a monotonic reading. */
  long convertToTrueNanos(long readingNanos) {
    long trueNanos = (long) ((readingNanos - originNanos) / rate);
    for (Suspension suspension : suspensions) {
      trueNanos += trueNanos > suspension.startNanos() ? suspension.durationNanos() : 0;
    }
    return trueNanos;
  }

  /** Stops the monotonic clock until {@link #omitTimeSince}. */
  void stop() {
    stoppedNanos = timeline.getNowNanos();
  }

  /** Returns the true age of an instant whose age by the monotonic clock is {@code ageNanos}. */
  long computeTrueAgeNanos(long ageNanos) {
    long trueAgeNanos = ageNanos;
    for (Suspension suspension : suspensions.reversed()) {
      long endNanos = suspension.startNanos() + suspension.durationNanos();
      if (timeline.getNowNanos() - trueAgeNanos <= endNanos) {
        trueAgeNanos += suspension.durationNanos();
      }
    }
    return trueAgeNanos;
  }

  /** Makes the monotonic clock omit the time since {@code startNanos}, as a suspended VM does. */
  void omitTimeSince(long startNanos) {
    stoppedNanos = Long.MAX_VALUE;
    suspensions.add(new Suspension(startNanos, timeline.getNowNanos() - startNanos));
    suspendedNanos += suspensions.getLast().durationNanos();
  }
}
