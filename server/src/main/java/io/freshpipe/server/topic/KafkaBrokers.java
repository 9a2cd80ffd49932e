package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicState.LoadRange;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/** Reaches brokers with Kafka's network client, since its consumer cannot choose whom it asks. */
final class KafkaBrokers implements Brokers, Executor, AutoCloseable {
  private static final int TIMEOUT_MILLIS = 1500;
  private static final int MAX_IN_FLIGHT_COUNT = 4;
  private static final long DEFAULT_DELETE_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final String topic;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final List<Node> bootstrapNodes = new ArrayList<>();
  private final List<Call> unsentCalls = new ArrayList<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private int bootstrapIndex;

  private record Call(
      Node broker,
      AbstractRequest.Builder<?> request,
      long startNanos,
      CompletableFuture<AbstractResponse> response) {}

  KafkaBrokers(ConsumerConfig config, String topic) {
    this.topic = topic;
    List<String> addresses = config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    for (InetSocketAddress address :
        ClientUtils.parseAndValidateAddresses(
            addresses, config.getString(ConsumerConfig.CLIENT_DNS_LOOKUP_CONFIG))) {
      bootstrapNodes.add(
          new Node(-1 - bootstrapNodes.size(), address.getHostString(), address.getPort()));
    }
    Collections.shuffle(bootstrapNodes);
    client =
        ClientUtils.createNetworkClient(
            config,
            addresses,
            config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
            metrics,
            "end-offsets",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            MAX_IN_FLIGHT_COUNT,
            TIMEOUT_MILLIS,
            null,
            new ManualMetadataUpdater(bootstrapNodes),
            new DefaultHostResolver(),
            null,
            null);
  }

  @Override
  public CompletableFuture<View> fetchBootstrapView() {
    bootstrapIndex = (bootstrapIndex + 1) % bootstrapNodes.size();
    return fetchView(bootstrapNodes.get(bootstrapIndex));
  }

