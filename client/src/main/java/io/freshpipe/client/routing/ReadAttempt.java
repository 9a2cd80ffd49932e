package io.freshpipe.client.routing;

import io.freshpipe.protocol.ClockSum;
import io.freshpipe.protocol.message.ClockBaselines;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request of a {@link PendingRead} to one node. It withholds an answer until other machines'
 * clock readings limit its {@link ProofAge}. If they fail or are late, it repeats the request as a
 * {@code latest} read, which needs no clock. See journal/sum-of-clocks.md.
 */
final class ReadAttempt {
  /** Creates the request for the read's remaining time. */
  interface RequestFactory {
    Request.Read createRequest(long requestId, boolean isFallback);
  }

  private static final long MAX_READING_WAIT_NANOS = 5 * Scheduler.MILLISECOND;

  /** From this age of a decision, a later answer costs more than a much higher bound. */
  static final long MAX_TIGHTENING_NANOS = 30 * Scheduler.MILLISECOND;

  private final Scheduler scheduler;
  private final AttemptBudget budget;
  private final PendingRead read;
  private final Endpoint endpoint;
  private final RemoteClocks clocks;
  private final RemoteClock node;
  private final int partition;
  private final ClockReadings readings;
  private final RequestFactory requestFactory;
  private final BiConsumer<ReadAttempt, Response> responseHandler;
  private final Scheduler.Timer timer;
  private final long sentAt;
  // About sentAt, but distinct from the instant of every earlier request.
  private final long sentInstant;
  private final long deadline;
  private final long maxBoundNanos;
  private Response.@Nullable Context unverifiedAnswer;
  private long roundTripNanos;
  private long peerElapsedNanos = ClockSum.UNKNOWN_NANOS;
  private long fallbackAt;
  private long optionalWaitEndsAt = Long.MAX_VALUE;
  private List<RemoteClock> awaitedClocks = List.of();
  private List<RemoteClock> lateClocks = List.of();
  private boolean isDeferred;
  private boolean isWaiting;
  private boolean hasAskedPeer;
  private boolean hasAskedAllPeers;
  private boolean areReadingsLate;
  // Many answers wait for one late reading, and only one that paid for a request can win.
  private boolean hasUsedBudget;
  private boolean isResent;
  private boolean isFallbackPending;
  private boolean isAbandoned;

  ReadAttempt(
      CoreContext context,
      PendingRead read,
      int nodeId,
      ClockReadings readings,
      long sentAt,
      long deadline,
      RequestFactory requestFactory,
      BiConsumer<ReadAttempt, Response> responseHandler) {
    scheduler = context.scheduler();
    endpoint = context.pool().getEndpoint(nodeId);
    clocks = context.remoteClocks();
    node = clocks.getClock(nodeId);
    this.read = read;
    budget = context.attemptBudget();
    partition = read.getPartition();
    sentInstant = readings.getSentAt();
    this.readings = readings;
    this.sentAt = sentAt;
    this.deadline = deadline;
    maxBoundNanos = read.getMaxStalenessNanos();
    this.requestFactory = requestFactory;
    this.responseHandler = responseHandler;
    timer = scheduler.createTimer(this::onTimeout);
  }

  /** Lets the readings for the answer travel in parallel with the request. */
  void prepareReadings() {
    readings.addClock(node);
    clocks.addAttempt(this);
  }

  void requestReadings() {
    readings.requestExpectedReadings(partition, node);
  }

  /** Returns whether the answer still waits for a reading. */
  boolean recheckAnswer() {
    // Most readings are for other attempts, but any may replace one that is late.
    boolean needsAnyClock = areReadingsLate && peerElapsedNanos == ClockSum.UNKNOWN_NANOS;
    isWaiting =
        unverifiedAnswer != null
            && ((!needsAnyClock && readings.areAllPending(awaitedClocks)) || checkAnswer());
    return isWaiting;
  }

  void sendRequest() {
    endpoint.send(id -> requestFactory.createRequest(id, false), this::onResponse);
  }

  /** Saves a round trip if no reading can come. It must follow {@link #sendRequest}. */
  void sendFallback() {
    isFallbackPending = true;
    endpoint.send(id -> requestFactory.createRequest(id, true), this::onFallbackResponse);
  }

  int getNodeId() {
    return node.nodeId;
  }

  long getSentAt() {
    return sentAt;
  }

  /** Returns the time until the node's first response, without the wait for other nodes. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns whether the node was not overloaded. A slow hedge can win by chance in an overload. */
  boolean showsSpareCapacity(boolean isHedge) {
    return !endpoint.isSaturated(sentAt)
        && (!isHedge || roundTripNanos < PendingRead.OVERDUE_DELAY_NANOS);
  }

  /** Returns the time on a second machine's clock that adds to the bound of the answer. */
  long getPeerElapsedNanos() {
    return peerElapsedNanos;
  }

  boolean hasUnverifiedAnswer() {
    return unverifiedAnswer != null;
  }

