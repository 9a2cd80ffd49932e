package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.control.NodeState;
import io.freshpipe.core.freshness.SourceClaim;
import io.freshpipe.core.freshness.SourceInstant;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.freshness.Watermark;
import io.freshpipe.core.raft.FrameStamp;
import io.freshpipe.core.transport.PeerChannel;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.SourcePart;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Floods declared sources' claims over the replication links and a ring. That needs no metadata
 * leader, and most claims ride on frames that are sent anyway.
 *
 * <p>The sender converts a claim's instants to the receiver's monotonic clock. It uses the reading
 * in that peer's last frame, which precedes the frame's receipt, so a delay only adds to the age.
 */
final class SourceGossip {
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STAMP_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ShardContext context;
  private final SourceWatermarks watermarks;
  private final SourceReports reports;
  private final ContactGaps gaps;
  private final Set<Map.Entry<SourceWatermarks.SourceId, SourcePart>> unsentParts = new HashSet<>();
  private final Map<Integer, FrameStamp> lastStamps = new HashMap<>();
  private List<Integer> peerIds = List.of();
  private long repeatDeadlineNanos;
  // The start of the process, or the last detection that its monotonic clock had stopped.
  private long clockStartNanos;

  SourceGossip(ShardContext context) {
    this.context = context;
    watermarks = context.getSourceWatermarks();
    clockStartNanos = context.getNowNanos();
    gaps = new ContactGaps(context);
    reports = new SourceReports(context, this);
  }

  SourceReports getReports() {
    return reports;
  }

  /** Returns the present, for an age that must not be understated. */
  static SourceInstant readClocks(ShardContext context) {
    return new SourceInstant(context.getNowNanos(), context.getClusterClock().getUpperTimeMillis());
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
    gaps.selectPeers(metadata);
  }

  /** Returns whether {@code readingNanos} is a past reading, with no known loss of time since. */
  boolean hasClockRunSince(long readingNanos) {
    return readingNanos >= clockStartNanos && readingNanos <= context.getNowNanos();
  }

  /** Dates {@code instant} back by the time that may be lost since {@code readingNanos}. */
  SourceInstant subtractLosses(SourceInstant instant, long readingNanos) {
    return instant.addOffset(-gaps.sumLossesSince(readingNanos));
  }

  /** Takes each frame before its messages. After a loss of time, the peers repeat the claims. */
  void onFrame(FrameStamp stamp) {
    FrameStamp previous = lastStamps.put(stamp.senderId(), stamp);
    long maxLossNanos = gaps.recordFrame(stamp, previous);
    if (maxLossNanos > 0) {
      watermarks.addOffset(-maxLossNanos);
    }
    long lossDetectedNanos = context.getClusterClock().getLossDetectedNanos();
    if (lossDetectedNanos >= clockStartNanos) {
      clockStartNanos = lossDetectedNanos + 1;
      watermarks.clearClaims();
    }
    if (previous == null && peerIds.contains(stamp.senderId())) {
      for (SourceClaim claim : watermarks.listNewestClaims()) {
        sendClaim(claim, stamp.senderId(), stamp.receivedNanos());
      }
    }
  }

  void requestFrames() {
    peerIds.forEach(context.getNetwork()::requestFrame);
  }

  /** Reads a peer's claim, and returns the action that adds it. */
  Consumer<FrameStamp> decodeClaim(ByteReader reader) {
    long baseNanos = reader.readLong();
    SourceClaim claim = SourceClaim.readFrom(reader);
    return stamp -> {
      if (hasClockRunSince(baseNanos)) {
        SourceInstant now = readClocks(context);
        // The sender may have lost time without knowing it.
        addClaim(
            claim.mapInstants(
                instant ->
                    subtractLosses(instant, baseNanos).limitTo(instant.clusterMillis(), now)));
      } else {
        context.getNetwork().requestFrame(stamp.senderId());
      }
    };
  }

  void addClaim(SourceClaim claim) {
    if (SourceWatermarks.isDeclared(claim.id(), context.getCatalog())
        && watermarks.addClaim(claim, context.getNowNanos())) {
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
        peerIds.forEach(peerId -> sendClaim(claim, peerId, nowNanos));
      }
    }
    unsentParts.clear();
  }

  private void sendClaim(SourceClaim claim, int peerId, long nowNanos) {
    FrameStamp stamp = lastStamps.get(peerId);
    if (stamp == null || nowNanos - stamp.receivedNanos() > STAMP_REFRESH_NANOS) {
      context.getNetwork().requestFrame(peerId);
    }
    if (stamp != null) {
      long driftNanos = Math.max(0, nowNanos - stamp.receivedNanos()) / Watermark.DRIFT_DIVISOR;
      long offsetNanos = stamp.senderNanos() - stamp.receivedNanos() - driftNanos;
      ByteWriter writer = context.getNetwork().beginMessage(peerId, PeerChannel.SOURCE);
      writer.writeLong(stamp.senderNanos());
      claim.mapInstants(instant -> instant.addOffset(offsetNanos)).writeTo(writer);
    }
  }
}
