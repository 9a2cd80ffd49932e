package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Sends an idempotent request to one more node at each interval, until one of them answers it. */
final class HedgedRequest {
  private static final long RESEND_INTERVAL_NANOS = 100 * Scheduler.MILLISECOND;

  private final CoreContext context;
  private final List<Integer> nodeIds;
  private final LongFunction<Request> requestFactory;
  private final Consumer<Response> callback;
  private final Scheduler.Timer resendTimer;
  private final Scheduler.Timer timeoutTimer;
  private final Set<Integer> awaitedNodeIds = new HashSet<>();
  private int nextNodeIndex;
  private String lastError = "no response";
  private boolean isComplete;

  /** After the timeout, {@code callback} gets a {@link Response.Failure}. */
  HedgedRequest(
      CoreContext context,
      List<Integer> nodeIds,
      LongFunction<Request> requestFactory,
      Consumer<Response> callback) {
    this.context = context;
    this.nodeIds = nodeIds;
    this.requestFactory = requestFactory;
    this.callback = callback;
    resendTimer = context.scheduler().createTimer(this::sendToNextNodes);
    timeoutTimer = context.scheduler().createTimeout(this::expire);
  }

  /** Starts at {@code firstNodeId} if it is one of the nodes, or else at a random one. */
  void start(int firstNodeId, RandomGenerator random, Duration timeout) {
    int firstIndex = nodeIds.indexOf(firstNodeId);
    nextNodeIndex = firstIndex >= 0 ? firstIndex : random.nextInt(nodeIds.size());
    timeoutTimer.scheduleAfter(timeout.toNanos());
    sendToNextNodes();
  }

  /** Does not wait for a node with a penalty. */
  private void sendToNextNodes() {
    resendTimer.scheduleAfter(RESEND_INTERVAL_NANOS);
    for (int count = 0; count < nodeIds.size() && !isComplete; count++) {
      int nodeId = nodeIds.get(nextNodeIndex++ % nodeIds.size());
      if (awaitedNodeIds.add(nodeId)) {
        Endpoint endpoint = context.pool().getEndpoint(nodeId);
        boolean hasPenalty = endpoint.assessPenalty(context.scheduler().getNow()) > 0;
        endpoint.send(requestFactory, response -> onResponse(nodeId, response));
        if (!hasPenalty) {
          return;
        }
      }
    }
  }

  private void onResponse(int nodeId, Response response) {
    awaitedNodeIds.remove(nodeId);
    if (response instanceof Response.Failure failure
        && (failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.NOT_REPLICA)) {
      lastError = failure.message();
      context.routing().observeVersion(nodeId, failure.metadataVersion());
    } else if (response instanceof Response.Failure failure
        && failure.code() == ErrorCode.OTHER_HISTORY) {
      lastError = failure.message();
      context.routing().requestRefresh(nodeId);
    } else {
      complete(response);
    }
  }

  private void expire() {
    complete(
        new Response.Failure(
            0,
            ErrorCode.UNAVAILABLE,
            NodeAddress.NO_NODE,
            0,
            "no node answered in time: " + lastError));
  }

  private void complete(Response response) {
    if (!isComplete) {
      isComplete = true;
      resendTimer.cancel();
      timeoutTimer.cancel();
      callback.accept(response);
    }
  }
}
