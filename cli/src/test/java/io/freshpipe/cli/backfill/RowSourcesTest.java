package io.freshpipe.cli.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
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
import java.util.HexFormat;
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
  private InputMapping mapping = new InputMapping(SCHEMA);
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
      card_id | 4711.0 | --integer-keys
      card_id | NULL | --null-value
      amount | 1.000 | --decimal-mark
      amount | 1,250 | --decimal-mark
      amount | 9223372036854775808 | must be an integer
      amount | $12 | --number-unit
      rate | 1.234 | --decimal-mark
      rate | 1e+999 | outside the range
      rate | 9007199254740993 | cannot hold exactly
      approved | maybe | not a boolean
      """)
  void ambiguousCellNamesFieldValueAndFix(String field, String value, String fix)
      throws IOException {
    List<String> cells = Arrays.asList(ROW.replace("0.5", "1").split(",", -1));
    cells.set(List.of(HEADER.split(",", -1)).indexOf(field), value);
    Map<Long, Object> rows =
        readText(
            HEADER.replace(',', ';')
                + "\n"
                + String.join(";", cells)
                + "\n"
                + ROW.replace(',', ';').replace('.', ','));

    assertThat(rows.get(2L))
        .asString()
        .startsWith(field + " is ")
        .containsIgnoringCase(value)
        .contains(fix);
    assertThat(rows).containsEntry(3L, EVENT);
  }

  @Test
  void fractionInALongIsRejected() throws IOException {
    assertThat(readText(HEADER + "\n" + ROW.replace("1250", "12.5")).get(2L))
        .asString()
        .contains("amount is 12.5", "must be an integer");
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
  void jsonLineWithAnEscapeForEachByteOfALargeEventIsRead() throws IOException {
    String line = JSON_ROW.replaceFirst("}$", ",\"padding\":\"%s\"}");
    Path file =
        Files.writeString(directory.resolve("input"), line.formatted("\\u0000".repeat(250_000)));
    assertThat(readFile(file)).containsExactly(Map.entry(1L, EVENT));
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
    assertThatThrownBy(() -> readText(HEADER.replace("amount", "AMOUNT") + ",Amount\n"))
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
  @CsvSource({
    "425a6839314159265359, bzip2",
    "28b52ffd0458, zstd",
    "fd377a585a0000, xz",
    "4f626a010416, Avro",
    "4f52430a06, ORC",
    "504b0304, ZIP"
  })
  void unsupportedFormatIsNamed(String magic, String expectedName) throws IOException {
    Path file = Files.write(directory.resolve("input"), HexFormat.of().parseHex(magic));

    assertThatThrownBy(() -> readFile(file)).hasMessageContaining(expectedName);
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "zstd", "gzip"})
  void parquetGivesTheSameEvent(String codec) throws Exception {
    Path file =
        writeParquet(
            "SELECT [1] AS tags, 'p-1' AS event_id, TIMESTAMPTZ '2027-01-07 14:00:00+02' AS event_time, '007' AS \"Card ID\", 1250::INTEGER AS amount, 0.5::DECIMAL(4,2) AS rate, true AS approved",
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
        .containsExactly(NOON, null, 1250L, 4e9);
    assertThat(rows.get(2L)).asString().contains("18446744073709551615", "range of a long");
  }

  @Test
  void quotedEmptyCellIsEmptyOnlyInStringValueField() throws IOException {
    addField("note", FieldType.STRING);
    Map<Long, Object> rows =
        readText("event_id,event_time,card_id,amount,note\na,5,\"\",\"\",\"\"\nb,5,c,1,\n");
    assertThat(getValues(rows.get(2L), "card_id", "amount", "note"))
        .containsExactly(null, null, "");
    assertThat(getValues(rows.get(3L), "note")).containsOnlyNulls();
  }

  @Test
  void optionsReadFloatKeysAndUnits() throws Exception {
    assertThat(readText(JSON_ROW.replace("007", "4711.0")).get(1L))
        .asString()
        .contains("--integer-keys");
    options.hasIntegerKeys = true;
    options.numberUnits = List.of("$", "EUR");
    assertThat(
            getValues(
                readText(HEADER + "\np,5,4711.0,-$12,0.5 EUR,y").get(2L),
                "card_id",
                "amount",
                "rate"))
        .containsExactly("4711", -12L, 0.5);
    Path file =
        writeParquet(
            "SELECT 'p' AS event_id, 5 AS event_time, 47110000::DOUBLE AS card_id", "zstd");
    assertThat(getValues(readFile(file).get(1L), "card_id")).containsExactly("47110000");
  }

  @Test
  void derivedEventIdDependsOnValuesAndNotOnFormat() throws IOException {
    options.eventIdFields = List.of("card_id", "amount");
    Map<Long, Object> rows = readText("event_time,card_id,amount\n5,1,23\n5,12,3\n6,1,23\n");
    Object jsonRow = readText("{\"amount\":\"23\",\"cardId\":1,\"event_time\":5}").get(1L);
    assertThat(rows.values().stream().map(row -> getValues(row, "event_id")))
        .doesNotHaveDuplicates();
    assertThat(jsonRow).isEqualTo(rows.get(2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'m' AS \"merchant.id\"", "{'x': 1, 'ID': 'm'::BLOB} AS merchant"})
  void parquetFillsDottedFieldAndTimestampField(String column) throws Exception {
    addField("merchant.id", FieldType.STRING);
    Path file =
        writeParquet(
            "SELECT 'p' AS event_id, 5 AS event_time, TIMESTAMPTZ '2027-01-07 12:00:00+00' AS amount, "
                + column,
            "zstd");
    assertThat(getValues(readFile(file).get(1L), "merchant.id", "amount"))
        .containsExactly("m", NOON);
  }

  @Test
  void parquetErrorNamesInexactDecimalUnderEachCodec() throws Exception {
    String query =
        "SELECT 'p' AS event_id, 5 AS event_time, 9007199254740993::DECIMAL(20,2) AS rate";
    assertThat(readFile(writeParquet(query, "zstd")).get(1L))
        .asString()
        .contains("cannot hold exactly");
    assertThat(readFile(writeParquet(query, "brotli")).get(1L))
        .asString()
        .contains("cannot hold exactly");
  }

  @Test
  void partitionDirectoriesFillOnlyMissingColumns() throws IOException {
    Path partition =
        Files.createDirectories(directory.resolve("card_id=a%2Fb+c/approved=true/amount=9"));
    Files.writeString(directory.resolve("_SUCCESS"), "");
    Path file =
        Files.writeString(partition.resolve("part-0.csv"), "event_id,event_time,amount\np,5,\n");
    assertThat(Datasets.listFiles(List.of(directory))).containsExactly(file);
    assertThat(getValues(readFile(file).get(2L), "card_id", "approved", "amount"))
        .containsExactly("a/b+c", true, null);
  }

  private static List<Object> getValues(Object row, String... names) {
    assertThat(row).isInstanceOf(Map.class);
    return Stream.of(names).<Object>map(((Map<?, ?>) row)::get).toList();
  }

  private void addField(String name, FieldType type) {
    List<StreamSchema.Field> fields = new ArrayList<>(SCHEMA.fields());
    fields.add(new StreamSchema.Field(name, type));
    mapping =
        new InputMapping(
            new StreamSchema(
                1, "payments", 1, fields, SCHEMA.keys(), "event_id", "event_time", List.of()));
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
    try (RowSource source =
        ImportFixture.openFirstFile(List.of(file), mapping, options, warnings::add)) {
      for (Row row = source.readRow(); row != null; row = source.readRow()) {
        try {
          Object[] values = row.converter().get();
          Map<String, Object> event = new LinkedHashMap<>();
          for (InputProperty property : mapping.getProperties()) {
            event.put(property.name(), property.convertValue(values[property.index()]));
          }
          rows.put(row.line(), event);
        } catch (InvalidInputException e) {
          rows.put(row.line(), e.getMessage());
        }
      }
    }
    return rows;
  }
}
