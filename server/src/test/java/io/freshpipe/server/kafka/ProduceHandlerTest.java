package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEpochBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static io.freshpipe.server.kafka.TestRequests.createSequencedBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.message.ProducerSequence;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProduceHandlerTest {
  private static final int CHECKSUM_OFFSET = 17;
  private static final int CHECKSUMMED_OFFSET = 21;
  private static final KafkaLimits LIMITS =
      new KafkaLimits(1 << 20, 1 << 16, 1 << 20, 1, Duration.ofSeconds(1), Duration.ofSeconds(1));

  private final FakeBackend backend = new FakeBackend();
  private ProduceHandler handler = createHandler();

  @BeforeEach
  void createCluster() {
    backend.setPorts(1, 2, 3);
  }

  @Test
  void appliesTheValidEventsOfABatchAndStoresItsInvalidRecords() {
    MemoryRecords[] batches = {
      createBatch("none", createEvent("a"), "{", "{"),
      createBatch("none", createEvent("b"), createEvent("c", "\"extra\":1,\"amount\":true")),
      createBatch("none", null, createEvent("d", "\"extra\":1")),
      createBatch("none", (String) null)
    };
    assertThat(writeBatches(batches)).containsOnly(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("a", "b", "d");
    assertThat(backend.getRejectedCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1000, 1001})
  void searchesAnInvalidRecordUnlessItsTimestampIsAfterTheErasure(long timestamp) {
    byte[] key = "erased-card".getBytes(UTF_8);
    Erasure erasure =
        new Erasure(0, "card", 1, Erasure.hashKey(1, key, 0, key.length), key.length, 1000, 2);
    backend.setCatalog(
        backend
            .getMetadata()
            .catalog()
            .withErasures(Erasures.NONE.addErasures(List.of(erasure), 0)));
    String value = "{\"card_id\":\"c\",\"before\":{\"card_id\":\"%s\"}}";
    MemoryRecords batch =
        MemoryRecords.withRecords(
            Compression.NONE,
            new SimpleRecord(2000, createEvent("a").getBytes(UTF_8)),
            new SimpleRecord(timestamp, value.formatted("erased-card").getBytes(UTF_8)));

    assertThat(writeBatches(batch)).containsOnly(Errors.NONE);

    assertThat(backend.getStoredIds()).containsExactly("a");
    assertThat(backend.listRejectedValues())
        .containsExactly(value.formatted(timestamp > 1000 ? "erased-card" : "***********"));
  }

  @Test
  void storesTheInvalidRecordsOfAnIdempotentResendOnceOnTheSameConnection() {
    MemoryRecords batch = createSequencedBatch(0, createEvent("a"), "{", "{");
    assertThat(writeBatches(batch)).containsOnly(Errors.NONE);
    assertThat(writeBatches(batch)).containsOnly(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("a");
    assertThat(backend.getRejectedCount()).isEqualTo(2);
  }

  @Test
  void storesAnOutstandingBatchAfterTheSequenceHasResumedPastIt() {
    backend.advanceClock(0);
    assertThat(writeSequence(0)).isEqualTo(Errors.NONE);
    assertThat(writeSequence(2)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    backend.advanceClock(7000);
    assertThat(writeSequence(2)).isEqualTo(Errors.NONE);

    assertThat(writeSequence(1)).isEqualTo(Errors.NONE);
    assertThat(writeBatches(createSequencedBatch(2, createEvent("renumbered"))))
        .containsOnly(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("0", "2", "1", "renumbered");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesABatchOfAnEarlierEpochOnceALaterOneIsStored(boolean reconnects) {
    backend.advanceClock(0);
    assertThat(writeSequence(0)).isEqualTo(Errors.NONE);
    assertThat(writeSequence(2)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(writeBatches(createEpochBatch(3, 0, createEvent(3)))).containsOnly(Errors.NONE);
    handler = reconnects ? createHandler() : handler;
    backend.advanceClock(7000);

    assertThat(IntStream.of(2, 2, 1).mapToObj(this::writeSequence))
        .containsOnly(Errors.INVALID_PRODUCER_EPOCH);
    handler = reconnects ? createHandler() : handler;
    assertThat(
            writeBatches(
                createEpochBatch(2, 0, createEvent(2)), createBatch("none", createEvent("other"))))
        .containsExactly(Errors.INVALID_PRODUCER_EPOCH, Errors.NONE);

    assertThat(writeBatches(createEpochBatch(3, 1, createEvent(4)))).containsOnly(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("0", "3", "other", "4");
  }

  @Test
  void refusesOnlyTheBatchesThatFollowALaterEpochInOneWrite() {
    List<ProduceRequestData> requests =
        List.of(
            createRequest(createSequencedBatch(0)),
            createRequest(createEpochBatch(1, 0, createEvent(2))),
            createRequest(createSequencedBatch(1)));

    assertThat(listErrors(handler.writeRequests("test", requests).join()))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.INVALID_PRODUCER_EPOCH);
  }

  @Test
  void refusesAnEarlierEpochOnTheConnectionThatStoredItsPredecessor() {
    writeSequence(0);
    createHandler()
        .writeRequests("test", List.of(createRequest(createEpochBatch(1, 0, createEvent(2)))))
        .join();

    assertThat(writeSequence(1)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
  }

  @Test
  @ExpectedToFail(
      value = "The stored epoch is read before the write, and no partition's log checks it",
      withExceptions = AssertionError.class)
  void storesNoBatchAfterALaterEpochThatOvertakesItsWrite() {
    writeSequence(0);
    CompletableFuture<Void> gate = new CompletableFuture<>();
    backend.writeGate = gate;
    CompletableFuture<Outcome> slowWrite =
        handler.writeRequests("test", List.of(createRequest(createSequencedBatch(1))));
    backend.writeGate = CompletableFuture.completedFuture(null);
    createHandler()
        .writeRequests("test", List.of(createRequest(createEpochBatch(1, 0, createEvent(2)))))
        .join();
    gate.complete(null);
    slowWrite.join();

    assertThat(backend.getStoredIds()).endsWith("2");
  }

  @Test
  void laterEpochOfAnotherPartitionRefusesNoBatch() {
    assertThat(writeBatches(createEpochBatch(1, 0, createEvent(0)), createSequencedBatch(0)))
        .containsOnly(Errors.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "The requests equal those of a producer that sent the events in that order",
      withExceptions = AssertionError.class)
  void keepsTheOrderOfRetriesThatTheProducerHasRenumbered() {
    // Both first attempts went to a node that is cut off. The second send's retry is due first.
    writeBatches(createSequencedBatch(0, createEvent("second")));
    writeBatches(createSequencedBatch(1, createEvent("first")));

    assertThat(backend.getStoredIds()).containsExactly("first", "second");
  }

  @Test
  void failsTheWholeBatchAndItsSuccessorsIfTheStreamRejectsBatches() {
    backend.setCatalog(PipelineChangeTest.createCatalog(1, FieldType.LONG, true));
    Outcome outcome =
        handler
            .writeRequests(
                "test",
                List.of(
                    createRequest(createSequencedBatch(0, createEvent("a"), "{")),
                    createRequest(createSequencedBatch(2)),
                    createRequest(createBatch("none", createEvent("b")))))
            .join();
    assertThat(listErrors(outcome))
        .containsExactly(Errors.INVALID_RECORD, Errors.NOT_ENOUGH_REPLICAS, Errors.NONE);
    assertThat(outcome.responses().getFirst().toString())
        .contains("batchIndex=1", "invalid JSON", "reject_batch");
    assertThat(backend.getStoredIds()).containsExactly("b");
  }

  @Test
  void closesTheConnectionAfterAnUnknownOutcome() {
    backend.timedOutWrites = _ -> true;
    Outcome outcome =
        handler
            .writeRequests("test", List.of(createRequest(createBatch("none", createEvent("a")))))
            .join();
    assertThat(outcome.closesConnection()).isTrue();
    assertThat(listErrors(outcome)).containsExactly(Errors.REQUEST_TIMED_OUT);
  }

  @Test
  void refusesEveryCopyOfABatchAfterAGapOnAnyConnection() {
    assertThat(writeSequence(0)).isEqualTo(Errors.NONE);
    for (int connection = 0; connection < 2; connection++) {
      for (int copy = 0; copy < 3; copy++) {
        assertThat(writeSequence(2)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      }
      handler = createHandler();
    }
    assertThat(IntStream.of(1, 0, 2).mapToObj(this::writeSequence)).containsOnly(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("0", "1", "2");
  }

  @Test
  void resumesAfterTheProducerHasDiscardedARefusedBatch() {
    backend.advanceClock(0);
    assertThat(writeSequence(0)).isEqualTo(Errors.NONE);
    assertThat(IntStream.of(2, 2, 3).mapToObj(this::writeSequence))
        .containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    backend.advanceClock(7000);

    assertThat(IntStream.of(4, 3, 4).mapToObj(this::writeSequence))
        .containsExactly(Errors.NOT_ENOUGH_REPLICAS, Errors.NONE, Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("0", "3", "4");
  }

  @Test
  void refusesARegisteredProducerThatSkipsItsFirstBatch() {
    backend
        .advanceSequence(ProducerSequence.createRegistration(TestRequests.PRODUCER_ID), 0)
        .join();
    assertThat(IntStream.of(1, 1).mapToObj(this::writeSequence))
        .containsOnly(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void resumesALostSequenceOnlyAtTheLowestResentBatch() {
    MemoryRecords damaged = createSequencedBatch(5);
    damaged.buffer().put(damaged.sizeInBytes() - 3, (byte) '6');
    for (int round = 0; round < 2; round++) {
      assertThat(writeBatches(damaged)).containsExactly(Errors.CORRUPT_MESSAGE);
      assertThat(writeSequence(6)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }
    assertThat(IntStream.of(5, 6).mapToObj(this::writeSequence))
        .containsOnly(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(IntStream.of(5, 6, 7).mapToObj(this::writeSequence)).containsOnly(Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("5", "6", "7");
  }

  @Test
  void acknowledgesOnlyAfterAQuorumHasTheSequence() {
    backend.writeGate = new CompletableFuture<>();
    CompletableFuture<Outcome> write =
        handler.writeRequests("test", List.of(createRequest(createSequencedBatch(0))));
    backend.hasSequenceQuorum = false;
    backend.writeGate.complete(null);

    assertThat(listErrors(write.join())).containsExactly(Errors.REQUEST_TIMED_OUT);
  }

  @Test
  void storesNothingUntilAQuorumHasReportedTheEpoch() {
    backend.hasSequenceQuorum = false;

    assertThat(writeSequence(0)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(backend.getStoredIds()).isEmpty();
  }

  @Test
  void continuesASequenceThatWrapsToZero() {
    backend
        .advanceSequence(new ProducerSequence(TestRequests.PRODUCER_ID, 0, 1, 0), Integer.MAX_VALUE)
        .join();
    assertThat(IntStream.of(Integer.MAX_VALUE, 0, 2, 1).mapToObj(this::writeSequence))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.NOT_ENOUGH_REPLICAS, Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void limitsTheDecompressedSize(String codec) {
    String padded = createEvent("a") + " ".repeat(LIMITS.maxDecompressedBytes());
    assertThat(writeBatches(createBatch(codec, padded)))
        .containsExactly(Errors.RECORD_LIST_TOO_LARGE);
    assertThat(backend.getStoredIds()).isEmpty();
  }

  @Test
  void reportsAnUnknownTopicAndAWrongChecksum() {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) 1);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("other")
                .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData())));
    assertThat(listErrors(handler.writeRequests("test", List.of(request)).join()))
        .containsExactly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    MemoryRecords damaged = createBatch("none", createEvent("a"));
    damaged.buffer().put(damaged.sizeInBytes() - 3, (byte) '6');
    assertThat(writeBatches(damaged)).containsExactly(Errors.CORRUPT_MESSAGE);
  }

  @Test
  void storesAMutatedRequestWhollyOrNotAtAll() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> codecs = List.of("none", "gzip", "snappy", "lz4", "zstd");
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    for (int round = 0; round < 5000; round++) {
      MemoryRecords batch =
          createBatch(
              codecs.get(round % codecs.size()),
              createEvent(round + "a"),
              createEvent(round + "b"));
      if (random.nextBoolean()) {
        mutateBytes(batch.buffer(), random);
        repairChecksum(batch.buffer());
      }
      byte[] frame = TestRequests.encodeFrame(createRequest(batch));
      if (random.nextBoolean()) {
        mutateBytes(ByteBuffer.wrap(frame), random);
      }
      if (random.nextInt(10) == 0) {
        frame = Arrays.copyOf(frame, random.nextInt(frame.length));
      }
      int writeCount = backend.writeCount.get();
      int storedCount = backend.getStoredCount() + backend.getRejectedCount();
      String outcome = handleFrame(frame);
      outcomeCounts.merge(outcome, 1, Integer::sum);
      boolean isAcknowledged = outcome.equals("[NONE]");
      assertThat(backend.getStoredCount() + backend.getRejectedCount() - storedCount)
          .as("round %d, %s", round, outcome)
          .isEqualTo(isAcknowledged ? 2 : 0);
      assertThat(backend.writeCount.get() - writeCount).isLessThanOrEqualTo(1);
    }
    assertThat(outcomeCounts)
        .containsKeys("[NONE]", "[INVALID_RECORD]", "[CORRUPT_MESSAGE]", "closed")
        .doesNotContainKey("[UNKNOWN_SERVER_ERROR]");
  }

  private String handleFrame(byte[] frame) {
    try {
      return KafkaRequest.parseFrame(frame).body() instanceof ProduceRequestData request
          ? listErrors(handler.writeRequests("test", List.of(request)).join()).toString()
          : "other API";
    } catch (ProtocolViolationException e) {
      return "closed";
    } catch (CompletionException e) {
      assertThat(e).hasCauseInstanceOf(ProtocolViolationException.class);
      return "closed";
    }
  }

  private static void mutateBytes(ByteBuffer bytes, SplittableRandom random) {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      bytes.put(
          random.nextInt(bytes.limit()),
          (byte) (random.nextBoolean() ? 0xFF : random.nextInt(256)));
    }
  }

  private static void repairChecksum(ByteBuffer batch) {
    CRC32C checksum = new CRC32C();
    checksum.update(batch.duplicate().position(CHECKSUMMED_OFFSET));
    batch.putInt(CHECKSUM_OFFSET, (int) checksum.getValue());
  }

  private ProduceHandler createHandler() {
    return new ProduceHandler(backend, LIMITS, Runnable::run, "test");
  }

  private Errors writeSequence(int sequence) {
    return writeBatches(createSequencedBatch(sequence)).getFirst();
  }

  private List<Errors> writeBatches(MemoryRecords... batches) {
    return listErrors(handler.writeRequests("test", List.of(createRequest(batches))).join());
  }

  private static List<Errors> listErrors(Outcome outcome) {
    return outcome.responses().stream()
        .flatMap(response -> TestRequests.listErrors((ProduceResponseData) response).stream())
        .toList();
  }
}
