package io.freshpipe.cli.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.freshpipe.cli.backfill.InputOptions.EscapeMode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text files that must be read as they are meant, or be rejected with the cause. */
final class AmbiguousTextTest {
  private static final String HEADER = "event_id,event_time,card_id,amount,note\n";
  private static final String TAB_HEADER = HEADER.replace(',', '\t');

  private final InputOptions options = new InputOptions();
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "z, EST, , -05:00",
    "z, edt, , -04:00",
    "z, MST, , -07:00",
    "z, CET, , +01:00",
    "z, CEST, , +02:00",
    "z, UTC, , Z",
    "z, GMT, , Z",
    "z, Z, , Z",
    "z, +05:30, , +05:30",
    "z, GMT+02:00, , +02:00",
    "z, JST, , +09:00",
    "z, IST, Asia/Kolkata, +05:30",
    "z, BST, Europe/London, +01:00",
    "z, CST, Asia/Shanghai, +08:00",
    "z, PST, America/Los_Angeles, -08:00",
    "z, PDT, , -07:00",
    "z, EST, Europe/Berlin, -05:00",
    "zzzz, Eastern Standard Time, , -05:00",
    "VV, CET, , +02:00",
    "VV, Europe/Berlin, , +02:00"
  })
  void zoneNameHasItsOwnOffset(String pattern, String name, ZoneId zone, String expectedOffset)
      throws IOException {
    options.timeFormat = "yyyy-MM-dd HH:mm " + pattern;
    options.timeZone = zone;
    long expectedTime =
        OffsetDateTime.parse("2026-07-01T12:00" + expectedOffset).toInstant().toEpochMilli();

    assertThat(readTime("2026-07-01 12:00 " + name)).isEqualTo(Long.toString(expectedTime));
  }

  @ParameterizedTest
  @CsvSource({
    "HH:mm z, 12:00 IST, --time-zone",
    "HH:mm z, 12:00 CST, --time-zone",
    "HH:mm z, 12:00 EDT, not in use",
    "HH:mm:SS, 12:30:45, seconds ss",
    "mm:ss, 12:30, hours are HH"
  })
  void ambiguousTimeIsRejected(String pattern, String time, String expectedError)
      throws IOException {
    options.timeFormat = "yyyy-MM-dd " + pattern;

    assertThat(readTime("2027-01-07 " + time)).contains(expectedError);
  }

  @Test
  void monthInPlaceOfMinutesIsRefused() {
    options.timeFormat = "yyyy-MM-dd HH:MM";

    assertThatThrownBy(() -> readTime("2027-01-07 12:01")).hasMessageContaining("minutes are mm");
  }

  @Test
  void gzipMemberMustBeFollowedByACompleteMember() throws IOException {
    String row = "e,5,c,1,\n";
    byte[] member = compressText(row);
    assertThat(readGzipWithSuffix(member)).hasSize(2);

    for (byte[] suffix : List.of(row.getBytes(StandardCharsets.UTF_8), Arrays.copyOf(member, 8))) {
      assertThatThrownBy(() -> readGzipWithSuffix(suffix))
          .hasMessageContaining("gzip data is invalid");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 512, 100_000})
  void zeroPaddingIsAcceptedOnlyAtTheEndOfAGzipFile(int zeroCount) throws IOException {
    byte[] member = compressText("e,5,c,1,\n");
    ByteArrayOutputStream suffix = new ByteArrayOutputStream();
    suffix.write(Arrays.copyOf(member, member.length + zeroCount));
    assertThat(readGzipWithSuffix(suffix.toByteArray())).hasSize(2);

    suffix.write(member);
    assertThatThrownBy(() -> readGzipWithSuffix(suffix.toByteArray()))
        .hasMessageContainingAll("no row was read", "zero padding");
  }

  @Test
  void gzipChecksumIsVerifiedBeforeTheFirstRow() throws IOException, InterruptedException {
    byte[] member = compressText("e,5,c,1,\n".repeat(200_000));
    member[member.length - 8] ^= 1;

    assertThatThrownBy(() -> readGzipWithSuffix(member)).hasMessageContaining("no row was read");
    assertThatThrownBy(() -> readInputThroughPipe("amount"))
        .hasMessageContaining("no row was read");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 65_535})
  void gzipExtraFieldNeedsNoSubfields(int length) throws IOException, InterruptedException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String text : List.of(HEADER + "a,5,c,1,\n", "b,5,c,2,\n")) {
      byte[] member = compressText(text);
      member[3] = 4;
      bytes.write(member, 0, 10);
      bytes.write(length);
      bytes.write(length >> 8);
      bytes.write("x".repeat(length).getBytes(StandardCharsets.UTF_8));
      bytes.write(member, 10, member.length - 10);
    }
    Path file = Files.write(directory.resolve("input"), bytes.toByteArray());

    assertThat(ImportFixture.readColumn(file, options, "amount")).containsExactly("1.0", "2.0");
    assertThat(readInputThroughPipe("amount")).containsExactly("1.0", "2.0");
  }

  @Test
  void pipeWithAKnownDecimalMarkIsReadBeyondItsPrefix() throws IOException, InterruptedException {
    options.decimalMark = InputOptions.DecimalMark.POINT;
    String rows = ("b,TIME,c,1.250," + "\u20ac".repeat(1000) + "\n").repeat(3000);
    List<String> amounts = readText(HEADER + rows, "amount");

    assertThat(readInputThroughPipe("amount")).hasSize(3000).isEqualTo(amounts);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event_id,event_time,note,amount,card_id",
        "\uFEFF\"Event ID\",EventTime,Note,Fee.Amount,CardId"
      })
  void laterHeaderReplacesTheFirst(String header) throws IOException {
    String text = HEADER + "a,TIME,c1,1,n\n" + header + "\nb,TIME,n,1,c2\nc,TIME,amount,1,note\n";

    assertThat(readText(text, "card_id")).containsExactly("c1", "c2", "note");
  }

  @Test
  void laterHeaderWithoutARequiredColumnEndsTheFile() {
    assertThatThrownBy(() -> readText(HEADER + "id,event_time,note,amount,card_id\n", "note"))
        .hasMessageContainingAll("line 2 is another header", "'event_id'");
    assertThatThrownBy(() -> readText(HEADER + "event_id,created,note,amount,card_id\n", "note"))
        .hasMessageContainingAll("line 2 is another header", "'event_time'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|", ","})
  void pointIsAmbiguousWithoutEvidence(String delimiter) throws IOException, InterruptedException {
    String text = (TAB_HEADER + "a\tTIME\tc\t1.250\t\"a,b\"\n").replace("\t", delimiter);
    assertThat(readText(text, "amount")).singleElement().asString().contains("--decimal-mark");

    List<String> amounts =
        readText(text + "b\tTIME\tc\t\"12,50\"\t\n".replace("\t", delimiter), "amount");
    assertThat(amounts.getFirst()).contains("--decimal-mark");
    assertThat(amounts.getLast()).isEqualTo("12.5");
    assertThat(readInputThroughPipe("amount")).isEqualTo(amounts);
  }

  @Test
  void decimalCommaAfterTheSampleEndsTheConvention() throws IOException, InterruptedException {
    String ambiguousRow = "a\tTIME\tc\t1.250\t\n";
    String rows =
        ("b\tTIME\tc\t1\t" + "x".repeat(1000) + "\n").repeat(1100) + "c\tTIME\tc\t12,50\t\n";

    assertThat(readText(TAB_HEADER + rows + ambiguousRow, "amount").getLast())
        .contains("--decimal-mark");
    List<String> amounts = readText(TAB_HEADER + ambiguousRow + rows, "amount");
    assertThat(amounts.getFirst()).contains("--decimal-mark");
    assertThat(amounts.getLast()).isEqualTo("12.5");
    assertThat(readInputThroughPipe("amount")).isEqualTo(amounts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void lastRowOfAPipeNeedsALineEnding(String lineEnding) throws IOException, InterruptedException {
    String text =
        "event_id,event_time,card_id,amount\na,TIME,c,1\nb,TIME,c,25".replace("\n", lineEnding);
    assertThat(readText(text, "amount")).containsExactly("1.0", "25.0");

    assertThat(readInputThroughPipe("amount"))
        .satisfiesExactly(
            amount -> assertThat(amount).isEqualTo("1.0"),
            error -> assertThat(error).contains("no line ending"));
  }

  @Test
  void strayQuotesDoNotHideRows() throws IOException {
    String text =
        TAB_HEADER + "a\tTIME\tc\t1\t\"Big\nb\tTIME\tc\t1\tx\nc\tTIME\tc\t1\tPizza 12\"\n";

    assertThat(readText(text, "amount")).singleElement().asString().contains("spans 3 lines");
    assertThat(readText(HEADER + "a,TIME,c,1,\"x\n1, 2, 3, 4, 5\"\n", "amount"))
        .containsExactly("1.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {" Bengaluru 560001", "560001", " CA 94103-1234", " Tel 9876543210"})
  void multilineAddressIsOneCell(String addressPart) throws IOException {
    String row = "a,TIME,c,1,\"Flat 2\nMG Road," + addressPart + ", x, y, z\"\n";

    assertThat(readText(HEADER + row, "amount")).containsExactly("1.0");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-02-30T12:00:00Z,",
    "2027-01-07 12:00,",
    "07/01/27,",
    "1799323200,",
    "1.79932E+12,",
    "Jan 7 2027 12:00 IST, MMM d yyyy HH:mm z"
  })
  void strayQuotesDoNotHideARowWithAnInvalidTime(String time, String format) throws IOException {
    options.timeFormat = format;
    String rows = "a,TIME,c,1,\"Big\nb," + time + ",c,1,Pizza 12\"\n";

    assertThat(readText(HEADER + rows, "amount").getFirst()).contains("spans 2 lines");
  }

  @Test
  void extraCellIsRejectedEvenIfTheLastIsEmpty() throws IOException {
    assertThat(readText(HEADER + "a,TIME,c,1,250,\n", "amount").getFirst()).contains("has 6 cells");
  }

  @ParameterizedTest
  @CsvSource({
    "1.2345678E7, 12345678",
    "1.0E7, 10000000",
    "'4713,0', 4713",
    "4714.00, 4714",
    "0.0, 0"
  })
  void everyFloatSpellingOfAKeyRequiresTheOption(String key, String expectedKey)
      throws IOException {
    assertThat(readKey(key)).contains("--integer-keys");
    options.hasIntegerKeys = true;
    assertThat(readKey(key)).isEqualTo(expectedKey);
  }

  @ParameterizedTest
  @CsvSource({
    "4.000, group thousands",
    "9.792E15, rounded",
    "NA, --null-value",
    "nan, --null-value",
    "None, --null-value"
  })
  void ambiguousKeyIsRejected(String key, String expectedError) throws IOException {
    options.hasIntegerKeys = true;

    assertThat(readKey(key)).contains(expectedError);
  }

  @ParameterizedTest
  @CsvSource({"NULL, --null-value, null", "'4715  ', --strings trim, 4715"})
  void optionsApplyToDirectoriesAndJson(String key, String expectedError, String expectedKey)
      throws IOException {
    Path partition = Files.createDirectory(directory.resolve("card_id=" + key));
    List<Path> files =
        List.of(
            Files.writeString(partition.resolve("rows"), "event_id,event_time\na,5\n"),
            Files.writeString(directory.resolve("rows"), "{\"card_id\": \"" + key + "\"}"));
    options.nullValues = List.of("NULL");
    options.stringMode = InputOptions.StringMode.TRIM;

    for (Path file : files) {
      assertThat(ImportFixture.readColumn(file, new InputOptions(), "card_id").getFirst())
          .contains(expectedError);
      assertThat(ImportFixture.readColumn(file, options, "card_id")).containsExactly(expectedKey);
    }
  }

  @Test
  void decimalCommaBesideAUnitOrSignIsEvidence() throws IOException {
    for (String cell : List.of("12,50 EUR", "12,50-", "(12,50)")) {
      assertThat(
              readText(TAB_HEADER + "a\tTIME\tc\t1.250\t\nb\tTIME\tc\t" + cell + "\t\n", "amount")
                  .getFirst())
          .contains("--decimal-mark");
    }
  }

  @Test
  void directoryValueKeepsTheSignOfZero() throws IOException {
    Path file = Files.createDirectory(directory.resolve("amount=-0.0")).resolve("input");
    Files.writeString(file, "event_id,event_time,card_id\na,1799323200000,c\n");

    assertThat(ImportFixture.readColumn(file, options, "amount")).containsExactly("-0.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "fee|12,50",
        "fee|-0,5",
        "fee|1.234,56 \u20ac",
        "fee|12,50 EUR",
        "note|12,50",
        "note|Euro 12,50"
      })
  void decimalCommaInAnotherColumnIsEvidence(String heading, String cell)
      throws IOException, InterruptedException {
    String text =
        TAB_HEADER.replace("note", heading) + "a\tTIME\tc\t1.250\t0\nb\tTIME\tc\t9\t" + cell + "\n";
    List<String> amounts = readText(text, "amount");

    assertThat(amounts.getFirst()).contains("--decimal-mark");
    assertThat(amounts.getLast()).isEqualTo("9.0");
    assertThat(readInputThroughPipe("amount")).isEqualTo(amounts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "9|10,20,30|7",
        "12.5|10,20|7",
        "12.5|1,5 l bottle|x",
        "9|[10,20]|{10,20}",
        "9|Main St,4|High St,12",
        "9|192.168.100.200|x",
        "9|1,250|1,250.50",
        "9|52.52,13.40|x"
      })
  void textInAnIgnoredColumnIsNoEvidence(String amount, String firstCell, String secondCell)
      throws IOException {
    String rows =
        "a\tTIME\tc\t1.250\t%s\nb\tTIME\tc\t%s\t%s\n".formatted(firstCell, amount, secondCell);

    assertThat(readText(TAB_HEADER.replace("note", "x") + rows, "amount").getFirst())
        .contains(amount.equals("12.5") ? "1.25" : "--decimal-mark")
        .matches(amount.equals("12.5") ? "1\\.25" : "amount is .*");
  }

  @ParameterizedTest
  @CsvSource({"NONE, \"\"", "QUOTED, \\\"", "ALL, \\\""})
  void byteOrderMarkWithinAQuotedCellIsKept(EscapeMode mode, String quote) throws IOException {
    options.escapeMode = mode;
    String text =
        HEADER
            + "a,TIME,c,1,5\" disk\n\uFEFF\"b\",TIME,c,1,\"x"
            + quote
            + "\n\uFEFFy\"\n\uFEFFc,TIME,c,1,z";

    assertThat(readText(text, "note")).containsExactly("5\" disk", "x\"\n\uFEFFy", "z");
    assertThat(readText(text, "event_id")).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "last, first", "row number"})
  void quotedNameOfAnotherColumnIsNoExportMarker(String name) throws IOException {
    assertThat(readText('"' + name + "\"," + HEADER + "0,a,TIME,c,1.250,\n", "amount").getFirst())
        .contains("--decimal-mark");
  }

  @Test
  void doubleWithAnExponentMayBeRounded() throws IOException {
    assertThat(readText(HEADER + "a,TIME,c,1.2345678901234567e+16,\n", "amount"))
        .containsExactly("1.2345678901234568E16");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void byteOrderMarkOfAConcatenatedFileIsSkipped(String lineEnding) throws IOException {
    String csv = "card_id,event_id,event_time\n\uFEFFc1,a,TIME\n\uFEFF\uFEFF\"c,2\",b,TIME\n\uFEFF";
    String json = "{\"card_id\": \"c1\"}\n\uFEFF{\"card_id\": \"c\uFEFF2\"}\n\uFEFF";

    assertThat(readText(csv.replace("\n", lineEnding), "card_id")).containsExactly("c1", "c,2");
    assertThat(readText(json.replace("\n", lineEnding), "card_id"))
        .containsExactly("c1", "c\uFEFF2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event_id,event_time,note,amount,card_id",
        "note,event_time,card_id,amount,event_id",
        "\uFEFF\"Event ID\",\"EventTime\",\"Note\",\"x\",\"CardId\""
      })
  void otherHeaderJoinedToARowEndsTheFile(String header) {
    assertThatThrownBy(
            () -> readText(HEADER + "a,TIME,c,1,n" + header + "\nb,TIME,n,1,c\n", "note"))
        .hasMessageContainingAll("line 2 is another header", "line ending");
  }

  @ParameterizedTest
  @ValueSource(strings = {HEADER, "\uFEFF" + HEADER, ", wrong amount, see note\n", ",amount\n"})
  void extraCellsThatChangeNoColumnRejectOnlyTheirRow(String suffix) throws IOException {
    assertThat(readText(HEADER + "a,TIME,c,1,n" + suffix + "b,TIME,c,2,n\n", "amount"))
        .satisfiesExactly(
            error -> assertThat(error).contains("cells"),
            amount -> assertThat(amount).isEqualTo("2.0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,TIME,c,1,",
        "c,TIME,",
        "TIME,c,1",
        "a,TIME,c,1,\"n",
        "Exported,2027-01-07,,,",
        "Account,4711",
        "a;TIME;c;1;n"
      })
  void lineWithSeveralCellsAboveTheHeaderRequiresTheOption(String line) throws IOException {
    String text = "Title,,,\n" + line + "\n" + HEADER + "f,TIME,c,2,\n";
    assertThatThrownBy(() -> readText(text, "amount"))
        .hasMessageContainingAll("line 2 has", "--skip-lines 2");

    options.skippedLineCount = 2;
    assertThat(readText(text, "amount")).containsExactly("2.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(1 row)", "12", "%", "Total,12"})
  void textBeforeARepeatedHeaderEndsTheFile(String prefix) {
    String header = "amount,card_id,event_id,event_time\n";

    assertThatThrownBy(
            () -> readText(header + "1,c,a,TIME\n" + prefix + header + "2,c,b,TIME\n", "amount"))
        .hasMessageContainingAll("line 3 is another header", "lacks column 'amount'");
  }

  @Test
  void unknownNameForAColumnOfAnyEarlierHeaderEndsTheFile() {
    String text =
        "event_id,event_time,card_id,amount\nevent_id,event_time,card_id\nevent_id,event_time,card_id,amt\n";

    assertThatThrownBy(() -> readText(text, "amount"))
        .hasMessageContainingAll("line 3", "lacks column 'amount'");
  }

  @Test
  void decimalMarkHoldsForAllFilesOfAnImport() throws IOException {
    assertThat(readFirstAmount("1.250", "12.5")).isEqualTo("1.25");
    assertThat(readFirstAmount("1.250", "7", "12,50")).contains("--decimal-mark");
  }

  @Test
  void conflictingDecimalMarksStopTheImport() {
    assertThatThrownBy(() -> readFirstAmount("12.5", "12,50"))
        .hasMessageContainingAll(
            "part-0: line 2 has '12.5'", "part-1: line 2 has '12,50'", "--decimal-mark");
  }

  static Stream<Arguments> listEscapedCells() {
    return Stream.of(
        arguments(",", "\"C:\\\\x\"", EscapeMode.QUOTED, "C:\\x"),
        arguments(",", "C:\\\\x", EscapeMode.QUOTED, "C:\\\\x"),
        arguments(",", "\"a\\\",\\\"b\"", EscapeMode.QUOTED, "a\",\"b"),
        arguments(",", "\"C:\\\\x\"", EscapeMode.NONE, "C:\\\\x"),
        arguments(",", "a\\,b", EscapeMode.ALL, "a,b"),
        arguments("\t", "a\\tb\\nc\\\\N", EscapeMode.ALL, "a\tb\nc\\N"));
  }

  @ParameterizedTest
  @MethodSource("listEscapedCells")
  void possibleEscapeRequiresTheOption(
      String delimiter, String cell, EscapeMode mode, String expectedNote) throws IOException {
    String text = (HEADER + "a,TIME,c,1,").replace(",", delimiter) + cell + "\n";
    assertThat(readText(text, "note").getFirst()).contains("--escapes");

    options.escapeMode = mode;
    assertThat(readText(text, "note")).containsExactly(expectedNote);
  }

  @Test
  void emptyCellIsAStringWhereNullIsEscaped() throws IOException {
    options.escapeMode = EscapeMode.ALL;

    assertThat(readText(TAB_HEADER + "a\tTIME\tc\t\t\nb\tTIME\tc\t1\t\\N\n", "note"))
        .containsExactly("", "null");
  }

  @Test
  void quoteWithinAnUnquotedCellEscapesNothing() throws IOException {
    options.escapeMode = EscapeMode.QUOTED;

    assertThat(readText(HEADER + "a,TIME,c,1,5\" disk\nb,TIME,c,1,\\\\x\n", "note"))
        .containsExactly("5\" disk", "\\\\x");
  }

  @Test
  void escapedQuoteAndNullAreReadWithTheOption() throws IOException {
    String text = HEADER + "a,TIME,c,1,\"say \\\"hi\\\"\"\n";
    assertThatThrownBy(() -> readText(text, "note")).hasMessageContaining("--escapes quoted");

    options.escapeMode = EscapeMode.QUOTED;
    assertThat(readText(text, "note")).containsExactly("say \"hi\"");
    options.escapeMode = EscapeMode.ALL;
    assertThat(readText(TAB_HEADER + "a\tTIME\tc\t\\N\t\\N\nb\tTIME\tc\t1\t\"hi\"\n", "note"))
        .containsExactly("null", "\"hi\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"C:\\temp\\new", "\\\\server\\share", "C:\\temp\\"})
  void backslashThatNoExporterEscapesIsText(String note) throws IOException {
    assertThat(readText(HEADER + "a,TIME,c,1," + note + "\n", "note")).containsExactly(note);
  }

  @ParameterizedTest
  @CsvSource({
    "note, '', ''",
    "note, __HIVE_DEFAULT_PARTITION__, null",
    "amount, '', null",
    "note, gepr%C3%BCft, gepr\u00fcft"
  })
  void directoryValueIsDecodedExactly(String field, String encodedName, String expectedValue)
      throws IOException {
    // A URI gives the name these bytes in every locale.
    Path partition =
        Files.createDirectory(Path.of(URI.create(directory.toUri() + field + "=" + encodedName)));
    Path file =
        Files.writeString(partition.resolve("input"), "event_id,event_time,card_id\na,5,c\n");

    assertThat(ImportFixture.readColumn(file, options, field)).containsExactly(expectedValue);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "net_amount,card_id,event_id,event_time|amount",
        "amount,card,event_id,event_time|card_id",
        "(1 row)card_id,amount,event_id,event_time|card_id",
        "ENDNote,amount,card_id,event_id,event_time|note"
      })
  void laterHeaderWithAnUnknownNameForAMissingFieldEndsTheFile(String header, String field) {
    assertThatThrownBy(() -> readText("amount,card_id,event_id,event_time\n" + header, "amount"))
        .hasMessageContainingAll("line 2 is another header", "lacks column '" + field + "'");
  }

  @Test
  void otherHeaderJoinedToATruncatedTimeEndsTheFile() {
    String text = "event_time,event_id,card_id,note\n2027-01-07Tevent_time,event_id,note,card_id\n";

    assertThatThrownBy(() -> readText(text, "note")).hasMessageContaining("another header");
  }

  @Test
  void laterHeaderMayAddOrRemoveColumns() throws IOException {
    String text =
        HEADER + "x," + HEADER + "0,a,TIME,c1,1,n\nx,event_id,event_time,card_id\n1,b,TIME,c2\n";

    assertThat(readText(text, "card_id")).containsExactly("c1", "c2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "12,50|3,20-",
        "12,50|(3,20)",
        "12,50|none, waived",
        "12,50|1,20 + 2,00",
        "12,50 kr|0",
        "R$ 12,50|0",
        "Euro 12,50|0"
      })
  void signUnitOrRemarkKeepsTheEvidenceOfAColumn(String fee, String lastFee) throws IOException {
    String row = "a\tTIME\tc\t1.250\t";
    String rows = (row + fee + "\n").repeat(2) + row + lastFee + "\n";

    assertThat(readText(TAB_HEADER.replace("note", "x") + rows, "amount").getFirst())
        .contains("--decimal-mark");
  }

  @Test
  void byteOrderMarkWithinAKeyCellRequiresTheOption() throws IOException {
    assertThat(readKey("\uFEFFc1")).contains("byte-order mark", "--strings trim");
    options.stringMode = InputOptions.StringMode.TRIM;
    assertThat(readKey("\uFEFFc1")).isEqualTo("c1");
  }

  private List<String> readInputThroughPipe(String name) throws IOException, InterruptedException {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process writer =
        new ProcessBuilder("cp", directory.resolve("input").toString(), pipe.toString()).start();
    try {
      return ImportFixture.readColumn(pipe, options, name);
    } finally {
      writer.destroy();
    }
  }

  /** Writes one file for each amount, and reads the first as a part of their import. */
  private String readFirstAmount(String... amounts) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String amount : amounts) {
      files.add(
          Files.writeString(
              directory.resolve("part-" + files.size()),
              TAB_HEADER + "a\t5\tc\t" + amount + "\t\n"));
    }
    return ImportFixture.readFirstFile(files, options, "amount").getFirst();
  }

  private String readKey(String key) throws IOException {
    return readText(HEADER + "a,TIME,\"" + key + "\",1,\n", "card_id").getFirst();
  }

  private String readTime(String time) throws IOException {
    return readText(HEADER + "a," + time + ",c,1,\n", "event_time").getFirst();
  }

  private List<String> readText(String text, String name) throws IOException {
    Path file =
        Files.writeString(directory.resolve("input"), text.replace("TIME", "1799323200000"));
    return ImportFixture.readColumn(file, options, name);
  }

  private List<String> readGzipWithSuffix(byte[] suffix) throws IOException {
    Path file = Files.write(directory.resolve("input"), compressText(HEADER + "a,5,c,1,\n"));
    return ImportFixture.readColumn(
        Files.write(file, suffix, StandardOpenOption.APPEND), options, "amount");
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }
}
