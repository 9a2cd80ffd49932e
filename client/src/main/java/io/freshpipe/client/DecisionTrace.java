package io.freshpipe.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a decision spent its time. The steps follow one another, from the call to the delivery.
 *
 * @param queueNanos the wait for the client's event loop
 * @param preparationNanos the wait for a routing table and for the event's lookups
 * @param firstAcknowledgmentNanos the wait until one key's leader acknowledged the event
 * @param lastAcknowledgmentNanos the further wait for the other keys' leaders
 * @param readNanos the further wait for answers
 * @param orderNanos the wait for other decisions' earlier results of the same keys
 * @param shedding what refused the decision for load, or null
 * @param missedPositions one for each read of the event's keys that has no fresh position
 */
public record DecisionTrace(
    long queueNanos,
    long preparationNanos,
    long firstAcknowledgmentNanos,
    long lastAcknowledgmentNanos,
    long readNanos,
    long orderNanos,
    @Nullable Shedding shedding,
    List<MissedPosition> missedPositions) {
  /** The trace of a decision that was not timed. */
  public static final DecisionTrace EMPTY = new DecisionTrace(0, 0, 0, 0, 0, 0, null, List.of());

  /** The limit that refused a decision. */
  public enum Shedding {
    /** The client's event loop was behind. */
    CLIENT_QUEUE,
    /** The client had its limit of pending records at an overloaded leader. */
    CLIENT_LIMIT,
    /** A node refused a position. */
    NODE
  }
}
