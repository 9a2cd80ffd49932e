package io.freshpipe.server.topic;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.LookupValues;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.ReceivedBarrier;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes a reader's records through one {@link PartitionQueue} for each partition, and one for
 * invalid records.
 */
final class TopicWriter {
  private static final int INVALID_QUEUE = -1;

  /** Has the events whose partitions are unknown until their reference is resolved. */
  private static final int REFERENCE_QUEUE = -2;

  /**
   * A backlog is read only this far ahead of the working partitions, so that it delays no other
   * write.
   */
  private static final long MAX_WINDOW_BYTES = 2 << 20;

  private final ReaderHost host;
  private final Runnable wakeUp;
  private final Map<Integer, PartitionQueue> queues = new HashMap<>();
  // The stream's written keys at a queue's first event. Keys that a rekey has added since go with
  // an
  // event's first key, since the earlier events of its queue write them there.
  private final Map<Integer, Integer> keyCountsByQueue = new HashMap<>();
  private final List<Write> writes = new ArrayList<>();
  private @Nullable String invalidStoreError;
  private @Nullable String writeError;
  private long lastSourceTime;
  private int lastKeyCount;
  // A queue has one partition of this count. A split changes it only while no key has a queue.
  private int partitionCount;

  private record Write(
      int queueId, List<QueuedRecord> records, CompletableFuture<List<WriteResult>> results) {}

  TopicWriter(ReaderHost host, Runnable wakeUp) {
    this.host = host;
    this.wakeUp = wakeUp;
  }

  /**
   * Adds each key of {@code record} to its partition's queue, if {@code isSelected} accepts that
   * queue.
   */
  void addRecord(QueuedRecord record, Predicate<PartitionQueue> isSelected, long nowNanos) {
    EncodedEvent event = record.event();
    if (event.getError() != null) {
      addCopy(INVALID_QUEUE, record, event, isSelected, nowNanos);
      return;
    }
    if (event.awaitsReference()) {
      lastKeyCount = event.countWrittenKeys();
      keyCountsByQueue.putIfAbsent(REFERENCE_QUEUE, lastKeyCount);
      addCopy(
          REFERENCE_QUEUE,
          record,
          event.withLookupValues(LookupValues.createForTopic()),
          isSelected,
          nowNanos);
      return;
    }
    EncodedEvent.KeyRecord firstKey = event.getRecords().getFirst();
    if (queues.isEmpty() || partitionCount == 0) {
      partitionCount = firstKey.partitionCount();
    }
    lastKeyCount = event.countWrittenKeys();
    int keyCount =
        keyCountsByQueue.computeIfAbsent(
            firstKey.computePartition(partitionCount), _ -> event.countWrittenKeys());
    for (EncodedEvent part : event.splitByKey(keyCount)) {
      addCopy(
          part.getRecords().getFirst().computePartition(partitionCount),
          record,
          part,
          isSelected,
          nowNanos);
    }
  }

  /** Returns whether more records fit. If the buffer is full, the stalled queues drop theirs. */
  boolean tryFreeSpace(long bufferBytes, Map<Integer, TopicPosition> readPositions, long nowNanos) {
    if (countBytes(_ -> true) >= bufferBytes) {
      queues.values().stream()
          .filter(queue -> queue.isStalled(nowNanos))
          .forEach(queue -> queue.dropRecords(readPositions));
    }
    return countBytes(_ -> true) < bufferBytes
        && countBytes(queue -> !queue.isStalled(nowNanos))
            < Math.min(MAX_WINDOW_BYTES, bufferBytes / 2);
  }

  /** Returns the queues that have dropped records, and can take them again. */
  List<PartitionQueue> listRecoveringQueues(long nowNanos) {
    return queues.values().stream()
        .filter(queue -> !queue.getGaps().isEmpty() && !queue.isStalled(nowNanos))
        .toList();
  }

  /**
   * Selects the queues for a record that is read again for {@code recoveringQueues}. Since it was
   * dropped, a new catalog or the time may have made it invalid, or valid. It then belongs to a
   * queue that has no gap for it.
   */
  Predicate<PartitionQueue> selectRefilledQueues(
      List<PartitionQueue> recoveringQueues, QueuedRecord record) {
    boolean isInvalid = record.event().getError() != null;
    PartitionQueue invalidQueue = queues.get(INVALID_QUEUE);
    boolean mayHaveChangedValidity =
        recoveringQueues.stream()
            .anyMatch(queue -> queue.isInGap(record) && queue.equals(invalidQueue) != isInvalid);
    return queue ->
        queue.isInGap(record) ? recoveringQueues.contains(queue) : mayHaveChangedValidity;
  }

