package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static io.freshpipe.server.kafka.TestRequests.createSequencedBatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceHandlerTest {
  private static final int CHECKSUM_OFFSET = 17;
  private static final int CHECKSUMMED_OFFSET = 21;
  private static final KafkaLimits LIMITS =
      new KafkaLimits(1 << 20, 1 << 16, 1 << 20, 1, Duration.ofSeconds(1), Duration.ofSeconds(1));

  private final FakeBackend backend = new FakeBackend();
  private final ProduceHandler handler = new ProduceHandler(backend, LIMITS, Runnable::run, "test");

  @BeforeEach
  void createCluster() {
    backend.setPorts(1, 2, 3);
  }

  @Test
  void failsOnlyTheInvalidBatchesOfASharedWrite() {
    // The unknown field defers the verdict on the third batch to the write.
    assertThat(
            writeBatches(
                createBatch("none", createEvent("a")),
                createBatch("none", createEvent("b"), "{"),
                createBatch(
                    "none", createEvent("c"), createEvent("d", "\"extra\":1,\"amount\":true")),
                createBatch("none", createEvent("e"), null),
                createBatch("none", createEvent("f", "\"extra\":1"))))
        .containsExactly(
            Errors.NONE,
            Errors.INVALID_RECORD,
            Errors.INVALID_RECORD,
            Errors.INVALID_RECORD,
            Errors.NONE);
    assertThat(backend.getStoredIds()).containsExactly("a", "f");
  }

  @Test
  void closesTheConnectionAfterAnUnknownOutcome() {
    backend.timedOutWrites = _ -> true;
    Outcome outcome =
        handler.writeRequests(List.of(createRequest(createBatch("none", createEvent("a"))))).join();
    assertThat(outcome.closesConnection()).isTrue();
    assertThat(listErrors(outcome)).containsExactly(Errors.REQUEST_TIMED_OUT);
  }

  @Test
  void refusesABatchThatOvertakesItsPredecessor() {
    assertThat(writeBatches(createSequencedBatch(6))).containsExactly(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(writeBatches(createSequencedBatch(5))).containsExactly(Errors.NOT_ENOUGH_REPLICAS);
    for (int sequence = 5; sequence <= 7; sequence++) {
      assertThat(writeBatches(createSequencedBatch(sequence))).containsExactly(Errors.NONE);
    }
    assertThat(backend.getStoredIds()).containsExactly("5", "6", "7");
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
    assertThat(listErrors(handler.writeRequests(List.of(request)).join()))
        .containsExactly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    MemoryRecords damaged = createBatch("none", createEvent("a"));
    damaged.buffer().put(damaged.sizeInBytes() - 3, (byte) '6');
    assertThat(writeBatches(damaged)).containsExactly(Errors.CORRUPT_MESSAGE);
  }

  @Test
  void appliesAMutatedRequestWhollyOrNotAtAll() {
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
      int storedCount = backend.getStoredCount();
      String outcome = handleFrame(frame);
      outcomeCounts.merge(outcome, 1, Integer::sum);
      boolean isAcknowledged = outcome.equals("[NONE]");
      assertThat(backend.getStoredCount() - storedCount)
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
          ? listErrors(handler.writeRequests(List.of(request)).join()).toString()
          : "other API";
    } catch (ProtocolViolationException e) {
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

  private List<Errors> writeBatches(MemoryRecords... batches) {
    return listErrors(handler.writeRequests(List.of(createRequest(batches))).join());
  }

  private static List<Errors> listErrors(Outcome outcome) {
    return TestRequests.listErrors((ProduceResponseData) outcome.responses().getFirst());
  }
}
