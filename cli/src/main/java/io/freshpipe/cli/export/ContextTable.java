package io.freshpipe.cli.export;

import io.freshpipe.client.StoredKeys;
import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.record.ValueTag;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table of a job that has one entity's answers for each event of its {@link EventTable}. */
final class ContextTable {
  private static final String TEXT_LIST_TYPE = "VARCHAR[]";

  private final StreamSchema.KeyBinding key;
  private final int firstColumnNumber;
  private final List<View> views;
  private final String name;
  // The relation that has the contexts by the hashes of the selected events.
  private String relation;

  /** A view version, with the output column of each value of its answers. */
  record View(ViewDefinition definition, List<OutputFile.Column> columns, Catalog catalog) {
    /** A decision reads the key "7" of a long field for "007", at no position that history has. */
    boolean readsOtherKey(String key) {
      return !key.equals(StoredKeys.findStoredKey(catalog, definition, key));
    }

    /** Returns text that changes with all that determines the columns, apart from the events. */
    String describeRows() {
      return List.of(definition, columns, catalog.getEvaluationRules()).toString();
    }

    static View create(ViewDefinition view, String prefix, Catalog catalog) {
      List<FieldType> types = new ArrayList<>(ViewScopes.analyzeResultTypes(view, catalog));
      ViewScopes.compileDerived(view, List.copyOf(types))
          .forEach(derived -> types.add(derived.getType()));
      List<OutputFile.Column> columns = new ArrayList<>();
      for (String feature : view.listAnswerNames()) {
        int index = columns.size();
        boolean isList =
            index < view.features().size() && view.features().get(index).function().returnsList();
        String stored = "feature_" + view.id() + "_" + index;
        String type = WorkDatabase.getSqlType(types.get(index)) + (isList ? "[]" : "");
        // A table function cannot return lists, so it returns their text.
        String conversion = isList ? "%s::" + type : "%s";
        columns.add(new OutputFile.Column(prefix + "__" + feature, stored, type, conversion));
      }
      return new View(view, columns, catalog);
    }
  }

  /**
   * All {@code views} have the entity of {@code key}. The features of all tables are numbered from
   * 1.
   */
  ContextTable(StreamSchema.KeyBinding key, List<View> views, List<ContextTable> earlierTables) {
    firstColumnNumber =
        1 + (int) earlierTables.stream().flatMap(ContextTable::streamColumns).count();
    this.key = key;
    this.views = views;
    name = "contexts_" + key.entityId();
    relation = name;
  }

