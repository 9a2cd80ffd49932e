package io.freshpipe.server.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.LookupValues;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ProducerSequence;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.freshpipe.server.format.DecodedProperties;
import io.freshpipe.server.format.SchemaPendingException;
import io.freshpipe.server.gateway.EventHeap;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.security.Principal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequiredAcksException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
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
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Decodes the produce requests of one write into batches of events and invalid records. */
final class ProduceDecoder {
  /** A write takes no further request once it has this much heap. */
  private static final long TARGET_HEAP_BYTES = 16 << 20;

  private static final long ENCODING_OVERHEAD_BYTES = 256;

  private final KafkaBackend backend;
  private final KafkaLimits limits;
  private final Principal producer;
  private final String clientId;
  private final LongConsumer heapCounter;
  private final Map<TopicKey, List<Integer>> acceptedSchemaIds;
  private final List<ProduceResponseData> responses = new ArrayList<>();
  private final List<ProduceBatch> batches = new ArrayList<>();
  // By the record of an event that awaits its reference.
  private Map<ByteBuffer, LookupValues> referenceResults = new HashMap<>();
  private long decodedBytes;
  private long heapBytes;
  private @Nullable SchemaPendingException pendingSchema;
  private @Nullable StreamSchema pendingStream;

  /**
   * See {@link RequestMemory.Reservation#addBytes} for {@code heapCounter}. With a {@link
   * RequestMemory.Measurement}, the batches keep no records.
   */
  ProduceDecoder(
      KafkaBackend backend,
      KafkaLimits limits,
      Principal producer,
      String clientId,
      LongConsumer heapCounter,
      Map<TopicKey, List<Integer>> acceptedSchemaIds) {
    this.acceptedSchemaIds = acceptedSchemaIds;
    this.heapCounter = heapCounter;
    this.backend = backend;
    this.limits = limits;
    this.producer = producer;
    this.clientId = clientId;
  }

  /** Estimates the heap of the next write, without decompressing anything. */
  static long estimateHeapBytes(List<ProduceRequestData> requests) {
    long byteCount = 0;
    for (int i = 0; i < requests.size() && byteCount < TARGET_HEAP_BYTES; i++) {
      for (TopicProduceData topic : requests.get(i).topicData()) {
        for (PartitionProduceData partition : topic.partitionData()) {
          byteCount +=
              partition.records() == null
                  ? 0
                  : EventHeap.BYTES_PER_JSON_BYTE * partition.records().sizeInBytes();
        }
      }
    }
    return byteCount;
  }

  /** Makes the events invalid whose references the write of {@code earlier} did not find. */
  void adoptReferenceResults(ProduceDecoder earlier) {
    referenceResults = earlier.referenceResults;
  }

  /** Frees the decoded records, before the requests are decoded again. */
  void discardRecords() {
    batches.forEach(ProduceBatch::discardRecords);
    countBytes(-heapBytes);
  }

  /** Returns why a batch could not yet be decoded, or null. */
  @Nullable SchemaPendingException getPendingSchema() {
    return pendingSchema;
  }

  /** Returns the stream of {@link #getPendingSchema}, which must not be null. */
  StreamSchema getPendingStream() {
    return Objects.requireNonNull(pendingStream);
  }

  /** Returns a response for each decoded request. It changes as the request's batches fail. */
  List<ProduceResponseData> getResponses() {
    return responses;
  }

  /** Returns the batches of a non-empty prefix of {@code requests}. */
  List<ProduceBatch> decodeRequests(List<ProduceRequestData> requests) {
    while (responses.size() < requests.size()
        && heapBytes < TARGET_HEAP_BYTES
        && decodedBytes < KafkaLimits.TARGET_BYTES_PER_CONNECTION) {
      responses.add(decodeRequest(requests.get(responses.size())));
    }
    return batches;
  }

