package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.serving.index.ErasedKeyRows;
import io.freshpipe.protocol.message.Request.Read;
import io.freshpipe.protocol.message.Response;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read that has no response yet. Instances are compared by identity. */
final class QueuedRead {
  final Read request;
  final Consumer<Response> reply;

  /** The answer needs a proof instant after this. */
  final long minProofNanos;

  /** The end of the wait for the index. */
  final long deadlineNanos;

  /** When the caller stops waiting. */
  final long expiryNanos;

  final ClockCheck clockCheck;

  /** Where the read is answered, or null for the index's watermark. */
  final @Nullable Watermark position;

  /** When a position was found, or later, when the index reached it. */
  long waitStartNanos;

  /** Whether the index has reached the position. */
  boolean isReached;

  /** Whether an evaluation has exceeded the size of a small answer. */
  boolean isLarge;

  /** Whether the read has waited for the budget of costly rows. */
  boolean isCostly;

  /** Replaces the index's rows if the key or its group is erased. */
  @Nullable ErasedKeyRows erasedRows;

  private @Nullable List<QueuedRead> otherReads;

  QueuedRead(
      Read request,
      Consumer<Response> reply,
      long minProofNanos,
      long deadlineNanos,
      ClockCheck clockCheck,
      @Nullable Watermark position) {
    this.request = request;
    this.reply = reply;
    this.minProofNanos = minProofNanos;
    this.deadlineNanos = deadlineNanos;
    expiryNanos = ReadAdmission.computeExpiryNanos(request, clockCheck.arrivalNanos());
    this.clockCheck = clockCheck;
    this.position = position;
  }

  /** Returns a read of each of the request's other views, for its checks alone. */
  List<QueuedRead> getOtherReads() {
    if (otherReads == null) {
      otherReads =
          request.arguments().otherViews().stream()
              .map(request::createOtherRead)
              .map(
                  other ->
                      new QueuedRead(
                          other, reply, minProofNanos, deadlineNanos, clockCheck, position))
              .toList();
    }
    return otherReads;
  }

  boolean isSatisfiedBy(Watermark watermark) {
    return watermark.proofNanos() > minProofNanos && watermark.offset() >= request.minOffset();
  }
}
