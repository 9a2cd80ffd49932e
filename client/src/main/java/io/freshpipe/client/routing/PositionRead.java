package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadEvent.Position;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to read one key just before its decision's event. The first travels with the write.
 * Once that is acknowledged, any replica can find the position. If none serves it, the {@link
 * PendingRead} makes a {@code latest} read.
 */
final class PositionRead {
  private static final long ROUND_DELAY_NANOS = 20 * MILLISECOND;
  private static final long NO_OFFSET = 0;

  private final CoreContext context;
  private final ReplicaSelector selector;
  private final PendingRead read;
  private final long deadline;
  private final Runnable changeListener;
  private final Scheduler.Timer timer;
  private final Map<Integer, ReadAttempt> pendingAttempts = new HashMap<>();
  // The nodes that have failed in this round, and those that cannot serve the position at all.
  private final Set<Integer> failedNodes = new HashSet<>();
  private final Set<Integer> excludedNodes = new HashSet<>();
  private @Nullable Answer answer;
  private long acknowledgedOffset = NO_OFFSET;
  private long acknowledgedAt;
  private long endsAt = Long.MAX_VALUE;
  private boolean hasEnded;
  private boolean isOverdue;

  PositionRead(
      CoreContext context,
      ReplicaSelector selector,
      PendingRead read,
      long deadline,
      Runnable changeListener) {
    this.context = context;
    this.selector = selector;
    this.read = read;
    this.deadline = deadline;
    this.changeListener = changeListener;
    timer = context.scheduler().createTimer(this::sendNextAttempt);
    selector.getHedgeBudget().recordRead();
  }

  /** Returns null until the write has shown that the position is that of this decision's copy. */
  @Nullable Answer findAnswer() {
    return acknowledgedOffset == NO_OFFSET ? null : answer;
  }

  int getAnswerBytes() {
    return answer == null ? 0 : answer.context().features().length;
  }

  boolean hasFreshAnswer(long now) {
    Answer usableAnswer = findAnswer();
    return usableAnswer != null && read.isFresh(usableAnswer, now);
  }

  boolean hasEnded() {
    return hasEnded;
  }

  boolean needsLatestRead(long now) {
    return (hasEnded || isOverdue) && !hasFreshAnswer(now);
  }

  /** Starts the {@code latest} read beside the attempts, so that it can end before the deadline. */
  void markOverdue() {
    isOverdue = true;
  }

  void sendWithWrite(int nodeId) {
    if (!hasEnded && !pendingAttempts.containsKey(nodeId)) {
      sendAttempt(nodeId, Position.BEFORE_NEXT_WRITE);
    }
  }

  void onAppended() {
    read.onAppended();
  }

  void onAcknowledged(long offset) {
    acknowledgedOffset = offset;
    acknowledgedAt = context.scheduler().getNow();
    endsAt = acknowledgedAt + read.getMaxStalenessNanos();
    boolean expectsAnswer =
        pendingAttempts.keySet().stream().anyMatch(nodeId -> !isLagging(nodeId, acknowledgedAt));
    if (hasFreshAnswer(acknowledgedAt)) {
      selector.getPositionRoundTrips().addSample(0);
      endAttempts();
    } else if (!hasEnded) {
      timer.scheduleAfter(expectsAnswer ? selector.getPositionRoundTrips().getHedgeDelay() : 0);
    }
  }

  void endAttempts() {
    hasEnded = true;
    timer.cancel();
    changeListener.run();
  }

  /** Ends the attempts, and frees the features. An unanswered attempt still refers to the read. */
  void cancel() {
    hasEnded = true;
    timer.cancel();
    answer = null;
    pendingAttempts.values().forEach(ReadAttempt::abandonCheck);
  }

