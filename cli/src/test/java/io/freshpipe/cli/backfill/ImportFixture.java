package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads files as an import does, without a cluster. */
final class ImportFixture {
  private static final InputMapping MAPPING =
      new InputMapping(
          new StreamSchema(
              1,
              "payments",
              86_400_000,
              List.of(
                  new StreamSchema.Field("card_id", FieldType.STRING),
                  new StreamSchema.Field("amount", FieldType.DOUBLE),
                  new StreamSchema.Field("fee.amount", FieldType.DOUBLE),
                  new StreamSchema.Field("note", FieldType.STRING)),
              List.of(new StreamSchema.KeyBinding(1, "card", 0)),
              "event_id",
              "event_time",
              List.of()));

  private ImportFixture() {}

  /** Returns, for each row, the stored value of property {@code name} as text, or the error. */
  static List<String> readColumn(Path file, InputOptions options, String name) throws IOException {
    return readFirstFile(List.of(file), options, name);
  }

  /** Opens the first of an import's {@code files}. */
  static RowSource openFirstFile(
      List<Path> files, InputMapping mapping, InputOptions options, Consumer<String> warningSink)
      throws IOException {
    List<FileContent> contents = files.stream().map(FileContent::new).toList();
    DecimalMarkScan decimalMarks = new DecimalMarkScan(contents, mapping, options);
    decimalMarks.scanFiles(0);
    return RowSources.openFile(
        new SourceFile(contents.getFirst(), mapping, options, decimalMarks, warningSink));
  }

  /** Like {@link #readColumn}, for the first of an import's {@code files}. */
  static List<String> readFirstFile(List<Path> files, InputOptions options, String name)
      throws IOException {
    InputProperty property =
        MAPPING.getProperties().stream()
            .filter(other -> other.name().equals(name))
            .findFirst()
            .orElseThrow();
    List<String> results = new ArrayList<>();
    try (RowSource source = openFirstFile(files, MAPPING, options, _ -> {})) {
      for (Row row = source.readRow(); row != null; row = source.readRow()) {
        try {
          results.add(
              String.valueOf(property.convertValue(row.converter().get()[property.index()])));
        } catch (InvalidInputException e) {
          results.add(e.getMessage());
        }
      }
    }
    return results;
  }
}
