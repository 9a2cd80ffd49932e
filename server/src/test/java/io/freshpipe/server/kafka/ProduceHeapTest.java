package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.server.gateway.RequestMemory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.xerial.snappy.Snappy;

class ProduceHeapTest {
  private final FakeBackend backend = new FakeBackend();

  ProduceHeapTest() {
    backend.setPorts(1, 2, 3);
    backend.memory = new RequestMemory(new HeapBudget(41 << 20), Duration.ofMinutes(1));
  }

  @Test
  void compressedBacklogsWaitUndecodedAndLoseNothing() {
    backend.writeGate = new CompletableFuture<>();
    List<CompletableFuture<Outcome>> writes =
        IntStream.range(0, 20)
            .mapToObj(producer -> startWrite(createBacklog(producer, 2000)))
            .toList();
    assertThat(backend.writeCount.get()).isBetween(1, 5);

    backend.writeGate.complete(null);

    writes.forEach(write -> assertThat(listErrors(write.join())).containsExactly(Errors.NONE));
    assertThat(backend.getStoredCount()).isEqualTo(20 * 2000);
  }

  @Test
  void requestThatGetsNoMemoryTimesOutAndClosesItsConnection() {
    backend.memory = new RequestMemory(new HeapBudget(41 << 20), Duration.ofMillis(10));
    backend.writeGate = new CompletableFuture<>();
    assertThat(startWrite(createBacklog(1, 5000))).isNotDone();

    Outcome outcome = startWrite(createBacklog(2, 5000)).join();

    assertThat(listErrors(outcome)).containsExactly(Errors.REQUEST_TIMED_OUT);
    assertThat(outcome.closesConnection()).isTrue();
    assertThat(backend.blockedProducers).hasSize(1);
  }

  @Test
  void batchThatCanNeverFitFailsWhole() {
    assertThat(listErrors(startWrite(createBacklog(1, 20_000)).join()))
        .containsExactly(Errors.RECORD_LIST_TOO_LARGE);
    assertThat(backend.getStoredCount()).isZero();
  }

