package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.transport.SuspensionDetector;
import io.freshpipe.protocol.message.Request.Read;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one read from being fresh until a peer has shown that this node's clock ran since the proof
 * instant. It applies if the client asks for it, because its own clock cannot show that, or if the
 * node has noticed a loss of time. See journal/bug-suspended-node-answers-fresh.md.
 */
final class ClockCheck {
  private static final long UNVERIFIED_BOUND_NANOS = FreshnessBudget.NANOS + 1;

  private final NodeContext context;
  private final Read request;
  private final long arrivalNanos;
  private List<Integer> askedPeerIds = List.of();

  ClockCheck(NodeContext context, Read request, long arrivalNanos) {
    this.context = context;
    this.request = request;
    this.arrivalNanos = arrivalNanos;
  }

  /** Returns whether the answer must wait. Then {@code retry} runs when a peer has replied. */
  boolean awaitPeers(Watermark watermark, long nowNanos, Runnable retry) {
    int timeoutMillis =
        request.clockCheckMillis() > 0 ? request.clockCheckMillis() : request.waitMillis() / 2;
    if (!isUnverified(watermark, nowNanos)
        || nowNanos - arrivalNanos >= TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
      return false;
    }
    if (askedPeerIds.isEmpty()) {
      askedPeerIds = selectPeerIds();
      for (int peerId : askedPeerIds) {
        context.getNetwork().requestFrame(peerId);
        context.getNetwork().getSuspensionDetector().awaitEcho(peerId, nowNanos, retry);
      }
    }
    return true;
  }

  /** Returns the watermark's bound, or one above the budget if that could be falsely fresh. */
  long computeBoundNanos(Watermark watermark, long nowNanos) {
    return isUnverified(watermark, nowNanos)
        ? UNVERIFIED_BOUND_NANOS
        : watermark.computeBoundNanos(nowNanos);
  }

  private boolean isUnverified(Watermark watermark, long nowNanos) {
    SuspensionDetector detector = context.getNetwork().getSuspensionDetector();
    long proofNanos = watermark.proofNanos();
    return (request.clockCheckMillis() > 0 || detector.hasLossAfter(proofNanos))
        && !request.latest()
        && proofNanos < arrivalNanos
        && watermark.computeBoundNanos(nowNanos) < UNVERIFIED_BOUND_NANOS
        && askedPeerIds.stream().noneMatch(id -> detector.isVerified(id, proofNanos, arrivalNanos));
  }

  /** A peer on this machine would have been suspended too, so it counts only if all are. */
  private List<Integer> selectPeerIds() {
    ClusterMetadata metadata = Objects.requireNonNull(context.getMetadata());
    String ownMachine = findMachine(metadata, context.getNodeId());
    List<Integer> peerIds =
        metadata.getPlacement(request.partition()).hosts().stream()
            .filter(id -> id != context.getNodeId())
            .toList();
    List<Integer> remoteIds =
        peerIds.stream()
            .filter(id -> !Objects.equals(findMachine(metadata, id), ownMachine))
            .toList();
    return remoteIds.isEmpty() ? peerIds : remoteIds;
  }

  private static @Nullable String findMachine(ClusterMetadata metadata, int nodeId) {
    NodeEntry node = metadata.findNode(nodeId);
    return node == null ? null : node.info().machine();
  }
}
