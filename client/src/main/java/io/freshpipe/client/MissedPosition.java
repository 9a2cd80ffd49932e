package io.freshpipe.client;

/**
 * Why a read of one of its event's keys has no fresh {@code before_write} result.
 *
 * @param fallback the state of the read that replaces the position, at the decision's end
 * @param fallbackSentNanos the time from the call to that read's first request, or -1
 */
public record MissedPosition(Cause cause, Fallback fallback, long fallbackSentNanos) {
  /** What the position last waited for. */
  public enum Cause {
    /** The client shed the decision, or did not send its event. */
    NO_WRITE,
    /** The record still waited in the client. */
    UNSENT,
    /** A node refused the unacknowledged record, or the client sent it to a second node. */
    LEADER_CHANGE,
    /** The leader sent this client nothing during the last half of the wait. */
    LEADER_SILENT,
    /** The leader answered other requests, but did not acknowledge the record. */
    COMMIT,
    /** An overloaded node refused the position. */
    NODE_SHED,
    /** The record was acknowledged, but no node answered in time. */
    READ,
    /** The answer still waited for other machines' clock readings. */
    CLOCKS,
    /** The answer's bound was too high. */
    STALE,
    /** The session had a later result for the key. */
    OVERTAKEN,
    /** The event was a duplicate or was refused, or no replica had the position. */
    UNAVAILABLE
  }

  /** The state of a fallback read. */
  public enum Fallback {
    FRESH,
    STALE,
    /** It was not due yet, or the decision was shed with its reads. */
    UNSENT,
    /** It was due, but the attempt budget refused it. */
    NO_BUDGET,
    /** No replica had responded. */
    UNANSWERED,
    /** An answer still waited for other machines' clock readings. */
    CLOCKS,
    /** A replica refused it, or its answer was behind the session or the acknowledgment. */
    FAILED
  }
}
