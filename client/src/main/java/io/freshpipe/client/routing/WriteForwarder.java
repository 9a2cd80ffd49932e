package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Passes a write to its leader, as a relay or for a client that cannot reach it. It is one more
 * attempt of that client's batch, so the client keeps the order and does all resends.
 */
final class WriteForwarder {
  private final CoreContext context;
  // The writes and responses that leave together in a relay's next round.
  private final Queue<Runnable> heldSends = new ArrayDeque<>();
  private final Scheduler.Timer roundTimer;
  private long nextRoundAt = Scheduler.DISTANT_PAST;

  WriteForwarder(CoreContext context) {
    this.context = context;
    roundTimer = context.scheduler().createTimeout(this::runRound);
  }

  void forwardWrite(Request.Write write, Consumer<Response> callback) {
    long requestId = write.requestId();
    if (!context.pool().hasNode(write.targetNodeId())) {
      callback.accept(
          createFailure(
              requestId, "the forwarding node does not know node " + write.targetNodeId()));
      return;
    }
    Endpoint leader = context.pool().getEndpoint(write.targetNodeId(), write.backfill());
    Executor sender =
        RelayGroups.usesRelays(context.routing()) && !write.needsUrgentFlush()
            ? this::holdSend
            : Runnable::run;
    Consumer<Response> handler =
        response -> sender.execute(() -> callback.accept(copyResponse(response, requestId)));
    sender.execute(() -> leader.send(id -> write.withTarget(id, NodeAddress.NO_NODE), handler));
  }

  private void holdSend(Runnable send) {
    heldSends.add(send);
    roundTimer.scheduleNoLaterThan(nextRoundAt);
  }

  private void runRound() {
    nextRoundAt = context.scheduler().getNow() + RelayGroups.RELAY_INTERVAL_NANOS;
    while (!heldSends.isEmpty()) {
      heldSends.remove().run();
    }
  }

  private static Response copyResponse(Response response, long requestId) {
    if (response instanceof Response.Written written) {
      return new Response.Written(
          requestId,
          written.lastOffset(),
          written.logAppendTime(),
          written.duplicates(),
          written.duplicateDetails(),
          written.deferred());
    }
    return response instanceof Response.Failure failure
        ? new Response.Failure(
            requestId,
            failure.code(),
            failure.leaderId(),
            failure.metadataVersion(),
            failure.message())
        : createFailure(requestId, Endpoint.describeFailure(response));
  }

  private static Response createFailure(long requestId, String message) {
    return new Response.Failure(requestId, ErrorCode.UNAVAILABLE, NodeAddress.NO_NODE, 0, message);
  }
}
