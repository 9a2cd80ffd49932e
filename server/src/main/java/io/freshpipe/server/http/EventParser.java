package io.freshpipe.server.http;

import io.freshpipe.client.NumberLiteral;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Parses JSON events into maps without loss. The client's encoder then applies the input rules.
 * Only a repeated property, which a map cannot show, is rejected here.
 */
public final class EventParser {
  /** The value of a repeated member of a nested object. No field accepts it. */
  private record RepeatedMember() {
    @Override
    public String toString() {
      return "given more than once";
    }
  }

  private EventParser() {}

  /** Parses text that holds exactly one JSON object. */
  public static ParsedEvent parseEvent(String text) {
    try (JsonParser parser = Json.MAPPER.createParser(text)) {
      return readOnlyEvent(parser);
    }
  }

  /** Parses UTF-8 bytes that hold exactly one JSON object. */
  public static ParsedEvent parseEvent(byte[] bytes, int start, int length) {
    try (JsonParser parser = Json.MAPPER.createParser(bytes, start, length)) {
      return readOnlyEvent(parser);
    }
  }

  /** Returns whether {@code text} has no unpaired surrogate, so that UTF-8 can encode it. */
  public static boolean isWellFormed(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        return false;
      }
    }
    return true;
  }

  /** Reads the value that starts at the parser's current token. A syntax error is thrown. */
  static ParsedEvent readEvent(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return new ParsedEvent.Invalid("an event must be a JSON object");
    }
    Map<String, @Nullable Object> properties = new HashMap<>();
    String error = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      int previousSize = properties.size();
      properties.put(name, readValue(parser));
      if (error == null && properties.size() == previousSize) {
        error = "property '" + Json.abbreviateText(name) + "' appears more than once";
      }
    }
    return error == null ? new ParsedEvent.Valid(properties) : new ParsedEvent.Invalid(error);
  }

  private static ParsedEvent readOnlyEvent(JsonParser parser) {
    try {
      parser.nextToken();
      ParsedEvent event = readEvent(parser);
      return parser.nextToken() == null
          ? event
          : new ParsedEvent.Invalid("invalid JSON: more text follows the first value");
    } catch (JacksonException e) {
      return new ParsedEvent.Invalid(Json.describeError(e));
    }
  }

  private static @Nullable Object readValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      case VALUE_STRING -> parser.getString();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? new NumberLiteral(parser.getString())
              : parser.getLongValue();
      case VALUE_NUMBER_FLOAT -> new NumberLiteral(parser.getString());
      case START_OBJECT -> readMembers(parser);
      default -> {
        // No field takes an array, so its elements are not kept.
        parser.skipChildren();
        yield List.of();
      }
    };
  }

  private static Map<String, @Nullable Object> readMembers(JsonParser parser) {
    Map<String, @Nullable Object> members = new HashMap<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      Object value = readValue(parser);
      members.put(name, members.containsKey(name) ? new RepeatedMember() : value);
    }
    return members;
  }
}
