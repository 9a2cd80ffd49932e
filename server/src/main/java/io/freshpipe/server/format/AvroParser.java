package io.freshpipe.server.format;

import io.freshpipe.client.InvalidInputException;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Parses Avro records with their writer's schema. Avro's generic reader would allocate whatever
 * length a damaged record declares, so this class walks the schema with Avro's decoder.
 *
 * @param findMatchedName gives the stream's name that a dotted path fills, or null
 * @param eventTimeName the stream's name of the event time
 */
record AvroParser(
    Schema schema, Function<String, @Nullable String> findMatchedName, String eventTimeName)
    implements PayloadParser {
  /** A null takes no byte, so the payload's size does not limit the values. */
  private static final int MAX_VALUE_COUNT = 1_000_000;

  @Override
  @SuppressWarnings("unchecked") // Every map of the reader has this type.
  public Map<String, @Nullable Object> parsePayload(ByteBuffer payload, LongConsumer heapCounter) {
    BinaryDecoder decoder =
        DecoderFactory.get()
            .binaryDecoder(
                payload.array(),
                payload.arrayOffset() + payload.position(),
                payload.remaining(),
                null);
    try {
      Object value =
          new ValueReader(decoder, payload.remaining(), heapCounter, findMatchedName, eventTimeName)
              .readValue(schema, null, "", 0);
      if (!decoder.isEnd()) {
        throw new InvalidInputException("invalid Avro: bytes follow the record's last field");
      }
      if (!(value instanceof Map)) {
        throw new InvalidInputException("an event must be an Avro record");
      }
      return (Map<String, @Nullable Object>) value;
    } catch (EOFException e) {
      throw new InvalidInputException("invalid Avro: the record ends before its last field");
    } catch (IOException | AvroRuntimeException | UnsupportedOperationException e) {
      throw new InvalidInputException("invalid Avro: " + e.getMessage());
    }
  }

  private static final class ValueReader {
    private final BinaryDecoder decoder;
    private final int payloadBytes;
    private final LongConsumer heapCounter;
    private final Function<String, @Nullable String> findMatchedName;
    private final String eventTimeName;
    private int valueCount;

    ValueReader(
        BinaryDecoder decoder,
        int payloadBytes,
        LongConsumer heapCounter,
        Function<String, @Nullable String> findMatchedName,
        String eventTimeName) {
      this.decoder = decoder;
      this.payloadBytes = payloadBytes;
      this.heapCounter = heapCounter;
      this.findMatchedName = findMatchedName;
      this.eventTimeName = eventTimeName;
    }

    @Nullable Object readValue(Schema type, Schema.@Nullable Field field, String path, int depth)
        throws IOException {
      if (depth > MAX_DEPTH || ++valueCount > MAX_VALUE_COUNT) {
        throw new InvalidInputException(
            "the Avro record exceeds the limit of %d levels or %d values"
                .formatted(MAX_DEPTH, MAX_VALUE_COUNT));
      }
      return switch (type.getType()) {
        case NULL -> null;
        case BOOLEAN -> decoder.readBoolean();
        case INT -> AvroValues.convertInteger(decoder.readInt(), type, () -> isEventTime(path));
        case LONG -> AvroValues.convertInteger(decoder.readLong(), type, () -> isEventTime(path));
        case FLOAT -> decoder.readFloat();
        case DOUBLE -> decoder.readDouble();
        case STRING -> readText();
        case BYTES ->
            type.getLogicalType() instanceof LogicalTypes.BigDecimal
                ? readBigDecimal()
                : AvroValues.convertBytes(readBytes(decoder.readLong()), type, field);
        case FIXED -> AvroValues.convertBytes(readBytes(type.getFixedSize()), type, field);
        case ENUM -> readChoice(type.getEnumSymbols());
        case UNION -> readValue(readChoice(type.getTypes()), field, path, depth);
        case RECORD ->
            AvroValues.isVariableScaleDecimal(type)
                ? readVariableScaleDecimal()
                : readRecord(type, path, depth + 1);
        case MAP -> readMap(type.getValueType(), path, depth + 1);
        case ARRAY -> skipArray(type.getElementType(), path, depth + 1);
      };
    }

    private Map<String, @Nullable Object> readRecord(Schema type, String path, int depth)
        throws IOException {
      heapCounter.accept((long) MEMBER_BYTES * type.getFields().size());
      Map<String, @Nullable Object> members = HashMap.newHashMap(type.getFields().size());
      for (Schema.Field field : type.getFields()) {
        List<String> names = selectNames(type, field, path);
        Object value = readValue(field.schema(), field, joinPath(path, names.getFirst()), depth);
        names.forEach(name -> members.put(name, value));
      }
      return members;
    }

    /** A renamed field fills each of the stream's fields that has its name or a former one. */
    private List<String> selectNames(Schema record, Schema.Field field, String path) {
      if (field.aliases().isEmpty()) {
        return List.of(field.name());
      }
      List<String> candidates = new ArrayList<>(List.of(field.name()));
      field.aliases().stream()
          .filter(alias -> record.getField(alias) == null)
          .forEach(candidates::add);
      Map<String, String> namesByMatch = new LinkedHashMap<>();
      for (String name : candidates) {
        String match = findMatchedName.apply(joinPath(path, name));
        if (match != null && (name.equals(field.name()) || !hasFieldFor(match, record, path))) {
          namesByMatch.putIfAbsent(match, name);
        }
      }
      // A newer catalog encodes the event again, and may have any of the names.
      return namesByMatch.isEmpty()
          ? candidates.stream()
              .filter(name -> findMatchedName.apply(joinPath(path, name)) == null)
              .toList()
          : List.copyOf(namesByMatch.values());
    }

    private boolean isEventTime(String path) {
      return eventTimeName.equals(findMatchedName.apply(path));
    }

    private boolean hasFieldFor(String match, Schema record, String path) {
      return record.getFields().stream()
          .anyMatch(field -> match.equals(findMatchedName.apply(joinPath(path, field.name()))));
    }

    private BigDecimal readVariableScaleDecimal() throws IOException {
      int scale = decoder.readInt();
      return PayloadParser.decodeDecimal(readBytes(decoder.readLong()), scale);
    }

    private Map<String, @Nullable Object> readMap(Schema valueType, String path, int depth)
        throws IOException {
      Map<String, @Nullable Object> members = new HashMap<>();
      for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
        for (long i = 0; i < count; i++) {
          heapCounter.accept(MEMBER_BYTES);
          String name = readText().toString();
          members.put(name, readValue(valueType, null, joinPath(path, name), depth));
        }
      }
      return members;
    }

    /** No field takes an array, so its elements are not kept. */
    private List<?> skipArray(Schema elementType, String path, int depth) throws IOException {
      for (long count = decoder.readArrayStart(); count > 0; count = decoder.arrayNext()) {
        for (long i = 0; i < count; i++) {
          readValue(elementType, null, path, depth);
        }
      }
      return List.of();
    }

    private <T> T readChoice(List<T> choices) throws IOException {
      int index = decoder.readInt();
      if (index < 0 || index >= choices.size()) {
        throw new InvalidInputException(
            "invalid Avro: a union or enum with %d members has the index %d"
                .formatted(choices.size(), index));
      }
      return choices.get(index);
    }

    /** The value's bytes hold the unscaled value and then the scale, each in Avro's encoding. */
    private BigDecimal readBigDecimal() throws IOException {
      byte[] bytes = readBytes(decoder.readLong());
      BinaryDecoder content = DecoderFactory.get().binaryDecoder(bytes, null);
      byte[] unscaledValue =
          new ValueReader(content, bytes.length, heapCounter, findMatchedName, eventTimeName)
              .readBytes(content.readLong());
      return PayloadParser.decodeDecimal(unscaledValue, content.readInt());
    }

    private Object readText() throws IOException {
      return PayloadParser.decodeText(ByteBuffer.wrap(readBytes(decoder.readLong())));
    }

    private byte[] readBytes(long length) throws IOException {
      if (length < 0 || length > payloadBytes) {
        throw new InvalidInputException(
            "invalid Avro: a record of %d bytes has a value of %d bytes"
                .formatted(payloadBytes, length));
      }
      heapCounter.accept(2 * length);
      byte[] bytes = new byte[(int) length];
      decoder.readFixed(bytes);
      return bytes;
    }
  }

  /** A path stops growing beyond the length of any field's name. */
  private static String joinPath(String path, String name) {
    int maxLength = 1024;
    return path.isEmpty() ? name : path.length() > maxLength ? path : path + "." + name;
  }
}
