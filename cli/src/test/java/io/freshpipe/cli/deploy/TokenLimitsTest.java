package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.SidecarProcess;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Tokens with limited names, an expiry time or a rate, and the role {@code deploy}. */
@Timeout(180)
class TokenLimitsTest {
  private static final String PIPELINE =
      """
      tables:
        fraud_lists: {key: id, fields: {id: string, note: string}}
        merchants: {key: id, fields: {id: string, note: string}}
      streams:
        fraud_events: {retention: 1d, fields: {card_id: string}, keys: {card: card_id}}
        payments: {retention: 1d, fields: {card_id: string}, keys: {card: card_id}}
      views:
        fraud_cards: {version: 1, entity: card, features: {count: {stream: fraud_events, function: count, window: 1d}}}
        fraud_payments: {version: 1, entity: card, features: {count: {stream: payments, function: count, window: 1d}}}
        cards: {version: 1, entity: card, features: {count: {stream: payments, function: count, window: 1d}}}
      """;

  private static final String NAME_REFUSAL = "is limited to the names [fraud_*]";
  private static final ReadOptions READ_OPTIONS =
      ReadOptions.DEFAULT.withConsistency(Consistency.LATEST).withTimeout(Duration.ofSeconds(20));

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static TokenHolder admin;
  private static TokenHolder team;
  private static TokenHolder deployer;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.createCluster(
            root.resolve("cluster"),
            ClusterOptions.createDefault(3, 3, LocalCluster.findFreeBasePort(3)).withTls(true));
    admin = new TokenHolder(cluster, "admin");
    team = addToken("team", "--roles", "read,write,export", "--names", "fraud_*");
    deployer =
        addToken("ci", "--roles", "read,deploy", "--names", "fraud_*", "--expires-in", "90d");
    addToken("slow-http", "--roles", "write", "--max-requests-per-second", "1");
    addToken("slow-binary", "--roles", "write", "--max-requests-per-second", "2");
    cluster.startAllNodes();
    assertThat(applyPipeline(admin, PIPELINE, "--wait")).startsWith("0 ");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.killAllNodes();
  }

  @Test
  void httpServesOnlyTheTokensNames() throws Exception {
    String event = formatEvent("http");
    String read = "{\"reads\":[{\"%s\":\"%s\",\"key\":\"http\"}],\"timeout_ms\":20000}";
    String decision =
        "{\"write\":{\"stream\":\"payments\",\"event\":%s},\"reads\":[{\"view\":\"fraud_cards\"}]}"
            .formatted(event);
    String explain =
        "{\"view\":\"%s\",\"key\":\"http\",\"offset\":0,\"evaluated_at\":"
            + System.currentTimeMillis()
            + "}";
    String row = "[{\"id\":\"http\"}]";

    assertThat(post(team, "/v1/streams/fraud_events/events", "[" + event + "]").body())
        .contains("ACCEPTED");
    assertThat(post(team, "/v1/tables/fraud_lists/rows", row).body()).contains("ACCEPTED");
    assertThat(post(team, "/v1/context", read.formatted("view", "fraud_cards")).body())
        .contains("\"count\":1");
    assertThat(post(team, "/v1/context", read.formatted("view", "fraud_payments")).statusCode())
        .isEqualTo(200);
    assertThat(post(team, "/v1/explain", explain.formatted("fraud_cards")).statusCode())
        .isEqualTo(200);
    assertThat(
            List.of(
                post(team, "/v1/streams/payments/events", "[" + event + "]"),
                post(team, "/v1/tables/merchants/rows", row),
                post(team, "/v1/context", read.formatted("view", "cards")),
                post(team, "/v1/context", read.formatted("table", "merchants")),
                post(team, "/v1/context", decision),
                post(team, "/v1/explain", explain.formatted("fraud_payments")),
                post(team, "/v1/compare", "{\"view\":\"cards\",\"versions\":[1,2]}")))
        .allSatisfy(
            response -> {
              assertThat(response.statusCode()).isEqualTo(403);
              assertThat(response.body()).contains(NAME_REFUSAL);
            });
    assertThat(readCount("cards", "http")).isEqualTo(0L);
  }

  @Test
  void clientPortServesOnlyTheTokensNames() throws Exception {
    try (FreshpipeClient client = team.connectClient()) {
      assertThat(client.writeBlocking("fraud_events", createEvent("java")).isAcknowledged())
          .isTrue();
      assertThat(readKey(client, "fraud_cards", "java").features().getValue("count")).isEqualTo(1L);
      assertThat(client.writeBlocking("payments", createEvent("java")))
          .matches(
              result ->
                  result.status() == WriteStatus.REJECTED && result.error().contains(NAME_REFUSAL));
      assertThat(readKey(client, "cards", "java").cause()).isEqualTo(ReadCause.FORBIDDEN);
    }
    assertThat(readCount("cards", "java")).isEqualTo(0L);
  }

  @Test
  void forbiddenEventFailsNoPermittedEventOfItsBatch() throws Exception {
    try (FreshpipeClient client = team.connectClient()) {
      List<WriteResult> results =
          client.writeBlocking(
              Stream.of("fraud_events", "payments", "fraud_events")
                  .map(stream -> client.encode(stream, createEvent("mixed")))
                  .toList(),
              WriteOptions.DEFAULT);

      assertThat(results)
          .map(WriteResult::status)
          .containsExactly(WriteStatus.ACCEPTED, WriteStatus.REJECTED, WriteStatus.ACCEPTED);
    }
  }

  @Test
  void sidecarOverTlsServesOnlyItsTokensNames() throws Exception {
    Process sidecar =
        SidecarProcess.startProcess(
            cluster.getNode(1).httpUrl(),
            "--ca-file",
            cluster.getSecrets().getCaFile().toString(),
            "--token-file",
            cluster.getSecrets().getTokenFile("team").toString(),
            "--zone",
            "east-1");
    try (HttpClient http = HttpClient.newHttpClient()) {
      URI uri =
          URI.create(sidecar.inputReader().readLine().replace("Listening on ", "") + "/v1/context");
      List<String> answers = new ArrayList<>();
      for (String stream : List.of("fraud_events", "payments")) {
        String decision =
            "{\"write\":{\"stream\":\"%s\",\"event\":%s},\"reads\":[{\"view\":\"fraud_cards\"}],\"timeout_ms\":20000}"
                .formatted(stream, formatEvent("sidecar"));
        answers.add(
            http.send(
                    HttpRequest.newBuilder(uri)
                        .POST(HttpRequest.BodyPublishers.ofString(decision))
                        .build(),
                    HttpResponse.BodyHandlers.ofString())
                .body());
      }

      assertThat(answers.get(0)).contains("FRESH", "ACCEPTED");
      assertThat(answers.get(1)).contains("REJECTED", NAME_REFUSAL);
    } finally {
      sidecar.destroyForcibly();
    }
    assertThat(readCount("fraud_cards", "sidecar")).isEqualTo(1L);
    assertThat(readCount("cards", "sidecar")).isEqualTo(0L);
  }

  @Test
  void commandsReadOnlyTheEventsOfTheTokensStreams() throws IOException {
    String output = root.resolve("events.jsonl").toString();

    assertThat(team.runCommand("export", "fraud_events", "--output", output)).startsWith("0 ");
    assertThat(team.runCommand("rejected", "fraud_events")).startsWith("0 ");
    assertThat(
            team.runCommand(
                "export", "payments", "--output", root.resolve("other.jsonl").toString()))
        .contains(NAME_REFUSAL);
    assertThat(team.runCommand("rejected", "payments")).contains(NAME_REFUSAL);
    assertThat(team.runCommand("compare", "fraud_payments", "1", "1")).contains(NAME_REFUSAL);
  }

  @Test
  void kafkaPortAcceptsOnlyTheTokensStreams() throws Exception {
    team.produceEvents("fraud_events", formatEvent("kafka"));

    assertThatThrownBy(() -> team.produceEvents("payments", formatEvent("kafka")))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
    assertThat(readCount("fraud_cards", "kafka")).isEqualTo(1L);
    assertThat(readCount("cards", "kafka")).isEqualTo(0L);
  }

  @Test
  void deployerChangesVersionsButDeletesNoEvents() throws Exception {
    for (int version = 1; version <= 2; version++) {
      assertThat(
              applyPipeline(
                  deployer,
                  "views: {fraud_new: {version: %d, entity: card, features: {count: {stream: fraud_events, function: count, window: 1h}}}}"
                      .formatted(version),
                  "--wait"))
          .startsWith("0 ");
    }
    assertThat(deployer.runCommand("promote", "fraud_new", "2")).startsWith("0 ");
    assertThat(deployer.runCommand("drop", "fraud_new", "1")).startsWith("0 ");

    assertThat(deployer.runCommand("drop", "fraud_new", "2")).startsWith("1 ").contains("active");
    assertThat(deployer.runCommand("promote", "cards", "1")).contains(NAME_REFUSAL);
    assertThat(applyPipeline(deployer, "streams: {fraud_events: {retention: 1h}}", "--force"))
        .contains("lacks the role 'admin'");
    for (String path :
        List.of("/v1/views/fraud_new", "/v1/streams/fraud_events", "/v1/tables/fraud_lists")) {
      assertThat(deployer.sendRequest(cluster.getNode(1), "DELETE", path, "").body())
          .contains("lacks the role 'admin'");
    }
    assertThat(Path.of(cluster.getNode(1).logFile()))
        .content()
        .containsPattern("token=ci .* uri=/v1/pipeline\\S* outcome=200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "views: {other: {version: 1, entity: card, features: {count: {stream: fraud_events, function: count, window: 1h}}}}",
        "views: {fraud_leak: {version: 1, entity: card, features: {count: {stream: payments, function: count, window: 1h}}}}",
        "streams: {payments: {fields: {note: string}}}",
        "streams: {fraud_events: {fields: {note: string}, lookups: {note: {table: merchants, key: card_id, field: note}}}}",
        "streams: {fraud_labels: {retention: 1d, fields: {card_id: string, paid_at: long}, keys: {card: card_id}, reference: {stream: payments, key: card_id, fields: {paid_at: event_time}}}}",
        "streams: {other: {retention: 1d, fields: {id: string}, keys: {card: id}}}",
        "tables: {other: {key: id, fields: {id: string, note: string}}}",
      })
  void deployerAppliesNothingThatUsesAnotherName(String pipeline) throws Exception {
    String before = admin.runCommand("pipeline", "show");

    assertThat(applyPipeline(deployer, pipeline)).startsWith("1 ").contains(NAME_REFUSAL);

    assertThat(admin.runCommand("pipeline", "show")).startsWith("0 ").isEqualTo(before);
  }

  @Test
  void writerOfAStreamWithALookupMustBeAbleToReadItsTable() throws Exception {
    String stream =
        "streams: {fraud_orders: {retention: 1d, fields: {card_id: string%s}, keys: {card: card_id}%s}}";
    String withLookup =
        stream.formatted(
            ", note: string", ", lookups: {note: {table: merchants, key: card_id, field: note}}");
    assertThat(applyPipeline(admin, stream.formatted("", ""))).startsWith("0 ");

    assertThat(applyPipeline(admin, withLookup))
        .startsWith("1 ")
        .contains("team", "slow-http", "--force");
    assertThat(applyPipeline(admin, withLookup, "--force")).startsWith("0 ");

    assertThat(applyPipeline(admin, withLookup)).startsWith("0 ");
    assertThat(post(team, "/v1/streams/fraud_orders/events", formatEvent("c")).body())
        .contains("has lookups", NAME_REFUSAL);
    assertThatThrownBy(() -> team.produceEvents("fraud_orders", formatEvent("c")))
        .hasMessageContaining("Not authorized");
    try (FreshpipeClient client = team.connectClient()) {
      WriteResult result = client.writeBlocking("fraud_orders", createEvent("c"));
      assertThat(result.status()).isEqualTo(WriteStatus.REJECTED);
      assertThat(result.error()).contains("the lookup of note", NAME_REFUSAL);
    }
    admin.produceEvents("fraud_orders", formatEvent("c"));
  }

  @Test
  void httpRequestBeyondTheRateGets429AndStoresNothing() throws Exception {
    TokenHolder holder = new TokenHolder(cluster, "slow-http");
    List<HttpResponse<String>> responses = new ArrayList<>();
    while (responses.isEmpty() || responses.getLast().statusCode() == 200) {
      responses.add(post(holder, "/v1/streams/payments/events", "[" + formatEvent("rate") + "]"));
    }

    assertThat(responses.getLast().statusCode()).isEqualTo(429);
    assertThat(responses.getLast().headers().firstValue("retry-after")).contains("1");
    assertThat(responses).hasSizeGreaterThan(1);
    assertThat(readCount("cards", "rate")).isEqualTo(responses.size() - 1L);
  }

  /** At 2 requests a second, and after a burst of 2, the tenth request is 4 s after the first. */
  @Test
  void binaryProtocolsDelayRequestsBeyondTheRate() throws Exception {
    TokenHolder holder = new TokenHolder(cluster, "slow-binary");
    long startNanos = System.nanoTime();
    holder.produceEvents(
        "payments", Stream.generate(() -> formatEvent("slow")).limit(10).toArray(String[]::new));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(4));

    try (FreshpipeClient client = holder.connectClient()) {
      startNanos = System.nanoTime();
      for (int count = 0; count < 8; count++) {
        assertThat(client.writeBlocking("payments", createEvent("slow")).isAcknowledged()).isTrue();
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(2));
    }
    assertThat(readCount("cards", "slow")).isEqualTo(18L);
  }

  @Test
  void expiredTokenStopsWorkingOnEveryPortAndOnOpenConnections() throws Exception {
    TokenHolder holder = addToken("temporary", "--roles", "read,write", "--expires-in", "12s");
    for (LocalNode node : cluster.getNodes()) {
      await().until(() -> holder.sendRequest(node, "GET", "/v1/views", "").statusCode() == 200);
    }
    try (FreshpipeClient client = holder.connectClient()) {
      List<KeyRead> reads = List.of(new KeyRead("cards", "c"));
      assertThat(readKey(client, "cards", "c").status()).isEqualTo(ReadStatus.FRESH);

      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> holder.runCommand("status").contains("the token 'temporary' expired at"));

      assertThat(client.readBlocking(reads).getStatus()).isEqualTo(ReadStatus.REFUSED);
    }
    assertThatThrownBy(holder::connectClient).hasMessageContaining("expired at");
    assertThatThrownBy(() -> holder.produceEvents("payments", "{}"))
        .hasMessageContaining("expired at");
  }

  private static TokenHolder addToken(String name, String... options) {
    Stream<String> command =
        Stream.of("init", "add-token", name, "--output-dir", cluster.getDirectory().toString());
    assertThat(
            Main.createCommandLine()
                .execute(Stream.concat(command, Stream.of(options)).toArray(String[]::new)))
        .isZero();
    return new TokenHolder(cluster, name);
  }

  private static String applyPipeline(TokenHolder holder, String yaml, String... options)
      throws IOException {
    Path file = Files.writeString(root.resolve("pipeline.yaml"), yaml);
    return holder.runCommand(
        Stream.concat(Stream.of("apply", file.toString()), Stream.of(options))
            .toArray(String[]::new));
  }

  private static HttpResponse<String> post(TokenHolder holder, String path, String body)
      throws Exception {
    return holder.sendRequest(cluster.getNode(3), "POST", path, body);
  }

  private static Map<String, Object> createEvent(String card) {
    return Map.of(
        "event_id",
        UUID.randomUUID().toString(),
        "event_time",
        System.currentTimeMillis(),
        "card_id",
        card);
  }

  private static String formatEvent(String card) {
    return JsonMapper.shared().writeValueAsString(createEvent(card));
  }

  private static ReadResult readKey(FreshpipeClient client, String view, String key) {
    return client.read(List.of(new KeyRead(view, key)), READ_OPTIONS).join().results().getFirst();
  }

  private static Object readCount(String view, String key) throws IOException {
    try (FreshpipeClient client = admin.connectClient()) {
      return readKey(client, view, key).features().getValue("count");
    }
  }
}
