package io.freshpipe.server.topic;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * Intercepts the batches that one consumer reads, to limit the bytes of a poll, and to separate
 * compacted records from transactions' markers and aborted records. The consumer skips the offsets
 * of both, but only the latter are still in the broker's batches.
 */
final class FetchedBatches {
  /** A poll takes no further record once its values have this size. */
  static final int TARGET_POLL_BYTES = 1 << 20;

  // By Kafka partition and first offset, the next offset of each batch that has all of its records.
  private final Map<Integer, NavigableMap<Long, Long>> completeBatches = new HashMap<>();
  private long polledBytes;

  @FunctionalInterface
  private interface MethodOverride {
    Object invokeMethod(Object[] arguments);
  }

  void wrapRecords(FetchResponse response) {
    for (var topic : response.data().responses()) {
      for (var partition : topic.partitions()) {
        Records records = FetchResponse.recordsOrFail(partition);
        if (records.sizeInBytes() > 0) {
          partition.setRecords(wrapRecords(partition.partitionIndex(), records));
        }
      }
    }
  }

  Records wrapRecords(int partition, Records records) {
    Iterable<RecordBatch> batches =
        () ->
            StreamSupport.stream(records.batches().spliterator(), false)
                .map(batch -> wrapBatch(partition, batch))
                .iterator();
    return overrideMethod(Records.class, records, "batches", _ -> batches);
  }

  /** Starts a poll that continues at {@code offsetsByPartition}. */
  void startPoll(Map<Integer, Long> offsetsByPartition) {
    polledBytes = 0;
    completeBatches.keySet().retainAll(offsetsByPartition.keySet());
    completeBatches.forEach(
        (partition, batches) -> {
          long offset = Objects.requireNonNull(offsetsByPartition.get(partition));
          batches
              .entrySet()
              .removeIf(batch -> batch.getKey() > offset || batch.getValue() <= offset);
        });
  }

  /**
   * Returns whether Kafka lacks an offset from {@code start} to before {@code end} of this poll.
   */
  boolean hasCompactedOffset(int partition, long start, long end) {
    for (long offset = start; offset < end; ) {
      Map.Entry<Long, Long> batch = getCompleteBatches(partition).floorEntry(offset);
      if (batch == null || batch.getValue() <= offset) {
        return true;
      }
      offset = batch.getValue();
    }
    return false;
  }

  private NavigableMap<Long, Long> getCompleteBatches(int partition) {
    return completeBatches.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  private RecordBatch wrapBatch(int partition, RecordBatch original) {
    if (!(original instanceof DefaultRecordBatch batch)) {
      return overrideMethod(
          RecordBatch.class, original, "streamingIterator", _ -> readLegacyBatch(original));
    }
    if (batch.countOrNull() == batch.nextOffset() - batch.baseOffset()) {
      getCompleteBatches(partition).put(batch.baseOffset(), batch.nextOffset());
    }
    return batch.isControlBatch()
        ? batch
        : overrideMethod(
            RecordBatch.class,
            batch,
            "streamingIterator",
            arguments ->
                new RecordStream(batch, (BufferSupplier) arguments[0], this::reserveBytes));
  }

  /** The message formats before Kafka 0.11 have no transactions, and no streaming reader. */
  private CloseableIterator<Record> readLegacyBatch(RecordBatch batch) {
    return CloseableIterator.wrap(
        StreamSupport.stream(batch.spliterator(), false)
            .<Record>map(
                record ->
                    new BoundedRecord(
                        record.offset(),
                        record.timestamp(),
                        record.sizeInBytes(),
                        record.keySize() > BoundedRecord.MAX_KEY_BYTES ? null : record.key(),
                        record.valueSize(),
                        byteCount -> {
                          reserveBytes(byteCount);
                          return record.value().slice().limit(byteCount);
                        }))
            .iterator());
  }

  /**
   * After a {@link KafkaException} from a record's accessor, the consumer returns the earlier
   * records, and starts its next poll with that record.
   */
  private void reserveBytes(int byteCount) {
    if (polledBytes >= TARGET_POLL_BYTES) {
      throw new KafkaException("the poll has reached " + TARGET_POLL_BYTES + " bytes");
    }
    polledBytes += byteCount;
  }

  private static <T> T overrideMethod(
      Class<T> type, T delegate, String methodName, MethodOverride override) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return method.getName().equals(methodName)
                    ? override.invokeMethod(arguments)
                    : method.invoke(delegate, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
