package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.MissedPosition.Cause;
import io.freshpipe.client.Session;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadEvent.Position;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to read one key just before its decision's event. The first travels with the write.
 * Once that is acknowledged, any replica can find the position. If none serves it, the {@link
 * PendingRead} makes a fallback read.
 */
final class PositionRead {
  private static final long ROUND_DELAY_NANOS = 20 * MILLISECOND;
  private static final long NO_OFFSET = 0;

  private final CoreContext context;
  private final ReplicaSelector selector;
  private final PendingRead read;
  private final ReadTarget target;
  private final Session session;
  private final Session.KeyFloor floor;
  private final Session.DecisionRecord record;
  private final long deadline;
  private final Runnable changeListener;
  private final Scheduler.Timer timer;
  private final List<ReadAttempt> pendingAttempts = new ArrayList<>(1);
  // The nodes that have failed in this round, and those that cannot serve the position at all.
  private final NodeIdSet failedNodes = new NodeIdSet();
  private final NodeIdSet excludedNodes = new NodeIdSet();
  private @Nullable Answer answer;
  private long acknowledgedOffset = NO_OFFSET;
  private long acknowledgedAt;
  private long endsAt = Long.MAX_VALUE;
  private @Nullable String shedError;
  private int hedgeCount;
  // The attempts that travelled with the write.
  private int sendCount;
  private int lastLeaderId;
  private long lastSentAt;
  private boolean hasRefusal;
  private boolean hasEnded;
  private boolean isCancelled;
  private boolean isAppended;
  private boolean isOverdue;
  // Whether the write has shown that there is no position.
  private boolean isAbandoned;
  private boolean isResumed;
  private long overdueAt;
  // What the session had observed when the event was first sent.
  private long firstSendOffset;

