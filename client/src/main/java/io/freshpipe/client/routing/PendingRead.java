package io.freshpipe.client.routing;

import static io.freshpipe.client.routing.Scheduler.MILLISECOND;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.Limits;
import io.freshpipe.client.MissedPosition;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadEvent.Position;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The read of one key: its requests, the checks of their answers, and its result. An {@link
 * AttemptSchedule} times the attempts until the read settles.
 */
final class PendingRead {
  // How long a stale answer waits for a silent replica that might be fresh.
  static final long GRACE_PERIOD_NANOS = 100 * MILLISECOND;
  static final long OVERDUE_DELAY_NANOS = 15 * MILLISECOND;

  private static final int MAX_EXPIRED_ANSWER_COUNT = 3;
  static final long BUDGET_NANOS = Limits.STALENESS_BUDGET.toNanos();

  private final CoreContext context;
  private final ReplicaSelector selector;
  private final KeyRead read;
  private final ReadOptions options;
  private final Runnable changeListener;
  private final ReadTarget target;
  private final int sessionPartitionCount;
  private final Session session;
  private final Session.KeyFloor floor;
  private final DeliveredAnswers.Entry equalReads;
  private final long sessionOffset;

  // The decision's previous read of the same key, whose offset this one must not be below.
  private final @Nullable PendingRead previousRead;
  private final AttemptSchedule attempts;
  private final ReadFailures failures;

  private final BoundArguments initialArguments;
  private @Nullable Answer bestAnswer;
  // A fallback that the event's acknowledgment has made obsolete.
  private @Nullable Answer unacknowledgedAnswer;
  private boolean isLatest;
  private DecisionWrite.@Nullable EventRecord eventRecord;
  private @Nullable PositionRead positionRead;

  private boolean hasEnded;
  private long previousReadOffset;

  private int expiredAnswerCount;

  // The readings that count this read as unanswered.
  private @Nullable ClockReadings awaitingReadings;
  private boolean hasGivenUp;

  private long graceEndsAt = Long.MAX_VALUE;
  private long secondAnswerDeadline;

  PendingRead(
      CoreContext context,
      ReplicaSelector selector,
      KeyRead read,
      int entityId,
      String storedKey,
      BoundArguments arguments,
      ReadOptions options,
      Session session,
      @Nullable PendingRead previousRead,
      int rank,
      Runnable changeListener) {
    this.context = context;
    this.selector = selector;
    this.read = read;
    initialArguments = arguments;
    this.options = options;
    this.session = session;
    this.previousRead = previousRead;
    this.changeListener = changeListener;
    attempts = new AttemptSchedule(context, selector, this, read);
    target = new ReadTarget(context, selector, read, options, entityId, storedKey, arguments, rank);
    failures = target.getFailures();
    equalReads = context.deliveredAnswers().beginRead(read, arguments);
    OptionalLong knownOffset;
    synchronized (session) {
      sessionPartitionCount = session.enterPartitionCount(target.getPartitionCount());
      floor = session.beginRead(entityId, storedKey);
      knownOffset = session.getOffset(target.computePartition(sessionPartitionCount));
    }
    sessionOffset = knownOffset.orElse(0);
    isLatest = options.consistency() == Consistency.LATEST || knownOffset.isEmpty();
  }

  /** Lets the nodes take the group and request fields from a record of the decision's event. */
  void setEventRecord(DecisionWrite.EventRecord record) {
    eventRecord = record;
    target.setEventRecord(record);
  }

  /** {@code isFallback} is true if the read replaces the position of a valid, unsent record. */
  void requireEventConsistency(boolean isFallback) {
    isLatest |= !isFallback || options.fallback() == Consistency.LATEST;
  }

  /** Makes this read's own attempts a fallback for those of the result. */
  PositionRead createPositionRead(Session.DecisionRecord record, boolean isRetry, long deadline) {
    positionRead =
        new PositionRead(
            context,
            selector,
            this,
            target,
            session,
            floor,
            record,
            isRetry,
            deadline,
            changeListener);
    return positionRead;
  }

  /** Returns whether this read is of {@code storedKey}, which is of entity {@code otherId}. */
  boolean hasKey(int otherId, String storedKey) {
    return floor.hasKey(otherId, storedKey);
  }

