package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.runtime.HeapBudget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
  private static final HeapBudget BUDGET = new HeapBudget(768 << 20);
  private static final long HALF_SHARE_BYTES = BUDGET.getRequestBytes() / 2;

  private RequestMemory memory = new RequestMemory(BUDGET, Duration.ofMinutes(1));

  private final class TestRequest {
    final CompletableFuture<String> write = new CompletableFuture<>();
    final CompletableFuture<String> result;
    int attemptCount;
    boolean isDecoded;

    TestRequest(long estimatedBytes, long actualBytes) {
      result =
          memory.runRequest(
              estimatedBytes,
              Runnable::run,
              reservation -> {
                attemptCount++;
                reservation.addBytes(actualBytes);
                isDecoded = true;
                return write;
              },
              () -> CompletableFuture.completedFuture("timeout"));
    }
  }

  @Test
  void largeRequestWaitsUndecodedAndASmallOnePasses() {
    TestRequest first = fillShare();
    TestRequest large = new TestRequest(1 << 20, 1 << 20);

    assertThat(new TestRequest(1000, 2000).isDecoded).isTrue();
    assertThat(large.attemptCount).isZero();
    first.write.completeExceptionally(new IllegalStateException());
    assertThat(large.isDecoded).isTrue();
  }

  @Test
  void requestAboveItsEstimateStartsAgainWhenItFits() {
    TestRequest first = fillShare();
    TestRequest compressed = new TestRequest(1000, 1 << 20);
    assertThat(compressed.isDecoded).isFalse();

    first.write.complete("first");
    compressed.write.complete("compressed");

    assertThat(compressed.attemptCount).isEqualTo(2);
    assertThat(compressed.result).isCompletedWithValue("compressed");
  }

  @Test
  void requestThatCanNeverFitFailsAtOnceAndReleasesItsBytes() {
    assertThatThrownBy(
            () ->
                new TestRequest(HALF_SHARE_BYTES, BUDGET.getMaxRequestBytes() + 1)
                    .result.getNow(""))
        .hasMessageContaining(BUDGET.getMaxRequestBytes() + " bytes");
    assertThat(new TestRequest(1000, BUDGET.getMaxRequestBytes()).isDecoded).isTrue();
  }

  @Test
  void residentDataRefusesOnlyARequestThatNeedsItsMemory() {
    long[] residentBytes = {BUDGET.heapBytes() * 3 / 8};
    memory =
        new RequestMemory(
            new HeapBudget(BUDGET.heapBytes(), () -> residentBytes[0]), Duration.ofMinutes(1));
    long maxBytes = BUDGET.getMaxRequestBytes();

    assertThat(new TestRequest(maxBytes, maxBytes).result).isCompletedWithValue("timeout");
    TestRequest overestimated = new TestRequest(maxBytes, BUDGET.heapBytes() / 12);
    assertThat(overestimated.isDecoded).isTrue();

    overestimated.write.complete("overestimated");
    residentBytes[0] = 0;
    assertThat(new TestRequest(maxBytes, maxBytes).isDecoded).isTrue();
  }

  @Test
  void waitEndsAtTheTimeout() {
    memory = new RequestMemory(BUDGET, Duration.ofMillis(10));
    TestRequest first = fillShare();
    TestRequest late = new TestRequest(HALF_SHARE_BYTES, 0);

    assertThat(late.result.join()).isEqualTo("timeout");
    first.write.complete("first");
    assertThat(late.attemptCount).isZero();
    assertThat(new TestRequest(HALF_SHARE_BYTES, 0).isDecoded).isTrue();
  }

  /** Returns one of the two requests that then hold the share. */
  private TestRequest fillShare() {
    assertThat(new TestRequest(HALF_SHARE_BYTES, 0).isDecoded).isTrue();
    return new TestRequest(HALF_SHARE_BYTES, 0);
  }
}
