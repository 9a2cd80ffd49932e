package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No limit counts a call after its result, so an unanswered attempt must not retain its data. */
class EndedCallHeapTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void unansweredAttemptRetainsNoFeatures() {
    cluster.getNode(1).delay = 2 * Scheduler.SECOND;
    WeakReference<?> features = readFeatures();

    assertThat(cluster.getNode(1).reads).hasSize(1);
    assertCollected(features);
  }

  @Test
  void unansweredBatchRetainsNoOtherEventOfItsCall() {
    cluster.getNode(1).dropsAcknowledgments = true;

    assertCollected(writeUntilTimeout());
  }

  private WeakReference<?> readFeatures() {
    DecisionContext decision =
        cluster.awaitResult(
            500,
            callback ->
                cluster.core.read(
                    List.of(new KeyRead("cards", "c-1")), ReadOptions.DEFAULT, callback));
    assertThat(decision.getStatus()).isEqualTo(ReadStatus.FRESH);
    return new WeakReference<>(
        assertThat(decision.results().get(0).features()).extracting("encodedValues").actual());
  }

  /** Returns an event that is in no batch. */
  private WeakReference<?> writeUntilTimeout() {
    List<EncodedEvent> events =
        List.of(
            cluster.core.getEncoder().encode("payments", createEvent("e-1")),
            EncodedEvent.createInvalid("invalid"));
    WriteOptions options = WriteOptions.DEFAULT.withTimeout(Duration.ofMillis(100));
    List<WriteResult> results =
        cluster.awaitResult(200, callback -> cluster.core.write(events, options, callback));
    assertThat(results.get(0).status()).isEqualTo(WriteStatus.UNKNOWN);
    return new WeakReference<>(events.get(1));
  }

  private void assertCollected(WeakReference<?> reference) {
    try {
      System.gc();
      assertThat(reference.get()).isNull();
    } finally {
      Reference.reachabilityFence(cluster);
    }
  }
}
