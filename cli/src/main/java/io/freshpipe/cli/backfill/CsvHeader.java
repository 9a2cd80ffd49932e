package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A file's first header: the first line that names two or more of the stream's properties.
 *
 * @param line its last line, since a quoted heading may have line breaks
 * @param endIndex the number of characters up to the end of that line
 */
record CsvHeader(
    int line,
    int endIndex,
    char delimiter,
    boolean hasQuotes,
    boolean isExport,
    List<String> headings) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_SEARCHED_LINES = 50;

  /** Finds the header in {@code prefix}, and throws if a line above it may be a row. */
  static CsvHeader findHeader(String prefix, SourceFile file) throws IOException {
    int skippedCount = Math.max(0, file.options().skippedLineCount);
    List<String> lines = prefix.lines().limit((long) skippedCount + MAX_SEARCHED_LINES).toList();
    for (int index = skippedCount; index < lines.size(); index++) {
      for (char delimiter : DELIMITERS) {
        int lineCount =
            index + countRecordLines(lines.subList(index, lines.size()), delimiter, file.mapping());
        String line =
            ByteOrderMarkFilter.removeMarks(String.join("\n", lines.subList(index, lineCount)));
        List<String> headings = splitLine(line, delimiter);
        if (CsvColumns.isHeader(headings, file.mapping())) {
          checkTitles(
              lines.subList(0, index), skippedCount, delimiter, countCells(line, delimiter));
          return new CsvHeader(
              lineCount,
              findEndIndex(prefix, lines.subList(0, lineCount)),
              delimiter,
              line.contains("\""),
              hasExportMarker(line, headings, file.mapping().getSchema()),
              headings);
        }
      }
    }
    throw new IOException(
        "lines %d to %d have no header row; expected column names from %s"
            .formatted(
                skippedCount + 1L,
                (long) skippedCount + MAX_SEARCHED_LINES,
                ExportedTimes.listStreamNames(file.mapping())));
  }

  private static int findEndIndex(String prefix, List<String> lines) {
    int endIndex = 0;
    for (String line : lines) {
      endIndex += line.length();
      endIndex += prefix.startsWith("\r\n", endIndex) ? 2 : 1;
    }
    return Math.min(prefix.length(), endIndex);
  }

  /**
   * Returns how many lines the first record has. A stray quote must not join rows, which have a
   * time, to it.
   */
  private static int countRecordLines(List<String> lines, char delimiter, InputMapping mapping) {
    String text = "";
    for (int index = 0; index < lines.size(); index++) {
      text += (index == 0 ? "" : "\n") + ByteOrderMarkFilter.removeMarks(lines.get(index));
      String[] cells = parseRecord(text, delimiter);
      if (cells != null) {
        boolean hasRow =
            Arrays.stream(cells)
                .flatMap(String::lines)
                .anyMatch(line -> canBeRow(splitUnquoted(line, delimiter), cells, mapping));
        return hasRow ? 1 : index + 1;
      }
    }
    return 1;
  }

  /** If no heading names the event time, any of {@code cells} may be it. */
  private static boolean canBeRow(String[] cells, String[] headings, InputMapping mapping) {
    if (cells.length < headings.length) {
      return false;
    }
    for (int index = 0; index < headings.length; index++) {
      if (mapping.getEventTime().name().equals(mapping.findMatchedName(headings[index].strip()))) {
        return CsvColumns.hasDigitsOfTime(cells[index]);
      }
    }
    return Arrays.stream(cells).anyMatch(CsvColumns::hasDigitsOfTime);
  }

  /** Returns whether the file pads its cells, so that the spaces are not data. */
  boolean isPadded() {
    return headings.stream()
        .skip(1)
        .filter(heading -> !heading.isBlank())
        .allMatch(heading -> !heading.equals(heading.strip()));
  }

  /** Other writers quote only the first name if that is empty, or has a comma or a space. */
  private static boolean hasExportMarker(String line, List<String> headings, StreamSchema stream) {
    return List.of(stream.eventIdField(), "event_id").contains(headings.getFirst())
        && line.equals(ExportMarkers.formatCsvHeader(headings));
  }

  private static void checkTitles(
      List<String> lines, int skippedCount, char delimiter, long columnCount) throws IOException {
    for (int index = skippedCount; index < lines.size(); index++) {
      long cellCount = countCells(lines.get(index), delimiter);
      // A title may have other delimiters, but not as many as a row.
      for (char other : DELIMITERS) {
        long otherCount = countCells(lines.get(index), other);
        cellCount = otherCount >= columnCount ? Math.max(cellCount, otherCount) : cellCount;
      }
      if (cellCount > 1) {
        throw new IOException(
            "line %d has %d cells and is above the header on line %d, so no row was read; move the header above all rows, or pass --skip-lines %d if the lines above it are titles"
                .formatted(index + 1, cellCount, lines.size() + 1, lines.size()));
      }
    }
  }

  private static long countCells(String line, char delimiter) {
    return splitLine(ByteOrderMarkFilter.removeMarks(line), delimiter).stream()
        .filter(cell -> !cell.isBlank())
        .count();
  }

  /** Returns the cells of {@code line}. Quotes that are not valid CSV count as text. */
  private static List<String> splitLine(String line, char delimiter) {
    String[] cells =
        Objects.requireNonNullElseGet(
            parseRecord(line, delimiter), () -> splitUnquoted(line, delimiter));
    // A quoted heading after a space keeps its quotes.
    return Arrays.stream(cells)
        .map(cell -> cell.replaceFirst("(?s)^(\\s*)\"(.*)\"(\\s*)$", "$1$2$3"))
        .toList();
  }

  /** Returns null unless {@code text} starts with a valid CSV record. */
  private static String @Nullable [] parseRecord(String text, char delimiter) {
    if (text.isEmpty()) {
      return new String[] {""};
    }
    try {
      return CsvSource.createReader(delimiter).forType(String[].class).readValue(text);
    } catch (JacksonException e) {
      return null;
    }
  }

  private static String[] splitUnquoted(String line, char delimiter) {
    return line.split(Pattern.quote(String.valueOf(delimiter)), -1);
  }
}
