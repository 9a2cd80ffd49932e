package io.freshpipe.server.topic;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.topic.TopicPosition;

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

  long estimateHeapBytes() {
    return OVERHEAD_BYTES + value.length + event.estimateHeapBytes();
  }
}
