package io.freshpipe.protocol.record;

import io.freshpipe.protocol.MalformedDataException;

/**
 * What a stored record stands for. Logs and segments store the ordinal in {@link #CODE_BITS} bits.
 * Every kind but {@link #EVENT} needs feature level 2.
 */
public enum RecordKind {
  /** A live event or a backfill row. */
  EVENT,
  /** A backfill row on a whole second, which {@code first} keeps apart for its correction. */
  REPLACEABLE_ROW,
  /**
   * The live copy of a backfill row that has the same fields, and the start of this record's second
   * as its event time. It replaces that row in {@code first}, {@code last} and {@code last_n}, and
   * other functions ignore it.
   */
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
    return KINDS[code];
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
    return this == ALIAS || this == RETRY_ALIAS || isConflict();
  }

  public boolean isConflict() {
    return this == CONFLICT_ALIAS || this == FIRST_CONFLICT_ALIAS;
  }

  /** Returns whether this is an alias that starts no resend window. */
  public boolean matchesOnlyItsTime() {
    return this == RETRY_ALIAS || this == CONFLICT_ALIAS;
  }
}
