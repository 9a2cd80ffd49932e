package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  void nonFiniteJsonNumbersBesideOtherTypesAreStrings() throws Exception {
    List<JsonNode> rows =
        buildRows(
            writeLabels(
                Stream.of("true", "NaN", "[-Infinity, 'a \\' NaN', '']")
                    .map(value -> JSON_ROW + ", 'flag': " + value + "}\n")
                    .collect(Collectors.joining())));
    assertThat(rows.stream().map(row -> row.path("flag").toString()))
        .containsExactly("true", "\"NaN\"", "[\"-Infinity\",\"a \\\" NaN\",\"\"]");
  }

  @Test
  void nonFiniteNumbersInNestedParquetColumnsAreStrings() throws Exception {
    Path parquet = directory.resolve("nested.parquet");
    executeSql(
        """
        COPY (%s, {'score': 'NaN'::DOUBLE, 'note': 'NaN'} AS review,
          MAP {'a': '-Infinity'::FLOAT} AS scores, [['Infinity'::DOUBLE, 0.5]] AS matrix) TO '%s'
        """
            .formatted(SQL_ROW, parquet));
    JsonNode row = buildRows(parquet.toString()).getFirst();
    assertThat(Stream.of("review", "scores", "matrix").map(name -> row.path(name).toString()))
        .containsExactly(
            "{\"score\":\"NaN\",\"note\":\"NaN\"}",
            "{\"a\":\"-Infinity\"}",
            "[[\"Infinity\",0.5]]");
  }

  @Test
  void nestedDecimalsKeepEveryDigit() throws Exception {
    Path parquet = directory.resolve("decimals.parquet");
    String digits = "12345678901234567890.25";
    executeSql(
        "COPY (%1$s, [%2$s] AS fees, {'fee': %2$s, 'score': 'NaN'::DOUBLE} AS review) TO '%3$s'"
            .formatted(SQL_ROW, digits + "::DECIMAL(38, 2)", parquet));
    fixture.runSuccessfully(createCommand(parquet.toString()));
    assertThat(Files.readString(Path.of(parquet + ".jsonl")))
        .contains("\"fees\":[" + digits + "]", "{\"fee\":" + digits + ",\"score\":\"NaN\"}");
  }

  @Test
  void labelsAreReadFromAnAnonymousPipe() throws Exception {
    Process reader = new ProcessBuilder("sleep", "600").start();
    try {
      try (Writer input = reader.outputWriter(StandardCharsets.UTF_8)) {
        input.write(CSV_HEADER + "\n" + CSV_ROW + "\n");
      }
      Path pipe =
          Files.createSymbolicLink(
              directory.resolve("pipe"), Path.of("/proc/" + reader.pid() + "/fd/0"));
      assertThat(buildRows(pipe.toString())).hasSize(1);
    } finally {
      reader.destroy();
    }
  }

  @Test
  void decimalOfOver38DigitsIsRefused() throws Exception {
    Path parquet = directory.resolve("decimal.parquet");
    executeSql("COPY (%s, 1.25::DECIMAL(38, 2) AS fee) TO '%s'".formatted(SQL_ROW, parquet));
    assertThat(buildRows(parquet.toString()).getFirst().path("fee")).hasToString("1.25");

    // DuckDB writes no wider type, so this changes the footer's Thrift field from 38 to 39.
    String bytes = Files.readString(parquet, StandardCharsets.ISO_8859_1);
    Files.writeString(
        parquet, bytes.replace("\25\4\25L", "\25\4\25N"), StandardCharsets.ISO_8859_1);
    assertThat(fixture.runCommand(createCommand(parquet.toString())).errors())
        .contains("column 'fee' is a decimal with over 38 digits");
  }

  @Test
  void outputPathWithAUrlDelimiterIsRefused() throws Exception {
    for (String name : List.of("a;b", "a?b")) {
      String labels = fixture.writeFile(name, CSV_HEADER + "\n" + CSV_ROW + "\n");
      assertThat(fixture.runCommand(createCommand(labels)).errors())
          .contains("expected a path without ';' and '?'");
    }
  }

  @Test
  void negativeZeroIsAnInteger() throws Exception {
    List<JsonNode> rows = buildRows(writeLabels(CSV_HEADER + ",weight\n" + CSV_ROW + ",-0\n"));
    assertThat(rows.getFirst().path("weight")).hasToString("0");
  }

  @Test
  void jsonArrayIsRead() throws Exception {
    String elements =
        IntStream.range(0, 30_000)
            .mapToObj(index -> JSON_ROW + ", 'note': '} é [', 'index': " + index + "}")
            .collect(Collectors.joining(",", "\uFEFF[", "]"));
    List<JsonNode> rows = buildRows(writeLabels(elements));
    assertThat(rows.stream().map(row -> row.path("note").asString() + row.path("index")))
        .isEqualTo(IntStream.range(0, 30_000).mapToObj(index -> "} é [" + index).toList());
  }

  @Test
  void damagedJsonArrayIsRefusedWithItsLine() throws Exception {
    String start = "[" + JSON_ROW + "},\n";
    for (String end :
        List.of(JSON_ROW + "}", "5]", "[]]", "{'note': '" + "x".repeat(3 << 20) + "'}]")) {
      assertThat(fixture.runCommand(createCommand(writeLabels(start + end))).errors())
          .contains("cannot read", "line 2");
    }
  }

  @Test
  void jsonLineWithOnlyAFormFeedIsSkipped() throws Exception {
    String row = JSON_ROW + "}\n";
    assertThat(buildRows(writeLabels("\f\n" + row + " \f\r\n" + row + "\f"))).hasSize(2);
  }

  @Test
  void jsonNullIsSkipped() throws Exception {
    for (String layout : List.of("null\n%s\nnull\n", "[null, %s, null]")) {
      assertThat(buildRows(writeLabels(layout.formatted(JSON_ROW + "}")))).as(layout).hasSize(1);
    }
  }

  @Test
  void jsonObjectOfSeveralLinesIsRead() throws Exception {
    List<JsonNode> rows =
        buildRows(writeLabels(JSON_ROW + "}\n" + JSON_ROW + ",\r\n'tags': [1,\r\n  'a b']\n}\n"));
    assertThat(rows.stream().map(row -> row.path("tags").toString()))
        .containsExactly("null", "[1,\"a b\"]");
  }

  @Test
  void headingWithALineBreakIsRead() throws Exception {
    for (String text :
        List.of(
            CSV_HEADER + ",'is\nfraud'\n" + CSV_ROW + ",1\n",
            "'is\r\nfraud'," + CSV_HEADER + "\r\n1," + CSV_ROW + "\r\n")) {
      assertThat(buildRows(writeLabels(text)).stream().map(row -> row.path("is\nfraud").toString()))
          .containsExactly("1");
    }
  }

  @Test
  void repeatedHeadingWithALineBreakIsOneColumn() throws Exception {
    String part = CSV_HEADER + ",'fraud\r\n(90 days, b, c, d)'\r\n" + CSV_ROW + ",1\r\n";
    assertThat(buildRows(writeLabels(part + part)))
        .map(row -> row.path("fraud\n(90 days, b, c, d)").toString())
        .containsExactly("1", "1");
  }

  @Test
  void jsonObjectsOnOneLineWithTrailingCommasAreRead() throws Exception {
    assertThat(buildRows(writeLabels((JSON_ROW + ", 'tags': [1,],}").repeat(2))))
        .map(row -> row.path("tags").toString())
        .containsExactly("[1]", "[1]");
  }

  @Test
  void headingWithNumbersOnItsSecondLineIsOneColumn() throws Exception {
    for (String heading :
        List.of("fraud\n(after 30, 60, 90, 120 days)", "fraud\n(since 2026-01-01, b, c, d)")) {
      for (String text :
          List.of(
              "%s,'%s'\n%s,1\n".formatted(CSV_HEADER, heading, CSV_ROW),
              "'%s',%s\n1,%s\n".formatted(heading, CSV_HEADER, CSV_ROW))) {
        assertThat(buildRows(writeLabels(text)))
            .map(row -> row.path(heading).toString())
            .containsExactly("1");
      }
    }
  }

  @Test
  void strayQuoteInAHeadingHidesNoRow() throws Exception {
    String text = CSV_HEADER + ",'size\n" + CSV_ROW + ",5'\n" + CSV_ROW + ",6\n";
    assertThat(buildRows(writeLabels(text))).hasSize(2);
  }

  @Test
  void rowWithATrailingCommaIsRead() throws Exception {
    assertThat(buildRows(writeLabels(CSV_HEADER + "\n" + CSV_ROW + ",\n"))).hasSize(1);
  }

  @Test
  void extraCellInOnlySomeRowsIsRefused() throws Exception {
    String shiftedRow = CSV_ROW + ",Smith, J,\n";
    String regularRow = CSV_ROW + ",Jones,1\n";
    for (String rows : List.of(shiftedRow + regularRow, regularRow + shiftedRow)) {
      String labels = writeLabels(CSV_HEADER + ",name,fraud\n" + rows);
      assertThat(fixture.runCommand(createCommand(labels)).errors()).contains("row 2", "cells");
    }
  }

  @Test
  void repeatedKeyColumnIsRead() throws Exception {
    List<JsonNode> rows = buildRows(writeLabels(CSV_HEADER + ",card\n" + CSV_ROW + ",other\n"));
    assertThat(rows.stream().map(row -> row.path("card_1").asString())).containsExactly("other");
  }

  @Test
  void columnsThatDifferInCaseAreRead() throws Exception {
    List<JsonNode> rows = buildRows(writeLabels(CSV_HEADER + ",F,f\n" + CSV_ROW + ",1,2\n"));
    assertThat(rows.stream().map(row -> row.path("F") + " " + row.path("f_1")))
        .containsExactly("1 2");
  }

  @Test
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
