package io.freshpipe.server.topic;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.metadata.topic.TopicPosition;

/**
 * One key's copy of a Kafka record, or an invalid record.
 *
 * @param timestamp Kafka's, or negative
 * @param position where a reader must start to read the record again
 * @param barrier all earlier input of the record's queue was queued before it
 */
@SuppressWarnings("ArrayRecordComponent") // The value is shared, not copied or compared.
record QueuedRecord(
    int kafkaPartition,
    long offset,
    long timestamp,
    TopicPosition position,
    ReceivedBarrier barrier,
    byte[] value,
    EncodedEvent event) {
  private static final int OVERHEAD_BYTES = 128;

  /** The resend window's margin covers a delay of this size, so live records need no send time. */
  private static final long MAX_IGNORED_DELAY_MILLIS = 3000;

  /**
   * Returns when the record was sent, or 0 if that was about {@code nowMillis} or is unknown. A
   * producer sets the timestamp, so it counts only within the times that the barriers allow.
   */
  long computeSendTime(long nowMillis) {
    long sendTime =
        Math.max(timestamp, Math.max(barrier.barrier().clusterMillis(), position.minSendTime()));
    return timestamp <= 0 || nowMillis - sendTime <= MAX_IGNORED_DELAY_MILLIS ? 0 : sendTime;
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES + value.length + event.estimateHeapBytes();
  }
}
