package io.freshpipe.core.node;

import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.RoutingUpdates;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request.GetRouting;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for the routing table. A client takes the first answer that it gets, and then
 * drops properties and rejects names that the catalog lacks. So a node answers at once only if it
 * is in contact with a metadata leader. Otherwise it answers late, and only after a round trip with
 * a majority of one of its partitions: an {@code apply} succeeds only once every such majority has
 * a node with the new catalog. A client's first table is an exception, so that stale reads remain
 * possible. See journal/outdated-catalogs.md.
 */
final class RoutingService {
  /** A client asks another node every 50 ms. */
  private static final long UNCONFIRMED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long PROOF_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_DELAYED_COUNT = 4096;

  private final ShardContext context;
  private final ControlLink control;
  private final ReplicaSet replicaSet;
  private final CommitPoller poller;
  private final RoutingUpdates updates = new RoutingUpdates();
  private final Queue<DelayedRequest> delayedRequests = new ArrayDeque<>();
  private final Queue<Confirmation> confirmations = new ArrayDeque<>();

  private record Confirmation(Consumer<Boolean> reply, long arrivalNanos, long lastPollNumber) {}

  private record DelayedRequest(GetRouting request, Consumer<Response> reply, long arrivalNanos) {}

  RoutingService(
      ShardContext context, ControlLink control, ReplicaSet replicaSet, CommitPoller poller) {
    this.poller = poller;
    this.replicaSet = replicaSet;
    this.context = context;
    this.control = control;
  }

  void onRequest(GetRouting request, Consumer<Response> reply) {
    if (isFirstTable(request) || holdsLease()) {
      reply.accept(createResponse(request, getLeaseStartNanos()));
    } else if (isIsolated()) {
      reply.accept(createRefusal(request, "reaches no peer, so its metadata may be outdated"));
    } else if (delayedRequests.size() < MAX_DELAYED_COUNT) {
      delayedRequests.add(new DelayedRequest(request, reply, context.getNowNanos()));
    } else {
      reply.accept(
          context.createFailure(
              request,
              ErrorCode.OVERLOADED,
              MAX_DELAYED_COUNT + " routing requests already wait for a metadata leader"));
    }
  }

  /**
   * Replies whether the node is certain to have every command that succeeded before this call.
   * Without a lease, that takes one round trip. It has no delay, since the caller asks no other
   * node.
   */
  void confirmCatalog(Consumer<Boolean> reply) {
    if (holdsLease()) {
      reply.accept(true);
    } else {
      confirmByRoundTrip(reply);
    }
  }

  /**
   * Replies whether a round trip shows that no command after {@code metadataVersion} succeeded
   * before this call. Unlike a lease, that rests on no clock.
   */
  void proveCatalog(long metadataVersion, Consumer<Boolean> reply) {
    confirmByRoundTrip(
        isCurrent -> reply.accept(isCurrent && context.getMetadataVersion() <= metadataVersion));
  }

  /** A poll waits for no flush. If it is lost, the next proof of any replica suffices too. */
  private void confirmByRoundTrip(Consumer<Boolean> reply) {
    if (!hasProofAfter(getLeaseStartNanos())) {
      reply.accept(false);
      return;
    }
    confirmations.add(new Confirmation(reply, context.getNowNanos(), poller.getLastPollNumber()));
    Replica replica =
        Collections.max(
            replicaSet.getReplicas(),
            Comparator.comparingLong(each -> each.getGroup().getProofNanos()));
    if (replica.getGroup().getHostPeerIds().isEmpty()) {
      replica.getGroup().requestProof();
    } else {
      poller.requestPoll(replica);
    }
  }

  /** Runs in every duty cycle, since a Kafka connection writes nothing while it waits. */
  void completeConfirmations(long nowNanos) {
    while (!confirmations.isEmpty()) {
      long arrivalNanos = confirmations.element().arrivalNanos();
      boolean hasProof =
          poller.getConfirmedPollNumber() > confirmations.element().lastPollNumber()
              || hasProofAfter(arrivalNanos);
      if (!hasProof && nowNanos - arrivalNanos < PROOF_TIMEOUT_NANOS) {
        return;
      }
      confirmations
          .remove()
          .reply()
          .accept(hasProof && !context.hasNewerMetadataSince(arrivalNanos));
    }
  }

  void onTick(long nowNanos) {
    while (!delayedRequests.isEmpty()) {
      Response response = findResponse(delayedRequests.element(), nowNanos);
      if (response == null) {
        return;
      }
      delayedRequests.remove().reply().accept(response);
    }
  }

  /** Returns null if the request must wait longer. Heartbeats renew the proofs meanwhile. */
  private @Nullable Response findResponse(DelayedRequest delayed, long nowNanos) {
    long waitedNanos = nowNanos - delayed.arrivalNanos();
    if (holdsLease()
        || (waitedNanos >= UNCONFIRMED_DELAY_NANOS && hasProofAfter(delayed.arrivalNanos()))) {
      return createResponse(
          delayed.request(), Math.min(delayed.arrivalNanos(), getLeaseStartNanos()));
    }
    return waitedNanos < PROOF_TIMEOUT_NANOS
        ? null
        : createRefusal(
            delayed.request(),
            "reaches no majority of any partition, so its metadata may be outdated");
  }

  /** Refuses the request if a frame since {@code sinceNanos} has named newer metadata. */
  private Response createResponse(GetRouting request, long sinceNanos) {
    ClusterMetadata metadata = context.getMetadata();
    if (metadata == null || !context.getClusterClock().allowsWrites()) {
      return createRefusal(request, "has not yet heard from the cluster");
    }
    String addressProblem = control.findAddressProblem();
    if (addressProblem != null) {
      return createRefusal(request, addressProblem);
    }
    if (context.hasNewerMetadataSince(sinceNanos)) {
      return createRefusal(request, "is fetching newer metadata");
    }
    boolean isTableOutdated =
        metadata.version() > request.knownMetadataVersion()
            || (request.knownHistoryId() != null
                && !metadata.history().getCurrentId().equals(request.knownHistoryId()));
    ClusterMetadata base =
        isTableOutdated
            ? control.findEarlierMetadata(request.knownMetadataVersion(), request.knownHistoryId())
            : null;
    return new Response.Routing(
        request.requestId(),
        context.getClusterClock().getTimeMillis(),
        isTableOutdated && base == null ? updates.getTable(metadata) : null,
        isConfirmed(),
        base == null ? null : updates.getDelta(base, metadata));
  }

  private Response createRefusal(GetRouting request, String problem) {
    return context.createFailure(
        request, ErrorCode.UNAVAILABLE, "node " + context.getNodeId() + " " + problem);
  }

  /** A leader's heartbeat can wait out a pause in a socket buffer, but a proof cannot. */
  private boolean holdsLease() {
    return isConfirmed()
        && (replicaSet.getReplicas().isEmpty() || hasProofAfter(getLeaseStartNanos()));
  }

  private boolean hasProofAfter(long sinceNanos) {
    return replicaSet.getReplicas().stream()
        .anyMatch(replica -> replica.getGroup().getProofNanos() > sinceNanos);
  }

  private boolean isConfirmed() {
    return control.hasLeaderContact()
        && context.getLocalHistory().isOpen()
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
