package io.freshpipe.cli.backfill;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet files that must be read completely, or be refused with the cause. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ParquetSourceTest {
  private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/parquet");

  private final InputOptions options = new InputOptions();
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {amount: 1} AS fee, 5 AS amount | 1.0
      {amount: 1} AS other, 5 AS amount | null
      {x: {amount: 2}, amount: 1} AS fee, [7] AS tags, 5 AS amount | 1.0
      {amount: 1} AS fee, 5 AS amount, 1 AS "card.id" | 1.0
      5 AS amount, {amount: 1} AS fee | 1.0
      [{amount: 1}] AS items, 5 AS amount | null
      """)
  void structMemberDoesNotHideAColumn(String columns, String expectedFee) throws Exception {
    Path file = writeFile("input", columns, 1);

    assertThat(readAmounts(file)).containsExactly("5.0");
    assertThat(ImportFixture.readColumn(file, options, "fee.amount")).containsExactly(expectedFee);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      MAP {'x': 9, 'amount': 1} AS fee | 1.0
      MAP {'Amount': '1.5'} AS "Fee" | 1.5
      MAP {'amount': 4000000000::UINTEGER} AS fee | 4.0E9
      MAP {'amount': NULL::INT} AS fee, MAP {'amount': 2} AS other | null
      MAP {'x': {amount: [2]}} AS fee | null
      MAP {'amount': 1} AS fee, 2 AS "fee.amount" | 2.0
      MAP {'amount': 1, 'AMOUNT': 2} AS fee | 1.0
      """)
  void mapEntryFillsANestedField(String columns, String expectedFee) throws Exception {
    assertThat(ImportFixture.readColumn(writeFile("input", columns, 1), options, "fee.amount"))
        .containsExactly(expectedFee);
  }

  @Test
  void eachRowHasItsOwnMapKeys() throws Exception {
    Path file =
        writeFile(
            "input",
            "[MAP {'amount': range}, MAP {}, NULL, MAP {'x': 0, 'AMOUNT': range}][range % 4 + 1] AS fee",
            50_000);

    assertThat(ImportFixture.readColumn(file, options, "fee.amount"))
        .isEqualTo(
            IntStream.range(0, 50_000)
                .mapToObj(index -> index % 4 == 0 || index % 4 == 3 ? index + ".0" : "null")
                .toList());
  }

  @ParameterizedTest
  @CsvSource({"DATE, 2026-07-02", "TIME, 12:30:00"})
  void dateOrTimeIsTextInAStringField(String type, String text) throws Exception {
    Path file = writeFile("input", type + " '" + text + "' AS note", 1);

    assertThat(ImportFixture.readColumn(file, options, "note")).containsExactly(text);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 50})
  void concatenatedFilesAreRefused(int secondRowCount) throws Exception {
    Path file = writeFile("first", "5 AS amount", 3);
    Files.write(
        file,
        Files.readAllBytes(writeFile("second", "6 AS amount", secondRowCount)),
        StandardOpenOption.APPEND);

    assertThatThrownBy(() -> readAmounts(file)).hasMessageContaining("concatenation");
  }

  /** PyArrow wrote these files, each with the time 2026-07-01 12:00. */
  @ParameterizedTest
  @CsvSource({
    "int96-local, 2026-07-01T03:00:00Z, true",
    "int96-no-metadata, 2026-07-01T03:00:00Z, true",
    "int96-utc, 2026-07-01T12:00:00Z, false",
    "int96-spark-metadata, 2026-07-01T12:00:00Z, false"
  })
  void int96TimeIsLocalUnlessItsWriterSaysUtc(String name, Instant expectedTime, boolean needsZone)
      throws IOException {
    Path file = SAMPLE_DIRECTORY.resolve(name + ".parquet");
    String expectedMillis = Long.toString(expectedTime.toEpochMilli());
    assertThat(ImportFixture.readColumn(file, options, "event_time").getFirst())
        .contains(needsZone ? "--time-zone" : expectedMillis);

    options.timeZone = ZoneId.of("Asia/Tokyo");
    assertThat(ImportFixture.readColumn(file, options, "event_time"))
        .containsExactly(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"repeated-column, amount", "repeated-member, fee.amount", "repeated-struct, fee"})
  void repeatedNameIsRefused(String name, String expectedColumn) {
    assertThatThrownBy(() -> readAmounts(SAMPLE_DIRECTORY.resolve(name + ".parquet")))
        .hasMessageContaining("two columns are named '" + expectedColumn + "'");
  }

  @Test
  void stringWithInvalidUtf8IsRejected() throws Exception {
    Path file = writeFile("input", "if(range = 0, 'Malmo', chr(65533)) AS note", 2);
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("Malmo", "Malm\u00f6"), ISO_8859_1);

    assertThat(ImportFixture.readColumn(file, options, "note"))
        .satisfiesExactly(
            error -> assertThat(error).contains("not UTF-8"),
            note -> assertThat(note).isEqualTo("\uFFFD"));
  }

  @Test
  void directoryKeyIsText() throws Exception {
    Files.createDirectory(directory.resolve("card_id=4712.0"));
    Path file = writeFile("card_id=4712.0/input", "5 AS amount", 1);
    options.hasIntegerKeys = true;

    assertThat(ImportFixture.readColumn(file, options, "card_id")).containsExactly("4712");
  }

  /**
   * The patterns match Thrift fields: the file's row count, a page's encodings, and a chunk's size.
   */
  @ParameterizedTest
  @CsvSource({
    "16 06 19 1c, 16 08 19 1c, declares 4 rows",
    "15 00 15 06 15 06 00, 15 00 15 08 15 06 00, BIT_PACKED",
    "(15 00 16 06 16 .. 16) .., $1 80 80 80 80 10, smaller row groups"
  })
  void unsupportedFooterIsRefused(String pattern, String replacement, String expectedError)
      throws Exception {
    Path file = writeFile("input", "5 AS amount", 3);
    byte[] original = Files.readAllBytes(file);
    HexFormat hex = HexFormat.ofDelimiter(" ");
    byte[] changed = hex.parseHex(hex.formatHex(original).replaceAll(pattern, replacement));
    ByteBuffer buffer = ByteBuffer.wrap(changed).order(ByteOrder.LITTLE_ENDIAN);
    int lengthOffset = changed.length - 8;
    buffer.putInt(lengthOffset, buffer.getInt(lengthOffset) + changed.length - original.length);
    Files.write(file, changed);

    assertThatThrownBy(() -> readAmounts(file)).hasMessageContaining(expectedError);
  }

  /** The replaced bytes are the Thrift fields of the scale 2 and the precision 9. */
  @Test
  void decimalWithAPrecisionAboveItsPhysicalTypeKeepsItsScale() throws Exception {
    Path file = writeFile("input", "12.5::DECIMAL(9, 2) AS amount", 1);
    HexFormat hex = HexFormat.ofDelimiter(" ");
    String content = hex.formatHex(Files.readAllBytes(file));
    assertThat(content).contains("15 04 15 12");
    Files.write(file, hex.parseHex(content.replace("15 04 15 12", "15 04 15 14")));

    assertThat(readAmounts(file)).containsExactly("12.5");
  }

  @Test
  void damagedFileGivesEveryRowOrAFileError() throws Exception {
    byte[] original = Files.readAllBytes(writeFile("input", "5 AS amount", 3));
    int errorCount = 0;
    for (int index = 4; index < original.length; index++) {
      byte[] damaged = original.clone();
      damaged[index] ^= 2;
      try {
        assertThat(readAmounts(Files.write(directory.resolve("damaged" + index), damaged)))
            .as("byte %d", index)
            .hasSize(3);
      } catch (IOException e) {
        errorCount++;
      }
    }
    assertThat(errorCount).isPositive();
  }

  private List<String> readAmounts(Path file) throws IOException {
    return ImportFixture.readColumn(file, options, "amount");
  }

  private Path writeFile(String name, String columns, int rowCount) throws SQLException {
    Path file = directory.resolve(name);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT range AS event_id, 5 AS event_time, %s FROM range(%d)) TO '%s' (FORMAT parquet, COMPRESSION uncompressed)"
              .formatted(columns, rowCount, file));
    }
    return file;
  }
}
