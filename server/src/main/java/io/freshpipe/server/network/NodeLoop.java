package io.freshpipe.server.network;

import io.freshpipe.core.runtime.NodeClock;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives a node on its event loop. Reads run at once. All other work runs in order of arrival, in
 * short slices between polls of the sockets, and is followed by a duty cycle. Connections are
 * flushed before and after each slice, so that one frame carries all that it produced.
 */
public final class NodeLoop implements Executor {
  private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /**
   * Older work shows a saturated loop, which then empties its queue. A watermark passes the queue
   * several times, and each further poll would add to its age.
   */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final NodeClock clock;
  private final Consumer<Throwable> onFailure;
  private final Runnable sliceTask = this::runSlice;
  private final Runnable cycleTask = this::runCycle;
  private final Queue<QueuedCallback> queuedCallbacks = new ArrayDeque<>();
  private final Runnable timerTask = this::onTimer;
  private final Queue<Runnable> flushActions = new ArrayDeque<>();

  private @Nullable LongSupplier dutyCycle;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;
  private boolean isCycleQueued;
  private boolean isSliceRequested;
  private long cycleDeadlineNanos;

  private record QueuedCallback(Runnable callback, long queuedNanos) {}

  /** Creates a loop. {@code onFailure} receives whatever the node throws, and must stop it. */
  public NodeLoop(EventLoop eventLoop, NodeClock clock, Consumer<Throwable> onFailure) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.onFailure = onFailure;
  }

  /**
   * Starts to run a node. Callbacks are deferred until then, since another thread constructs it.
   *
   * @param nodeDutyCycle returns the monotonic deadline of its next run
   */
  public void startNode(LongSupplier nodeDutyCycle) {
    eventLoop.execute(
        () -> {
          dutyCycle = nodeDutyCycle;
          requestSlice();
        });
  }

  /** Runs a callback into the node, from any thread. */
  @Override
  public void execute(Runnable callback) {
    eventLoop.execute(() -> enqueueCallback(callback));
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Calls into the node ahead of the queued callbacks. Only the event loop may call this. */
  void runCallback(Runnable callback) {
    if (dutyCycle == null) {
      enqueueCallback(callback);
    } else {
      runGuarded(callback);
      requestCycle();
    }
  }

  /** Calls into the node after the queued callbacks. Only the event loop may call this. */
  void enqueueCallback(Runnable callback) {
    queuedCallbacks.add(new QueuedCallback(callback, clock.getMonotonicNanos()));
    requestSlice();
  }

  /** Runs {@code action} after the current slice, or before the next. */
  void scheduleFlush(Runnable action) {
    flushActions.add(action);
    requestSlice();
  }

  /** Netty would log an exception and continue, with the node's state possibly inconsistent. */
  void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }

  private void requestCycle() {
    cycleDeadlineNanos = Long.MIN_VALUE;
    requestSlice();
  }

  private void requestSlice() {
    if (!isSliceRequested) {
      isSliceRequested = true;
      // Netty runs tasks after the I/O events of one poll.
      eventLoop.execute(() -> runGuarded(sliceTask));
    }
  }

  private void onTimer() {
    timer = null;
    requestSlice();
  }

  private void runSlice() {
    runFlushActions();
    if (dutyCycle != null) {
      runQueuedCallbacks();
      runFlushActions();
      scheduleTimer(queuedCallbacks.isEmpty() ? cycleDeadlineNanos : Long.MIN_VALUE);
    }
    isSliceRequested = false;
  }

  private void runQueuedCallbacks() {
    long startNanos = clock.getMonotonicNanos();
    if (!isCycleQueued && (startNanos >= cycleDeadlineNanos || !queuedCallbacks.isEmpty())) {
      isCycleQueued = true;
      queuedCallbacks.add(new QueuedCallback(cycleTask, startNanos));
    }
    boolean isSaturated = false;
    while (!queuedCallbacks.isEmpty()) {
      long nowNanos = clock.getMonotonicNanos();
      isSaturated |= nowNanos - queuedCallbacks.element().queuedNanos() > MAX_QUEUE_NANOS;
      if (!isSaturated && nowNanos - startNanos >= SLICE_NANOS) {
        return;
      }
      cycleDeadlineNanos = Long.MIN_VALUE;
      runGuarded(queuedCallbacks.remove().callback());
    }
  }

  private void runCycle() {
    isCycleQueued = false;
    cycleDeadlineNanos = Objects.requireNonNull(dutyCycle).getAsLong();
  }

  private void runFlushActions() {
    for (Runnable action = flushActions.poll(); action != null; action = flushActions.poll()) {
      action.run();
    }
  }

  /** Uses a timer even for a deadline that has passed, so that I/O is polled between two cycles. */
  private void scheduleTimer(long deadlineNanos) {
    long nowNanos = clock.getMonotonicNanos();
    if (timer != null) {
      if (timerDeadlineNanos <= Math.max(nowNanos, deadlineNanos)) {
        return;
      }
      timer.cancel(false);
    }
    timerDeadlineNanos = Math.clamp(deadlineNanos, nowNanos, nowNanos + MAX_TIMER_DELAY_NANOS);
    timer = eventLoop.schedule(timerTask, timerDeadlineNanos - nowNanos, TimeUnit.NANOSECONDS);
  }
}
