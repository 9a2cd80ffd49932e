package io.freshpipe.server.network;

import io.freshpipe.protocol.message.AppendRound;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the acknowledgments to one connection share a frame with its next response. Only the
 * connection's loop may call this.
 *
 * <p>A frame's writes commit at different times, since their partitions have different followers
 * and shards. So a paced node's acknowledgment waits for the other writes, for up to an eighth of
 * the pacing interval. That of a decision's write waits briefly for the answer at its position.
 */
final class AcknowledgmentBatch implements BiConsumer<Request, Consumer<Response>> {
  private static final int DELAYS_PER_INTERVAL = 8;

  /** The client can ask another replica for a slow position only once it has the offset. */
  private static final long MAX_ANSWER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final NodeLoop loop;
  private final BiConsumer<Request, Consumer<Response>> handler;
  private final List<Runnable> heldReplies = new ArrayList<>();
  private int pendingWriteCount;
  private int pendingPositionCount;
  private @Nullable Future<?> timer;

  AcknowledgmentBatch(NodeLoop loop, BiConsumer<Request, Consumer<Response>> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  @Override
  public void accept(Request request, Consumer<Response> reply) {
    int writeCount = request instanceof Request.Write ? 1 : 0;
    int positionCount = request instanceof Request.Read read && read.isBeforeEvent() ? 1 : 0;
    boolean isDecision = request instanceof Request.Write write && write.isDecision();
    pendingWriteCount += writeCount;
    pendingPositionCount += positionCount;
    handler.accept(
        request,
        response -> {
          pendingWriteCount -= writeCount;
          pendingPositionCount -= positionCount;
          addResponse(response, computeDelayNanos(response, isDecision), reply);
        });
  }

  private long computeDelayNanos(Response response, boolean isDecision) {
    if (!(response instanceof Response.Written written)) {
      return 0;
    }
    if (isDecision) {
      return pendingPositionCount == 0 ? 0 : MAX_ANSWER_DELAY_NANOS;
    }
    AppendRound round = written.appendRound();
    return round == null || pendingWriteCount == 0
        ? 0
        : round.intervalNanos() / DELAYS_PER_INTERVAL;
  }

  private void addResponse(Response response, long delayNanos, Consumer<Response> reply) {
    if (delayNanos == 0) {
      releaseReplies();
      reply.accept(response);
      return;
    }
    heldReplies.add(() -> reply.accept(response));
    if (timer == null) {
      timer =
          loop.getEventLoop()
              .schedule(
                  () -> loop.runGuarded(this::releaseReplies), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void releaseReplies() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
      heldReplies.forEach(Runnable::run);
      heldReplies.clear();
    }
  }
}
