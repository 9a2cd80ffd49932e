package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.message.StoredEvent;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
import org.jspecify.annotations.Nullable;

/**
 * The stored record that makes a new one a duplicate.
 *
 * @param isConflict whether their fields differ
 * @param maxLogAppendTime an upper bound of its log append time, or 0 if it was stored without one
 * @param hasExactLiveCopy whether any copy that was found is live, and has the same event time
 * @param batchId its {@link RecordBatch#batchId}, which history does not keep
 * @param hasEvent whether any copy that was found is no alias
 * @param isInResendWindow whether a history lookup found a copy whose resend window has the record
 * @param event the closest copy that is no alias
 * @param minTime the lowest {@link #computeMinTime} of the copies that were found
 */
public record DuplicateMatch(
    boolean isConflict,
    long maxLogAppendTime,
    boolean hasExactLiveCopy,
    int batchId,
    boolean hasEvent,
    boolean isInResendWindow,
    StoredEvent event,
    long minTime) {
  private static final long UNKNOWN_TIME = Long.MAX_VALUE;

  public DuplicateMatch(boolean isConflict, long maxLogAppendTime) {
    this(
        isConflict,
        maxLogAppendTime,
        false,
        RecordBatch.NO_BATCH_ID,
        true,
        false,
        StoredEvent.UNKNOWN,
        UNKNOWN_TIME);
  }

  /**
   * Returns a lower bound of the time by which an erasure covers the event of a stored record. The
   * alias of a retry or a conflict has none, and any other alias is in its event's second.
   */
  public static long computeMinTime(RecordKind kind, long eventTime, long logAppendTime) {
    return kind.matchesOnlyItsTime() || kind.isConflict()
        ? UNKNOWN_TIME
        : Math.min(
            kind.isAlias() ? RecordTimes.computeMinCopyTime(eventTime) : eventTime, logAppendTime);
  }

  /** Returns {@link #minTime}, or 0 if no copy has one. */
  public long selectMinTime() {
    return minTime == UNKNOWN_TIME ? 0 : minTime;
  }

  /**
   * Returns the log append time of {@link #event} if it is known, and otherwise the upper bound.
   */
  public long selectLogAppendTime() {
    return event.logAppendTime() == 0 ? maxLogAppendTime : event.logAppendTime();
  }

  /** Returns a copy with equal fields if there is one, and otherwise any. */
  public static @Nullable DuplicateMatch mergeMatches(
      @Nullable DuplicateMatch left, @Nullable DuplicateMatch right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    DuplicateMatch closest = left.isConflict ? right : left;
    DuplicateMatch other = left.isConflict ? left : right;
    return new DuplicateMatch(
        closest.isConflict,
        closest.maxLogAppendTime,
        left.hasExactLiveCopy || right.hasExactLiveCopy,
        Math.max(left.batchId, right.batchId),
        left.hasEvent || right.hasEvent,
        left.isInResendWindow || right.isInResendWindow,
        closest.event.isKnown() ? closest.event : other.event,
        Math.min(left.minTime, right.minTime));
  }
}
