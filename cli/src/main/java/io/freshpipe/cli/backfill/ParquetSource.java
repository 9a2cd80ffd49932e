package io.freshpipe.cli.backfill;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.record.InputRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the columns, struct members and map entries of a Parquet file that the stream names. */
final class ParquetSource implements RowSource {
  // The field keeps the logger, and so its level, from being collected.
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  /** A node that is not a struct, and the names of the structs around it. */
  private record Column(List<String> structNames, SchemaNode node) {
    Stream<String> streamPath() {
      return Stream.concat(structNames.stream(), Stream.of(node.name()));
    }
  }

  /** The entry of a map column that a property names. */
  private record MapEntry(Column map, InputProperty property) {}

  /** A column that is read. A map may fill several properties, and any other column fills one. */
  private record Binding(List<InputProperty> properties, Column column, boolean isLocalInt96) {}

  private final ParquetFileReader file;
  private final RowReader rows;
  private final List<Binding> bindings = new ArrayList<>();
  private final RowMapper rowMapper;
  private final InputMapping mapping;
  private long rowCount;

  ParquetSource(SourceFile source) throws IOException {
    this.mapping = source.mapping();
    this.file = openReader(source);
    try {
      boolean isExport =
          file.getFileMetaData().keyValueMetadata().containsKey(ExportMarkers.PARQUET_KEY);
      this.rowMapper = new RowMapper(isExport ? source.copyForExport() : source, false);
      checkCompression(file);
      List<RowGroup> groups = file.getFileMetaData().rowGroups();
      ParquetChecks.checkSingleFile(source.path(), groups);
      @Nullable Object[] columns =
          rowMapper.bindColumns(
              indexColumns(file.getFileSchema().getRootNode(), List.of(), source.mapping()));
      Map<Column, List<InputProperty>> propertiesByColumn = new LinkedHashMap<>();
      for (InputProperty property : mapping.getProperties()) {
        Object match = columns[property.index()];
        if (match != null) {
          propertiesByColumn
              .computeIfAbsent(findColumn(property, match), _ -> new ArrayList<>())
              .add(property);
        }
      }
      for (Map.Entry<Column, List<InputProperty>> entry : propertiesByColumn.entrySet()) {
        bindings.add(bindColumn(entry.getValue(), entry.getKey(), source.path(), groups));
      }
      ParquetChecks.checkHeap(
          bindings.stream()
              .<SchemaNode>flatMap(binding -> streamLeaves(binding.column().node()))
              .toList());
      this.rows = file.buildRowReader().projection(createProjection(bindings)).build();
    } catch (IOException | InvalidInputException e) {
      file.close();
      throw e;
    } catch (RuntimeException e) {
      file.close();
      throw createDecodingError(0, e);
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    @Nullable Object[] values = new Object[bindings.size()];
    long characterCount = 0;
    try {
      if (!rows.hasNext()) {
        checkRowCount();
        return null;
      }
      rows.next();
      for (int i = 0; i < values.length; i++) {
        values[i] = readValue(bindings.get(i));
        characterCount += ParquetValues.countCharacters(values[i]);
      }
    } catch (RuntimeException e) {
      throw createDecodingError(rowCount, e);
    }
    return new Row(++rowCount, characterCount, () -> convertValues(values));
  }

  @Override
  public double getProgress() {
    return (double) rowCount / Math.max(1, file.getFileMetaData().numRows());
  }

  @Override
  public void close() throws IOException {
    rows.close();
    file.close();
  }

  private static ParquetFileReader openReader(SourceFile source) throws IOException {
    try {
      return ParquetFileReader.open(InputFile.of(source.path()));
    } catch (RuntimeException e) {
      throw new IOException("the Parquet footer cannot be decoded: " + e.getMessage(), e);
    }
  }

  private static IOException createDecodingError(long rowCount, RuntimeException cause) {
    // The library wraps the errors of its threads.
    if (cause.getCause() instanceof OutOfMemoryError error) {
      throw error;
    }
    return new IOException(
        "the Parquet data after row " + rowCount + " cannot be decoded: " + cause.getMessage(),
        cause);
  }

  private void checkRowCount() throws IOException {
    long groupRowCount =
        file.getFileMetaData().rowGroups().stream().mapToLong(RowGroup::numRows).sum();
    long expectedCount = Math.max(groupRowCount, file.getFileMetaData().numRows());
    if (rowCount != expectedCount) {
      throw new IOException(
          "the Parquet footer declares %d rows, but %d were read"
              .formatted(expectedCount, rowCount));
    }
  }

  private static void checkCompression(ParquetFileReader file) throws IOException {
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      for (ColumnChunk chunk : group.columns()) {
        if (chunk.metaData().codec() == CompressionCodec.LZO) {
          throw new IOException(
              "LZO compression is not supported; write the file with Snappy, zstd or gzip");
        }
      }
    }
  }

