package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.NamePatterns;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.security.Authenticator;
import io.freshpipe.server.security.ByteMutator;
import io.freshpipe.server.security.NodeSecurity;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import io.freshpipe.server.security.TransportSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Roles, browser requests and mutated input. A token here is the name of its role. */
final class HttpSecurityTest {
  private static final String FAULT =
      "{\"stage\":\"index\",\"partition\":7,\"delay_ms\":3,\"duration_ms\":10}";

  private final FakeGateway node = new FakeGateway();
  private UnreachableCluster cluster;
  private HttpServer server;
  private volatile boolean areTokensRemoved;

  @BeforeEach
  void startServer() throws IOException {
    cluster =
        UnreachableCluster.createCluster(builder -> builder.connectTimeout(Duration.ofMillis(1)));
    Authenticator authenticator =
        token ->
            "limited".equals(token)
                ? new Principal(
                    token, Set.of(Role.ADMIN), new NamePatterns(List.of("own_*")), null, null)
                : Stream.of(Role.values())
                    .filter(role -> role.getName().equals(token) && !areTokensRemoved)
                    .findAny()
                    .map(role -> new Principal(role.getName(), Set.of(role)))
                    .orElse(null);
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new NodeSecurity(TransportSecurity.PLAINTEXT, authenticator),
            true,
            node,
            GatewayClients.of(cluster.client()),
            null);
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
    cluster.close();
  }

  @Test
  void everyApiRouteNeedsATokenAndOnlyAdminChangesTheCluster() throws IOException {
    for (Router.Route route : listApiRoutes()) {
      String request = route.method() + " " + route.template().replaceAll("\\{\\w+}", "1");
      assertThat(getStatus(request, "")).as(request).isEqualTo(401);
      assertThat(getStatus(request, "", "Authorization: Bearer other")).as(request).isEqualTo(401);
      boolean isWrite =
          request.startsWith("POST /v1/streams/")
              || request.contains("/rows")
              || request.endsWith("/barrier");
      boolean isRead =
          (request.startsWith("GET") && !isWrite && !request.endsWith("/rejected"))
              || request.endsWith("/v1/context");
      if (!isRead) {
        assertThat(getStatus(request, "", "Authorization: Bearer read")).as(request).isEqualTo(403);
      }
      if (!isWrite && !request.endsWith("/v1/bootstrap")) {
        assertThat(getStatus(request, "", "Authorization: Bearer write"))
            .as(request)
            .isEqualTo(403);
      }
    }
    assertThat(node.received).isEmpty();
    assertThat(getStatus("POST /v1/faults", FAULT, "Authorization: bearer admin")).isEqualTo(200);
    assertThat(getStatus("GET /metrics", "", "Authorization: Bearer read")).isEqualTo(200);
  }

  @Test
  void limitedTokenReachesNoOtherNameAndNoChangeOfTheCluster() throws IOException {
    List<String> openRoutes = new ArrayList<>();
    for (Router.Route route : listApiRoutes()) {
      String request = route.method() + " " + route.template().replaceAll("\\{\\w+}", "1");
      if (getStatus(request, "", "Authorization: Bearer limited") != 403) {
        openRoutes.add(request);
      }
    }

    assertThat(openRoutes)
        .containsExactlyInAnyOrder(
            "GET /metrics",
            "GET /v1/ages",
            "GET /v1/bootstrap",
            "GET /v1/locate",
            "GET /v1/pipeline",
            "GET /v1/sources",
            "GET /v1/status",
            "GET /v1/views",
            "GET /v1/watermarks",
            "POST /v1/compare",
            "POST /v1/context",
            "POST /v1/explain",
            "POST /v1/pipeline");
  }

  private List<Router.Route> listApiRoutes() {
    List<Router.Route> routes =
        HttpServer.createRouter(
                true,
                new AgeHistory(node, cluster.client()),
                node,
                GatewayClients.of(cluster.client()),
                new RequestMetrics(),
                Runnable::run,
                server.getRequestMemory(),
                null)
            .getRoutes()
            .stream()
            .filter(route -> route.template().matches("/metrics|/v1/(?!openapi).*"))
            .toList();
    assertThat(routes).hasSizeGreaterThan(15);
    return routes;
  }

  @Test
  void aDecisionWithAWriteNeedsBothRoles() throws IOException {
    String body = "{\"write\":{\"stream\":\"s\",\"event\":{}},\"reads\":[{\"view\":\"v\"}]}";
    for (String token : List.of("read", "write")) {
      assertThat(getStatus("POST /v1/context", body, "Authorization: Bearer " + token))
          .isEqualTo(403);
    }
  }

  @Test
  void everyConnectionHasALimitOnHeaderLines() throws IOException {
    String[] headers = Stream.generate(() -> "a:").limit(300).toArray(String[]::new);
    try (RawConnection connection = new RawConnection(server.getPort())) {
      for (int i = 0; i < 300; i++) {
        connection.sendRequest("GET /v1/openapi.yaml", new byte[0]);
        assertThat(connection.readReply().status()).isEqualTo(200);
      }
      connection.sendRequest("GET /v1/openapi.yaml", new byte[0], headers);
      assertThat(connection.readReply().getError()).contains("at most 256 header lines");
    }
    try (RawConnection connection = new RawConnection(server.getPort())) {
      connection.sendRequest("GET /metrics", new byte[0], "Authorization: Bearer read");
      connection.readReply();
      connection.sendRequest("GET /v1/openapi.yaml", new byte[0], headers);
      assertThat(connection.readReply().getError()).contains("a request may have at most 256");
    }
  }

  @Test
  void tokenThatIsRemovedBeforeTheBodyRunsNothing() throws IOException {
    try (RawConnection connection = new RawConnection(server.getPort())) {
      connection.sendText(
          "POST /v1/faults HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer admin\r\n"
              + "Expect: 100-continue\r\nContent-Length: "
              + FAULT.length()
              + "\r\n\r\n");
      assertThat(connection.readHead().status()).isEqualTo(100);
      areTokensRemoved = true;
      connection.sendText(FAULT);

      assertThat(connection.readReply().status()).isEqualTo(401);
      assertThat(node.received).isEmpty();
    }
  }

  @Test
  void healthChecksNeedNoTokenUnlessTheyHaveABody() throws IOException {
    assertThat(getStatus("GET /healthz", "")).isEqualTo(200);
    assertThat(getStatus("GET /readyz", "")).isEqualTo(503);
    assertThat(getStatus("GET /healthz", "body")).isEqualTo(401);
  }

  @Test
  void anotherSiteMayLinkToTheNodeButNotEmbedIt() throws IOException {
    assertThat(getStatus("GET /healthz", "", "Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: image"))
        .isEqualTo(403);
    assertThat(getStatus("GET /healthz", "", "Sec-Fetch-Site: same-site", "Sec-Fetch-Dest: iframe"))
        .isEqualTo(403);
    assertThat(
            getStatus("GET /healthz", "", "Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"))
        .isEqualTo(200);
    assertThat(getStatus("GET /healthz", "", "Sec-Fetch-Site: same-origin")).isEqualTo(200);
  }

  @Test
  void mutatedRequestsGetNoInternalError() throws IOException {
    String headers = " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer admin\r\n";
    String context =
        "{\"reads\":[{\"view\":\"v\",\"key\":\"k\",\"version\":1}],\"timeout_ms\":0,\"session_token\":\"AQAA\"}";
    List<String> requests =
        List.of(
            "POST /v1/faults" + headers + "Content-Length: " + FAULT.length() + "\r\n\r\n" + FAULT,
            "POST /v1/context"
                + headers
                + "Content-Length: "
                + context.length()
                + "\r\n\r\n"
                + context,
            "POST /v1/pipeline?max_rate=5"
                + headers
                + "Transfer-Encoding: chunked\r\n\r\n4\r\na: b\r\n0\r\n\r\n",
            "DELETE /v1/views/a%20b/versions/2" + headers + "\r\n");
    ByteMutator mutator = new ByteMutator(1);
    Set<String> statuses = new TreeSet<>();
    for (int index = 0; index < 1500; index++) {
      byte[] request =
          mutator.mutateBytes(
              requests.get(index % requests.size()).getBytes(StandardCharsets.UTF_8));
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(request);
        socket.shutdownOutput();
        String reply = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(reply).as("input %d", index).doesNotContain("HTTP/1.1 500");
        Pattern.compile("^HTTP/1.1 (\\d+)")
            .matcher(reply)
            .results()
            .forEach(match -> statuses.add(match.group(1)));
      }
    }
    assertThat(statuses).contains("200", "400", "401", "404");
  }

  private int getStatus(String methodAndPath, String body, String... headers) throws IOException {
    return RawConnection.callOnce(server.getPort(), methodAndPath, body, headers).status();
  }
}
