package io.freshpipe.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.server.http.RequestHeapTest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class WriteAdmissionTest {
  private final Deque<CompletableFuture<String>> activeWrites = new ArrayDeque<>();
  private final Map<Integer, Integer> admittedBytesBySize = new HashMap<>();

  @Test
  void sharesBytesAmongProducersOfDifferentBatchSizes() {
    WriteAdmission admission = new WriteAdmission(1, Duration.ofHours(1));
    List.of(1000, 100, 101).forEach(byteCount -> runProducer(admission, byteCount));
    for (int index = 0; index < 2100; index++) {
      assertThat(activeWrites).hasSize(1);
      activeWrites.remove().complete("");
    }
    assertThat(admittedBytesBySize.values())
        .hasSize(3)
        .allSatisfy(byteCount -> assertThat(byteCount).isBetween(80_000, 120_000));
  }

  @Test
  void stalledWriteReleasesItsBytes() {
    WriteAdmission admission = new WriteAdmission(1, Duration.ofMillis(100));
    var _ = admission.submitWrite(1, Runnable::run, _ -> new CompletableFuture<>());
    assertThat(
            admission
                .submitWrite(1, Runnable::run, _ -> CompletableFuture.completedFuture("done"))
                .join())
        .isEqualTo("done");
  }

  @Test
  void refusesWriteAfterItsOwnTimeout() {
    WriteAdmission admission = new WriteAdmission(1, Duration.ofHours(1));
    var _ = admission.submitWrite(1, Runnable::run, _ -> new CompletableFuture<>());

    assertThat(
            admission.submitWrite(
                1, Duration.ofMillis(10), Runnable::run, _ -> new CompletableFuture<>()))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withMessageContaining("waited 10 ms");
  }

  @Test
  void refusesWriteAfterTheMaximumWait() {
    WriteAdmission admission = new WriteAdmission(1, Duration.ofMillis(100));
    CompletableFuture<?>[] writes =
        Stream.generate(
                () -> admission.submitWrite(1, Runnable::run, _ -> new CompletableFuture<>()))
            .limit(1000)
            .toArray(CompletableFuture<?>[]::new);
    assertThatThrownBy(CompletableFuture.anyOf(writes)::join)
        .hasMessageContaining("nothing was applied");
  }

  @Test
  void acknowledgedRecordsReturnTheirBytesBeforeTheWriteEnds() {
    WriteAdmission admission = new WriteAdmission(1 << 20, Duration.ofHours(1));
    CompletableFuture<WriteAdmission.Lease> stalled = new CompletableFuture<>();
    var _ =
        admission.submitWrite(
            2 << 20,
            Runnable::run,
            lease -> {
              stalled.complete(lease);
              return new CompletableFuture<>();
            });
    EncodedEvent event = RequestHeapTest.encodeValidEvent();
    KeyListener listener =
        stalled
            .join()
            .trackRecords(Collections.nCopies(4, event), WriteOptions.DEFAULT)
            .keyListener();
    CompletableFuture<String> next =
        admission.submitWrite(1, Runnable::run, _ -> CompletableFuture.completedFuture("done"));

    listener.onKeyAcknowledged(0, "card");
    listener.onKeyAcknowledged(1, "card");
    assertThat(next).isNotDone();
    listener.onKeyAcknowledged(2, "card");
    assertThat(next).isCompletedWithValue("done");
  }

  private void runProducer(WriteAdmission admission, int byteCount) {
    var _ =
        admission
            .submitWrite(
                byteCount,
                Runnable::run,
                _ -> {
                  admittedBytesBySize.merge(byteCount, byteCount, Integer::sum);
                  activeWrites.add(new CompletableFuture<>());
                  return activeWrites.getLast();
                })
            .thenRun(() -> runProducer(admission, byteCount));
  }
}