  boolean hasUnverifiedAnswerWithin(long boundNanos) {
    return unverifiedAnswer != null && unverifiedAnswer.boundNanos() <= boundNanos;
  }

  /** Returns whether the answer of a replica that does not lag needs only the readings. */
  boolean isAwaitingReadings() {
    return hasUnverifiedAnswerWithin(clocks.getLagThresholdNanos()) && !isResent;
  }

  int getAnswerBytes() {
    return unverifiedAnswer == null ? 0 : unverifiedAnswer.features().length;
  }

  /** Ends the check, since the read has ended. A later response only ranks the node. */
  void abandonCheck() {
    isAbandoned = true;
    unverifiedAnswer = null;
    timer.cancel();
  }

  private void onResponse(Response response) {
    long now = scheduler.getNow();
    roundTripNanos = now - sentAt;
    if (response instanceof Response.Context answer && answer.clockBaselines().hasReading()) {
      clocks.recordAnswer(node, answer.clockBaselines(), sentInstant, now);
    } else {
      node.recordFailure(sentInstant);
    }
    read.onArrival();
    if (isAbandoned || !(response instanceof Response.Context answer)) {
      responseHandler.accept(this, response);
      return;
    }
    unverifiedAnswer = answer;
    isDeferred = true;
    if (answer.clockBaselines().getUncoveredNanos() != 0
        && isAwaitingReadings()
        && readings.tryDeferCheck(this)) {
      // The other key may be unavailable.
      timer.scheduleAt(now + Math.min(PendingRead.GRACE_PERIOD_NANOS, (deadline - now) / 4));
    } else {
      beginCheck();
    }
  }

  /** Checks an answer that has arrived, and sets the times at which its readings are late. */
  void beginCheck() {
    if (!isDeferred) {
      return;
    }
    isDeferred = false;
    checkOrAwaitReadings();
    if (unverifiedAnswer != null && !isResent) {
      long now = scheduler.getNow();
      // The delays grow with the round trip, so that more requests do not double an overload.
      long lateAt =
          Math.max(
              sentAt + readings.getHedgeDelayNanos(),
              now
                  + ClockReadings.HEDGE_DELAY_NANOS
                  + Math.min(roundTripNanos, MAX_READING_WAIT_NANOS));
      long delayNanos =
          Math.max(
              PendingRead.OVERDUE_DELAY_NANOS, ClockReadings.HEDGE_DELAY_NANOS + roundTripNanos);
      fallbackAt = now + Math.min(delayNanos, (deadline - now) / 4);
      timer.scheduleAt(Math.min(Math.min(fallbackAt, lateAt), optionalWaitEndsAt));
    }
  }

  private void checkOrAwaitReadings() {
    if (checkAnswer() && !isWaiting) {
      isWaiting = true;
      clocks.awaitReadings(this);
    }
  }

  /** Returns whether the answer waits for a reading. */
  private boolean checkAnswer() {
    Response.Context answer = unverifiedAnswer;
    if (answer == null) {
      return false;
    }
    ClockBaselines baselines = answer.clockBaselines();
    if (baselines.getUncoveredNanos() == 0) {
      peerElapsedNanos = 0;
      completeCheck();
      return false;
    }

    ProofAge age = createProofAge(baselines);
    long limitNanos = age.computeLimitNanos();
    // The limit ends at the start of the readings, and the read adds the time since this attempt.
    peerElapsedNanos =
        limitNanos == ClockSum.UNKNOWN_NANOS
            ? limitNanos
            : limitNanos
                + (sentInstant - readings.getStartedAt())
                - Math.min(baselines.getUncoveredNanos(), answer.boundNanos());
    long waitedNanos = scheduler.getNow() - sentAt;
    boolean needsEvidence = needsEvidence(answer.boundNanos(), waitedNanos);
    boolean needsReading = needsEvidence || (!areReadingsLate && isBoundLoose(answer, waitedNanos));
    if (needsReading && !hasAskedAllPeers) {
      requestMissingReadings(age, needsEvidence);
      // A node outside the partition is no candidate until it has been asked.
      age = createProofAge(baselines);
    }
    if ((needsReading || isThirdClockWorthWaiting(baselines))
        && readings.hasPendingReading(age.clocks())) {
      if (!needsEvidence && !isStaleBySum(answer.boundNanos(), waitedNanos)) {
        optionalWaitEndsAt =
            readings.getStartedAt()
                + (needsReading ? MAX_TIGHTENING_NANOS : PendingRead.OVERDUE_DELAY_NANOS);
      }
      awaitedClocks = listClocksWithoutReading(age);
      return true;
    }
    if (needsEvidence && !isResent && canFallBack(answer)) {
      startFallback();
    } else if (!needsEvidence || !isResent || !isFallbackPending) {
      completeCheck();
    }
    return false;
  }

  private ProofAge createProofAge(ClockBaselines baselines) {
    return new ProofAge(node, baselines, readings.listClocks(baselines), readings.getStartedAt());
  }

