package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static io.freshpipe.server.kafka.TestRequests.createSequencedBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.report.BlockedProducer;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ProducerSequence;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open producers outlive changes of the pipeline, including those that their node has missed. */
class PipelineChangeTest {
  private static final ProducerSequence STREAM_SEQUENCE =
      new ProducerSequence(TestRequests.PRODUCER_ID, 0, 1, 0);

  private final FakeBackend backend = new FakeBackend();
  private ProduceHandler handler;

  @BeforeEach
  void connectProducer() {
    backend.setPorts(1, 2, 3);
    backend.sequences.advanceSequence(
        ProducerSequence.createRegistration(TestRequests.PRODUCER_ID), 0);
    openConnection();
  }

  @Test
  void validatesRecordsByTheTypesOfARecreatedStream() {
    backend.missedCatalog = createCatalog(2, FieldType.BOOLEAN, false);

    assertThat(writeBatch(createBatch("none", createEvent("a", "\"amount\":true"))))
        .isEqualTo(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("a");
    assertThat(backend.getRejectedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsANewInvalidRecordPolicy(boolean rejectsBatch) {
    backend.setCatalog(createCatalog(1, FieldType.LONG, !rejectsBatch));
    backend.missedCatalog = createCatalog(1, FieldType.LONG, rejectsBatch);
    MemoryRecords batch = createBatch("none", createEvent("a"), "{");

    backend.canConfirmCatalog = false;
    assertThat(writeBatch(batch)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(backend.blockedProducers).isNotEmpty();

    backend.canConfirmCatalog = true;
    assertThat(writeBatch(batch)).isEqualTo(rejectsBatch ? Errors.INVALID_RECORD : Errors.NONE);
    assertThat(backend.getStoredCount()).isEqualTo(rejectsBatch ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leadersCheckAnUnknownPropertyUnlessTheNodeProvesItsCatalog(boolean canProveCatalog) {
    backend.canProveCatalog = canProveCatalog;

    assertThat(writeBatch(createBatch("none", createEvent("a", "\"unknown\":1"))))
        .isEqualTo(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("a");
    assertThat(backend.provisionalEventCount).hasValue(canProveCatalog ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Integer.MAX_VALUE - 10})
  void continuesASequenceWithoutGapsInARecreatedStream(int position) {
    backend.sequences.advanceSequence(STREAM_SEQUENCE, position);
    assertThat(writeBatch(createSequencedBatch(position))).isEqualTo(Errors.NONE);
    backend.setCatalog(createCatalog(2, FieldType.LONG, false));
    openConnection();

    assertThat(writeBatch(createSequencedBatch(position + 2)))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(writeBatch(createSequencedBatch(position + 1))).isEqualTo(Errors.NONE);
  }

  @Test
  void resumesOnceAtTheLowestResentBatchInARecreatedStream() {
    assertThat(writeBatch(createSequencedBatch(0))).isEqualTo(Errors.NONE);
    backend.setCatalog(createCatalog(2, FieldType.LONG, false));

    assertThat(Stream.of(5, 6, 5, 6).map(sequence -> writeBatch(createSequencedBatch(sequence))))
        .containsExactly(
            Errors.NOT_ENOUGH_REPLICAS, Errors.NOT_ENOUGH_REPLICAS, Errors.NONE, Errors.NONE);
    assertThat(Stream.of(9, 9).map(sequence -> writeBatch(createSequencedBatch(sequence))))
        .containsOnly(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void resumesAProducerThatStoredNothingBeforeTheDrop() {
    backend.setCatalog(createCatalog(2, FieldType.LONG, false));

    backend.advanceClock(0);
    assertThat(Stream.of(5, 6, 5).map(sequence -> writeBatch(createSequencedBatch(sequence))))
        .containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    backend.advanceClock(7000);
    assertThat(
            Stream.of(6, 5, 6, 8, 8)
                .map(sequence -> writeBatch(createSequencedBatch(sequence)) == Errors.NONE))
        .containsExactly(false, true, true, false, false);
  }

  @Test
  void acceptsAValueWithAByteOrderMark() {
    assertThat(writeBatch(createBatch("none", "\uFEFF" + createEvent("a")))).isEqualTo(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("a");
  }

  @Test
  void appliesNoEventOfABatchThatANewFieldAndPolicyReject() {
    backend.missedCatalog =
        PipelineCompiler.apply(
                backend.getMetadata().catalog(),
                "streams: {payments: {fields: {fee: long}, on_invalid: reject_batch}}",
                0)
            .catalog();

    assertThat(writeBatch(createBatch("none", createEvent("a"), createEvent("b", "\"fee\":true"))))
        .isEqualTo(Errors.INVALID_RECORD);
    assertThat(backend.getStoredIds()).isEmpty();
  }

  @Test
  void advancesTheSequenceOfTheStreamsId() {
    assertThat(writeBatch(createSequencedBatch(0))).isEqualTo(Errors.NONE);

    assertThat(
            backend.sequences.advanceSequence(STREAM_SEQUENCE, ProducerSequence.UNKNOWN_POSITION))
        .isEqualTo(1);
  }

  @Test
  void reportsAProducerWhoseResendIsRefusedAgain() {
    assertThat(writeBatch(createSequencedBatch(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(backend.blockedProducers).isEmpty();

    assertThat(writeBatch(createSequencedBatch(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(backend.blockedProducers)
        .extracting(BlockedProducer::stream)
        .containsExactly("payments");
  }

  private void openConnection() {
    handler = new ProduceHandler(backend, KafkaLimits.DEFAULT, Runnable::run, "test");
  }

  private Errors writeBatch(MemoryRecords batch) {
    Outcome outcome = handler.writeRequests("test", List.of(createRequest(batch))).join();
    return TestRequests.listErrors((ProduceResponseData) outcome.responses().getFirst()).getFirst();
  }

  static Catalog createCatalog(int streamId, FieldType amountType, boolean rejectsBatch) {
    StreamSchema stream =
        new StreamSchema(
            streamId,
            "payments",
            Duration.ofDays(1).toMillis(),
            List.of(
                new StreamSchema.Field("card_id", FieldType.STRING),
                new StreamSchema.Field("amount", amountType)),
            List.of(new StreamSchema.KeyBinding(1, "card", 0)),
            "event_id",
            "event_time",
            List.of(),
            rejectsBatch,
            0,
            0,
            null,
            LegacyOrder.NONE,
            false,
            null,
            0,
            null,
            false,
            null,
            null,
            null,
            null);
    return new Catalog(List.of(stream), List.of(), 1);
  }
}
