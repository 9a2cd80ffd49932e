package io.freshpipe.cli.export;

import io.freshpipe.client.Features;
import io.freshpipe.core.expression.ViewScopes;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The table of a job that has one entity's answers for each event of its {@link EventTable}. */
final class ContextTable {
  private final StreamSchema.KeyBinding key;
  private final List<View> views;
  private final String name;

  /** A view version, with the output column and the table's column of each value of its answers. */
  record View(
      ViewDefinition definition, List<OutputFile.Column> columns, List<String> storedColumns) {
    static View create(ViewDefinition view, String prefix, Catalog catalog) {
      List<FieldType> types = new ArrayList<>(ViewScopes.analyzeResultTypes(view, catalog));
      ViewScopes.compileDerived(view, List.copyOf(types))
          .forEach(derived -> types.add(derived.getType()));
      List<OutputFile.Column> columns = new ArrayList<>();
      List<String> storedColumns = new ArrayList<>();
      for (String feature : view.listAnswerNames()) {
        int index = columns.size();
        boolean isList =
            index < view.features().size() && view.features().get(index).function().returnsList();
        String stored = "feature_" + view.id() + "_" + index;
        String type = WorkDatabase.getSqlType(types.get(index)) + (isList ? "[]" : "");
        // Appending a list takes several native calls, and appending its JSON text takes one.
        storedColumns.add(stored + " " + (isList ? "VARCHAR" : type));
        columns.add(
            new OutputFile.Column(
                prefix + "__" + feature, isList ? stored + "::JSON::" + type : stored, type));
      }
      return new View(view, columns, storedColumns);
    }
  }

  /** All {@code views} have the entity of {@code key}. */
  ContextTable(StreamSchema.KeyBinding key, List<View> views) {
    this.key = key;
    this.views = views;
    name = "contexts_" + key.entityId();
  }

  /** Starts the scans. With {@code isLabelled}, they select only the events of the table. */
  void submitScans(ScanJob job, ScanQuery.Kind kind, EventSelection selection, boolean isLabelled)
      throws SQLException, InterruptedException, ExecutionException {
    String columns =
        views.stream()
            .flatMap(view -> view.storedColumns().stream())
            .collect(Collectors.joining(", "));
    job.getDatabase()
        .executeSql(
            "CREATE TABLE IF NOT EXISTS %s (key VARCHAR, id VARCHAR, time BIGINT, %s, incomplete VARCHAR)"
                .formatted(name, columns));
    List<Integer> viewIds = views.stream().map(view -> view.definition().id()).toList();
    ScanQuery query = new ScanQuery(kind, key.entityId(), viewIds, selection, List.of());
    new KeyedScans(
            job,
            "features by " + key.entity(),
            new ScanJob.Scan(name, 0, 0, query, this::appendContext))
        .submitScans(
            "SELECT partition_%1$d, %2$s, %3$s FROM events WHERE partition_%1$d IS NOT NULL"
                .formatted(key.entityId(), getKeyExpression(), isLabelled ? "hash" : "NULL"));
  }

  String getJoinClause() {
    return " LEFT JOIN %1$s ON %1$s.key = %2$s AND %1$s.id = events.id AND %1$s.time = events.time"
        .formatted(name, getKeyExpression());
  }

  /** Returns the list of the incomplete columns of {@code tables}. */
  static String listIncompleteColumns(List<ContextTable> tables) {
    return tables.stream()
        .map(ContextTable::getIncompleteExpression)
        .collect(Collectors.joining(" || ", "string_split(", ", ' ')[2:]"));
  }

  /**
   * Each name follows a space. All columns are incomplete if the event is stored only for other
   * keys.
   */
  private String getIncompleteExpression() {
    String allNames =
        streamColumns().map(column -> " " + column.name()).collect(Collectors.joining());
    return "coalesce(%s.incomplete, if(%s IS NULL, '', %s))"
        .formatted(name, getKeyExpression(), WorkDatabase.quoteText(allNames));
  }

  private String getKeyExpression() {
    return "events.field_" + key.fieldIndex() + "::VARCHAR";
  }

  private Stream<OutputFile.Column> streamColumns() {
    return views.stream().flatMap(view -> view.columns().stream());
  }

  private void appendContext(ScanRow row, DuckDBAppender appender) throws SQLException {
    RecordCursor event = RecordCursor.openRecord(row.record());
    appender
        .beginRow()
        .append(event.decodeKey())
        .append(event.decodeEventId())
        .append(event.getTimeMillis());
    StringBuilder incompleteColumns = new StringBuilder();
    for (int index = 0; index < views.size(); index++) {
      appendAnswer(views.get(index), row.answers().get(index), appender, incompleteColumns);
    }
    appender.append(incompleteColumns.toString()).endRow();
  }

  private static void appendAnswer(
      View view, ScanRow.Answer answer, DuckDBAppender appender, StringBuilder incompleteColumns)
      throws SQLException {
    if (answer.features().length == 0) {
      for (OutputFile.Column column : view.columns()) {
        appender.appendNull();
        if (answer.isOversized()) {
          incompleteColumns.append(' ').append(column.name());
        }
      }
      return;
    }
    Features features = new Features(view.definition(), answer.features());
    Set<String> incompleteFeatures = new HashSet<>(features.getIncompleteFeatures());
    incompleteFeatures.addAll(features.getErrors().keySet());
    Iterator<OutputFile.Column> columns = view.columns().iterator();
    for (Map.Entry<String, @Nullable Object> feature : features.getValues().entrySet()) {
      String column = columns.next().name();
      Object value =
          feature.getValue() instanceof List<?> list
              ? JsonMapper.shared().writeValueAsString(list)
              : feature.getValue();
      boolean exceedsLong = value instanceof BigInteger;
      WorkDatabase.appendValue(appender, exceedsLong ? null : value);
      if (exceedsLong || incompleteFeatures.contains(feature.getKey())) {
        incompleteColumns.append(' ').append(column);
      }
    }
  }
}
