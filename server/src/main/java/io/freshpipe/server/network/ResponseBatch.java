package io.freshpipe.server.network;

import io.freshpipe.protocol.message.AppendRound;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays a response to one connection if another is about to follow, so that they share a frame.
 * Only the connection's loop may call this.
 *
 * <p>A frame's writes commit at different times, since their partitions have different followers
 * and shards. So a paced node's acknowledgment waits for the other writes, for up to an eighth of
 * the pacing interval. That of a decision's write waits briefly for the answer at its position. On
 * a busy shard, an early answer at a position waits for those of about the same age. See
 * journal/capacity-for-decisions.md.
 */
final class ResponseBatch implements BiConsumer<Request, Consumer<Response>> {
  private static final int DELAYS_PER_INTERVAL = 8;

  /** The client can ask another replica for a slow position only once it has the offset. */
  private static final long MAX_DECISION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** An older answer is not delayed, so that the delay makes no decision late. */
  private static final long MAX_DELAYED_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** From about this load on, flushes with decisions are further apart than their delay here. */
  private static final int BUSY_LOAD_PERCENT = 50;

  private final NodeLoop loop;
  private final BiConsumer<Request, Consumer<Response>> handler;
  private final List<Runnable> heldReplies = new ArrayList<>();
  // In the order of arrival. An answered one stays until it is the first.
  private final Queue<PendingPosition> pendingPositions = new ArrayDeque<>();
  private int pendingWriteCount;
  private @Nullable ScheduledFuture<?> timer;
  private long timerDeadlineNanos;

  private static final class PendingPosition {
    final long arrivalNanos;
    boolean isAnswered;

    PendingPosition(long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;
    }
  }

  ResponseBatch(NodeLoop loop, BiConsumer<Request, Consumer<Response>> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  @Override
  public void accept(Request request, Consumer<Response> reply) {
    if (request instanceof Request.Write write) {
      pendingWriteCount++;
      boolean isDecision = write.isDecision();
      handler.accept(
          request, response -> addResponse(response, endWrite(response, isDecision), reply));
    } else if (request instanceof Request.Read read && read.isBeforeEvent()) {
      PendingPosition position = new PendingPosition(getNowNanos());
      pendingPositions.add(position);
      handler.accept(
          request, response -> addResponse(response, endPosition(response, position), reply));
    } else {
      handler.accept(request, response -> addResponse(response, 0, reply));
    }
  }

  /** Returns how long {@code response} may wait. */
  private long endWrite(Response response, boolean isDecision) {
    pendingWriteCount--;
    if (!(response instanceof Response.Written written)) {
      return 0;
    }
    if (isDecision) {
      return pendingPositions.isEmpty() ? 0 : MAX_DECISION_DELAY_NANOS;
    }
    AppendRound round = written.appendRound();
    return round == null || pendingWriteCount == 0
        ? 0
        : round.intervalNanos() / DELAYS_PER_INTERVAL;
  }

  /** Returns how long {@code response} may wait. */
  private long endPosition(Response response, PendingPosition position) {
    position.isAnswered = true;
    while (!pendingPositions.isEmpty() && pendingPositions.element().isAnswered) {
      pendingPositions.remove();
    }
    PendingPosition oldest = pendingPositions.peek();
    return oldest != null
            && oldest.arrivalNanos - position.arrivalNanos < MAX_DECISION_DELAY_NANOS
            && response instanceof Response.Context answer
            && answer.loadPercent() >= BUSY_LOAD_PERCENT
            && getNowNanos() - position.arrivalNanos < MAX_DELAYED_AGE_NANOS
        ? MAX_DECISION_DELAY_NANOS
        : 0;
  }

  private void addResponse(Response response, long delayNanos, Consumer<Response> reply) {
    if (delayNanos == 0) {
      releaseReplies();
      reply.accept(response);
      return;
    }
    heldReplies.add(() -> reply.accept(response));
    long deadlineNanos = getNowNanos() + delayNanos;
    if (timer == null || deadlineNanos < timerDeadlineNanos) {
      cancelTimer();
      timerDeadlineNanos = deadlineNanos;
      timer =
          loop.getEventLoop()
              .schedule(
                  () -> loop.runGuarded(this::releaseReplies), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void releaseReplies() {
    cancelTimer();
    heldReplies.forEach(Runnable::run);
    heldReplies.clear();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private long getNowNanos() {
    return loop.getEventLoop().ticker().nanoTime();
  }
}
