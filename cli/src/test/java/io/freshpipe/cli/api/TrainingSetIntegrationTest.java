package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Gets data out of node processes that have imported events, and decisions on live ones. */
class TrainingSetIntegrationTest {
  private static final int IMPORTED_COUNT = 600;
  private static final int LIVE_COUNT = 300;
  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 35d
          fields: {card: string, shop: long, amount: double, note: string, 'null': boolean}
          keys: {card: card, shop: shop}
          on_unknown_field: reject
      views:
        cards:
          version: 1
          entity: card
          request: {amount: double}
          features:
            count_1d: {stream: payments, function: count, window: 1d, resolution: 1ms}
            spend: {stream: payments, function: sum, value: amount, window: 7d}
            deviation: {stream: payments, function: stddev, value: amount, window: 7d}
            median: {stream: payments, function: quantile, value: amount, quantile: 0.5, window: 7d}
            decayed: {stream: payments, function: decayed_sum, value: amount, half_life: 1h, window: 7d}
            amounts: {stream: payments, function: last_n, value: amount, n: 3, window: 7d}
            notes: {stream: payments, function: top_k, value: note, where: "note <> 'a: #b'", n: 2, window: 7d}
            last_note: {stream: payments, function: last, value: note, nulls: keep}
          derived: {ratio: request.amount / spend}
        pairs:
          version: 1
          entity: card
          group_by: [shop]
          features:
            max_amount: {stream: payments, function: max, value: amount, window: 1d, resolution: 1ms}
        shops:
          version: 1
          entity: shop
          features:
            card_count: {stream: payments, function: count_distinct, value: card, window: 1d, resolution: 1ms}
      """;
  private static final List<String> NOTES =
      Arrays.asList("plain", "a,\"b\"\nc", "\u00e9\uD83D\uDE00", "", null);

  @TempDir static Path directory;
  private static ClusterFixture fixture;
  private static final Map<String, ObjectNode> eventsById = new HashMap<>();
  private static final Map<String, JsonNode> resultsById = new HashMap<>();

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.startNodes();
    fixture.runSuccessfully("apply", fixture.writeFile("pipeline.yaml", PIPELINE), "--wait");
    SplittableRandom random = new SplittableRandom(1);
    long startTime = System.currentTimeMillis() | 1;
    StringBuilder rows = new StringBuilder();
    for (int index = 0; index < IMPORTED_COUNT; index++) {
      rows.append(
              createEvent("old-" + index, startTime - 3_600_000L * random.nextInt(1, 90), random))
          .append('\n');
    }
    fixture.runSuccessfully(
        "backfill", "payments", fixture.writeFile("old.jsonl", rows.toString()));
    for (int index = 0; index < LIVE_COUNT; index++) {
      long time =
          System.currentTimeMillis() + List.of(0, 0, 0, -600_000, 20_000).get(random.nextInt(5));
      String body =
          """
          {"write": {"stream": "payments", "event": %s}, "timeout_ms": 20000, "on_stale": "mark",
           "reads": [{"view": "cards"}, {"view": "pairs"}, {"view": "shops"}]}
          """
              .formatted(createEvent("live-" + index, time, random));
      ClusterFixture.Answer answer = fixture.callRoute(1, "POST", "/v1/context", body);
      assertThat(answer.json().at("/write/status").asString())
          .as("%s", answer)
          .isIn("ACCEPTED", "DUPLICATE");
      resultsById.put("live-" + index, answer.json().path("results"));
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @Test
  void rowsOfLiveEventsEqualTheirDecisionsBesideADeadNode() throws Exception {
    fixture.getCluster().killNode(1);
    List<JsonNode> rows;
    try {
      rows = readRows(writeTrainingSet("served.jsonl"));
    } finally {
      fixture.getCluster().startNode(1);
      fixture.getCluster().waitUntilReady(1);
    }

    assertThat(rows)
        .extracting(row -> row.path("event_id").asString())
        .containsExactlyInAnyOrderElementsOf(eventsById.keySet());
    int comparedCount = 0;
    for (JsonNode row : rows) {
      assertThat(row.path("incomplete_features")).isEmpty();
      for (JsonNode result :
          resultsById.getOrDefault(
              row.path("event_id").asString(), JsonMapper.shared().missingNode())) {
        if (result.path("before_write").asBoolean()) {
          comparedCount++;
          result
              .path("features")
              .forEachEntry(
                  (name, value) ->
                      assertThat(row.path(result.path("view").asString() + "__" + name))
                          .as("%s of %s", name, row)
                          .isEqualTo(value));
        }
      }
    }
    assertThat(comparedCount).isGreaterThan(2 * LIVE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"arrival, old-%, 600", "event_time, %, 900"})
  void rowsInEventTimeOrderEqualDuckDbsRecomputation(
      String order, String idPattern, int expectedCount) throws Exception {
    Path file = writeTrainingSet(order + ".parquet", "--order", order);
    String sql =
        """
        SELECT count(*) FROM (
          SELECT event_id,
            cards__count_1d IS NOT DISTINCT FROM if(card IS NULL, NULL, count(*) OVER (PARTITION BY card FRAME))
            AND pairs__max_amount IS NOT DISTINCT FROM if(card || shop IS NULL, NULL, max(amount) OVER (PARTITION BY card, shop FRAME))
            AND shops__card_count IS NOT DISTINCT FROM if(shop IS NULL, NULL, count(DISTINCT card) OVER (PARTITION BY shop FRAME)) AS is_equal
          FROM '%s') WHERE is_equal AND event_id LIKE '%s'
        """
            .formatted(file, idPattern)
            .replace(
                "FRAME", "ORDER BY event_time RANGE BETWEEN 86399999 PRECEDING AND 1 PRECEDING");
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      assertThat(result.next()).isTrue();
      assertThat(result.getInt(1)).isEqualTo(expectedCount);
    }
  }

  @Test
  void labelsPassThroughAndOneWithNoEventIsReported() throws Exception {
    List<ObjectNode> events =
        eventsById.values().stream().filter(event -> event.hasNonNull("shop")).limit(20).toList();
    StringBuilder labels =
        new StringBuilder("\uFEFFEvent ID;event_time;shop;\"is \"\"fraud\"\"\";zip\r\n");
    for (ObjectNode event : events) {
      Instant second = Instant.ofEpochSecond(event.path("event_time").asLong() / 1000);
      labels.append(
          "%s;%s;%s;1;007\r\n"
              .formatted(event.path("event_id").asString(), second, event.path("shop")));
    }
    labels.append("absent;" + Instant.now() + ";1;0;007\r\n");
    Path output = directory.resolve("labelled.jsonl");

    ClusterFixture.CommandResult result =
        fixture.runCommand(
            "training-set",
            "payments",
            "--view",
            "cards",
            "--events",
            fixture.writeFile("it's [1].csv", labels.toString()),
            "--output",
            output.toString());

    assertThat(result.errors()).contains("row 21: no stored event has the id absent");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(readRows(directory.resolve("labelled.jsonl.missing.jsonl"))).hasSize(1);
    Map<JsonNode, JsonNode> allRows =
        readRows(writeTrainingSet("all.jsonl")).stream()
            .collect(Collectors.toMap(row -> row.path("event_id"), row -> row));
    List<JsonNode> rows = readRows(output);
    assertThat(rows)
        .extracting(row -> row.path("event_id"))
        .isEqualTo(events.stream().map(event -> event.path("event_id")).toList());
    for (JsonNode row : rows) {
      assertThat(row.path("is \"fraud\"").intValue()).isEqualTo(1);
      assertThat(row.path("zip").stringValue()).isEqualTo("007");
      assertThat(row.path("cards__spend"))
          .isEqualTo(allRows.get(row.path("event_id")).path("cards__spend"));
    }
  }

  @Test
  void labelValuesAreKeptOrTheFileIsRefused() throws Exception {
    ObjectNode label =
        eventsById
            .get("old-0")
            .deepCopy()
            .put("note", "fraud")
            .put("weight", 0.25)
            .put("reference", new BigInteger("74500000000000000000001"));
    JsonNode row =
        readRows(
                writeTrainingSet(
                    "kept.jsonl", "--events", fixture.writeFile("label.jsonl", label.toString())))
            .getFirst();
    assertThat(
            Stream.of("label_note", "weight", "reference").map(name -> row.path(name).toString()))
        .containsExactly("\"fraud\"", "0.25", "\"74500000000000000000001\"");

    String identity =
        "old-0,%s,%s,%s,"
            .formatted(
                label.path("event_time"),
                label.path("card").asString(""),
                label.path("shop").asString(""));
    String rows =
        "event_id,event_time,card,shop,code\n" + identity + "13.1\n" + identity + "13.10\n,,,,\n";
    assertThat(
            readRows(
                writeTrainingSet("kept.jsonl", "--events", fixture.writeFile("codes.csv", rows))))
        .extracting(each -> each.path("code").stringValue())
        .containsExactly("13.1", "13.10");
    String quoted =
        fixture.writeFile("quoted.csv", rows.replace("13.1\n", "\"a\n").replace("13.10", "b\""));
    assertThat(
            fixture
                .runCommand(
                    "training-set",
                    "payments",
                    "--view",
                    "cards",
                    "--events",
                    quoted,
                    "--output",
                    quoted + ".jsonl")
                .errors())
        .contains("row 1", "stray quote");
  }

  @Test
  void idAndTimeSurviveTheirAdditionAsFields() throws Exception {
    String pipeline =
        "streams: {grown: {retention: 1d, event_id_field: id, event_time_field: at, keys: {card: card}, fields: {card: string%s}}}";
    String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    for (String id : List.of("a", "b")) {
      String fields = id.equals("a") ? "" : ", id: string, at: string";
      fixture.runSuccessfully(
          "apply", fixture.writeFile("grown.yaml", pipeline.replace("%s", fields)));
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        // The route waits until the node has the catalog.
        fixture.getText(nodeId, "/v1/pipeline");
      }
      fixture.callRoute(
          1,
          "POST",
          "/v1/streams/grown/events",
          "{\"id\": \"%s\", \"at\": \"%s\", \"card\": \"c\"}".formatted(id, time));
    }
    Path file = directory.resolve("grown.jsonl");
    fixture.runSuccessfully("export", "grown", "--output", file.toString());
    assertThat(readRows(file))
        .extracting(row -> row.path("id").asString() + " " + row.path("at").asString())
        .containsExactly("a " + Instant.parse(time).toEpochMilli(), "b " + time);
  }

  @Test
  void sampleIsTheSameSubsetInEveryRun() throws Exception {
    List<JsonNode> rows = readRows(writeTrainingSet("sample.jsonl", "--sample", "0.3"));
    assertThat(rows)
        .hasSizeBetween(150, 400)
        .isEqualTo(readRows(writeTrainingSet("sample.jsonl", "--sample", "0.3")));
    assertThat(readRows(writeTrainingSet("unsampled.jsonl"))).containsAll(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "jsonl", "csv"})
  void exportServesAsABackfillAndAsLabels(String extension) throws Exception {
    String file = directory.resolve("export." + extension).toString();
    fixture.runSuccessfully("export", "payments", "--output", file);
    String streams = PIPELINE.substring(0, PIPELINE.indexOf("views:"));
    fixture.runSuccessfully(
        "apply", fixture.writeFile("copy.yaml", streams.replace("payments", extension)));
    // A backfill rejects future-dated rows, by the cluster's clock.
    long maxTime =
        eventsById.values().stream()
            .mapToLong(event -> event.path("event_time").asLong())
            .max()
            .orElseThrow();
    Thread.sleep(Math.max(0, maxTime + 1000 - System.currentTimeMillis()));
    fixture.runSuccessfully("backfill", extension, file);
    Path copy = directory.resolve("copy.jsonl");
    fixture.runSuccessfully("export", extension, "--output", copy.toString());

    assertThat(readRows(copy)).containsExactlyInAnyOrderElementsOf(eventsById.values());
    assertThat(readRows(writeTrainingSet("relabelled.jsonl", "--events", file)))
        .hasSize(eventsById.size());
  }

  @Test
  void exportHasAnEventOnceAfterAResendAddedItsFirstKey() throws Exception {
    String streams = PIPELINE.substring(0, PIPELINE.indexOf("views:"));
    fixture.runSuccessfully(
        "apply", fixture.writeFile("resent.yaml", streams.replace("payments", "resent")));
    long time = System.currentTimeMillis();
    for (String members :
        List.of("'event_id': 'a'", "'event_id': 'a', 'card': 'c'", "'event_id': 'b'")) {
      String event =
          "{%s, 'event_time': %d, 'shop': 1}".formatted(members, time).replace('\'', '"');
      fixture.callRoute(1, "POST", "/v1/streams/resent/events", event);
    }
    Path file = directory.resolve("resent.jsonl");

    fixture.runSuccessfully("export", "resent", "--output", file.toString());

    assertThat(readRows(file))
        .map(row -> row.path("event_id").asString() + row.path("card"))
        .containsExactlyInAnyOrder("a\"c\"", "bnull");
  }

  @Test
  void exportHasEachConflictingCopyAndNoOther() throws Exception {
    String streams = PIPELINE.substring(0, PIPELINE.indexOf("views:"));
    fixture.runSuccessfully(
        "apply", fixture.writeFile("copies.yaml", streams.replace("payments", "copies")));
    long time = System.currentTimeMillis() / 1000 * 1000 + 1;
    Map<String, Object> event = Map.of("event_time", time, "card", "c", "shop", 1);
    try (FreshpipeClient client =
        FreshpipeClient.builder().bootstrap(fixture.getCluster().getNode(1).httpUrl()).connect()) {
      BiConsumer<String, Map<String, ?>> writePart =
          (entity, changes) -> {
            Map<String, Object> properties = new HashMap<>(event);
            properties.putAll(changes);
            EncodedEvent part = client.encode("copies", properties).selectEntity(entity);
            assertThat(client.write(part).join().isAcknowledged()).isTrue();
          };
      for (String id : List.of("changed", "equal")) {
        writePart.accept("card", Map.of("event_id", id));
        writePart.accept("shop", Map.of("event_id", id));
      }
      writePart.accept("shop", Map.of("event_id", "changed", "shop", 2));
      writePart.accept("card", Map.of("event_id", "retried"));
      writePart.accept("shop", Map.of("event_id", "retried", "event_time", time + 5000));
      writePart.accept("card", Map.of("event_id", "extended"));
      writePart.accept("shop", Map.of("event_id", "extended", "note", "n"));
      writePart.accept("shop", Map.of("event_id", "partial"));
    }
    Path file = directory.resolve("copies.jsonl");

    fixture.runSuccessfully("export", "copies", "--output", file.toString());

    assertThat(readRows(file))
        .allMatch(row -> row.path("event_time").asLong() == time)
        .map(row -> row.path("event_id").asString() + row.path("shop") + row.path("note"))
        .containsExactlyInAnyOrder(
            "changed1null",
            "changed2null",
            "equal1null",
            "retried1null",
            "extended1\"n\"",
            "partial1null");
  }

  @Test
  void exportedResendWithANewTimeAndKeyHasItsFirstTime() throws Exception {
    String stream =
        "streams: {resends: {retention: 1d, fields: {card: string, shop: long}, keys: {card: card, shop: shop}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("resends.yaml", stream));
    long time = System.currentTimeMillis() / 1000 * 1000 - 4877;
    try (FreshpipeClient client =
        FreshpipeClient.builder().bootstrap(fixture.getCluster().getNode(1).httpUrl()).connect()) {
      client.writeBlocking("resends", Map.of("event_id", "e", "event_time", time, "card", "c"));
      client.writeBlocking(
          "resends", Map.of("event_id", "e", "event_time", time + 1500, "card", "c", "shop", 1));
      client.writeBlocking(
          "resends", Map.of("event_id", "e", "event_time", time + 2500, "card", "other"));
    }
    Path file = directory.resolve("resends.jsonl");

    fixture.runSuccessfully("export", "resends", "--output", file.toString());

    assertThat(readRows(file))
        .map(row -> row.path("event_time").asLong() - time + " " + row.path("shop"))
        .containsExactly("0 null", "0 1", "2500 null");
  }

  @Test
  void exportedResendOfAResendHasTheFirstTime() throws Exception {
    applyStreamWithTwoKeys("chains");
    long time = System.currentTimeMillis() / 1000 * 1000 - 4877;
    writeAttempt("chains", time, Map.of("card", "c"));
    writeAttempt("chains", time + 1500, Map.of("card", "c", "shop", 1));
    writeAttempt("chains", time + 2500, Map.of("card", "other", "shop", 1));

    assertThat(exportAttempts("chains", time))
        .containsExactlyInAnyOrder("0 c null", "0 c 1", "0 other 1");
  }

  @Test
  void importedEventsWithOneIdKeepTheirTimesInAnExport() throws Exception {
    applyStreamWithTwoKeys("orders");
    long time = System.currentTimeMillis() / 1000 * 1000 - 60_877;
    for (String shop : List.of("", "1")) {
      String rows =
          "event_id,event_time,card,shop\ne,%d,c,%s\ne,%d,c,%s\n"
              .formatted(time, shop, time + 5000, shop);
      fixture.runCommand("backfill", "orders", fixture.writeFile("orders.csv", rows));
    }

    assertThat(exportAttempts("orders", time))
        .containsExactlyInAnyOrder("0 c null", "0 c 1", "5000 c null", "5000 c 1");
  }

  @Test
  void exportedResendDoesNotGetTheTimeOfAnotherEventOfItsKey() throws Exception {
    applyStreamWithTwoKeys("collisions");
    long time = System.currentTimeMillis() / 1000 * 1000 - 4877;
    String rows = "event_id,event_time,card,shop\ne,%d,other,1\n".formatted(time);
    fixture.runSuccessfully("backfill", "collisions", fixture.writeFile("collisions.csv", rows));
    writeAttempt("collisions", time, Map.of("card", "c"));
    writeAttempt("collisions", time + 1500, Map.of("card", "c", "shop", 1));

    assertThat(exportAttempts("collisions", time))
        .containsExactlyInAnyOrder("0 other 1", "0 c null", "1500 c 1");
  }

  @Test
  @ExpectedToFail(
      value = "The first attempt's time would merge the resend with another event of its new key",
      withExceptions = TwoTimesError.class)
  void exportedResendHasOneTimeBesideAnotherEventOfItsKey() throws Exception {
    applyStreamWithTwoKeys("conflicts");
    long time = System.currentTimeMillis() / 1000 * 1000 - 4877;
    String rows = "event_id,event_time,card,shop\ne,%d,other,1\n".formatted(time);
    fixture.runSuccessfully("backfill", "conflicts", fixture.writeFile("conflicts.csv", rows));
    writeAttempt("conflicts", time, Map.of("card", "c"));
    writeAttempt("conflicts", time + 1500, Map.of("card", "c", "shop", 1));

    // An import counts each time of an id as an event of card c.
    if (exportAttempts("conflicts", time).containsAll(List.of("0 c null", "1500 c 1"))) {
      throw new TwoTimesError();
    }
  }

  @ParameterizedTest
  @CsvSource({"offset, +09:00, --json", "local, '', --time-zone=Asia/Tokyo"})
  void editedTimeTextOfAnExportIsImported(String name, String offset, String option)
      throws Exception {
    String pipeline =
        """
        streams:
          text_NAME: {retention: 9d, event_time_field: created, fields: {card: string, created: string}, keys: {card: card}}
          edited_NAME: {retention: 9d, event_time_field: created, fields: {card: string}, keys: {card: card}}
        """;
    fixture.runSuccessfully(
        "apply", fixture.writeFile("edit.yaml", pipeline.replace("NAME", name)));
    LocalDate date = LocalDate.now(ZoneOffset.UTC).minusDays(2);
    String rows = "event_id,created,card\ne,%sT09:00:01%s,c\n".formatted(date, offset);
    fixture.runSuccessfully(
        "backfill", "text_" + name, fixture.writeFile("edit.csv", rows), "--time-zone=Asia/Tokyo");
    Path file = directory.resolve("edited-" + name + ".jsonl");
    fixture.runSuccessfully("export", "text_" + name, "--output", file.toString());
    Files.writeString(file, Files.readString(file).replace("T09:00:01", "T09:00:02"));

    fixture.runSuccessfully("backfill", "edited_" + name, file.toString(), option);

    fixture.runSuccessfully("export", "edited_" + name, "--output", file.toString());
    assertThat(readRows(file))
        .map(row -> row.path("created").asLong())
        .containsExactly(date.atTime(0, 0, 2).toInstant(ZoneOffset.UTC).toEpochMilli());
  }

  private static final class TwoTimesError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  private void applyStreamWithTwoKeys(String name) throws Exception {
    String stream =
        "streams: {%s: {retention: 1d, fields: {card: string, shop: long}, keys: {card: card, shop: shop}}}"
            .formatted(name);
    fixture.runSuccessfully("apply", fixture.writeFile(name + ".yaml", stream));
  }

  private void writeAttempt(String stream, long time, Map<String, Object> keys) throws Exception {
    Map<String, Object> event = new HashMap<>(keys);
    event.putAll(Map.of("event_id", "e", "event_time", time));
    try (FreshpipeClient client =
        FreshpipeClient.builder().bootstrap(fixture.getCluster().getNode(1).httpUrl()).connect()) {
      client.writeBlocking(stream, event);
    }
  }

  /** Returns each exported row's time after {@code startTime}, its card and its shop. */
  private List<String> exportAttempts(String stream, long startTime) throws Exception {
    Path file = directory.resolve(stream + ".jsonl");
    fixture.runSuccessfully("export", stream, "--output", file.toString());
    return readRows(file).stream()
        .map(
            row ->
                "%d %s %s"
                    .formatted(
                        row.path("event_time").asLong() - startTime,
                        row.path("card").asString(),
                        row.path("shop")))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jsonl", "csv", "parquet"})
  void exportOfATimeTextIsReadForOtherStreamsAndAsLabels(String format) throws Exception {
    String pipeline =
        """
        streams:
          source_FORMAT: {retention: 2d, event_time_field: created, fields: {card: string, created: string, paid: long}, keys: {card: card}}
          strict_FORMAT: {retention: 2d, event_time_field: created, on_unknown_field: reject, fields: {card: string, paid: long}, keys: {card: card}}
          paid_FORMAT: {retention: 2d, event_time_field: paid, fields: {card: string}, keys: {card: card}}
        views:
          counts_FORMAT: {version: 1, entity: card, features: {total: {stream: source_FORMAT, function: count, window: 1d}}}
        """;
    fixture.runSuccessfully(
        "apply", fixture.writeFile("source.yaml", pipeline.replace("FORMAT", format)));
    long time = System.currentTimeMillis() / 1000 * 1000 - 60_000;
    String rows =
        "event_id,created,card,paid\ne,%s,c,%d\n"
            .formatted(
                LocalDateTime.ofInstant(Instant.ofEpochMilli(time), ZoneOffset.ofHours(9)),
                time + 5000);
    String source = "source_" + format;
    fixture.runSuccessfully(
        "backfill", source, fixture.writeFile("source.csv", rows), "--time-zone", "Asia/Tokyo");
    String file = directory.resolve("exported." + format).toString();
    fixture.runSuccessfully("export", source, "--output", file);
    Path output = directory.resolve("output-" + format + ".jsonl");

    fixture.runSuccessfully("backfill", "strict_" + format, file);
    fixture.runSuccessfully("export", "strict_" + format, "--output", output.toString());
    assertThat(readRows(output)).map(row -> row.path("created").asLong()).containsExactly(time);

    fixture.runSuccessfully("backfill", "paid_" + format, file);
    fixture.runSuccessfully("export", "paid_" + format, "--output", output.toString());
    assertThat(readRows(output)).map(row -> row.path("paid").asLong()).containsExactly(time + 5000);

    fixture.runSuccessfully(
        "training-set",
        source,
        "--view",
        "counts_" + format,
        "--events",
        file,
        "--output",
        output.toString());
    assertThat(readRows(output)).map(row -> row.path("event_time").asLong()).containsExactly(time);
  }

  @Test
  void exportOfATimeTextWithNoZoneIsImportedWithNoOption() throws Exception {
    String stream =
        "streams: {texts: {retention: 2d, event_time_field: created, fields: {card: string, created: string}, keys: {card: card}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("texts.yaml", stream));
    Instant time = Instant.ofEpochSecond(System.currentTimeMillis() / 1000 - 60);
    String rows =
        "event_id,created,card\nzoned,%s,c\nlocal,%s,c\n"
            .formatted(time, LocalDateTime.ofInstant(time.plusSeconds(1), ZoneOffset.ofHours(9)));
    String input = fixture.writeFile("texts-input.csv", rows);
    assertThat(
            fixture
                .runSuccessfully("backfill", "texts", input, "--time-zone", "Asia/Tokyo")
                .errors())
        .doesNotContain("no column");

    for (String name : List.of("texts.jsonl", "texts.csv", "texts.parquet")) {
      String file = directory.resolve(name).toString();
      fixture.runSuccessfully("export", "texts", "--output", file);
      assertThat(fixture.runSuccessfully("backfill", "texts", file).output())
          .contains("2 already present");
    }
    String rewritten = Files.readString(directory.resolve("texts.jsonl")).replace("\t", "");
    assertThat(
            fixture
                .runCommand("backfill", "texts", fixture.writeFile("rewritten.jsonl", rewritten))
                .output())
        .contains("1 rejected");
  }

  @Test
  void rowHasTheContextOfAKeyThatStoresARetryWithAnotherTime() throws Exception {
    String pipeline =
        """
        streams: {retried: {retention: 1d, fields: {card: string, shop: long}, keys: {card: card, shop: shop}}}
        views: {visits: {version: 1, entity: shop, features: {total: {stream: retried, function: count, window: 1h}}}}
        """;
    fixture.runSuccessfully("apply", fixture.writeFile("retried.yaml", pipeline), "--wait");
    long time = System.currentTimeMillis() - 60_000;
    StringBuilder labels = new StringBuilder("event_id,event_time,card\n");
    try (FreshpipeClient client =
        FreshpipeClient.builder().bootstrap(fixture.getCluster().getNode(1).httpUrl()).connect()) {
      for (String id : List.of("complete", "partial", "retried")) {
        labels.append("%s,%d,c\n".formatted(id, time));
        for (String entity : id.equals("partial") ? List.of("card") : List.of("card", "shop")) {
          long copyTime = id.equals("retried") && entity.equals("shop") ? time + 5000 : time;
          Map<String, Object> event =
              Map.of("event_id", id, "event_time", copyTime, "card", "c", "shop", 1);
          EncodedEvent part = client.encode("retried", event).selectEntity(entity);
          assertThat(client.write(part).join().isAcknowledged()).isTrue();
        }
      }
    }
    Path file = directory.resolve("retried.jsonl");
    Path labelledFile = directory.resolve("retried-labelled.jsonl");

    fixture.runSuccessfully(
        "training-set", "retried", "--view", "visits", "--output", file.toString());
    fixture.runSuccessfully(
        "training-set",
        "retried",
        "--view",
        "visits",
        "--events",
        fixture.writeFile("retried.csv", labels.toString()),
        "--output",
        labelledFile.toString());
    fixture.runSuccessfully("drop", "visits", "--all");

    for (Path output : List.of(file, labelledFile)) {
      assertThat(readRows(output))
          .map(
              row ->
                  "%s %s %s"
                      .formatted(
                          row.path("event_id").asString(),
                          row.path("visits__total"),
                          row.path("incomplete_features")))
          .containsExactly("complete 0 []", "partial null [\"visits__total\"]", "retried 1 []");
    }
  }

  @Test
  void exportKeepsEventsThatDifferOnlyInSimilarIds() throws Exception {
    String streams = PIPELINE.substring(0, PIPELINE.indexOf("views:"));
    fixture.runSuccessfully(
        "apply", fixture.writeFile("similar.yaml", streams.replace("payments", "similar")));
    long time = System.currentTimeMillis();
    List<String> ids =
        IntStream.range(0, 100)
            .mapToObj(index -> "term-%03d-%07d".formatted(index / 10, index % 10))
            .toList();
    String events =
        ids.stream()
            .map(
                id ->
                    "{\"event_id\": \"%s\", \"event_time\": %d, \"card\": \"c\", \"shop\": 1}"
                        .formatted(id, time))
            .collect(Collectors.joining("\n"));
    assertThat(fixture.callRoute(1, "POST", "/v1/streams/similar/events", events).status())
        .isEqualTo(200);
    Path file = directory.resolve("similar.jsonl");

    fixture.runSuccessfully("export", "similar", "--output", file.toString());

    assertThat(readRows(file))
        .map(row -> row.path("event_id").asString())
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void exportSelectsAKeyAndATimeRange() throws Exception {
    long time = eventsById.get("old-0").path("event_time").asLong();
    Path file = directory.resolve("key.jsonl");
    fixture.runSuccessfully(
        "export",
        "payments",
        "--key",
        "shop=01",
        "--from",
        "" + (time - 86_400_000),
        "--to",
        "" + (time + 86_400_000),
        "--output",
        file.toString());
    assertThat(readRows(file))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            eventsById.values().stream()
                .filter(
                    event ->
                        event.path("shop").asInt() == 1
                            && event.path("event_time").asLong() >= time - 86_400_000
                            && event.path("event_time").asLong() < time + 86_400_000)
                .toList());
  }

  @Test
  void interruptedJobContinuesWithEachRowOnce() throws Exception {
    Path output = directory.resolve("resumed.jsonl");
    // The job then fails after its scans.
    Path obstacle =
        Files.createDirectories(directory.resolve("resumed.jsonl.freshpipe-job/output"));
    assertThat(fixture.runCommand("export", "payments", "--output", output.toString()).errors())
        .contains("run the command again");
    assertThat(output).doesNotExist();
    Files.deleteIfExists(obstacle);

    assertThat(
            fixture.runSuccessfully("export", "payments", "--output", output.toString()).errors())
        .contains("continuing");

    assertThat(readRows(output)).containsExactlyInAnyOrderElementsOf(eventsById.values());
    assertThat(obstacle.getParent()).doesNotExist();
  }

  @Test
  void interruptedJobContinuesAfterAnUnrelatedCatalogChange() throws Exception {
    Path output = directory.resolve("continued.jsonl");
    String[] command = {
      "training-set", "payments", "--view", "cards", "--output", output.toString()
    };
    Path obstacle = Files.createDirectories(Path.of(output + ".freshpipe-job/output"));
    assertThat(fixture.runCommand(command).errors()).contains("run the command again");
    Files.deleteIfExists(obstacle);
    String pipeline =
        "streams: {unrelated: {retention: 1d, fields: {a: string}, keys: {other: a}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("unrelated.yaml", pipeline));

    assertThat(fixture.runSuccessfully(command).errors()).contains("continuing");

    assertThat(readRows(output)).hasSameSizeAs(eventsById.values());
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "shop;=SUM(1+1);", "a\t=1+1", "a\n=1+1", "+A1&B1", "-2+B1"})
  void csvIsRefusedForAFormula(String remark) throws Exception {
    ObjectNode label = eventsById.get("old-0").deepCopy().put("remark", remark);
    String labels = fixture.writeFile("formula.jsonl", label.toString());
    Path output = directory.resolve("formula.csv");
    assertThat(
            fixture
                .runCommand(
                    "training-set",
                    "payments",
                    "--view",
                    "cards",
                    "--events",
                    labels,
                    "--output",
                    output.toString())
                .errors())
        .contains("column 'remark'", "formula");
    assertThat(output).doesNotExist();
  }

  @Test
  void explainRepeatsADecisionWithItsEvents() throws Exception {
    String eventId =
        IntStream.range(LIVE_COUNT / 2, LIVE_COUNT)
            .mapToObj(index -> "live-" + index)
            .filter(
                id ->
                    resultsById.get(id).at("/1/before_write").asBoolean()
                        && resultsById.get(id).at("/1/features/max_amount").isNumber())
            .findFirst()
            .orElseThrow();
    ObjectNode event = eventsById.get(eventId);
    JsonNode card = resultsById.get(eventId).get(0);
    JsonNode explained =
        fixture
            .runSuccessfully(
                "explain",
                "cards",
                event.path("card").asString(),
                "--offset",
                card.path("offset").asString(),
                "--evaluated-at",
                card.path("evaluated_at").asString(),
                "--request",
                event.toString(),
                "--json")
            .parseJson();
    assertThat(explained.path("features")).isEqualTo(card.path("features"));
    assertThat(explained.path("events").findValuesAsString("event_id"))
        .isNotEmpty()
        .doesNotContain(eventId);

    JsonNode pair = resultsById.get(eventId).get(1);
    ObjectNode body =
        ((ObjectNode) pair).deepCopy().retain("view", "version", "key", "offset", "evaluated_at");
    explained = fixture.callRoute(2, "POST", "/v1/explain", body.toString()).json();
    assertThat(explained.path("features")).isEqualTo(pair.path("features"));
    assertThat(explained.path("events").findValues("shop")).containsOnly(event.path("shop"));
    ObjectNode misspelled = body.deepCopy();
    misspelled.putArray("features").add("max_amuont");
    assertThat(fixture.callRoute(2, "POST", "/v1/explain", misspelled.toString()).json().toString())
        .contains("has no feature 'max_amuont'");
    assertThat(
            fixture
                .callRoute(2, "POST", "/v1/explain", body.put("offset", 1_000_000).toString())
                .status())
        .isEqualTo(400);
  }

  @Test
  void compareNamesTheChangedFeatures() throws Exception {
    String pipeline =
        PIPELINE
            .replaceFirst("version: 1", "version: 2")
            .replace("sum, value: amount, window", "sum, value: amount * 2, window")
            .replace("median", "p50");
    fixture.runSuccessfully("apply", fixture.writeFile("v2.yaml", pipeline), "--wait");

    JsonNode result = fixture.runSuccessfully("compare", "cards", "1", "2", "--json").parseJson();

    assertThat(result.path("keys").asInt()).isEqualTo(20);
    assertThat(result.path("added_features") + " " + result.path("removed_features"))
        .isEqualTo("[\"p50\"] [\"median\"]");
    assertThat(result.path("features").findValuesAsString("different_keys"))
        .containsExactly("0", "20", "0", "0", "0", "0", "0", "20");
    assertThat(fixture.runSuccessfully("compare", "cards", "1", "2", "--sample", "5").output())
        .containsPattern("spend +5 \\(100.0%\\)");
  }

  @Test
  void shownPipelineHasEveryDefinition() throws Exception {
    String shown = fixture.runSuccessfully("pipeline", "show").output();
    Catalog expected = PipelineCompiler.apply(Catalog.EMPTY, PIPELINE, 0).catalog();
    Catalog actual = PipelineCompiler.apply(Catalog.EMPTY, shown, 0).catalog();
    assertThat(actual.views()).isEqualTo(expected.views());
    assertThat(actual.streams()).containsAll(expected.streams());
    assertThat(fixture.runSuccessfully("pipeline", "show", "pairs", "1").output())
        .contains("max_amount")
        .doesNotContain("card_count");
    assertThat(fixture.runCommand("pipeline", "show", "pairs", "9").errors()).contains("version 9");
  }

  private static ObjectNode createEvent(String eventId, long time, SplittableRandom random) {
    int nullKeyIndex = random.nextInt(20);
    ObjectNode event =
        JsonMapper.shared()
            .createObjectNode()
            .put("event_id", eventId)
            .put("event_time", time)
            .put("card", nullKeyIndex == 0 ? null : "c-" + random.nextInt(20))
            .put("shop", nullKeyIndex == 1 ? null : random.nextInt(1, 5))
            .put("amount", Math.exp(random.nextDouble(-9, 18)))
            .put("note", NOTES.get(random.nextInt(NOTES.size())))
            .put("null", random.nextBoolean());
    eventsById.put(eventId, event);
    return event;
  }

  private static Path writeTrainingSet(String name, String... options) throws IOException {
    Path file = directory.resolve(name);
    Stream<String> command =
        Stream.of(
            "training-set",
            "payments",
            "--view",
            "cards:1",
            "--view",
            "pairs",
            "--view",
            "shops",
            "--output",
            file.toString());
    fixture.runSuccessfully(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    return file;
  }

  private static List<JsonNode> readRows(Path file) throws IOException {
    return Files.readAllLines(file).stream().map(JsonMapper.shared()::readTree).toList();
  }
}
