package io.freshpipe.server.topic;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.RowEncoder.TopicOrigin;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RowOrder;
import io.freshpipe.server.format.KeyDecoder;
import io.freshpipe.server.format.SchemaPendingException;
import io.freshpipe.server.format.ValueDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Turns a topic's records into a table's rows and deletions. One thread uses an instance. */
final class RowDecoder {
  private final ValueDecoder values;
  private final KeyDecoder keys;
  private final RowEncoder encoder;
  private final LongConsumer heapCounter;

  /** {@code hasOtherKey} is true if a tombstone with the record's key would not delete the row. */
  record Row(EncodedEvent event, boolean hasOtherKey) {}

  RowDecoder(
      StreamSchema table, ValueDecoder values, FreshpipeClient client, LongConsumer heapCounter) {
    this.values = values;
    this.heapCounter = heapCounter;
    keys = new KeyDecoder(values, table);
    encoder = client.newRowEncoder(table, "");
  }

  /**
   * Offsets are comparable within one Kafka partition, until a truncation reuses them. The result
   * is stored, so the hash must not change.
   */
  static long computeSource(String topicId, int partition, int resetCount) {
    CRC32C hash = new CRC32C();
    hash.update((topicId + " " + partition + " " + resetCount).getBytes(StandardCharsets.UTF_8));
    return RowOrder.MIN_TOPIC_SOURCE + hash.getValue();
  }

  StreamSchema getTable() {
    return keys.getTable();
  }

  /** Throws {@link InvalidInputException} or {@link SchemaPendingException}. */
  Row decodeRecord(byte @Nullable [] key, byte @Nullable [] value, TopicOrigin origin) {
    if (value == null) {
      if (key == null) {
        throw new InvalidInputException(
            "a tombstone needs a record key of at most " + BoundedRecord.MAX_KEY_BYTES + " bytes");
      }
      return new Row(
          encoder.encodeDeletion(keys.decodeKey(key, heapCounter), OptionalLong.empty(), origin),
          false);
    }
    EncodedEvent event =
        values.decodeValue(
            getTable(),
            ByteBuffer.wrap(value),
            heapCounter,
            properties -> encoder.encodeRow(addKeyField(properties, key), origin));
    return new Row(event, key != null && event.getError() == null && hasOtherKey(event, key));
  }

  /** Stream processors often store the key only as the record's. */
  private Map<String, @Nullable Object> addKeyField(
      Map<String, @Nullable Object> properties, byte @Nullable [] key) {
    if (key == null) {
      return properties;
    } else if (keys.hasKeyField(properties)) {
      keys.observeRow(key, properties);
      return properties;
    }
    Map<String, @Nullable Object> row = new HashMap<>(properties);
    row.put(TableSchema.getKeyField(getTable()).name(), keys.decodeKey(key, heapCounter));
    return row;
  }

  private boolean hasOtherKey(EncodedEvent row, byte[] key) {
    try {
      return !RecordCursor.openRecord(row.getRecords().getFirst().bytes())
          .decodeKey()
          .equals(keys.decodeKey(key, heapCounter).toString());
    } catch (InvalidInputException _) {
      return true;
    } catch (SchemaPendingException _) {
      // The row does not need the key's schema.
      return false;
    }
  }
}
