package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaConnectionTest {
  private final FakeBackend backend = new FakeBackend();

  @BeforeEach
  void createCluster() {
    backend.setPorts(1, 2, 3);
    backend.advanceClock(0);
  }

  @Test
  void requestThatWasQueuedDuringALongPauseIsNotWritten() {
    TestConnection connection = new TestConnection(backend);
    backend.writeGate = new CompletableFuture<>();
    connection.sendBytes(encodeEvent("running"));
    connection.sendBytes(encodeEvent("queued"));

    backend.advanceClock(130_000);
    backend.writeGate.complete(null);

    assertThat(pollError(connection)).isEqualTo(Errors.NONE);
    assertThat(pollError(connection)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(backend.getStoredIds()).containsExactly("running");
  }

  @ParameterizedTest
  @CsvSource({"5, true, 1", "4, true, 0", "5, false, 0"})
  void windowOfFullBatchesIsWrittenUrgently(int requestCount, boolean isFull, int urgentCount) {
    TestConnection connection = new TestConnection(backend);
    backend.writeGate = new CompletableFuture<>();
    for (String id : TestRequests.listIds(requestCount)) {
      connection.sendBytes(isFull ? encodeLargeEvent(id) : encodeEvent(id));
    }

    backend.writeGate.complete(null);
    assertThat(pollError(connection)).isEqualTo(Errors.NONE);
    connection.sendBytes(encodeEvent("next"));

    for (int i = 0; i < requestCount; i++) {
      assertThat(pollError(connection)).isEqualTo(Errors.NONE);
    }
    assertThat(backend.urgentWriteCount.get()).isEqualTo(urgentCount);
  }

  @Test
  void issuesAProducerIdWhoseSequencesHaveAQuorum() {
    List<Long> triedIds = new ArrayList<>();
    backend.stalledProducerIds = id -> triedIds.add(id) && triedIds.size() < 3;
    TestConnection connection = new TestConnection(backend);

    connection.sendRequest(new InitProducerIdRequestData().setTransactionalId(null), 1);

    InitProducerIdResponseData response =
        new InitProducerIdResponseData(
            new ByteBufferAccessor(connection.pollResponse()), (short) 1);
    assertThat(triedIds).hasSize(3).endsWith(response.producerId());
  }

  @ParameterizedTest
  @CsvSource({"secret, true", "wrong, false"})
  void handshakeOfVersion0IsFollowedByARawMessage(String password, boolean isAccepted) {
    TestConnection connection =
        new TestConnection(
            backend,
            new BytePermits(1 << 20),
            token -> "secret".equals(token) ? null : "unknown token");
    connection.sendRequest(new SaslHandshakeRequestData().setMechanism("PLAIN"), 0);
    assertThat(connection.pollResponse()).isNotNull();
    byte[] message = ("\0app\0" + password).getBytes(StandardCharsets.UTF_8);

    connection.sendBytes(Unpooled.buffer().writeInt(message.length).writeBytes(message));

    assertThat(connection.pollResponse()).isEqualTo(isAccepted ? ByteBuffer.allocate(0) : null);
  }

  @ParameterizedTest
  @ValueSource(shorts = {9, 10, 11, 12, 13})
  void servesFlexibleMetadataVersions(short version) {
    TestConnection connection = new TestConnection(backend);
    connection.sendRequest(new MetadataRequestData().setTopics(null), version);

    // The header ends with its count of tagged fields.
    ByteBuffer body = connection.pollResponse().position(1);
    assertThat(
            new MetadataResponseData(new ByteBufferAccessor(body), version)
                .topics()
                .find("payments")
                .partitions())
        .hasSize(1);
  }

  @Test
  void produceRequestWithoutATopicGetsARetriableErrorAndKeepsTheConnection() {
    TestConnection connection = new TestConnection(backend);

    for (int attempt = 0; attempt < 2; attempt++) {
      connection.sendRequest(
          new ProduceRequestData().setAcks((short) -1), TestRequests.PRODUCE_VERSION);

      assertThat(pollError(connection)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', false",
    "apache-kafka-java, false",
    "sarama, false",
    "librdkafka, true",
    "confluent-kafka-python, true"
  })
  void failoverExchangesBrokerIdsOnlyForLibrdkafka(String softwareName, boolean isExchanged) {
    TestConnection connection = new TestConnection(backend);
    connection.sendRequest(new ApiVersionsRequestData().setClientSoftwareName(softwareName), 3);
    assertThat(connection.pollResponse()).isNotNull();
    int leaderId = fetchMetadata(connection).controllerId();

    backend.unreachableNodeIds.add(leaderId);

    // Each node's port equals its id.
    assertThat(fetchMetadata(connection).brokers().find(leaderId).port() != leaderId)
        .isEqualTo(isExchanged);
  }

  private static MetadataResponseData fetchMetadata(TestConnection connection) {
    connection.sendRequest(new MetadataRequestData().setTopics(null), 6);
    return new MetadataResponseData(new ByteBufferAccessor(connection.pollResponse()), (short) 6);
  }

  @Test
  void slowUploadBlocksNoOtherProducer() {
    ByteBuf largeFrame = encodeLargeEvent("slow");
    BytePermits permits = new BytePermits(largeFrame.readableBytes());
    TestConnection slowConnection = new TestConnection(backend, permits);

    slowConnection.sendBytes(largeFrame.readRetainedSlice(1000));
    new TestConnection(backend, permits).sendBytes(encodeEvent("other"));
    while (largeFrame.isReadable()) {
      slowConnection.sendBytes(largeFrame.readRetainedSlice(1));
    }

    assertThat(backend.getStoredIds()).containsExactly("other", "slow");
    assertThat(permits.getAvailableCount()).isEqualTo(largeFrame.writerIndex());
  }

  @Test
  void frameBeforeAuthenticationTakesNoPermits() {
    FrameReader reader = new FrameReader(new BytePermits(0));
    reader.addChunk(encodeEvent("a"));

    assertThat(reader.pollFrame(1000, /* needsPermits= */ false)).isNotNull();
  }

  @Test
  void overlappingSmallRequestsDoNotStarveALargeOne() {
    ByteBuf largeFrame = encodeLargeEvent("large");
    BytePermits permits = new BytePermits(largeFrame.readableBytes());
    FrameReader large = new FrameReader(permits);
    FrameReader small = new FrameReader(permits);
    large.addChunk(largeFrame);
    int heldCount = 0;
    int smallCount = 0;

    // Each small request is answered only after the next has arrived.
    do {
      small.addChunk(encodeEvent("small"));
      boolean isRead = small.pollFrame(1 << 20, /* needsPermits= */ true) != null;
      permits.release(heldCount);
      heldCount = isRead ? small.getPermitCount() : 0;
      assertThat(++smallCount).isLessThan(200);
    } while (large.pollFrame(1 << 20, /* needsPermits= */ true) == null);

    permits.release(large.getPermitCount());
    assertThat(small.pollFrame(1 << 20, /* needsPermits= */ true)).isNotNull();
    small.discardInput();
  }

  @Test
  void incompleteUploadsDoNotDeadlock() {
    ByteBuf firstFrame = encodeLargeEvent("a");
    ByteBuf secondFrame = encodeLargeEvent("b");
    BytePermits permits = new BytePermits(firstFrame.readableBytes());
    TestConnection first = new TestConnection(backend, permits);
    TestConnection second = new TestConnection(backend, permits);

    first.sendBytes(firstFrame.readRetainedSlice(4000));
    second.sendBytes(secondFrame.readRetainedSlice(4000));
    second.sendBytes(secondFrame);
    first.sendBytes(firstFrame);
    second.sendBytes(Unpooled.EMPTY_BUFFER);

    assertThat(backend.getStoredIds()).containsExactly("a", "b");
  }

  private static ByteBuf encodeEvent(String id) {
    return encodeValue(createEvent(id));
  }

  private static ByteBuf encodeLargeEvent(String id) {
    return encodeValue(createEvent(id) + " ".repeat(10_000));
  }

  private static ByteBuf encodeValue(String value) {
    return TestConnection.encodeRequest(
        createRequest(createBatch("none", value)), TestRequests.PRODUCE_VERSION);
  }

  private static Errors pollError(TestConnection connection) {
    return TestRequests.listErrors(
            new ProduceResponseData(
                new ByteBufferAccessor(connection.pollResponse()), TestRequests.PRODUCE_VERSION))
        .getFirst();
  }
}
