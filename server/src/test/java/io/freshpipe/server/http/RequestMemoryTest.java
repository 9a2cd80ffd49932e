package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.server.gateway.RequestMemory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RequestMemoryTest {
  private final HeapBudget budget = new HeapBudget(768 << 20);
  private final long halfShareBytes =
      budget.getAccount(HeapShare.DECODED_REQUESTS).getMaxBytes() / 2;

  private RequestMemory memory = new RequestMemory(budget, Duration.ofMinutes(1));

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
                new TestRequest(
                        halfShareBytes,
                        budget.getAccount(HeapShare.DECODED_REQUESTS).getMaxBytes() + 1)
                    .result.getNow(""))
        .hasMessageContaining(
            budget.getAccount(HeapShare.DECODED_REQUESTS).getMaxBytes() + " bytes");
    assertThat(
            new TestRequest(1000, budget.getAccount(HeapShare.DECODED_REQUESTS).getMaxBytes())
                .isDecoded)
        .isTrue();
  }

  @Test
  void requestAboveTheIdleLimitFailsAtOnceWhileIdsLeaveHalfOfTheShare() {
    budget.getAccount(HeapShare.RECENT_IDS).setUsedBytes(halfShareBytes * 3 / 4);
    long idleLimitBytes = budget.getAccount(HeapShare.DECODED_REQUESTS).computeIdleLimitBytes();
    assertThat(idleLimitBytes).isStrictlyBetween(halfShareBytes, 2 * halfShareBytes);

    assertThatThrownBy(() -> new TestRequest(1000, idleLimitBytes + 1).result.getNow(""))
        .hasCauseInstanceOf(RequestMemory.LimitException.class)
        .hasMessageContaining(idleLimitBytes + " bytes");
    assertThat(new TestRequest(1000, idleLimitBytes).isDecoded).isTrue();
  }

  @Test
  void liveIdsRefuseOnlyARequestThatNeedsTheirMemory() {
    HeapBudget.Account ids = budget.getAccount(HeapShare.RECENT_IDS);
    ids.setUsedBytes(ids.getMaxBytes());
    long maxBytes = budget.getAccount(HeapShare.DECODED_REQUESTS).getMaxBytes();

    assertThat(new TestRequest(maxBytes, maxBytes).result).isCompletedWithValue("timeout");
    TestRequest overestimated =
        new TestRequest(maxBytes, budget.getBytes(HeapShare.DECODED_REQUESTS));
    assertThat(overestimated.isDecoded).isTrue();

    overestimated.write.complete("overestimated");
    ids.setUsedBytes(0);
    assertThat(new TestRequest(maxBytes, maxBytes).isDecoded).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"RECENT_IDS", "CHAIN_INDEXES", "CACHED_ROWS", "LOOKUP_CACHE"})
  void requestNearTheLimitRecallsTheHeapOfResidentData(HeapShare share) {
    HeapBudget.Account resident = budget.getAccount(share);
    resident.setUsedBytes(resident.getMaxBytes());
    resident.setReleasableBytes(resident.getMaxBytes());
    long requestBytes = halfShareBytes * 2 * 9 / 10;

    TestRequest large = new TestRequest(requestBytes, requestBytes);
    assertThat(large.result).isNotDone();
    TestRequest medium = new TestRequest(1 << 20, 1 << 20);
    assertThat(medium.isDecoded).isTrue();
    medium.write.complete("medium");
    resident.setUsedBytes(resident.computeTargetBytes());
    large.write.complete("large");

    assertThat(large.result.join()).isEqualTo("large");
    assertThat(resident.computeTargetBytes()).isEqualTo(resident.getMaxBytes());
  }

  @Test
  void recallEndsAtTheTimeout() {
    memory = new RequestMemory(budget, Duration.ofMillis(10));
    HeapBudget.Account rows = budget.getAccount(HeapShare.CACHED_ROWS);
    rows.setUsedBytes(rows.getMaxBytes());

    assertThat(new TestRequest(halfShareBytes, halfShareBytes * 2 * 9 / 10).result.join())
        .isEqualTo("timeout");
    assertThat(rows.computeTargetBytes()).isEqualTo(rows.getMaxBytes());
  }

  @Test
  void waitEndsAtTheTimeout() {
    memory = new RequestMemory(budget, Duration.ofMillis(10));
    TestRequest first = fillShare();
    TestRequest late = new TestRequest(halfShareBytes, 0);

    assertThat(late.result.join()).isEqualTo("timeout");
    first.write.complete("first");
    assertThat(late.attemptCount).isZero();
    assertThat(new TestRequest(halfShareBytes, 0).isDecoded).isTrue();
  }

  /** Returns one of the two requests that then hold the share. */
  private TestRequest fillShare() {
    assertThat(new TestRequest(halfShareBytes, 0).isDecoded).isTrue();
    return new TestRequest(halfShareBytes, 0);
  }
}
