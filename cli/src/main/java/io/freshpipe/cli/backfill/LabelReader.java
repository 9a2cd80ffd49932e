package io.freshpipe.cli.backfill;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.NumberLiteral;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.json.EventParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the file or directory of {@code training-set --events}, as an import would. */
public final class LabelReader {
  /**
   * One row.
   *
   * @param rowNumber from 1, across all files
   * @param keys in the stream's order; empty if the row has no id, time or key
   * @param cells the other values, apart from the columns of a Parquet file
   */
  public record Label(
      long rowNumber,
      String eventId,
      long eventTime,
      Map<StreamSchema.KeyBinding, String> keys,
      Map<String, @Nullable LabelCell> cells) {}

  /** Stores a row. */
  public interface LabelSink {
    void addLabel(Label label) throws SQLException;
  }

  private final Path path;
  private final InputOptions options;
  private final List<Path> files;
  private final List<Path> parquetFiles = new ArrayList<>();
  private boolean isPointDecimal;
  private long rowCount;

  public LabelReader(Path path, InputOptions options) throws IOException {
    this.path = path;
    this.options = options;
    options.isLookup = true;
    isPointDecimal = options.decimalMark == InputOptions.DecimalMark.POINT;
    files = Datasets.listFiles(List.of(path));
  }

  public Path getPath() {
    return path;
  }

  /** Returns text that changes with the files, and with the options that affect ids and keys. */
  public String describeInput() throws IOException {
    List<@Nullable Object> parts =
        new ArrayList<>(
            Arrays.<@Nullable Object>asList(
                options.timeZone,
                options.timeFormat,
                options.decimalMark,
                options.skippedLineCount,
                options.escapeMode,
                options.nullValues,
                options.stringMode,
                options.encoding,
                options.hasIntegerKeys,
                options.numberUnits,
                options.eventIdFields,
                options.idTimeForm));
    for (Path file : files) {
      // Nothing identifies the content of a pipe, so its job never resumes.
      parts.add(
          Files.isRegularFile(file)
              ? List.of(file.toRealPath(), Files.getLastModifiedTime(file), Files.size(file))
              : UUID.randomUUID());
    }
    return parts.toString();
  }

  /** Returns the Parquet files that {@link #readLabels} has read: all files, or none. */
  public List<Path> getParquetFiles() {
    return parquetFiles;
  }

  /** Returns whether the options or an export's marker say that 1.250 is 1.25. */
  public boolean isPointDecimal() {
    return isPointDecimal;
  }

  /** Returns whether the options say that 1,250 is 1.25, and no export's marker contradicts. */
  public boolean isCommaDecimal() {
    return options.decimalMark == InputOptions.DecimalMark.COMMA && !isPointDecimal;
  }

  /** Returns those of {@code names} that are not the event's id, its time or a key. */
  public static List<String> listOtherNames(StreamSchema stream, Collection<String> names) {
    Map<String, String> columns = new LinkedHashMap<>();
    names.forEach(name -> columns.put(name, name));
    return createMappings(stream).getFileMapping().matchNames(columns).unknownNames();
  }

  /** Reads all rows. {@code nameSink} gets the other columns of each CSV file, even with no row. */
  public void readLabels(StreamSchema stream, Consumer<String> nameSink, LabelSink labelSink)
      throws SQLException {
    ExportedTimes times = createMappings(stream);
    InputMapping mapping = times.getFileMapping();
    DecimalMarkScan decimalMarks = new DecimalMarkScan(List.of(), mapping, options);
    for (Path file : files) {
      try (FileContent content = new FileContent(file);
          RowSource source =
              RowSources.openFile(
                  new SourceFile(content, mapping, options, decimalMarks, _ -> {}))) {
        if (source instanceof ParquetSource) {
          parquetFiles.add(file);
        } else if (source instanceof CsvSource csv) {
          csv.getColumns().listOtherCells(List.of()).keySet().forEach(nameSink);
          isPointDecimal |= csv.isExport() && files.size() == 1;
        }
        Map<String, @Nullable LabelCell> directoryCells = readDirectoryCells(stream, file);
        for (Row row = source.readRow(); row != null; row = source.readRow()) {
          rowCount++;
          try {
            labelSink.addLabel(convertRow(stream, times, row, directoryCells));
          } catch (InvalidInputException e) {
            throw new CommandException(
                "%s, row %d (line %d): %s".formatted(file, rowCount, row.line(), e.getMessage()),
                e);
          }
        }
      } catch (IOException | InvalidInputException e) {
        throw new CommandException("cannot read " + file + ": " + e.getMessage(), e);
      }
    }
    if (!parquetFiles.isEmpty() && parquetFiles.size() < files.size()) {
      throw new CommandException(
          path + ": the directory has both Parquet and text files; expected one format");
    }
  }

