package io.freshpipe.cli.backfill;

import io.freshpipe.cli.backfill.InputOptions.DecimalMark;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.protocol.catalog.FieldType;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Settles the decimal mark of all of an import's CSV files before its first row, since an imported
 * row cannot be corrected.
 */
final class DecimalMarkScan {
  private final InputMapping mapping;
  private final InputOptions options;
  private final List<FileContent> files;
  private final List<InputProperty> numberProperties;
  private final Map<DecimalMark, String> firstLocationsByMark = new EnumMap<>(DecimalMark.class);
  private final Set<Character> delimitersWithPoint = new HashSet<>();
  private int scannedFileCount;

  DecimalMarkScan(List<FileContent> files, InputMapping mapping, InputOptions options) {
    this.mapping = mapping;
    this.options = options;
    this.numberProperties =
        mapping.getProperties().stream()
            .filter(
                property ->
                    property.type() == FieldType.DOUBLE
                        || (property.type() == FieldType.LONG && !property.isStoredAsTime()))
            .toList();
    boolean hasDouble =
        numberProperties.stream().anyMatch(property -> property.type() == FieldType.DOUBLE);
    this.files = hasDouble && options.decimalMark == null ? files : List.of();
  }

  /**
   * Scans the files before the one at {@code fileIndex} is imported. It stops after a pipe that is
   * not CSV, since the next file's writer may wait until that one is read.
   *
   * @throws CommandException if number fields have both marks
   */
  void scanFiles(int fileIndex) {
    while (scannedFileCount < files.size()
        && (scannedFileCount <= fileIndex || files.get(scannedFileCount - 1).isRepeatable())) {
      try {
        scanFile(new SourceFile(files.get(scannedFileCount++), mapping, options, this, _ -> {}));
      } catch (IOException _) {
        // The import reports the error at its line.
      }
    }
  }

  /** Returns whether a number in a file with {@code delimiter} shows that 1.250 is 1.25. */
  boolean isPointDecimal(char delimiter) {
    return delimitersWithPoint.contains(delimiter);
  }

  private void scanFile(SourceFile file) throws IOException {
    if (!file.content().isRepeatable()) {
      try (RowSource prefix = RowSources.openFile(file)) {
        if (!(prefix instanceof CsvSource)) {
          return;
        }
      }
      file.content().makeRepeatable();
    }
    try (RowSource source = RowSources.openUnverified(file)) {
      if (source instanceof CsvSource csv && !csv.isExport()) {
        CellParser cellParser = new CellParser(file);
        for (var cells = csv.readDataCells(); cells != null; cells = csv.readDataCells()) {
          scanRow(file, cellParser, csv, cells);
        }
      }
    }
  }

  private void scanRow(
      SourceFile file, CellParser cellParser, CsvSource csv, List<@Nullable String> cells) {
    // The cells of a row with another length are not in their columns.
    if (csv.getColumns().hasCellCountOfHeader(cells)) {
      for (InputProperty property : numberProperties) {
        String cell = csv.getColumns().findCell(cells, property);
        DecimalMark mark = cell == null ? null : cellParser.findRequiredMark(cell);
        if (mark == DecimalMark.POINT) {
          delimitersWithPoint.add(csv.getDelimiter());
        }
        if (mark != null && !firstLocationsByMark.containsKey(mark)) {
          recordMark(mark, "%s: line %d has '%s'".formatted(file.path(), csv.getLine(), cell));
        }
      }
    }
  }

  private void recordMark(DecimalMark mark, String location) {
    firstLocationsByMark.put(mark, location);
    if (firstLocationsByMark.size() > 1) {
      throw new CommandException(
          "an import has one decimal mark, but %s, and %s; correct one, import the files separately, or pass --decimal-mark"
              .formatted(
                  firstLocationsByMark.get(DecimalMark.POINT),
                  firstLocationsByMark.get(DecimalMark.COMMA)));
    }
  }
}
