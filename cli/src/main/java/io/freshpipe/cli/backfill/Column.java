package io.freshpipe.cli.backfill;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An input property of a stream: a field, the event id or the event time. */
record Column(String name, FieldType type, Role role) {
  /** What a property means to the log. */
  enum Role {
    EVENT_ID,
    EVENT_TIME,
    KEY,
    VALUE
  }

  /** Returns false for an event time that is also a string field, since its text is stored. */
  boolean isParsedAsTime() {
    return role == Role.EVENT_TIME && type != FieldType.STRING;
  }

  static List<Column> listColumns(StreamSchema schema) {
    Map<String, Column> columns = new LinkedHashMap<>();
    columns.put(
        schema.eventIdField(), new Column(schema.eventIdField(), FieldType.STRING, Role.EVENT_ID));
    columns.put(
        schema.eventTimeField(),
        new Column(schema.eventTimeField(), FieldType.LONG, Role.EVENT_TIME));
    Set<Integer> keyIndexes = new HashSet<>();
    schema.keys().forEach(key -> keyIndexes.add(key.fieldIndex()));
    for (int index = 0; index < schema.fields().size(); index++) {
      StreamSchema.Field field = schema.fields().get(index);
      Column builtIn = columns.get(field.name());
      Role role =
          builtIn != null ? builtIn.role() : keyIndexes.contains(index) ? Role.KEY : Role.VALUE;
      columns.put(field.name(), new Column(field.name(), field.type(), role));
    }
    return List.copyOf(columns.values());
  }

  /**
   * Returns the column that {@code heading} names: exactly, or else apart from case, spaces and
   * punctuation.
   */
  static @Nullable Column findColumn(List<Column> columns, String heading) {
    List<Column> matches =
        columns.stream().filter(column -> column.name().equals(heading.strip())).toList();
    if (matches.isEmpty()) {
      String normalized = normalizeName(heading);
      matches =
          columns.stream()
              .filter(column -> normalizeName(column.name()).equals(normalized))
              .toList();
    }
    return matches.size() == 1 ? matches.getFirst() : null;
  }

  /** Returns the column of each heading, or null for one that is ignored. */
  static List<@Nullable Column> mapHeadings(
      StreamSchema schema, List<String> headings, Consumer<String> warningSink) throws IOException {
    List<Column> columns = listColumns(schema);
    List<@Nullable Column> mapping = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (String heading : headings) {
      Column column = findColumn(columns, heading);
      if (column != null && mapping.contains(column)) {
        throw new IOException(
            "columns '%s' and '%s' both name field '%s'; remove or rename one"
                .formatted(headings.get(mapping.indexOf(column)), heading, column.name()));
      }
      if (column == null && !heading.isBlank()) {
        warnings.add("column '" + heading + "' is not a field of the stream, and is ignored");
      }
      mapping.add(column);
    }
    for (Column column : columns) {
      if (mapping.contains(column)) {
        continue;
      }
      if (column.role() == Role.EVENT_ID || column.role() == Role.EVENT_TIME) {
        throw new IOException(
            "no column is named '"
                + column.name()
                + "', which is required; the columns are "
                + headings);
      }
      warnings.add("no column is named '" + column.name() + "', so that field is null");
    }
    warnings.forEach(warningSink);
    return mapping;
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[\\s\\h_.\\-\uFEFF]", "");
  }
}
