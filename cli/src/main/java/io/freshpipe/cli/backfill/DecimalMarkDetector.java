package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputProperty;
import io.freshpipe.protocol.catalog.FieldType;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the point in a double such as 1.250 is a decimal mark. That convention ends at
 * the file's first number with a decimal comma.
 */
final class DecimalMarkDetector {
  private static final Pattern TWO_DECIMALS = Pattern.compile(",\\d\\d(?!\\d)");
  private static final Pattern NUMERIC_COMMA = Pattern.compile("([^\\[{]*\\d|[\\h+-]*),\\d");
  private static final Pattern INTEGER_LIST = Pattern.compile("\\d++,\\d++,\\d[\\d,]*+");
  private static final Pattern LEADING_WORD = Pattern.compile("\\D*?\\p{L}{4}");

  /** Counts the cells with a comma in one column that is not a number field. */
  private static final class ColumnEvidence {
    private long numberCount;
    private long textCount;
    private boolean hasNumberWithoutWord;
    private boolean hasList;

    /** A single number after a word, such as "Flat 2,30", is insufficient. */
    boolean showsDecimalComma() {
      return !hasList && numberCount >= textCount && (hasNumberWithoutWord || numberCount > 1);
    }
  }

  private final Map<String, ColumnEvidence> evidenceByHeading = new HashMap<>();
  private final CellParser cellParser;
  private final List<InputProperty> numberProperties;
  private boolean isPointConventional;
  private boolean hasDecimalPoint;
  private long firstAmbiguousLine;

  DecimalMarkDetector(SourceFile file, boolean isPointConventional) {
    this.cellParser = new CellParser(file);
    this.isPointConventional = isPointConventional;
    this.numberProperties =
        file.options().decimalMark != null
            ? List.of()
            : file.mapping().getProperties().stream()
                .filter(
                    property ->
                        property.type() == FieldType.DOUBLE
                            || (property.type() == FieldType.LONG && !property.isStoredAsTime()))
                .toList();
  }

  boolean isPointConventional() {
    return isPointConventional;
  }

  /** Returns whether a decimal comma in a later row could change the reading of a double. */
  boolean needsSample() {
    return isPointConventional
        && numberProperties.stream().anyMatch(property -> property.type() == FieldType.DOUBLE);
  }

  /** Looks for a decimal comma in a row. */
  void sampleRow(CsvColumns columns, List<@Nullable String> cells) {
    for (InputProperty property : numberProperties) {
      String cell = columns.findCell(cells, property);
      if (isPointConventional && cell != null && cellParser.requiresDecimalComma(cell)) {
        isPointConventional = false;
      }
    }
  }

  /**
   * Looks for a decimal comma in the columns that are not number fields. Such a cell can also be a
   * list, so {@link #finishSample} decides from the whole file.
   */
  void sampleOtherColumns(CsvColumns columns, List<@Nullable String> cells) {
    for (InputProperty property : numberProperties) {
      String cell = columns.findCell(cells, property);
      hasDecimalPoint = hasDecimalPoint || (cell != null && cellParser.requiresDecimalPoint(cell));
    }
    List<String> headings = columns.getHeadings();
    if (hasDecimalPoint || columns.hasExtraCells(cells)) {
      return;
    }
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if (cell == null || cell.indexOf(',') < 0) {
        continue;
      }
      ColumnEvidence evidence =
          evidenceByHeading.computeIfAbsent(headings.get(index), _ -> new ColumnEvidence());
      if (!NUMERIC_COMMA.matcher(cell).lookingAt() || !cellParser.isCommaNumber(cell)) {
        evidence.textCount++;
        evidence.hasList |= INTEGER_LIST.matcher(cell).matches();
      } else if (cellParser.requiresDecimalComma(cell)
          && (columns.isIgnored(index) || TWO_DECIMALS.matcher(cell).find())) {
        evidence.numberCount++;
        evidence.hasNumberWithoutWord |= !LEADING_WORD.matcher(cell).lookingAt();
      }
    }
  }

  /** Applies the evidence of the other columns, unless a number field shows a decimal point. */
  void finishSample() {
    if (!hasDecimalPoint
        && evidenceByHeading.values().stream().anyMatch(ColumnEvidence::showsDecimalComma)) {
      isPointConventional = false;
    }
  }

  /** Samples the next row to import, and throws if it contradicts an earlier row's reading. */
  void checkRow(CsvColumns columns, List<@Nullable String> cells, long line) throws IOException {
    sampleRow(columns, cells);
    if (!isPointConventional && firstAmbiguousLine != 0) {
      throw new IOException(
          "line %d has a decimal comma, but numbers such as 1.250 were read with a decimal point from line %d on, so the rest of the file was not read; pass --decimal-mark"
              .formatted(line, firstAmbiguousLine));
    }
    if (isPointConventional && firstAmbiguousLine == 0) {
      for (InputProperty property : numberProperties) {
        String cell = columns.findCell(cells, property);
        if (property.type() == FieldType.DOUBLE
            && cell != null
            && cellParser.hasAmbiguousPoint(cell)) {
          firstAmbiguousLine = line;
        }
      }
    }
  }
}
