package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.GeneratedEvent;
import org.jspecify.annotations.Nullable;

/**
 * An event and what its acknowledgments have shown. Resends share the instance. Only the checker's
 * thread uses the mutable state.
 */
public final class TrackedWrite {
  static final long NEVER = Long.MAX_VALUE;

  private final GeneratedEvent event;
  final long firstSentNanos;
  long firstAcknowledgedNanos = NEVER;
  boolean rejected;

  /** Whether {@code offsets} came from ACCEPTED. Otherwise they are upper limits. */
  boolean exactOffsets;

  long @Nullable [] offsets;

  /** {@code firstSentNanos} is no later than the first send. */
  public TrackedWrite(GeneratedEvent event, long firstSentNanos) {
    this.event = event;
    this.firstSentNanos = firstSentNanos;
  }

  public GeneratedEvent getEvent() {
    return event;
  }

  boolean isAcknowledged() {
    return firstAcknowledgedNanos != NEVER;
  }

  /** Returns the offset, or its upper limit, for the key at index {@code slot} of the event. */
  long getOffset(int slot) {
    return offsets == null ? Long.MAX_VALUE : offsets[slot];
  }
}