  PositionRead(
      CoreContext context,
      ReplicaSelector selector,
      PendingRead read,
      ReadTarget target,
      Session session,
      Session.KeyFloor floor,
      Session.DecisionRecord record,
      boolean isRetry,
      long deadline,
      Runnable changeListener) {
    this.context = context;
    this.selector = selector;
    this.read = read;
    this.target = target;
    this.session = session;
    this.floor = floor;
    this.record = record;
    this.deadline = deadline;
    this.changeListener = changeListener;
    timer = context.scheduler().createTimer(this::sendNextAttempt);
    long now = context.scheduler().getNow();
    context.attemptBudget().recordRead(now);
    synchronized (session) {
      int partition =
          target.computePartition(session.enterPartitionCount(target.getPartitionCount()));
      firstSendOffset = session.beginDecision(floor, record, partition, isRetry, now);
    }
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

  /**
   * A {@code latest} read costs more than a shed position, which any replica can serve once the
   * write is acknowledged.
   */
  boolean needsFallback(long now) {
    return (hasEnded || isOverdue)
        && !hasFreshAnswer(now)
        && (shedError == null
            || !read.isLatest()
            || (!hasEnded && acknowledgedOffset == NO_OFFSET));
  }

  /**
   * Returns whether the position precedes an earlier result for the key, of the decision or the
   * session, or what the session had observed before it sent the event.
   */
  boolean isBehind(long previousReadOffset) {
    Answer position = findAnswer();
    return position != null
        && (position.context().offset() < Math.max(firstSendOffset, previousReadOffset)
            || position.context().offset() < floor.getOffset());
  }

  /** Returns the result for which later ones wait until there is an answer. */
  DeliveryOrder.PendingResult createUnknownResult() {
    return new DeliveryOrder.PendingResult(
        floor, DeliveryOrder.UNKNOWN_OFFSET, firstSendOffset, /* isPosition= */ true);
  }

  /** Lets a retry of the event continue this call. */
  void recordFirstSend(long now) {
    session.recordFirstSend(floor, record, firstSendOffset, now);
  }

  /** Returns the {@code candidates} that are not already late with the position, or else all. */
  List<Integer> preferOtherNodes(List<Integer> candidates) {
    List<Integer> others = new ArrayList<>(candidates);
    others.removeIf(nodeId -> isPending(nodeId) || excludedNodes.contains(nodeId));
    return others.isEmpty() || hasEnded ? candidates : others;
  }

  /**
   * Returns whether {@code other} is a {@code latest} answer for the call. A record that the call
   * appended follows every write that was acknowledged before it.
   */
  boolean isCoveredBy(Answer other) {
    Answer position = findAnswer();
    return isAppended
        && position != null
        && other.context().offset() >= acknowledgedOffset
        && other.view().id() == position.view().id()
        && other.context().metadataVersion() >= position.context().metadataVersion();
  }

  /** Returns why there is no fresh answer. */
  Cause classifyWait(long now) {
    if (shedError != null) {
      return Cause.NODE_SHED;
    } else if (findAnswer() != null) {
      return Cause.STALE;
    } else if (hasEnded) {
      return Cause.UNAVAILABLE;
    } else if (acknowledgedOffset != NO_OFFSET) {
      return pendingAttempts.stream().anyMatch(ReadAttempt::hasUnverifiedAnswer)
          ? Cause.CLOCKS
          : Cause.READ;
    } else if (sendCount == 0) {
      return Cause.UNSENT;
    } else if (sendCount > 1 || hasRefusal) {
      return Cause.LEADER_CHANGE;
    }
    return context.pool().getEndpoint(lastLeaderId).getUnansweredNanos() > (now - lastSentAt) / 2
        ? Cause.LEADER_SILENT
        : Cause.COMMIT;
  }

  /** Returns why an overloaded node did not serve the position, or null. */
  @Nullable String findShedError() {
    return shedError;
  }

  /** Starts the fallback beside the attempts, so that it can end before the deadline. */
  void markOverdue() {
    isOverdue = true;
    overdueAt = context.scheduler().getNow();
  }

  /** Returns how long the fallback has been due. */
  long measureOverdueNanos(long now) {
    return now - overdueAt;
  }

  void sendWithWrite(int nodeId) {
    if (!hasEnded && !isPending(nodeId)) {
      sendCount++;
      lastLeaderId = nodeId;
      lastSentAt = context.scheduler().getNow();
      sendAttempt(nodeId, Position.BEFORE_NEXT_WRITE);
    }
  }

  /**
   * A record that this call appended follows all results from before the call, also those whose
   * offsets the session has dropped. {@link #floor} has the later ones.
   */
  void onAppended() {
    isAppended = true;
    if (firstSendOffset == Long.MAX_VALUE) {
      firstSendOffset = 0;
    }
  }

  void onAcknowledged(long offset) {
    acknowledgedOffset = offset;
    acknowledgedAt = context.scheduler().getNow();
    endsAt = acknowledgedAt + read.getMaxStalenessNanos();

    if (hasFreshAnswer(acknowledgedAt)) {
      selector.getPositionRoundTrips().addSample(0);
      endAttempts();
    } else if (!hasEnded) {
      // The leader has just responded, so an earlier hedge rarely wins.
      long delayNanos =
          Math.min(
              selector.getPositionRoundTrips().getOverdueDelay(), (deadline - acknowledgedAt) / 3);
      timer.scheduleAfter(expectsAnswer(acknowledgedAt) ? delayNanos : 0);
    }
  }

  /** Takes over what a cancelled read of the same record knows of the write. */
  void resumeFrom(PositionRead previous) {
    isResumed = true;
    firstSendOffset = previous.firstSendOffset;
    isAppended = previous.isAppended;
    isOverdue = previous.isOverdue;
    recordFirstSend(context.scheduler().getNow());
    if (previous.isAbandoned) {
      abandonPosition();
    } else if (previous.acknowledgedOffset != NO_OFFSET) {
      onAcknowledged(previous.acknowledgedOffset);
    }
  }

  void abandonPosition() {
    isAbandoned = true;
    endAttempts();
  }

  void endAttempts() {
    hasEnded = true;
    timer.cancel();
    changeListener.run();
  }

  /** Ends the attempts, and frees the features. An unanswered attempt still refers to the read. */
  void cancel() {
    isCancelled = true;
    hasEnded = true;
    timer.cancel();
    answer = null;
    for (ReadAttempt attempt : pendingAttempts) {
      // An abandoned check never reaches the handler.
      if (!attempt.hasUnverifiedAnswer()) {
        context.admission().addExpiredPositions(attempt.getNodeId(), 1);
      }
      attempt.abandonCheck();
    }
  }

  private void sendNextAttempt() {
    long now = context.scheduler().getNow();
    List<Integer> candidates = new ArrayList<>(context.routing().getReplicas(read.getPartition()));
    candidates.removeIf(excludedNodes::contains);
    if (shedError != null) {
      candidates.removeIf(nodeId -> context.admission().isLimited(nodeId, now));
    }
    if (candidates.isEmpty() || now >= endsAt) {
      endAttempts();
      return;
    }
    candidates.removeIf(nodeId -> failedNodes.contains(nodeId) || isPending(nodeId));
    if (candidates.isEmpty()) {
      failedNodes.clear();
      timer.scheduleAfter(ROUND_DELAY_NANOS);
      return;
    }
    candidates =
        pendingAttempts.isEmpty()
            ? selector.selectHealthiest(candidates, read.getPartition(), now)
            : selector.selectHedgeTargets(
                candidates, read.getPartition(), now - acknowledgedAt, now);
    long delayNanos = selector.getPositionRoundTrips().getHedgeDelay();
    if (!candidates.isEmpty()
        && context.attemptBudget().tryAcquire(computeShare(candidates, now), now)) {
      context.counters().hedgedReadCount.increment();
      hedgeCount++;
      sendAttempt(selector.selectLeastLoaded(candidates, now), Position.BEFORE_STORED_COPY);
    } else if (shedError != null && pendingAttempts.isEmpty()) {
      endAttempts();
      return;
    } else {
      context.counters().refusedHedgeCount.add(candidates.isEmpty() ? 0 : 1);
      delayNanos = Math.max(delayNanos, (now - acknowledgedAt) / 2);
    }
    timer.scheduleAfter(delayNanos);
  }

  /** Returns the share of the budget that an attempt on one of {@code candidates} may use. */
  private double computeShare(List<Integer> candidates, long now) {
    long overdueNanos = now - acknowledgedAt - PendingRead.OVERDUE_DELAY_NANOS;
    if (isResumed && sendCount + hedgeCount == 0) {
      return AttemptBudget.UNLIMITED_SHARE;
    } else if (shedError != null
        || hedgeCount >= context.routing().getReplicas(read.getPartition()).size()) {
      return AttemptBudget.RETRY_SHARE;
    } else if (overdueNanos < 0 && expectsAnswer(now)) {
      return selector.areAllSaturated(candidates, now) ? 0 : AttemptBudget.EARLY_SHARE;
    }
    return AttemptBudget.computeOverdueShare(overdueNanos);
  }

  private boolean expectsAnswer(long now) {
    for (ReadAttempt attempt : pendingAttempts) {
      if (!isLagging(attempt.getNodeId(), now)) {
        return true;
      }
    }
    return false;
  }

  private boolean isPending(int nodeId) {
    for (ReadAttempt attempt : pendingAttempts) {
      if (attempt.getNodeId() == nodeId) {
        return true;
      }
    }
    return false;
  }

  private boolean isLagging(int nodeId, long now) {
    return selector.assessPenalty(nodeId, read.getPartition(), now)
        > context.remoteClocks().getLagThresholdNanos();
  }

  private void sendAttempt(int nodeId, Position position) {
    long now = context.scheduler().getNow();
    BoundArguments arguments = target.getArguments();
    long minOffset = acknowledgedOffset;
    ReadAttempt attempt =
        new ReadAttempt(
            context,
            read,
            nodeId,
            new ClockReadings(
                context, now, selector.getHedgeDelay(false), read.getMaxStalenessNanos()),
            now,
            deadline,
            (id, isFallback) ->
                target.createRequest(
                    id,
                    arguments.values(),
                    position,
                    minOffset,
                    deadline,
                    /* readsLatest= */ false,
                    /* isFallback= */ false),
            (answered, response) -> onResponse(answered, position, arguments, response));
    pendingAttempts.add(attempt);
    if (position == Position.BEFORE_STORED_COPY) {
      attempt.prepareReadings();
    }
    attempt.sendRequest();
  }

  private void onResponse(
      ReadAttempt attempt, Position position, BoundArguments arguments, Response response) {
    long now = context.scheduler().getNow();
    int nodeId = attempt.getNodeId();
    pendingAttempts.remove(attempt);
    if (isCancelled) {
      context.admission().addExpiredPositions(nodeId, -1);
    }
    Answer newAnswer = null;
    if (response instanceof Response.Context received) {
      context.routing().observeVersion(nodeId, received.metadataVersion());
      newAnswer = target.verifyAnswer(nodeId, arguments, received, attempt, now);
    }
    if (response instanceof Response.Failure failure) {
      context.routing().observeVersion(nodeId, failure.metadataVersion());
    }
    ErrorCode error = response instanceof Response.Failure failure ? failure.code() : null;
    if (position == Position.BEFORE_NEXT_WRITE
        && (error == null || error == ErrorCode.THROTTLED || error == ErrorCode.BEHIND)) {
      // A position also expires while it waits for a slow commit.
      boolean isShed = error == ErrorCode.THROTTLED && now < deadline;
      context
          .admission()
          .recordPosition(nodeId, isShed, attempt.getSentAt(), read.getTimeoutNanos(), now);
    }
    hasRefusal |= error == ErrorCode.POSITION_UNAVAILABLE || error == ErrorCode.UNAVAILABLE;
    if (error == ErrorCode.BEHIND) {
      selector.recordFailure(nodeId, read.getPartition(), now);
    }
    if (hasEnded) {
      return;
    }
    if (response instanceof Response.Failure failure && error == ErrorCode.THROTTLED) {
      shedError = "node " + nodeId + ": " + failure.message();
      excludedNodes.add(nodeId);
    } else if (response instanceof Response.Failure failure
        && error == ErrorCode.NULL_GROUP
        && position == Position.BEFORE_STORED_COPY) {
      // The retry's own fields may have a group.
      target.getFailures().recordNullGroup(failure);
    }
    if (newAnswer != null && answer == null && acknowledgedOffset != NO_OFFSET) {
      selector
          .getPositionRoundTrips()
          .addSample(now - Math.max(acknowledgedAt, attempt.getSentAt()));
    }
    if (newAnswer != null && (answer == null || newAnswer.isFresherThan(answer))) {
      answer = newAnswer;
    }
    if (hasFreshAnswer(now) && position == Position.BEFORE_STORED_COPY) {
      context.counters().wonHedgeCount.increment();
      context.attemptBudget().recordWin(attempt.showsSpareCapacity(!pendingAttempts.isEmpty()));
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
