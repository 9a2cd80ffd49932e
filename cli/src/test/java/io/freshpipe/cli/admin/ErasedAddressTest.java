package io.freshpipe.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.freshpipe.client.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ErasedAddressTest {
  @Test
  void emptyBootstrapLineOfThePreviousReleaseIsSkipped() throws IOException {
    byte[] body = "a:7003\n\nc:7003\n".getBytes(UTF_8);
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1/bootstrap",
        exchange -> {
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try (ApiClient api =
        new ApiClient("http://localhost:" + node.getAddress().getPort(), Credentials.NONE)) {
      assertThat(api.getClientAddresses()).containsExactly("a:7003", "c:7003");
    } finally {
      node.stop(0);
    }
  }
}
