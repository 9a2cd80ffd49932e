package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.Request.Read;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Objects;

/**
 * Selects the clocks whose elapsed time the client adds to one read's bound. This node's clock may
 * have stopped since the proof instant, and the client's with it. If at most one machine is
 * suspended at a time, another machine's clock ran meanwhile. See journal/sum-of-clocks.md.
 *
 * @param isProvenByPoll whether a poll has shown that the answer has all accepted records
 */
record ClockCheck(ShardContext context, Read request, long arrivalNanos, boolean isProvenByPoll) {
  ClockCheck(ShardContext context, Read request, long arrivalNanos) {
    this(context, request, arrivalNanos, false);
  }

  static Response readClock(ShardContext context, long requestId) {
    return new Response.Clock(
        requestId, context.getSuspensionBound().createReading(context.getNowNanos()));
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
    SuspensionBound suspensionBound = context.getSuspensionBound();
    ClusterMetadata metadata = Objects.requireNonNull(context.getMetadata());
    return new ClockBaselines(
        suspensionBound.createReading(arrivalNanos),
        coveredNanos,
        coveredNanos == arrivalNanos
            ? List.of()
            : suspensionBound.listBaselines(metadata, request.partition(), coveredNanos));
  }
}
