package io.freshpipe.protocol.record;

/**
 * The current row of a cursor, by field index. A field beyond the row's last is null. A typed
 * getter is valid only for a non-null field of that type.
 */
public interface FieldValues {
  /** Returns {@code event_time} for an event, and {@code evaluated_at} for a row of features. */
  long getTimeMillis();

  /** Returns the source time of a record of the log or of history, if it is known. */
  default long getSourceTimeMillis() {
    return RecordTimes.UNKNOWN_SOURCE_TIME;
  }

  /** Returns the {@linkplain RecordTimes order time} of a record of the log or of history. */
  default long getOrderTimeMillis() {
    return getTimeMillis();
  }

  /**
   * Returns whether this is the live copy of a backfill row that has the same fields, and the start
   * of this record's second as its event time. It replaces that row in {@code last} and {@code
   * last_n}, and other functions ignore it.
   */
  default boolean isCorrection() {
    return false;
  }

  /**
   * Returns whether this is a correction that every function ignores. It stores the event time and
   * the source time of a live duplicate, so that its own resends are duplicates too.
   */
  default boolean isAlias() {
    return false;
  }

  /** Returns whether this alias arrived in another record's resend window, so it starts none. */
  default boolean isRetryAlias() {
    return false;
  }

  boolean isNull(int fieldIndex);

  long getLong(int fieldIndex);

  double getDouble(int fieldIndex);

  boolean getBoolean(int fieldIndex);

  /** Returns the array that holds a string field's UTF-8 bytes. */
  byte[] getStringArray(int fieldIndex);

  int getStringStart(int fieldIndex);

  int getStringLength(int fieldIndex);
}
