package io.freshpipe.server.network;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * Passes the requests of one event loop to their shards, and the responses back. Each direction
 * takes one task for all that a turn of the sending loop has produced.
 */
final class RequestDispatcher implements BiConsumer<Request, Consumer<Response>> {
  private final EventLoop callerLoop;
  private final ToIntFunction<Request> shardSelector;
  private final List<ShardQueue> queues = new ArrayList<>();

  private record Call(Request request, Consumer<Response> reply) {}

  private record Result(Response response, Consumer<Response> reply) {}

  RequestDispatcher(
      EventLoop callerLoop,
      List<NodeLoop> shardLoops,
      ToIntFunction<Request> shardSelector,
      IntFunction<BiConsumer<Request, Consumer<Response>>> handlers) {
    this.callerLoop = callerLoop;
    this.shardSelector = shardSelector;
    shardLoops.forEach(loop -> queues.add(new ShardQueue(loop, handlers.apply(queues.size()))));
  }

  @Override
  public void accept(Request request, Consumer<Response> reply) {
    queues.get(shardSelector.applyAsInt(request)).addCall(new Call(request, reply));
  }

  private final class ShardQueue {
    private final NodeLoop shardLoop;
    private final BiConsumer<Request, Consumer<Response>> handler;
    // The caller's loop owns this list, and the shard's loop the next.
    private List<Call> calls = new ArrayList<>();
    private List<Result> results = new ArrayList<>();

    ShardQueue(NodeLoop shardLoop, BiConsumer<Request, Consumer<Response>> handler) {
      this.shardLoop = shardLoop;
      this.handler = handler;
    }

    void addCall(Call call) {
      if (calls.isEmpty()) {
        callerLoop.execute(this::sendCalls);
      }
      calls.add(call);
    }

    private void sendCalls() {
      List<Call> batch = calls;
      calls = new ArrayList<>();
      shardLoop.getEventLoop().execute(() -> serveCalls(batch));
    }

    private void serveCalls(List<Call> batch) {
      QueuedRequests queuedRequests = new QueuedRequests(shardLoop);
      for (Call call : batch) {
        if (QueuedRequests.mustWait(call.request())) {
          queuedRequests.addRequest(call.request(), () -> serveCall(call));
        } else if (call.request() instanceof Request.Read read) {
          shardLoop.submitRead(read, createReply(call), handler);
        } else {
          shardLoop.runCallback(() -> serveCall(call));
        }
      }
    }

    private void serveCall(Call call) {
      handler.accept(call.request(), createReply(call));
    }

    private Consumer<Response> createReply(Call call) {
      return response -> addResult(new Result(response, call.reply()));
    }

    private void addResult(Result result) {
      if (results.isEmpty()) {
        shardLoop.scheduleFlush(this::sendResults);
      }
      results.add(result);
    }

    private void sendResults() {
      List<Result> batch = results;
      results = new ArrayList<>();
      callerLoop.execute(
          () ->
              shardLoop.runGuarded(
                  () -> batch.forEach(result -> result.reply().accept(result.response()))));
    }
  }
}
