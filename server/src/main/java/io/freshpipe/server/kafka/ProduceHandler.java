package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.http.EventParser;
import io.freshpipe.server.http.ParsedEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequiredAcksException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one connection's produce requests. It runs on the connection's event loop.
 *
 * <p>The requests that queued during one write form the next write. They thus share a commit and a
 * timeout: separate writes could time out one by one, and leave a gap in the producer's order.
 */
final class ProduceHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProduceHandler.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final KafkaBackend backend;
  private final KafkaLimits limits;
  private final Executor eventLoop;
  private final String remoteHost;
  private final SequenceGuard sequenceGuard = new SequenceGuard();
  private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

  /** A record batch that is ready to write, and the response that its result goes into. */
  private record Batch(
      String stream, List<EncodedEvent> events, PartitionProduceResponse response) {}

  ProduceHandler(KafkaBackend backend, KafkaLimits limits, Executor eventLoop, String remoteHost) {
    this.backend = backend;
    this.limits = limits;
    this.eventLoop = eventLoop;
    this.remoteHost = remoteHost;
  }

  /** Writes a non-empty prefix of {@code requests}. */
  CompletableFuture<Outcome> writeRequests(List<ProduceRequestData> requests) {
    List<ProduceResponseData> responses = new ArrayList<>();
    List<Batch> batches = new ArrayList<>();
    long decompressedBytes = 0;
    for (ProduceRequestData request : requests) {
      RecordBatchReader reader = new RecordBatchReader(limits.maxDecompressedBytes());
      responses.add(decodeRequest(request, reader, batches));
      decompressedBytes += reader.getDecompressedBytes();
      if (decompressedBytes >= KafkaLimits.TARGET_BYTES_PER_CONNECTION) {
        break;
      }
    }
    return writeBatches(batches).thenApply(isSettled -> new Outcome(responses, !isSettled));
  }

  private ProduceResponseData decodeRequest(
      ProduceRequestData request, RecordBatchReader reader, List<Batch> batches) {
    if (request.topicData().stream()
            .mapToLong(topic -> Math.max(1, topic.partitionData().size()))
            .sum()
        > KafkaLimits.MAX_BATCHES_PER_REQUEST) {
      throw new ProtocolViolationException(
          "the request has more than " + KafkaLimits.MAX_BATCHES_PER_REQUEST + " record batches");
    }
    ProduceResponseData response = new ProduceResponseData();
    for (TopicProduceData topic : request.topicData()) {
      TopicProduceResponse topicResponse = new TopicProduceResponse().setName(topic.name());
      response.responses().add(topicResponse);
      for (PartitionProduceData partition : topic.partitionData()) {
        PartitionProduceResponse result =
            new PartitionProduceResponse().setIndex(partition.index()).setBaseOffset(-1);
        topicResponse.partitionResponses().add(result);
        try {
          checkRequest(request);
          batches.add(
              new Batch(
                  topic.name(), decodeBatch(getStream(topic.name()), partition, reader), result));
        } catch (ApiException e) {
          failBatch(topic.name(), result, Errors.forException(e), String.valueOf(e.getMessage()));
        }
      }
    }
    return response;
  }

  private static void checkRequest(ProduceRequestData request) {
    if (request.acks() < -1 || request.acks() > 1) {
      throw new InvalidRequiredAcksException("acks is " + request.acks() + ", expected -1, 0 or 1");
    }
    if (request.transactionalId() != null) {
      throw new InvalidRecordException("freshpipe does not support transactions");
    }
  }

  private StreamSchema getStream(String topic) {
    ClusterMetadata metadata = backend.getMetadata();
    StreamSchema schema = metadata == null ? null : metadata.catalog().findStream(topic);
    if (schema == null) {
      throw new UnknownTopicOrPartitionException("no stream has the topic's name");
    }
    return schema;
  }

  private List<EncodedEvent> decodeBatch(
      StreamSchema schema, PartitionProduceData partition, RecordBatchReader reader) {
    DefaultRecordBatch batch = RecordBatchReader.openBatch(partition.records());
    if (!sequenceGuard.admitBatch(schema.id(), partition.index(), batch)) {
      throw new NotEnoughReplicasException(
          "sequence "
              + batch.baseSequence()
              + " may follow a batch that is in flight to another node; resend it");
    }
    EventParser parser = new EventParser(schema);
    List<EncodedEvent> events = new ArrayList<>();
    reader.readValues(
        batch,
        ((MemoryRecords) partition.records()).buffer(),
        value -> {
          EncodedEvent event = encodeValue(schema, parser, value);
          // A provisional event is judged again by the write, against the newest catalog.
          if (event.getError() != null && !event.isProvisional()) {
            throw new InvalidRecordException(
                "event " + events.size() + " of the batch is invalid: " + event.getError());
          }
          events.add(event);
        });
    return events;
  }

  private EncodedEvent encodeValue(
      StreamSchema schema, EventParser parser, @Nullable ByteBuffer value) {
    if (value == null) {
      return EncodedEvent.createInvalid("the value is null, expected a JSON object");
    }
    return switch (parser.parseEvent(
        value.array(), value.arrayOffset() + value.position(), value.remaining())) {
      case ParsedEvent.Valid valid -> backend.encodeEvent(schema, valid.properties());
      case ParsedEvent.Invalid invalid -> EncodedEvent.createInvalid(invalid.error());
    };
  }

  /** Returns false if a batch's outcome is unknown; no later batch is then written. */
  private CompletableFuture<Boolean> writeBatches(List<Batch> batches) {
    if (batches.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    List<EncodedEvent> events = new ArrayList<>();
    batches.forEach(batch -> events.addAll(batch.events()));
    return backend
        .writeEvents(events)
        .thenComposeAsync(
            results -> {
              if (batches.size() > 1
                  && results.stream().allMatch(result -> result.status() == WriteStatus.REJECTED)) {
                return writeHalves(batches);
              }
              return CompletableFuture.completedFuture(recordResults(batches, results));
            },
            eventLoop);
  }

  /** Isolates the batch whose invalid event rejected the whole write, which applied nothing. */
  private CompletableFuture<Boolean> writeHalves(List<Batch> batches) {
    List<Batch> secondHalf = batches.subList(batches.size() / 2, batches.size());
    return writeBatches(batches.subList(0, batches.size() / 2))
        .thenCompose(
            isSettled -> {
              if (isSettled) {
                return writeBatches(secondHalf);
              }
              secondHalf.forEach(this::failAfterTimeout);
              return CompletableFuture.completedFuture(false);
            });
  }

  private boolean recordResults(List<Batch> batches, List<WriteResult> results) {
    boolean isSettled = true;
    int start = 0;
    for (Batch batch : batches) {
      if (isSettled) {
        isSettled = recordResult(batch, results.subList(start, start + batch.events().size()));
      } else {
        failAfterTimeout(batch);
      }
      start += batch.events().size();
    }
    return isSettled;
  }

  private boolean recordResult(Batch batch, List<WriteResult> results) {
    WriteResult failure =
        results.stream().filter(result -> !result.isAcknowledged()).findFirst().orElse(null);
    if (failure == null) {
      // Events have an offset for each key, so the topic has none to report.
      batch.response().setBaseOffset(0);
      return true;
    }
    boolean isRejected =
        results.stream().allMatch(result -> result.status() == WriteStatus.REJECTED);
    failBatch(
        batch.stream(),
        batch.response(),
        isRejected ? Errors.INVALID_RECORD : Errors.REQUEST_TIMED_OUT,
        String.valueOf(failure.error()));
    return isRejected;
  }

  private void failAfterTimeout(Batch batch) {
    failBatch(
        batch.stream(),
        batch.response(),
        Errors.REQUEST_TIMED_OUT,
        "an earlier batch was not acknowledged");
  }

  /** Logs the error without the reason, which can quote a field value. */
  private void failBatch(
      String topic, PartitionProduceResponse response, Errors error, String reason) {
    response.setErrorCode(error.code()).setErrorMessage(reason);
    long now = System.nanoTime();
    if (error != Errors.NOT_ENOUGH_REPLICAS && now - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = now;
      String description = topic.replaceAll("\\p{Cntrl}", "?");
      LOGGER.warn(
          "A Kafka batch from {} failed with {} on topic {}", remoteHost, error, description);
    }
  }
}
