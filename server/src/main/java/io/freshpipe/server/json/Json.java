package io.freshpipe.server.json;

import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The API's JSON dialect: UTF-8 only, with bounded nesting. A non-finite double is written as a
 * string.
 */
public final class Json {
  public static final int MAX_NESTING_DEPTH = 64;
  public static final int MAX_NUMBER_LENGTH = 1000;

  public static final JsonMapper MAPPER =
      createMapper(StreamReadConstraints.DEFAULT_MAX_TOKEN_COUNT);

  /** Has a non-finite double as a bare word, so that its type differs from that of a string. */
  public static final JsonMapper TYPED_MAPPER =
      MAPPER
          .rebuild()
          .disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  private static final int MAX_QUOTED_LENGTH = 100;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private Json() {}

  public static JsonMapper createMapper(long maxTokenCount) {
    return JsonMapper.builder(
            JsonFactory.builder()
                // Threads that create a parser for each event would contend for the default pool.
                .recyclerPool(JsonRecyclerPools.threadLocalPool())
                .streamReadConstraints(
                    StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_NESTING_DEPTH)
                        .maxNumberLength(MAX_NUMBER_LENGTH)
                        .maxTokenCount(maxTokenCount)
                        .build())
                .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
                .enable(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
                .build())
        // The exceptions of RequestMemory must pass through a serializer unchanged.
        .disable(SerializationFeature.WRAP_EXCEPTIONS)
        .build();
  }

  /** Returns the index of the first byte after a UTF-8 byte-order mark, or 0 if there is none. */
  public static int skipByteOrderMark(byte[] bytes) {
    return countByteOrderMarkBytes(bytes, 0, bytes.length);
  }

  static int countByteOrderMarkBytes(byte[] bytes, int start, int end) {
    int length = BYTE_ORDER_MARK.length;
    return end - start >= length
            && Arrays.equals(bytes, start, start + length, BYTE_ORDER_MARK, 0, length)
        ? length
        : 0;
  }

  /** Shortens a caller's text for use in an error message. */
  public static String abbreviateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_LENGTH)) + "...";
  }

  /** Describes a syntax error without the parser's class and feature names. */
  public static String describeError(JacksonException error) {
    if (error instanceof StreamConstraintsException) {
      return "the JSON exceeds a limit: "
          + error.getOriginalMessage().replaceAll(", from `[^`]*`", "");
    }
    String reason =
        error instanceof UnexpectedEndOfInputException
            ? "unexpected end of input"
            : error
                .getOriginalMessage()
                .replaceAll(
                    "(?s)( \\(`|: enable `| \\(for \\w+ starting at| \\(not recognized as one).*",
                    "");
    TokenStreamLocation location = error.getLocation();
    if (location == null) {
      return "invalid JSON: " + reason;
    }
    String line = location.getLineNr() > 1 ? "line " + location.getLineNr() + ", " : "";
    return "invalid JSON at " + line + "column " + location.getColumnNr() + ": " + reason;
  }
}