  int getPartition() {
    followSplit();
    return target.getPartition();
  }

  /** A key's offsets continue across a split, so its earlier answers stay valid. */
  private void followSplit() {
    if (target.tryFollowSplit()) {
      restartRound(context.scheduler().getNow());
    }
  }

  ReadCause getFailureCause() {
    return failures.getCause();
  }

  long getMaxStalenessNanos() {
    return options.maxStaleness().toNanos();
  }

  long getTimeoutNanos() {
    return options.timeout().toNanos();
  }

  int getAnswerBytes() {
    int byteCount = countBytes(bestAnswer);
    List<ReadAttempt> pendingAttempts = attempts.getPendingAttempts();
    for (int i = 0; i < pendingAttempts.size(); i++) {
      byteCount = Math.max(byteCount, pendingAttempts.get(i).getAnswerBytes());
    }
    return byteCount
        + countBytes(unacknowledgedAnswer)
        + (positionRead == null ? 0 : positionRead.getAnswerBytes());
  }

  private static int countBytes(@Nullable Answer answer) {
    return answer == null ? 0 : answer.context().features().length;
  }

  boolean isSent() {
    return attempts.isSent();
  }

  /** Returns false after the grace period, so that an unavailable partition defers no other key. */
  boolean expectsFirstAnswer(long now) {
    return !isSent()
        || (bestAnswer == null && now - attempts.getFirstAttemptAt() < GRACE_PERIOD_NANOS);
  }

  long getNextAttemptAt() {
    return attempts.getNextAttemptAt();
  }

  /**
   * Replaces or discards an answer that a concurrent read has overtaken, and returns whether the
   * read can be delivered. A decision calls it for its reads in order.
   */
  boolean checkSettled(long now) {
    followSplit();
    if (previousRead != null) {
      Answer previousAnswer = previousRead.selectAnswer(now);
      previousReadOffset =
          previousAnswer == null || !isDeliverable(previousAnswer, now)
              ? previousRead.previousReadOffset
              : Math.max(previousRead.previousReadOffset, previousAnswer.context().offset());
    }
    boolean needsOwnAnswer =
        !failures.hasNullGroup()
            && (positionRead == null || positionRead.needsFallback(now) || isPositionBehind());
    if (needsOwnAnswer) {
      adoptOvertakingAnswer(now);
    }
    // An earlier attempt's answer is delivered if there is no position, whatever the reason.
    discardInvalidAnswer(now);
    if (!needsOwnAnswer) {
      return true;
    }
    if (bestAnswer == null) {
      return switch (failures.getCause()) {
        case FORBIDDEN, INVALID_REQUEST, CLUSTER_RESTORED -> true;
        case UNKNOWN_VIEW, VIEW_NOT_READY ->
            !isViewReady() && (attempts.haveAllResponded() || now >= graceEndsAt);
        case UNAVAILABLE, BOUND_EXCEEDED -> failures.isRowTooLarge() && attempts.haveAllResponded();
      };
    }
    if (isFresh(bestAnswer, now)) {
      return now >= secondAnswerDeadline;
    }
    // An answer that expired while the decision waited for another key is read again.
    if (isFresh(bestAnswer, bestAnswer.receivedAt())
        && attempts.hasResponded(bestAnswer.nodeId())
        && expiredAnswerCount++ < MAX_EXPIRED_ANSWER_COUNT) {
      restartRound(now);
      graceEndsAt = now + GRACE_PERIOD_NANOS;
      return false;
    }
    // The grace period is for silent replicas, not for one whose fresh answer is being verified.
    long maxBoundNanos = options.maxStaleness().toNanos();
    for (ReadAttempt attempt : attempts.getPendingAttempts()) {
      if (attempt.getSentAt() < graceEndsAt && attempt.hasUnverifiedAnswerWithin(maxBoundNanos)) {
        return false;
      }
    }
    if (hasGivenUp) {
      return true;
    }
    if (options.onStale() == OnStale.MARK) {
      return attempts.haveAllResponded() || now >= graceEndsAt;
    }
    // A healthy replica's bound varies from tick to tick, so a retry may meet a tight maximum.
    return attempts.haveAllResponded()
        && (bestAnswer.context().boundNanos() > context.remoteClocks().getLagThresholdNanos()
            || now >= graceEndsAt);
  }

