package io.freshpipe.cli.backfill;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventBuilder;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The column with the event time in epoch milliseconds, in the export of a stream that stores its
 * event time as a string field. That text can lack its zone or format. Every reader accepts the
 * column, since the file may be from another stream.
 */
public final class ExportedTimes {
  public static final String COLUMN_NAME = "freshpipe_event_time";

  /** The added time distinguishes it from a stream's own field of that name. */
  private static final StreamSchema.Field FIELD =
      new StreamSchema.Field(COLUMN_NAME, FieldType.LONG, /* addedTime= */ -1);

  private final InputMapping streamMapping;
  private final InputMapping fileMapping;
  private final @Nullable InputProperty column;

  ExportedTimes(StreamSchema stream) {
    this(stream, stream);
  }

  /** {@code projection} has the fields of {@code stream} that are read. */
  ExportedTimes(StreamSchema stream, StreamSchema projection) {
    streamMapping = new InputMapping(projection);
    if (!new InputMapping(stream).isKnownName(COLUMN_NAME)) {
      List<StreamSchema.Field> fields = new ArrayList<>(projection.fields());
      fields.add(FIELD);
      fileMapping = new InputMapping(projection.withFieldsAndKeys(fields, projection.keys()));
      column = fileMapping.getProperties().get(projection.fields().size());
    } else {
      fileMapping = streamMapping;
      column = null;
    }
  }

  public static boolean hasColumn(StreamSchema stream) {
    InputMapping mapping = new InputMapping(stream);
    return !mapping.getEventTime().isStoredAsTime() && !mapping.isKnownName(COLUMN_NAME);
  }

  /** Returns the index of the column in a {@link #getFileMapping}, or -1. */
  static int findColumnIndex(InputMapping fileMapping) {
    return fileMapping.getSchema().fields().indexOf(FIELD);
  }

  /** Returns the names of the properties of a {@link #getFileMapping}, without the column's. */
  static List<String> listStreamNames(InputMapping fileMapping) {
    int columnIndex = findColumnIndex(fileMapping);
    return fileMapping.getProperties().stream()
        .filter(property -> property.index() != columnIndex && !fileMapping.isInternal(property))
        .map(InputProperty::name)
        .toList();
  }

  /**
   * Returns whether the column has the event time of {@code mapping}, in an export with {@code
   * columnNames}. It has the time of the second column, and another stream may use another.
   */
  static boolean isEventTime(InputMapping mapping, Collection<String> columnNames) {
    return columnNames.stream()
        .skip(1)
        .limit(1)
        .anyMatch(name -> mapping.getEventTime().name().equals(mapping.findMatchedName(name)));
  }

  InputMapping getStreamMapping() {
    return streamMapping;
  }

  /** Returns the mapping with the column as the last field. */
  InputMapping getFileMapping() {
    return fileMapping;
  }

  /** Turns {@code values} of the file's mapping into the stream's, and returns the column's. */
  @Nullable Long removeTime(@Nullable Object[] values) {
    if (column == null) {
      return null;
    }
    int index = column.index();
    Long time = (Long) column.convertValue(values[index]);
    System.arraycopy(values, index + 1, values, index, values.length - index - 1);
    values[values.length - 1] = null;
    return time;
  }

  /** {@code values} are those of the file's mapping, and {@code builder} has the stream's. */
  EncodedEvent buildEvent(EventBuilder builder, @Nullable Object[] values, TimeParser timeParser) {
    Long time = removeTime(values);
    return builder.buildFromValues(
        values, (name, text) -> time != null ? time : timeParser.parseTime(name, text));
  }
}
