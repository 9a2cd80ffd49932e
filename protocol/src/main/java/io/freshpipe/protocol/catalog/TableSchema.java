package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.catalog.StreamSchema.Field;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Marks a stream as the log of a table, which has one key and one view of the same name. The
 * stream's first fields are {@link #INTERNAL_FIELDS}, and the table's own follow. See
 * journal/tables.md.
 *
 * @param versionFieldIndex the field whose highest value wins, or {@link #NO_VERSION_FIELD}
 */
public record TableSchema(int versionFieldIndex) {
  public static final int NO_VERSION_FIELD = 0;

  /** Starts every internal name, and no name of a table's field. */
  public static final String INTERNAL_PREFIX = "$";

  /** Precedes the table's name in the entity of a table that names none. */
  public static final String ENTITY_PREFIX = "table:";

  public static final String ID_PROPERTY = "$id";
  public static final String TIME_PROPERTY = "$time";

  /** The last feature of the table's view. */
  public static final String EXISTS_FEATURE = "$exists";

  /** True in a deletion, and otherwise null. */
  public static final int DELETED_INDEX = 0;

  /** Identifies the Kafka partition of a topic's record. It is null in any other. */
  public static final int SOURCE_INDEX = 1;

  /** The Kafka offset of a topic's record. */
  public static final int SEQUENCE_INDEX = 2;

  public static final List<Field> INTERNAL_FIELDS =
      List.of(
          new Field("$deleted", FieldType.BOOLEAN),
          new Field("$source", FieldType.LONG),
          new Field("$sequence", FieldType.LONG));

  /** The limit on a stream's fields, with the internal ones. */
  public static final int MAX_FIELD_COUNT = 1024;

  /** The longest duration of a pipeline file. No record of a table expires. */
  public static final long RETENTION_MILLIS = TimeUnit.DAYS.toMillis(36_500);

  /**
   * A write with neither version nor offset has no effect if the log accepts it more than this long
   * after its client encoded it. Until then, compaction keeps the copy that shows it to be a
   * resend.
   */
  public static final long MAX_WRITE_DELAY_MILLIS = 150_000;

  public boolean hasVersionField() {
    return versionFieldIndex != NO_VERSION_FIELD;
  }

  /** Returns the fields that the pipeline file declares for the table of {@code stream}. */
  public static List<Field> listRowFields(StreamSchema stream) {
    return stream.fields().subList(INTERNAL_FIELDS.size(), stream.fields().size());
  }

  public static Field getKeyField(StreamSchema stream) {
    return stream.fields().get(stream.keys().get(0).fieldIndex());
  }

  /** Returns the entity that the pipeline file names, or null. */
  public static @Nullable String findEntity(StreamSchema stream) {
    String entity = stream.keys().get(0).entity();
    return entity.startsWith(ENTITY_PREFIX) ? null : entity;
  }

  /** Returns whether {@code view} is the one through which a table is read. */
  public static boolean isTableView(ViewDefinition view) {
    List<ViewDefinition.Feature> features = view.features();
    return !features.isEmpty() && features.get(features.size() - 1).name().equals(EXISTS_FEATURE);
  }

  /** Returns the error for a use of {@code table} as a stream. */
  public static String describeUseAsStream(String table) {
    return "'%s' is a table, not a stream; write its rows with POST /v1/tables/%1$s/rows, a client's table methods or 'freshpipe table load'"
        .formatted(table);
  }
}