  /** Returns mappings of only the id, the time and the keys, so no other column is converted. */
  private static ExportedTimes createMappings(StreamSchema stream) {
    List<StreamSchema.Field> fields = new ArrayList<>();
    List<StreamSchema.KeyBinding> keys = new ArrayList<>();
    for (StreamSchema.KeyBinding key : stream.keys()) {
      StreamSchema.Field field = stream.fields().get(key.fieldIndex());
      if (!fields.contains(field)) {
        fields.add(field);
      }
      keys.add(new StreamSchema.KeyBinding(key.entityId(), key.entity(), fields.indexOf(field)));
    }
    stream.fields().stream()
        .filter(field -> field.name().equals(stream.eventIdField()) && !fields.contains(field))
        .findFirst()
        .ifPresent(fields::add);
    return new ExportedTimes(
        stream,
        new StreamSchema(
            stream.id(),
            stream.name(),
            stream.retentionMillis(),
            fields,
            keys,
            stream.eventIdField(),
            stream.eventTimeField(),
            List.of()));
  }

  /** Returns the other values of the partition directories between the input and {@code file}. */
  private Map<String, @Nullable LabelCell> readDirectoryCells(StreamSchema stream, Path file) {
    Map<String, @Nullable LabelCell> cells = new LinkedHashMap<>();
    Map<String, @Nullable String> values =
        Datasets.readPartitionValues(Path.of("/").resolve(path.relativize(file)));
    for (String name : listOtherNames(stream, values.keySet())) {
      String text = values.get(name);
      cells.put(name, text == null ? null : new LabelCell(LabelCell.Form.UNTYPED, text));
    }
    return cells;
  }

  /** Converts {@code values} in place. An invalid key becomes null if another key is valid. */
  private static void convertValues(InputMapping mapping, @Nullable Object[] values) {
    InvalidInputException keyError = null;
    boolean hasKey = false;
    for (InputProperty property : mapping.getProperties()) {
      boolean isKey = property.role() == InputProperty.Role.KEY;
      try {
        if (values[property.index()] instanceof InvalidInputException e) {
          throw e;
        }
        // Python writes a missing value as NaN, whose text must not become an id or a key.
        values[property.index()] =
            values[property.index()] instanceof NumberLiteral number && number.text().equals("NaN")
                ? null
                : property.convertValue(values[property.index()]);
        hasKey |= isKey && values[property.index()] != null;
      } catch (InvalidInputException e) {
        if (!isKey) {
          throw e;
        }
        values[property.index()] = null;
        keyError = Objects.requireNonNullElse(keyError, e);
      }
    }
    if (keyError != null && !hasKey) {
      throw keyError;
    }
  }

  private Label convertRow(
      StreamSchema stream,
      ExportedTimes times,
      Row row,
      Map<String, @Nullable LabelCell> directoryCells) {
    @Nullable Object[] values = row.converter().get();
    Long exportedTime = times.removeTime(values);
    InputMapping mapping = times.getStreamMapping();
    convertValues(mapping, values);
    Map<String, @Nullable LabelCell> cells = new LinkedHashMap<>(row.otherCells().get());
    directoryCells.keySet().stream()
        .filter(name -> !cells.containsKey(name))
        .toList()
        .forEach(name -> cells.put(name, directoryCells.get(name)));
    cells.forEach(
        (name, cell) -> {
          if (cell != null && !EventParser.isWellFormed(cell.text())) {
            throw new InvalidInputException("column '" + name + "' has an unpaired surrogate");
          }
        });
    if (Arrays.stream(values).allMatch(Objects::isNull)) {
      return new Label(rowCount, "", 0, Map.of(), cells);
    }
    Object eventId = values[mapping.getEventId().index()];
    Object time = exportedTime != null ? exportedTime : values[mapping.getEventTime().index()];
    if (eventId == null || time == null) {
      throw new InvalidInputException("the event's id or time is missing");
    }
    Map<StreamSchema.KeyBinding, String> keys = new LinkedHashMap<>();
    for (int index = 0; index < stream.keys().size(); index++) {
      Object key = values[mapping.getSchema().keys().get(index).fieldIndex()];
      if (key != null) {
        keys.put(stream.keys().get(index), key.toString());
      }
    }
    if (keys.isEmpty()) {
      throw new InvalidInputException(
          "one of the keys %s is required to find the event"
              .formatted(
                  stream.keys().stream()
                      .map(key -> stream.fields().get(key.fieldIndex()).name())
                      .toList()));
    }
    long eventTime =
        time instanceof Long millis
            ? millis
            : new TimeParser(options).parseTime(stream.eventTimeField(), time.toString());
    return new Label(rowCount, eventId.toString(), eventTime, keys, cells);
  }
}
