package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Label files with missing values or an irregular layout, which release 0.3.0 read. */
class IrregularLabelsIntegrationTest {
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 9d, fields: {card: string, account: long}, keys: {card: card, account: account}}
      views:
        cards: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1d}}}
      """;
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
    String events = ("[" + JSON_ROW + ", 'account': 5}]").replace('\'', '"');
    assertThat(
            fixture.callRoute(1, "POST", "/v1/streams/payments/events", events).json().toString())
        .contains("ACCEPTED");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @Test
  void invalidKeyIsIgnoredBesideAValidKey() throws Exception {
    Path parquet = directory.resolve("keys.parquet");
    executeSql("COPY (%s, 'NaN'::DOUBLE AS account) TO '%s'".formatted(SQL_ROW, parquet));
    assertThat(buildRows(parquet.toString())).hasSize(1);
    for (String text :
        List.of(
            CSV_HEADER + ",account\n" + CSV_ROW + ",NA\n",
            JSON_ROW + ", 'account': 'unknown'}\n",
            JSON_ROW.replace("'NA'", "NaN") + ", 'account': 5}\n")) {
      assertThat(buildRows(writeLabels(text))).as(text).hasSize(1);
    }
  }

  @Test
  void invalidKeyIsRefusedWithoutAValidKey() throws Exception {
    String labels = writeLabels("event_id,event_time,account\n" + CSV_ROW + "\n");
    assertThat(fixture.runCommand(createCommand(labels)).errors())
        .contains("row 1", "account", "NA");
  }

  @Test
  void nonFiniteJsonNumbersAreDoubles() throws Exception {
    List<JsonNode> rows =
        buildRows(
            writeLabels(
                JSON_ROW
                    + ", 'score': NaN, 'bound': Infinity}\n"
                    + JSON_ROW
                    + ", 'score': 0.5, 'bound': -Infinity}\n"));
    assertThat(rows.stream().map(row -> row.path("score") + " " + row.path("bound")))
        .containsExactly("\"NaN\" \"Infinity\"", "0.5 \"-Infinity\"");
  }

  @Test
  void negativeZeroIsAnInteger() throws Exception {
    List<JsonNode> rows = buildRows(writeLabels(CSV_HEADER + ",weight\n" + CSV_ROW + ",-0\n"));
    assertThat(rows.getFirst().path("weight")).hasToString("0");
  }

  @Test
  @ExpectedToFail(
      value = "A JSON file must have one object a line",
      withExceptions = AssertionError.class)
  void jsonArrayIsRead() throws Exception {
    assertThat(buildRows(writeLabels("[" + JSON_ROW + "}]"))).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "A JSON file must have one object a line",
      withExceptions = AssertionError.class)
  void jsonObjectOfSeveralLinesIsRead() throws Exception {
    assertThat(buildRows(writeLabels(JSON_ROW + ",\n'weight': 1}\n"))).hasSize(1);
  }

  @Test
  @ExpectedToFail(value = "A CSV header must be one line", withExceptions = AssertionError.class)
  void headingWithALineBreakIsRead() throws Exception {
    assertThat(buildRows(writeLabels(CSV_HEADER + ",'is\nfraud'\n" + CSV_ROW + ",1\n"))).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "A row may not have more cells than its header",
      withExceptions = AssertionError.class)
  void rowWithATrailingCommaIsRead() throws Exception {
    assertThat(buildRows(writeLabels(CSV_HEADER + "\n" + CSV_ROW + ",\n"))).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "A key column may appear only once",
      withExceptions = AssertionError.class)
  void repeatedKeyColumnIsRead() throws Exception {
    assertThat(buildRows(writeLabels(CSV_HEADER + ",card\n" + CSV_ROW + ",NA\n"))).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The names of output columns are compared without case",
      withExceptions = AssertionError.class)
  void columnsThatDifferInCaseAreRead() throws Exception {
    assertThat(buildRows(writeLabels(CSV_HEADER + ",F,f\n" + CSV_ROW + ",1,2\n"))).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The Parquet reader has no Brotli codec",
      withExceptions = AssertionError.class)
  void brotliParquetIsRead() throws Exception {
    Path labels = directory.resolve("brotli.parquet");
    executeSql("COPY (%s) TO '%s' (COMPRESSION brotli)".formatted(SQL_ROW, labels));
    assertThat(buildRows(labels.toString())).hasSize(1);
  }

  private static String writeLabels(String text) throws IOException {
    return fixture.writeFile("labels.txt", text.replace('\'', '"'));
  }

  private static String[] createCommand(String labels) {
    return new String[] {
      "training-set",
      "payments",
      "--view",
      "cards",
      "--events",
      labels,
      "--output",
      labels + ".jsonl"
    };
  }

  private static List<JsonNode> buildRows(String labels) throws IOException {
    fixture.runSuccessfully(createCommand(labels));
    return Files.readAllLines(Path.of(labels + ".jsonl")).stream()
        .map(JsonMapper.shared()::readTree)
        .toList();
  }

  private static void executeSql(String sql) throws SQLException {
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
