package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.Request.Read;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the clocks whose elapsed time the client adds to one read's bound. This node's clock may
 * have stopped since the proof instant, and the client's with it. If at most one machine is
 * suspended at a time, another machine's clock ran meanwhile. See journal/sum-of-two-clocks.md.
 *
 * @param isProvenByPoll whether a poll has shown that the answer has all accepted records
 */
record ClockCheck(ShardContext context, Read request, long arrivalNanos, boolean isProvenByPoll) {
  ClockCheck(ShardContext context, Read request, long arrivalNanos) {
    this(context, request, arrivalNanos, false);
  }

  static Response readClock(ShardContext context, long requestId) {
    return new Response.Clock(
        requestId, context.getNetwork().getIncarnation(), context.getNowNanos());
  }

  /** Returns the instant until which this node covers suspensions. The client covers the rest. */
  long findCoveredNanos(Watermark watermark, boolean hasSources) {
    long proofNanos = getProofNanos(watermark);
    if (proofNanos < arrivalNanos && request.latest() && !request.isBeforeEvent()) {
      return Math.min(arrivalNanos, context.getSuspensionBound().findConfirmedNanos());
    }
    return hasSources
        ? Math.min(proofNanos, context.getSuspensionBound().findConfirmedNanos())
        : proofNanos;
  }

  /** Returns the age of the proof, with the suspensions until {@code coveredNanos}. */
  long computeBoundNanos(Watermark watermark, long coveredNanos, long nowNanos) {
    return watermark.computeBoundNanos(nowNanos)
        + context.getSuspensionBound().computeMaxLossNanos(getProofNanos(watermark), coveredNanos);
  }

  private long getProofNanos(Watermark watermark) {
    return isProvenByPoll ? arrivalNanos : Math.min(watermark.proofNanos(), arrivalNanos);
  }

  /** Returns whether an answer would need a second clock only for the ages of its sources. */
  boolean needsClockOnlyForSources(Watermark watermark) {
    return findCoveredNanos(watermark, false) == arrivalNanos
        && findCoveredNanos(watermark, true) < arrivalNanos;
  }

  /** Returns the peers' last clock readings from before {@code coveredNanos}. */
  ClockBaselines createClockBaselines(long coveredNanos) {
    if (coveredNanos >= arrivalNanos) {
      // The answer has every event from before the read, whatever any clock has counted.
      return ClockBaselines.NONE;
    }
    ClusterMetadata metadata = Objects.requireNonNull(context.getMetadata());
    int ownId = context.getNodeId();
    String ownMachine = findMachine(metadata, ownId);
    List<Integer> hostIds = metadata.getPlacement(request.partition()).hosts();
    List<Integer> peerIds = new ArrayList<>(hostIds);
    peerIds.removeIf(id -> Objects.equals(findMachine(metadata, id), ownMachine));
    if (peerIds.isEmpty()) {
      // Clones of a virtual machine can have one name.
      peerIds = hostIds.stream().filter(id -> id != ownId).toList();
    }
    // An index node may share a machine with a replica under another name.
    boolean isBesideReplica = peerIds.size() < hostIds.size();
    return new ClockBaselines(
        isBesideReplica ? 1 : 2, context.getNetwork().listReadingsBefore(peerIds, coveredNanos));
  }

  private static @Nullable String findMachine(ClusterMetadata metadata, int nodeId) {
    NodeEntry node = metadata.findNode(nodeId);
    return node == null ? null : node.info().machine();
  }
}
