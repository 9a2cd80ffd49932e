package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.function.Consumer;

/**
 * Passes a write to a leader that its client cannot reach. It is one more attempt of that client's
 * batch, so the client keeps the order and does all resends.
 */
final class WriteForwarder {
  private WriteForwarder() {}

  static void forwardWrite(ConnectionPool pool, Request.Write write, Consumer<Response> callback) {
    long requestId = write.requestId();
    if (!pool.hasNode(write.targetNodeId())) {
      callback.accept(
          createFailure(
              requestId, "the forwarding node does not know node " + write.targetNodeId()));
      return;
    }
    pool.getEndpoint(write.targetNodeId(), write.backfill())
        .send(
            id -> write.withTarget(id, NodeAddress.NO_NODE),
            response -> callback.accept(copyResponse(response, requestId)));
  }

  private static Response copyResponse(Response response, long requestId) {
    if (response instanceof Response.Written written) {
      return new Response.Written(
          requestId,
          written.lastOffset(),
          written.sourceTime(),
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
