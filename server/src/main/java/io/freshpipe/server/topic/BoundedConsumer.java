package io.freshpipe.server.topic;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.internals.ConsumerMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerNetworkClient;
import org.apache.kafka.clients.consumer.internals.ConsumerUtils;
import org.apache.kafka.clients.consumer.internals.Deserializers;
import org.apache.kafka.clients.consumer.internals.Fetch;
import org.apache.kafka.clients.consumer.internals.FetchConfig;
import org.apache.kafka.clients.consumer.internals.FetchMetricsManager;
import org.apache.kafka.clients.consumer.internals.Fetcher;
import org.apache.kafka.clients.consumer.internals.OffsetFetcher;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * A consumer of one topic, built from the parts of Kafka's own, whose responses pass through {@link
 * FetchedBatches}. {@code KafkaConsumer} has no limit on what it decompresses, and hides the
 * batches.
 */
final class BoundedConsumer implements AutoCloseable {
  private static final Duration OFFSETS_TIMEOUT = Duration.ofSeconds(5);

  private final Metrics metrics;
  private final SubscriptionState subscriptions;
  private final ConsumerMetadata metadata;
  private final ConsumerNetworkClient client;
  private final Fetcher<byte[], byte[]> fetcher;
  private final OffsetFetcher offsetFetcher;

  BoundedConsumer(ConsumerConfig config, FetchedBatches batches) {
    metrics = ConsumerUtils.createMetrics(config, Time.SYSTEM);
    LogContext logContext = new LogContext();
    ApiVersions apiVersions = new ApiVersions();
    FetchConfig fetchConfig = new FetchConfig(config);
    FetchMetricsManager fetchMetrics = ConsumerUtils.createFetchMetricsManager(metrics);
    long backoffMillis = config.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG);
    subscriptions = ConsumerUtils.createSubscriptionState(config, logContext);
    metadata =
        new ConsumerMetadata(config, subscriptions, logContext, new ClusterResourceListeners());
    ClientUtils.maybeBootstrapMetadataSynchronously(
        config, config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG), metadata);
    client =
        ConsumerUtils.createConsumerNetworkClient(
            config,
            metrics,
            logContext,
            apiVersions,
            Time.SYSTEM,
            metadata,
            fetchMetrics.throttleTimeSensor(),
            backoffMillis,
            null);
    fetcher =
        new Fetcher<>(
            logContext,
            client,
            metadata,
            subscriptions,
            fetchConfig,
            new Deserializers<>(new ByteArrayDeserializer(), new ByteArrayDeserializer(), metrics),
            fetchMetrics,
            Time.SYSTEM,
            apiVersions) {
          @Override
          protected void handleFetchSuccess(
              Node broker, FetchSessionHandler.FetchRequestData request, ClientResponse response) {
            batches.wrapRecords((FetchResponse) response.responseBody());
            super.handleFetchSuccess(broker, request, response);
          }
        };
    offsetFetcher =
        new OffsetFetcher(
            logContext,
            client,
            metadata,
            subscriptions,
            Time.SYSTEM,
            backoffMillis,
            config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG),
            fetchConfig.isolationLevel,
            apiVersions);
  }

  void assignPartitions(List<TopicPartition> partitions) {
    fetcher.clearBufferedDataForUnassignedPartitions(partitions);
    if (subscriptions.assignFromUser(Set.copyOf(partitions))) {
      metadata.requestUpdateForNewTopics();
    }
  }

  /** With a {@code leaderEpoch}, the next poll checks that the log was not truncated. */
  void seekTo(TopicPartition partition, long offset, Optional<Integer> leaderEpoch) {
    SubscriptionState.FetchPosition position =
        new SubscriptionState.FetchPosition(offset, leaderEpoch, metadata.currentLeader(partition));
    leaderEpoch.ifPresent(epoch -> metadata.updateLastSeenEpochIfNewer(partition, epoch));
    subscriptions.seekUnvalidated(partition, position);
  }

  /** Every assigned partition must have a position. */
  Fetch<byte[], byte[]> pollRecords(Brokers.View view, Duration timeout) {
    metadata.maybeThrowBootstrapFatalException();
    Timer timer = Time.SYSTEM.timer(timeout);
    Fetch<byte[], byte[]> fetch;
    do {
      adoptLeaders(view);
      offsetFetcher.validatePositionsIfNeeded();
      fetch = fetcher.collectFetch();
      if (fetch.isEmpty()) {
        sendFetches();
        client.poll(timer, () -> !fetcher.hasAvailableFetches());
        fetch = fetcher.collectFetch();
      }
    } while (fetch.isEmpty() && timer.notExpired());
    if (!fetch.isEmpty() && (sendFetches() > 0 || client.hasPendingRequests())) {
      client.transmitSends();
    }
    return fetch;
  }

  Map<TopicPartition, Long> fetchStartOffsets(Collection<TopicPartition> partitions) {
    return offsetFetcher.beginningOffsets(partitions, Time.SYSTEM.timer(OFFSETS_TIMEOUT));
  }

  @Override
  public void close() {
    Utils.closeQuietly(fetcher, "fetcher");
    Utils.closeQuietly(client, "network client");
    metrics.close();
  }

  /**
   * The consumer's own metadata may come from a fenced broker, which still claims its partitions.
   */
  private void adoptLeaders(Brokers.View view) {
    for (TopicPartition partition : subscriptions.assignedPartitionsList()) {
      Brokers.Leader leader = view.leaders().get(partition.partition());
      if (leader != null && leader.epoch() > metadata.currentLeader(partition).epoch.orElse(-1)) {
        metadata.updatePartitionLeadership(
            Map.of(
                partition,
                new Metadata.LeaderIdAndEpoch(
                    Optional.of(leader.brokerId()), Optional.of(leader.epoch()))),
            view.brokers());
      }
    }
  }

  private int sendFetches() {
    offsetFetcher.validatePositionsOnMetadataChange();
    return fetcher.sendFetches();
  }
}
