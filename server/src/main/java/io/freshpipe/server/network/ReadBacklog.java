package io.freshpipe.server.network;

import io.freshpipe.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait for an event loop. While the wait is short, the oldest is next. Otherwise the
 * one with the lowest {@linkplain Request.Read#rank rank} is, so that all loops and nodes complete
 * the same decisions in time. A late read gets only the time that the others leave. See
 * journal/read-overload.md.
 */
final class ReadBacklog {
  static final int MAX_LATE_READ_COUNT = 8192;
  private static final long MAX_FIFO_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The default timeout of a read. An earlier refusal would only cause a retry. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<Queue<Entry>> queuesByRank =
      Stream.<Queue<Entry>>generate(ArrayDeque::new).limit(Request.Read.RANK_COUNT).toList();
  private final Queue<Entry> lateReads = new ArrayDeque<>();
  private final AtomicLong shedCount = new AtomicLong();
  private int timelyCount;

  private record Entry(long queuedNanos, Runnable answer, Runnable refusal) {}

  boolean isEmpty() {
    return timelyCount == 0 && lateReads.isEmpty();
  }

  /** Returns how many reads have become late. Thread-safe. */
  long getShedCount() {
    return shedCount.get();
  }

  void addRead(int rank, Runnable answer, Runnable refusal, long nowNanos) {
    queuesByRank
        .get(Math.clamp(rank, 0, Request.Read.RANK_COUNT - 1))
        .add(new Entry(nowNanos, answer, refusal));
    timelyCount++;
  }

  /** Removes a read, and returns its answer or refusal. The backlog must not be empty. */
  Runnable takeNextAction(long nowNanos) {
    Queue<Entry> oldest = findOldestQueue();
    while (oldest != null && nowNanos - oldest.element().queuedNanos() > LATE_NANOS) {
      lateReads.add(oldest.remove());
      shedCount.incrementAndGet();
      timelyCount--;
      oldest = findOldestQueue();
    }
    Entry late = lateReads.peek();
    if (late != null
        && (lateReads.size() > MAX_LATE_READ_COUNT
            || nowNanos - late.queuedNanos() > MAX_WAIT_NANOS)) {
      return lateReads.remove().refusal();
    }
    if (oldest == null) {
      return lateReads.remove().answer();
    }
    timelyCount--;
    if (nowNanos - oldest.element().queuedNanos() > MAX_FIFO_WAIT_NANOS) {
      for (Queue<Entry> queue : queuesByRank) {
        if (!queue.isEmpty()) {
          return queue.remove().answer();
        }
      }
    }
    return oldest.remove().answer();
  }

  private @Nullable Queue<Entry> findOldestQueue() {
    Queue<Entry> oldest = null;
    long oldestNanos = Long.MAX_VALUE;
    for (Queue<Entry> queue : queuesByRank) {
      Entry first = queue.peek();
      if (first != null && first.queuedNanos() < oldestNanos) {
        oldest = queue;
        oldestNanos = first.queuedNanos();
      }
    }
    return oldest;
  }
}