  @Test
  void batchThatCanNeverFitAlsoFailsBesideAFewRecentIds() {
    HeapBudget budget = new HeapBudget(41 << 20);
    budget.getAccount(HeapShare.RECENT_IDS).setUsedBytes(100_000);
    backend.memory = new RequestMemory(budget, Duration.ofMinutes(1));

    assertThat(listErrors(startWrite(createBacklog(1, 20_000)).join()))
        .containsExactly(Errors.RECORD_LIST_TOO_LARGE);
    assertThat(listErrors(startWrite(createBacklog(2, 2000)).join())).containsExactly(Errors.NONE);
    assertThat(backend.getStoredCount()).isEqualTo(2000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void batchThatCanNeverFitAlsoFailsBesideManyRecentIds(String compression) {
    HeapBudget budget = new HeapBudget(41 << 20);
    budget.getAccount(HeapShare.RECENT_IDS).setUsedBytes(16 << 20);
    backend.memory = new RequestMemory(budget, Duration.ofMinutes(1));
    MemoryRecords smallerBatch = createBacklog(compression, 2, 5000);

    assertThat(listErrors(startWrite(createBacklog(compression, 1, 20_000)).join()))
        .containsExactly(Errors.RECORD_LIST_TOO_LARGE);
    assertThat(listErrors(startWrite(smallerBatch).join()))
        .containsExactly(Errors.REQUEST_TIMED_OUT);
    assertThat(backend.getStoredCount()).isZero();

    budget.getAccount(HeapShare.RECENT_IDS).setUsedBytes(0);
    assertThat(listErrors(startWrite(smallerBatch).join())).containsExactly(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeEventOrBlockIsRefusedOnceTheRecentIdsExpire(boolean isBlock) throws IOException {
    MemoryRecords batch = createLargeEventOrBlock(isBlock);

    assertThat(writeBesideIds(batch, 16 << 20))
        .isIn(Errors.REQUEST_TIMED_OUT, Errors.RECORD_LIST_TOO_LARGE);
    assertThat(writeBesideIds(batch, 0)).isEqualTo(Errors.RECORD_LIST_TOO_LARGE);
    assertThat(backend.getStoredCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A Snappy block is counted only by decompressing it, which needs its heap",
      withExceptions = AssertionError.class)
  void blockThatCanNeverFitAlsoFailsBesideManyRecentIds() throws IOException {
    assertThat(writeBesideIds(createLargeEventOrBlock(/* isBlock= */ true), 16 << 20))
        .isEqualTo(Errors.RECORD_LIST_TOO_LARGE);
  }

  private static MemoryRecords createLargeEventOrBlock(boolean isBlock) throws IOException {
    return isBlock
        ? compressAsOneBlock(createBacklog("none", 1, 20_000))
        : createBatch("gzip", createEvent("a".repeat(2 << 20)));
  }

  private Errors writeBesideIds(MemoryRecords batch, int recentIdBytes) {
    HeapBudget budget = new HeapBudget(41 << 20);
    budget.getAccount(HeapShare.RECENT_IDS).setUsedBytes(recentIdBytes);
    backend.memory = new RequestMemory(budget, Duration.ofMinutes(1));
    return listErrors(startWrite(batch).join()).getFirst();
  }

  /** Compresses an uncompressed batch as librdkafka does, with no stream header. */
  private static MemoryRecords compressAsOneBlock(MemoryRecords batch) throws IOException {
    byte[] bytes = Utils.toArray(batch.buffer());
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    byte[] block = Snappy.compress(Arrays.copyOfRange(bytes, headerBytes, bytes.length));
    ByteBuffer buffer =
        ByteBuffer.allocate(headerBytes + block.length)
            .put(bytes, 0, headerBytes)
            .put(block)
            .flip();
    int attributesOffset = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    buffer.putInt(Records.SIZE_OFFSET, buffer.limit() - Records.LOG_OVERHEAD);
    buffer.putShort(attributesOffset, CompressionType.SNAPPY.id);
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.duplicate().position(attributesOffset));
    return MemoryRecords.readableRecords(
        buffer.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue()));
  }

  @Test
  void headersCreateNoObjects() {
    Header[] headers = new Header[500_000];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    MemoryRecords batch =
        MemoryRecords.withRecords(
            Compression.NONE, new SimpleRecord(0, null, createEvent("a").getBytes(UTF_8), headers));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    // The first write loads classes.
    startWrite(batch).join();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(listErrors(startWrite(batch).join())).containsExactly(Errors.NONE);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(16L * headers.length);
    assertThat(backend.getStoredIds()).containsExactly("a");
  }

  @Test
  void parsingEndsEarlyInARequestOfFarTooManyBatches() {
    byte[] frame =
        TestRequests.encodeFrame(
            createRequest(new MemoryRecords[10 * KafkaLimits.MAX_BATCHES_PER_REQUEST]));

    assertThatThrownBy(() -> KafkaRequest.parseFrame(frame))
        .hasMessageContaining("more than 10000 record batches");
  }

  private static MemoryRecords createBacklog(int producer, int eventCount) {
    return createBacklog("zstd", producer, eventCount);
  }

  private static MemoryRecords createBacklog(String compression, int producer, int eventCount) {
    return createBatch(
        compression,
        IntStream.range(0, eventCount)
            .mapToObj(index -> createEvent(producer + "-" + index))
            .toArray(String[]::new));
  }

  /** Writes through a connection of its own. */
  private CompletableFuture<Outcome> startWrite(MemoryRecords batch) {
    return new ProduceHandler(backend, KafkaLimits.DEFAULT, Runnable::run, "test")
        .writeRequests("test", List.of(createRequest(batch)));
  }

  private static List<Errors> listErrors(Outcome outcome) {
    return TestRequests.listErrors((ProduceResponseData) outcome.responses().getFirst());
  }
}
