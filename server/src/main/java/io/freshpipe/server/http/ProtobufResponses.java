package io.freshpipe.server.http;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.freshpipe.server.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Converts the JSON of an HTTP answer to a response of {@code context.proto}. It builds no message
 * objects, which would take about 50 times the heap of a large answer.
 */
final class ProtobufResponses {
  private static final int BUFFER_BYTES = 64;
  private static final int MAP_KEY_NUMBER = 1;
  private static final int MAP_VALUE_NUMBER = 2;

  private final JsonParser parser;

  @FunctionalInterface
  private interface FieldWriter {
    void writeFields(CodedOutputStream output) throws IOException;
  }

  private ProtobufResponses(JsonParser parser) {
    this.parser = parser;
  }

  /** {@code json} is in the dialect of {@link Json#TYPED_MAPPER}. */
  static byte[] convertFromJson(Descriptor type, byte[] json) {
    try (JsonParser parser = Json.TYPED_MAPPER.createParser(json)) {
      parser.nextToken();
      return encodeMessage(output -> new ProtobufResponses(parser).writeMessage(output, type));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] encodeMessage(FieldWriter writer) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    writer.writeFields(output);
    output.flush();
    return bytes.toByteArray();
  }

  private void writeMessage(CodedOutputStream output, Descriptor type) throws IOException {
    switch (type.getName()) {
      case "Value" -> {
        if (parser.currentToken() != JsonToken.VALUE_NULL) {
          writeElement(output, getField(type, selectValueKind()));
        }
      }
      case "ValueList" -> writeElements(output, getField(type, "values"));
      default -> {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          FieldDescriptor field = type.findFieldByName(name);
          if (parser.nextToken() == JsonToken.VALUE_NULL || field == null) {
            parser.skipChildren();
          } else {
            writeField(output, field);
          }
        }
      }
    }
  }

  private String selectValueKind() {
    return switch (parser.currentToken()) {
      case VALUE_STRING -> "string_value";
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? "big_integer_value"
              : "long_value";
      case VALUE_NUMBER_FLOAT -> "double_value";
      case VALUE_TRUE, VALUE_FALSE -> "boolean_value";
      default -> "list_value";
    };
  }

  private static FieldDescriptor getField(Descriptor type, String name) {
    return Objects.requireNonNull(type.findFieldByName(name), name);
  }

  private void writeField(CodedOutputStream output, FieldDescriptor field) throws IOException {
    if (field.isMapField()) {
      writeMap(output, field);
    } else if (field.isRepeated()) {
      writeElements(output, field);
    } else if (parser.currentToken() == JsonToken.START_ARRAY) {
      // A key and its group.
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        writeElement(output, field);
      }
      writeElements(output, getField(field.getContainingType(), "group"));
    } else {
      writeElement(output, field);
    }
  }

  private void writeMap(CodedOutputStream output, FieldDescriptor field) throws IOException {
    FieldDescriptor value = field.getMessageType().findFieldByNumber(MAP_VALUE_NUMBER);
    while (parser.nextName() != null) {
      output.writeByteArray(
          field.getNumber(),
          encodeMessage(
              entry -> {
                entry.writeString(MAP_KEY_NUMBER, parser.currentName());
                parser.nextToken();
                writeElement(entry, value);
              }));
    }
  }

  private void writeElements(CodedOutputStream output, FieldDescriptor field) throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      writeElement(output, field);
    }
  }

  private void writeElement(CodedOutputStream output, FieldDescriptor field) throws IOException {
    int number = field.getNumber();
    switch (field.getType()) {
      case STRING -> output.writeString(number, parser.getString());
      case INT32, INT64 -> output.writeInt64(number, parser.getLongValue());
      case DOUBLE -> output.writeDouble(number, parser.getDoubleValue());
      case BOOL -> output.writeBool(number, parser.getBooleanValue());
      case ENUM ->
          output.writeEnum(
              number, field.getEnumType().findValueByName(parser.getString()).getNumber());
      case MESSAGE ->
          output.writeByteArray(
              number, encodeMessage(nested -> writeMessage(nested, field.getMessageType())));
      default ->
          throw new IllegalStateException(field.getFullName() + " has the type " + field.getType());
    }
  }
}
