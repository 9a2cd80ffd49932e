package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Three node processes with a pipeline, reached only through HTTP and commands. Every JSON answer
 * is checked against the OpenAPI document.
 */
final class ClusterFixture implements AutoCloseable {
  record Answer(int status, JsonNode json) {}

  record CommandResult(int exitCode, String output, String errors) {
    JsonNode parseJson() {
      return JsonMapper.shared().readTree(output);
    }
  }

  static final int PARTITION_COUNT = 6;

  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 35d
          fields: {card_id: string, device_id: string, amount: long, rate: double, status: string}
          keys: {card: card_id, device: device_id}
      views:
        cards:
          version: 1
          entity: card
          features:
            count_1d: {stream: payments, function: count, window: 1d}
            max_amount: {stream: payments, function: max, value: amount, window: 1d}
            rate_sum: {stream: payments, function: sum, value: rate, window: 1d}
            last_status: {stream: payments, function: last, value: status}
      """;

  private final Path directory;
  private final LocalCluster cluster;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private OpenApiChecker checker;

  ClusterFixture(Path directory) throws IOException {
    this(directory, "");
  }

  ClusterFixture(Path directory, String nodeConfig) throws IOException {
    this(
        directory,
        LocalCluster.createCluster(
            directory.resolve("cluster"),
            ClusterOptions.createDefault(3, PARTITION_COUNT, LocalCluster.findFreeBasePort(3))
                .withFaultInjection(true)
                .withNodeConfig(nodeConfig)));
  }

  ClusterFixture(Path directory, LocalCluster cluster) {
    this.directory = directory;
    this.cluster = cluster;
  }

  /** Returns a stopped cluster in {@code directory} that has restored a backup as a rehearsal. */
  static ClusterFixture restoreBackup(Path directory, String nodeConfig, String backupId)
      throws IOException {
    ClusterOptions options =
        ClusterOptions.createDefault(3, PARTITION_COUNT, LocalCluster.findFreeBasePort(3))
            .withNodeConfig(nodeConfig);
    LocalCluster cluster =
        LocalCluster.createCluster(directory.resolve("cluster"), options, (_, _) -> {});
    for (LocalNode node : cluster.getNodes()) {
      StringWriter output = new StringWriter();
      Main.createCommandLine()
          .setOut(new PrintWriter(output, true))
          .execute("restore", "--config=" + node.configFile(), "--backup=" + backupId);
      assertThat(output.toString()).contains("The cluster is a rehearsal");
    }
    return new ClusterFixture(directory, cluster);
  }

  void startNodes() throws Exception {
    cluster.startAllNodes();
    checker = new OpenApiChecker(getText(1, "/v1/openapi.yaml"));
  }

  void startCluster() throws Exception {
    startNodes();
    runSuccessfully("apply", writeFile("pipeline.yaml", PIPELINE), "--wait");
  }

  LocalCluster getCluster() {
    return cluster;
  }

  String writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content).toString();
  }

  static ObjectNode createPayment(String eventId, Object eventTime, String cardId) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("event_id", eventId)
        .putPOJO("event_time", eventTime)
        .put("card_id", cardId);
  }

  /** Writes JSON Lines through node 1, and returns each event's status. */
  List<String> writePayments(Object... lines) throws Exception {
    Answer answer =
        callRoute(
            1,
            "POST",
            "/v1/streams/payments/events",
            String.join("\n", Stream.of(lines).map(Object::toString).toList()));
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    return answer.json().path("results").findValuesAsString("status");
  }

  /**
   * Reads one key of {@code cards}. {@code options} is empty, or more properties that start with a
   * comma.
   */
  Answer readCard(int nodeId, String cardId, String options) throws Exception {
    return callRoute(
        nodeId,
        "POST",
        "/v1/context",
        "{\"reads\":[{\"view\":\"cards\",\"key\":\"" + cardId + "\"}]" + options + "}");
  }

  /** Returns a card's latest features through node 2, and asserts that they are fresh. */
  JsonNode readFeatures(String cardId) throws Exception {
    Answer answer = readCard(2, cardId, ",\"timeout_ms\":20000");
    assertThat(answer.json().path("status").asString()).as("%s", answer).isEqualTo("FRESH");
    return answer.json().at("/results/0/features");
  }

  /**
   * Returns a key's latest result through node 2. {@code kind} is {@code view} or {@code table}.
   */
  JsonNode readFreshResult(String kind, String name, String key) throws Exception {
    String body =
        "{\"reads\": [{\"%s\": \"%s\", \"key\": \"%s\"}], \"timeout_ms\": 20000}"
            .formatted(kind, name, key);
    JsonNode result = callRoute(2, "POST", "/v1/context", body).json().at("/results/0");
    assertThat(result.path("status").asString()).as("%s", result).isEqualTo("FRESH");
    return result;
  }

  Answer callRoute(int nodeId, String method, String pathAndQuery, String body) throws Exception {
    HttpResponse<String> response = sendRequest(nodeId, method, pathAndQuery, body);
    JsonNode json = JsonMapper.shared().readTree(response.body());
    checker.checkAnswer(method, response.uri().getRawPath(), response.statusCode(), json);
    return new Answer(response.statusCode(), json);
  }

  String getText(int nodeId, String path) throws Exception {
    return sendRequest(nodeId, "GET", path, "").body();
  }

  CommandResult runCommand(String... arguments) throws IOException {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    String[] withUrl =
        Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.getNode(3).httpUrl()))
            .toArray(String[]::new);
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errors, true))
            .execute(withUrl);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  CommandResult runSuccessfully(String... arguments) throws IOException {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result;
  }

  @Override
  public void close() throws IOException {
    cluster.killAllNodes();
    http.shutdownNow();
  }

  private HttpResponse<String> sendRequest(
      int nodeId, String method, String pathAndQuery, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getNode(nodeId).httpUrl() + pathAndQuery))
            .timeout(Duration.ofSeconds(30))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
