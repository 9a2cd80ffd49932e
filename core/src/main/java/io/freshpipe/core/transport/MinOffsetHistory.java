package io.freshpipe.core.transport;

import static io.freshpipe.core.transport.SuspensionDetector.MIN_LOSS_NANOS;

import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.FrameStamp;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lower limits on one peer's monotonic clock minus the local one, by local instant. */
final class MinOffsetHistory {
  /** An older sample gives a client no limit, and may be removed. */
  static final long SAMPLE_LIFETIME_NANOS = 2 * FreshnessBudget.NANOS;

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NavigableMap<Long, Sample> samples = new TreeMap<>();
  private long minOffsetNanos;
  private long receivedNanos;

  /** The limit as of one frame. It holds later too, unless the peer loses time. */
  record Sample(long receivedNanos, long senderNanos, long minOffsetNanos) {
    /**
     * Returns the lower limit on the peer's clock at {@code proofNanos}, plus the local time since.
     */
    long computeMaxClockNanos(long proofNanos, long nowNanos) {
      long driftNanos = (proofNanos - receivedNanos) / Watermark.DRIFT_DIVISOR;
      return nowNanos + minOffsetNanos - driftNanos + MIN_LOSS_NANOS;
    }
  }

  /** Returns the last sample at or before {@code proofNanos}. */
  @Nullable Sample findSample(long proofNanos) {
    Map.Entry<Long, Sample> entry = samples.floorEntry(proofNanos);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the first sample's instant. There is one after {@link #recordFrame}. */
  long getStartNanos() {
    return samples.firstKey();
  }

  void clear() {
    samples.clear();
  }

  /** Expired samples are kept only for proofs at or after {@code retainedFromNanos}. */
  void recordFrame(FrameStamp stamp, long retainedFromNanos) {
    long nowNanos = stamp.receivedNanos();
    long previousNanos =
        minOffsetNanos - Math.ceilDiv(nowNanos - receivedNanos, Watermark.DRIFT_DIVISOR);
    if (previousNanos > stamp.senderNanos() - stamp.echoNanos()) {
      samples.clear();
    }
    receivedNanos = nowNanos;
    minOffsetNanos = stamp.senderNanos() - nowNanos;
    Sample last = findSample(nowNanos);
    if (last != null) {
      minOffsetNanos = Math.max(minOffsetNanos, previousNanos);
    }
    if (last == null
        || nowNanos - last.receivedNanos() >= SAMPLE_INTERVAL_NANOS
        || minOffsetNanos - last.minOffsetNanos() > MIN_LOSS_NANOS) {
      samples.putIfAbsent(nowNanos, new Sample(nowNanos, stamp.senderNanos(), minOffsetNanos));
      removeExpiredSamples(nowNanos - SAMPLE_LIFETIME_NANOS, retainedFromNanos);
    }
  }

  /** Leaves gaps that grow with their age, so the sample count is logarithmic in the uptime. */
  private void removeExpiredSamples(long expiryNanos, long retainedFromNanos) {
    Long startNanos = samples.floorKey(Math.min(expiryNanos, retainedFromNanos));
    if (startNanos != null) {
      samples.headMap(startNanos).clear();
    }
    samples
        .headMap(expiryNanos)
        .keySet()
        .removeIf(
            instant -> {
              Long previous = samples.lowerKey(instant);
              Long next = samples.higherKey(instant);
              return previous != null && next != null && next - previous < expiryNanos - next;
            });
  }
}
