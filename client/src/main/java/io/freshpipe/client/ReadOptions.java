package io.freshpipe.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The options of one decision's reads. Invalid values throw {@link IllegalArgumentException}.
 *
 * @param session the session to follow and advance, or null for the client's own
 * @param request the values of the views' request fields, by name. Other names are ignored.
 * @param fallback the consistency of the read that replaces a decision's position, unless {@code
 *     consistency} is {@code LATEST}
 */
public record ReadOptions(
    Duration maxStaleness,
    OnStale onStale,
    Duration timeout,
    Consistency consistency,
    @Nullable Session session,
    Map<String, @Nullable Object> request,
    Consistency fallback) {
  public static final ReadOptions DEFAULT =
      new ReadOptions(
          Limits.STALENESS_BUDGET,
          OnStale.REFUSE,
          Duration.ofSeconds(1),
          Consistency.SESSION,
          null);

  public ReadOptions {
    if (maxStaleness.isNegative() || maxStaleness.compareTo(Limits.STALENESS_BUDGET) > 0) {
      throw new IllegalArgumentException(
          "maxStaleness must be between 0 and the budget of "
              + Limits.STALENESS_BUDGET.toMillis()
              + " ms, but is "
              + maxStaleness);
    }
    Limits.checkTimeout(timeout);
  }

  public ReadOptions(
      Duration maxStaleness,
      OnStale onStale,
      Duration timeout,
      Consistency consistency,
      @Nullable Session session) {
    this(maxStaleness, onStale, timeout, consistency, session, Collections.emptyMap());
  }

  public ReadOptions(
      Duration maxStaleness,
      OnStale onStale,
      Duration timeout,
      Consistency consistency,
      @Nullable Session session,
      Map<String, @Nullable Object> request) {
    this(maxStaleness, onStale, timeout, consistency, session, request, Consistency.LATEST);
  }

  /** Copies {@code newRequest}, which follows the input rules for events. */
  public ReadOptions withRequest(Map<String, ? extends @Nullable Object> newRequest) {
    return new ReadOptions(
        maxStaleness,
        onStale,
        timeout,
        consistency,
        session,
        Collections.unmodifiableMap(
            EventEncoder.copyProperties(newRequest, EventEncoder.MAX_COPIED_DEPTH)),
        fallback);
  }

  public ReadOptions withMaxStaleness(Duration newMaxStaleness) {
    return new ReadOptions(
        newMaxStaleness, onStale, timeout, consistency, session, request, fallback);
  }

  public ReadOptions withOnStale(OnStale newOnStale) {
    return new ReadOptions(
        maxStaleness, newOnStale, timeout, consistency, session, request, fallback);
  }

  public ReadOptions withTimeout(Duration newTimeout) {
    return new ReadOptions(
        maxStaleness, onStale, newTimeout, consistency, session, request, fallback);
  }

  public ReadOptions withConsistency(Consistency newConsistency) {
    return new ReadOptions(
        maxStaleness, onStale, timeout, newConsistency, session, request, fallback);
  }

  public ReadOptions withFallback(Consistency newFallback) {
    return new ReadOptions(
        maxStaleness, onStale, timeout, consistency, session, request, newFallback);
  }

  public ReadOptions withSession(Session newSession) {
    return new ReadOptions(
        maxStaleness, onStale, timeout, consistency, newSession, request, fallback);
  }
}
