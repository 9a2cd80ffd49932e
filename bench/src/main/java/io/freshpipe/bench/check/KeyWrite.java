package io.freshpipe.bench.check;

import io.freshpipe.bench.oracle.LoggedEvent;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;

/** An event's record for one of its keys, and what its acknowledgments have shown. */
final class KeyWrite {
  static final long UNKNOWN = Long.MAX_VALUE;

  final GeneratedEvent event;
  final KeySpace keySpace;
  final int keyIndex;
  final long firstSentNanos;

  // Only the thread of the key's shard uses the fields below.
  long firstAcknowledgedNanos = UNKNOWN;
  long offset = UNKNOWN;

  /** Whether {@code offset} came from ACCEPTED. Otherwise it is an upper limit. */
  boolean exactOffset;

  boolean hasOutcome;
  boolean rejected;

  KeyWrite(GeneratedEvent event, int slot, long firstSentNanos) {
    this.event = event;
    this.firstSentNanos = firstSentNanos;
    keySpace = event.stream().keySpaces().get(slot);
    keyIndex = event.keyIndexes()[slot];
  }

  boolean isAcknowledged() {
    return firstAcknowledgedNanos != UNKNOWN;
  }

  LoggedEvent toLoggedEvent() {
    return new LoggedEvent(event, offset, exactOffset);
  }

  String describe() {
    return "%s event %s, key %s, event_time %d, sent at %.3f s"
        .formatted(
            event.stream().name(),
            event.eventId(),
            keySpace.formatKey(keyIndex),
            event.eventTime(),
            firstSentNanos / 1e9);
  }
}
