package io.freshpipe.server.network;

import io.freshpipe.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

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
  // The reads of queuesByRank in arrival order. A taken one stays until it is the first.
  private final Queue<Entry> arrivals = new ArrayDeque<>();
  private final Queue<Entry> lateReads = new ArrayDeque<>();
  private final AtomicLong shedCount = new AtomicLong();

  private record Entry(long queuedNanos, Runnable answer, Runnable refusal, int rank) {}

  boolean isEmpty() {
    return arrivals.isEmpty() && lateReads.isEmpty();
  }

  /** Returns how many reads have become late. Thread-safe. */
  long getShedCount() {
    return shedCount.get();
  }

  void addRead(int rank, Runnable answer, Runnable refusal, long nowNanos) {
    Entry entry =
        new Entry(nowNanos, answer, refusal, Math.clamp(rank, 0, Request.Read.RANK_COUNT - 1));
    arrivals.add(entry);
    queuesByRank.get(entry.rank).add(entry);
  }

  /** Removes a read, and returns its answer or refusal. The backlog must not be empty. */
  Runnable takeNextAction(long nowNanos) {
    while (!arrivals.isEmpty() && nowNanos - arrivals.element().queuedNanos() > LATE_NANOS) {
      lateReads.add(takeFirstOfRank(arrivals.element().rank()));
      shedCount.incrementAndGet();
    }
    Entry late = lateReads.peek();
    if (late != null
        && (lateReads.size() > MAX_LATE_READ_COUNT
            || nowNanos - late.queuedNanos() > MAX_WAIT_NANOS)) {
      return lateReads.remove().refusal();
    }
    Entry oldest = arrivals.peek();
    if (oldest == null) {
      return lateReads.remove().answer();
    }
    int rank = nowNanos - oldest.queuedNanos() > MAX_FIFO_WAIT_NANOS ? 0 : oldest.rank();
    while (queuesByRank.get(rank).isEmpty()) {
      rank++;
    }
    return takeFirstOfRank(rank).answer();
  }

  @SuppressWarnings("ReferenceEquality")
  private Entry takeFirstOfRank(int rank) {
    Entry entry = queuesByRank.get(rank).remove();
    while (!arrivals.isEmpty()
        && arrivals.element() != queuesByRank.get(arrivals.element().rank()).peek()) {
      arrivals.remove();
    }
    return entry;
  }
}
