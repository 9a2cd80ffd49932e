package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.SourceClaim;
import io.freshpipe.core.base.freshness.SourceInstant;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.transport.PeerChannel;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.ClockSum;
import io.freshpipe.protocol.message.SourcePart;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Floods declared sources' claims over the replication links and a ring. That needs no metadata
 * leader, and most claims ride on frames that are sent anyway.
 *
 * <p>The sender converts a claim's instants to the receiver's monotonic clock. It uses the reading
 * in a frame of that peer, which precedes the frame's receipt, so a delay only adds to the age. The
 * sender covers the suspensions until that receipt, and the receiver those from its reading on.
 */
final class SourceGossip {
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long READING_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ShardContext context;
  private final SourceWatermarks watermarks;
  private final SourceReports reports;
  private final SuspensionBound suspensionBound;
  private final Set<Map.Entry<SourceWatermarks.SourceId, SourcePart>> unsentParts = new HashSet<>();

  private List<Integer> peerIds = List.of();
  private long repeatDeadlineNanos;

  SourceGossip(ShardContext context) {
    this.context = context;
    watermarks = context.getSourceWatermarks();
    suspensionBound = context.getSuspensionBound();
    reports = new SourceReports(context, this);
  }

  SourceReports getReports() {
    return reports;
  }

  /** Returns the present, for an age that must not be understated. */
  static SourceInstant readClocks(ShardContext context) {
    long nowNanos = context.getNowNanos();
    return new SourceInstant(nowNanos, nowNanos, context.getClusterClock().getUpperTimeMillis());
  }

  static List<SourceWatermarks.Status> listStatuses(ShardContext context) {
    long confirmedNanos = context.getSuspensionBound().findConfirmedNanos();
    return context
        .getSourceWatermarks()
        .listStatuses(
            context.getCatalog(),
            context.getPartitionCount(),
            readClocks(context),
            instant -> context.getSuspensionBound().coverSuspensions(instant, confirmedNanos));
  }

  /**
   * The replication links need not connect all nodes. A ring with chords does, also beside a failed
   * node, and in few hops.
   */
  void selectPeers(ClusterMetadata metadata, List<Integer> replicationPeerIds) {
    Set<Integer> selectedIds = new LinkedHashSet<>(replicationPeerIds);
    List<Integer> ringIds =
        metadata.nodes().stream()
            .filter(
                node ->
                    node.id() == context.getNodeId()
                        || node.state() == NodeState.UP
                        || node.state() == NodeState.DRAINING)
            .map(NodeEntry::id)
            .toList();
    int ownIndex = ringIds.indexOf(context.getNodeId());
    for (int distance = 1; distance < ringIds.size(); distance *= distance == 1 ? 2 : 4) {
      selectedIds.add(ringIds.get((ownIndex + distance) % ringIds.size()));
    }
    peerIds = List.copyOf(selectedIds);
    suspensionBound.selectPeers(metadata, context.getNodeId(), peerIds);
  }

  /** Reads a peer's claim, and returns the action that adds it. */
  Consumer<FrameStamp> decodeClaim(ByteReader reader) {

    SourceClaim claim = SourceClaim.readFrom(reader);
    return _ -> {
      SourceInstant now = readClocks(context);
      // A claim from before this process had a peer's reading would hide later copies.
      if (suspensionBound.canCoverSince(claim.instants().commonValue().coveredNanos())) {
        addClaim(claim.mapInstants(instant -> instant.limitTo(instant.clusterMillis(), now)));
      }
    };
  }

  void addClaim(SourceClaim claim) {
    if (SourceWatermarks.isDeclared(claim.id(), context.getCatalog())
        && watermarks.addClaim(claim.adaptTo(context.getPartitionCount()), context.getNowNanos())) {
      unsentParts.add(Map.entry(claim.id(), claim.part()));
    }
  }

  void onTick(long nowNanos) {
    reports.sendDueReplies(nowNanos);
    boolean isRepeatDue = nowNanos >= repeatDeadlineNanos;
    if (isRepeatDue) {
      repeatDeadlineNanos = nowNanos + REPEAT_NANOS;
      watermarks.retainDeclared(context.getCatalog());
    } else if (unsentParts.isEmpty()) {
      return;
    }
    for (SourceClaim claim : watermarks.listNewestClaims()) {
      if (isRepeatDue || unsentParts.contains(Map.entry(claim.id(), claim.part()))) {
        peerIds.forEach(peerId -> sendClaim(claim, peerId, isRepeatDue, nowNanos));
      }
    }
    unsentParts.clear();
  }

  /**
   * Covering a short interval adds the gaps between frames to the age, so a new claim leaves that
   * to the receiver. A repeat covers it, for a receiver whose readings start later.
   */
  private ClockHistory.@Nullable Reading selectReading(
      ClockHistory history, SourceClaim claim, boolean isRepeat) {
    long confirmedNanos = suspensionBound.findConfirmedNanos();
    long coveredNanos = Math.min(confirmedNanos, claim.instants().commonValue().coveredNanos());
    ClockHistory.Reading reading = history.findReadingBefore(coveredNanos);
    return isRepeat || reading == null || coveredNanos - reading.receivedNanos() > REPEAT_NANOS
        ? history.findReadingBefore(confirmedNanos)
        : reading;
  }

  private void sendClaim(SourceClaim claim, int peerId, boolean isRepeat, long nowNanos) {
    ClockHistory history = context.getNetwork().getClockHistory(peerId);
    if (!history.hasReadingSince(nowNanos - READING_REFRESH_NANOS)) {
      context.getNetwork().requestFrame(peerId);
    }
    ClockHistory.Reading reading = selectReading(history, claim, isRepeat);
    if (reading != null) {
      long driftNanos = Math.max(0, nowNanos - reading.receivedNanos()) / ClockSum.DRIFT_DIVISOR;
      long offsetNanos = reading.peerNanos() - reading.receivedNanos() - driftNanos;
      claim
          .mapInstants(
              instant ->
                  suspensionBound
                      .coverSuspensions(instant, reading.receivedNanos() + 1)
                      .addOffset(offsetNanos, reading.peerNanos()))
          .writeTo(context.getNetwork().beginMessage(peerId, PeerChannel.SOURCE));
    }
  }
}
