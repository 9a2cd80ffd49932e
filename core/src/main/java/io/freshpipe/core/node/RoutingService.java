package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.ControlPlane;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request.GetRouting;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for the routing table. A client takes the first answer that it gets, and then
 * drops properties and rejects names that the catalog lacks. So a node answers at once only if it
 * is in contact with a metadata leader, late if it only has peers, and not at all if it is
 * isolated. A client's first table is an exception, so that stale reads remain possible. See
 * journal/outdated-catalogs.md.
 */
final class RoutingService {
  /** A client asks another node every 50 ms. */
  private static final long UNCONFIRMED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_DELAYED_COUNT = 4096;

  private final NodeContext context;
  private final ControlPlane control;
  private final Queue<DelayedRequest> delayedRequests = new ArrayDeque<>();

  private record DelayedRequest(GetRouting request, Consumer<Response> reply, long deadlineNanos) {}

  RoutingService(NodeContext context, ControlPlane control, ReplicaSet replicaSet) {
    this(context, control);
  }

  RoutingService(NodeContext context, ControlPlane control) {
    this.context = context;
    this.control = control;
  }

  void onRequest(GetRouting request, Consumer<Response> reply) {
    if (isFirstTable(request) || isConfirmed() || isIsolated()) {
      reply.accept(createResponse(request));
    } else if (delayedRequests.size() < MAX_DELAYED_COUNT) {
      delayedRequests.add(
          new DelayedRequest(request, reply, context.getNowNanos() + UNCONFIRMED_DELAY_NANOS));
    } else {
      reply.accept(
          context.createFailure(
              request,
              ErrorCode.OVERLOADED,
              MAX_DELAYED_COUNT + " routing requests already wait for a metadata leader"));
    }
  }

  void onTick(long nowNanos) {
    while (!delayedRequests.isEmpty()
        && (isConfirmed() || nowNanos >= delayedRequests.element().deadlineNanos())) {
      DelayedRequest delayed = delayedRequests.remove();
      delayed.reply().accept(createResponse(delayed.request()));
    }
  }

  private Response createResponse(GetRouting request) {
    ClusterMetadata metadata = context.getMetadata();
    String problem = findProblem(request);
    if (metadata == null || problem != null) {
      return context.createFailure(
          request, ErrorCode.UNAVAILABLE, "node " + context.getNodeId() + " " + problem);
    }
    return new Response.Routing(
        request.requestId(),
        context.getClusterClock().getTimeMillis(),
        metadata.version() > request.knownMetadataVersion() ? metadata.toRoutingTable() : null,
        isConfirmed());
  }

  private @Nullable String findProblem(GetRouting request) {
    if (context.getMetadata() == null || !context.getClusterClock().isTrusted()) {
      return "has not yet heard from the cluster";
    }
    if (context.hasNewerMetadataSince(getLeaseStartNanos())) {
      return "is fetching newer metadata";
    }
    return isIsolated() && !isFirstTable(request)
        ? "reaches no peer, so its metadata may be outdated"
        : null;
  }

  private boolean isConfirmed() {
    return control.hasLeaderContact()
        && !isIsolated()
        && !context.hasNewerMetadataSince(getLeaseStartNanos());
  }

  private boolean isIsolated() {
    return !context.getPeerVersions().hasFrameSentSince(getLeaseStartNanos());
  }

  /** The lease ends before a metadata leader stops waiting for this node to receive a command. */
  private long getLeaseStartNanos() {
    return context.getNowNanos()
        - ControlPlane.computeSilenceTimeoutNanos(context.getMetadata()) / 2;
  }

  private static boolean isFirstTable(GetRouting request) {
    return request.knownMetadataVersion() < 0;
  }
}
