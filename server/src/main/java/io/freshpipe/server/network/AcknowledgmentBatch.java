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
 * Lets a paced node's acknowledgments to one connection share a frame. A frame's writes commit at
 * different times, since their partitions have different followers and shards. An acknowledgment
 * waits for the connection's other writes, for any other response, or for an eighth of the pacing
 * interval. Only the connection's loop may call this.
 */
final class AcknowledgmentBatch implements BiConsumer<Request, Consumer<Response>> {
  private static final int DELAYS_PER_INTERVAL = 8;

  private final NodeLoop loop;
  private final BiConsumer<Request, Consumer<Response>> handler;
  private final List<Runnable> heldReplies = new ArrayList<>();
  private int pendingWriteCount;
  private @Nullable Future<?> timer;

  AcknowledgmentBatch(NodeLoop loop, BiConsumer<Request, Consumer<Response>> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  @Override
  public void accept(Request request, Consumer<Response> reply) {
    int writeCount = request instanceof Request.Write ? 1 : 0;
    pendingWriteCount += writeCount;
    handler.accept(
        request,
        response -> {
          pendingWriteCount -= writeCount;
          addResponse(response, reply);
        });
  }

  private void addResponse(Response response, Consumer<Response> reply) {
    AppendRound round = response instanceof Response.Written written ? written.appendRound() : null;
    if (round == null || pendingWriteCount == 0) {
      releaseReplies();
      reply.accept(response);
      return;
    }
    heldReplies.add(() -> reply.accept(response));
    if (timer == null) {
      timer =
          loop.getEventLoop()
              .schedule(
                  () -> loop.runGuarded(this::releaseReplies),
                  round.intervalNanos() / DELAYS_PER_INTERVAL,
                  TimeUnit.NANOSECONDS);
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