  /**
   * KafkaJS omits its records when a broker's id changes, and takes a response with no error as
   * their success. Sarama sends such a request before a retry from an earlier epoch, so it needs
   * the connection to stay open. It ignores the error of a topic that it did not send.
   */
  private static ProduceResponseData refuseEmptyRequest() {
    PartitionProduceResponse failure =
        new PartitionProduceResponse()
            .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
            .setErrorMessage("the produce request has no topic");
    ProduceResponseData response = new ProduceResponseData();
    response.responses().add(new TopicProduceResponse().setPartitionResponses(List.of(failure)));
    return response;
  }

  private ProduceResponseData decodeRequest(ProduceRequestData request) {
    if (request.topicData().isEmpty()) {
      return refuseEmptyRequest();
    }
    if (request.topicData().stream()
            .mapToLong(topic -> Math.max(1, topic.partitionData().size()))
            .sum()
        > KafkaLimits.MAX_BATCHES_PER_REQUEST) {
      throw new ProtocolViolationException(
          "the request has more than " + KafkaLimits.MAX_BATCHES_PER_REQUEST + " record batches");
    }
    RecordBatchReader reader =
        new RecordBatchReader(limits.maxDecompressedBytes(), this::countBytes);
    ProduceResponseData response = new ProduceResponseData();
    for (TopicProduceData topic : request.topicData()) {
      TopicProduceResponse topicResponse = new TopicProduceResponse().setName(topic.name());
      response.responses().add(topicResponse);
      for (PartitionProduceData partition : topic.partitionData()) {
        ProduceBatch batch = new ProduceBatch(topic.name(), partition.index());
        topicResponse.partitionResponses().add(batch.getResponse());
        batches.add(batch);
        long previousHeapBytes = heapBytes;
        try {
          checkRequest(request);
          decodeBatch(batch, partition, reader);
        } catch (ApiException e) {
          batch.fail(Errors.forException(e), String.valueOf(e.getMessage()));
        } catch (SchemaPendingException e) {
          pendingSchema = e;
          pendingStream = batch.getSchema();
          batch.fail(Errors.REQUEST_TIMED_OUT, String.valueOf(e.getMessage()));
        } catch (RequestMemory.LimitException e) {
          batch.fail(Errors.RECORD_LIST_TOO_LARGE, String.valueOf(e.getMessage()));
          batch.discardRecords();
          countBytes(previousHeapBytes - heapBytes);
        }
      }
    }
    decodedBytes += reader.getDecompressedBytes();
    return response;
  }

  private void countBytes(long byteCount) {
    heapCounter.accept(byteCount);
    heapBytes += byteCount;
  }

  private static void checkRequest(ProduceRequestData request) {
    if (request.acks() < -1 || request.acks() > 1) {
      throw new InvalidRequiredAcksException("acks is " + request.acks() + ", expected -1, 0 or 1");
    }
    if (request.transactionalId() != null) {
      throw new InvalidRecordException("freshpipe does not support transactions");
    }
  }

  private void decodeBatch(
      ProduceBatch batch, PartitionProduceData partition, RecordBatchReader reader) {
    String refusal = producer.findNameRefusal(batch.getTopic());
    if (refusal != null) {
      throw new TopicAuthorizationException(refusal);
    }
    StreamSchema schema = backend.findStream(batch.getTopic());
    if (schema == null) {
      throw new UnknownTopicOrPartitionException("no stream has the topic's name");
    }
    refusal = producer.findLookupRefusal(schema);
    if (refusal != null) {
      throw new TopicAuthorizationException(refusal);
    }
    DefaultRecordBatch header = RecordBatchReader.openBatch(partition.records());
    batch.identifyBatch(
        schema, findRange(schema, partition.index(), header), header.maxTimestamp());
    ByteBuffer serialized = ((MemoryRecords) partition.records()).buffer();
    Consumer<KafkaRecord> consumer =
        record -> {
          if (record.value() == null) {
            batch.addTombstone();
          } else if (!batch.hasFailed()) {
            decodeRecord(batch, record);
          }
        };
    if (heapCounter instanceof RequestMemory.Measurement measurement) {
      reader.streamRecords(
          header,
          serialized,
          consumer,
          () -> {
            batch.discardRecords();
            measurement.releaseBytes();
          });
      return;
    }
    reader.readRecords(header, serialized, consumer);
    if (schema.rejectsInvalidBatch() && !batch.getInvalidRecords().isEmpty()) {
      batch.failWithRecordErrors("the stream has 'on_invalid: reject_batch'");
    }
  }

