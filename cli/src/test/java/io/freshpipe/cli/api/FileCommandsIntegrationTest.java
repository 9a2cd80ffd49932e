package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/** The files that {@code export}, {@code backfill} and {@code training-set} read and write. */
class FileCommandsIntegrationTest {
  private static final String RANDOM_STREAM =
      "  %s: {retention: 9d, keys: {code: code}, fields: {code: string, note: string, rate: double, total: long, flag: boolean}}\n";
  private static final String PIPELINE =
      "streams:\n"
          + Stream.of("random", "parquet", "jsonl", "csv")
              .map(RANDOM_STREAM::formatted)
              .collect(Collectors.joining())
          + """
            payments:
              retention: 9d
              fields: {card: string, shop: string, approved: boolean}
              keys: {card: card, shop: shop}
              on_unknown_field: reject
            orders:
              retention: 9d
              event_id_field: order_id
              fields: {card: string, event_id: string}
              keys: {card: card}
            cases: {retention: 9d, event_id_field: id, fields: {card: string, ID: string}, keys: {card: card}}
            archive: {retention: 36500d, fields: {card: string}, keys: {card: card}}
            mixed: {retention: 9d, fields: {card: string}, keys: {card: card}}
            visits: {retention: 9d, fields: {card: string}, keys: {card: card}}
          views:
            cards: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1d}}}
          """;
  private static final List<String> FRAGMENTS =
      List.of(
          "NA",
          "NULL",
          "nan",
          "4711.0",
          "3.5E+18",
          "1,5",
          "1.250",
          " ",
          "\t",
          "\n",
          "\r",
          "\r\n",
          "\"",
          "\\",
          "\\N",
          ",",
          ";",
          "#",
          "\uFEFF",
          "\u00a0",
          "\uFFFD",
          "\uD83D\uDE00",
          "\0",
          "\u0001",
          "code",
          "event_time",
          "{",
          "\nb,1799323200000,c,n,1,1,true\n");
  private static final long TIME = System.currentTimeMillis() / 1000 * 1000 - 3_600_001;
  private static final String CSV_HEADER = "event_id,event_time,card";
  private static final String CSV_ROW = "p-1," + TIME + ",NA";
  private static final String JSON_ROW =
      "{'event_id': 'p-1', 'event_time': " + TIME + ", 'card': 'NA'";
  private static final String SQL_ROW =
      "SELECT 'p-1' AS event_id, " + TIME + " AS event_time, 'NA' AS card";

