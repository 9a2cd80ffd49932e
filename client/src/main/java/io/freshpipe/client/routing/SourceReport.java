package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Delivers one watermark of a declared source. Any node takes it and a repeat is harmless, so it
 * goes to one more node at each interval until one answers.
 */
final class SourceReport {
  private static final long RESEND_INTERVAL_NANOS = 100 * Scheduler.MILLISECOND;

  private final CoreContext context;
  private final List<NodeAddress> nodes;
  private final LongFunction<Request> requestFactory;
  private final Consumer<Response> callback;
  private final Scheduler.Timer resendTimer;
  private final Scheduler.Timer timeoutTimer;
  private int nextNodeIndex;
  private String lastError = "no response";
  private boolean isComplete;

  /** The callback gets a {@link Response.SourceWatermark} or a {@link Response.Failure}. */
  SourceReport(
      CoreContext context,
      int streamId,
      String source,
      PartitionedWatermark<Long> watermark,
      Consumer<Response> callback) {
    this.context = context;
    this.callback = callback;
    nodes = context.routing().getTable().nodes();
    long version = context.routing().getTable().metadataVersion();
    requestFactory = id -> new Request.ReportSource(id, streamId, source, watermark, version);
    resendTimer = context.scheduler().createTimer(this::sendToNextNode);
    timeoutTimer = context.scheduler().createTimeout(this::expire);
  }

  /** Starts at {@code preferredNodeId} if the cluster has it, or else at a random node. */
  void start(int preferredNodeId, RandomGenerator random, long timeoutNanos) {
    int preferredIndex = nodes.stream().map(NodeAddress::id).toList().indexOf(preferredNodeId);
    nextNodeIndex = preferredIndex >= 0 ? preferredIndex : random.nextInt(nodes.size());
    timeoutTimer.scheduleAfter(timeoutNanos);
    sendToNextNode();
  }

  private void sendToNextNode() {
    Endpoint endpoint = takeNextEndpoint();
    long now = context.scheduler().getNow();
    for (int count = 1; count < nodes.size() && endpoint.assessPenalty(now) > 0; count++) {
      endpoint = takeNextEndpoint();
    }
    resendTimer.scheduleAfter(RESEND_INTERVAL_NANOS);
    int nodeId = nodes.get((nextNodeIndex - 1) % nodes.size()).id();
    endpoint.send(requestFactory, response -> onResponse(nodeId, response));
  }

  private Endpoint takeNextEndpoint() {
    return context.pool().getEndpoint(nodes.get(nextNodeIndex++ % nodes.size()).id());
  }

  private void onResponse(int nodeId, Response response) {
    if (response instanceof Response.Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
      lastError = failure.message();
      context.routing().observeVersion(nodeId, failure.metadataVersion());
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
