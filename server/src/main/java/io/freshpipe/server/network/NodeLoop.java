package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ReplicationCallback;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives a shard on its event loop. Callbacks and the duty cycle run in the order in which they
 * became due, in short slices between polls of the sockets. Reads run at once, up to a budget of
 * time between two slices, and otherwise wait in the {@link ReadBacklog}. Connections are flushed
 * before and after each slice, so that one frame carries all that it produced.
 *
 * <p>A decision with {@code write} passes through its leader's loop six times. So once the loop is
 * behind, the steps of decisions overtake other work, and the later steps overtake the first. A
 * decision then waits for the backlog at most once. See journal/decision-chain.md.
 */
public final class NodeLoop implements Executor {
  private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A slice grows with the wait of its first work, so that a saturated loop polls less often. */
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** When other work is this late, reads get as much time as it. Their ratio is inverse to that. */
  private static final double EQUAL_SHARE_LATENESS_NANOS = 50e6;

  /**
   * A poll of many clients' sockets can take several times {@link #MAX_SLICE_NANOS}. So beyond this
   * lateness, a slice grows further, until the queue stops growing. See
   * journal/write-stall-after-crash.md.
   */
  private static final long EXTENSION_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int LATENESS_PER_SLICE_EXTENSION = 16;

  private static final long MAX_SLICE_EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A loop that is less behind keeps the order of arrival, which makes larger batches. */
  private static final long MIN_BACKLOG_NANOS = MAX_SLICE_NANOS;

  /** New decisions overtake other work until that is this much older. */
  private static final long DECISION_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The same for peers' frames, ends of syncs, flushes and the answers at positions. */
  private static final long COMMIT_LEAD_NANOS = 2 * DECISION_LEAD_NANOS;

  private static final double MIN_READ_RATIO = 0.5;
  private static final double MAX_READ_RATIO = 4;

  private final EventLoop eventLoop;
  private final NodeClock clock;
  private final Consumer<Throwable> onFailure;
  private final Runnable sliceTask = this::runGuardedSlice;

  private final CallbackQueue replicationCallbacks = new CallbackQueue();
  private final CallbackQueue decisionCallbacks = new CallbackQueue();
  private final CallbackQueue otherCallbacks = new CallbackQueue();
  private final Runnable timerTask = this::onTimer;
  private final Queue<Runnable> flushActions = new ArrayDeque<>();

  private final ReadBacklog readBacklog = new ReadBacklog();
  private long readBudgetNanos;
  private @Nullable DutyCycle dutyCycle;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;

  private boolean isSliceRequested;
  private long cycleDeadlineNanos;
  // Since when the cycle's urgent work has been due, while the loop is behind.
  private long urgentSinceNanos = Long.MAX_VALUE;
  // When the running callback or read was queued.
  private long runningQueuedNanos = Long.MAX_VALUE;