  @Override
  public CompletableFuture<View> fetchView(Node broker) {
    return sendRequest(broker, MetadataRequest.Builder.forTopicNames(List.of(topic), false))
        .thenApply(response -> readView(broker, (MetadataResponse) response));
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> fetchEndOffsets(
      Node broker, Map<Integer, Integer> epochsByPartition) {
    // The committed end offset stops at an open transaction, and omits acknowledged records behind
    // it.
    return listOffsets(
        broker,
        epochsByPartition,
        ListOffsetsRequest.LATEST_TIMESTAMP,
        IsolationLevel.READ_UNCOMMITTED);
  }

  @Override
  public CompletableFuture<Map<Integer, LoadRange>> fetchRanges(
      Node broker, Map<Integer, Integer> epochsByPartition) {
    return listOffsets(
            broker,
            epochsByPartition,
            ListOffsetsRequest.EARLIEST_TIMESTAMP,
            IsolationLevel.READ_COMMITTED)
        .thenCombine(
            listOffsets(
                broker,
                epochsByPartition,
                ListOffsetsRequest.LATEST_TIMESTAMP,
                IsolationLevel.READ_COMMITTED),
            (starts, ends) -> {
              Map<Integer, LoadRange> ranges = new HashMap<>();
              ends.forEach(
                  (partition, end) ->
                      ranges.put(
                          partition,
                          new LoadRange(Objects.requireNonNull(starts.get(partition)), end)));
              return ranges;
            });
  }

  private CompletableFuture<Map<Integer, Long>> listOffsets(
      Node broker,
      Map<Integer, Integer> epochsByPartition,
      long timestamp,
      IsolationLevel isolation) {
    ListOffsetsTopic request = new ListOffsetsTopic().setName(topic);
    epochsByPartition.forEach(
        (partition, epoch) ->
            request
                .partitions()
                .add(
                    new ListOffsetsPartition()
                        .setPartitionIndex(partition)
                        .setCurrentLeaderEpoch(epoch)
                        .setTimestamp(timestamp)));
    return sendRequest(
            broker,
            ListOffsetsRequest.Builder.forConsumer(true, isolation)
                .setTargetTimes(List.of(request)))
        .thenApply(response -> readOffsets(broker, (ListOffsetsResponse) response));
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> fetchEpochEndOffsets(
      Node broker, Map<Integer, Integer> epochsByPartition) {
    OffsetForLeaderTopic request = new OffsetForLeaderTopic().setTopic(topic);
    epochsByPartition.forEach(
        (partition, epoch) ->
            request
                .partitions()
                .add(new OffsetForLeaderPartition().setPartition(partition).setLeaderEpoch(epoch)));
    return sendRequest(
            broker,
            OffsetsForLeaderEpochRequest.Builder.forConsumer(
                new OffsetForLeaderTopicCollection(List.of(request).iterator())))
        .thenApply(
            response -> {
              Map<Integer, Long> offsets = new HashMap<>();
              for (var partition :
                  ((OffsetsForLeaderEpochResponse) response)
                      .data()
                      .topics()
                      .find(topic)
                      .partitions()) {
                checkErrorCode(broker, partition.errorCode());
                offsets.put(partition.partition(), partition.endOffset());
              }
              return offsets;
            });
  }

  @Override
  public CompletableFuture<Long> fetchDeleteRetentionMillis(Node broker) {
    DescribeConfigsResource resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic)
            .setConfigurationKeys(List.of(TopicConfig.DELETE_RETENTION_MS_CONFIG));
    return sendRequest(
            broker,
            new DescribeConfigsRequest.Builder(
                new DescribeConfigsRequestData().setResources(List.of(resource))))
        .thenApply(
            response -> {
              var result = ((DescribeConfigsResponse) response).data().results().getFirst();
              if (result.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
                checkErrorCode(broker, result.errorCode());
              }
              return result.configs().stream()
                  .filter(config -> config.name().equals(TopicConfig.DELETE_RETENTION_MS_CONFIG))
                  .map(config -> Long.valueOf(config.value()))
                  .findFirst()
                  .orElse(DEFAULT_DELETE_RETENTION_MILLIS);
            });
  }

  /** Sends requests and completes futures, until it has run a task or the timeout has passed. */
  void pollNetwork(long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    do {
      pollOnce(
          Math.max(
              0,
              Math.ceilDiv(deadlineNanos - System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(1))));
    } while (tasks.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private void pollOnce(long timeoutMillis) {
    long nowMillis = Time.SYSTEM.milliseconds();
    List<Call> calls = List.copyOf(unsentCalls);
    unsentCalls.clear();
    for (Call call : calls) {
      if (client.ready(call.broker(), nowMillis)) {
        client.send(
            client.newClientRequest(
                call.broker().idString(),
                call.request(),
                nowMillis,
                true,
                TIMEOUT_MILLIS,
                response -> completeCall(call, response)),
            nowMillis);
      } else if (client.connectionFailed(call.broker())
          || System.nanoTime() - call.startNanos()
              > TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS)) {
        failCall(call, client.authenticationException(call.broker()));
      } else {
        unsentCalls.add(call);
      }
    }
    client.poll(tasks.isEmpty() ? timeoutMillis : 0, nowMillis);
  }

  /** Runs {@code task} in {@link #pollNetwork}. Any thread may call this. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    client.wakeup();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private CompletableFuture<AbstractResponse> sendRequest(
      Node broker, AbstractRequest.Builder<?> request) {
    Call call = new Call(broker, request, System.nanoTime(), new CompletableFuture<>());
    unsentCalls.add(call);
    return call.response();
  }

  private static void completeCall(Call call, ClientResponse response) {
    if (response.hasResponse()) {
      call.response().complete(response.responseBody());
    } else {
      failCall(
          call,
          response.versionMismatch() == null
              ? response.authenticationException()
              : response.versionMismatch());
    }
  }

  private static void failCall(Call call, @Nullable KafkaException cause) {
    call.response()
        .completeExceptionally(
            new KafkaException(
                describeBroker(call.broker())
                    + (cause == null ? " does not answer" : ": " + cause.getMessage())));
  }

  private View readView(Node broker, MetadataResponse response) {
    MetadataResponseTopic description = response.data().topics().find(topic);
    if (description.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
      return new View("", Map.of(), List.copyOf(response.brokers()));
    }
    checkErrorCode(broker, description.errorCode());
    Map<Integer, Leader> leaders = new HashMap<>();
    description
        .partitions()
        .forEach(
            partition ->
                leaders.put(
                    partition.partitionIndex(),
                    new Leader(partition.leaderId(), partition.leaderEpoch())));
    return new View(description.topicId().toString(), leaders, List.copyOf(response.brokers()));
  }

  private static Map<Integer, Long> readOffsets(Node broker, ListOffsetsResponse response) {
    Map<Integer, Long> offsets = new HashMap<>();
    for (var partition : response.topics().getFirst().partitions()) {
      checkErrorCode(broker, partition.errorCode());
      offsets.put(partition.partitionIndex(), partition.offset());
    }
    return offsets;
  }

  private static void checkErrorCode(Node broker, short code) {
    if (code != Errors.NONE.code()) {
      throw new KafkaException(describeBroker(broker) + " answers " + Errors.forCode(code));
    }
  }

  private static String describeBroker(Node broker) {
    return (broker.id() < 0 ? "bootstrap server " : "broker " + broker.id() + " at ")
        + broker.host()
        + ":"
        + broker.port();
  }
}
