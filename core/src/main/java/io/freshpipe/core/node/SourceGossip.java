package io.freshpipe.core.node;

import io.freshpipe.core.freshness.SourceWatermarks;
import io.freshpipe.core.freshness.SourceWatermarks.Claim;
import io.freshpipe.core.freshness.SourceWatermarks.SourceId;
import io.freshpipe.core.transport.PeerChannel;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes declared sources' reports, and floods them over the replication links. That needs no
 * metadata leader, and the claims ride on frames that are sent anyway.
 */
final class SourceGossip {
  private static final long MAX_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(5);
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * The reply waits a few hops and a proof, so that the reporter's next read includes its claim.
   */
  private static final long REPLY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final NodeContext context;
  private final SourceWatermarks watermarks;
  private final Map<SourceId, Claim> unsentClaims = new LinkedHashMap<>();
  private final ArrayDeque<DelayedReply> delayedReplies = new ArrayDeque<>();
  private List<Integer> peerIds = List.of();
  private long repeatDeadlineNanos;

  private record DelayedReply(long dueNanos, Runnable send) {}

  SourceGossip(NodeContext context) {
    this.context = context;
    watermarks = context.getSourceWatermarks();
  }

  void setPeerIds(List<Integer> peerIds) {
    this.peerIds = peerIds;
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
      addClaim(
          new Claim(
              id,
              report
                  .watermark()
                  .mapValues(
                      time -> new SourceWatermarks.Progress(time, Math.min(time, nowMillis)))));
      Response response =
          new Response.SourceWatermark(
              report.requestId(),
              Objects.requireNonNull(watermarks.findNewestClaim(id))
                  .progress()
                  .commonValue()
                  .eventTime());
      delayedReplies.addLast(
          new DelayedReply(
              context.getNowNanos() + REPLY_DELAY_NANOS, () -> reply.accept(response)));
    }
  }

  void addClaim(Claim claim) {
    Claim merged =
        SourceWatermarks.isDeclared(claim.id(), context.getCatalog())
            ? watermarks.addClaim(claim, context.getNowNanos())
            : null;
    if (merged != null) {
      unsentClaims.put(claim.id(), merged);
    }
  }

  void onTick(long nowNanos) {
    while (!delayedReplies.isEmpty() && delayedReplies.getFirst().dueNanos() <= nowNanos) {
      delayedReplies.removeFirst().send().run();
    }
    if (nowNanos >= repeatDeadlineNanos) {
      repeatDeadlineNanos = nowNanos + REPEAT_NANOS;
      watermarks.retainDeclared(context.getCatalog());
      watermarks.getNewestClaims().forEach(claim -> unsentClaims.put(claim.id(), claim));
    }
    for (Claim claim : unsentClaims.values()) {
      peerIds.forEach(
          peerId -> claim.writeTo(context.getNetwork().beginMessage(peerId, PeerChannel.SOURCE)));
    }
    unsentClaims.clear();
  }
}
