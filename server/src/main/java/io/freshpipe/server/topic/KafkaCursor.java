package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.consumer.internals.Fetch;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads with a {@link BoundedConsumer}, which it opens at the first call. */
final class KafkaCursor implements TopicCursor, AutoCloseable {
  private final Map<String, Object> properties;
  private final String topic;
  // By assigned partition, where the consumer continues.
  private final Map<Integer, Long> offsets = new HashMap<>();
  private final FetchedBatches batches = new FetchedBatches();
  private Brokers.View newestView = new Brokers.View("", Map.of(), List.of());
  private @Nullable BoundedConsumer openConsumer;

  KafkaCursor(Map<String, Object> properties, String topic) {
    this.properties = properties;
    this.topic = topic;
  }

  /**
   * Returns the consumer's settings: defaults that leave a failed broker quickly, the operator's,
   * and the fixed ones.
   */
  static Map<String, Object> createProperties(KafkaClusterConfig cluster, String clientId) {
    Map<String, Object> properties = new HashMap<>();
    properties.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 1000);
    properties.put(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, 5000);
    properties.put(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, 2000);
    properties.put(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG, 4000);
    properties.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 200);
    properties.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 1 << 20);
    properties.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 256 << 10);
    properties.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    properties.put(ConsumerConfig.METRIC_REPORTER_CLASSES_CONFIG, List.of());
    properties.put(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    properties.put(ConsumerConfig.CLIENT_ID_CONFIG, clientId);
    properties.putAll(cluster.properties());
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    properties.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    properties.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    return properties;
  }

  @Override
  public List<Entry> pollEntries(Map<Integer, TopicPosition> positions, Duration timeout)
      throws MissingPositionException {
    if (positions.isEmpty()) {
      return List.of();
    }
    seekTo(positions);
    batches.startPoll(offsets);
    Fetch<byte[], byte[]> fetch;
    try {
      fetch = getConsumer().pollRecords(newestView, timeout);
    } catch (OffsetOutOfRangeException e) {
      Map<Integer, Long> newOffsets = findNewOffsets(e);
      if (newOffsets.isEmpty()) {
        return List.of();
      }
      throw new MissingPositionException(newOffsets);
    }
    List<Entry> entries = new ArrayList<>(fetch.numRecords());
    for (List<ConsumerRecord<byte[], byte[]>> records : fetch.records().values()) {
      for (ConsumerRecord<byte[], byte[]> record : records) {
        entries.add(
            new Entry(
                record.partition(),
                record.offset() + 1,
                record.leaderEpoch().orElse(TopicPosition.NO_EPOCH),
                record.timestamp(),
                record.value(),
                BoundedRecord.isOversized(record),
                advanceOffset(record.partition(), record.offset(), record.offset() + 1),
                record.key(),
                /* isTombstone= */ record.value() == null));
      }
    }
    fetch
        .nextOffsets()
        .forEach(
            (partition, next) ->
                entries.add(
                    new Entry(
                        partition.partition(),
                        next.offset(),
                        next.leaderEpoch().orElse(TopicPosition.NO_EPOCH),
                        ConsumerRecord.NO_TIMESTAMP,
                        null,
                        /* isOversized= */ false,
                        advanceOffset(partition.partition(), next.offset(), next.offset()))));
    return entries;
  }

  /** Returns whether an offset that was skipped before {@code skippedEnd} is a compacted one. */
  private boolean advanceOffset(int partition, long skippedEnd, long nextOffset) {
    long skippedStart = Objects.requireNonNull(offsets.put(partition, nextOffset));
    return batches.hasCompactedOffset(partition, skippedStart, skippedEnd);
  }

  @Override
  public void followLeaders(Brokers.View view) {
    newestView = view;
  }

  @Override
  public void close() {
    if (openConsumer != null) {
      openConsumer.close();
    }
  }

  private BoundedConsumer getConsumer() {
    if (openConsumer == null) {
      openConsumer = new BoundedConsumer(new ConsumerConfig(properties), batches);
    }
    return openConsumer;
  }

  private void seekTo(Map<Integer, TopicPosition> positions) {
    if (!offsets.keySet().equals(positions.keySet())) {
      offsets.keySet().retainAll(positions.keySet());
      getConsumer()
          .assignPartitions(
              positions.keySet().stream().map(index -> new TopicPartition(topic, index)).toList());
    }
    positions.forEach(
        (partition, position) -> {
          if (!Objects.equals(offsets.put(partition, position.offset()), position.offset())) {
            Optional<Integer> epoch =
                Optional.of(position.leaderEpoch())
                    .filter(value -> value != TopicPosition.NO_EPOCH);
            getConsumer().seekTo(new TopicPartition(topic, partition), position.offset(), epoch);
          }
        });
  }

  /** Returns where to continue in the partitions whose positions Kafka no longer has. */
  private Map<Integer, Long> findNewOffsets(OffsetOutOfRangeException failure) {
    Map<TopicPartition, Long> minOffsets = new HashMap<>();
    failure
        .offsetOutOfRangePartitions()
        .forEach(
            (partition, offset) -> {
              if (!(failure instanceof LogTruncationException truncation)) {
                minOffsets.put(partition, 0L);
              } else if (truncation.divergentOffsets().containsKey(partition)) {
                minOffsets.put(partition, truncation.divergentOffsets().get(partition).offset());
              } else {
                // The leader's epoch is at least the position's, so it finds no end of that epoch
                // only if it keeps none, as with the message formats before Kafka 0.11.
                getConsumer().seekTo(partition, offset, Optional.empty());
              }
            });
    Map<Integer, Long> newOffsets = new HashMap<>();
    getConsumer()
        .fetchStartOffsets(minOffsets.keySet())
        .forEach(
            (partition, start) ->
                newOffsets.put(
                    partition.partition(),
                    Math.max(start, minOffsets.getOrDefault(partition, 0L))));
    return newOffsets;
  }
}
