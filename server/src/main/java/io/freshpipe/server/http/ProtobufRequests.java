package io.freshpipe.server.http;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.freshpipe.server.json.Json;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/** Converts the requests of {@code context.proto} to the JSON of their HTTP routes. */
final class ProtobufRequests {
  private ProtobufRequests() {}

  static Message parseMessage(Descriptor type, byte[] bytes) {
    try {
      return DynamicMessage.parseFrom(type, bytes);
    } catch (InvalidProtocolBufferException e) {
      throw ApiException.badRequest("the message is no " + type.getName() + ": " + e.getMessage());
    }
  }

  static Object getField(Message message, String name) {
    return message.getField(message.getDescriptorForType().findFieldByName(name));
  }

  static boolean hasField(Message message, String name) {
    return message.hasField(message.getDescriptorForType().findFieldByName(name));
  }

  /** Converts a message, or the list of a repeated field. */
  static byte[] convertToJson(Object value) {
    ByteArrayOutputStream text = new ByteArrayOutputStream(512);
    try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
      writeValue(json, value);
    }
    return text.toByteArray();
  }

  private static void writeValue(JsonGenerator json, Object value) {
    switch (value) {
      case String text -> json.writeString(text);
      case Boolean flag -> json.writeBoolean(flag);
      case Double number when !Double.isFinite(number) ->
          throw ApiException.badRequest(
              "the double_value at %s is %s; expected a finite number"
                  .formatted(
                      Json.abbreviateText(json.streamWriteContext().pathAsPointer().toString()),
                      number));
      case Double number -> json.writeNumber(number);
      case Number number -> json.writeNumber(number.longValue());
      case EnumValueDescriptor constant ->
          json.writeString(constant.getName().toLowerCase(Locale.ROOT));
      case List<?> elements -> {
        json.writeStartArray();
        elements.forEach(element -> writeValue(json, element));
        json.writeEndArray();
      }
      default -> writeMessage(json, (Message) value);
    }
  }

  /** As for an unknown property, ignoring an unknown field could change the request's meaning. */
  static void requireKnownFields(Message message) {
    if (!message.getUnknownFields().isEmpty()) {
      throw ApiException.badRequest(
          "%s has the unknown field numbers %s; generate the stubs from this release's context.proto"
              .formatted(
                  message.getDescriptorForType().getName(),
                  Json.abbreviateText(message.getUnknownFields().asMap().keySet().toString())));
    }
  }

  private static void writeMessage(JsonGenerator json, Message message) {
    requireKnownFields(message);
    Descriptor type = message.getDescriptorForType();
    switch (type.getName()) {
      case "Value" -> {
        FieldDescriptor kind = message.getOneofFieldDescriptor(type.getOneofs().getFirst());
        if (kind == null) {
          json.writeNull();
        } else {
          writeValue(json, message.getField(kind));
        }
      }
      case "ValueList" -> writeValue(json, getField(message, "values"));
      case "Event" -> writeMap(json, (List<?>) getField(message, "fields"));
      default -> {
        json.writeStartObject();
        message.getAllFields().forEach((field, value) -> writeField(json, message, field, value));
        json.writeEndObject();
      }
    }
  }

  private static void writeField(
      JsonGenerator json, Message message, FieldDescriptor field, Object value) {
    if (field.getName().equals("group")) {
      if (!hasField(message, "key")) {
        throw ApiException.badRequest("a read with 'group' needs 'key'");
      }
      return;
    }
    json.writeName(field.getName());
    if (field.isMapField()) {
      writeMap(json, (List<?>) value);
    } else if (field.getName().equals("key")) {
      json.writeStartArray().writeString((String) value);
      ((List<?>) getField(message, "group")).forEach(part -> writeValue(json, part));
      json.writeEndArray();
    } else {
      writeValue(json, value);
    }
  }

  private static void writeMap(JsonGenerator json, List<?> entries) {
    json.writeStartObject();
    for (Object entry : entries) {
      json.writeName((String) getField((Message) entry, "key"));
      writeValue(json, getField((Message) entry, "value"));
    }
    json.writeEndObject();
  }
}
