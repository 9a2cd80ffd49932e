package io.freshpipe.cli.backfill;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Reads the top-level columns of a Parquet file that the stream names. */
final class ParquetSource implements RowSource {
  // The field keeps the logger, and so its level, from being collected.
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private record Binding(Column column, String heading, boolean isUnsigned) {}

  private final ParquetFileReader file;
  private final RowReader rows;
  private final List<Binding> bindings = new ArrayList<>();
  private final TimeParser timeParser;
  private long rowCount;

  ParquetSource(Path path, StreamSchema schema, InputOptions options, Consumer<String> warningSink)
      throws IOException {
    this.timeParser = new TimeParser(schema.eventTimeField(), options);
    this.file = ParquetFileReader.open(InputFile.of(path));
    try {
      List<SchemaNode> nodes = file.getFileSchema().getRootNode().children();
      List<@Nullable Column> columns =
          Column.mapHeadings(schema, nodes.stream().map(SchemaNode::name).toList(), warningSink);
      for (int index = 0; index < nodes.size(); index++) {
        Column column = columns.get(index);
        if (column != null) {
          bindings.add(bindColumn(column, nodes.get(index)));
        }
      }
      this.rows =
          file.buildRowReader()
              .projection(
                  ColumnProjection.columns(
                      bindings.stream().map(Binding::heading).toArray(String[]::new)))
              .build();
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    @Nullable Object[] values = new Object[bindings.size()];
    long characterCount = 0;
    try {
      if (!rows.hasNext()) {
        return null;
      }
      rows.next();
      for (int index = 0; index < values.length; index++) {
        values[index] = rows.getValue(bindings.get(index).heading());
        characterCount += values[index] instanceof String text ? text.length() : 0;
      }
    } catch (RuntimeException e) {
      throw new IOException(
          "the Parquet data after row " + rowCount + " cannot be decoded: " + e.getMessage(), e);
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

  private static Binding bindColumn(Column column, SchemaNode node) throws IOException {
    if (!(node instanceof SchemaNode.PrimitiveNode primitive) || node.maxRepetitionLevel() > 0) {
      throw new IOException(
          "column '"
              + node.name()
              + "' is nested or repeated, but field '"
              + column.name()
              + "' is a scalar");
    }
    return new Binding(
        column,
        node.name(),
        primitive.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned());
  }

  private Map<String, @Nullable Object> convertValues(@Nullable Object[] values) {
    Map<String, @Nullable Object> properties = HashMap.newHashMap(values.length);
    for (int index = 0; index < values.length; index++) {
      Binding binding = bindings.get(index);
      Object value = values[index];
      properties.put(binding.column().name(), value == null ? null : convertValue(binding, value));
    }
    return properties;
  }

  private Object convertValue(Binding binding, Object value) {
    Column column = binding.column();
    boolean isTime = column.isParsedAsTime();
    return switch (value) {
      case Instant instant when isTime -> instant.toEpochMilli();
      case LocalDateTime time when isTime -> timeParser.convertLocalTime(time, time.toString());
      case LocalDate date when isTime ->
          timeParser.convertLocalTime(date.atStartOfDay(), date.toString());
      case String text when isTime -> timeParser.parseTime(text);
      case String _, Boolean _ -> value;
      case UUID uuid -> uuid.toString();
      case Long number when binding.isUnsigned() && number < 0 ->
          new BigDecimal(Long.toUnsignedString(number));
      case Integer number when binding.isUnsigned() -> Integer.toUnsignedLong(number);
      case Long _, Integer _, Short _, Byte _ -> ((Number) value).longValue();
      case Number _ -> value;
      default ->
          throw new InvalidRowException(
              "column '%s' holds a %s, which field '%s' cannot take; cast the column"
                  .formatted(binding.heading(), value.getClass().getSimpleName(), column.name()));
    };
  }
}
