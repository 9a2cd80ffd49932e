package io.freshpipe.core.node;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request.Read;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sheds the reads that an overloaded shard could not answer in time, before any work on them. See
 * journal/decision-overload.md.
 *
 * <p>A decision with {@code write} waits in the event loop's queue. The longer their writes wait
 * there, the fewer {@linkplain Read#rank ranks} get their positions, and every shard sheds the same
 * decisions first. A short stall sheds nothing, since its queue drains in time: the loop must be
 * saturated, and the overload must have lasted for longer than a young collection or a hypervisor
 * usually slows a node, and for half of the read's timeout.
 */
final class ReadAdmission {
  static final String EXPIRED_MESSAGE = "the read's timeout passed in the node's queue";
  static final String SHED_MESSAGE = "decisions exceed the capacity of the node's event loop";

  /** Up to this queue delay, all ranks are admitted. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** From this queue delay on, no rank is admitted. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * A loop takes its queue in batches, so one write's delay says more of its arrival than of the
   * load.
   */
  private static final double SMOOTHING_NANOS = 30e6;

  /**
   * Shedding empties the queue, here and in the clients, so an overload ends only after this time
   * without any.
   */
  private static final long OVERLOAD_HOLD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A loop with less load has time to drain its queue, unless that stands for the time below. */
  private static final int SATURATED_LOAD_PERCENT = 85;

  /** The load is a mean of half a second, so it shows a sudden overload later than this. */
  private static final long MAX_STANDING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A refusal saves little, and the client's limit would outlast a shorter overload. */
  private static final long MIN_OVERLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The client's default, for a read that names none. */
  private static final int DEFAULT_TIMEOUT_MILLIS = 1000;

  private final AtomicLong throttledCount = new AtomicLong();
  private final ReadCounter counter = new ReadCounter();
  private double meanDelayNanos;
  private long delayNanos;
  private long sampledNanos;
  private long standingStartNanos;
  private long overloadStartNanos;
  private long holdEndNanos = Long.MIN_VALUE;

  /** Returns when the caller of {@code read} stops waiting, or {@link Long#MAX_VALUE}. */
  static long computeExpiryNanos(Read read, long arrivalNanos) {
    return read.timeoutMillis() == Read.NO_TIMEOUT
        ? Long.MAX_VALUE
        : arrivalNanos + TimeUnit.MILLISECONDS.toNanos(read.timeoutMillis());
  }

  /** Counts the reads that were shed or had expired. Any thread may read it. */
  AtomicLong getThrottledCount() {
    return throttledCount;
  }

  ReadCounter getCounter() {
    return counter;
  }

  /** Counts a refusal, unless it is the caller's fault or names a better replica or request. */
  void recordRefusal(ErrorCode code, String message, long nowNanos) {
    if (code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.BEHIND
        || code == ErrorCode.OVERLOADED
        || code == ErrorCode.THROTTLED) {
      counter.addReads(1, 1, message, nowNanos);
    }
    if (code == ErrorCode.THROTTLED) {
      throttledCount.incrementAndGet();
    }
  }

  /** Records that a write has left the event loop's queue after {@code newDelayNanos}. */
  void recordQueueDelay(long newDelayNanos, long nowNanos) {
    boolean isQueueStanding =
        delayNanos > MIN_DELAY_NANOS && nowNanos - newDelayNanos - sampledNanos < MAX_DELAY_NANOS;
    if (!isQueueStanding) {
      standingStartNanos = nowNanos;
      overloadStartNanos = nowNanos < holdEndNanos ? overloadStartNanos : nowNanos - newDelayNanos;
    }
    long arrivalGapNanos = Math.max(0, nowNanos - newDelayNanos - (sampledNanos - delayNanos));
    meanDelayNanos -=
        (newDelayNanos - meanDelayNanos) * Math.expm1(-arrivalGapNanos / SMOOTHING_NANOS);
    delayNanos = newDelayNanos;
    sampledNanos = nowNanos;
  }

  /** Returns whether to look for the position of {@code read}. */
  boolean tryAdmitPosition(Read read, int loadPercent, long nowNanos) {
    int rank = Math.min(read.rank(), Read.RANK_COUNT - 1);
    long maxDelayNanos =
        MAX_DELAY_NANOS - (MAX_DELAY_NANOS - MIN_DELAY_NANOS) * rank / (Read.RANK_COUNT - 1);
    int timeoutMillis =
        read.timeoutMillis() == Read.NO_TIMEOUT ? DEFAULT_TIMEOUT_MILLIS : read.timeoutMillis();
    if (meanDelayNanos - (nowNanos - sampledNanos) <= maxDelayNanos
        || (loadPercent < SATURATED_LOAD_PERCENT
            && nowNanos - standingStartNanos < MAX_STANDING_NANOS)
        || nowNanos - overloadStartNanos
            < Math.max(MIN_OVERLOAD_NANOS, TimeUnit.MILLISECONDS.toNanos(timeoutMillis) / 2)) {
      return true;
    }
    holdEndNanos = nowNanos + OVERLOAD_HOLD_NANOS;
    return false;
  }
}
