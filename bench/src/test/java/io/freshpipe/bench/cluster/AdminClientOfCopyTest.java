package io.freshpipe.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.freshpipe.client.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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

  private AdminClient createClient() throws IOException, InterruptedException {
    return new AdminClient("http://localhost:" + node.getAddress().getPort(), Credentials.NONE);
  }

  private void addRoute(String path, int statusCode, String text) {
    byte[] body = text.getBytes(UTF_8);
    node.createContext(
        path,
        exchange -> {
          exchange.sendResponseHeaders(statusCode, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
  }
}