  private void discardInvalidAnswer(long now) {
    // Another client of the session may have seen a restore.
    if (bestAnswer != null && !session.getHistoryId().equals(bestAnswer.context().historyId())) {
      failures.recordError(bestAnswer.nodeId(), "its history id differs from the session's");
      bestAnswer = null;
    }
    if (bestAnswer != null && bestAnswer.context().offset() < getMinOffset()) {
      failures.recordError(
          bestAnswer.nodeId(),
          "offset " + bestAnswer.context().offset() + " is behind the session's " + getMinOffset());
      bestAnswer = null;
      restartRound(now);
    }
    if (bestAnswer != null && eventRecord != null && eventRecord.mayBeMissingFrom(bestAnswer)) {
      failures.recordError(bestAnswer.nodeId(), "it answered before the event was acknowledged");
      unacknowledgedAnswer = bestAnswer;
      bestAnswer = null;
      // The position usually follows the acknowledgment at once.
      restartRound(findPendingPosition() == null ? now : now + OVERDUE_DELAY_NANOS);
    }
    if (bestAnswer != null
        && eventRecord != null
        && eventRecord.mayLackFields(
            bestAnswer.view(), bestAnswer.context().metadataVersion(), bestAnswer.sentAt())) {
      failures.recordError(bestAnswer.nodeId(), "it answered before the event had its new fields");
      bestAnswer = null;
      restartRound(now);
    }
  }

  /**
   * Returns the best replicas for an attempt now. If there are none, sets the next attempt's time.
   */
  List<Integer> selectCandidates(long now) {
    return attempts.selectCandidates(now);
  }

  boolean isLatest() {
    return isLatest;
  }

  boolean hasFreshAnswer(long now) {
    return bestAnswer != null && isFresh(bestAnswer, now);
  }

  /** Returns the position of which this read's own attempt would be a hedge, or null. */
  @Nullable PositionRead findPendingPosition() {
    return positionRead == null || positionRead.hasEnded() ? null : positionRead;
  }

  /**
   * Takes the answer from before the event's acknowledgment if the read has no later one, and
   * returns whether it did. The write must then count as unacknowledged.
   */
  boolean tryRestoreUnacknowledgedAnswer(long now) {
    Answer answer = unacknowledgedAnswer;
    Answer laterAnswer = selectAnswer(now);
    if (answer == null
        || (laterAnswer != null && isFresh(laterAnswer, now))
        || !isFresh(answer, now)
        || answer.context().offset() < getMinOffset()) {
      return false;
    }
    bestAnswer = answer;
    return true;
  }

  /** Settles for the present answer if it is fresh, or if a repeat {@code isFutile}. */
  void onRepeatRefused(boolean isFutile, long now) {
    if (bestAnswer != null
        && !hasGivenUp
        && (isFresh(bestAnswer, now)
            || (isFutile && !isFresh(bestAnswer, bestAnswer.receivedAt())))) {
      hasGivenUp = true;
      secondAnswerDeadline = 0;
      changeListener.run();
    }
  }

  /** Records that an attempt has a response, which may still need clock readings. */
  void onArrival() {
    ClockReadings readings = awaitingReadings;
    if (readings != null) {
      awaitingReadings = null;
      readings.removeUnansweredRead();
    }
  }

  void sendAttempt(int nodeId, ClockReadings readings, long now, long deadline) {
    if (!isSent() && !isLatest) {
      awaitingReadings = readings;
      readings.addUnansweredRead();
    }
    BoundArguments sentArguments = target.getArguments();
    ReadAttempt attempt =
        new ReadAttempt(
            context,
            this,
            nodeId,
            readings,
            now,
            deadline,
            (id, isFallback) ->
                target.createRequest(
                    id,
                    sentArguments.values(),
                    Position.CURRENT,
                    Math.max(
                        getMinOffset(),
                        eventRecord == null ? 0 : eventRecord.getAcknowledgedOffset()),
                    deadline,
                    isLatest,
                    isFallback),
            (answered, response) -> onResponse(answered, sentArguments, response));
    attempts.recordAttempt(attempt, now);
    if (!isLatest) {
      attempt.prepareReadings();
    }
    attempt.sendRequest();
    if (!isLatest && !readings.hasResponsivePeer(target.getPartition(), nodeId)) {
      attempt.sendFallback();
    }
  }

