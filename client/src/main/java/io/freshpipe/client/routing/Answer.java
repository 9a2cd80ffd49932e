package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ColdRanks;
import io.freshpipe.protocol.message.Response;
import java.util.Locale;

/**
 * One replica's answer for a key.
 *
 * @param nodeBoundNanos the node's bound, plus the elapsed time on a second machine's clock
 */
record Answer(
    int nodeId,
    ViewDefinition view,
    Response.Context context,
    long nodeBoundNanos,
    long sentAt,
    long receivedAt) {
  /** Leaves room to add to a bound without overflow. */
  static final long MAX_BOUND_NANOS = Long.MAX_VALUE / 4;

  /** What old clock readings can add to a bound with no fault. */
  private static final long MAX_USUAL_GAP_NANOS = 500 * MILLISECOND;

  // Allows the client's clock to run 0.1% slow.
  static final long DRIFT_DIVISOR = 1000;

  /**
   * Returns the bound at {@code now}, rounded up. The node answered no earlier than {@code sentAt}.
   */
  long computeBoundMillis(long now) {
    long elapsed = now - sentAt;
    return (nodeBoundNanos + elapsed + elapsed / DRIFT_DIVISOR + MILLISECOND - 1) / MILLISECOND;
  }

  boolean isFresherThan(Answer other) {
    return sentAt - nodeBoundNanos > other.sentAt - other.nodeBoundNanos;
  }

  /** Names what adds most to the bound at {@code now}. */
  String describeLargestDelay(long now) {
    long peerElapsedNanos = nodeBoundNanos - context.boundNanos();
    if (now - sentAt > nodeBoundNanos) {
      return "most of it is the time since the request was sent";
    } else if (context.lacksSourceWatermark()) {
      return "source "
          + context.limitingSource()
          + " has not reported a watermark, so its age counts from 1970";
    } else if (peerElapsedNanos >= Response.Context.UNPROVEN_BOUND_NANOS) {
      return "the age is unknown, since no peer has confirmed that the node was not suspended; "
          + describeSlowestStage();
    } else if (context.limitingSource() != null) {
      return "source " + context.limitingSource() + " is behind";
    } else if (peerElapsedNanos > 2 * context.boundNanos() + MAX_USUAL_GAP_NANOS) {
      return "a peer's clock has counted "
          + peerElapsedNanos / MILLISECOND
          + " ms, so the node may have been suspended";
    }
    return describeSlowestStage();
  }

  private String describeSlowestStage() {
    return "the slowest stage is " + context.slowestStage().name().toLowerCase(Locale.ROOT);
  }

  Answer withoutFeatures() {
    Response.Context header =
        new Response.Context(
            context.requestId(),
            context.metadataVersion(),
            context.viewId(),
            context.offset(),
            context.evaluatedAt(),
            context.boundNanos(),
            context.slowestStage(),
            context.limitingSource(),
            new byte[0],
            context.viewFingerprint(),
            context.clockBaselines(),
            context.historyId(),
            context.group(),
            Response.UNKNOWN_LOAD,
            ColdRanks.NONE);
    return new Answer(nodeId, view, header, nodeBoundNanos, sentAt, receivedAt);
  }
}
