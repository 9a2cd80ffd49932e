package io.freshpipe.server.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP and TLS behavior of the client. */
class RegistryClientTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Map<String, String> TOKEN = Map.of(KafkaClusterConfig.BEARER_TOKEN, "t");

  private final List<HttpServer> servers = new ArrayList<>();
  // The Authorization header of each request for a schema, or "null".
  private final List<String> authorizations = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void redirectKeepsTheCredentialsOnlyWithinTheOrigin() throws IOException {
    URI otherUrl = startServer(HttpServer.create(ADDRESS, 0), createSchemaHandler());
    HttpServer proxy = HttpServer.create(ADDRESS, 0);
    proxy.createContext("/moved", createSchemaHandler());
    proxy.createContext("/other", createHandler(307, "Location", otherUrl.toString()));
    URI url = startServer(proxy, createHandler(307, "Location", "/moved"));

    assertThat(fetchSchema(url, TOKEN)).isEqualTo("text");
    assertThat(fetchSchema(url.resolve("other/"), TOKEN)).isEqualTo("text");
    assertThat(authorizations).containsExactly("Bearer t", "null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"429 | 30 | 30", "503 | 86400 | 60", "429 | Fri, 31 Dec 2100 23:59:59 GMT | 60"})
  void sendsNoRequestBeforeRetryAfter(int status, String header, int expectedSeconds)
      throws IOException {
    HttpHandler limiter = createHandler(status, "Retry-After", header);
    URI url =
        startServer(
            HttpServer.create(ADDRESS, 0),
            exchange -> {
              authorizations.add("null");
              limiter.handle(exchange);
            });
    RegistryClient client = new RegistryClient(url, Map.of());

    for (int id : List.of(1, 2)) {
      assertThatThrownBy(() -> client.fetchSchemas("s-value", id))
          .hasMessageContaining("asked again after " + expectedSeconds + " s");
    }
    assertThat(authorizations).hasSize(1);
  }

  @Test
  void appliesTheTlsSettings(@TempDir Path directory) throws Exception {
    Path store = directory.resolve("registry.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=registry.example",
                "-storepass",
                "password",
                "-keystore",
                store.toString())
            .start();
    assertThat(process.waitFor()).isZero();
    Map<String, String> properties = new HashMap<>();
    for (String prefix : List.of("ssl.keystore.", "ssl.truststore.")) {
      properties.put(prefix + "location", store.toString());
      properties.put(prefix + "password", "password");
    }
    HttpsServer server = HttpsServer.create(ADDRESS, 0);
    try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
      tls.configure(new ConfigDef().withClientSslSupport().parse(properties));
      server.setHttpsConfigurator(new HttpsConfigurator(tls.sslContext()));
    }
    URI url = startServer(server, createSchemaHandler());

    assertThatThrownBy(() -> fetchSchema(url, properties)).hasMessageContaining("SSLHandshake");
    properties.put("ssl.endpoint.identification.algorithm", "");
    assertThat(fetchSchema(url, properties)).isEqualTo("text");
    // The certificate must still be trusted.
    assertThatThrownBy(() -> fetchSchema(url, Map.of("ssl.endpoint.identification.algorithm", "")))
        .hasMessageContaining("SSLHandshake");
    // The server's key is not of RSA.
    properties.put("ssl.cipher.suites", "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256");
    assertThatThrownBy(() -> fetchSchema(url, properties)).isInstanceOf(IOException.class);
  }

  private static String fetchSchema(URI url, Map<String, String> properties) throws IOException {
    return new RegistryClient(url, properties).fetchSchemas("s-value", 1).getLast().text();
  }

  private URI startServer(HttpServer server, HttpHandler handler) {
    server.createContext("/", handler);
    server.start();
    servers.add(server);
    return URI.create(
        (server instanceof HttpsServer ? "https" : "http")
            + "://127.0.0.1:"
            + server.getAddress().getPort()
            + "/");
  }

  private HttpHandler createSchemaHandler() {
    return exchange -> {
      authorizations.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
      byte[] body = "{\"schema\": \"text\"}".getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    };
  }

  private static HttpHandler createHandler(int status, String headerName, String headerValue) {
    return exchange -> {
      exchange.getResponseHeaders().add(headerName, headerValue);
      exchange.sendResponseHeaders(status, -1);
      exchange.close();
    };
  }
}