  /** Classifies the best answer at {@code now}, advances the session, and ends the read. */
  ReadResult deliver(long now, AnswerBudget.@Nullable Refusal refusal) {
    boolean isBeforeWrite = findPositionAnswer(now) != null;
    bestAnswer = selectAnswer(now);
    ReadResult result;
    if (failures.hasNullGroup()) {
      result = failures.createSkippedResult(read);
    } else if (refusal != null) {
      result =
          ReadResults.createRefusal(read, target.getPartition(), refusal.cause(), refusal.error());
    } else {
      result =
          bestAnswer == null
              ? createRefusal()
              : ReadResults.classifyAnswer(
                  read, options, target.getPartition(), bestAnswer, isBeforeWrite, now);
    }
    boolean hasFeatures = !failures.hasNullGroup() && result.status() != ReadStatus.REFUSED;
    if (hasFeatures) {
      int count = session.enterPartitionCount(target.getPartitionCount());
      if (count == sessionPartitionCount) {
        floor.recordDelivery(target.computePartition(count), result.offset());
      } else {
        floor.recordDeliveryAfterSplit(target.computePartition(count), result.offset());
      }
    }
    if (hasFeatures && !isBeforeWrite && findPendingPosition() != null) {
      context
          .attemptBudget()
          .recordWin(!context.pool().getEndpoint(result.nodeId()).isSaturated(now));
    }
    if (positionRead != null) {
      positionRead.recordFirstSend(now);
    }
    floor.release();
    boolean isShareable =
        hasFeatures
            && isIndependentOfEvent(Objects.requireNonNull(bestAnswer))
            && initialArguments.matchesView(bestAnswer.view());
    equalReads.endRead(isShareable ? bestAnswer : null);
    return result;
  }

  private boolean isIndependentOfEvent(Answer answer) {
    return eventRecord == null || !DecisionWrite.usesEventFields(answer.view());
  }

  /**
   * Returns the result that later ones for the key should follow, or null. Before {@code
   * isDecisionSettled}, that is only a position.
   */
  DeliveryOrder.@Nullable PendingResult findPendingResult(boolean isDecisionSettled, long now) {
    boolean isPosition = findPositionAnswer(now) != null;
    Answer answer = isPosition || isDecisionSettled ? selectAnswer(now) : null;
    if (answer != null) {
      long offset = answer.context().offset();
      return isDeliverable(answer, now)
          ? new DeliveryOrder.PendingResult(floor, offset, offset, isPosition)
          : null;
    }
    return positionRead == null || positionRead.hasEnded()
        ? null
        : positionRead.createUnknownResult();
  }

  /** Returns null if the read has a fresh position, or is not of one of the event's keys. */
  @Nullable MissedPosition findMissedPosition(long calledAt, long now) {
    Answer position = findPositionAnswer(now);
    if (eventRecord == null
        || !eventRecord.isOfReadKey()
        || (position != null && isFresh(position, now))) {
      return null;
    }
    return new MissedPosition(
        positionRead == null
            ? MissedPosition.Cause.NO_WRITE
            : isPositionBehind() ? MissedPosition.Cause.OVERTAKEN : positionRead.classifyWait(now),
        bestAnswer == null
            ? attempts.classifyWait()
            : hasFreshAnswer(now) ? MissedPosition.Fallback.FRESH : MissedPosition.Fallback.STALE,
        isSent() ? attempts.getFirstAttemptAt() - calledAt : -1);
  }

  /** Returns how long the result stays fresh, or {@link Long#MAX_VALUE} if it is not. */
  long computeRemainingFreshNanos(long now) {
    Answer answer = selectAnswer(now);
    return answer == null || !isFresh(answer, now)
        ? Long.MAX_VALUE
        : getMaxStalenessNanos() - answer.computeBoundMillis(now) * MILLISECOND;
  }

  private boolean isDeliverable(Answer answer, long now) {
    return options.onStale() == OnStale.MARK || isFresh(answer, now);
  }

