package io.freshpipe.server.http;

import io.freshpipe.core.compute.pipeline.PipelineException;
import io.freshpipe.core.compute.pipeline.TopicCompiler;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.topic.TopicCommand;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.server.config.KafkaClusterConfig;
import io.freshpipe.server.gateway.NodeGateway;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The steps of {@code apply} that concern topics, and the route that accepts a topic's loss. */
final class TopicRoutes {
  private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

  private final NodeGateway node;

  TopicRoutes(NodeGateway node) {
    this.node = node;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.DELETE, "/v1/streams/{stream}/topic/loss", this::acceptLoss);
  }

  /**
   * Checks the file's topics against this node's configuration, and applies it. With {@code start:
   * latest}, success waits until the start is stored, so that no record from after it is skipped.
   */
  CompletableFuture<AdminResult> applyPipeline(AdminCommand.Apply command) {
    Map<String, StreamTopic> topics = readTopics(command.yaml());
    topics.forEach(this::checkCluster);
    return node.submitCommand(command)
        .thenCompose(
            result -> {
              long deadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;
              CompletableFuture<?>[] starts =
                  node.getCatalog().streams().stream()
                      .filter(
                          stream ->
                              result.status() == AdminResult.Status.OK
                                  && !command.dryRun()
                                  && topics.containsKey(stream.name())
                                  && stream.getTopic().start() == StreamTopic.Start.LATEST)
                      .map(stream -> awaitStart(stream, deadlineNanos))
                      .toArray(CompletableFuture<?>[]::new);
              return CompletableFuture.allOf(starts).thenApply(_ -> result);
            });
  }

  private static Map<String, StreamTopic> readTopics(String yaml) {
    try {
      return TopicCompiler.readTopics(yaml);
    } catch (PipelineException e) {
      // The command fails with all of the file's errors.
      return Map.of();
    }
  }

  private void checkCluster(String stream, StreamTopic topic) {
    KafkaClusterConfig cluster = node.getKafkaClusters().get(topic.cluster());
    String requirement =
        "streams.%s.topic: node.yaml needs kafka_clusters.%s".formatted(stream, topic.cluster());
    if (cluster == null) {
      throw ApiException.badRequest(
          requirement + "; its clusters are " + node.getKafkaClusters().keySet());
    } else if (topic.hasReader() && cluster.properties().isEmpty()) {
      throw ApiException.badRequest(requirement + ".properties to read a topic");
    } else if (topic.format() != StreamTopic.Format.JSON && cluster.registryUrl() == null) {
      throw ApiException.badRequest(requirement + ".schema_registry_url for this format");
    }
  }

  private CompletableFuture<TopicState> awaitStart(StreamSchema stream, long deadlineNanos) {
    return node.submitTopicCommand(new TopicCommand.Load(TopicKey.of(stream)))
        .thenComposeAsync(
            result -> {
              if (result.state() != null) {
                return CompletableFuture.completedFuture(result.state());
              }
              if (System.nanoTime() - deadlineNanos > 0) {
                throw new ApiException(
                    HttpResponseStatus.BAD_GATEWAY,
                    "the pipeline is applied, but the end of topic %s is not yet known, so new records may still be skipped; see 'freshpipe status', and apply again"
                        .formatted(stream.getTopic().name()));
              }
              return awaitStart(stream, deadlineNanos);
            },
            RETRY_EXECUTOR);
  }

  /**
   * Accepts one loss. A restore's comes last, since the operator needs its report until the former
   * topic is read and the later changes are applied.
   */
  private CompletableFuture<ApiResponse> acceptLoss(ApiRequest request) {
    String name = request.getString("stream");
    Catalog catalog = node.getCatalog();
    StreamSchema stream = catalog.findStream(name);
    // Release 0.3.0 drops laterChanges and keeps the source.
    boolean hasRestoreLoss =
        stream == null
            ? catalog.getPostBackupChanges().containsKey(name)
            : node.hasPostBackupChanges(name)
                || stream.sources().stream().anyMatch(PostBackupChanges::isSourceName);
    if (stream == null || stream.getTopic().cluster().isEmpty()) {
      if (hasRestoreLoss) {
        return acceptRestoreLoss(name);
      }
      throw new ApiException(HttpResponseStatus.NOT_FOUND, "no stream '" + name + "' has a topic");
    }
    return acceptTopicLoss(stream)
        .thenCompose(
            message ->
                message.isEmpty() && hasRestoreLoss
                    ? acceptRestoreLoss(name)
                    : CompletableFuture.completedFuture(
                        ApiResponse.createJson(
                            json ->
                                json.writeStringProperty(
                                    "message", message.orElse("the topic has no recorded loss")))));
  }

  private CompletableFuture<ApiResponse> acceptRestoreLoss(String streamName) {
    return node.submitCommand(new AdminCommand.AcceptRestoreLoss(streamName))
        .thenApply(AdminRoutes::createResponse);
  }

  /** Returns the response's message, or nothing if the topic of {@code stream} has no loss. */
  private CompletableFuture<Optional<String>> acceptTopicLoss(StreamSchema stream) {
    TopicKey key = TopicKey.of(stream);
    return submitCommand(new TopicCommand.Load(key))
        .thenCompose(
            state ->
                state
                    .map(TopicState::loss)
                    .map(
                        loss ->
                            submitCommand(new TopicCommand.AcceptLoss(key, loss))
                                .thenApply(_ -> Optional.of("accepted that " + loss)))
                    .orElseGet(
                        () ->
                            node.getClusterStatus(ClusterStatus.Detail.CONDENSED)
                                .thenCompose(status -> acceptSchemaLoss(stream, status))));
  }

  /** Ends the waits of the stream's readers and producers for missing or unusable schemas. */
  private CompletableFuture<Optional<String>> acceptSchemaLoss(
      StreamSchema stream, ClusterStatus status) {
    List<Integer> schemaIds = listUnusableSchemaIds(stream.name(), status);
    if (schemaIds.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    TopicKey key = TopicKey.of(stream);
    // Without a reader, nothing else creates the state.
    CompletableFuture<?> start =
        stream.getTopic().hasReader()
            ? CompletableFuture.completedFuture(null)
            : submitCommand(new TopicCommand.Start(TopicState.createUnread(key), null));
    return start
        .thenCompose(_ -> submitCommand(new TopicCommand.AcceptLoss(key, "", schemaIds)))
        .thenApply(
            state -> {
              if (state.isEmpty()) {
                throw new ApiException(
                    HttpResponseStatus.CONFLICT,
                    "the topic's reader has not started; see 'freshpipe status'");
              }
              return Optional.of(
                  "accepted that the records with the schema ids "
                      + schemaIds
                      + " are stored as invalid");
            });
  }

  private static List<Integer> listUnusableSchemaIds(String stream, ClusterStatus status) {
    return Stream.concat(
            TopicSummary.listReaders(status).stream()
                .filter(reader -> reader.stream().equals(stream))
                .flatMap(reader -> Stream.ofNullable(reader.unusableSchemaId())),
            status.nodes().stream()
                .flatMap(node -> Stream.ofNullable(node.health()))
                .flatMap(health -> health.blockedProducers().stream())
                .filter(producer -> producer.stream().equals(stream))
                .flatMap(producer -> Stream.ofNullable(producer.unusableSchemaId())))
        .distinct()
        .toList();
  }

  private CompletableFuture<Optional<TopicState>> submitCommand(TopicCommand command) {
    return node.submitTopicCommand(command)
        .thenApply(
            result -> {
              if (!result.isCommitted()) {
                throw ApiException.unavailable("no leader of the metadata group answered in time");
              }
              return Optional.ofNullable(result.state());
            });
  }
}
