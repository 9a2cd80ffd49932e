package io.freshpipe.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshpipe.client.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The status of a restored copy can have the URLs of the original cluster. */
class AdminClientOfCopyTest {
  private HttpServer node;

  @BeforeEach
  void startNode() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    addRoute(
        "/v1/status",
        200,
        """
        {"nodes": [
          {"id": 1, "role": "replica", "http_url": "http://copy:1", "kafka_address": "copy:2"},
          {"id": 2, "role": "replica", "http_url": "http://original:1", "kafka_address": ""}]}
        """);
    node.start();
  }

  @AfterEach
  void stopNode() {
    node.stop(0);
  }

  @Test
  void usesNoUrlOfANodeWithErasedAddresses() throws Exception {
    addRoute("/v1/bootstrap", 200, "copy:3");

    try (AdminClient client = createClient()) {
      assertThat(client.getNodeUrls()).containsExactly("http://copy:1");
    }
  }

  @Test
  void failsWhileTheNodeWithholdsItsAddresses() {
    addRoute("/v1/bootstrap", 503, "node 1 has moved");

    assertThatIOException().isThrownBy(this::createClient).withMessageContaining("has moved");
  }

  @Test
  void repeatsOnlyAPromotionThatWaitsForALaggingVersion() throws Exception {
    addRoute("/v1/bootstrap", 200, "copy:3");
    node.removeContext("/v1/status");
    addRoute("/v1/status", 200, "{}");
    addRoute("/v1/views/cards/versions/3/promote", 409, "a feature is removed");
    AtomicInteger requestCount = new AtomicInteger();
    node.createContext(
        "/v1/views/cards/versions/2/promote",
        exchange -> {
          boolean isBehind = requestCount.incrementAndGet() == 1;
          sendText(exchange, isBehind ? 409 : 200, isBehind ? "try again later" : "{}");
        });

    try (AdminClient client = createClient()) {
      client.promoteVersion("cards", 2);
      assertThatIOException().isThrownBy(() -> client.promoteVersion("cards", 3));
    }

    assertThat(requestCount).hasValue(2);
  }

  @Test
  void repeatsADeferredDropBeyondTheRetryTimeout() throws Exception {
    addRoute("/v1/bootstrap", 200, "copy:3");
    node.removeContext("/v1/status");
    addRoute("/v1/status", 200, "{}");
    addRoute("/v1/views/cards/versions/2", 503, "no metadata leader");
    AtomicInteger requestCount = new AtomicInteger();
    node.createContext(
        "/v1/views/cards/versions/1",
        exchange -> {
          boolean isBehind = requestCount.incrementAndGet() < 3;
          sendText(exchange, isBehind ? 409 : 200, isBehind ? "try again later" : "{}");
        });

    try (AdminClient client = new AdminClient(getUrl(), Credentials.NONE, Duration.ZERO)) {
      client.dropVersion("cards", 1);
      assertThatIOException().isThrownBy(() -> client.dropVersion("cards", 2));
    }

    assertThat(requestCount).hasValue(3);
  }

  private String getUrl() {
    return "http://localhost:" + node.getAddress().getPort();
  }

  private AdminClient createClient() throws IOException, InterruptedException {
    return new AdminClient(getUrl(), Credentials.NONE);
  }

  private void addRoute(String path, int statusCode, String text) {
    node.createContext(path, exchange -> sendText(exchange, statusCode, text));
  }

  private static void sendText(HttpExchange exchange, int statusCode, String text)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.sendResponseHeaders(statusCode, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
