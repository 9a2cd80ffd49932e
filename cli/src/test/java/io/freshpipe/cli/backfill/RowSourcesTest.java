package io.freshpipe.cli.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RowSourcesTest {
  private static final StreamSchema SCHEMA =
      new StreamSchema(
          1,
          "payments",
          86_400_000,
          List.of(
              new StreamSchema.Field("card_id", FieldType.STRING),
              new StreamSchema.Field("amount", FieldType.LONG),
              new StreamSchema.Field("rate", FieldType.DOUBLE),
              new StreamSchema.Field("approved", FieldType.BOOLEAN)),
          List.of(new StreamSchema.KeyBinding(1, "card", 0)),
          "event_id",
          "event_time",
          List.of());
  private static final long NOON = Instant.parse("2027-01-07T12:00:00Z").toEpochMilli();
  private static final Map<String, Object> EVENT =
      Map.of(
          "event_id",
          "p-1",
          "event_time",
          NOON,
          "card_id",
          "007",
          "amount",
          1250L,
          "rate",
          0.5,
          "approved",
          true);
  private static final String HEADER = "event_id,event_time,card_id,amount,rate,approved";
  private static final String ROW = "p-1,2027-01-07T12:00:00Z,007,1250,0.5,true";
  private static final String JSON_ROW =
      "{\"event_id\":\"p-1\",\"event_time\":\"2027-01-07T12:00:00Z\",\"card_id\":\"007\",\"amount\":1250,\"rate\":0.5,\"approved\":true}";

  private final InputOptions options = new InputOptions();
  private final List<String> warnings = new ArrayList<>();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "\n" + ROW,
        "\uFEFF" + HEADER + "\r\n" + ROW + "\r\n",
        HEADER + "\r" + ROW + "\r",
        "Payments \"January\n,,,,,\n\n" + HEADER + "\n\n,,,,,\n" + ROW + "\n" + HEADER + "\n",
        "sep=;\nEvent ID;Event Time;CardId;AMOUNT;Rate;Approved\np-1;2027-01-07 14:00:00+02;007;1 250;0,5;TRUE\n",
        "approved\trate\tamount\tcard_id\tevent_time\tevent_id\t\nYes\t5e-1\t1250.0\t007\t1799323200000\tp-1\t\n",
        "event_id, event_time, card_id, amount, rate, approved\np-1, 2027-01-07 12:00 UTC, 007, \"1,250.00\", .5, True\n",
        "\"event_id\",\"event_time\",\"card_id\",\"amount\",\"rate\",\"approved\"\n\"p-1\",\"2027-01-07t12:00:00.000999z\",\"007\",\"+1250\",\"0.50\",\"1\"\n",
        "\uFEFF\r\n" + JSON_ROW + "\r\n\r\n"
      })
  void everySavedFormGivesTheSameEvent(String text) throws IOException {
    assertThat(readText(text).values()).containsExactly(EVENT);
    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      event_time | 2027-01-07 12:00:00 | --time-zone
      event_time | 01/02/2027 12:00 | --time-format
      event_time | 1799323200 | epoch seconds
      event_time | 1.79932E+12 | spreadsheet
      event_time | 2027-02-30T12:00:00Z | not a valid time
      card_id | 3.52721E+18 | spreadsheet
      card_id | 3,52721E+18 | spreadsheet
      card_id | ' c-1' | --strings trim
      card_id | NULL | --null-value
      amount | 1.000 | --decimal-mark
      amount | 1,250 | --decimal-mark
      amount | 12.5 | must be an integer
      amount | 9223372036854775808 | must be an integer
      amount | $12 | not a number
      rate | 1.234 | --decimal-mark
      rate | 1e999 | outside the range
      rate | 9007199254740993 | cannot hold exactly
      approved | maybe | not a boolean
      """)
  void ambiguousCellNamesFieldValueAndFix(String field, String value, String fix)
      throws IOException {
    List<String> cells = Arrays.asList(ROW.split(",", -1));
    cells.set(List.of(HEADER.split(",", -1)).indexOf(field), value);
    Map<Long, Object> rows =
        readText(
            HEADER.replace(',', ';')
                + "\n"
                + String.join(";", cells)
                + "\n"
                + ROW.replace(',', ';').replace('.', ','));

    assertThat(rows.get(2L)).asString().contains("'" + field + "'", "'" + value + "'", fix);
    assertThat(rows).containsEntry(3L, EVENT);
  }

  @Test
  void byteOrderMarkSelectsUtf16() throws IOException {
    String text = "\uFEFF" + HEADER + "\np-1,2027-01-07T12:00:00Z,007,1250,0.5,y\n";
    for (String encoding : new String[] {"UTF-16LE", "UTF-16BE"}) {
      Path file = Files.writeString(directory.resolve(encoding), text, Charset.forName(encoding));
      assertThat(readFile(file)).containsExactly(Map.entry(2L, EVENT));
    }
  }

  @Test
  void optionsSettleAmbiguousCells() throws IOException {
    options.timeZone = ZoneId.of("Europe/Berlin");
    options.timeFormat = "dd.MM.yyyy HH:mm";
    options.decimalMark = InputOptions.DecimalMark.COMMA;
    options.stringMode = InputOptions.StringMode.TRIM;
    options.encoding = Charset.forName("UTF-16");
    String text =
        HEADER.replace(',', ';')
            + "\np-1;07.01.2027 13:00; 007 ;1.250;0,500;y\np-2;31.10.2027 02:30;007;1;1;y\n";
    Map<Long, Object> rows =
        readFile(Files.writeString(directory.resolve("input"), text, options.encoding));

    assertThat(rows).containsEntry(2L, EVENT);
    assertThat(rows.get(3L)).asString().contains("occurs twice in Europe/Berlin");
  }

  @Test
  void otherCellsShowTheDecimalPointOfSemicolonFile() throws IOException {
    Map<Long, Object> rows =
        readText(String.join("\n", HEADER, ROW.replace("0.5", "1.125"), ROW).replace(',', ';'));
    assertThat(((Map<?, ?>) rows.get(2L)).get("rate")).isEqualTo(1.125);
  }

  @Test
  void emptyCellIsNull() throws IOException {
    options.nullValues = List.of("N/A");
    Map<?, ?> event = (Map<?, ?>) readText(HEADER + "\np-1,5,,,N/A,\n").get(2L);
    assertThat(event).hasSize(6);
    assertThat(Stream.of("card_id", "amount", "rate", "approved").map(event::get))
        .containsOnlyNulls();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void lineNumbersCountTitlesBlankLinesAndQuotedLineBreaks(String lineEnd) throws IOException {
    Map<Long, Object> rows =
        readText(
            String.join(
                lineEnd,
                "Title",
                HEADER,
                ROW,
                "",
                "p-2,5,\"a",
                "b\",1,1,true",
                "p-3,5,c",
                ROW + ",extra",
                ROW));

    assertThat(rows.keySet()).containsExactly(3L, 5L, 7L, 8L, 9L);
    assertThat(rows.get(7L)).asString().contains("has 3 cells", "header on line 2 has 6");
    assertThat(rows.get(8L)).asString().contains("has 7 cells");
  }

  @Test
  void invalidJsonLinesAreRejectedAlone() throws IOException {
    String text =
        String.join(
            "\r\n",
            "{broken",
            "",
            "{\"card_id\":\"é\"}",
            "{\"card_id\":\"" + "x".repeat(3 << 20) + "\"}",
            JSON_ROW);
    Map<Long, Object> rows =
        readFile(Files.writeString(directory.resolve("input"), text, StandardCharsets.ISO_8859_1));

    assertThat(rows.get(1L)).asString().contains("invalid JSON");
    assertThat(rows.get(3L)).asString().contains("--encoding");
    assertThat(rows.get(4L)).asString().contains("longer than");
    assertThat(rows).hasSize(4).containsEntry(5L, EVENT);
  }

  @Test
  void unmatchedColumnsAreReported() throws IOException {
    readText(HEADER.replace("amount", "amonut") + "\n" + ROW);
    assertThat(warnings)
        .containsExactly(
            "column 'amonut' is not a field of the stream, and is ignored",
            "no column is named 'amount', so that field is null");
  }

  @Test
  void unreadableFileNamesTheCause() {
    assertThatThrownBy(() -> readText(ROW)).hasMessageContaining("no header row");
    assertThatThrownBy(() -> readText("card_id,event_time\n"))
        .hasMessageContaining("'event_id', which is required");
    assertThatThrownBy(() -> readText(HEADER + ",Amount\n"))
        .hasMessageContaining("both name field 'amount'");
    assertThatThrownBy(() -> readText(HEADER + "\n" + ROW + "\np-2,5,\"open,1,1,true\n" + ROW))
        .hasMessageContaining("line 3");
    assertThatThrownBy(() -> readText("[" + JSON_ROW + "]")).hasMessageContaining("JSON array");
    assertThatThrownBy(() -> readText("PK\u0003\u0004"))
        .hasMessageContaining("save the sheet as CSV");
    assertThatThrownBy(() -> readText("PAR1 is not enough")).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {HEADER + "\n" + ROW, JSON_ROW})
  void gzipIsReadAndTruncationIsAnError(String text) throws IOException {
    Path file = directory.resolve("input");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    assertThat(readFile(file).values()).containsExactly(EVENT);

    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 10));
    assertThatThrownBy(() -> readFile(file)).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "zstd", "gzip"})
  void parquetGivesTheSameEvent(String codec) throws Exception {
    Path file =
        writeParquet(
            "SELECT [1] AS tags, 'p-1' AS event_id, TIMESTAMPTZ '2027-01-07 14:00:00+02' AS event_time, '007' AS \"Card ID\", 1250::INTEGER AS amount, 0.5::DOUBLE AS rate, true AS approved",
            codec);
    assertThat(readFile(file)).containsExactly(Map.entry(1L, EVENT));
  }

  @Test
  void parquetLocalTimeAndUnsignedValuesAreNotMisread() throws Exception {
    Path file =
        writeParquet(
            "SELECT 'p-1' AS event_id, TIMESTAMP '2027-01-07 13:00:00' AS event_time, NULL::VARCHAR AS card_id, amount::UBIGINT AS amount, 4000000000::UINTEGER AS rate FROM (VALUES (1250), (18446744073709551615)) AS amounts(amount)",
            "zstd");
    assertThat(readFile(file).get(1L)).asString().contains("--time-zone");

    options.timeZone = ZoneId.of("Europe/Berlin");
    Map<Long, Object> rows = readFile(file);
    Map<?, ?> event = (Map<?, ?>) rows.get(1L);
    assertThat(Stream.of("event_time", "card_id", "amount", "rate").<Object>map(event::get))
        .containsExactly(NOON, null, 1250L, 4_000_000_000L);
    assertThat(rows.get(2L)).asString().contains("18446744073709551615");
  }

  private Path writeParquet(String query, String codec) throws SQLException {
    Path file = directory.resolve("input.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (" + query + ") TO '" + file + "' (FORMAT parquet, COMPRESSION " + codec + ")");
    }
    return file;
  }

  private Map<Long, Object> readText(String text) throws IOException {
    return readFile(Files.writeString(directory.resolve("input"), text));
  }

  /** Returns each row's properties, or its error message, by line. */
  private Map<Long, Object> readFile(Path file) throws IOException {
    Map<Long, Object> rows = new LinkedHashMap<>();
    try (RowSource source = RowSources.openFile(file, SCHEMA, options, warnings::add)) {
      for (Row row = source.readRow(); row != null; row = source.readRow()) {
        try {
          rows.put(row.line(), row.converter().get());
        } catch (InvalidRowException e) {
          rows.put(row.line(), e.getMessage());
        }
      }
    }
    return rows;
  }
}
