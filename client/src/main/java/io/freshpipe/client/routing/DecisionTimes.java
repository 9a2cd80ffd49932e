package io.freshpipe.client.routing;

import io.freshpipe.client.DecisionTrace;
import io.freshpipe.client.DecisionTrace.Shedding;
import io.freshpipe.client.MissedPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The instants at which the steps of a {@link DecisionTrace} first ended. */
final class DecisionTimes {
  private final long calledAt;
  private final long dequeuedAt;
  private long preparedAt = Long.MAX_VALUE;
  private long firstAcknowledgedAt = Long.MAX_VALUE;
  private long writtenAt = Long.MAX_VALUE;
  private long settledAt = Long.MAX_VALUE;

  DecisionTimes(long calledAt, long dequeuedAt) {
    this.calledAt = calledAt;
    this.dequeuedAt = dequeuedAt;
  }

  void recordPreparation(long now) {
    preparedAt = Math.min(preparedAt, now);
  }

  void recordAcknowledgment(long now) {
    firstAcknowledgedAt = Math.min(firstAcknowledgedAt, now);
  }

  /** Records that the decision waits for no write. */
  void recordWriteEnd(long now) {
    recordAcknowledgment(now);
    writtenAt = Math.min(writtenAt, now);
  }

  void recordSettlement(long now) {
    recordWriteEnd(now);
    settledAt = Math.min(settledAt, Math.max(writtenAt, now));
  }

  /** Ends the step that is running at {@code now}. */
  DecisionTrace createTrace(
      @Nullable Shedding shedding, List<MissedPosition> missedPositions, long now) {
    recordPreparation(now);
    recordSettlement(now);
    return new DecisionTrace(
        dequeuedAt - calledAt,
        preparedAt - dequeuedAt,
        firstAcknowledgedAt - preparedAt,
        writtenAt - firstAcknowledgedAt,
        settledAt - writtenAt,
        now - settledAt,
        shedding,
        missedPositions);
  }
}
