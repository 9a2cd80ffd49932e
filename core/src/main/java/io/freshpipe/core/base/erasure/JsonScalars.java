package io.freshpipe.core.base.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.json.JsonFactory;

/**
 * The property names and scalar values of a JSON object or array, up to its first syntax error.
 *
 * @param parsedEnd the index of the first byte that was not parsed
 */
record JsonScalars(List<Scalar> scalars, int parsedEnd) {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** A zero byte and a schema id. */
  private static final int SCHEMA_PREFIX_BYTES = 1 + Integer.BYTES;

  /** No field has a longer path, and deep input would otherwise take quadratic time. */
  private static final int MAX_PATH_LENGTH = 4096;

  /**
   * @param path the names of the enclosing properties, joined by points
   * @param start the index of the token, which includes the quotation marks of a string
   */
  record Scalar(String path, String text, JsonToken token, int start, int end) {}

  static boolean hasSchemaPrefix(byte[] value) {
    return value.length >= SCHEMA_PREFIX_BYTES && value[0] == 0;
  }

  /** Skips a schema prefix or a byte-order mark. */
  static JsonScalars parseValue(byte[] value) {
    int origin = hasSchemaPrefix(value) ? SCHEMA_PREFIX_BYTES : 0;
    while (origin < value.length
        && " \t\r\n\u00EF\u00BB\u00BF".indexOf(value[origin] & 0xFF) >= 0) {
      origin++;
    }
    // After a zero byte, the parser would assume UTF-16, and report no byte offsets.
    if (origin + 1 >= value.length
        || (value[origin] != '{' && value[origin] != '[')
        || value[origin + 1] == 0) {
      return new JsonScalars(List.of(), 0);
    }
    List<Scalar> scalars = new ArrayList<>();
    int parsedEnd = 0;
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), value, origin, value.length - origin)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue() || token == JsonToken.PROPERTY_NAME) {
          int start = origin + (int) parser.currentTokenLocation().getByteOffset();
          String text = parser.getString();
          parsedEnd = value[start] == '"' ? findStringEnd(value, start) : start + text.length();
          scalars.add(
              new Scalar(formatPath(parser.streamReadContext()), text, token, start, parsedEnd));
        }
      }
      return new JsonScalars(scalars, value.length);
    } catch (JacksonException _) {
      return new JsonScalars(scalars, parsedEnd);
    }
  }

  /**
   * Returns each scalar's UTF-8, and an integer's varints of Avro and Protobuf, with one character
   * for each byte.
   */
  List<String> listBinaryEncodings() {
    List<byte[]> encodings = new ArrayList<>();
    for (Scalar scalar : scalars) {
      encodings.add(scalar.text().getBytes(UTF_8));
      String integer = LongKeys.findCanonicalKey(scalar.text());
      if (integer != null) {
        ByteWriter varint = new ByteWriter();
        varint.writeVarLong(Long.parseLong(integer));
        encodings.add(varint.toByteArray());
        varint.truncate(0);
        varint.writeSignedVarLong(Long.parseLong(integer));
        encodings.add(varint.toByteArray());
      }
    }
    return encodings.stream().map(bytes -> new String(bytes, ISO_8859_1)).toList();
  }

  /** The parser's own position can be past the token, since it reads ahead after a name. */
  private static int findStringEnd(byte[] value, int start) {
    int index = start + 1;
    while (value[index] != '"') {
      index += value[index] == '\\' ? 2 : 1;
    }
    return index + 1;
  }

  private static String formatPath(TokenStreamContext innermost) {
    String path = "";
    for (TokenStreamContext context = innermost; context != null; context = context.getParent()) {
      if (context.inObject()) {
        if (path.length() + context.currentName().length() > MAX_PATH_LENGTH) {
          return "";
        }
        path = path.isEmpty() ? context.currentName() : context.currentName() + "." + path;
      }
    }
    return path;
  }
}