  @Nullable Answer selectAnswer(long now) {
    Answer positionAnswer = findPositionAnswer(now);
    return positionAnswer == null ? bestAnswer : positionAnswer;
  }

  /** Returns the answer before the event, unless only the latest read is fresh. */
  private @Nullable Answer findPositionAnswer(long now) {
    Answer answer = positionRead == null ? null : positionRead.findAnswer();
    if (answer == null
        || !answer.context().historyId().equals(session.getHistoryId())
        || isPositionBehind()) {
      return null;
    }
    return !isFresh(answer, now) && bestAnswer != null && isFresh(bestAnswer, now) ? null : answer;
  }

  private boolean isPositionBehind() {
    return positionRead != null && positionRead.isBehind(previousReadOffset);
  }

  /** Ends the read without a result. */
  void cancel() {
    floor.release();
    equalReads.endRead(null);
    releaseFeatures();
  }

  /**
   * Frees the features of an ended read. An unanswered attempt still refers to the read, whose
   * answers the {@link AnswerBudget} no longer counts.
   */
  void releaseFeatures() {
    if (positionRead != null) {
      positionRead.cancel();
    }
    hasEnded = true;
    unacknowledgedAnswer = null;
    for (ReadAttempt attempt : attempts.getPendingAttempts()) {
      if (attempt.hasUnverifiedAnswer()) {
        selector.recordResponse(attempt.getNodeId());
      }
      attempt.abandonCheck();
    }
    if (attempts.getPendingAttempts().isEmpty()) {
      bestAnswer = null;
    } else if (bestAnswer != null) {
      bestAnswer = bestAnswer.withoutFeatures();
    }
  }

  private void onResponse(ReadAttempt attempt, BoundArguments sentArguments, Response response) {
    long now = context.scheduler().getNow();
    int nodeId = attempt.getNodeId();
    long sentAt = attempt.getSentAt();
    attempts.recordResponse(attempt, now);
    selector.recordResponse(nodeId);
    if (!isLatest && bestAnswer != null && bestAnswer.sentAt() >= sentAt) {
      selector.recordSlowNode(nodeId, sentAt, attempt.getRoundTripNanos(), now);
    }

    if (response instanceof Response.Context answer) {
      context.routing().observeVersion(nodeId, answer.metadataVersion());
      if (!isLatest) {
        selector.recordNodeRoundTrip(nodeId, sentAt, attempt.getRoundTripNanos(), now);
      }
      onAnswer(nodeId, sentArguments, answer, attempt, now);
    } else {
      failures.recordError(nodeId, Endpoint.describeFailure(response));
      if (response instanceof Response.Failure failure) {
        onFailure(nodeId, target.classifyFailure(nodeId, failure), now);
      }
    }
    changeListener.run();
  }

  private void onAnswer(
      int nodeId,
      BoundArguments sentArguments,
      Response.Context response,
      ReadAttempt attempt,
      long now) {
    Answer answer = target.verifyAnswer(nodeId, sentArguments, response, attempt, now);
    if (answer == null) {
      return;
    }
    selector.getColdReplicas().recordAnswer(nodeId, read, response.coldRankMask(), now);
    long summedBound = answer.nodeBoundNanos();
    long nodeBound = summedBound - attempt.getPeerElapsedNanos();
    // A declared source delays every replica alike.
    boolean isLimitedByReplica = response.limitingSource() == null;
    if (isLimitedByReplica) {
      // An ended read has no second clock. Otherwise a suspension must lower the rank too.
      selector.recordBound(
          nodeId,
          target.getPartition(),
          hasEnded ? nodeBound : Math.max(nodeBound, summedBound / 2),
          now);
    }
    secondAnswerDeadline = 0;
    if (bestAnswer == null) {
      recordFirstAnswer(attempt, now);
      if (isLimitedByReplica
          && nodeBound > context.remoteClocks().getLagThresholdNanos()
          && hasFresherReplica(nodeBound, now)) {
        secondAnswerDeadline =
            Math.min(
                now + selector.getHedgeDelay(isLatest),
                attempts.getFirstAttemptAt() + ReadAttempt.MAX_TIGHTENING_NANOS);
      }
    }
    if (answer.sentAt() > attempts.getFirstAttemptAt()
        && isFresh(answer, now)
        && (bestAnswer == null
            || !isFresh(bestAnswer, now)
            || summedBound < bestAnswer.nodeBoundNanos() / 2)) {
      context
          .attemptBudget()
          .recordWin(attempt.showsSpareCapacity(!attempts.getPendingAttempts().isEmpty()));
    }
    if (bestAnswer == null
        || (answer.isFresherThan(bestAnswer) && response.offset() >= getMinOffset())) {
      bestAnswer = hasEnded ? answer.withoutFeatures() : answer;
    }
  }

