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
 */
record ClockCheck(ShardContext context, Read request, long arrivalNanos) {
  static Response readClock(ShardContext context, long requestId) {
    return new Response.Clock(
        requestId, context.getNetwork().getIncarnation(), context.getNowNanos());
  }

  /** Returns the instant from which the bound of an answer at {@code watermark} needs clocks. */
  long findCoveredNanos(Watermark watermark, boolean hasSources) {
    long coveredNanos =
        request.latest() && !request.isBeforeEvent()
            ? arrivalNanos
            : Math.min(watermark.proofNanos(), arrivalNanos);
    return hasSources
        ? Math.min(coveredNanos, context.getSuspensionBound().findConfirmedNanos())
        : coveredNanos;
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
