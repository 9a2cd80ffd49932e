package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One record batch of a produce request, and its part of the response. */
final class ProduceBatch {
  private static final int MAX_RECORD_ERRORS = 1000;

  private final String topic;
  // Events have an offset for each key, so the topic has none to report.
  private final PartitionProduceResponse response = new PartitionProduceResponse().setBaseOffset(0);
  private final List<EncodedEvent> events = new ArrayList<>();
  private final List<RejectedRecord> invalidRecords = new ArrayList<>();
  private final List<BatchIndexAndErrorMessage> recordErrors = new ArrayList<>();
  private @Nullable StreamSchema schema;
  private SequenceGuard.@Nullable Range range;
  private long timestamp;
  private long minInvalidTimestamp = Long.MAX_VALUE;
  private int tombstoneCount;

  ProduceBatch(String topic, int topicPartition) {
    this.topic = topic;
    response.setIndex(topicPartition);
  }

  String getTopic() {
    return topic;
  }

  PartitionProduceResponse getResponse() {
    return response;
  }

  void identifyBatch(
      StreamSchema newSchema, SequenceGuard.@Nullable Range newRange, long newTimestamp) {
    timestamp = newTimestamp;
    schema = newSchema;
    range = newRange;
  }

  /** Returns the stream of a batch that has not failed. */
  StreamSchema getSchema() {
    return Objects.requireNonNull(schema);
  }

  /**
   * Returns null if the producer is not idempotent, or the batch failed before it was identified.
   */
  SequenceGuard.@Nullable Range getRange() {
    return range;
  }

  List<EncodedEvent> getEvents() {
    return events;
  }

  List<RejectedRecord> getInvalidRecords() {
    return invalidRecords;
  }

  /** Overwrites erased keys in the invalid records. The batch must be unused until that ends. */
  CompletableFuture<Void> eraseKeys(Erasures erasures) {
    return InvalidRecordSearch.eraseKeys(
            erasures, getSchema(), List.copyOf(invalidRecords), minInvalidTimestamp)
        .thenAccept(erased -> Collections.copy(invalidRecords, erased));
  }

  /**
   * Encodes the invalid records for a partition that the batch needs in any case, if it has one.
   */
  List<EncodedEvent> encodeInvalidRecords(KafkaBackend backend) {
    if (invalidRecords.isEmpty()) {
      return List.of();
    }
    long partitionHash;
    if (range != null) {
      partitionHash = range.sequence().producerId();
    } else if (!events.isEmpty()) {
      partitionHash = events.getFirst().getRecords().getFirst().partition();
    } else {
      partitionHash = invalidRecords.getFirst().identity();
    }
    return backend
        .createRejectedRecordEncoder(getSchema(), partitionHash)
        .encodeRecords(invalidRecords, timestamp);
  }

  int getTombstoneCount() {
    return tombstoneCount;
  }

  int getRecordCount() {
    return events.size() + invalidRecords.size() + tombstoneCount;
  }

  void addEvent(EncodedEvent event) {
    events.add(event);
  }

  void discardRecords() {
    events.clear();
    invalidRecords.clear();
  }

  void addTombstone() {
    tombstoneCount++;
  }

  void addInvalidRecord(RejectedRecord record, long recordTimestamp) {
    minInvalidTimestamp = Math.min(minInvalidTimestamp, recordTimestamp);
    if (recordErrors.size() < MAX_RECORD_ERRORS) {
      recordErrors.add(
          new BatchIndexAndErrorMessage()
              .setBatchIndex(getRecordCount())
              .setBatchIndexErrorMessage(RejectedFormat.removeProperties(record.reason())));
    }
    invalidRecords.add(record);
  }

  boolean hasFailed() {
    return getError() != Errors.NONE;
  }

  /** Returns whether a newer catalog could accept the batch's stream or an invalid record. */
  boolean hasCatalogError() {
    return !invalidRecords.isEmpty() || getError() == Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  /** Returns whether a newer catalog could store a property, or fail the batch for it. */
  boolean hasProvisionalEvent() {
    return events.stream().anyMatch(EncodedEvent::isProvisional);
  }

  /** See {@link EncodedEvent#withConfirmedCatalog}. */
  void confirmEvents() {
    events.replaceAll(EncodedEvent::withConfirmedCatalog);
  }

  /** Reverts {@link #failWithRecordErrors}. */
  void clearRecordErrors() {
    if (!response.recordErrors().isEmpty()) {
      response.setErrorCode(Errors.NONE.code()).setRecordErrors(List.of());
    }
  }

  Errors getError() {
    return Errors.forCode(response.errorCode());
  }

  void fail(Errors error, String reason) {
    response.setBaseOffset(-1).setErrorCode(error.code()).setErrorMessage(reason);
  }

  /** Fails a batch that has invalid records. {@code cause} says why they are not stored. */
  void failWithRecordErrors(String cause) {
    BatchIndexAndErrorMessage first = recordErrors.getFirst();
    fail(
        Errors.INVALID_RECORD,
        "event "
            + first.batchIndex()
            + " of the batch is invalid: "
            + first.batchIndexErrorMessage()
            + "; the whole batch failed because "
            + cause);
    response.setRecordErrors(recordErrors);
  }
}
