package io.freshpipe.cli.backfill;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventBuilder;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The column with the event time in epoch milliseconds, in the export of a stream that stores its
 * event time as a string field. That text can lack its zone or format.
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
    streamMapping = new InputMapping(stream);
    if (hasColumn(stream)) {
      List<StreamSchema.Field> fields = new ArrayList<>(stream.fields());
      fields.add(FIELD);
      fileMapping = new InputMapping(stream.withFieldsAndKeys(fields, stream.keys()));
      column = fileMapping.getProperties().get(stream.fields().size());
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

  InputMapping getStreamMapping() {
    return streamMapping;
  }

  /** Returns the mapping with the column as the last field. */
  InputMapping getFileMapping() {
    return fileMapping;
  }

  /** {@code values} are those of the file's mapping, and {@code builder} has the stream's. */
  EncodedEvent buildEvent(EventBuilder builder, @Nullable Object[] values, TimeParser timeParser) {
    if (column == null) {
      return builder.buildFromValues(values, timeParser::parseTime);
    }
    List<@Nullable Object> streamValues = new ArrayList<>();
    Collections.addAll(streamValues, values);
    Object time = column.convertValue(streamValues.remove(column.index()));
    return builder.buildFromValues(
        streamValues.toArray(),
        (name, text) -> time instanceof Long millis ? millis : timeParser.parseTime(name, text));
  }
}
