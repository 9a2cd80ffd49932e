package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.freshness.FreshnessBudget;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.serving.ReadSource;
import io.freshpipe.core.transport.SuspensionDetector;
import io.freshpipe.protocol.message.ClockLimits;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.Request.Read;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one session read a finite bound only once peers have shown that this node's clock ran since
 * the proof instant. The client's clock cannot show that, since it may have been suspended too. See
 * journal/bug-client-suspended-with-its-node.md.
 *
 * <p>A client that reads the peers' clocks itself gets {@link ClockLimits} at once instead.
 */
final class ClockCheck {
  /** For a client that sends no timeout: three quarters of its default for the whole read. */
  private static final int DEFAULT_TIMEOUT_MILLIS = 750;

  /** Such a client's {@code waitMillis} is the read's remaining time, capped at this value. */
  private static final int MAX_SESSION_WAIT_MILLIS = 50;

  private final ShardContext context;
  private final ReadSource stages;
  private final SuspensionDetector detector;
  private final Read request;
  private final long arrivalNanos;
  private List<Integer> askedPeerIds = List.of();
  private List<Integer> remotePeerIds = List.of();
  private int requiredEchoCount;
  private boolean hasRequestedEchoes;

  ClockCheck(ShardContext context, ReadSource stages, Read request, long arrivalNanos) {
    this.context = context;
    this.stages = stages;
    this.detector = context.getNetwork().getSuspensionDetector();
    this.request = request;
    this.arrivalNanos = arrivalNanos;
  }

  /** Returns this node's clock reading, unless a loss of its own could cancel a peer's. */
  static Response readClock(ShardContext context, long requestId) {
    long nowNanos = context.getNowNanos();
    if (context.getNetwork().getSuspensionDetector().hasRecentLoss(nowNanos)) {
      return new Response.Failure(
          requestId,
          ErrorCode.UNAVAILABLE,
          NodeAddress.NO_NODE,
          0,
          "the node's monotonic clock has recently lost time");
    }
    return new Response.Clock(requestId, context.getNetwork().getIncarnation(), nowNanos);
  }

  /** Returns whether the answer must wait. Then {@code retry} runs when a peer has replied. */
  boolean awaitPeers(Watermark watermark, long nowNanos, Runnable retry) {
    int timeoutMillis = selectTimeoutMillis();
    long proofNanos = watermark.proofNanos();
    if (isVerified(proofNanos)) {
      return false;
    }
    if (askedPeerIds.isEmpty()) {
      selectPeers();
    }
    if (canDelegateCheck(proofNanos, nowNanos)
        || nowNanos - arrivalNanos >= TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
      return false;
    }
    if (!hasRequestedEchoes) {
      hasRequestedEchoes = true;
      askedPeerIds.forEach(peerId -> detector.awaitEcho(peerId, nowNanos, retry));
      // Only a new proof ends the wait if the other machine is down, or a peer has just started.
      if (remotePeerIds.size() < askedPeerIds.size()
          || askedPeerIds.stream().filter(id -> detector.hasBaseline(id, proofNanos)).count()
              < requiredEchoCount) {
        stages.requestProof();
      }
    }
    if (request.clockCheckMillis() == 0 && areEchoesOverdue(timeoutMillis, nowNanos)) {
      return false;
    }
    // An answer that is stale in any case waits only for a peer that can still verify its bound.
    return watermark.computeBoundNanos(nowNanos) <= FreshnessBudget.NANOS
        || remotePeerIds.stream()
            .anyMatch(id -> detector.isVerified(id, proofNanos, nowNanos - FreshnessBudget.NANOS));
  }

  /**
   * Returns whether a waiting read must fail, since its client may time out first. That client
   * retries, and states its remaining time once that is short.
   */
  boolean needsRetry(long nowNanos) {
    return request.clockCheckMillis() == 0
        && request.waitMillis() >= MAX_SESSION_WAIT_MILLIS
        && areEchoesOverdue(MAX_SESSION_WAIT_MILLIS / 2, nowNanos);
  }

  /** Returns the watermark's bound, or the unproven one if that could omit a suspension. */
  long computeBoundNanos(Watermark watermark, long nowNanos) {
    if (isVerified(watermark.proofNanos())) {
      return watermark.computeBoundNanos(
          nowNanos + computeMaxLossNanos(watermark.proofNanos(), nowNanos));
    }
    return canDelegateCheck(watermark.proofNanos(), nowNanos)
        ? watermark.computeBoundNanos(nowNanos)
        : Response.Context.UNPROVEN_BOUND_NANOS;
  }

