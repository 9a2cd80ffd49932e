package io.freshpipe.cli.backfill;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.JavaProcesses;
import io.freshpipe.client.InputMapping;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads one row of a Parquet file in a process with a heap of 128 MiB. */
final class WideParquetTest {
  @TempDir private Path directory;

  @Test
  void fileWith10StringColumnsIsRead() throws Exception {
    assertThat(readInProcess(10)).contains("row read");
  }

  @Test
  @ExpectedToFail(
      value = "The library's row reader allocates batches of 16,384 values for every column",
      withExceptions = OutOfHeapException.class)
  void fileWith200StringColumnsIsRead() throws Exception {
    String output = readInProcess(200);
    if (output.contains("raise -Xmx")) {
      throw new OutOfHeapException();
    }
    assertThat(output).contains("row read");
  }

  @Test
  void errorNamesTheRequiredHeap() throws Exception {
    assertThat(readInProcess(200)).contains("200 string columns need over 337 MiB");
  }

  private static final class OutOfHeapException extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** Takes the file and its column count. */
  public static void main(String[] arguments) throws IOException {
    List<StreamSchema.Field> fields =
        IntStream.range(0, Integer.parseInt(arguments[1]))
            .mapToObj(index -> new StreamSchema.Field("f" + index, FieldType.STRING))
            .toList();
    List<StreamSchema.KeyBinding> keys = List.of(new StreamSchema.KeyBinding(1, "card", 0));
    InputMapping mapping =
        new InputMapping(
            new StreamSchema(
                1, "wide", 86_400_000, fields, keys, "event_id", "event_time", List.of()));
    try (RowSource source =
        ImportFixture.openFirstFile(
            List.of(Path.of(arguments[0])), mapping, new InputOptions(), _ -> {})) {
      System.out.println(source.readRow() == null ? "no row" : "row read");
    }
  }

  private String readInProcess(int columnCount) throws Exception {
    Path file = directory.resolve("wide.parquet");
    String columns =
        IntStream.range(0, columnCount)
            .mapToObj(index -> "'v' AS f" + index)
            .collect(Collectors.joining(", "));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT 1 AS event_id, 5 AS event_time, %s) TO '%s'".formatted(columns, file));
    }
    Process process =
        JavaProcesses.createBuilder(
                WideParquetTest.class, "-Xmx128m", file.toString(), String.valueOf(columnCount))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }
}
