package io.freshpipe.server.format;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.server.json.EventParser;
import io.freshpipe.server.json.ParsedEvent;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the key of a Kafka record, which names the row that a tombstone deletes. */
public final class KeyDecoder {
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  private final ValueDecoder values;
  private final InputMapping mapping;
  private final InputProperty keyProperty;

  // Whether the last row's record key was a binary integer; null before the first row.
  private @Nullable Boolean hasBinaryKeys;

  public KeyDecoder(ValueDecoder values, StreamSchema table) {
    this.values = values.createKeyDecoder();
    mapping = new InputMapping(table);
    keyProperty = mapping.getProperties().get(table.keys().getFirst().fieldIndex());
  }

  public StreamSchema getTable() {
    return mapping.getSchema();
  }

  /** Returns whether a row's {@code properties} have a value for the key field. */
  public boolean hasKeyField(Map<String, @Nullable Object> properties) {
    return properties.get(keyProperty.name()) != null
        || mapping.matchNames(properties).values()[keyProperty.index()] != null;
  }

  /** Learns the producer's encoding from a row whose {@code properties} have the key field. */
  public void observeRow(byte[] key, Map<String, @Nullable Object> properties) {
    if (keyProperty.type() == FieldType.LONG) {
      Object rowKey =
          keyProperty.convertValue(mapping.matchNames(properties).values()[keyProperty.index()]);
      hasBinaryKeys =
          key.length == Long.BYTES && Objects.equals(rowKey, ByteBuffer.wrap(key).getLong());
    }
  }

  /**
   * Returns the value of the table's key field, as a String or a Long.
   *
   * @throws InvalidInputException if {@code key} has none
   * @throws SchemaPendingException if the call must be repeated
   */
  public Object decodeKey(byte[] key, LongConsumer heapCounter) {
    Object value = keyProperty.convertValue(parseKey(key, heapCounter));
    if (value == null) {
      throw new InvalidInputException("the record's key has no value for " + keyProperty.name());
    }
    return value;
  }

  private @Nullable Object parseKey(byte[] key, LongConsumer heapCounter) {
    ByteBuffer buffer = ByteBuffer.wrap(key);
    if (!isBinaryInteger(key)) {
      return parseSerializedKey(key, heapCounter);
    }
    long number = key.length == Long.BYTES ? buffer.getLong(0) : buffer.getInt(0);
    if (!ValueDecoder.hasPrefix(buffer)
        || buffer.getInt(1) == 0
        || Boolean.TRUE.equals(hasBinaryKeys)) {
      return number;
    }
    // From 2^24 on, a binary long also reads as a schema id and three bytes.
    try {
      return keyProperty.convertValue(parseSerializedKey(key, heapCounter));
    } catch (InvalidInputException _) {
      return number;
    } catch (SchemaPendingException e) {
      if (hasBinaryKeys != null || e.getUnusableSchemaId() == null) {
        throw e;
      }
      return number;
    }
  }

  private @Nullable Object parseSerializedKey(byte[] key, LongConsumer heapCounter) {
    ByteBuffer buffer = ByteBuffer.wrap(key);
    boolean isJson = getTable().getTopic().format() == StreamTopic.Format.JSON;
    boolean hasPrefix = ValueDecoder.hasPrefix(buffer);
    if (hasPrefix && !isJson) {
      Object primitive = values.decodeAvroPrimitive(getTable(), buffer);
      return primitive != null ? primitive : parseObject(buffer, heapCounter);
    }
    String text =
        decodeText(
            hasPrefix
                ? buffer.slice(1 + Integer.BYTES, key.length - 1 - Integer.BYTES)
                : buffer.slice());
    if (text.startsWith("{")) {
      return parseObject(buffer, heapCounter);
    }
    return text.startsWith("\"")
            && EventParser.parseEvent("{\"key\":" + text + "}") instanceof ParsedEvent.Valid valid
        ? valid.properties().get("key")
        : text;
  }

  /** Kafka's {@code LongSerializer} and {@code IntegerSerializer} write big-endian numbers. */
  private boolean isBinaryInteger(byte[] key) {
    return keyProperty.type() == FieldType.LONG
        && (key.length == Long.BYTES || key.length == Integer.BYTES)
        && key[0] != '{'
        && key[0] != '"'
        && !INTEGER.matcher(new String(key, StandardCharsets.ISO_8859_1)).matches();
  }

  private @Nullable Object parseObject(ByteBuffer key, LongConsumer heapCounter) {
    @Nullable Object[] value = new Object[1];
    String error =
        values
            .decodeValue(
                getTable(),
                key,
                heapCounter,
                properties -> {
                  value[0] = mapping.matchNames(properties).values()[keyProperty.index()];
                  return EncodedEvent.createInvalid("it lacks the field " + keyProperty.name());
                })
            .getError();
    if (value[0] == null) {
      throw new InvalidInputException("the record's key is invalid: " + error);
    }
    return value[0];
  }

  private static String decodeText(ByteBuffer bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException _) {
      throw new InvalidInputException("the record's key is not UTF-8");
    }
  }
}