  void startWrites(long nowNanos) {
    List<Integer> queueIds = new ArrayList<>();
    List<List<QueuedRecord>> batches = new ArrayList<>();
    queues.forEach(
        (queueId, queue) -> {
          List<QueuedRecord> records = queue.startWrite(nowNanos);
          if (!records.isEmpty() && queueId == INVALID_QUEUE) {
            writes.add(
                new Write(
                    queueId, records, host.storeInvalidRecords(records).thenApply(_ -> List.of())));
          } else if (!records.isEmpty()) {
            queueIds.add(queueId);
            batches.add(records);
          }
        });
    if (batches.isEmpty()) {
      return;
    }
    List<CompletableFuture<List<WriteResult>>> results = host.writeEvents(batches);
    for (int i = 0; i < batches.size(); i++) {
      writes.add(new Write(queueIds.get(i), batches.get(i), results.get(i)));
    }
    var _ = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).thenRun(wakeUp);
  }

  void finishWrites(long nowNanos) {
    List<Write> startedWrites = List.copyOf(writes);
    writes.clear();
    for (Write write : startedWrites) {
      if (write.results().isDone()) {
        Objects.requireNonNull(queues.get(write.queueId()))
            .finishWrite(settleRecords(write, nowNanos), nowNanos);
      } else {
        writes.add(write);
        // A paced backlog is no stall, which would widen the window.
        if (write.queueId() != INVALID_QUEUE
            && host.takeProgressFlag(
                write.records().getFirst().event().getRecords().getFirst().partition())) {
          Objects.requireNonNull(queues.get(write.queueId())).recordProgress(nowNanos);
        }
      }
    }
    queues.values().removeIf(PartitionQueue::isEmpty);
    keyCountsByQueue.keySet().retainAll(queues.keySet());
  }

  /**
   * Returns each partition's barrier whose input is acknowledged. An invalid record is in no
   * answer, so it holds none.
   */
  PartitionedWatermark<ReceivedBarrier> computeBarriers(ReceivedBarrier readBarrier) {
    Map<Integer, ReceivedBarrier> barriers = new HashMap<>();
    queues.forEach(
        (queueId, queue) -> barriers.put(queueId, queue.getAcknowledgedBarrier(readBarrier)));
    barriers.remove(INVALID_QUEUE);
    ReceivedBarrier referenceBarrier = barriers.remove(REFERENCE_QUEUE);
    ReceivedBarrier common =
        barriers.values().stream()
            .sorted()
            .skip(PartitionedWatermark.MAX_LISTED_PARTITIONS)
            .findFirst()
            .orElse(Objects.requireNonNullElse(referenceBarrier, readBarrier));
    return new PartitionedWatermark<>(common, barriers, partitionCount);
  }

  /** Returns the numbers of written keys with which the queued events may have been split. */
  Set<Integer> listKeyCounts() {
    Set<Integer> keyCounts = new HashSet<>(keyCountsByQueue.values());
    keyCounts.add(lastKeyCount);
    return keyCounts;
  }

  /** Returns the positions below which every record is stored. */
  Map<Integer, TopicPosition> computeStoredPositions(Map<Integer, TopicPosition> readPositions) {
    Map<Integer, TopicPosition> positions = new HashMap<>(readPositions);
    queues.values().forEach(queue -> queue.lowerPositions(positions));
    return positions;
  }

  /** Returns the latest time at which a log has accepted one of the records. */
  long getLastSourceTime() {
    return lastSourceTime;
  }

  @Nullable String findProblem() {
    if (invalidStoreError == null && writeError != null && !queues.isEmpty()) {
      return "a record waits, since " + writeError;
    }
    return invalidStoreError == null
        ? null
        : "invalid records are not stored, so the position does not advance: " + invalidStoreError;
  }

  /** Returns the records that must be sent again. */
  private List<QueuedRecord> settleRecords(Write write, long nowNanos) {
    boolean hasFailed = write.results().isCompletedExceptionally();
    if (write.queueId() == INVALID_QUEUE) {
      invalidStoreError = hasFailed ? write.results().exceptionNow().getMessage() : null;
    }
    if (hasFailed) {
      return write.records();
    }
    List<WriteResult> results = write.results().resultNow();
    List<QueuedRecord> failedRecords = new ArrayList<>();
    for (int i = 0; i < results.size(); i++) {
      lastSourceTime = Math.max(lastSourceTime, results.get(i).sourceTime());
      if (results.get(i).status() == WriteStatus.REJECTED) {
        // A reference, or a field that was added after the decoding, has made the event invalid.
        EncodedEvent invalid = EncodedEvent.createInvalid(String.valueOf(results.get(i).error()));
        addCopy(INVALID_QUEUE, write.records().get(i), invalid, _ -> true, nowNanos);
      } else if (!results.get(i).isAcknowledged()) {
        failedRecords.add(write.records().get(i));
      }
    }
    // A stalled partition has its own problem in the status, and a lookup or reference has none.
    writeError =
        results.stream()
            .map(WriteResult::error)
            .filter(error -> error != null && error.startsWith("the event was not sent"))
            .findFirst()
            .orElse(null);
    return failedRecords;
  }

  private void addCopy(
      int queueId,
      QueuedRecord record,
      EncodedEvent event,
      Predicate<PartitionQueue> isSelected,
      long nowNanos) {
    PartitionQueue queue = queues.computeIfAbsent(queueId, _ -> new PartitionQueue(nowNanos));
    if (isSelected.test(queue)) {
      queue.addRecord(
          new QueuedRecord(
              record.kafkaPartition(),
              record.offset(),
              record.timestamp(),
              record.position(),
              queue.getQueuedBarrier(record.barrier()),
              record.value(),
              event),
          nowNanos);
    }
  }

  private long countBytes(Predicate<PartitionQueue> isSelected) {
    return queues.values().stream()
        .filter(isSelected)
        .mapToLong(PartitionQueue::getHeapBytes)
        .sum();
  }
}
