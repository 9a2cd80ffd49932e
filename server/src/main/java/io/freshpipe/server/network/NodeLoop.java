package io.freshpipe.server.network;

import io.freshpipe.core.runtime.NodeClock;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives a node on its event loop. After each batch of I/O events or callbacks it runs one duty
 * cycle, and then flushes the connections, so that one frame carries all that the batch produced.
 */
public final class NodeLoop implements Executor {
  private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final NodeClock clock;
  private final Consumer<Throwable> onFailure;
  private final Runnable cycleTask = this::runCycle;
  private final Runnable timerTask = this::onTimer;
  private final Queue<Runnable> flushActions = new ArrayDeque<>();
  private final List<Runnable> deferredCallbacks = new ArrayList<>();
  private @Nullable LongSupplier dutyCycle;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;
  private boolean cycleRequested;
  private boolean inDutyCycle;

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
          deferredCallbacks.forEach(this::runCallback);
          deferredCallbacks.clear();
          requestCycle();
        });
  }

  /** Runs a callback into the node, from any thread. */
  @Override
  public void execute(Runnable callback) {
    eventLoop.execute(() -> runCallback(callback));
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Calls into the node at once. Only the event loop may call this. */
  void runCallback(Runnable callback) {
    if (dutyCycle == null) {
      deferredCallbacks.add(callback);
      return;
    }
    runGuarded(callback);
    requestCycle();
  }

  /** Runs {@code action} after the current or the next duty cycle. */
  void scheduleFlush(Runnable action) {
    flushActions.add(action);
    if (!inDutyCycle) {
      requestCycle();
    }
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
    if (!cycleRequested) {
      cycleRequested = true;
      // Netty runs tasks after the I/O events of one poll.
      eventLoop.execute(cycleTask);
    }
  }

  private void onTimer() {
    timer = null;
    requestCycle();
  }

  private void runCycle() {
    cycleRequested = false;
    try {
      inDutyCycle = true;
      // The answers to this poll's reads do not wait for the duty cycle.
      runFlushActions();
      long deadlineNanos = dutyCycle == null ? Long.MAX_VALUE : dutyCycle.getAsLong();
      runFlushActions();
      inDutyCycle = false;
      scheduleTimer(deadlineNanos);
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }

  private void runFlushActions() {
    for (Runnable action = flushActions.poll(); action != null; action = flushActions.poll()) {
      action.run();
    }
  }

  /** Uses a timer even for a deadline that has passed, so that I/O is polled between two cycles. */
  private void scheduleTimer(long deadlineNanos) {
    if (timer != null) {
      if (timerDeadlineNanos <= deadlineNanos) {
        return;
      }
      timer.cancel(false);
    }
    long nowNanos = clock.getMonotonicNanos();
    timerDeadlineNanos = Math.clamp(deadlineNanos, nowNanos, nowNanos + MAX_TIMER_DELAY_NANOS);
    timer = eventLoop.schedule(timerTask, timerDeadlineNanos - nowNanos, TimeUnit.NANOSECONDS);
  }
}