  private static SequenceGuard.@Nullable Range findRange(
      StreamSchema schema, int topicPartition, DefaultRecordBatch header) {
    if (!header.hasProducerId()) {
      return null;
    }
    if (header.baseSequence() < 0) {
      throw new InvalidRecordException(
          "the batch has a producer id, but its base sequence is " + header.baseSequence());
    }
    return new SequenceGuard.Range(
        schema.name(),
        new ProducerSequence(
            header.producerId(), header.producerEpoch(), schema.id(), topicPartition),
        header.baseSequence(),
        DefaultRecordBatch.incrementSequence(header.baseSequence(), header.countOrNull()));
  }

  private EncodedEvent decodeValue(StreamSchema stream, ByteBuffer value) {
    try {
      return backend
          .getDecoder()
          .decodeValue(
              stream,
              value,
              this::countBytes,
              properties -> backend.encodeEvent(stream, properties));
    } catch (SchemaPendingException e) {
      return e.createInvalidEventOrThrow(
          acceptedSchemaIds.getOrDefault(TopicKey.of(stream), List.of()));
    }
  }

  private EncodedEvent applyReferenceResult(EncodedEvent event) {
    if (!event.awaitsReference()) {
      return event;
    }
    LookupValues values =
        referenceResults.computeIfAbsent(
            ByteBuffer.wrap(event.getRecords().getFirst().bytes()), _ -> new LookupValues());
    String refusal = values.getRefusal();
    return refusal == null ? event.withLookupValues(values) : EncodedEvent.createInvalid(refusal);
  }

  private void decodeRecord(ProduceBatch batch, KafkaRecord record) {
    ByteBuffer value = Objects.requireNonNull(record.value());
    EncodedEvent event = applyReferenceResult(decodeValue(batch.getSchema(), value));
    countBytes(EventHeap.estimateBytes(event));
    String reason = event.getError();
    if (reason == null) {
      batch.addEvent(event);
      return;
    }
    countBytes(value.remaining());
    byte[] bytes = Utils.toArray(value);
    String storedReason =
        DecodedProperties.appendProperties(
            reason, backend.getDecoder(), batch.getSchema(), value, this::countBytes);
    RejectedRecord rejected =
        new RejectedRecord(
            computeIdentity(batch, record.timestamp(), bytes), clientId, storedReason, bytes);
    // The write encodes a copy of the record.
    countBytes(ENCODING_OVERHEAD_BYTES + rejected.computeSizeBytes());
    batch.addInvalidRecord(rejected, record.timestamp());
    if (bytes.length > RejectedRecord.MAX_VALUE_BYTES) {
      batch.failWithRecordErrors(
          "an invalid record exceeds the limit of " + RejectedRecord.MAX_VALUE_BYTES + " bytes");
    }
  }

  /** Without a sequence, a resend has the same bytes as a further record, so both are stored. */
  private long computeIdentity(ProduceBatch batch, long timestamp, byte[] value) {
    SequenceGuard.Range range = batch.getRange();
    if (range == null) {
      return ThreadLocalRandom.current().nextLong();
    }
    return Hashing.komihash5_0()
        .hashStream()
        .putLong(range.sequence().producerId())
        .putInt(range.baseSequence() + batch.getRecordCount())
        .putLong(timestamp)
        .putByteArray(value)
        .getAsLong();
  }
}
