package io.freshpipe.client;

import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.record.KeyFields;
import java.time.Duration;

/** The limits on the client's input. Text is measured in UTF-8. */
public final class Limits {
  public static final int MAX_KEY_BYTES = KeyFields.MAX_KEY_BYTES;
  public static final int MAX_EVENT_ID_BYTES = 1024;

  /** The limit on one encoded record: the key, the id and the known fields. */
  public static final int MAX_EVENT_BYTES = 256 << 10;

  /** How far a live event's time may be ahead of cluster time. */
  public static final long MAX_EVENT_TIME_LEAD_MILLIS = 5 * 60_000;

  public static final int MAX_READS_PER_DECISION = 1000;
  public static final int MAX_FEATURE_NAME_BYTES = 128;

  /** The limit on the strings in one view's request fields together. */
  public static final int MAX_REQUEST_STRING_BYTES = ReadArguments.MAX_REQUEST_STRING_BYTES;

  /** The limit on the encoded features of all of a decision's keys. */
  public static final int MAX_DECISION_BYTES = 16 << 20;

  /** The staleness budget: the default and the limit of a read's maximum staleness. */
  public static final Duration STALENESS_BUDGET = Duration.ofSeconds(2);

  public static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  private Limits() {}

  static void checkTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout must be positive and at most 1 day, but is " + timeout);
    }
  }

  /**
   * Checks that {@code text} has a UTF-8 encoding of at most {@code maxBytes}, and returns its
   * size. An unpaired surrogate would be encoded as {@code ?}, so distinct keys would collide.
   */
  static int checkText(String name, String text, int maxBytes) {
    int byteCount = text.length();
    boolean isAscii = byteCount <= maxBytes && isAscii(text);
    for (int i = 0; !isAscii && i < text.length() && byteCount <= maxBytes; i++) {
      char character = text.charAt(i);
      if (character < 0x80) {
        continue;
      }
      byteCount += character < 0x800 ? 1 : 2;
      if (Character.isSurrogate(character)) {
        if (++i == text.length() || !Character.isSurrogatePair(character, text.charAt(i))) {
          throw new IllegalArgumentException(
              name + " has an unpaired surrogate at index " + (i - 1));
        }
      }
    }
    if (byteCount > maxBytes) {
      throw new IllegalArgumentException(name + " exceeds the limit of " + maxBytes + " bytes");
    }
    return byteCount;
  }

  /** A loop with no branch, which the compiler unrolls. */
  private static boolean isAscii(String text) {
    int combinedBits = 0;
    for (int i = 0; i < text.length(); i++) {
      combinedBits |= text.charAt(i);
    }
    return combinedBits < 0x80;
  }
}
