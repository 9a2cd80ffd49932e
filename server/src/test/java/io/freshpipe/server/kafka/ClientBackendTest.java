package io.freshpipe.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.server.format.ValueDecoder;
import io.freshpipe.server.gateway.WriteAdmission;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ClientBackendTest {
  @Test
  void onlyLargeWritesWaitForAdmission() throws Exception {
    FakeBackend encoder = new FakeBackend();
    encoder.setPorts(1, 2, 3);
    EncodedEvent event =
        encoder.encodeEvent(
            encoder.findStream("payments"),
            Map.of("event_id", "a", "event_time", System.currentTimeMillis(), "card_id", "c"));
    WriteAdmission admission = new WriteAdmission(Duration.ofHours(1));
    CompletableFuture<String> earlierWrite = new CompletableFuture<>();
    var _ = admission.submitWrite(2 << 20, Runnable::run, _ -> earlierWrite);
    try (ServerSocket silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        FreshpipeClient client =
            FreshpipeClient.builder()
                .bootstrap("127.0.0.1:" + silentNode.getLocalPort())
                .maxBlock(Duration.ZERO)
                .build()) {
      KafkaBackend backend =
          new ClientBackend(
              1,
              () -> null,
              client,
              null,
              encoder.getMetrics(),
              encoder.getRequestMemory(),
              new ValueDecoder(Map.of()),
              admission,
              Map.of());

      var _ = backend.writeEvents("producer", Collections.nCopies(10_000, event), false, false);
      assertThat(getBufferedBytes(client)).isZero();

      var _ = backend.writeEvents("producer", Collections.nCopies(1, event), false, false);
      long eventBytes = getBufferedBytes(client);
      assertThat(eventBytes).isPositive();

      earlierWrite.complete("");
      assertThat(getBufferedBytes(client)).isEqualTo(10_001 * eventBytes);
    }
  }

  private static long getBufferedBytes(FreshpipeClient client) throws Exception {
    return client.getEventLoop().submit(() -> client.getMetrics().bufferedBytes()).get();
  }
}
