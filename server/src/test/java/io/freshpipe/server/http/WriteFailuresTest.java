package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.report.BlockedProducer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WriteFailuresTest {
  private static final byte[] BODY = {1};

  private final FakeGateway node = new FakeGateway();
  private final WriteFailures failures = new WriteFailures(node);

  @Test
  void shortTimeoutsBetweenAcknowledgedWritesAreNotReported() {
    for (int second = 0; second < 5; second++) {
      recordTimeout(1000L * second);
      failures.recordSuccess("payments", "", BODY, 0);
    }

    assertThat(node.blockedProducers).isEmpty();
  }

  @Test
  void consecutiveShortTimeoutsAreReportedAfterASecond() {
    recordTimeout(0);
    failures.recordSuccess("logins", "", BODY, 0);
    recordTimeout(1000);
    recordTimeout(20_000);

    assertThat(node.blockedProducers).map(BlockedProducer::blockedMillis).containsExactly(1020L);
  }

  @Test
  void successOfAnotherUnnamedProducerHidesNoBlockedOne() {
    recordTimeout(0);
    failures.recordSuccess("payments", "", new byte[] {2}, 0);
    recordTimeout(1000);

    assertThat(node.blockedProducers).map(BlockedProducer::blockedMillis).containsExactly(1020L);
  }

  @Test
  void successEndsTheReportUnlessAnotherProducerResendsInVain() {
    failures.recordFailure("payments", "", new byte[] {3}, 0, TimeUnit.SECONDS.toNanos(2), "");
    failures.recordSuccess("payments", "", new byte[] {2}, 0);
    assertThat(node.blockedProducers).isEmpty();

    recordTimeout(2000);
    recordTimeout(3000);
    failures.recordSuccess("payments", "", new byte[] {2}, 0);
    assertThat(node.blockedProducers).isNotEmpty();
    failures.recordSuccess("payments", "", BODY, 0);
    assertThat(node.blockedProducers).isEmpty();
  }

  private void recordTimeout(long startMillis) {
    failures.recordFailure(
        "payments",
        "",
        BODY,
        TimeUnit.MILLISECONDS.toNanos(startMillis),
        TimeUnit.MILLISECONDS.toNanos(startMillis + 20),
        "no acknowledgment within 20 ms");
  }
}
