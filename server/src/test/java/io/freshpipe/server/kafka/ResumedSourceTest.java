package io.freshpipe.server.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.node.SequenceTable;
import io.freshpipe.protocol.message.ProducerSequence;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The watermark of a Kafka source that continues on another connection, or after an error. */
class ResumedSourceTest {
  private static final int KAFKAJS_PRODUCE_VERSION = 7;
  private static final long LEAD_MILLIS = 20_000;

  private final FakeBackend backend = new FakeBackend();
  private TestConnection connection;
  private long producerId;
  private int nextSequence;

  @BeforeEach
  void startProducer() {
    backend.setPorts(1, 2, 3);
    backend.stopClock();
    connection = new TestConnection(backend);
    connection.sendRequest(new InitProducerIdRequestData().setTransactionalId(null), 1);
    producerId =
        new InitProducerIdResponseData(new ByteBufferAccessor(connection.pollResponse()), (short) 1)
            .producerId();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watermarkWaitsForTheRetriesOfKafkaJs(boolean hasStoredBatch) {
    if (hasStoredBatch) {
      writeEvent(backend.advanceClock(50));
    }
    long retriedTime = backend.advanceClock(50);
    backend.advanceClock(6000);
    connection = new TestConnection(backend);
    for (int i = 0; i < 9; i++) {
      writeEvent(backend.advanceClock(1000));
    }
    assertThat(backend.reportedWatermarks).allMatch(watermark -> watermark < retriedTime);

    writeEvent(retriedTime);
    assertWatermarkFollows(backend.advanceClock(hasStoredBatch ? 4000 : 24_000));
  }

  @Test
  void watermarkWaitsForARetryBehindQueuedSends() {
    long startTime = backend.advanceClock(50);
    writeEvent(startTime);
    backend.advanceClock(6000);
    connection = new TestConnection(backend);
    writeEvent(startTime + 100);
    backend.advanceClock(40_000);
    writeEvent(startTime + 200);

    assertThat(backend.reportedWatermarks).containsExactly(startTime - 1);
  }

  @Test
  void watermarkWaitsAfterARetriableErrorOnTheSameConnection() {
    long startTime = backend.advanceClock(50);
    writeEvent(startTime);
    nextSequence++;
    MemoryRecords batchAfterGap = createBatch(backend.advanceClock(50));
    nextSequence--;
    connection.sendRequest(TestRequests.createRequest(batchAfterGap), KAFKAJS_PRODUCE_VERSION);
    writeEvent(backend.advanceClock(50));

    assertThat(backend.reportedWatermarks).containsExactly(startTime - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriedHeartbeatWithANewTimestampAdvancesNothing(boolean hasNewConnection) {
    writeEvent(backend.advanceClock(50));
    long heartbeatTime = backend.advanceClock(50);
    writeHeartbeat(heartbeatTime);
    nextSequence--;
    connection = hasNewConnection ? new TestConnection(backend) : connection;

    writeHeartbeat(backend.advanceClock(1500));

    assertThat(backend.reportedWatermarks).endsWith(heartbeatTime - 1);
  }

  @Test
  void firstHeartbeatAfterAGapAdvancesNothing() {
    long startTime = backend.advanceClock(50);
    writeEvent(startTime);
    writeHeartbeat(backend.advanceClock(5000));
    writeHeartbeat(backend.advanceClock(1000));

    assertThat(backend.reportedWatermarks).containsExactly(startTime - 1, startTime + 5999);
  }

  @Test
  void watermarkDoesNotWaitAtTheStartOrAfterAPermanentError() {
    assertWatermarkFollows(backend.advanceClock(50));
    backend.fillRejectedStore();
    connection.sendRequest(
        TestRequests.createRequest(TestRequests.createBatch("none", "{")), KAFKAJS_PRODUCE_VERSION);

    assertWatermarkFollows(backend.advanceClock(50));
  }

  @Test
  void watermarkDoesNotWaitForAClientThatNamesItself() {
    writeEvent(backend.advanceClock(50));
    connectLibrdkafka();

    assertWatermarkFollows(backend.advanceClock(6000));
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, LEAD_MILLIS})
  void fastClockHidesNoBacklogAfterAFailover(long backlogMillis) {
    long producedTime = writeEventsOfAFastClock();
    backend.advanceClock(backlogMillis);
    connectLibrdkafka();
    for (int i = 0; i < 4; i++) {
      backend.advanceClock(500);
      producedTime += 500;
      writeEvent(producedTime + LEAD_MILLIS);
    }

    assertThat(backend.reportedWatermarks.getLast()).isBetween(producedTime, producedTime + 300);
  }

  @Test
  void correctionOfTheClockDuringAFailoverEndsTheLead() {
    writeEventsOfAFastClock();
    connectLibrdkafka();

    assertWatermarkFollows(backend.advanceClock(500));
  }

  @ParameterizedTest
  @ValueSource(longs = {-10_000, 7000, 70_000})
  void clockStepBeforeAFailoverKeepsTheNewLead(long stepBackMillis) {
    for (int i = 0; i < 4; i++) {
      writeEvent(backend.advanceClock(500) + LEAD_MILLIS + stepBackMillis);
    }
    long producedTime = writeEventsOfAFastClock() + 500;
    backend.advanceClock(8000);
    connectLibrdkafka();
    writeEvent(producedTime + LEAD_MILLIS);
    for (int i = 0; i < 4; i++) {
      backend.advanceClock(500);
      producedTime += 500;
      writeEvent(producedTime + LEAD_MILLIS);
    }

    assertThat(backend.reportedWatermarks.getLast()).isBetween(producedTime, producedTime + 300);
  }

  @Test
  void resendAfterAFailoverKeepsTheLead() {
    long producedTime = writeEventsOfAFastClock();
    backend.advanceClock(LEAD_MILLIS);
    connectLibrdkafka();
    nextSequence -= 2;
    writeEvent(producedTime - 500 + LEAD_MILLIS);

    checkWatermarkBelow(producedTime + 300);
  }

  @Test
  void batchWithOnlyATombstoneMakesNoGap() {
    writeEvent(backend.advanceClock(50));
    writeTombstone(backend.advanceClock(50), "deleted-key");
    long heartbeatTime = backend.advanceClock(50);
    writeHeartbeat(heartbeatTime);

    assertThat(backend.reportedWatermarks).endsWith(heartbeatTime - 1);
  }

  @Test
  void correctionOfTheClockReachesAnEarlierAndALaterConnection() {
    connectLibrdkafka();
    writeEventsOfAFastClock();
    TestConnection earlierConnection = connection;
    connectLibrdkafka();
    writeEventsOfAFastClock();
    writeEvent(backend.advanceClock(500));
    connectLibrdkafka();

    for (TestConnection nextConnection : List.of(connection, earlierConnection)) {
      connection = nextConnection;
      assertWatermarkFollows(backend.advanceClock(500));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fastClockHidesNoBacklogAfterARestartOfAllNodes(boolean startsDuringWrite) {
    long producedTime = writeEventsOfAFastClock();
    restartNodes(backend.sequences.listClockLeads(), startsDuringWrite);
    backend.advanceClock(LEAD_MILLIS);
    resumeWithEvent(producedTime + LEAD_MILLIS + 1);

    checkWatermarkBelow(producedTime + 2000);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void correctionOfTheClockDuringARestartOfAllNodesEndsTheLead(
      boolean startsDuringWrite, boolean isFileOutdated) {
    writeEventsOfAFastClock();
    Map<ProducerSequence, Integer> storedPositions = backend.sequences.listClockLeads();
    if (isFileOutdated) {
      writeEvent(backend.advanceClock(500) + LEAD_MILLIS);
    }
    restartNodes(storedPositions, startsDuringWrite);
    long correctTime = backend.advanceClock(10_000);
    resumeWithEvent(correctTime);

    assertThat(backend.reportedWatermarks).endsWith(correctTime - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendAfterARestartOfAllNodesKeepsTheLead(boolean isCheckpointOutdated) {
    long resentTime = writeEventsOfAFastClock() + 500;
    int resentSequence = nextSequence;
    Map<ProducerSequence, Integer> earlierPositions = backend.sequences.listClockLeads();
    long producedTime = writeEventsOfAFastClock();
    Map<ProducerSequence, Integer> storedPositions = backend.sequences.listClockLeads();
    if (isCheckpointOutdated) {
      // The node with the newest file answers only the reads of the lead and the timestamp.
      earlierPositions.keySet().removeIf(key -> key.epoch() <= 1);
      storedPositions.putAll(earlierPositions);
    }
    restartNodes(storedPositions, /* startsDuringWrite= */ false);
    backend.advanceClock(LEAD_MILLIS);
    nextSequence = resentSequence;
    resumeWithEvent(resentTime + LEAD_MILLIS);

    checkWatermarkBelow(producedTime + 300);
  }

  @Test
  @ExpectedToFail(
      value = "a correction without a step back of timestamps looks like a backlog",
      withExceptions = AssertionError.class)
  void correctionOfTheClockDuringALongerSilenceEndsTheLead() {
    writeEventsOfAFastClock();
    restartNodes(backend.sequences.listClockLeads(), /* startsDuringWrite= */ false);
    long correctTime = backend.advanceClock(LEAD_MILLIS) + 1;
    resumeWithEvent(correctTime);

    assertThat(backend.reportedWatermarks).endsWith(correctTime - 1);
  }

  /** ClockLeadSimulationTest shows that a node restores {@code storedPositions}. */
  private void restartNodes(
      Map<ProducerSequence, Integer> storedPositions, boolean startsDuringWrite) {
    SequenceTable restoredSequences = new SequenceTable();
    storedPositions.forEach(restoredSequences::advanceSequence);
    backend.sequences = restoredSequences;
    backend.hasSequenceQuorum = !startsDuringWrite;
    backend.timedOutWrites =
        _ -> {
          backend.hasSequenceQuorum = true;
          return false;
        };
  }

  private void resumeWithEvent(long eventTime) {
    connectLibrdkafka();
    // A lost sequence resumes at the batch's second copy.
    connection.sendRequest(
        TestRequests.createRequest(createBatch(eventTime)), KAFKAJS_PRODUCE_VERSION);
    writeEvent(eventTime);
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 30_000})
  void stepBackOfClusterTimeBeforeAFailoverKeepsTheLead(long backlogMillis) {
    backend.clockErrorMillis = -10_000;
    for (int i = 0; i < 4; i++) {
      writeEvent(backend.advanceClock(500) + backend.clockErrorMillis + LEAD_MILLIS);
    }
    backend.clockErrorMillis = 0;
    long producedTime = writeEventsOfAFastClock();
    backend.advanceClock(backlogMillis);
    connectLibrdkafka();
    for (int i = 0; i < 4; i++) {
      backend.advanceClock(500);
      producedTime += 500;
      writeEvent(producedTime + LEAD_MILLIS);
    }

    assertThat(backend.reportedWatermarks.getLast()).isBetween(producedTime, producedTime + 300);
  }

  @Test
  @ExpectedToFail(
      value = "a short wait before a heartbeat is dated looks like a heartbeat interval",
      withExceptions = FalseWatermarkError.class)
  void brieflyDelayedHeartbeatPassesNoWaitingEvent() {
    writeEvent(backend.advanceClock(50));
    long waitingEventTime = backend.advanceClock(100);
    writeHeartbeat(backend.advanceClock(1000));

    checkWatermarkBelow(waitingEventTime);
  }

  private void checkWatermarkBelow(long limit) {
    if (backend.reportedWatermarks.getLast() >= limit) {
      throw new FalseWatermarkError();
    }
  }

  private static final class FalseWatermarkError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  /** Returns the cluster time of the last event. */
  private long writeEventsOfAFastClock() {
    for (int i = 0; i < 4; i++) {
      writeEvent(backend.advanceClock(500) + LEAD_MILLIS);
    }
    return backend.getClusterTimeMillis();
  }

  private void connectLibrdkafka() {
    connection = new TestConnection(backend);
    connection.sendRequest(
        new ApiVersionsRequestData()
            .setClientSoftwareName("librdkafka")
            .setClientSoftwareVersion("2.0.2"),
        3);
  }

  private void assertWatermarkFollows(long eventTime) {
    writeEvent(eventTime);
    assertThat(backend.reportedWatermarks).endsWith(eventTime - 1);
  }

  private void writeEvent(long eventTime) {
    connection.sendRequest(
        TestRequests.createRequest(createBatch(eventTime)), KAFKAJS_PRODUCE_VERSION);
    nextSequence++;
    assertThat(backend.getStoredIds()).contains(Long.toString(eventTime));
  }

  private void writeHeartbeat(long timestamp) {
    writeTombstone(timestamp, "freshpipe-watermark");
  }

  private void writeTombstone(long timestamp, String key) {
    SimpleRecord tombstone = new SimpleRecord(timestamp, key.getBytes(UTF_8), null);
    connection.sendRequest(
        TestRequests.createRequest(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, nextSequence++, tombstone)),
        KAFKAJS_PRODUCE_VERSION);
  }

  private MemoryRecords createBatch(long eventTime) {
    String event = "{\"event_id\":%1$d,\"event_time\":%1$d,\"card_id\":\"c\"}".formatted(eventTime);
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        producerId,
        (short) 0,
        nextSequence,
        new SimpleRecord(eventTime, event.getBytes(UTF_8)));
  }
}
