package io.freshpipe.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentRequestsTest {
  private final ConcurrentRequests runner = new ConcurrentRequests();

  @Test
  void failureInterruptsNoOtherRequest() {
    CompletableFuture<Boolean> secondStarted = new CompletableFuture<>();
    AtomicBoolean isInterrupted = new AtomicBoolean();
    assertThatThrownBy(
            () ->
                runner.runRequests(
                    List.of(1, 2),
                    number -> {
                      if (number == 1) {
                        secondStarted.join();
                        throw new ObjectStore.MissingObjectException("first");
                      }
                      secondStarted.complete(true);
                      try {
                        Thread.sleep(200);
                      } catch (InterruptedException _) {
                        isInterrupted.set(true);
                      }
                      return number;
                    }))
        .isInstanceOf(ObjectStore.MissingObjectException.class);
    assertThat(isInterrupted).isFalse();
  }

  @Test
  void nestedCallsBeyondTheLimitReturnTheirResultsInOrder() throws IOException {
    List<Integer> numbers =
        IntStream.range(0, 2 * ConcurrentRequests.MAX_REQUEST_COUNT).boxed().toList();
    assertThat(
            runner.runRequests(
                numbers, outer -> runner.runRequests(List.of(0, outer), inner -> inner).getLast()))
        .isEqualTo(numbers);
  }
}
