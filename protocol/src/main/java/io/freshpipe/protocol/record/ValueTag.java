package io.freshpipe.protocol.record;

/**
 * The tags of self-describing values, in records and in answers. A tag takes one byte. {@code LONG}
 * is followed by a zigzag varint, {@code DOUBLE} by 8 bytes, and {@code STRING} by a length and
 * UTF-8 bytes. The last five occur only in answers.
 */
public final class ValueTag {
  public static final int NULL = 0;
  public static final int FALSE = 1;
  public static final int TRUE = 2;
  public static final int LONG = 3;
  public static final int DOUBLE = 4;
  public static final int STRING = 5;

  /** Followed by an element count and tagged values. */
  public static final int LIST = 6;

  /** An integer sum outside the long range: a length and big-endian two's complement bytes. */
  public static final int BIG_INTEGER = 7;

  /** A feature that could not be evaluated: a length and the UTF-8 reason. */
  public static final int ERROR = 8;

  /**
   * Follows an answer's last value if events were left out of some features: their number, and
   * their indexes in the answer.
   */
  public static final int INCOMPLETE_FEATURES = 9;

  /** Precedes the features of several views, in place of the first value. */
  public static final int VIEW_ANSWERS = 10;

  private ValueTag() {}
}
