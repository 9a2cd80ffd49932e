package io.freshpipe.server.http;

import io.freshpipe.client.InputTimes;
import io.freshpipe.server.json.EventParser;
import io.freshpipe.server.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads a request's JSON object with no type coercion. An error names the property's path. A null
 * property counts as absent.
 */
final class JsonObjectReader {
  /** Bounds the tree that is built, which takes many times the size of its text. */
  private static final int MAX_DOCUMENT_BYTES = 2 << 20;

  /** Counts names, values and brackets. */
  static final long MAX_TOKEN_COUNT = 500_000;

  /** A map or its entry, without the characters. */
  static final long HEAP_BYTES_PER_VALUE = 128;

  private static final ObjectReader TREE_READER =
      Json.createMapper(MAX_TOKEN_COUNT)
          .reader()
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final JsonNode object;
  private final String pathPrefix;

  private JsonObjectReader(JsonNode object, String path, List<String> properties) {
    this.object = object;
    this.pathPrefix = path.isEmpty() ? "" : path + ".";
    if (!object.isObject()) {
      throw ApiException.badRequest(
          (path.isEmpty() ? "the request body" : path)
              + " must be a JSON object with properties from "
              + properties);
    }
    for (String name : object.propertyNames()) {
      if (!properties.contains(name)) {
        throw ApiException.badRequest(
            "unknown property '"
                + pathPrefix
                + Json.abbreviateText(name)
                + "'; expected one of "
                + properties);
      }
    }
  }

  /** Parses a body that is one object with no other properties than {@code properties}. */
  static JsonObjectReader parseBody(byte[] body, List<String> properties) {
    if (body.length > MAX_DOCUMENT_BYTES) {
      throw new ApiException(
          io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the request body exceeds this route's limit of " + MAX_DOCUMENT_BYTES + " bytes");
    }
    int start = Json.skipByteOrderMark(body);
    try (JsonParser parser =
        new NegativeZeroParser(TREE_READER.createParser(body, start, body.length - start))) {
      JsonNode tree = TREE_READER.readTree(parser);
      return new JsonObjectReader(tree == null ? MissingNode.getInstance() : tree, "", properties);
    } catch (JacksonException e) {
      throw ApiException.badRequest(Json.describeError(e));
    }
  }

  boolean hasProperty(String name) {
    return object.hasNonNull(name);
  }

  /** Returns whether the property is present, even as null. */
  boolean namesProperty(String name) {
    return object.has(name);
  }

  /**
   * Returns the parts of a key that is one value or an array. The first is null or a string; an
   * integer there gives its decimal text, by which a long key is read.
   */
  List<@Nullable Object> getKeyParts(String name, int maxCount) {
    JsonNode value = namesProperty(name) ? object.get(name) : getValue(name);
    List<@Nullable Object> parts = new ArrayList<>();
    for (JsonNode part : value.isArray() ? getArray(name, maxCount) : List.of(value)) {
      String path = value.isArray() ? name + "[" + parts.size() + "]" : name;
      if (part.isNull()) {
        parts.add(null);
      } else if (parts.isEmpty() && part.isIntegralNumber()) {
        parts.add(part.asString());
      } else if (!parts.isEmpty() && (part.isNumber() || part.isBoolean())) {
        parts.add(part.isNumber() ? part.numberValue() : part.booleanValue());
      } else {
        parts.add(convertToString(path, part));
      }
    }
    return parts;
  }

  /** Returns an object with any properties. */
  Map<String, @Nullable Object> getMap(String name) {
    checkObject(name);
    JsonNode value = getValue(name);
    Map<String, @Nullable Object> members = new HashMap<>();
    value.forEachEntry(
        (key, member) -> members.put(key, Json.MAPPER.treeToValue(member, Object.class)));
    return members;
  }

  /** Returns the number of values in a property, at any depth. */
  long countValues(String name) {
    return hasProperty(name) ? countValues(object.get(name)) : 0;
  }

  private static long countValues(JsonNode value) {
    long count = 1;
    for (JsonNode member : value) {
      count += countValues(member);
    }
    return count;
  }

  void checkObject(String name) {
    if (!getValue(name).isObject()) {
      throw describeMismatch(name, "an object", getValue(name));
    }
  }

  JsonObjectReader getObject(String name, List<String> properties) {
    return new JsonObjectReader(getValue(name), pathPrefix + name, properties);
  }

  boolean getBoolean(String name) {
    JsonNode value = getValue(name);
    if (!value.isBoolean()) {
      throw describeMismatch(name, "true or false", value);
    }
    return value.booleanValue();
  }

  List<String> getStrings(String name, int maxCount) {
    List<String> values = new ArrayList<>();
    for (JsonNode element : getArray(name, maxCount)) {
      values.add(convertToString(name + "[" + values.size() + "]", element));
    }
    return values;
  }

  List<String> getStringsOrNone(String name, int maxCount) {
    JsonNode value = getValue(name);
    return value.isArray() && value.isEmpty() ? List.of() : getStrings(name, maxCount);
  }

  String getString(String name) {
    return convertToString(name, getValue(name));
  }

  private String convertToString(String name, JsonNode value) {
    if (!value.isString()) {
      throw describeMismatch(name, "a string", value);
    }
    if (!EventParser.isWellFormed(value.stringValue())) {
      throw ApiException.badRequest(
          "property '" + pathPrefix + name + "' has an unpaired surrogate");
    }
    return value.stringValue();
  }

  /** Returns the constant whose name, in lower case, is the property's value. */
  <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    String text = getString(name);
    List<String> names = new ArrayList<>();
    for (E constant : type.getEnumConstants()) {
      names.add(constant.name().toLowerCase(Locale.ROOT));
      if (names.getLast().equals(text)) {
        return constant;
      }
    }
    throw describeMismatch(name, "one of " + names, getValue(name));
  }

