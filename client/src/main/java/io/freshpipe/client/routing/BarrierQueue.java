package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.Barrier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A source's barriers, with the wall time of their arrival. */
final class BarrierQueue {
  private static final int MAX_SIZE = 1024;

  private final List<Arrival> arrivals = new ArrayList<>();
  private ReceivedBarrier newest = ReceivedBarrier.NONE;
  private ReceivedBarrier finished = ReceivedBarrier.NONE;
  private long lastWallMillis;
  private long lastNanos;
  private long maxWallMillis = Long.MIN_VALUE;

  /** The wall clock showed no time above {@code maxWallMillis} before the barrier arrived. */
  private record Arrival(ReceivedBarrier barrier, long maxWallMillis) {}

  /** Returns the newest barrier whose input the producer has written. */
  ReceivedBarrier getFinished() {
    return finished;
  }

  ReceivedBarrier getNewest() {
    return newest;
  }

  /**
   * After a step back, the wall clock repeats times that the producer may have read before the
   * step. A barrier then counts as having arrived after all of those.
   */
  void addBarrier(Barrier barrier, long wallMillis, long monotonicNanos) {
    long unsteppedMillis =
        lastWallMillis + TimeUnit.NANOSECONDS.toMillis(monotonicNanos - lastNanos);
    maxWallMillis =
        maxWallMillis == Long.MIN_VALUE
            ? wallMillis
            : Math.max(wallMillis, Math.max(maxWallMillis, unsteppedMillis));
    lastWallMillis = wallMillis;
    lastNanos = monotonicNanos;
    if (arrivals.size() == MAX_SIZE) {
      // Only a source that is far behind needs the older half, and an earlier barrier is safe.
      for (int index = MAX_SIZE / 2 - 1; index > 0; index -= 2) {
        arrivals.remove(index);
      }
    }
    newest = new ReceivedBarrier(newest.sequence() + 1, barrier);
    arrivals.add(new Arrival(newest, maxWallMillis));
  }

  /** Forgets the unfinished barriers, and the times that the wall clock has shown. */
  void discardArrivals() {
    arrivals.clear();
    maxWallMillis = Long.MIN_VALUE;
  }

  void discardFinished() {
    finished = ReceivedBarrier.NONE;
  }

  /** Finishes the barriers that arrived before {@code wallMillis}. */
  void finishBarriersBefore(long wallMillis) {
    while (!arrivals.isEmpty() && arrivals.get(0).maxWallMillis() < wallMillis) {
      finished = arrivals.remove(0).barrier();
    }
  }
}
