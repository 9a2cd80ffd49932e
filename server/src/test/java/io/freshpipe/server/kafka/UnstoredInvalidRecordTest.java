package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The invalid records that the store of rejected records does not take. */
class UnstoredInvalidRecordTest {
  private final FakeBackend backend = new FakeBackend();

  @Test
  @ExpectedToFail(
      value = "Only the metadata group stores invalid records",
      withExceptions = TimeoutException.class)
  void validEventsAreAcknowledgedWithoutAMetadataLeader() {
    backend.isRejectedStoreAvailable = false;

    writeMixedBatch();
  }

  @Test
  @ExpectedToFail(
      value = "Kafka has one result for a batch, and no acknowledged record may be discarded",
      withExceptions = InvalidRecordException.class)
  void validEventsAreAcknowledgedWhileTheStoreIsFull() {
    backend.fillRejectedStore();

    writeMixedBatch();
  }

  @Test
  @ExpectedToFail(
      value = "Without idempotence, an equal batch on a new connection has the bytes of a resend",
      withExceptions = MissingRecordError.class)
  void equalInvalidRecordsOfTwoConnectionsAreBothStored() {
    backend.setPorts(1, 2, 3);
    List<ProduceRequestData> requests = List.of(createRequest(createBatch("none", "{")));
    for (int connection = 0; connection < 2; connection++) {
      new ProduceHandler(backend, KafkaLimits.DEFAULT, Runnable::run, "test")
          .writeRequests("test", requests)
          .join();
    }

    if (backend.getRejectedCount() == 1) {
      throw new MissingRecordError();
    }
    assertThat(backend.getRejectedCount()).isEqualTo(2);
  }

  private static final class MissingRecordError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  private void writeMixedBatch() {
    backend.setPorts(1, 2, 3);
    Outcome outcome =
        new ProduceHandler(backend, KafkaLimits.DEFAULT, Runnable::run, "test")
            .writeRequests(
                "test", List.of(createRequest(createBatch("none", createEvent("a"), "{"))))
            .join();
    TestRequests.listErrors((ProduceResponseData) outcome.responses().getFirst())
        .getFirst()
        .maybeThrow();
    assertThat(backend.getStoredIds()).containsExactly("a");
  }
}
