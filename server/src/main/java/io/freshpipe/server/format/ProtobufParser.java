package io.freshpipe.server.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.freshpipe.client.InputProperty;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.record.InputRules;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses a list of message indexes, and then the Protobuf message of {@code file} that they select.
 */
final class ProtobufParser implements PayloadParser {
  /** A {@link DynamicMessage} has objects for a field of two bytes. */
  private static final long HEAP_BYTES_PER_BYTE = 32;

  private static final long HEAP_BYTES_PER_TEXT_BYTE = 4;

  /**
   * The nested types that a message index may count. The first is what the schema's text declares,
   * as in Confluent's Java serializer. Other serializers count all map entries, and normalization
   * removes them.
   */
  private static final List<Predicate<Descriptor>> INDEXED_TYPE_FILTERS =
      List.of(
          type -> !type.getName().endsWith(ProtobufText.MAP_ENTRY_SUFFIX),
          _ -> true,
          type -> !type.getOptions().getMapEntry());

  private static final String STRUCT_FILE = "google/protobuf/struct.proto";
  private static final Pattern VALUE_PATH =
      Pattern.compile("(?i).+\\.(string|number|bool|null)[-_ ]*value");

  private final FileDescriptor file;
  private final boolean importsStruct;
  private final ExtensionRegistry extensions = ExtensionRegistry.newInstance();
  private final Map<Descriptor, List<FieldDescriptor>> extensionsByType = new HashMap<>();

  /** A field of a {@code Value} message, and the path of that message in the JSON form. */
  private record ValueField(List<String> jsonPath, @Nullable Object value) {
    ValueField prependName(String name) {
      return new ValueField(Stream.concat(Stream.of(name), jsonPath.stream()).toList(), value);
    }

    ValueField prependField(FieldDescriptor field) {
      return field.getFile().getName().equals(STRUCT_FILE) ? this : prependName(field.getName());
    }
  }

  ProtobufParser(FileDescriptor file) {
    this.file = file;
    Set<FileDescriptor> files = new HashSet<>();
    addExtensions(file, files);
    importsStruct = files.stream().anyMatch(each -> each.getName().equals(STRUCT_FILE));
  }

  @Override
  public Map<String, @Nullable Object> parsePayload(ByteBuffer payload, LongConsumer heapCounter) {
    return convertMessage(readMessage(payload, heapCounter), heapCounter);
  }

  /**
   * Returns a parser that also fills those of {@code inputs} that name a field of a {@code Value}
   * message, such as {@code attrs.fields.channel.string_value}.
   */
  PayloadParser withValuePaths(List<InputProperty> inputs) {
    if (!importsStruct) {
      return this;
    }
    return (payload, heapCounter) -> {
      Message message = readMessage(payload, heapCounter);
      Map<String, @Nullable Object> members = convertMessage(message, heapCounter);
      for (InputProperty input : inputs) {
        if (VALUE_PATH.matcher(input.name()).matches()) {
          ValueField found = findValueField(message, input.name(), name -> name, heapCounter);
          if (found == null) {
            found =
                findValueField(
                    message,
                    InputRules.normalizeName(input.name()),
                    InputRules::normalizeName,
                    heapCounter);
          }
          if (found != null) {
            String jsonName = InputRules.normalizeName(String.join(".", found.jsonPath()));
            if (inputs.stream()
                .noneMatch(other -> InputRules.normalizeName(other.name()).equals(jsonName))) {
              // Otherwise the JSON form of the same value would be an unknown field.
              removeMember(members, found.jsonPath());
            }
            members.put(input.name(), found.value());
          }
        }
      }
      return members;
    };
  }

  /** Removes the member at {@code path}, and the maps that this empties. */
  private static void removeMember(Map<?, ?> members, List<String> path) {
    if (path.size() > 1 && members.get(path.getFirst()) instanceof Map<?, ?> nested) {
      removeMember(nested, path.subList(1, path.size()));
      if (nested.isEmpty()) {
        members.remove(path.getFirst());
      }
    } else if (path.size() == 1) {
      members.remove(path.getFirst());
    }
  }

