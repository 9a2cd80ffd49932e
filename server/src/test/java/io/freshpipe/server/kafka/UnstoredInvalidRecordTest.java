package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createBatch;
import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A batch's valid events should not depend on the store of rejected records. */
class UnstoredInvalidRecordTest {
  private final FakeBackend backend = new FakeBackend();

  @Test
  @ExpectedToFail(
      value = "Kafka has one result for a batch, and no acknowledged record may be discarded",
      withExceptions = InvalidRecordException.class)
  void validEventsAreAcknowledgedWhileTheStoreIsFull() {
    backend.fillRejectedStore();

    writeMixedBatch();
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
