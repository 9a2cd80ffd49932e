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
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads with Kafka's consumer, which it opens at the first call. */
final class KafkaCursor implements TopicCursor, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long POLICY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<String, Object> properties;
  private final String topic;
  // By assigned partition, where the consumer continues.
  private final Map<Integer, Long> offsets = new HashMap<>();
  private @Nullable KafkaConsumer<ByteBuffer, byte[]> openConsumer;
  private @Nullable Admin admin;
  private boolean isCompacted;
  private long policyExpiryNanos = System.nanoTime();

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
      entries.add(
          new Entry(
              record.partition(),
              record.offset() + 1,
              record.leaderEpoch().orElse(TopicPosition.NO_EPOCH),
              record.value(),
              !Objects.equals(
                  offsets.put(record.partition(), record.offset() + 1), record.offset())));
    }
    records
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              entries.add(
                  new Entry(
                      partition.partition(),
                      next.offset(),
                      next.leaderEpoch().orElse(TopicPosition.NO_EPOCH),
                      null,
                      !Objects.equals(
                          offsets.put(partition.partition(), next.offset()), next.offset())));
            });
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
  public boolean isTopicCompacted() {
    if (System.nanoTime() - policyExpiryNanos < 0) {
      return isCompacted;
    }
    if (admin == null) {
      admin = Admin.create(properties);
    }
    policyExpiryNanos = System.nanoTime() + POLICY_LIFETIME_NANOS;
    try {
      isCompacted =
          admin
              .describeConfigs(
                  List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic)),
                  new DescribeConfigsOptions().timeoutMs((int) TIMEOUT.toMillis()))
              .all()
              .toCompletionStage()
              .toCompletableFuture()
              .join()
              .values()
              .stream()
              .anyMatch(
                  config ->
                      config
                          .get(TopicConfig.CLEANUP_POLICY_CONFIG)
                          .value()
                          .contains(TopicConfig.CLEANUP_POLICY_COMPACT));
    } catch (CompletionException e) {
      throw new KafkaException(
          "offsets have a gap, and DescribeConfigs for the topic's cleanup.policy failed", e);
    }
    return isCompacted;
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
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
