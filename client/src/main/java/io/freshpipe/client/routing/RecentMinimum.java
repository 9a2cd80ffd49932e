package io.freshpipe.client.routing;

/** The lowest sample of the last two periods that have had any. */
final class RecentMinimum {
  private final long periodNanos;
  private long currentMin = Long.MAX_VALUE;
  private long previousMin = Long.MAX_VALUE;
  private long periodEndsAt = Scheduler.DISTANT_PAST;

  RecentMinimum(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  /** Returns {@link Long#MAX_VALUE} before the first sample. */
  long getValue() {
    return Math.min(currentMin, previousMin);
  }

  void addSample(long sample, long now) {
    if (now >= periodEndsAt) {
      previousMin = currentMin;
      currentMin = Long.MAX_VALUE;
      periodEndsAt = now + periodNanos;
    }
    currentMin = Math.min(currentMin, sample);
  }
}
