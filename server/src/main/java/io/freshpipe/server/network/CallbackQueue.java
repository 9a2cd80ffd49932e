package io.freshpipe.server.network;

import java.util.ArrayDeque;
import java.util.Queue;

/** The callbacks of one kind that wait for a {@link NodeLoop}, in the order of their arrival. */
final class CallbackQueue {
  private final Queue<Entry> entries = new ArrayDeque<>();

  private record Entry(Runnable callback, long queuedNanos) {}

  void addCallback(Runnable callback, long nowNanos) {
    entries.add(new Entry(callback, nowNanos));
  }

  /** Returns when the first callback was queued, or {@link Long#MAX_VALUE} if there is none. */
  long getFirstQueuedNanos() {
    Entry first = entries.peek();
    return first == null ? Long.MAX_VALUE : first.queuedNanos();
  }

  Runnable takeCallback() {
    return entries.remove().callback();
  }
}
