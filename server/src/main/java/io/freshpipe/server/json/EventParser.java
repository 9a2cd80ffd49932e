package io.freshpipe.server.json;

import io.freshpipe.client.NumberLiteral;
import io.freshpipe.client.ParsedProperties;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;

/**
 * Parses JSON events into maps without loss. The client's encoder then applies the input rules.
 * Only a repeated property, which a map cannot show, is rejected here.
 *
 * <p>In UTF-8 input, a nested object stays text until its members are used.
 */
public final class EventParser {
  /** A map's entry with its name and its boxed value, and its path in a list of unknown names. */
  private static final int MEMBER_BYTES = 256;

  /** The parser holds a string as characters, in a builder, and as the result. */
  private static final long HEAP_BYTES_PER_STRING_BYTE = 4;

  // The parser's input from the index origin on, or null if that is a string.
  private final byte @Nullable [] bytes;
  private final int origin;
  private final LongConsumer heapCounter;
  private long memberBytes;

  /** The value of a repeated member of a nested object. No field accepts it. */
  private record RepeatedMember() {
    @Override
    public String toString() {
      return "given more than once";
    }
  }

  /** A nested object, which is parsed at each use. */
  private final class NestedObject extends AbstractMap<String, @Nullable Object> {
    private final int start;
    private final int length;

    NestedObject(int start, int length) {
      this.start = start;
      this.length = length;
    }

    @Override
    public Set<Entry<String, @Nullable Object>> entrySet() {
      try (JsonParser parser = Json.MAPPER.createParser(bytes, start, length)) {
        parser.nextToken();
        return new EventParser(bytes, start, EventParser.this::countBytes)
            .readMembers(parser)
            .entrySet();
      }
    }
  }

  /**
   * Creates the reader of a parser whose input starts at index {@code origin} of {@code bytes}.
   *
   * @param heapCounter receives the size of the maps as they grow, and may throw to end the parsing
   */
  public EventParser(byte @Nullable [] bytes, int origin, LongConsumer heapCounter) {
    this.bytes = bytes;
    this.origin = origin;
    this.heapCounter = heapCounter;
  }

  /** Parses text that holds exactly one JSON object. */
  public static ParsedEvent parseEvent(String text) {
    try (JsonParser parser = Json.MAPPER.createParser(text)) {
      return new EventParser(null, 0, _ -> {}).readOnlyEvent(parser);
    }
  }

  /**
   * Like {@link #parseEvent}, but accepts the bare NaN and Infinity that Python writes, and
   * trailing commas.
   */
  public static ParsedEvent parseLabel(String text) {
    try (JsonParser parser =
        Json.MAPPER
            .reader()
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .with(JsonReadFeature.ALLOW_TRAILING_COMMA)
            .createParser(text)) {
      return new EventParser(null, 0, _ -> {}).readOnlyEvent(parser);
    }
  }

  /** Parses and converts {@code length} UTF-8 bytes that hold exactly one JSON object. */
  public <T> T convertOnlyEvent(int length, Function<ParsedEvent, T> converter) {
    countBytes(HEAP_BYTES_PER_STRING_BYTE * length);
    try (JsonParser parser = Json.MAPPER.createParser(bytes, origin, length)) {
      return convertEvent(readOnlyEvent(parser), converter);
    }
  }

  /** Like {@link #convertOnlyEvent}, for a value that may start with a byte-order mark. */
  public static <T> T convertValue(
      ByteBuffer value, LongConsumer heapCounter, Function<ParsedEvent, T> converter) {
    int start = value.arrayOffset() + value.position();
    int end = start + value.remaining();
    start += Json.countByteOrderMarkBytes(value.array(), start, end);
    return new EventParser(value.array(), start, heapCounter)
        .convertOnlyEvent(end - start, converter);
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

  /** Converts the event that was read last, whose maps then no longer count. */
  public <T> T convertEvent(ParsedEvent event, Function<ParsedEvent, T> converter) {
    T converted = converter.apply(event);
    countBytes(-memberBytes);
    return converted;
  }

  /** Reads the value that starts at the parser's current token. A syntax error is thrown. */
  public ParsedEvent readEvent(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return new ParsedEvent.Invalid("an event must be a JSON object");
    }
    Map<String, @Nullable Object> properties = new HashMap<>();
    String error = null;
    int start = getTokenIndex(parser);
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      int previousSize = properties.size();
      properties.put(name, readValue(parser));
      if (error == null && properties.size() == previousSize) {
        error = "property '" + Json.abbreviateText(name) + "' appears more than once";
      }
    }
    if (error != null) {
      return new ParsedEvent.Invalid(error);
    }
    return new ParsedEvent.Valid(
        bytes == null
            ? properties
            : attachText(properties, bytes, start, getTokenIndex(parser) + 1 - start));
  }

  private static ParsedProperties attachText(
      Map<String, @Nullable Object> properties, byte[] text, int start, int length) {
    return new ParsedProperties(
        properties,
        () -> {
          try (JsonParser parser = Json.MAPPER.createParser(text, start, length)) {
            return ((ParsedEvent.Valid) new EventParser(text, start, _ -> {}).readOnlyEvent(parser))
                .properties();
          }
        },
        length);
  }

  private int getTokenIndex(JsonParser parser) {
    return origin + (int) parser.currentTokenLocation().getByteOffset();
  }

  private void countBytes(long byteCount) {
    heapCounter.accept(byteCount);
    memberBytes += byteCount;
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

  private @Nullable Object readValue(JsonParser parser) {
    countBytes(MEMBER_BYTES);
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
      case START_OBJECT -> bytes == null ? readMembers(parser) : skipObject(parser);
      default -> {
        // No field takes an array, so its elements are not kept.
        parser.skipChildren();
        yield List.of();
      }
    };
  }

  private NestedObject skipObject(JsonParser parser) {
    int start = getTokenIndex(parser);
    parser.skipChildren();
    return new NestedObject(start, getTokenIndex(parser) + 1 - start);
  }

  private Map<String, @Nullable Object> readMembers(JsonParser parser) {
    Map<String, @Nullable Object> members = new HashMap<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      Object value = readValue(parser);
      members.put(name, members.containsKey(name) ? new RepeatedMember() : value);
    }
    return members;
  }
}
