package io.freshpipe.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.cli.error.CommandException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes outputs that exceed a lowered memory limit. */
class WorkDatabaseTest {
  @TempDir private Path directory;
  private WorkDatabase database;
  private Path file;

  @BeforeEach
  void openDatabase() throws SQLException {
    file = directory.resolve("output.parquet");
    database = WorkDatabase.openFile(directory.resolve("rows.duckdb"));
    database.executeSql("SET memory_limit = '256MB'");
  }

  @AfterEach
  void closeDatabase() throws SQLException {
    database.close();
  }

  @Test
  void writesWideRowsInOrder() throws SQLException {
    assertThat(writeRows(2500, 130_000)).isEqualTo(130_000);

    assertThat(
            database.countRows(
                """
                (SELECT time, lag(time, 1, 0) OVER (ORDER BY file_row_number) AS previous
                  FROM read_parquet(%s, file_row_number = true)) WHERE time >= previous
                """
                    .formatted(WorkDatabase.quoteText(file.toString()))))
        .isEqualTo(130_000);
  }

  @Test
  void refusesRowsOfWhichOneStepExceedsTheLimit() {
    assertThatThrownBy(() -> writeRows(150_000, 2048))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("select fewer views");
  }

  @Test
  void textListsKeepEveryValue() throws SQLException {
    List<String> parts =
        List.of("", " ", "'", "\"", "\\", ",", "[", "]", "{", ")", "NULL", "n", "\n", "\0", "é😀");
    List<Object> elements = new ArrayList<>();
    elements.add(null);
    for (String first : parts) {
      for (String second : parts) {
        parts.forEach(third -> elements.add(first + second + third));
      }
    }
    String text = HexFormat.of().formatHex(WorkDatabase.formatTextList(elements).getBytes(UTF_8));

    try (ResultSet rows = database.openQuery("SELECT decode(unhex('" + text + "'))::VARCHAR[]")) {
      assertThat(rows.next()).isTrue();
      assertThat((Object[]) rows.getArray(1).getArray()).containsExactlyElementsOf(elements);
    }
  }

  private long writeRows(int noteLength, int rowCount) throws SQLException {
    return database.executeSortedCopy(
        "COPY (%s) TO %s (FORMAT PARQUET, %s)"
            .formatted(
                "SELECT hash(range) AS time, repeat('x', %d) || range AS note FROM range(%d) ORDER BY time"
                    .formatted(noteLength, rowCount),
                WorkDatabase.quoteText(file.toString()),
                WorkDatabase.ROW_GROUP_OPTION));
  }
}
