package io.freshpipe.server.topic;

import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.metadata.topic.TopicPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The records that one of the cluster's partitions has not acknowledged. One write is in flight,
 * and a failed record returns to the head. So every reader sends a key's records in order and
 * without a gap, and the log, which drops copies, keeps that order however many readers run.
 *
 * <p>A queue can drop its records to free the memory. It then has a <i>gap</i> in each Kafka
 * partition, and takes records only from the gap's position on.
 */
final class PartitionQueue {
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long TARGET_BATCH_BYTES = 1 << 20;

  private final ArrayDeque<QueuedRecord> waitingRecords = new ArrayDeque<>();
  private final Map<Integer, TopicPosition> gaps = new HashMap<>();
  private ReceivedBarrier gapBarrier = ReceivedBarrier.NONE;
  private List<QueuedRecord> sentRecords = List.of();
  private long heapBytes;
  private long progressNanos;
  private long retryNanos;

  PartitionQueue(long nowNanos) {
    progressNanos = nowNanos;
    retryNanos = nowNanos;
  }

  boolean isEmpty() {
    return heapBytes == 0 && gaps.isEmpty();
  }

  boolean isStalled(long nowNanos) {
    return heapBytes > 0 && nowNanos - progressNanos > STALL_NANOS;
  }

  void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the gaps by Kafka partition. */
  Map<Integer, TopicPosition> getGaps() {
    return gaps;
  }

  boolean isInGap(QueuedRecord record) {
    TopicPosition gap = gaps.get(record.kafkaPartition());
    return gap != null && record.offset() >= gap.offset();
  }

  /**
   * Notes that the queue has its records below {@code filledPositions}. A gap closes at {@code
   * readPositions}.
   */
  void raiseGaps(
      Map<Integer, TopicPosition> filledPositions, Map<Integer, TopicPosition> readPositions) {
    gaps.replaceAll(
        (partition, gap) ->
            Collections.max(List.of(gap, filledPositions.getOrDefault(partition, gap))));
    gaps.entrySet()
        .removeIf(
            gap ->
                gap.getValue().compareTo(Objects.requireNonNull(readPositions.get(gap.getKey())))
                    >= 0);
  }

  /**
   * Returns the barrier whose input is all queued or acknowledged, given that the reader has read
   * {@code readBarrier}'s.
   */
  ReceivedBarrier getQueuedBarrier(ReceivedBarrier readBarrier) {
    return gaps.isEmpty() ? readBarrier : gapBarrier;
  }

  /** Returns the barrier whose input is all acknowledged. */
  ReceivedBarrier getAcknowledgedBarrier(ReceivedBarrier readBarrier) {
    QueuedRecord oldest =
        sentRecords.isEmpty() ? waitingRecords.peekFirst() : sentRecords.getFirst();
    return oldest == null ? getQueuedBarrier(readBarrier) : oldest.barrier();
  }

  void addRecord(QueuedRecord record, long nowNanos) {
    if (heapBytes == 0) {
      progressNanos = nowNanos;
    }
    waitingRecords.addLast(record);
    heapBytes += record.estimateHeapBytes();
  }

  /** Returns the records of the next write, or none. {@link #finishWrite} must follow. */
  List<QueuedRecord> startWrite(long nowNanos) {
    if (!sentRecords.isEmpty() || nowNanos - retryNanos < 0) {
      return List.of();
    }
    sentRecords = new ArrayList<>();
    for (long byteCount = 0; byteCount < TARGET_BATCH_BYTES && !waitingRecords.isEmpty(); ) {
      sentRecords.add(waitingRecords.removeFirst());
      byteCount += sentRecords.getLast().estimateHeapBytes();
    }
    return sentRecords;
  }

  void finishWrite(List<QueuedRecord> failedRecords, long nowNanos) {
    heapBytes += countBytes(failedRecords) - countBytes(sentRecords);
    sentRecords = List.of();
    failedRecords.reversed().forEach(waitingRecords::addFirst);
    if (failedRecords.isEmpty()) {
      progressNanos = nowNanos;
    } else {
      retryNanos = nowNanos + RETRY_DELAY_NANOS;
    }
  }

  /**
   * Drops the waiting records but one, whose acknowledgment will show that the partition has
   * recovered.
   */
  void dropRecords(Map<Integer, TopicPosition> readPositions) {
    if (waitingRecords.size() > 1) {
      readPositions.forEach(gaps::putIfAbsent);
    }
    while (waitingRecords.size() > 1) {
      QueuedRecord record = waitingRecords.removeLast();
      heapBytes -= record.estimateHeapBytes();
      gaps.merge(record.kafkaPartition(), record.position(), TopicPosition::min);
      gapBarrier = record.barrier();
    }
  }

  /** Lowers {@code positions} to the first unacknowledged record of each Kafka partition. */
  void lowerPositions(Map<Integer, TopicPosition> positions) {
    gaps.forEach((partition, gap) -> positions.merge(partition, gap, TopicPosition::min));
    Stream.concat(sentRecords.stream(), waitingRecords.stream())
        .forEach(
            record ->
                positions.merge(record.kafkaPartition(), record.position(), TopicPosition::min));
  }

  private static long countBytes(List<QueuedRecord> records) {
    long byteCount = 0;
    for (QueuedRecord record : records) {
      byteCount += record.estimateHeapBytes();
    }
    return byteCount;
  }
}
