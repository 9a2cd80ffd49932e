package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.control.NodeEntry;
import io.freshpipe.core.control.NodeState;
import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.freshness.SourceWatermarks.Claim;
import io.freshpipe.core.freshness.SourceWatermarks.SourceId;
import io.freshpipe.core.transport.PeerChannel;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes declared sources' reports, and floods them over the replication links and a ring. That
 * needs no metadata leader, and most claims ride on frames that are sent anyway.
 */
final class SourceGossip {
  private static final long MAX_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(5);
  private static final long ISOLATION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * The reply waits a few hops and a proof, so that the reporter's next read includes its claim.
   */
  private static final long REPLY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final NodeContext context;
  private final SourceWatermarks watermarks;
  private final Set<Claim> unsentClaims = new HashSet<>();
  private final ArrayDeque<DelayedReply> delayedReplies = new ArrayDeque<>();
  private List<Integer> peerIds = List.of();
  private long repeatDeadlineNanos;

  private record DelayedReply(long dueNanos, Runnable send) {}

  SourceGossip(NodeContext context) {
    this.context = context;
    watermarks = context.getSourceWatermarks();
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
  }

  void onReport(Request.ReportSource report, Consumer<Response> reply) {
    StreamSchema stream = context.getCatalog().findStream(report.streamId());
    long nowMillis = context.getClusterClock().getTimeMillis();
    if (stream == null
        || !stream.sources().contains(report.source())
        || !context.getClusterClock().isTrusted()) {
      reply.accept(
          context.createFailure(
              report,
              ErrorCode.UNAVAILABLE,
              "node "
                  + context.getNodeId()
                  + " does not yet know source "
                  + report.source()
                  + " or the cluster time"));
    } else if (report.watermark().commonValue() > nowMillis + MAX_LEAD_MILLIS) {
      reply.accept(
          context.createFailure(
              report,
              ErrorCode.INVALID_REQUEST,
              "event_time "
                  + report.watermark().commonValue()
                  + " is more than 5 minutes ahead of cluster time "
                  + nowMillis));
    } else {
      SourceId id = new SourceId(stream.id(), report.source());
      if (report.watermark().commonValue() != 0) {
        addClaim(createClaim(id, report.watermark(), nowMillis));
      }
      Response response =
          context.getPeerVersions().hasFrameSentSince(context.getNowNanos() - ISOLATION_NANOS)
              ? new Response.SourceWatermark(report.requestId(), getHighestWatermark(id))
              : context.createFailure(
                  report,
                  ErrorCode.UNAVAILABLE,
                  "node " + context.getNodeId() + " reaches no peer to pass the watermark to");
      delayedReplies.addLast(
          new DelayedReply(
              context.getNowNanos() + REPLY_DELAY_NANOS, () -> reply.accept(response)));
    }
  }

  private static Claim createClaim(
      SourceId id, PartitionedWatermark<Long> watermark, long nowMillis) {
    return new Claim(
        id,
        watermark.mapValues(
            time -> new SourceWatermarks.Progress(time, Math.min(time, nowMillis))));
  }

  private PartitionedWatermark<Long> getHighestWatermark(SourceId id) {
    Claim claim = watermarks.findNewestClaim(id);
    return claim == null
        ? PartitionedWatermark.of(0L)
        : claim.progress().mapValues(SourceWatermarks.Progress::eventTime);
  }

  void addClaim(Claim claim) {
    Claim merged =
        SourceWatermarks.isDeclared(claim.id(), context.getCatalog())
            ? watermarks.addClaim(claim, context.getNowNanos())
            : null;
    if (merged != null) {
      unsentClaims.add(merged);
    }
  }

  void onTick(long nowNanos) {
    while (!delayedReplies.isEmpty() && delayedReplies.getFirst().dueNanos() <= nowNanos) {
      delayedReplies.removeFirst().send().run();
    }
    if (nowNanos >= repeatDeadlineNanos) {
      repeatDeadlineNanos = nowNanos + REPEAT_NANOS;
      watermarks.retainDeclared(context.getCatalog());
      unsentClaims.addAll(watermarks.getNewestClaims());
    }
    if (unsentClaims.isEmpty()) {
      return;
    }
    for (Claim claim :
        watermarks.getNewestClaims().stream().filter(unsentClaims::contains).toList()) {
      peerIds.forEach(
          peerId -> claim.writeTo(context.getNetwork().beginMessage(peerId, PeerChannel.SOURCE)));
    }
    unsentClaims.clear();
  }
}
