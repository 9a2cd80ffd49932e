package io.freshpipe.cli.backfill;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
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
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the columns and struct members of a Parquet file that the stream names. */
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

  private record Binding(
      InputProperty property, Column column, boolean isUnsigned, boolean isLocalInt96) {}

  private final ParquetFileReader file;
  private final RowReader rows;
  private final List<Binding> bindings = new ArrayList<>();
  private final RowMapper rowMapper;
  private final int propertyCount;
  private long rowCount;

  ParquetSource(SourceFile source) throws IOException {
    this.propertyCount = source.mapping().getProperties().size();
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
      for (InputProperty property : source.mapping().getProperties()) {
        Object column = columns[property.index()];
        if (column != null) {
          bindings.add(bindColumn(property, column, source.path(), groups));
        }
      }
      ParquetChecks.checkHeap(bindings.stream().map(binding -> binding.column().node()).toList());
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
    @Nullable Object[] values = new Object[propertyCount];
    long characterCount = 0;
    try {
      if (!rows.hasNext()) {
        checkRowCount();
        return null;
      }
      rows.next();
      for (Binding binding : bindings) {
        Object value = readValue(binding.column());
        values[binding.property().index()] = value;
        characterCount +=
            value instanceof String text
                ? text.length()
                : value instanceof byte[] bytes ? bytes.length : 0;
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
          node instanceof SchemaNode.GroupNode group && group.isStruct()
              ? indexColumns(group, path, mapping)
              : column;
      if (columnsByName.put(node.name(), value) != null) {
        RowMapper.checkRepeatedColumn(String.join(".", path), mapping);
      }
    }
    return columnsByName;
  }

  private Binding bindColumn(InputProperty property, Object match, Path path, List<RowGroup> groups)
      throws IOException {
    if (!(match instanceof Column column)
        || !(column.node() instanceof SchemaNode.PrimitiveNode primitive)
        || primitive.maxRepetitionLevel() > 0) {
      throw new IOException(
          "field '" + property.name() + "' is a scalar, but its column is nested or repeated");
    }
    ParquetChecks.checkColumn(path, primitive, groups);
    return new Binding(
        property,
        column,
        primitive.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned(),
        primitive.type() == PhysicalType.INT96
            && !Int96Times.isUtc(
                file.getFileMetaData().keyValueMetadata(), column.streamPath().toList()));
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

  private @Nullable Object readValue(Column column) {
    StructAccessor struct = rows;
    for (String name : column.structNames()) {
      struct = struct.getStruct(name);
      if (struct == null) {
        return null;
      }
    }
    Object value = struct.getValue(column.node().name());
    // The library replaces invalid UTF-8, so such a string is decoded again from its bytes.
    return value instanceof String text && text.indexOf('\uFFFD') >= 0
        ? struct.getBinary(column.node().name())
        : value;
  }

  private @Nullable Object[] convertValues(@Nullable Object[] values) {
    for (Binding binding : bindings) {
      int index = binding.property().index();
      values[index] =
          switch (values[index]) {
            case LocalDate date -> date.atStartOfDay();
            case Instant time when binding.isLocalInt96() ->
                LocalDateTime.ofInstant(time, ZoneOffset.UTC);
            case UUID uuid -> uuid.toString();
            case byte[] bytes -> decodeText(binding.property(), bytes);
            case Long number when binding.isUnsigned() && number < 0 ->
                new BigDecimal(Long.toUnsignedString(number));
            case Integer number when binding.isUnsigned() -> Integer.toUnsignedLong(number);
            case null, default -> values[index];
          };
    }
    return rowMapper.completeTypedRow(values);
  }

  /** Impala and older writers store strings as binary with no annotation. */
  private static String decodeText(InputProperty property, byte[] bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new InvalidInputException(
          property.name() + " has bytes that are not UTF-8; convert the column to UTF-8 text");
    }
  }
}
