package io.freshpipe.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of writing one event.
 *
 * @param sourceTime when the log accepted the event, in epoch milliseconds; 0 unless acknowledged
 * @param offsets the event's offset for each entity that it names; empty unless acknowledged
 * @param error the reason for {@code REJECTED} or {@code UNKNOWN}
 */
public record WriteResult(
    WriteStatus status, long sourceTime, Map<String, Long> offsets, @Nullable String error) {
  public static WriteResult createFailure(WriteStatus status, String error) {
    return new WriteResult(status, 0, Map.of(), error);
  }

  public boolean isAcknowledged() {
    return status == WriteStatus.ACCEPTED || status == WriteStatus.DUPLICATE;
  }
}
