package io.freshpipe.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.node.WarmUpSample;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.process.SystemClock;
import io.freshpipe.server.security.NodeSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(20)
class WarmUpTest {
  @AutoClose
  private final ServerSocket clientPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  private final BlockingQueue<CompletableFuture<WarmUpSample>> requests =
      new LinkedBlockingQueue<>();
  private final AtomicLong preparedBytes = new AtomicLong();
  private volatile Catalog catalog = Catalog.EMPTY;
  private final WarmUp warmUp =
      new WarmUp(
          _ -> requestSample(),
          this::createClient,
          preparedBytes::set,
          _ -> false,
          new ScratchWrites(
              "127.0.0.1", "127.0.0.1", NodeSecurity.NONE, new SystemClock(), () -> this.catalog));

  WarmUpTest() throws IOException {}

  @ParameterizedTest
  @CsvSource({"1, false", "0, true"})
  void nodeWithFewRowsOrLiveWritesIsReadyAtOnce(int missingBytes, boolean hasLiveWrites)
      throws InterruptedException {
    var reason = warmUp.findUnreadyReason();
    answerRequest(WarmUp.MIN_BASE_BYTES - missingBytes, true, hasLiveWrites);

    assertThat(reason.join()).isEmpty();
    assertThat(preparedBytes).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true"})
  void nodeIsReadyOnceItsRowsAreWarmOrLiveWritesArrive(boolean hasColdRows, boolean hasLiveWrites)
      throws InterruptedException {
    var reason = warmUp.findUnreadyReason();
    answerRequest(WarmUp.MIN_BASE_BYTES, true, false);
    assertThat(reason.join()).isPresent();
    assertThat(preparedBytes).hasValue(WarmUp.MIN_BASE_BYTES);
    answerRequest(WarmUp.MIN_BASE_BYTES, true, false);
    CompletableFuture<WarmUpSample> nextRound = requests.take();
    assertThat(warmUp.findUnreadyReason().join()).isPresent();

    nextRound.complete(new WarmUpSample(0, hasColdRows, hasLiveWrites, List.of()));

    while (warmUp.findUnreadyReason().join().isPresent()) {
      Thread.sleep(10);
    }
    assertThat(requests).isEmpty();
  }

  @Test
  void scratchWritesOutlastReadinessUntilLiveWritesArrive() throws InterruptedException {
    catalog = ScratchWritesTest.CATALOG;
    var _ = warmUp.findUnreadyReason();
    answerRequest(WarmUp.MIN_BASE_BYTES, false, false);
    answerRequest(WarmUp.MIN_BASE_BYTES, false, false);
    answerRequest(WarmUp.MIN_BASE_BYTES, false, false);

    assertThat(warmUp.findUnreadyReason().join()).isEmpty();
    assertThat(ScratchWritesTest.hasScratchThread()).isTrue();

    answerRequest(WarmUp.MIN_BASE_BYTES, false, true);
    await().until(() -> !ScratchWritesTest.hasScratchThread());
  }

  private CompletableFuture<WarmUpSample> requestSample() {
    CompletableFuture<WarmUpSample> request = new CompletableFuture<>();
    requests.add(request);
    return request;
  }

  private void answerRequest(long baseBytes, boolean hasColdRows, boolean hasLiveWrites)
      throws InterruptedException {
    requests.take().complete(new WarmUpSample(baseBytes, hasColdRows, hasLiveWrites, List.of()));
  }

  private FreshpipeClient createClient() {
    return FreshpipeClient.builder().bootstrap("127.0.0.1:" + clientPort.getLocalPort()).build();
  }
}
