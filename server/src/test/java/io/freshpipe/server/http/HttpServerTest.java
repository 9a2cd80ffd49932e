package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.http.RawConnection.Reply;
import io.freshpipe.server.security.NodeSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Covers the routes that need no cluster. The client's only bootstrap address never answers. */
final class HttpServerTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final FakeGateway node = new FakeGateway();
  private UnreachableCluster cluster;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    cluster = UnreachableCluster.createCluster(builder -> builder);
    server =
        new HttpServer(
            ANY_PORT, NodeSecurity.NONE, true, node, GatewayClients.of(cluster.client()), null);
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
    cluster.close();
  }

  @Test
  void openApiListsExactlyTheRoutesAndTheirQueryParameters() throws IOException {
    JsonNode document =
        YAMLMapper.shared().readTree(sendRequest("GET /v1/openapi.yaml", "").body());
    Map<String, List<String>> documented = new TreeMap<>();
    document
        .path("paths")
        .forEachEntry(
            (path, operations) ->
                operations.forEachEntry(
                    (method, operation) ->
                        documented.put(
                            method.toUpperCase(Locale.ROOT) + " " + path,
                            operation
                                .path("parameters")
                                .valueStream()
                                .filter(
                                    parameter -> parameter.path("in").asString().equals("query"))
                                .map(parameter -> parameter.path("name").asString())
                                .toList())));
    Map<String, List<String>> served = new TreeMap<>();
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
        .forEach(
            route -> served.put(route.method() + " " + route.template(), route.queryParameters()));

    assertThat(documented).isEqualTo(served);
    assertThat(document.findValues("$ref"))
        .isNotEmpty()
        .allMatch(reference -> document.at(reference.asString().substring(1)).isObject());
  }

  @Test
  void adminRoutesSubmitTheirCommands() throws IOException {
    sendRequest("POST /v1/pipeline?max_rate=500", "\uFEFFviews: {}");
    for (String action : List.of("pause", "resume", "cancel", "promote")) {
      sendRequest("POST /v1/views/cards/versions/2/" + action, "");
    }
    sendRequest("DELETE /v1/views/cards/versions/1", "");
    sendRequest("POST /v1/nodes/4/drain", "");

    assertThat(node.received)
        .containsExactly(
            new AdminCommand.Apply("views: {}", 500),
            new AdminCommand.Pause("cards", 2),
            new AdminCommand.Resume("cards", 2),
            new AdminCommand.Cancel("cards", 2),
            new AdminCommand.Promote("cards", 2),
            new AdminCommand.Drop("cards", 1),
            new AdminCommand.Drain(4));
  }

  @ParameterizedTest
  @CsvSource({"BAD_REQUEST, 400", "CONFLICT, 409", "UNAVAILABLE, 503"})
  void failedCommandKeepsItsMessage(AdminResult.Status status, int expectedCode)
      throws IOException {
    node.adminResult = AdminResult.of(status, "the \"reason\"");
    Reply reply = sendRequest("POST /v1/nodes/4/drain", "");
    assertThat(reply.status()).isEqualTo(expectedCode);
    assertThat(reply.getError()).isEqualTo("the \"reason\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      /v1/context | `` | must be a JSON object
      /v1/context | {"reads":[]} | 'reads' must be an array of 1 to 1000
      /v1/context | {"reads":[{"view":"v","key":1.5}]} | 'reads[0].key' must be a string
      /v1/context | {"reads":[{"view":"v"}]} | 'reads[0].key' is required
      /v1/context | {"reads":[{"view":"v","key":"k","version":0}]} | 'reads[0].version' must be an integer from 1
      /v1/context | {"reads":[{"view":"v","key":"k","key":"j"}]} | Duplicate
      /v1/context | {"reads":[{"view":"v","key":"k"}]} {} | invalid JSON
      /v1/context | {"reads":[{"view":"v","key":"k"}],"max_staleness":5} | unknown property 'max_staleness'
      /v1/context | {"reads":[{"view":"v","key":"k"}],"max_staleness_ms":2001} | from 0 to 2000
      /v1/context | {"reads":[{"view":"v","key":"k"}],"timeout_ms":1.5} | 'timeout_ms' must be an integer
      /v1/context | {"reads":[{"view":"v","key":"k"}],"on_stale":"ignore"} | one of [refuse, mark]
      /v1/context | {"reads":[{"view":"v","key":"k"}],"session_token":"!"} | session_token
      /v1/streams/payments/events?session_token=! | [] | session_token
      /v1/pipeline?max_rate=0 | views: {} | 'max_rate' must be an integer from 1
      /v1/views/cards/versions/0/promote | `` | 'version' must be an integer from 1
      /v1/faults | {"stage":"index","duration_ms":1} | 'delay_ms' is required
      /v1/faults | {"stage":"network","peers":[2],"partition":1,"duration_ms":1} | 'partition' does not apply
      """)
  void badRequestNamesItsCause(String path, String body, String expectedError) throws IOException {
    Reply reply = sendRequest("POST " + path, body);
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.getError()).contains(expectedError).doesNotContain("`");
    assertThat(node.received).isEmpty();
  }

  @Test
  void nodeWithoutTheClustersStoreRefusesAnErasure() throws IOException {
    node.hasAdoptedStore = true;
    Reply reply = sendRequest("POST /v1/erasures", "{\"entity\":\"card\",\"key\":\"c1\"}");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.parseJson().toString()).contains("no object_store");
    assertThat(node.received).isEmpty();
  }

  @Test
  void readWithoutClusterIsRefused() throws IOException {
    Reply reply =
        sendRequest(
            "POST /v1/context",
            "{\"reads\":[{\"view\":\"v\",\"key\":\"k\"}],\"timeout_ms\":50,\"on_stale\":\"mark\"}");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.parseJson().at("/results/0/status").asString()).isEqualTo("REFUSED");
    assertThat(reply.parseJson().at("/results/0").propertyNames())
        .contains("error")
        .doesNotContain("features", "staleness_bound_ms");
  }

  @Test
  void pendingReadKeysAreLimitedAndReleased() throws Exception {
    String reads = String.join(",", Collections.nCopies(1000, "{\"view\":\"v\",\"key\":\"k\"}"));
    Callable<String> read =
        () ->
            sendRequest("POST /v1/context", "{\"reads\":[" + reads + "],\"timeout_ms\":3000}")
                .getError();
    List<String> errors = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> error : executor.invokeAll(Collections.nCopies(40, read))) {
        errors.add(error.get());
      }
    }

    assertThat(errors).anyMatch(error -> error.contains("keys in pending reads"));
    assertThat(
            sendRequest("POST /v1/context", "{\"reads\":[" + reads + "],\"timeout_ms\":1}")
                .getError())
        .doesNotContain("keys in pending reads");
  }

  @Test
  void faultsExistOnlyWhenEnabled() throws IOException {
    String slowIndex =
        "{\"stage\":\"index\",\"partition\":7,\"delay_ms\":3000,\"duration_ms\":10000}";
    try (HttpServer production =
        new HttpServer(
            ANY_PORT, NodeSecurity.NONE, false, node, GatewayClients.of(cluster.client()), null)) {
      assertThat(
              RawConnection.callOnce(production.getPort(), "POST /v1/faults", slowIndex).status())
          .isEqualTo(404);
    }
    sendRequest("POST /v1/faults", slowIndex);
    sendRequest("POST /v1/faults", "{\"stage\":\"network\",\"peers\":[2,3],\"duration_ms\":5}");

    assertThat(node.received)
        .containsExactly(
            new Fault.SlowStage(Stage.INDEX, 7, 3000, 10_000),
            new Fault.DropTraffic(List.of(2, 3), 5));
  }

  @Test
  void recoverTrustsOnlyTheSelectedGroups() throws IOException {
    assertThat(sendRequest("POST /v1/partitions/7/recover", "").body())
        .contains("partition 7")
        .doesNotContain("metadata");
    assertThat(sendRequest("POST /v1/partitions/metadata/recover", "").body())
        .contains("metadata")
        .doesNotContain("partition 7");
    assertThat(sendRequest("POST /v1/partitions/blocked/recover", "").body())
        .contains("metadata", "partition 7");
    assertThat(sendRequest("POST /v1/partitions/8/recover", "").status()).isEqualTo(409);
  }

  @Test
  void unreadyNodeIsHealthyAndSaysWhy() throws IOException {
    assertThat(sendRequest("GET /healthz", "").status()).isEqualTo(200);
    Reply readiness = sendRequest("GET /readyz", "");
    assertThat(readiness.status()).isEqualTo(503);
    assertThat(readiness.getError()).isEqualTo("partition 7 is starting");
  }

  @Test
  void metricsStayBoundedWithManyPartitionsAndPaths() throws IOException {
    sendRequest("GET /private-path", "");
    List<String> samples =
        sendRequest("GET /metrics", "")
            .body()
            .lines()
            .filter(line -> !line.startsWith("#"))
            .toList();

    assertThat(samples)
        .hasSizeLessThan(100)
        .noneMatch(line -> line.contains("private-path"))
        .contains(
            "freshpipe_watermark_age_seconds{stage=\"index\"} 3.998",
            "freshpipe_watermark_age_seconds{stage=\"log\"} 0.005",
            "freshpipe_slowest_partition 1999.0",
            "freshpipe_stale_replicas 1499.0",
            "freshpipe_slack_seconds 1.5",
            "freshpipe_http_requests_total{code=\"404\",route=\"unmatched\"} 1.0");
  }

  @Test
  void handlerBugIsInternalErrorWithoutDetails() throws IOException {
    Reply reply = sendRequest("GET /v1/status", "");
    assertThat(reply.status()).isEqualTo(500);
    assertThat(reply.getError()).doesNotContain("private detail");
  }

  private Reply sendRequest(String methodAndPath, String body) throws IOException {
    return RawConnection.callOnce(server.getPort(), methodAndPath, body);
  }
}
