package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InputProperty.Role;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.NumberLiteral;
import io.freshpipe.protocol.catalog.FieldType;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The steps that all file formats share before the client's input rules: binding columns, partition
 * directories, and the import's options. Thread-safe once the columns are bound.
 */
final class RowMapper {
  private static final Pattern FLOAT_FORMATTED_INTEGER =
      Pattern.compile("-?((0|[1-9]\\d{0,400}+)[.,]0{1,400}+|[1-9]\\.\\d{1,20}+E\\d{1,2})");
  private static final Pattern GROUPED_THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}[.,]000");

  private final SourceFile file;
  private final InputMapping mapping;
  private final boolean isTextFile;
  private final TimeParser timeParser;
  private final CellParser cellParser;
  private final @Nullable EventIdDeriver idDeriver;
  private final @Nullable Object[] partitionValues;
  private final int exportedTimeIndex;

  RowMapper(SourceFile file, boolean isTextFile) {
    this.file = file;
    this.mapping = file.mapping();
    this.isTextFile = isTextFile;
    exportedTimeIndex = ExportedTimes.findColumnIndex(mapping);
    timeParser = new TimeParser(file.options());
    cellParser = new CellParser(file);
    List<String> idFields = file.options().eventIdFields;
    idDeriver =
        idFields.isEmpty()
            ? null
            : new EventIdDeriver(mapping, idFields, file.options().idTimeForm);
    Map<String, @Nullable String> valuesByDirectory = Datasets.readPartitionValues(file.path());
    // A directory such as day=2027-01-07 is no property of an event.
    valuesByDirectory.keySet().removeIf(name -> !mapping.isKnownName(name));
    partitionValues = mapping.matchNames(valuesByDirectory).values();
    if (exportedTimeIndex >= 0) {
      partitionValues[exportedTimeIndex] = null;
    }
  }

  /**
   * Returns the column of each property, or null.
   *
   * @param columnsByName a distinct object for each column, or a map for a struct
   */
  @Nullable Object[] bindColumns(Map<String, Object> columnsByName) throws IOException {
    @Nullable Object[] columns = mapping.matchNames(columnsByName).values();
    List<String> warnings = new ArrayList<>();
    listIgnoredColumns("", columnsByName, Arrays.asList(columns), warnings);
    for (InputProperty property : mapping.getProperties()) {
      boolean isId = property.equals(mapping.getEventId());
      if (columns[property.index()] != null) {
        partitionValues[property.index()] = null;
      } else if (partitionValues[property.index()] == null
          && !mapping.isInternal(property)
          && !(isId && idDeriver != null)
          && property.index() != exportedTimeIndex) {
        if (isId
            || property.role() == Role.EVENT_TIME
            || (property.role() == Role.KEY && mapping.getSchema().isTable())) {
          throw new IOException(
              "no column is named '%s', which is required; the columns are %s%s"
                  .formatted(
                      property.name(),
                      columnsByName.keySet(),
                      isId ? "; pass --event-id-from FIELD,... to derive it" : ""));
        }
        warnings.add("no column is named '" + property.name() + "', so that field is null");
      }
    }
    warnings.forEach(file.warningSink());
    clearUnusableTime(columns, columnsByName::keySet);
    return columns;
  }

  /**
   * Clears the element of {@link ExportedTimes}' column in {@code values}, unless it has the event
   * time. A program that has rewritten the export may have changed the time's text, and the options
   * for times ask for that text.
   */
  void clearUnusableTime(@Nullable Object[] values, Supplier<Collection<String>> columnNames) {
    if (exportedTimeIndex >= 0
        && values[exportedTimeIndex] != null
        && !(file.options().isExport
            && file.options().timeZone == null
            && file.options().timeFormat == null
            && ExportedTimes.isEventTime(mapping, columnNames.get()))) {
      values[exportedTimeIndex] = null;
    }
  }

  /** Throws if the import would read one of two columns that have {@code name}. */
  static void checkRepeatedColumn(String name, InputMapping mapping) throws IOException {
    if (mapping.isKnownName(name)) {
      throw new IOException("two columns are named '" + name + "'; remove or rename one");
    }
  }

  CellParser getCellParser() {
    return cellParser;
  }

  /** Like {@link #completeRow}, for a format whose strings have not passed the cell parser. */
  @Nullable Object[] completeTypedRow(@Nullable Object[] values) {
    for (InputProperty property : mapping.getProperties()) {
      if (values[property.index()] instanceof String text) {
        values[property.index()] = cellParser.parseTypedString(property, text);
      } else if (file.options().isExport
          && property.type() == FieldType.DOUBLE
          && values[property.index()] instanceof NumberLiteral literal) {
        values[property.index()] = Double.valueOf(literal.text());
      }
    }
    return completeRow(values);
  }

  /** Completes a row's {@code values}, by property index, in place and returns them. */
  @Nullable Object[] completeRow(@Nullable Object[] values) {
    if (exportedTimeIndex >= 0
        && values[exportedTimeIndex] != null
        && mapping.getEventTime().isStoredAsTime()) {
      values[mapping.getEventTime().index()] = values[exportedTimeIndex];
    }
    for (InputProperty property : mapping.getProperties()) {
      Object value = values[property.index()];
      boolean isText = isTextFile || value == null;
      if (value == null && partitionValues[property.index()] instanceof String text) {
        value = parsePartitionValue(property, text);
      }
      values[property.index()] = value == null ? null : applyOptions(property, value, isText);
    }
    if (idDeriver != null && values[mapping.getEventId().index()] == null) {
      values[mapping.getEventId().index()] = idDeriver.deriveId(values);
    }
    return values;
  }

  /** A double stays text, since a derived event id depends on the sign of a zero. */
  private @Nullable Object parsePartitionValue(InputProperty property, String text) {
    if (text.contains("\uFFFD")) {
      throw new InvalidInputException(
          property.name(), text, "from a directory name that is not UTF-8; rename it");
    }
    return property.type() == FieldType.DOUBLE && !text.isEmpty()
        ? cellParser.parseTypedString(property, text)
        : cellParser.parseCell(property, text, /* isPointDecimal= */ true);
  }

  private Object applyOptions(InputProperty property, Object value, boolean isText) {
    if (property.isStoredAsTime() && value instanceof String text) {
      return timeParser.parseTime(property.name(), text);
    }
    if (property.type() == FieldType.LONG && value instanceof LocalDateTime time) {
      return timeParser.convertLocalTime(property.name(), time, time.toString());
    }
    boolean isIdentifier = property.role() == Role.KEY || property.role() == Role.EVENT_ID;
    return isIdentifier
            && property.type() == FieldType.STRING
            && (isText || !(value instanceof String))
        ? resolveFloatIdentifier(property, value)
        : value;
  }

  /** Dataframes turn an integer column that has nulls into floats, which would be other keys. */
  private Object resolveFloatIdentifier(InputProperty property, Object value) {
    String text =
        value instanceof Double number && number == Math.rint(number) && Math.abs(number) < 0x1p53
            ? number.longValue() + ".0"
            : value.toString();
    if ((text.indexOf('.') < 0 && text.indexOf(',') < 0)
        || !FLOAT_FORMATTED_INTEGER.matcher(text).matches()) {
      return value;
    }
    BigDecimal decimal = new BigDecimal(text.replace(',', '.')).stripTrailingZeros();
    if (decimal.scale() > 0) {
      return value;
    }
    String integer = decimal.toPlainString();
    if (file.options().hasIntegerKeys) {
      if (value instanceof String && GROUPED_THOUSANDS.matcher(text).matches()) {
        throw new InvalidInputException(
            property.name(), text, "in which the mark may group thousands; write only the digits");
      }
      if (Math.abs(decimal.doubleValue()) >= (value instanceof Float ? 0x1p24 : 0x1p53)) {
        throw new InvalidInputException(
            property.name(),
            text,
            "a floating-point number that may have been rounded; export the column as text");
      }
      return integer;
    }
    if (file.options().stringMode == InputOptions.StringMode.VERBATIM || file.options().isLookup) {
      return text.endsWith(".0") ? text : value;
    }
    throw new InvalidInputException(
        property.name(),
        text,
        "which may be an integer exported as a float; pass --integer-keys to read it as "
            + integer
            + ", or --strings verbatim to keep it");
  }

  private static void listIgnoredColumns(
      String prefix, Map<?, ?> columnsByName, List<?> boundColumns, List<String> warnings) {
    columnsByName.forEach(
        (name, column) -> {
          if (column instanceof Map<?, ?> members) {
            listIgnoredColumns(prefix + name + ".", members, boundColumns, warnings);
          } else if (!boundColumns.contains(column)) {
            warnings.add(
                "column '" + prefix + name + "' is not a field of the stream, and is ignored");
          }
        });
  }
}