  private static Map<String, Object> indexColumns(
      SchemaNode.GroupNode struct, List<String> structNames, InputMapping mapping)
      throws IOException {
    Map<String, Object> columnsByName = new LinkedHashMap<>();
    for (SchemaNode node : struct.children()) {
      Column column = new Column(structNames, node);
      List<String> path = column.streamPath().toList();
      Object value =
          switch (node) {
            case SchemaNode.GroupNode group when group.isStruct() ->
                indexColumns(group, path, mapping);
            case SchemaNode.GroupNode group when group.isMap() -> indexEntries(column, mapping);
            default -> column;
          };
      if (columnsByName.put(node.name(), value) != null) {
        RowMapper.checkRepeatedColumn(String.join(".", path), mapping);
      }
    }
    return columnsByName;
  }

  /** Returns the entries of {@code map} that properties name, by key; or {@code map} if none. */
  private static Object indexEntries(Column map, InputMapping mapping) {
    String prefix = InputRules.normalizeName(String.join(".", map.streamPath().toList()) + ".");
    int depth = prefix.split("\\.", -1).length;
    Map<String, Object> entriesByKey = new LinkedHashMap<>();
    for (InputProperty property : mapping.getProperties()) {
      if (InputRules.normalizeName(property.name()).startsWith(prefix)) {
        entriesByKey.put(
            property.name().split("\\.", depth)[depth - 1], new MapEntry(map, property));
      }
    }
    return entriesByKey.isEmpty() ? map : entriesByKey;
  }

  private static Column findColumn(InputProperty property, Object match) throws IOException {
    return switch (match) {
      case MapEntry(Column map, _) when map.node().maxRepetitionLevel() == 0 -> map;
      case Column column
          when column.node() instanceof SchemaNode.PrimitiveNode primitive
              && primitive.maxRepetitionLevel() == 0 ->
          column;
      default ->
          throw new IOException(
              "field '" + property.name() + "' is a scalar, but its column is nested or repeated");
    };
  }

  private Binding bindColumn(
      List<InputProperty> properties, Column column, Path path, List<RowGroup> groups)
      throws IOException {
    List<SchemaNode.PrimitiveNode> leaves = streamLeaves(column.node()).toList();
    for (SchemaNode.PrimitiveNode leaf : leaves) {
      ParquetChecks.checkColumn(path, leaf, groups);
    }
    return new Binding(
        properties,
        column,
        leaves.stream().anyMatch(leaf -> leaf.type() == PhysicalType.INT96)
            && !Int96Times.isUtc(
                file.getFileMetaData().keyValueMetadata(), column.streamPath().toList()));
  }

  private static Stream<SchemaNode.PrimitiveNode> streamLeaves(SchemaNode node) {
    return node instanceof SchemaNode.GroupNode group
        ? group.children().stream().flatMap(ParquetSource::streamLeaves)
        : Stream.of((SchemaNode.PrimitiveNode) node);
  }

  /** A projection splits names at dots, so it cannot select a column whose own name has one. */
  private static ColumnProjection createProjection(List<Binding> bindings) {
    List<Column> columns = bindings.stream().map(Binding::column).toList();
    if (columns.stream().flatMap(Column::streamPath).anyMatch(name -> name.contains("."))) {
      return ColumnProjection.all();
    }
    // A name with no dot would select the first leaf with that name, at any depth.
    return ColumnProjection.columns(
        columns.stream()
            .map(column -> String.join(".", column.streamPath().toList()) + ".")
            .toArray(String[]::new));
  }

  private @Nullable Object readValue(Binding binding) {
    StructAccessor struct = rows;
    for (String name : binding.column().structNames()) {
      struct = struct.getStruct(name);
      if (struct == null) {
        return null;
      }
    }
    return ParquetValues.copyMember(struct, binding.column().node(), binding.isLocalInt96());
  }

  /** Returns the values by property index, from {@code cells} by binding index. */
  private @Nullable Object[] convertValues(@Nullable Object[] cells) {
    @Nullable Object[] values = new Object[mapping.getProperties().size()];
    for (int i = 0; i < cells.length; i++) {
      Binding binding = bindings.get(i);
      @Nullable Object[] entries =
          cells[i] instanceof Map<?, ?> map ? matchEntries(binding.column(), map) : null;
      for (InputProperty property : binding.properties()) {
        values[property.index()] =
            ParquetValues.convertValue(
                property, entries == null ? cells[i] : entries[property.index()]);
      }
    }
    return rowMapper.completeTypedRow(values);
  }

  /** Each row has its own keys, which match fields as the names in a JSON object do. */
  private @Nullable Object[] matchEntries(Column column, Map<?, ?> entries) {
    return mapping
        .matchNames(Map.of(String.join(".", column.streamPath().toList()), entries))
        .values();
  }
}
