package io.freshpipe.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of writing one event.
 *
 * @param sourceTime when the log accepted the event, in epoch milliseconds; for a {@code
 *     DUPLICATE}, its stored copy. It is 0 unless acknowledged, and if the nodes do not know it.
 * @param offsets for each entity that the event names, the offset of the event or its stored copy.
 *     If a node does not find that, it is an upper limit. For a key whose rekey has not ended, it
 *     can be lower. Empty unless acknowledged.
 * @param error the reason for {@code REJECTED} or {@code UNKNOWN}
 * @param late whether the event was acknowledged at or below its own declared source's watermark
 * @param conflict whether a {@code DUPLICATE}'s fields differ from the stored copy's, which wins
 * @param addedKeyCount how many of the event's keys did not have it before this write. A {@code
 *     DUPLICATE} adds keys if the client had to resend it, or if the stored copy names other keys.
 * @param lookups by field, how this write filled it. A {@code DUPLICATE} keeps the stored values.
 */
public record WriteResult(
    WriteStatus status,
    long sourceTime,
    Map<String, Long> offsets,
    @Nullable String error,
    boolean late,
    boolean conflict,
    int addedKeyCount,
    Map<String, LookupResult> lookups) {
  public WriteResult(
      WriteStatus status,
      long sourceTime,
      Map<String, Long> offsets,
      @Nullable String error,
      boolean late,
      boolean conflict,
      int addedKeyCount) {
    this(status, sourceTime, offsets, error, late, conflict, addedKeyCount, Map.of());
  }

  public WriteResult(
      WriteStatus status, long sourceTime, Map<String, Long> offsets, @Nullable String error) {
    this(
        status,
        sourceTime,
        offsets,
        error,
        false,
        false,
        status == WriteStatus.ACCEPTED ? offsets.size() : 0);
  }

  public static WriteResult createFailure(WriteStatus status, String error) {
    return new WriteResult(status, 0, Map.of(), error);
  }

  /** Returns the result for an event at or below its source's watermark. */
  public WriteResult markLate() {
    return new WriteResult(
        status, sourceTime, offsets, error, isAcknowledged(), conflict, addedKeyCount, lookups);
  }

  public WriteResult withLookups(Map<String, LookupResult> newLookups) {
    return new WriteResult(
        status, sourceTime, offsets, error, late, conflict, addedKeyCount, newLookups);
  }

  public boolean isAcknowledged() {
    return status == WriteStatus.ACCEPTED || status == WriteStatus.DUPLICATE;
  }
}
