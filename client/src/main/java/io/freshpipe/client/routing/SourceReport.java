package io.freshpipe.client.routing;

import io.freshpipe.client.Limits;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourceProgress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Delivers one report of a declared source to the node that issued its barrier. Until a node
 * answers, it goes to one more at each interval, so that the source gets a barrier of a working
 * node.
 */
final class SourceReport {
  private static final long RESEND_INTERVAL_NANOS = 100 * Scheduler.MILLISECOND;

  private final CoreContext context;
  private final List<NodeAddress> nodes;
  private final LongFunction<Request> requestFactory;
  private final Consumer<Response> callback;
  private final Scheduler.Timer resendTimer;
  private final Scheduler.Timer timeoutTimer;
  private final int issuerId;
  private int nextNodeIndex;
  private String lastError = "no response";
  private boolean isComplete;

  /** The callback gets a {@link Response.SourceWatermark} or a {@link Response.Failure}. */
  SourceReport(
      CoreContext context,
      int streamId,
      String source,
      SourceProgress progress,
      Consumer<Response> callback) {
    this.context = context;
    this.callback = callback;
    issuerId = progress.barrier().nodeId();
    nodes = context.routing().getTable().nodes();
    HistoryId historyId = context.routing().getTable().history().getCurrentId();
    requestFactory = id -> new Request.ReportSource(id, streamId, source, progress, historyId);
    resendTimer = context.scheduler().createTimer(this::sendToNextNode);
    timeoutTimer = context.scheduler().createTimeout(this::expire);
  }

  /** With no issuer in the cluster, starts at {@code preferredNodeId}, or else at a random node. */
  void start(int preferredNodeId, RandomGenerator random) {
    List<Integer> nodeIds = nodes.stream().map(NodeAddress::id).toList();
    int firstIndex = nodeIds.indexOf(nodeIds.contains(issuerId) ? issuerId : preferredNodeId);
    nextNodeIndex = firstIndex >= 0 ? firstIndex : random.nextInt(nodes.size());
    timeoutTimer.scheduleAfter(Limits.STALENESS_BUDGET.toNanos());
    if (nodeIds.contains(issuerId) && hasPenalty(issuerId)) {
      sendToNode(takeNextNodeId());
    }
    sendToNextNode();
  }

  private void sendToNextNode() {
    int nodeId = takeNextNodeId();
    for (int count = 1; count < nodes.size() && hasPenalty(nodeId); count++) {
      nodeId = takeNextNodeId();
    }
    resendTimer.scheduleAfter(RESEND_INTERVAL_NANOS);
    sendToNode(nodeId);
  }

  private void sendToNode(int nodeId) {
    context
        .pool()
        .getEndpoint(nodeId)
        .send(requestFactory, response -> onResponse(nodeId, response));
  }

  private boolean hasPenalty(int nodeId) {
    return context.pool().getEndpoint(nodeId).assessPenalty(context.scheduler().getNow()) > 0;
  }

  private int takeNextNodeId() {
    return nodes.get(nextNodeIndex++ % nodes.size()).id();
  }

  private void onResponse(int nodeId, Response response) {
    if (response instanceof Response.Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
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
            "no node took the watermark in time: " + lastError));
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