  @TempDir static Path directory;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.startNodes();
    fixture.runSuccessfully("apply", fixture.writeFile("pipeline.yaml", PIPELINE), "--wait");
    writeEvent("payments", JSON_ROW + ", 'shop': 's-1'}");
    SplittableRandom random = new SplittableRandom(7);
    ArrayNode events = JsonMapper.shared().createArrayNode();
    for (int index = 0; index < 1000; index++) {
      events
          .addObject()
          .put("event_id", createText(random, 1))
          .put("event_time", TIME - 200_000L * index)
          .put("code", createText(random, 1) + (index % 2 == 0 ? "" : index))
          .put("note", random.nextInt(9) == 0 ? null : createText(random, 0))
          .put("rate", createDouble(random))
          .put("total", random.nextLong() >> random.nextInt(64))
          .put("flag", random.nextBoolean());
      // A live id that repeats within two minutes is a retry.
      if (index >= FRAGMENTS.size()) {
        events.get(index).asObject().put("event_id", createText(random, 0) + "/" + index);
      } else {
        events.get(index).asObject().put("event_id", FRAGMENTS.get(index));
      }
    }
    writeEvents("random", events.toString());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "jsonl", "csv"})
  void backfillReadsRandomExportWithNoOption(String format) throws Exception {
    String file = directory.resolve("random." + format).toString();
    fixture.runSuccessfully("export", "random", "--output", file);

    fixture.runSuccessfully("backfill", format, file);

    assertThat(exportRows(format)).hasSize(1000).isEqualTo(exportRows("random"));
  }

  @Test
  void truncatedRowCountsOnceBesideRowsWithMilliseconds() throws Exception {
    long secondStart = TIME / 1000 * 1000;
    writeEvent("mixed", "{'event_id': 'live', 'event_time': " + TIME + ", 'card': 'c'}");
    String rows =
        "%s\nlive,%d,c\ntwice,%d,c\ntwice,%d,c\n"
            .formatted(CSV_HEADER, secondStart, secondStart, TIME);

    fixture.runSuccessfully("backfill", "mixed", fixture.writeFile("mixed.csv", rows));

    assertThat(exportRows("mixed")).hasSize(2);
  }

  @Test
  void fieldNamedLikeTheIdColumnGetsAPrefix() throws Exception {
    writeEvent(
        "orders",
        "{'order_id': 'o-1', 'event_time': " + TIME + ", 'card': 'c', 'event_id': 'concert'}");
    Path output = directory.resolve("orders.jsonl");

    fixture.runSuccessfully(
        "training-set", "orders", "--view", "cards", "--output", output.toString());

    assertThat(formatColumns(readRows(output), "event_id", "field_event_id"))
        .isEqualTo("['o-1'] ['concert']");
  }

  @Test
  void exportHasEveryAcceptedEventAround1970() throws Exception {
    String event = "{'event_id': 'old', 'event_time': 'TIME', 'card': 'c'}".replace('\'', '"');
    String earlyEvent = event.replace("TIME", "1969-12-31T23:59:59Z");
    assertThat(
            fixture
                .callRoute(1, "POST", "/v1/streams/archive/events", earlyEvent)
                .json()
                .toString())
        .contains("REJECTED", "starts at 1970-01-01");
    writeEvent("archive", event.replace("TIME", "1970-01-01T00:00:01Z"));

    assertThat(formatColumns(exportRows("archive"), "event_id")).isEqualTo("['old']");
  }

  @Test
  void exportKeepsNamesThatDifferInCase() throws Exception {
    writeEvent("cases", JSON_ROW.replace("event_id", "id") + ", 'ID': 'b'}");
    Path csv = directory.resolve("cases.csv");
    fixture.runSuccessfully("export", "cases", "--output", csv.toString());

    assertThat(formatColumns(exportRows("cases"), "id", "ID")).isEqualTo("['p-1'] ['b']");
    assertThat(Files.readString(csv)).endsWith(",card,ID\n" + CSV_ROW + ",b\n");
  }

  @Test
  void parquetExportKeepsNamesThatDifferInCase() throws Exception {
    writeEvent("cases", JSON_ROW.replace("event_id", "id") + ", 'ID': 'b'}");
    Path output = directory.resolve("cases.parquet");

    String errors = fixture.runCommand("export", "cases", "--output", output.toString()).errors();

    assertThat(Files.exists(output)).as("%s", errors).isTrue();
    assertThat(executeSql("SELECT name FROM parquet_schema('%s')".formatted(output)))
        .contains("id", "ID");
    assertThat(fixture.runSuccessfully("backfill", "cases", output.toString()).errors())
        .doesNotContain("ignored", "CONFLICT");
  }

  @Test
  void repeatedJobHasTheEventsStoredSinceItsInterruption() throws Exception {
    Path output = directory.resolve("resumed.jsonl");
    String[] command = {"export", "visits", "--output", output.toString(), "--to", "" + (TIME + 1)};
    writeEvent("visits", JSON_ROW + "}");
    interruptJob(output, command);
    writeEvent("visits", "{'event_id': 'late', 'event_time': " + (TIME - 1) + ", 'card': 'c'}");

    fixture.runSuccessfully(command);
    assertThat(formatColumns(readRows(output), "event_id")).isEqualTo("['late', 'p-1']");

    interruptJob(output, command);
    writeEvent(
        "visits", "{'event_id': 'unselected', 'event_time': " + (TIME + 1) + ", 'card': 'c'}");
    assertThat(fixture.runSuccessfully(command).errors()).contains("continuing");
    assertThat(readRows(output)).hasSize(2);
  }

  @Test
  void jsonLabelsKeepTheirValuesAndTypes() throws Exception {
    String labels =
        writeJsonLabels(
            "'approved': false, 'reason': 4837, 'exposure': 0.5, 'times': ['2027-01-05T10:00:00+02:00'], 'case': {'a': 1}, 'ranks': [1]",
            "'approved': true, 'reason': '10.4', 'exposure': 2e15, 'times': [], 'case': {'b': '1'}, 'ranks': [-2, 3], 'late': ''");

    assertThat(
            formatColumns(
                buildRows(labels), "label_approved", "reason", "exposure", "times", "case", "late"))
        .isEqualTo(
            "[false, true] [4837, '10.4'] [0.5, 2.0E15] [['2027-01-05T10:00:00+02:00'], []] [{'a':1}, {'b':'1'}] [null, '']");
    assertThat(
            queryParquet(
                labels,
                "concat_ws(' ', typeof(ranks), typeof(times), typeof(exposure), reason, \"case\")"))
        .containsExactly(
            "BIGINT[] VARCHAR[] DOUBLE 4837 {\"a\": 1}",
            "BIGINT[] VARCHAR[] DOUBLE 10.4 {\"b\": \"1\"}");
  }

  @Test
  void csvLabelsAreReadAsAnImportReadsThem() throws Exception {
    String names =
        IntStream.range(0, 300).mapToObj(index -> ",c" + index).collect(Collectors.joining());
    String cells = ",1".repeat(300);
    String text =
        "Title\n,"
            + CSV_HEADER
            + ",rowid,loss,flag"
            + names
            + "\r\n0,"
            + CSV_ROW
            + ",7,1.250,True"
            + cells
            + "\n   \n1,"
            + CSV_ROW
            + ",\"\",750,False"
            + cells
            + "\r\n";
    String labels = fixture.writeFile("labels.csv", text);

    assertThat(formatColumns(buildRows(labels), "column0", "rowid", "loss", "flag", "c299"))
        .isEqualTo("[0, 1] [7, null] ['1.250', '750'] [true, false] [1, 1]");
    assertThat(formatColumns(buildRows(labels, "--decimal-mark", "point"), "loss"))
        .isEqualTo("[1.25, 750.0]");
  }

  @Test
  void labelsTakeADecimalComma() throws Exception {
    String text =
        "%1$s,loss,count,note\n%2$s,\"1.250,5\",1.250,\"1,5\"\n%2$s,\"0,125\",7,\"a,b\"\n"
            .formatted(CSV_HEADER, CSV_ROW);
    String labels = fixture.writeFile("labels.csv", text);

    assertThat(formatColumns(buildRows(labels, "--decimal-mark", "comma"), "loss", "count", "note"))
        .isEqualTo("[1250.5, 0.125] [1250, 7] ['1,5', 'a,b']");
    assertThat(formatColumns(buildRows(labels), "loss")).isEqualTo("['1.250,5', '0,125']");
  }

  @Test
  void labelFileMayHaveNoRows() throws Exception {
    assertThat(buildRows(fixture.writeFile("empty.jsonl", ""))).isEmpty();
    String labels = fixture.writeFile("empty.csv", CSV_HEADER + ",is_fraud\n");
    assertThat(Files.readAllLines(buildTrainingSet(labels, "csv")))
        .singleElement()
        .asString()
        .contains(",is_fraud,");
  }

  @Test
  void parquetDirectoryKeepsItsPartitionsAndEachFilesValues() throws Exception {
    Path labels = directory.resolve("run=3/labels [1]");
    List<String> weights = List.of("1", "0.4::DOUBLE");
    for (int index = 0; index < weights.size(); index++) {
      Path file =
          Files.createDirectories(labels.resolve("is_fraud=" + index)).resolve("part-0.parquet");
      executeSql(
          "COPY (%s, %s AS weight, 1.50 AS loss, DATE '2027-01-07' AS rowid) TO '%s'"
              .formatted(SQL_ROW, weights.get(index), file));
    }
    Files.writeString(labels.resolve("_SUCCESS"), "");

    List<JsonNode> rows = buildRows(labels.toString());

    assertThat(formatColumns(rows, "is_fraud", "weight")).isEqualTo("[0, 1] [1.0, 0.4]");
    assertThat(rows.getFirst().has("run")).isFalse();
    assertThat(queryParquet(labels.toString(), "typeof(loss) || ' ' || typeof(rowid)"))
        .containsExactly("DECIMAL(3,2) DATE", "DECIMAL(3,2) DATE");
  }

  @Test
  void labelWithOnlyOtherValuesIsRefused() throws Exception {
    String labels =
        fixture.writeFile("partial.csv", CSV_HEADER + ",is_fraud\n" + CSV_ROW + ",0\n,,,1\n");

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
                    labels + ".csv")
                .errors())
        .contains("row 2", "missing");
  }

  @Test
  void labelWithAnErasedKeyIsFoundByItsOtherKey() throws Exception {
    String label =
        "{'event_id': 'p-2', 'event_time': " + TIME + ", 'card': 'erased', 'shop': 's-2'}";
    writeEvent("payments", label);
    fixture.runSuccessfully("erase", "card", "erased");

    List<JsonNode> rows = buildRows(fixture.writeFile("erased.jsonl", label.replace('\'', '"')));

    assertThat(formatColumns(rows, "event_id", "shop")).isEqualTo("['p-2'] ['s-2']");
    assertThat(rows.toString()).doesNotContain("\"erased\"");
  }

  private static String createText(SplittableRandom random, int minFragmentCount) {
    return random
        .ints(random.nextInt(minFragmentCount, 4), 0, FRAGMENTS.size())
        .mapToObj(FRAGMENTS::get)
        .collect(Collectors.joining());
  }

  private static double createDouble(SplittableRandom random) {
    double anyDouble = Double.longBitsToDouble(random.nextLong());
    return switch (random.nextInt(4)) {
      case 0 -> List.of(1.125, -0.0, Double.MIN_VALUE, Double.MAX_VALUE).get(random.nextInt(4));
      case 1 -> Double.isFinite(anyDouble) ? anyDouble : 0;
      default -> random.nextDouble(-1, 1) * Math.pow(10, random.nextInt(24));
    };
  }

  /** Makes {@code command} fail after its scans. */
  private static void interruptJob(Path output, String[] command) throws IOException {
    Path obstacle = Files.createDirectories(Path.of(output + ".freshpipe-job/output"));
    assertThat(fixture.runCommand(command).errors()).contains("run the command again");
    Files.deleteIfExists(obstacle);
  }

  private static void writeEvent(String stream, String event) throws Exception {
    writeEvents(stream, "[" + event.replace('\'', '"') + "]");
  }

  private static void writeEvents(String stream, String events) throws Exception {
    JsonNode answer =
        fixture.callRoute(1, "POST", "/v1/streams/" + stream + "/events", events).json();
    assertThat(answer.path("results"))
        .as("%s", answer.path("error"))
        .isNotEmpty()
        .allSatisfy(
            result ->
                assertThat(result.path("status").asString())
                    .as("%s", result)
                    .isIn("ACCEPTED", "DUPLICATE"));
  }

  private static String writeJsonLabels(String... members) throws IOException {
    return fixture.writeFile(
        "labels.jsonl",
        Stream.of(members)
            .map(text -> (JSON_ROW + ", " + text + "}\n").replace('\'', '"'))
            .collect(Collectors.joining()));
  }

  private static Path buildTrainingSet(String labels, String format, String... options)
      throws IOException {
    Path output = directory.resolve("train." + format);
    Stream<String> command =
        Stream.of(
            "training-set",
            "payments",
            "--view",
            "cards",
            "--events",
            labels,
            "--output",
            output.toString());
    fixture.runSuccessfully(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    return output;
  }

  private static List<JsonNode> buildRows(String labels, String... options) throws IOException {
    return readRows(buildTrainingSet(labels, "jsonl", options));
  }

  private static List<String> queryParquet(String labels, String expression)
      throws IOException, SQLException {
    return executeSql(
        "SELECT %s FROM '%s'".formatted(expression, buildTrainingSet(labels, "parquet")));
  }

  /** Returns the first column of the result, if there is one. */
  private static List<String> executeSql(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            values.add(rows.getString(1));
          }
        }
      }
    }
    return values;
  }

  private static List<JsonNode> exportRows(String stream) throws IOException {
    Path file = directory.resolve("events.jsonl");
    fixture.runSuccessfully("export", stream, "--output", file.toString());
    return readRows(file);
  }

  private static List<JsonNode> readRows(Path file) throws IOException {
    return Files.readAllLines(file).stream().map(JsonMapper.shared()::readTree).toList();
  }

  /** Returns each column's values as JSON with single quotes. */
  private static String formatColumns(List<JsonNode> rows, String... names) {
    return Stream.of(names)
        .map(name -> rows.stream().map(row -> row.path(name)).toList().toString())
        .collect(Collectors.joining(" "))
        .replace('"', '\'');
  }
}
