package io.freshpipe.server.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.freshpipe.client.InvalidInputException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses a list of message indexes, and then the Protobuf message of {@code file} that they select.
 */
record ProtobufParser(FileDescriptor file) implements PayloadParser {
  /** A {@link DynamicMessage} has objects for a field of two bytes. */
  private static final long HEAP_BYTES_PER_BYTE = 32;

  private static final long HEAP_BYTES_PER_TEXT_BYTE = 4;

  @Override
  public Map<String, @Nullable Object> parsePayload(ByteBuffer payload, LongConsumer heapCounter) {

    CodedInputStream input = CodedInputStream.newInstance(payload);
    input.setRecursionLimit(MAX_DEPTH);
    try {
      heapCounter.accept(estimateHeapBytes(payload));
      return convertMessage(DynamicMessage.parseFrom(readMessageType(input), input), heapCounter);
    } catch (IOException e) {
      throw new InvalidInputException("invalid Protobuf: " + e.getMessage());
    }
  }

  /** Top-level text takes little more than its own size. */
  private long estimateHeapBytes(ByteBuffer payload) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(payload);
    Descriptor type = readMessageType(input);
    long byteCount = 0;
    while (!input.isAtEnd()) {
      int start = input.getTotalBytesRead();
      int tag = input.readTag();
      input.skipField(tag);
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean isText =
          field != null
              && !field.isRepeated()
              && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
              && (field.getType() == FieldDescriptor.Type.STRING
                  || field.getType() == FieldDescriptor.Type.BYTES);
      byteCount +=
          (isText ? HEAP_BYTES_PER_TEXT_BYTE : HEAP_BYTES_PER_BYTE)
              * (input.getTotalBytesRead() - start);
    }
    return byteCount;
  }

  private Descriptor readMessageType(CodedInputStream input) throws IOException {
    // An empty list means the first message.
    int indexCount = input.readSInt32();
    Descriptor type =
        selectMessage(file.getMessageTypes(), indexCount > 0 ? input.readSInt32() : indexCount);
    for (int i = 1; i < indexCount; i++) {
      type = selectMessage(type.getNestedTypes(), input.readSInt32());
    }
    return type;
  }

  private static Descriptor selectMessage(List<Descriptor> types, int index) {
    if (index < 0 || index >= types.size()) {
      throw new InvalidInputException(
          "invalid Protobuf: the message index is %d, but the schema has %d messages"
              .formatted(index, types.size()));
    }
    return types.get(index);
  }

  private static Map<String, @Nullable Object> convertMessage(
      Message message, LongConsumer heapCounter) {
    List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
    heapCounter.accept((long) MEMBER_BYTES * fields.size());
    Map<String, @Nullable Object> members = HashMap.newHashMap(fields.size());
    fields.forEach(
        field -> members.put(field.getName(), convertField(message, field, heapCounter)));
    return members;
  }

  private static @Nullable Object convertField(
      Message message, FieldDescriptor field, LongConsumer heapCounter) {
    if (field.isMapField()) {
      Map<String, @Nullable Object> members = new HashMap<>();
      for (Object entry : (List<?>) message.getField(field)) {
        Map<String, @Nullable Object> pair = convertMessage((Message) entry, heapCounter);
        members.put(String.valueOf(pair.get("key")), pair.get("value"));
      }
      return members;
    } else if (field.isRepeated()) {
      return List.of();
    } else if (field.hasPresence() && !field.hasDefaultValue() && !message.hasField(field)) {
      return null;
    }
    Object value = message.getField(field);
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
      case UINT64, FIXED64 ->
          (Long) value < 0 ? new BigInteger(Long.toUnsignedString((Long) value)) : value;
      case BYTES -> PayloadParser.decodeText(((ByteString) value).asReadOnlyByteBuffer());
      case ENUM -> convertEnum((EnumValueDescriptor) value);
      case MESSAGE, GROUP -> convertNestedMessage((Message) value, heapCounter);
      default -> value;
    };
  }

  private static Object convertEnum(EnumValueDescriptor value) {
    return value.getType().findValueByNumber(value.getNumber()) == null
        ? value.getNumber()
        : value.getName();
  }

  private static @Nullable Object convertNestedMessage(Message message, LongConsumer heapCounter) {
    Descriptor type = message.getDescriptorForType();
    if (!ProtobufSchemas.isBuiltIn(type.getFile())) {
      return convertMessage(message, heapCounter);
    }
    IntFunction<Object> getField = number -> message.getField(type.findFieldByNumber(number));
    try {
      return switch (type.getFile().getName()) {
        case "google/protobuf/wrappers.proto" ->
            convertField(message, type.findFieldByNumber(1), heapCounter);
        case "google/protobuf/timestamp.proto" ->
            Instant.ofEpochSecond((Long) getField.apply(1), (Integer) getField.apply(2));
        case "google/type/decimal.proto" -> getField.apply(1);
        case ProtobufSchemas.CONFLUENT_DECIMAL_FILE ->
            PayloadParser.decodeDecimal(
                ((ByteString) getField.apply(1)).toByteArray(), (Integer) getField.apply(3));
        default -> convertMessage(message, heapCounter);
      };
    } catch (DateTimeException | ArithmeticException e) {
      throw new InvalidInputException("invalid Protobuf timestamp: " + e.getMessage());
    }
  }
}
