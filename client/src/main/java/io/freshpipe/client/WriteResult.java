package io.freshpipe.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of writing one event.
 *
 * @param sourceTime when the log accepted the event, in epoch milliseconds; 0 unless acknowledged
 * @param offsets the event's offset for each entity that it names; empty unless acknowledged
 * @param error the reason for {@code REJECTED} or {@code UNKNOWN}
 * @param late whether the event was acknowledged at or below its own declared source's watermark
 */
public record WriteResult(
    WriteStatus status,
    long sourceTime,
    Map<String, Long> offsets,
    @Nullable String error,
    boolean late) {
  public WriteResult(
      WriteStatus status, long sourceTime, Map<String, Long> offsets, @Nullable String error) {
    this(status, sourceTime, offsets, error, false);
  }

  public static WriteResult createFailure(WriteStatus status, String error) {
    return new WriteResult(status, 0, Map.of(), error);
  }

  /** Returns the result for an event at or below its source's watermark. */
  public WriteResult markLate() {
    return new WriteResult(status, sourceTime, offsets, error, isAcknowledged());
  }

  public boolean isAcknowledged() {
    return status == WriteStatus.ACCEPTED || status == WriteStatus.DUPLICATE;
  }
}