  /** Creates a loop. {@code onFailure} receives whatever the node throws, and must stop it. */
  public NodeLoop(EventLoop eventLoop, NodeClock clock, Consumer<Throwable> onFailure) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.onFailure = onFailure;
  }

  /**
   * Starts to run a node. Callbacks are deferred until then, since another thread constructs it.
   */
  public void startNode(DutyCycle nodeDutyCycle) {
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

  long getShedReadCount() {
    return readBacklog.getShedCount();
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

  /** Passes a read to {@code handler} when it has its turn. Only the event loop may call this. */
  void submitRead(
      Request.Read read,
      Consumer<Response> reply,
      BiConsumer<Request, Consumer<Response>> handler) {
    long nowNanos = clock.getMonotonicNanos();
    Runnable answer = () -> handler.accept(read, reply);
    if (readBudgetNanos > 0 && readBacklog.isEmpty()) {
      runRead(answer, nowNanos);
    } else {
      readBacklog.addRead(
          read.rank(),
          () -> runQueued(answer, nowNanos),
          () -> reply.accept(createRefusal(read)),
          nowNanos);
    }
    requestSlice();
  }

  /** Calls into the node after the queued callbacks. Only the event loop may call this. */
  void enqueueCallback(Runnable callback) {
    enqueueCallback(
        callback instanceof ReplicationCallback ? replicationCallbacks : otherCallbacks, callback);
  }

  /** Does the same for the writes of decisions, and the reads before them. */
  void enqueueDecisions(Runnable callback) {
    enqueueCallback(decisionCallbacks, callback);
  }

  private void enqueueCallback(CallbackQueue queue, Runnable callback) {
    queue.addCallback(callback, clock.getMonotonicNanos());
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

  /** Returns how long the running callback or read has waited, or 0 if it ran at once. */
  long getQueueDelayNanos() {
    return runningQueuedNanos == Long.MAX_VALUE
        ? 0
        : clock.getMonotonicNanos() - runningQueuedNanos;
  }

  private void runQueued(Runnable action, long queuedNanos) {
    runningQueuedNanos = queuedNanos;
    runGuarded(action);
    runningQueuedNanos = Long.MAX_VALUE;
  }

  private static Response createRefusal(Request.Read read) {
    return new Response.Failure(
        read.requestId(),
        ErrorCode.THROTTLED,
        NodeAddress.NO_NODE,
        0,
        "reads exceed the capacity of the node's event loop");
  }

  /** Returns the time at which the read ended. */
  private long runRead(Runnable action, long startNanos) {
    runGuarded(action);
    long endNanos = clock.getMonotonicNanos();
    readBudgetNanos -= endNanos - startNanos;
    cycleDeadlineNanos = Math.min(cycleDeadlineNanos, endNanos);
    return endNanos;
  }

  private void runQueuedReads() {
    if (!readBacklog.isEmpty()) {
      long nowNanos = clock.getMonotonicNanos();
      while (readBudgetNanos > 0 && !readBacklog.isEmpty()) {
        nowNanos = runRead(readBacklog.takeNextAction(nowNanos), nowNanos);
      }
    }
  }

  private void requestCycle() {
    cycleDeadlineNanos = Math.min(cycleDeadlineNanos, clock.getMonotonicNanos());
    requestSlice();
  }

  private void requestSlice() {
    if (!isSliceRequested) {
      isSliceRequested = true;
      // Netty runs tasks after the I/O events of one poll.
      eventLoop.execute(sliceTask);
    }
  }

  private void onTimer() {
    timer = null;
    requestSlice();
  }

  private void runGuardedSlice() {
    runGuarded(this::runSlice);
  }

  private void runSlice() {
    runQueuedReads();
    runFlushActions();
    if (dutyCycle != null) {
      runDueWork(dutyCycle);
      runFlushActions();
      scheduleTimer(readBacklog.isEmpty() ? getNextDeadlineNanos() : Long.MIN_VALUE);
    }
    isSliceRequested = false;
  }

  private void runDueWork(DutyCycle cycle) {
    long nowNanos = clock.getMonotonicNanos();
    long startNanos = nowNanos;
    long latenessNanos = nowNanos - Math.min(nowNanos, getNextDeadlineNanos());
    long endNanos = nowNanos + computeSliceNanos(latenessNanos);
    for (;
        getNextDeadlineNanos() <= nowNanos && nowNanos < endNanos;
        nowNanos = clock.getMonotonicNanos()) {
      runNextStep(cycle, nowNanos);
    }
    double readRatio =
        Math.clamp(EQUAL_SHARE_LATENESS_NANOS / latenessNanos, MIN_READ_RATIO, MAX_READ_RATIO);
    readBudgetNanos = (long) (readRatio * Math.max(MAX_SLICE_NANOS, nowNanos - startNanos));
  }

  /** Runs the step whose deadline, less its lead, is the earliest. One must be due. */
  private void runNextStep(DutyCycle cycle, long nowNanos) {
    boolean isBehind = nowNanos - getNextDeadlineNanos() > MIN_BACKLOG_NANOS;
    if (isBehind
        && urgentSinceNanos == Long.MAX_VALUE
        && cycle.getUrgentDeadlineNanos() <= nowNanos) {
      urgentSinceNanos = nowNanos;
    }
    long commitLeadNanos = isBehind ? COMMIT_LEAD_NANOS : 0;
    long replicationNanos = replicationCallbacks.getFirstQueuedNanos() - commitLeadNanos;
    long urgentNanos = urgentSinceNanos - commitLeadNanos;
    long decisionNanos =
        decisionCallbacks.getFirstQueuedNanos() - (isBehind ? DECISION_LEAD_NANOS : 0);
    long otherNanos = otherCallbacks.getFirstQueuedNanos();
    // A frame that the same poll has read would otherwise miss a due flush, and wait for the next.
    long cycleNanos =
        !isBehind && Math.min(replicationNanos, decisionNanos) < Long.MAX_VALUE
            ? Long.MAX_VALUE
            : cycleDeadlineNanos;
    long firstNanos =
        Math.min(
            Math.min(replicationNanos, urgentNanos),
            Math.min(decisionNanos, Math.min(otherNanos, cycleNanos)));
    if (firstNanos == replicationNanos) {
      runFirstCallback(replicationCallbacks);
    } else if (firstNanos == urgentNanos) {
      urgentSinceNanos = Long.MAX_VALUE;
      cycle.runUrgentWork();
    } else if (firstNanos == decisionNanos) {
      runFirstCallback(decisionCallbacks);
    } else if (firstNanos == otherNanos) {
      runFirstCallback(otherCallbacks);
    } else {
      urgentSinceNanos = Long.MAX_VALUE;
      cycleDeadlineNanos = cycle.runCycle();
      return;
    }
    cycleDeadlineNanos = Math.min(cycleDeadlineNanos, nowNanos);
  }

  private void runFirstCallback(CallbackQueue queue) {
    long queuedNanos = queue.getFirstQueuedNanos();
    runQueued(queue.takeCallback(), queuedNanos);
  }

  private static long computeSliceNanos(long latenessNanos) {
    long extensionNanos = (latenessNanos - EXTENSION_LATENESS_NANOS) / LATENESS_PER_SLICE_EXTENSION;
    return Math.clamp(latenessNanos / 2, MIN_SLICE_NANOS, MAX_SLICE_NANOS)
        + Math.clamp(extensionNanos, 0, MAX_SLICE_EXTENSION_NANOS);
  }

  private long getNextDeadlineNanos() {
    return Math.min(
        Math.min(cycleDeadlineNanos, otherCallbacks.getFirstQueuedNanos()),
        Math.min(
            decisionCallbacks.getFirstQueuedNanos(), replicationCallbacks.getFirstQueuedNanos()));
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