  /** Returns epoch milliseconds, from any form that an event's time may have. */
  long getTime(String name) {
    try {
      return InputTimes.toEpochMillis(name, Json.MAPPER.treeToValue(getValue(name), Object.class));
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  long getOffset(String name) {
    JsonNode value = getValue(name);
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 0) {
      throw describeMismatch(name, "an integer of 0 or more", value);
    }
    return value.longValue();
  }

  int getInt(String name, int minimum, int maximum) {
    return convertToInt(name, getValue(name), minimum, maximum);
  }

  List<Integer> getInts(String name, int maxCount, int minimum, int maximum) {
    List<Integer> values = new ArrayList<>();
    for (JsonNode element : getArray(name, maxCount)) {
      values.add(convertToInt(name + "[" + values.size() + "]", element, minimum, maximum));
    }
    return values;
  }

  List<JsonObjectReader> getObjects(String name, int maxCount, List<String> properties) {
    List<JsonObjectReader> objects = new ArrayList<>();
    for (JsonNode element : getArray(name, maxCount)) {
      objects.add(
          new JsonObjectReader(
              element, pathPrefix + name + "[" + objects.size() + "]", properties));
    }
    return objects;
  }

  /** Reads an array that may be absent or empty. */
  List<JsonObjectReader> getOptionalObjects(String name, int maxCount, List<String> properties) {
    return !hasProperty(name) || (object.get(name).isArray() && object.get(name).isEmpty())
        ? List.of()
        : getObjects(name, maxCount, properties);
  }

  private JsonNode getArray(String name, int maxCount) {
    JsonNode value = getValue(name);
    if (!value.isArray() || value.isEmpty() || value.size() > maxCount) {
      throw describeMismatch(name, "an array of 1 to " + maxCount + " elements", value);
    }
    return value;
  }

  private int convertToInt(String name, JsonNode value, int minimum, int maximum) {
    if (!value.isInt() || value.intValue() < minimum || value.intValue() > maximum) {
      throw describeMismatch(name, "an integer from " + minimum + " to " + maximum, value);
    }
    return value.intValue();
  }

  private JsonNode getValue(String name) {
    if (!hasProperty(name)) {
      throw ApiException.badRequest("property '" + pathPrefix + name + "' is required");
    }
    return object.get(name);
  }

  private ApiException describeMismatch(String name, String expected, JsonNode actual) {
    return ApiException.badRequest(
        "property '%s%s' must be %s, but is %s"
            .formatted(pathPrefix, name, expected, Json.abbreviateText(actual.toString())));
  }
}
