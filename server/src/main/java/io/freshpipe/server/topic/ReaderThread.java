package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.KafkaClusterConfig;
import io.freshpipe.server.process.FatalErrors;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link TopicReader} after another on real connections, until it is stopped. */
final class ReaderThread {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderThread.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long STARTUP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final StreamSchema stream;
  private final SourcePart part;
  private final @Nullable KafkaClusterConfig cluster;
  private @Nullable KafkaClusterConfig resolvedCluster;
  private final NodeReaderHost host;
  private final LongSupplier bufferBytes;
  private volatile TopicReaderStatus status;
  private volatile boolean isStopped;

  ReaderThread(
      StreamSchema stream,
      SourcePart part,
      @Nullable KafkaClusterConfig cluster,
      NodeReaderHost host,
      LongSupplier bufferBytes) {
    this.stream = stream;
    this.part = part;
    this.cluster = cluster;
    this.host = host;
    this.bufferBytes = bufferBytes;
    status =
        new TopicReaderStatus(
            stream.name(),
            stream.getTopic().name(),
            part.index(),
            part.count(),
            0,
            0,
            0,
            0,
            null,
            null,
            0,
            0);
    FatalErrors.startThread(
        "topic-" + stream.id() + "-" + part.index(), FatalErrors::haltProcess, this::runReaders);
  }

  TopicReaderStatus getStatus() {
    return status;
  }

  /** A reader that does not report shows whether its part has another working reader. */
  void setReporting(boolean isReporting) {
    host.setReporting(isReporting);
  }

  void stopReading() {
    isStopped = true;
  }

  private void runReaders() {
    if (cluster == null || cluster.properties().isEmpty()) {
      publishStatus(
          status.withProblem(
              "node.yaml has no kafka_clusters." + stream.getTopic().cluster() + ".properties"));
      return;
    }
    String topic = stream.getTopic().name();
    while (!isStopped) {
      try {
        // A config provider's secret may have been rotated since the last attempt.
        resolvedCluster = cluster.resolveProperties();
        String settingProblem = resolvedCluster.findSettingProblem();
        if (settingProblem != null) {
          throw new ConfigException(settingProblem);
        }
        Map<String, Object> properties =
            KafkaCursor.createProperties(
                resolvedCluster, "freshpipe-" + stream.name() + "-" + part.index());
        try (KafkaBrokers brokers = new KafkaBrokers(new ConsumerConfig(properties), topic);
            KafkaCursor cursor = new KafkaCursor(properties, topic);
            KafkaCursor gapCursor = new KafkaCursor(properties, topic)) {
          host.awaitCatalog();
          runReader(brokers, cursor, gapCursor);
        }
      } catch (RuntimeException e) {
        // Whatever Kafka's client throws, the node must go on serving.
        publishStatus(status.withProblem(describeFailure(e)));
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  private void runReader(KafkaBrokers brokers, TopicCursor cursor, TopicCursor gapCursor) {
    ReaderContext context =
        new ReaderContext(
            TopicKey.of(stream),
            stream.getTopic().start(),
            part,
            host,
            cursor,
            gapCursor,
            brokers,
            bufferBytes);
    EndOffsetProber prober = new EndOffsetProber(brokers, part);
    CompletableFuture<TopicState> state =
        ReaderStartup.loadState(context, prober, System.nanoTime());
    while (state.state() != Future.State.SUCCESS) {
      if (isStopped) {
        return;
      }
      if (state.isDone()) {
        publishStatus(status.withProblem(describeFailure(state.exceptionNow())));
        LockSupport.parkNanos(STARTUP_POLL_NANOS);
        state = ReaderStartup.loadState(context, prober, System.nanoTime());
      }
      brokers.pollNetwork(STARTUP_POLL_NANOS);
    }
    TopicReader reader = new TopicReader(context, prober, state.join(), System.nanoTime());
    long statusNanos = System.nanoTime();
    while (!isStopped && !reader.hasEnded()) {
      long nowNanos = System.nanoTime();
      long delayNanos = reader.runStep(nowNanos);
      if (nowNanos - statusNanos > STATUS_INTERVAL_NANOS) {
        statusNanos = nowNanos;
        publishStatus(reader.describeStatus(stream.name(), stream.getTopic().name(), nowNanos));
      }
      brokers.pollNetwork(delayNanos);
    }
  }

  private void publishStatus(TopicReaderStatus readerStatus) {
    String problem = readerStatus.problem();
    TopicReaderStatus newStatus =
        problem == null || resolvedCluster == null
            ? readerStatus
            : readerStatus.withProblem(
                resolvedCluster.redactSecrets(problem), readerStatus.unusableSchemaId());
    if (newStatus.problem() != null && status.problem() == null) {
      LOGGER.warn(
          "Topic {} of stream {}: {}", newStatus.topic(), newStatus.stream(), newStatus.problem());
    }
    status = newStatus;
  }

  private static String describeFailure(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    if (failure.getCause() == null) {
      return message;
    }
    return (failure instanceof CompletionException ? "" : message + ": ")
        + describeFailure(failure.getCause());
  }
}