  /** Returns null unless {@code path} names a field of a {@code Value} that has it, or is null. */
  private @Nullable ValueField findValueField(
      Message message, String path, UnaryOperator<String> normalizer, LongConsumer heapCounter) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      String name = normalizer.apply(field.getName());
      if (path.equals(name) && field.getFile().getName().equals(STRUCT_FILE)) {
        Object value = convertField(message, field, heapCounter);
        return value == null && convertNestedMessage(message, heapCounter) != null
            ? null
            : new ValueField(List.of(), value);
      } else if (!path.startsWith(name + ".")) {
        continue;
      }
      String remainingPath = path.substring(name.length() + 1);
      if (field.isMapField()) {
        // The last entry of a key wins.
        for (Object element : ((List<?>) message.getField(field)).reversed()) {
          Message entry = (Message) element;
          String key = String.valueOf(entry.getField(field.getMessageType().findFieldByNumber(1)));
          String prefix = normalizer.apply(key + ".");
          if (remainingPath.startsWith(prefix)
              && entry.getField(field.getMessageType().findFieldByNumber(2))
                  instanceof Message nested) {
            ValueField found =
                findValueField(
                    nested, remainingPath.substring(prefix.length()), normalizer, heapCounter);
            if (found != null) {
              return found.prependName(key).prependField(field);
            }
          }
        }
      } else if (message.getField(field) instanceof Message nested && message.hasField(field)) {
        ValueField found = findValueField(nested, remainingPath, normalizer, heapCounter);
        return found == null ? null : found.prependField(field);
      }
    }
    return null;
  }

  private Message readMessage(ByteBuffer payload, LongConsumer heapCounter) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(payload);
      List<Descriptor> types = readMessageTypes(input);
      ByteBuffer body = payload.slice().position(input.getTotalBytesRead());
      for (Descriptor type : types.size() > 1 ? types : List.<Descriptor>of()) {
        Message message = tryParseKnownFields(type, body, heapCounter);
        if (message != null) {
          return message;
        }
      }
      return parseMessage(types.getFirst(), body, heapCounter);
    } catch (IOException e) {
      throw new InvalidInputException("invalid Protobuf: " + e.getMessage());
    }
  }

  private void addExtensions(FileDescriptor declaringFile, Set<FileDescriptor> visitedFiles) {
    if (visitedFiles.add(declaringFile)) {
      addExtensions(declaringFile.getExtensions(), declaringFile.getMessageTypes());
      declaringFile.getDependencies().forEach(imported -> addExtensions(imported, visitedFiles));
    }
  }

  private void addExtensions(List<FieldDescriptor> fields, List<Descriptor> scopes) {
    for (FieldDescriptor field : fields) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        extensions.add(field, DynamicMessage.getDefaultInstance(field.getMessageType()));
      } else {
        extensions.add(field);
      }
      extensionsByType
          .computeIfAbsent(field.getContainingType(), _ -> new ArrayList<>())
          .add(field);
    }
    scopes.forEach(scope -> addExtensions(scope.getExtensions(), scope.getNestedTypes()));
  }

  /** Returns null unless {@code type} declares every field of {@code body}. */
  private @Nullable Message tryParseKnownFields(
      Descriptor type, ByteBuffer body, LongConsumer heapCounter) {
    try {
      Message message = parseMessage(type, body, heapCounter);
      return message.getUnknownFields().isEmpty() ? message : null;
    } catch (IOException _) {
      return null;
    }
  }

  private Message parseMessage(Descriptor type, ByteBuffer body, LongConsumer heapCounter)
      throws IOException {
    heapCounter.accept(estimateHeapBytes(type, body));
    CodedInputStream input = CodedInputStream.newInstance(body);
    input.setRecursionLimit(MAX_DEPTH);
    return DynamicMessage.parseFrom(type, input, extensions);
  }

  /** Top-level text takes little more than its own size. */
  private static long estimateHeapBytes(Descriptor type, ByteBuffer body) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(body);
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

  /** Returns the messages that the indexes may select, the likeliest first. */
  private List<Descriptor> readMessageTypes(CodedInputStream input) throws IOException {
    int indexCount = input.readSInt32();
    if (indexCount < 0 || indexCount > MAX_DEPTH) {
      throw new InvalidInputException(
          "invalid Protobuf: the count of message indexes is " + indexCount);
    }
    List<Integer> indexes = new ArrayList<>();
    // An empty list means the first message.
    indexes.add(indexCount == 0 ? 0 : input.readSInt32());
    while (indexes.size() < indexCount) {
      indexes.add(input.readSInt32());
    }
    List<Descriptor> types = new ArrayList<>();
    for (Predicate<Descriptor> isIndexed : INDEXED_TYPE_FILTERS) {
      Descriptor type = findMessage(file.getMessageTypes(), indexes.getFirst());
      for (int i = 1; i < indexes.size() && type != null; i++) {
        type =
            findMessage(type.getNestedTypes().stream().filter(isIndexed).toList(), indexes.get(i));
      }
      if (type != null && !type.getOptions().getMapEntry() && !types.contains(type)) {
        types.add(type);
      }
    }
    if (types.isEmpty()) {
      throw new InvalidInputException(
          "invalid Protobuf: the schema has no message at the indexes " + indexes);
    }
    return types;
  }

  private static @Nullable Descriptor findMessage(List<Descriptor> types, int index) {
    return index < 0 || index >= types.size() ? null : types.get(index);
  }

  private Map<String, @Nullable Object> convertMessage(Message message, LongConsumer heapCounter) {
    List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
    heapCounter.accept((long) MEMBER_BYTES * fields.size());
    Map<String, @Nullable Object> members = HashMap.newHashMap(fields.size());
    fields.forEach(
        field -> members.put(field.getName(), convertField(message, field, heapCounter)));
    for (FieldDescriptor extension :
        extensionsByType.getOrDefault(message.getDescriptorForType(), List.of())) {
      Object value = extension.isRepeated() ? null : convertField(message, extension, heapCounter);
      if (value != null) {
        heapCounter.accept(MEMBER_BYTES);
        members.put(
            hasUniqueName(extension) ? extension.getName() : extension.getFullName(), value);
      }
    }
    return members;
  }

  private boolean hasUniqueName(FieldDescriptor extension) {
    Descriptor type = extension.getContainingType();
    return Stream.concat(
                type.getFields().stream(), extensionsByType.getOrDefault(type, List.of()).stream())
            .filter(field -> field.getName().equals(extension.getName()))
            .count()
        == 1;
  }

  private @Nullable Object convertField(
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

  private @Nullable Object convertNestedMessage(Message message, LongConsumer heapCounter) {
    Descriptor type = message.getDescriptorForType();
    if (!ProtobufSchemas.isBuiltIn(type.getFile())) {
      return convertMessage(message, heapCounter);
    }
    IntFunction<Object> getField = number -> message.getField(type.findFieldByNumber(number));
    try {
      return switch (type.getFile().getName()) {
        case "google/protobuf/wrappers.proto" ->
            convertField(message, type.findFieldByNumber(1), heapCounter);
        case STRUCT_FILE -> convertJsonMessage(message, heapCounter);
        case "google/protobuf/timestamp.proto" ->
            Instant.ofEpochSecond((Long) getField.apply(1), (Integer) getField.apply(2));
        case "google/type/date.proto" ->
            CalendarValues.createMessage(
                convertMessage(message, heapCounter),
                () ->
                    convertDate(
                        (Integer) getField.apply(1),
                        (Integer) getField.apply(2),
                        (Integer) getField.apply(3)));
        case "google/type/timeofday.proto" ->
            CalendarValues.createMessage(
                convertMessage(message, heapCounter),
                () ->
                    LocalTime.of(
                        (Integer) getField.apply(1),
                        (Integer) getField.apply(2),
                        (Integer) getField.apply(3),
                        (Integer) getField.apply(4)));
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

  private static LocalDate convertDate(int year, int month, int day) {
    if (year == 0) {
      throw new DateTimeException("the date has no year");
    }
    return LocalDate.of(year, month, day);
  }

  /**
   * Converts a {@code Struct}, {@code ListValue} or {@code Value} to the JSON that it stands for.
   */
  private @Nullable Object convertJsonMessage(Message message, LongConsumer heapCounter) {
    Descriptor type = message.getDescriptorForType();
    FieldDescriptor field =
        type.getOneofs().isEmpty()
            ? type.findFieldByNumber(1)
            : message.getOneofFieldDescriptor(type.getOneofs().getFirst());
    if (field == null || field.getType() == FieldDescriptor.Type.ENUM) {
      return null;
    }
    Object value = convertField(message, field, heapCounter);
    // A Value has no integers, and a string field accepts only those.
    if (value instanceof Double number
        && number == Math.rint(number)
        && Math.abs(number) < 0x1p53) {
      return number.longValue();
    }
    return value;
  }
}
