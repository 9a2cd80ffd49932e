package io.freshpipe.server.format;

import io.freshpipe.client.InvalidInputException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Parses what follows a record's schema id into the values of the input rules. Thread-safe. */
interface PayloadParser {
  /** Nested values and recursive types end here. */
  int MAX_DEPTH = 100;

  /** The heap of a map's entry, with its name and its boxed value. */
  int MEMBER_BYTES = 256;

  /** Bytes that are not text. No field accepts them. */
  record BinaryValue(String description) {
    @Override
    public String toString() {
      return description;
    }
  }

  /**
   * Throws {@link InvalidInputException} if {@code payload} does not match the schema.
   *
   * @param heapCounter receives the size of the values as they grow, and may throw to end the
   *     parsing
   */
  Map<String, @Nullable Object> parsePayload(ByteBuffer payload, LongConsumer heapCounter);

  static Object decodeText(ByteBuffer bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      return new BinaryValue("binary data that is not UTF-8");
    }
  }

  static BigDecimal decodeDecimal(byte[] unscaledValue, int scale) {
    // Printing a longer number takes quadratic time.
    int maxByteCount = 400;
    if (unscaledValue.length > maxByteCount) {
      throw new InvalidInputException(
          "a decimal has " + unscaledValue.length + " bytes; the limit is " + maxByteCount);
    }
    return new BigDecimal(
        unscaledValue.length == 0 ? BigInteger.ZERO : new BigInteger(unscaledValue), scale);
  }
}