  /** Returns what the client must check before it uses the bound. */
  ClockLimits createClockLimits(Watermark watermark, long nowNanos) {
    long proofNanos = watermark.proofNanos();
    if (isVerified(proofNanos) || !canDelegateCheck(proofNanos, nowNanos)) {
      return ClockLimits.NONE;
    }
    List<ClockLimits.Peer> peers = new ArrayList<>();
    context
        .getNetwork()
        .getIncarnations(remotePeerIds)
        .forEach(
            (id, incarnation) ->
                detector
                    .findMaxClockNanos(id, proofNanos, nowNanos)
                    .ifPresent(limit -> peers.add(new ClockLimits.Peer(id, incarnation, limit))));
    return new ClockLimits(requiredEchoCount, peers);
  }

  private boolean canDelegateCheck(long proofNanos, long nowNanos) {
    return request.checksClockLimits()
        && remotePeerIds.stream()
                .filter(id -> detector.findMaxClockNanos(id, proofNanos, nowNanos).isPresent())
                .count()
            >= requiredEchoCount;
  }

  private boolean areEchoesOverdue(int delayMillis, long nowNanos) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    return askedPeerIds.stream()
        .allMatch(id -> detector.computeOverdueNanos(id, nowNanos) > delayNanos);
  }

  private int selectTimeoutMillis() {
    if (request.clockCheckMillis() > 0) {
      return request.clockCheckMillis();
    }
    return request.waitMillis() > 0 && request.waitMillis() < MAX_SESSION_WAIT_MILLIS
        ? request.waitMillis() * 3 / 4
        : DEFAULT_TIMEOUT_MILLIS;
  }

  /** Returns the lowest limit on an undetected loss that the required number of peers support. */
  private long computeMaxLossNanos(long proofNanos, long nowNanos) {
    if (needsNoCheck(proofNanos)) {
      return 0;
    }
    return Math.max(
        computeMaxLossNanos(
            remotePeerIds.stream().filter(id -> detector.isVerified(id, proofNanos, arrivalNanos)),
            proofNanos,
            nowNanos),
        computeMaxLossNanos(streamEchoingPeers(proofNanos), proofNanos, nowNanos));
  }

  private long computeMaxLossNanos(Stream<Integer> peerIds, long proofNanos, long nowNanos) {
    return peerIds
        .mapToLong(id -> detector.computeMaxLossNanos(id, proofNanos, nowNanos))
        .sorted()
        .limit(requiredEchoCount)
        .max()
        .orElseThrow();
  }

  private boolean needsNoCheck(long proofNanos) {
    return request.latest() || proofNanos >= arrivalNanos;
  }

  private boolean isVerified(long proofNanos) {
    if (needsNoCheck(proofNanos)) {
      return true;
    }
    return streamEchoingPeers(proofNanos).count() >= requiredEchoCount
        && remotePeerIds.stream().anyMatch(id -> detector.isVerified(id, proofNanos, arrivalNanos));
  }

  private Stream<Integer> streamEchoingPeers(long proofNanos) {
    return askedPeerIds.stream()
        .filter(id -> detector.hasEchoWithoutLoss(id, proofNanos, arrivalNanos));
  }

  /**
   * A peer on this machine would have been suspended too, so it verifies the clock only if all are.
   * An index node may share a machine with a replica unknowingly, so it needs the echoes of two.
   */
  private void selectPeers() {
    ClusterMetadata metadata = Objects.requireNonNull(context.getMetadata());
    String ownMachine = findMachine(metadata, context.getNodeId());
    List<Integer> hostIds = metadata.getPlacement(request.partition()).hosts();
    askedPeerIds = hostIds.stream().filter(id -> id != context.getNodeId()).toList();
    requiredEchoCount = hostIds.contains(context.getNodeId()) ? 1 : 2;
    List<Integer> remoteIds =
        askedPeerIds.stream()
            .filter(id -> !Objects.equals(findMachine(metadata, id), ownMachine))
            .toList();
    remotePeerIds = remoteIds.isEmpty() ? askedPeerIds : remoteIds;
  }

  private static @Nullable String findMachine(ClusterMetadata metadata, int nodeId) {
    NodeEntry node = metadata.findNode(nodeId);
    return node == null ? null : node.info().machine();
  }
}