  private void sendNextAttempt() {
    long now = context.scheduler().getNow();
    List<Integer> candidates = new ArrayList<>(context.routing().getReplicas(read.getPartition()));
    candidates.removeAll(excludedNodes);
    if (candidates.isEmpty() || now >= endsAt) {
      endAttempts();
      return;
    }
    candidates.removeAll(failedNodes);
    candidates.removeAll(pendingAttempts.keySet());
    if (candidates.isEmpty()) {
      failedNodes.clear();
      timer.scheduleAfter(ROUND_DELAY_NANOS);
      return;
    }
    if (pendingAttempts.keySet().stream().allMatch(nodeId -> isLagging(nodeId, now))
        || selector
            .getHedgeBudget()
            .tryAcquire(now - acknowledgedAt >= PendingRead.OVERDUE_DELAY_NANOS)) {
      context.counters().hedgedReadCount.increment();
      sendAttempt(
          selector.selectHealthiest(candidates, read.getPartition(), now).get(0),
          Position.BEFORE_STORED_COPY);
    } else {
      context.counters().refusedHedgeCount.increment();
    }
    timer.scheduleAfter(selector.getPositionRoundTrips().getHedgeDelay());
  }

  private boolean isLagging(int nodeId, long now) {
    return selector.assessPenalty(nodeId, read.getPartition(), now)
        > ReplicaSelector.LAG_THRESHOLD_NANOS;
  }

  private void sendAttempt(int nodeId, Position position) {
    pendingAttempts.put(
        nodeId,
        read.sendPositionAttempt(
            nodeId,
            position,
            acknowledgedOffset,
            deadline,
            (arguments, response) -> onResponse(nodeId, position, arguments, response)));
  }

  private void onResponse(
      int nodeId, Position position, BoundArguments arguments, Response response) {
    long now = context.scheduler().getNow();
    ReadAttempt attempt = Objects.requireNonNull(pendingAttempts.remove(nodeId));
    Answer newAnswer = null;
    if (response instanceof Response.Context received) {
      context.routing().observeVersion(nodeId, received.metadataVersion());
      newAnswer = read.verifyAnswer(nodeId, arguments, received, attempt, now);
    }
    if (response instanceof Response.Failure failure) {
      context.routing().observeVersion(nodeId, failure.metadataVersion());
    }
    ErrorCode error = response instanceof Response.Failure failure ? failure.code() : null;
    if (error == ErrorCode.BEHIND) {
      selector.recordFailure(nodeId, read.getPartition(), now);
    }
    if (hasEnded) {
      return;
    }
    if (newAnswer != null && answer == null && acknowledgedOffset != NO_OFFSET) {
      selector
          .getPositionRoundTrips()
          .addSample(now - Math.max(acknowledgedAt, attempt.getSentAt()));
    }
    if (newAnswer != null && (answer == null || newAnswer.isFresherThan(answer))) {
      answer = newAnswer;
    }
    if (hasFreshAnswer(now) || isFinal(error)) {
      endAttempts();
    } else if (acknowledgedOffset != NO_OFFSET) {
      if (newAnswer != null || (position == Position.BEFORE_STORED_COPY && excludesNode(error))) {
        excludedNodes.add(nodeId);
        endsAt = Math.min(endsAt, now + PendingRead.GRACE_PERIOD_NANOS);
      }
      failedNodes.add(nodeId);
      timer.scheduleAfter(0);
    }
  }

  /** Returns whether every replica would give {@code error}, which the latest read then reports. */
  private static boolean isFinal(@Nullable ErrorCode error) {
    return error == ErrorCode.FORBIDDEN
        || error == ErrorCode.INVALID_REQUEST
        || error == ErrorCode.NULL_GROUP;
  }

  private static boolean excludesNode(@Nullable ErrorCode error) {
    return error == ErrorCode.POSITION_UNAVAILABLE
        || error == ErrorCode.ROW_TOO_LARGE
        || error == ErrorCode.UNKNOWN_VIEW
        || error == ErrorCode.VIEW_NOT_READY;
  }
}
