package io.freshpipe.server.topic;

import io.freshpipe.core.topic.TopicPosition;
import io.freshpipe.core.topic.TopicState;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads with Kafka's consumer, which it opens at the first call. */
final class KafkaCursor implements TopicCursor, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Map<String, Object> properties;
  private final String topic;
  // By assigned partition, where the consumer continues.
  private final Map<Integer, Long> offsets = new HashMap<>();
  private @Nullable KafkaConsumer<ByteBuffer, byte[]> openConsumer;
  private @Nullable CompactionDetector detector;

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
    properties.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteBufferDeserializer.class);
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
    ConsumerRecords<ByteBuffer, byte[]> records;
    try {
      records = getConsumer().poll(timeout);
    } catch (OffsetOutOfRangeException e) {
      throw new MissingPositionException(findNewOffsets(e));
    }
    List<Entry> entries = new ArrayList<>(records.count());
    for (ConsumerRecord<ByteBuffer, byte[]> record : records) {
      int epoch = record.leaderEpoch().orElse(TopicPosition.NO_EPOCH);
      entries.add(new Entry(record.partition(), record.offset() + 1, epoch, record.value(), false));
    }
    records
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              int epoch = next.leaderEpoch().orElse(TopicPosition.NO_EPOCH);
              entries.add(new Entry(partition.partition(), next.offset(), epoch, null, false));
            });
    List<CompactionDetector.SkippedRange> skippedRanges = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      long start = Objects.requireNonNull(offsets.put(entry.partition(), entry.nextOffset()));
      long end = entry.nextOffset() - (index < records.count() ? 1 : 0);
      if (start < end) {
        skippedRanges.add(
            new CompactionDetector.SkippedRange(index, entry.partition(), start, end));
      }
    }
    if (!skippedRanges.isEmpty()) {
      for (int index : getDetector().findCompactedRanges(skippedRanges)) {
        Entry entry = entries.get(index);
        entries.set(
            index,
            new Entry(
                entry.partition(), entry.nextOffset(), entry.leaderEpoch(), entry.value(), true));
      }
    }
    return entries;
  }

  @Override
  public Map<Integer, TopicState.LoadRange> fetchRanges(int partitionCount) {
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    Map<TopicPartition, Long> starts = getConsumer().beginningOffsets(partitions, TIMEOUT);
    Map<Integer, TopicState.LoadRange> ranges = new HashMap<>();
    getConsumer()
        .endOffsets(partitions, TIMEOUT)
        .forEach(
            (partition, end) ->
                ranges.put(
                    partition.partition(),
                    new TopicState.LoadRange(Objects.requireNonNull(starts.get(partition)), end)));
    return ranges;
  }

  @Override
  public void close() {
    if (detector != null) {
      detector.close();
    }
    if (openConsumer != null) {
      openConsumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private KafkaConsumer<ByteBuffer, byte[]> getConsumer() {
    if (openConsumer == null) {
      openConsumer = new KafkaConsumer<>(properties);
    }
    return openConsumer;
  }

  private CompactionDetector getDetector() {
    if (detector == null) {
      detector = new CompactionDetector(new KafkaBrokers(new ConsumerConfig(properties), topic));
    }
    return detector;
  }

  private void seekTo(Map<Integer, TopicPosition> positions) {
    if (!offsets.keySet().equals(positions.keySet())) {
      offsets.keySet().retainAll(positions.keySet());
      getConsumer()
          .assign(
              positions.keySet().stream().map(index -> new TopicPartition(topic, index)).toList());
    }
    positions.forEach(
        (partition, position) -> {
          if (!Objects.equals(offsets.put(partition, position.offset()), position.offset())) {
            Optional<Integer> epoch =
                Optional.of(position.leaderEpoch())
                    .filter(value -> value != TopicPosition.NO_EPOCH);
            getConsumer()
                .seek(
                    new TopicPartition(topic, partition),
                    new OffsetAndMetadata(position.offset(), epoch, ""));
          }
        });
  }

  private Map<Integer, Long> findNewOffsets(OffsetOutOfRangeException failure) {
    Map<Integer, Long> newOffsets = new HashMap<>();
    getConsumer()
        .beginningOffsets(failure.partitions(), TIMEOUT)
        .forEach((partition, start) -> newOffsets.put(partition.partition(), start));
    if (failure instanceof LogTruncationException truncation) {
      truncation
          .divergentOffsets()
          .forEach(
              (partition, divergence) ->
                  newOffsets.merge(partition.partition(), divergence.offset(), Math::max));
    }
    return newOffsets;
  }
}
