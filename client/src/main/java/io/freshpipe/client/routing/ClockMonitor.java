package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Detects time that a node's monotonic clock did not count, as in a suspended virtual machine. Such
 * a node understates the age of every proof that precedes the suspension.
 */
final class ClockMonitor {
  private static final long MIN_RECORDED_SHORTFALL_NANOS = Scheduler.MILLISECOND;
  private static final int MAX_SHORTFALL_COUNT = 8;

  private final Deque<Shortfall> shortfalls = new ArrayDeque<>();
  private boolean hasBaseline;
  private long incarnation;
  // The node's clock minus the client's is at least this, unless the node's has lost time since.
  private long minClockDifference;

  /** The node's clock lost {@code nanos} at some time before it read {@code clockNanos}. */
  private record Shortfall(long clockNanos, long nanos) {}

  /** Records an answer's clock reading, and returns the nanoseconds to add to its bound. */
  long measureShortfall(Response.Context answer, long sentAt, long receivedAt) {
    long clockNanos = answer.clockNanos();
    if (!hasBaseline || answer.incarnation() != incarnation) {
      hasBaseline = true;
      incarnation = answer.incarnation();
      minClockDifference = clockNanos - receivedAt;
      shortfalls.clear();
    }
    // The node read its clock between sentAt and receivedAt, so transit never looks like a loss.
    long shortfall = Math.max(0, minClockDifference - (clockNanos - sentAt));
    if (shortfall >= MIN_RECORDED_SHORTFALL_NANOS) {
      recordShortfall(clockNanos, shortfall);
      shortfall = 0;
    } else if (clockNanos - receivedAt - minClockDifference > 0) {
      minClockDifference = clockNanos - receivedAt;
    }
    for (Shortfall recorded : shortfalls) {
      if (answer.boundNanos() >= clockNanos - recorded.clockNanos()) {
        shortfall += recorded.nanos();
      }
    }
    return shortfall;
  }

  private void recordShortfall(long clockNanos, long nanos) {
    minClockDifference -= nanos;
    shortfalls.addLast(new Shortfall(clockNanos, nanos));
    if (shortfalls.size() > MAX_SHORTFALL_COUNT) {
      Shortfall oldest = shortfalls.removeFirst();
      Shortfall next = shortfalls.removeFirst();
      shortfalls.addFirst(new Shortfall(next.clockNanos(), oldest.nanos() + next.nanos()));
    }
  }
}
