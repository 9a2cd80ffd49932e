package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request of a {@link PendingRead} to one node. It withholds an answer until the {@link
 * ClockReadings} verify its bound. If they fail or are late, it asks the node to check its own
 * clock. See journal/bug-clock-check-delays-decisions.md.
 */
final class ReadAttempt {
  /** Creates the request for the read's remaining time. */
  interface RequestFactory {
    Request.Read createRequest(long requestId, boolean checksClockLimits);
  }

  private final Scheduler scheduler;
  private final Endpoint endpoint;
  private final ClockReadings readings;
  private final RequestFactory requestFactory;
  private final Consumer<Response> responseHandler;
  private final Scheduler.Timer timer;
  private final long sentAt;
  private final long deadline;
  private Response.@Nullable Context unverifiedAnswer;
  private long roundTripNanos;
  private boolean isResent;
  private boolean isAbandoned;

  ReadAttempt(
      Scheduler scheduler,
      Endpoint endpoint,
      ClockReadings readings,
      long sentAt,
      long deadline,
      RequestFactory requestFactory,
      Consumer<Response> responseHandler) {
    this.scheduler = scheduler;
    this.endpoint = endpoint;
    this.readings = readings;
    this.sentAt = sentAt;
    this.deadline = deadline;
    this.requestFactory = requestFactory;
    this.responseHandler = responseHandler;
    timer = scheduler.createTimer(this::onTimeout);
  }

  void sendRequest(boolean checksClockLimits) {
    endpoint.send(id -> requestFactory.createRequest(id, checksClockLimits), this::onResponse);
  }

  long getSentAt() {
    return sentAt;
  }

  /** Returns the time until the node's first response, without the wait for other nodes. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  boolean hasUnverifiedAnswer() {
    return unverifiedAnswer != null;
  }

  boolean hasUnverifiedAnswerWithin(long maxBoundNanos) {
    return unverifiedAnswer != null && unverifiedAnswer.boundNanos() <= maxBoundNanos;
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
    ClockReadings.Result result = readings.checkLimits(unverifiedAnswer.clockLimits());
    if (result == ClockReadings.Result.VERIFIED) {
      completeCheck(unverifiedAnswer);
    } else if (result == ClockReadings.Result.PENDING) {
      readings.awaitResponse(this::checkAnswer);
    } else if (!isResent) {
      requestNodeCheck();
    }
  }

  private void onTimeout() {
    if (isResent) {
      completeCheck(Objects.requireNonNull(unverifiedAnswer).withUnprovenBound());
    } else {
      requestNodeCheck();
    }
  }

  private void requestNodeCheck() {
    isResent = true;
    endpoint.send(id -> requestFactory.createRequest(id, false), this::completeCheck);
    timer.scheduleAfter((deadline - scheduler.getNow()) / 4 * 3);
  }

  private void completeCheck(Response response) {
    if (unverifiedAnswer != null) {
      unverifiedAnswer = null;
      timer.cancel();
      responseHandler.accept(response);
    }
  }
}