  /**
   * Starts the scans of the keys in {@code source}, a FROM clause with the alias {@code events}.
   * With {@code isLabelled}, they select only its events.
   */
  void submitScans(
      ScanJob job, ScanQuery.Kind kind, EventSelection selection, String source, boolean isLabelled)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    submitScans(
        job,
        name,
        kind,
        selection,
        "SELECT partition_%1$d, %2$s, %3$s FROM %4$s WHERE partition_%1$d IS NOT NULL"
            .formatted(key.entityId(), getKeyExpression(), isLabelled ? "hash" : "NULL", source));
  }

  /** Like {@link #submitScans}, for all keys, which spares listing them. It does not wait. */
  void queueScansOfAllKeys(ScanJob job, ScanQuery.Kind kind, EventSelection selection)
      throws IOException, SQLException {
    ScanQuery query = openTable(job, name, kind, selection);
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      job.queueScan(getStageName(), new ScanJob.Scan(name, partition, partition, query));
    }
  }

  /**
   * After the scans, adds the contexts of the events in {@code source} that the key stores with
   * another time.
   */
  void fetchRetryContexts(ScanJob job, ScanQuery.Kind kind, RetryCopies copies, String source)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    RetryCopies.Matches matches = copies.findCopies(key, source + formatJoin("ANTI"));
    if (matches != null) {
      String table = "retry_" + name;
      submitScans(
          job,
          table,
          kind,
          matches.selection(),
          "SELECT partition_id, key, hash FROM " + matches.table());
      job.awaitAllScans();
      relation =
          """
          (FROM %s UNION ALL
          SELECT pair.event_hash, pair.record_hash, context.* EXCLUDE (event_hash, record_hash)
          FROM %s pair JOIN %s context
          ON context.event_hash = copy_event_hash AND context.record_hash = copy_record_hash)
          """
              .formatted(name, matches.table(), table);
    }
  }

  /** See {@link KeyedScans#submitScans} for {@code keySelection}. */
  private void submitScans(
      ScanJob job, String table, ScanQuery.Kind kind, EventSelection selection, String keySelection)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    ScanQuery query = openTable(job, table, kind, selection);
    new KeyedScans(job, getStageName(), new ScanJob.Scan(table, 0, 0, query))
        .submitScans(keySelection);
  }

  private String getStageName() {
    return "features by " + key.entity();
  }

  /** Returns the query that fills {@code table}, without keys. */
  private ScanQuery openTable(
      ScanJob job, String table, ScanQuery.Kind kind, EventSelection selection)
      throws IOException, SQLException {
    SequencedMap<String, String> columns = new LinkedHashMap<>();
    columns.put("event_hash", "BIGINT");
    columns.put("record_hash", "BIGINT");
    streamColumns()
        .forEach(
            column ->
                columns.put(
                    column.expression(),
                    column.sqlType().endsWith("[]") ? "VARCHAR" : column.sqlType()));
    columns.put("incomplete", "VARCHAR");
    job.openTable(table, columns, this::decodeContext);
    List<Integer> viewIds = views.stream().map(view -> view.definition().id()).toList();
    return new ScanQuery(kind, key.entityId(), viewIds, selection, List.of());
  }

  String getJoinClause() {
    return formatJoin("LEFT");
  }

  private String formatJoin(String type) {
    return " %3$s JOIN %4$s AS %1$s ON %1$s.event_hash = events.event_hash AND %1$s.record_hash = events.record_hash_%2$d"
        .formatted(name, key.entityId(), type, relation);
  }

  /** Returns the column that lists the incomplete columns of {@code tables}. */
  static OutputFile.Column createIncompleteColumn(List<ContextTable> tables) {
    String names =
        tables.stream()
            .flatMap(ContextTable::streamColumns)
            .map(column -> WorkDatabase.quoteText(column.name()))
            .collect(Collectors.joining(", "));
    return new OutputFile.Column(
        "incomplete_features",
        tables.stream()
            .map(ContextTable::getIncompleteExpression)
            .collect(Collectors.joining(" || ")),
        TEXT_LIST_TYPE,
        "list_transform(string_split(%s, ' ')[2:], lambda number: ["
            + names.replace("%", "%%")
            + "][number::INTEGER])");
  }

  /** All columns are incomplete if the event is stored only for other keys. */
  private String getIncompleteExpression() {
    BitSet allColumns = new BitSet();
    allColumns.set(0, (int) streamColumns().count());
    return "coalesce(%s.incomplete, if(events.record_hash_%d IS NULL, '', '%s'))"
        .formatted(name, key.entityId(), formatColumnNumbers(allColumns));
  }

  /** Each number follows a space. */
  private String formatColumnNumbers(BitSet indexes) {
    StringBuilder numbers = new StringBuilder();
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      numbers.append(' ').append(firstColumnNumber + index);
    }
    return numbers.toString();
  }

  private String getKeyExpression() {
    return "events.field_" + key.fieldIndex() + "::VARCHAR";
  }

  private Stream<OutputFile.Column> streamColumns() {
    return views.stream().flatMap(view -> view.columns().stream());
  }

  private void decodeContext(
      long unusedRowId, ScanRow row, RecordCursor event, ColumnWriter output) {
    output.writeLong(JoinHashes.hashEvent(event));
    output.writeLong(
        JoinHashes.hashRecord(event, event.getArray(), event.getKeyStart(), event.getKeyLength()));
    if (!output.hasUsedColumns()) {
      return;
    }
    BitSet incompleteColumns = new BitSet();
    int firstIndex = 0;
    String eventKey = event.decodeKey();
    for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
      List<OutputFile.Column> columns = views.get(viewIndex).columns();
      ScanRow.Answer answer = row.answers().get(viewIndex);
      boolean isUnknown = answer.isOversized() || views.get(viewIndex).readsOtherKey(eventKey);
      ByteReader input = new ByteReader(answer.features());
      for (int index = 0; index < columns.size(); index++) {
        if (isUnknown || answer.features().length == 0) {
          output.writeNull();
          incompleteColumns.set(firstIndex + index, isUnknown);
        } else if (!tryCopyValue(input, columns.get(index), output)) {
          output.writeNull();
          incompleteColumns.set(firstIndex + index);
        }
      }
      while (!isUnknown
          && input.hasRemaining()
          && input.readByte() == ValueTag.INCOMPLETE_FEATURES) {
        for (int count = input.readVarInt(); count > 0; count--) {
          incompleteColumns.set(firstIndex + input.readVarInt());
        }
      }
      firstIndex += columns.size();
    }
    output.writeText(formatColumnNumbers(incompleteColumns));
  }

  /** Skips an error or a sum beyond 64 bits, and then returns false. */
  private static boolean tryCopyValue(
      ByteReader input, OutputFile.Column column, ColumnWriter output) {
    int tag = input.readByte();
    switch (tag) {
      case ValueTag.NULL -> output.writeNull();
      case ValueTag.FALSE, ValueTag.TRUE -> output.writeBoolean(tag == ValueTag.TRUE);
      case ValueTag.LONG -> output.writeLong(input.readSignedVarLong());
      case ValueTag.DOUBLE -> output.writeDouble(input.readDouble());
      case ValueTag.STRING -> {
        int length = input.readVarInt();
        output.writeText(input.getArray(), input.skipBytes(length), length);
      }
      case ValueTag.LIST -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (int count = input.readVarInt(); count > 0; count--) {
          elements.add(ScalarValues.readValue(input.readByte(), input));
        }
        output.writeText(
            column.sqlType().equals(TEXT_LIST_TYPE)
                ? WorkDatabase.formatTextList(elements)
                : elements.toString());
      }
      case ValueTag.BIG_INTEGER, ValueTag.ERROR -> {
        input.skipBytes(input.readVarInt());
        return false;
      }
      default -> throw new MalformedDataException(column.name() + " has the unknown tag " + tag);
    }
    return true;
  }
}
