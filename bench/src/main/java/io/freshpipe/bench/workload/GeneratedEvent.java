package io.freshpipe.bench.workload;

import org.jspecify.annotations.Nullable;

/**
 * An immutable event.
 *
 * @param keyIndexes for each of the stream's key spaces, the key's index
 * @param values for each of the stream's fields, its value
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
public record GeneratedEvent(
    StreamModel stream,
    String eventId,
    long eventTime,
    boolean backfill,
    int[] keyIndexes,
    @Nullable Object[] values) {
  /** Returns null for a value that the cluster must fill in. */
  public @Nullable Object getSentValue(int fieldIndex) {
    return !backfill && stream.filledIndexes().contains(fieldIndex) ? null : values[fieldIndex];
  }

  /** Returns the time that chooses the event's bucket. */
  public long computeWindowTime() {
    return stream.windowTimeIndex() >= 0 && values[stream.windowTimeIndex()] instanceof Long time
        ? Math.min(time, eventTime)
        : eventTime;
  }
}
