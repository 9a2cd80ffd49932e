package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.SourceClaim;
import io.freshpipe.core.base.freshness.SourceInstant;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.base.freshness.SourceWatermarks.SourceId;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourceProgress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Issues barriers to declared sources, and turns the reports that echo them into claims. */
final class SourceReports {
  private static final long MAX_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(5);
  private static final long MAX_CONTACT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long ISOLATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The reply waits a few hops and a proof, so that the reporter's next read includes its claim.
   */
  private static final long REPLY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final ShardContext context;
  private final SourceGossip gossip;
  private final ArrayDeque<PendingReply> pendingReplies = new ArrayDeque<>();

  private record PendingReply(
      Request.ReportSource report, Consumer<Response> reply, long receivedNanos) {}

  SourceReports(ShardContext context, SourceGossip gossip) {
    this.context = context;
    this.gossip = gossip;
  }

  void onReport(Request.ReportSource report, Consumer<Response> reply) {
    Response refusal = findRefusal(report);
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    if (isOwnBarrier(report.progress().barrier())) {
      gossip.addClaim(createClaim(getSourceId(report), report.progress()));
    }
    long nowNanos = context.getNowNanos();
    if (!hasPeerContact(nowNanos)) {
      context.getSuspensionBound().requestFrames();
    } else if (report.progress().equals(SourceProgress.NONE)) {
      reply.accept(createReply(report));
      return;
    }
    pendingReplies.addLast(new PendingReply(report, reply, nowNanos));
  }

  /** A node with no peer withholds its replies, so that the reporter takes another's barrier. */
  void sendDueReplies(long nowNanos) {
    while (!pendingReplies.isEmpty()) {
      PendingReply pending = pendingReplies.getFirst();
      boolean hasPeer = hasPeerContact(pending.receivedNanos());
      if (nowNanos - pending.receivedNanos() < (hasPeer ? REPLY_DELAY_NANOS : ISOLATION_NANOS)) {
        return;
      }
      pendingReplies.removeFirst();
      pending
          .reply()
          .accept(
              hasPeer
                  ? createReply(pending.report())
                  : context.createFailure(
                      pending.report(),
                      ErrorCode.UNAVAILABLE,
                      "node " + context.getNodeId() + " reaches no peer to pass the watermark to"));
    }
  }

  private boolean hasPeerContact(long receivedNanos) {
    return context.getPeerVersions().hasFrameSentSince(receivedNanos - MAX_CONTACT_AGE_NANOS);
  }

  private @Nullable Response findRefusal(Request.ReportSource report) {
    SourceProgress progress = report.progress();
    long nowMillis = context.getClusterClock().getTimeMillis();
    if (!SourceWatermarks.isDeclared(getSourceId(report), context.getCatalog())
        || !context.getClusterClock().isTrusted()) {
      return context.createFailure(
          report,
          ErrorCode.UNAVAILABLE,
          "node %d does not yet know source %s or the cluster time"
              .formatted(context.getNodeId(), report.source()));
    } else if (progress.barrier().equals(Barrier.NONE) && !progress.equals(SourceProgress.NONE)) {
      return context.createFailure(
          report,
          ErrorCode.INVALID_REQUEST,
          "the report has no barrier; call fetchBarrier, and report its barrier once all input that"
              + " existed then is acknowledged");
    } else if (progress.eventTimes().commonValue() > nowMillis + MAX_LEAD_MILLIS) {
      return context.createFailure(
          report,
          ErrorCode.INVALID_REQUEST,
          "event_time %d is more than 5 minutes ahead of cluster time %d"
              .formatted(progress.eventTimes().commonValue(), nowMillis));
    }
    return null;
  }

  private Response createReply(Request.ReportSource report) {
    return new Response.SourceWatermark(
        report.requestId(),
        context.getSourceWatermarks().getHighestEventTimes(getSourceId(report)),
        new Barrier(
            context.getNodeId(),
            context.getNetwork().getIncarnation(),
            context.getNowNanos(),
            context.getClusterClock().getTimeMillis()),
        isOwnBarrier(report.progress().barrier()));
  }

  private boolean isOwnBarrier(Barrier barrier) {
    return barrier.incarnation() == context.getNetwork().getIncarnation()
        && barrier.clockNanos() <= context.getNowNanos();
  }

  private SourceClaim createClaim(SourceId id, SourceProgress progress) {
    // Unless a report names its count, a listed partition stands for all that were split from it.
    int initialCount = context.getSplit().initialCount();
    PartitionedWatermark<Long> eventTimes =
        progress.eventTimes().partitionCount() == 0
            ? progress.eventTimes().withPartitionCount(initialCount)
            : progress.eventTimes();
    int partitionCount =
        progress.olderBarriers().isEmpty()
            ? eventTimes.partitionCount()
            : progress.partitionCount() == 0 ? initialCount : progress.partitionCount();
    PartitionedWatermark<Long> listedTimes = eventTimes.withPartitionCount(partitionCount);
    SourceInstant now = SourceGossip.readClocks(context);
    Map<Integer, SourceInstant> olderInstants = new HashMap<>();
    Stream.concat(
            listedTimes.lowerValues().keySet().stream(), progress.olderBarriers().keySet().stream())
        .forEach(
            partition ->
                olderInstants.put(
                    partition,
                    computeInstant(
                        progress.getBarrier(partition), listedTimes.getValue(partition), now)));
    SourceInstant commonInstant =
        computeInstant(progress.barrier(), listedTimes.commonValue(), now);
    return SourceClaim.forReport(
        id,
        progress.part(),
        eventTimes,
        new PartitionedWatermark<>(commonInstant, olderInstants, partitionCount),
        progress.keyCount());
  }

  private SourceInstant computeInstant(Barrier barrier, long eventTime, SourceInstant now) {
    SuspensionBound suspensionBound = context.getSuspensionBound();
    boolean hasEventTime = eventTime != SourceProgress.NO_EVENT_TIMES.commonValue();
    return isOwnBarrier(barrier)
        ? suspensionBound
            .coverSuspensions(
                new SourceInstant(
                    barrier.clockNanos(), barrier.clockNanos(), barrier.clusterMillis()),
                suspensionBound.findConfirmedNanos())
            .limitTo(hasEventTime ? eventTime : Long.MAX_VALUE, now)
        : SourceInstant.NONE;
  }

  private static SourceId getSourceId(Request.ReportSource report) {
    return new SourceId(report.streamId(), report.source());
  }
}