  /** A request beside a late one is a hedge. One that nothing else can replace is not. */
  private void requestMissingReadings(ProofAge age, boolean needsEvidence) {
    boolean isHedge = readings.hasPendingReading(age.clocks());
    if (isHedge && !areReadingsLate) {
      return;
    }
    if (isHedge) {
      lateClocks = listClocksWithoutReading(age);
      lateClocks.removeIf(clock -> clock.getRequestedAt() < readings.getStartedAt());
    }
    int requestCount = readings.getRequestCount();
    boolean needsAll = needsEvidence || hasAskedPeer;
    double share =
        isHedge ? computeHedgeShare() : needsEvidence ? AttemptBudget.UNLIMITED_SHARE : 0;
    hasAskedAllPeers = readings.requestMissingReadings(age, needsAll, share) && needsAll;
    hasAskedPeer = true;
    hasUsedBudget |= isHedge && readings.getRequestCount() > requestCount;
  }

  private double computeHedgeShare() {
    return AttemptBudget.computeOverdueShare(
        scheduler.getNow() - sentAt - roundTripNanos - PendingRead.OVERDUE_DELAY_NANOS / 2);
  }

  private List<RemoteClock> listClocksWithoutReading(ProofAge age) {
    List<RemoteClock> missingClocks = new ArrayList<>(age.clocks());
    missingClocks.removeIf(clock -> clock.hasReadingSince(readings.getStartedAt()));
    return missingClocks;
  }

  /** Returns whether another reading may lower the bound by much, or make the answer fresh. */
  private boolean isBoundLoose(Response.Context answer, long waitedNanos) {
    long gapNanos = peerElapsedNanos - answer.clockBaselines().getUncoveredNanos() - waitedNanos;
    return (gapNanos > readings.getMaxGapNanos() * 4 / 3
            && scheduler.getNow() - readings.getStartedAt() < MAX_TIGHTENING_NANOS)
        || isStaleBySum(answer.boundNanos(), waitedNanos);
  }

  /** It saves half of the proof's age, and the wait takes up to one more round trip. */
  private boolean isThirdClockWorthWaiting(ClockBaselines baselines) {
    return !areReadingsLate
        && baselines.getUncoveredNanos() > Math.max(clocks.getOldProofNanos(), 4 * roundTripNanos)
        && scheduler.getNow() - readings.getStartedAt() < PendingRead.OVERDUE_DELAY_NANOS;
  }

  private boolean isStaleBySum(long nodeBoundNanos, long waitedNanos) {
    return nodeBoundNanos <= maxBoundNanos
        && nodeBoundNanos + peerElapsedNanos + waitedNanos > maxBoundNanos;
  }

  /** Returns whether the bound is unknown, or a replica with no lag is stale by the sum alone. */
  private boolean needsEvidence(long nodeBoundNanos, long waitedNanos) {
    return peerElapsedNanos == ClockSum.UNKNOWN_NANOS
        || (nodeBoundNanos <= clocks.getLagThresholdNanos()
            && isStaleBySum(nodeBoundNanos, waitedNanos));
  }

  /** A replica that is stale by its own clock would not answer a {@code latest} read in time. */
  private static boolean canFallBack(Response.Context answer) {
    return answer.boundNanos() <= PendingRead.BUDGET_NANOS || answer.limitingSource() != null;
  }

  private void onTimeout() {
    if (isDeferred) {
      beginCheck();
    } else if (isResent) {
      completeCheck();
    } else if (areReadingsLate && budget.tryAcquire(computeHedgeShare(), scheduler.getNow())) {
      hasUsedBudget = true;
      readings.requestOutsideReading(
          node, Objects.requireNonNull(unverifiedAnswer).clockBaselines());
      startFallback();
    } else {
      if (areReadingsLate) {
        fallbackAt = scheduler.getNow() + PendingRead.OVERDUE_DELAY_NANOS;
      }
      areReadingsLate = true;
      timer.scheduleAt(fallbackAt);
      checkOrAwaitReadings();
    }
  }

  /** Late readings still count. The rest of the read's time is for delivering a stale answer. */
  private void startFallback() {
    isResent = true;
    timer.scheduleAfter((deadline - scheduler.getNow()) / 4 * 3);
    if (!isFallbackPending && canFallBack(Objects.requireNonNull(unverifiedAnswer))) {
      sendFallback();
    }
  }

  private void onFallbackResponse(Response response) {
    isFallbackPending = false;
    if (unverifiedAnswer != null && response instanceof Response.Context answer) {
      unverifiedAnswer = answer;
    }
    checkOrAwaitReadings();
  }

  private void completeCheck() {
    Response answer = Objects.requireNonNull(unverifiedAnswer);
    unverifiedAnswer = null;
    timer.cancel();
    if (hasUsedBudget && readings.hasPendingReading(lateClocks)) {
      budget.recordWin(!endpoint.isSaturated(sentAt));
    }
    responseHandler.accept(this, answer);
  }
}
