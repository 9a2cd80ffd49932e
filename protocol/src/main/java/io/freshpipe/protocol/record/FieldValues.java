package io.freshpipe.protocol.record;

import io.freshpipe.protocol.FieldAccess;

/** The current row of a cursor: its fields, times and kind. */
public interface FieldValues extends FieldAccess {
  /** Returns {@code event_time} for an event, and {@code evaluated_at} for a row of features. */
  long getTimeMillis();

  /** Returns the log append time of a record of the log or of history, if it is known. */
  default long getLogAppendTimeMillis() {
    return RecordTimes.UNKNOWN_LOG_APPEND_TIME;
  }

  /**
   * Returns the highest order time of a stored record. It is capped if its event time is not lower.
   */
  default long getOrderCapMillis() {
    return RecordTimes.NO_ORDER_CAP;
  }

  /** Returns the time by which a stored record is older or newer than its key's other records. */
  default long getOrderTimeMillis() {
    return Math.min(getTimeMillis(), getOrderCapMillis());
  }

  default boolean isCapped() {
    return getTimeMillis() >= getOrderCapMillis();
  }

  /**
   * Returns whether a capped record follows the live records at lower offsets whose event time is
   * its order cap. With the highest cap, it precedes them: a rekey's copies had that one before
   * feature level 4, and stored rows have that order.
   */
  default boolean followsEqualTimes() {
    return getOrderCapMillis() < getLogAppendTimeMillis() + RecordTimes.MAX_ORDER_LEAD_MILLIS;
  }

  default RecordKind getKind() {
    return RecordKind.EVENT;
  }

  default boolean isAlias() {
    return getKind().isAlias();
  }

  /** See {@link RecordKind#matchesOnlyItsTime}. */
  default boolean isRetryAlias() {
    return getKind().matchesOnlyItsTime();
  }
}
