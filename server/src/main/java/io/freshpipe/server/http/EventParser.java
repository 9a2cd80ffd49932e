package io.freshpipe.server.http;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Parses the JSON events of one stream. It is immutable and thread-safe.
 *
 * <p>It rejects what a map cannot show to the client's validation: a repeated property, and a
 * number that its field's type cannot hold. An unknown property keeps its value, or an unusable
 * placeholder for it, since the client may find the field in a newer schema.
 */
public final class EventParser {
  /** Every integer up to this magnitude is exact as a double. */
  public static final long MAX_EXACT_DOUBLE_INTEGER = 1L << 53;

  private final Map<String, FieldType> types = new HashMap<>();

  public EventParser(StreamSchema schema) {
    types.put(schema.eventIdField(), FieldType.STRING);
    types.put(schema.eventTimeField(), FieldType.LONG);
    schema.fields().forEach(field -> types.put(field.name(), field.type()));
  }

  /** Parses text that holds exactly one JSON object. */
  public ParsedEvent parseEvent(String text) {
    try (JsonParser parser = Json.MAPPER.createParser(text)) {
      return readOnlyEvent(parser);
    }
  }

  /** Parses UTF-8 bytes that hold exactly one JSON object. */
  public ParsedEvent parseEvent(byte[] bytes, int start, int length) {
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
  ParsedEvent readEvent(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return new ParsedEvent.Invalid("an event must be a JSON object");
    }
    Map<String, @Nullable Object> properties = new HashMap<>();
    String error = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      FieldType type = types.get(name);
      Object value = readValue(parser, type == null ? FieldType.STRING : type);
      parser.skipChildren();
      if (error == null && properties.containsKey(name)) {
        error = "property '" + Json.abbreviateText(name) + "' appears more than once";
      } else if (error == null && type != null && value instanceof ParsedEvent.Invalid invalid) {
        error = "field '" + name + "' " + invalid.error();
      }
      properties.put(name, value);
    }
    return error == null ? new ParsedEvent.Valid(properties) : new ParsedEvent.Invalid(error);
  }

  private ParsedEvent readOnlyEvent(JsonParser parser) {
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

  /** Returns the current value, or a {@link ParsedEvent.Invalid} with the end of a sentence. */
  private static @Nullable Object readValue(JsonParser parser, FieldType type) {
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      case VALUE_STRING -> {
        String text = parser.getString();
        yield isWellFormed(text) ? text : new ParsedEvent.Invalid("has an unpaired surrogate");
      }
      case VALUE_NUMBER_INT -> readInteger(parser, type);
      case VALUE_NUMBER_FLOAT -> readFraction(parser, type);
      default ->
          new ParsedEvent.Invalid(
              "must be a " + type.name().toLowerCase(Locale.ROOT) + ", but is an array or object");
    };
  }

  private static Object readInteger(JsonParser parser, FieldType type) {
    if (type == FieldType.DOUBLE) {
      double value = Double.parseDouble(parser.getString());
      boolean isExact =
          Math.abs(value) < MAX_EXACT_DOUBLE_INTEGER
              || (Double.isFinite(value)
                  && new BigDecimal(value).compareTo(new BigDecimal(parser.getString())) == 0);
      return isExact ? value : describeNumber(parser, "which a double cannot hold exactly");
    }
    return parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        ? describeNumber(parser, "which is outside the range of a long")
        : parser.getLongValue();
  }

  private static Object readFraction(JsonParser parser, FieldType type) {
    String text = parser.getString();
    double value = Double.parseDouble(text);
    if (Double.isInfinite(value) || (value == 0 && !text.matches("-?0(\\.0+)?([eE].*)?"))) {
      return describeNumber(parser, "which is outside the range of a double");
    }
    if (type != FieldType.LONG) {
      return value;
    }
    // A larger value in this notation was printed from a double, and may already have lost digits.
    boolean isExact =
        value == 0
            || (Math.abs(value) < MAX_EXACT_DOUBLE_INTEGER
                && new BigDecimal(text).compareTo(BigDecimal.valueOf((long) value)) == 0);
    return isExact
        ? (Object) (long) value
        : describeNumber(parser, "but must be a long, written as an integer");
  }

  private static ParsedEvent.Invalid describeNumber(JsonParser parser, String problem) {
    return new ParsedEvent.Invalid(
        "is " + Json.abbreviateText(parser.getString()) + ", " + problem);
  }
}
