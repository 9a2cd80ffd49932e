package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** No acknowledged invalid record is unstored, and none blocks its batch's valid events. */
class UnstoredInvalidRecordTest {
  private final FakeBackend backend = new FakeBackend();

  @BeforeEach
  void createCluster() {
    backend.setPorts(1, 2, 3);
  }

  @Test
  void invalidRecordNeedsOnlyThePartitionOfTheValidEvents() {
    int partition =
        backend
            .encodeEvent(
                backend.findStream("payments"),
                JsonMapper.shared().readValue(createEvent("a"), new TypeReference<>() {}))
            .getRecords()
            .getFirst()
            .partition();
    backend.hasMetadataLeader = false;
    backend.stalledPartitions = other -> other != partition;

    for (int index = 0; index < 30; index++) {
      assertThat(writeBatch(createEvent("a"), "{")).isEqualTo(Errors.NONE);
    }
    assertThat(backend.getStoredIds()).containsExactly("a");
  }

  @Test
  void batchIsNotAcknowledgedUntilItsInvalidRecordIsStored() {
    backend.stalledPartitions = _ -> true;

    assertThat(writeBatch("{")).isEqualTo(Errors.REQUEST_TIMED_OUT);
  }

  @Test
  void onlyAValueAboveTheLimitFailsItsBatch() {
    String value = "x".repeat(RejectedRecord.MAX_VALUE_BYTES);
    for (String eventId : List.of("a", "b", "c")) {
      assertThat(writeBatch(createEvent(eventId), value)).isEqualTo(Errors.NONE);
    }

    assertThat(writeBatch(createEvent("d"), value + "x")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(backend.getStoredIds()).containsExactly("a", "b", "c");
    assertThat(backend.getRejectedCount()).isEqualTo(3);
  }

  @Test
  void equalInvalidRecordsOfTwoConnectionsAreBothStored() {
    assertThat(List.of(writeBatch("{"), writeBatch("{"))).containsOnly(Errors.NONE);

    assertThat(backend.getRejectedCount()).isEqualTo(2);
  }

  /** Writes on a new connection. */
  private Errors writeBatch(String... values) {
    Outcome outcome =
        new ProduceHandler(backend, KafkaLimits.DEFAULT, Runnable::run, "test")
            .writeRequests("test", List.of(createRequest(createBatch("none", values))))
            .join();
    return TestRequests.listErrors((ProduceResponseData) outcome.responses().getFirst()).getFirst();
  }
}
