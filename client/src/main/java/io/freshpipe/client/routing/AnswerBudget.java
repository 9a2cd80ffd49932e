package io.freshpipe.client.routing;

import io.freshpipe.client.Limits;
import io.freshpipe.client.ReadCause;
import org.jspecify.annotations.Nullable;

/**
 * Limits the answer bytes of one decision, which shares its connections and its heap with the
 * client's other decisions. Sizes are unknown in advance, so a decision of many keys first reads a
 * few, and the largest answer so far sets how many more may be in flight.
 */
final class AnswerBudget {
  private static final int INITIAL_WINDOW_KEYS = 32;
  private static final int WINDOW_BYTES = 1 << 20;
  private static final long MAX_CLIENT_BYTES = 4L * Limits.MAX_DECISION_BYTES;

  /** The answer bytes that all of a client's undelivered decisions hold. */
  static final class ClientTotal {
    volatile long maxBytes = MAX_CLIENT_BYTES;
    private long byteCount;
  }

  record Refusal(ReadCause cause, String error) {}

  private final ClientTotal total;
  private long byteCount;
  private int maxAnswerBytes;

  AnswerBudget(ClientTotal total) {
    this.total = total;
  }

  /** Records the answers that the decision holds now. */
  void recordAnswers(Iterable<PendingRead> reads) {
    releaseBytes();
    for (PendingRead read : reads) {
      byteCount += read.getAnswerBytes();
      maxAnswerBytes = Math.max(maxAnswerBytes, read.getAnswerBytes());
    }
    total.byteCount += byteCount;
  }

  void releaseBytes() {
    total.byteCount -= byteCount;
    byteCount = 0;
  }

  /** Returns how many of the decision's keys may await their first answer. */
  int getWindowKeys() {
    return maxAnswerBytes == 0 ? INITIAL_WINDOW_KEYS : Math.max(1, WINDOW_BYTES / maxAnswerBytes);
  }

  /** Returns why the decision must end, or null. Other decisions never end a small one. */
  @Nullable Refusal findRefusal() {
    if (byteCount > Limits.MAX_DECISION_BYTES) {
      return new Refusal(
          ReadCause.INVALID_REQUEST,
          "the decision's features exceed the limit of %d bytes, with up to %d bytes for one key; read fewer keys"
              .formatted(Limits.MAX_DECISION_BYTES, maxAnswerBytes));
    }
    if (byteCount > WINDOW_BYTES && total.byteCount > total.maxBytes) {
      return new Refusal(
          ReadCause.UNAVAILABLE,
          "pending decisions hold the limit of %d bytes of features; retry this one of at least %d bytes"
              .formatted(total.maxBytes, byteCount));
    }
    return null;
  }
}
