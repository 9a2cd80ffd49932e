package io.freshpipe.protocol.record;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.LegacyOrder;

/**
 * What a stored record stands for. Logs and segments store the ordinal in {@link #CODE_BITS} bits.
 */
public enum RecordKind {
  /** A live event or a backfill row. */
  EVENT,
  /** A backfill row from 0.2.0. It is decoded as an {@link #EVENT}. */
  REPLACEABLE_ROW,
  /** An {@link #ALIAS} from 0.2.0, which folded it in place of a backfill row on a whole second. */
  CORRECTION,
  /** A live duplicate, stored so that its own resends are duplicates too. No function folds it. */
  ALIAS,
  /** An alias that arrived in another record's resend window, so it starts none. */
  RETRY_ALIAS,
  /** A {@link #RETRY_ALIAS} of a conflict, whose resends are conflicts too. */
  CONFLICT_ALIAS,
  /** The alias of a conflict that arrived outside any resend window, so it starts one. */
  FIRST_CONFLICT_ALIAS;

  public static final int CODE_BITS = 3;

  private static final RecordKind[] KINDS = values();

  /** Returns the kind whose code is in the low {@link #CODE_BITS} bits of {@code bits}. */
  public static RecordKind decode(long bits) {
    int code = (int) bits & ((1 << CODE_BITS) - 1);
    if (code >= KINDS.length) {
      throw new MalformedDataException("unknown record kind " + code);
    }
    return KINDS[code] == REPLACEABLE_ROW ? EVENT : KINDS[code];
  }

  public static RecordKind selectAliasKind(boolean isConflict, boolean isInResendWindow) {
    if (isConflict) {
      return isInResendWindow ? CONFLICT_ALIAS : FIRST_CONFLICT_ALIAS;
    }
    return isInResendWindow ? RETRY_ALIAS : ALIAS;
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the formats.
  public int getCode() {
    return ordinal();
  }

  public boolean isAlias() {
    return this != EVENT;
  }

  public boolean isConflict() {
    return this == CONFLICT_ALIAS || this == FIRST_CONFLICT_ALIAS;
  }

  /**
   * Returns whether this is an alias that can change how a key from {@code keyAddedTime} stores
   * other records. Any other alias matches its event by time, and its resend window has ended.
   */
  public boolean mayAffectCopies(long logAppendTime, long keyAddedTime) {
    return matchesOnlyItsTime()
        || isConflict()
        || (isAlias() && keyAddedTime <= logAppendTime + RecordTimes.RESEND_WINDOW_MILLIS);
  }

  /** Returns whether this is an alias that starts no resend window. */
  public boolean matchesOnlyItsTime() {
    return this == RETRY_ALIAS || this == CONFLICT_ALIAS;
  }

  /**
   * Returns whether features fold a record. A correction stands for its row if that had expired.
   */
  public boolean isFolded(LegacyOrder order, long eventTime) {
    return this == EVENT
        || (this == CORRECTION && RecordTimes.computeMinCopyTime(eventTime) < order.horizon());
  }
}
