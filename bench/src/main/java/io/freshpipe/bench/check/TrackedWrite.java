package io.freshpipe.bench.check;

import io.freshpipe.bench.workload.GeneratedEvent;
import java.util.Arrays;

/** An event with the checker's state for each of its keys. Resends share the instance. */
public final class TrackedWrite {
  private final GeneratedEvent event;
  final KeyWrite[] keyWrites;

  /** {@code firstSentNanos} is no later than the first send. */
  public TrackedWrite(GeneratedEvent event, long firstSentNanos) {
    this.event = event;
    keyWrites = new KeyWrite[event.keyIndexes().length];
    Arrays.setAll(keyWrites, slot -> new KeyWrite(event, slot, firstSentNanos));
  }

  public GeneratedEvent getEvent() {
    return event;
  }
}
