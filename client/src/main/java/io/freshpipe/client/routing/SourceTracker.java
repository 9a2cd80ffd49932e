package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeException;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * Computes a declared source's watermark from its writes. Thread-safe, with no I/O.
 *
 * <p>The watermark is the event time up to which the producer has finished, held below the oldest
 * event that is neither acknowledged nor rejected. It never decreases.
 */
public final class SourceTracker {
  static final int MAX_UNACKNOWLEDGED_COUNT = 2_000_000;
  private static final long NONE = Long.MIN_VALUE;

  private final long maxDisorderMillis;
  // An event is identified by its encoded content, so that a resend matches its first copy.
  private final TreeMap<Long, Set<ByteBuffer>> unacknowledgedByTime = new TreeMap<>();
  private int unacknowledgedCount;
  private long finishedTime = NONE;
  private long watermark = NONE;

  /** {@code maxDisorder} is how much older than an earlier event a later event may be. */
  public SourceTracker(Duration maxDisorder) {
    if (maxDisorder.isNegative()) {
      throw new IllegalArgumentException("maxDisorder must not be negative, but is " + maxDisorder);
    }
    maxDisorderMillis = maxDisorder.toMillis();
  }

  /** Registers events before they are sent, and returns the indexes of the late ones. */
  public synchronized BitSet addEvents(List<EncodedEvent> events) {
    BitSet lateIndexes = new BitSet();
    if (unacknowledgedCount > MAX_UNACKNOWLEDGED_COUNT
        && !events.stream().allMatch(this::isTracked)) {
      throw new FreshpipeException(
          "the source has over "
              + MAX_UNACKNOWLEDGED_COUNT
              + " unacknowledged events; write them again or abandon them before new events");
    }
    for (int index = 0; index < events.size(); index++) {
      EncodedEvent event = events.get(index);
      if (event.getError() != null) {
        continue;
      }
      if (event.getEventTime() <= watermark) {
        lateIndexes.set(index);
      } else if (unacknowledgedByTime
          .computeIfAbsent(event.getEventTime(), time -> new HashSet<>())
          .add(identifyEvent(event))) {
        unacknowledgedCount++;
        advanceTo(event.getEventTime() - maxDisorderMillis - 1);
      }
    }
    return lateIndexes;
  }

  /**
   * Releases the events that need no resend. An {@code UNKNOWN} one keeps holding the watermark.
   */
  public synchronized void recordResults(List<EncodedEvent> events, List<WriteResult> results) {
    for (int index = 0; index < events.size(); index++) {
      if (results.get(index).status() != WriteStatus.UNKNOWN) {
        releaseEvent(events.get(index));
      }
    }
  }

  public synchronized void releaseEvent(EncodedEvent event) {
    Set<ByteBuffer> sameTime = unacknowledgedByTime.get(event.getEventTime());
    if (event.getError() == null && sameTime != null && sameTime.remove(identifyEvent(event))) {
      unacknowledgedCount--;
      if (sameTime.isEmpty()) {
        unacknowledgedByTime.remove(event.getEventTime());
      }
    }
  }

  /** Records that every event up to and including {@code eventTime} has been registered. */
  public synchronized void advanceTo(long eventTime) {
    finishedTime = Math.max(finishedTime, eventTime);
  }

  /** Returns the watermark to report, if any. Later events at or below it are late. */
  public synchronized OptionalLong publishWatermark() {
    long heldTime =
        unacknowledgedByTime.isEmpty() ? Long.MAX_VALUE : unacknowledgedByTime.firstKey() - 1;
    watermark = Math.max(watermark, Math.min(finishedTime, heldTime));
    return watermark == NONE ? OptionalLong.empty() : OptionalLong.of(watermark);
  }

  private boolean isTracked(EncodedEvent event) {
    return event.getError() == null
        && unacknowledgedByTime
            .getOrDefault(event.getEventTime(), Set.of())
            .contains(identifyEvent(event));
  }

  private static ByteBuffer identifyEvent(EncodedEvent event) {
    return ByteBuffer.wrap(event.getRecords().get(0).bytes());
  }
}
