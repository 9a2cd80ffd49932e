package io.freshpipe.client;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes the rows and deletions of one write to a table. One thread uses an instance. */
public final class RowEncoder {
  private final EventEncoder encoder;
  private final StreamSchema table;
  private final String writeId;
  private long rowCount;

  /**
   * Where a topic has a row.
   *
   * @param source identifies the Kafka partition; at least {@link RowOrder#MIN_TOPIC_SOURCE}
   * @param timeMillis when the record was written there
   */
  public record TopicOrigin(long source, long offset, long timeMillis) {}

  /** Rows that another encoder with this {@code writeId} has encoded in this order are resends. */
  public RowEncoder(EventEncoder encoder, StreamSchema table, String writeId) {
    this.encoder = encoder;
    this.table = table;
    this.writeId = writeId;
  }

  /** Returns an id that no other write has. */
  public static String createWriteId() {
    UUID random = UUID.randomUUID();
    return Long.toUnsignedString(
        random.getMostSignificantBits() ^ random.getLeastSignificantBits(), Character.MAX_RADIX);
  }

  /** An invalid row has an error; this method does not throw. */
  public EncodedEvent encodeRow(
      Map<String, ? extends @Nullable Object> row, @Nullable TopicOrigin origin) {
    return encodeRecord(new HashMap<>(row), /* isDeletion= */ false, origin);
  }

  /** {@code version} must be present exactly if the table has a {@code version_field}. */
  public EncodedEvent encodeDeletion(
      Object key, OptionalLong version, @Nullable TopicOrigin origin) {
    Map<String, @Nullable Object> properties = new HashMap<>();
    properties.put(TableSchema.getKeyField(table).name(), key);
    TableSchema schema = Objects.requireNonNull(table.table());
    if (schema.hasVersionField() != version.isPresent()) {
      return EncodedEvent.createInvalid(
          version.isPresent()
              ? "table '" + table.name() + "' has no version_field, so a deletion takes no version"
              : "table '" + table.name() + "' has a version_field, so a deletion needs a version");
    }
    version.ifPresent(
        number -> properties.put(table.fields().get(schema.versionFieldIndex()).name(), number));
    return encodeRecord(properties, /* isDeletion= */ true, origin);
  }

  /** Reports the rows that the log accepted too late to have an effect as not applied. */
  public static List<WriteResult> rejectLateRows(
      StreamSchema table, List<EncodedEvent> rows, List<WriteResult> results) {
    if (Objects.requireNonNull(table.table()).hasVersionField()) {
      return results;
    }
    List<WriteResult> checked = new ArrayList<>(results);
    for (int i = 0; i < rows.size(); i++) {
      long delayMillis = results.get(i).sourceTime() - rows.get(i).getEventTime();
      if (rows.get(i).getError() == null && delayMillis > TableSchema.MAX_WRITE_DELAY_MILLIS) {
        checked.set(
            i,
            WriteResult.createFailure(
                WriteStatus.REJECTED,
                "the row reached the log after %d ms, and the limit is %d ms; write it again"
                    .formatted(delayMillis, TableSchema.MAX_WRITE_DELAY_MILLIS)));
      }
    }
    return Collections.unmodifiableList(checked);
  }

  private EncodedEvent encodeRecord(
      Map<String, @Nullable Object> properties, boolean isDeletion, @Nullable TopicOrigin origin) {
    putField(properties, TableSchema.DELETED_INDEX, isDeletion ? true : null);
    putField(properties, TableSchema.SOURCE_INDEX, origin == null ? null : origin.source());
    putField(properties, TableSchema.SEQUENCE_INDEX, origin == null ? null : origin.offset());
    properties.put(
        TableSchema.ID_PROPERTY,
        origin == null ? writeId + "-" + rowCount++ : origin.source() + "@" + origin.offset());
    long timeMillis = origin == null ? encoder.getClusterTimeMillis() : origin.timeMillis();
    properties.put(TableSchema.TIME_PROPERTY, Instant.ofEpochMilli(timeMillis));
    return encoder.encode(table.name(), properties);
  }

  private static void putField(
      Map<String, @Nullable Object> properties, int fieldIndex, @Nullable Object value) {
    properties.put(TableSchema.INTERNAL_FIELDS.get(fieldIndex).name(), value);
  }
}