  private void recordFirstAnswer(ReadAttempt attempt, long now) {
    long sentAt = attempt.getSentAt();
    graceEndsAt = now + GRACE_PERIOD_NANOS + 2 * selector.getHedgeDelay(isLatest);
    selector.recordRoundTrip(isLatest, attempt.getRoundTripNanos());
    if (sentAt > attempts.getFirstAttemptAt()) {
      context.counters().wonHedgeCount.increment();
    }
    for (ReadAttempt other : attempts.getPendingAttempts()) {
      if (other.getSentAt() < sentAt && !other.hasUnverifiedAnswer()) {
        selector.recordOvertakenRead(other.getNodeId(), other.getSentAt(), now);
      }
    }
  }

  private void onFailure(int nodeId, ErrorCode code, long now) {
    attempts.setShed(code == ErrorCode.THROTTLED);
    if (failures.recordCode(code)) {
      selector.recordFailure(nodeId, target.getPartition(), now);
    } else if (code == ErrorCode.UNKNOWN_VIEW || code == ErrorCode.VIEW_NOT_READY) {
      graceEndsAt = Math.min(graceEndsAt, now + GRACE_PERIOD_NANOS);
    }
  }

  /**
   * Takes the answer of an equal read that overtook this one. On a busy key, a second request would
   * often be overtaken again.
   */
  private void adoptOvertakingAnswer(long now) {
    Answer other = equalReads.findAnswer();
    if (other == null
        || !isIndependentOfEvent(other)
        || (eventRecord != null && eventRecord.isAcknowledgedAbove(other))
        || !other.context().historyId().equals(session.getHistoryId())
        || other.context().offset() < getMinOffset()
        || !isFresh(other, now)) {
      return;
    }
    // A higher offset covers all that the read's own answer did. Without one, only a request that
    // was sent no earlier shows the active version, and only a position the latest writes.
    boolean isUsable =
        bestAnswer == null
            ? (positionRead != null && positionRead.isCoveredBy(other))
                || (!isLatest
                    && isSent()
                    && other.sentAt() >= attempts.getFirstAttemptAt()
                    && other.view().entityId() == target.getEntityId())
            : bestAnswer.context().offset() < getMinOffset()
                && other.view().id() == bestAnswer.view().id();
    if (isUsable) {
      bestAnswer = other;
      onArrival();
    }
  }

  private void restartRound(long attemptAt) {
    hasGivenUp = false;
    attempts.restartRound(attemptAt);
  }

  private boolean hasFresherReplica(long boundNanos, long now) {
    return attempts.listUntriedReplicas().stream()
        .anyMatch(
            nodeId ->
                selector.assessPenaltyWithDistance(nodeId, target.getPartition(), now)
                    < boundNanos / 2);
  }

  private boolean isViewReady() {
    ViewEntry view = context.routing().getTable().catalog().findView(read.view(), read.version());
    return view != null && view.state() == ViewState.READY;
  }

  private long getMinOffset() {
    return Math.max(Math.max(sessionOffset, previousReadOffset), floor.getOffset());
  }

  boolean isFresh(Answer answer, long now) {
    return answer.computeBoundMillis(now) <= options.maxStaleness().toMillis();
  }

  private ReadResult createRefusal() {
    String shedError = positionRead == null ? null : positionRead.findShedError();
    if (shedError != null) {
      return ReadResults.createRefusal(
          read, target.getPartition(), ReadCause.UNAVAILABLE, shedError);
    }
    return failures.createRefusal(
        read,
        target.getPartition(),
        context.routing().getReadReplicas(target.getPartition()),
        (isLatest ? "with consistency latest " : "at offset " + getMinOffset() + " or later ")
            + context.scheduler().describeExpiry(options.timeout()));
  }
}
