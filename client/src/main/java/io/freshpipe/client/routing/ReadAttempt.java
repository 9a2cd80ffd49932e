package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request of a {@link PendingRead} to one node. It withholds an answer until the {@link
 * ClockReadings} give the second clock of its bound. If they fail or are late, it repeats the
 * request as a {@code latest} read, which needs no clock. See journal/sum-of-two-clocks.md.
 */
final class ReadAttempt {
  /** Creates the request for the read's remaining time. */
  interface RequestFactory {
    Request.Read createRequest(long requestId, boolean isFallback);
  }

  private final Scheduler scheduler;
  private final Endpoint endpoint;
  private final ClockReadings readings;
  private final RequestFactory requestFactory;
  private final Consumer<Response> responseHandler;
  private final Scheduler.Timer timer;
  private final long sentAt;
  private final long deadline;
  private final long maxBoundNanos;
  private Response.@Nullable Context unverifiedAnswer;
  private long roundTripNanos;
  private long peerElapsedNanos = ClockReadings.UNKNOWN_NANOS;
  private boolean isResent;
  private boolean isFallbackPending;
  private boolean isAbandoned;

  ReadAttempt(
      Scheduler scheduler,
      Endpoint endpoint,
      ClockReadings readings,
      long sentAt,
      long deadline,
      long maxBoundNanos,
      RequestFactory requestFactory,
      Consumer<Response> responseHandler) {
    this.scheduler = scheduler;
    this.endpoint = endpoint;
    this.readings = readings;
    this.sentAt = sentAt;
    this.deadline = deadline;
    this.maxBoundNanos = maxBoundNanos;
    this.requestFactory = requestFactory;
    this.responseHandler = responseHandler;
    timer = scheduler.createTimer(this::onTimeout);
  }

  void sendRequest() {
    endpoint.send(id -> requestFactory.createRequest(id, false), this::onResponse);
  }

  /** Saves a round trip if no reading can come. It must follow {@link #sendRequest}. */
  void sendFallback() {
    isFallbackPending = true;
    endpoint.send(id -> requestFactory.createRequest(id, true), this::onFallbackResponse);
  }

  long getSentAt() {
    return sentAt;
  }

  /** Returns the time until the node's first response, without the wait for other nodes. */
  long getRoundTripNanos() {
    return roundTripNanos;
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
    return hasUnverifiedAnswerWithin(ReplicaSelector.LAG_THRESHOLD_NANOS) && !isResent;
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
    if (!isAbandoned && response instanceof Response.Context answer) {
      unverifiedAnswer = answer;
      checkAnswer();
    } else {
      responseHandler.accept(response);
    }
    if (unverifiedAnswer != null && !isResent) {
      // The delay grows with the round trip, so that resends do not double an overload.
      long delayNanos = PendingRead.OVERDUE_DELAY_NANOS + roundTripNanos;
      timer.scheduleAt(now + Math.min(delayNanos, (deadline - now) / 4));
    }
  }

  private void checkAnswer() {
    if (unverifiedAnswer == null) {
      return;
    }
    peerElapsedNanos = readings.computeElapsedNanos(unverifiedAnswer.clockBaselines());
    boolean needsEvidence = needsEvidence(unverifiedAnswer.boundNanos());
    if (needsEvidence && readings.hasPendingReading(unverifiedAnswer.clockBaselines())) {
      readings.awaitResponse(this::checkAnswer);
    } else if (needsEvidence && !isResent && canFallBack(unverifiedAnswer)) {
      startFallback();
    } else if (!needsEvidence || !isResent || !isFallbackPending) {
      completeCheck();
    }
  }

  /** Returns whether the bound is unknown, or a replica with no lag is stale by the sum alone. */
  private boolean needsEvidence(long nodeBoundNanos) {
    return peerElapsedNanos == ClockReadings.UNKNOWN_NANOS
        || (nodeBoundNanos <= Math.min(maxBoundNanos, ReplicaSelector.LAG_THRESHOLD_NANOS)
            && nodeBoundNanos + peerElapsedNanos + scheduler.getNow() - sentAt > maxBoundNanos);
  }

  /** A replica that is stale by its own clock would not answer a {@code latest} read in time. */
  private static boolean canFallBack(Response.Context answer) {
    return answer.boundNanos() <= PendingRead.BUDGET_NANOS || answer.limitingSource() != null;
  }

  private void onTimeout() {
    if (isResent) {
      completeCheck();
    } else {
      startFallback();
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
    checkAnswer();
  }

  private void completeCheck() {
    Response answer = Objects.requireNonNull(unverifiedAnswer);
    unverifiedAnswer = null;
    timer.cancel();
    responseHandler.accept(answer);
  }
}
