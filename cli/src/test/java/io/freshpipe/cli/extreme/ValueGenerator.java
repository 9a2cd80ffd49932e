package io.freshpipe.cli.extreme;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** Generates seeded values at the documented limits, and malformed text. */
final class ValueGenerator {
  private static final List<String> TEXT_UNITS =
      List.of("x", "é", "😀", "\0", "\"", "\\", "%_", "İß", "\r\n", "\uffff", "'", ",;");
  private static final List<String> MALFORMED_TOKENS =
      List.of(
          "\\ud83d",
          "\\udc00x",
          "\\U0011ffff",
          "\\xZ",
          "😀",
          "\ufeff",
          "\0",
          "\"",
          "'",
          "\n",
          "\n---\n",
          "1e999999999",
          "-9223372036854775809",
          "9".repeat(1001),
          "[".repeat(5000),
          "(".repeat(5000),
          "{\"a\":".repeat(65),
          "&a [*a, *a]",
          "!!binary ",
          "<<: ");

  private final SplittableRandom random;

  ValueGenerator(SplittableRandom random) {
    this.random = random;
  }

  boolean nextBoolean() {
    return random.nextBoolean();
  }

  <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns {@code maxSize} in a third of the calls, and otherwise a log-uniform size from 1. */
  int nextSize(int maxSize) {
    return random.nextInt(3) == 0 ? maxSize : (int) Math.pow(maxSize, random.nextDouble());
  }

  /** Returns well-formed text of at most {@code maxBytes} in UTF-8. */
  String createText(int maxBytes) {
    if (nextBoolean()) {
      return HexFormat.of().formatHex(createBytes(maxBytes / 2));
    }
    String unit = selectElement(TEXT_UNITS);
    return unit.repeat(maxBytes / unit.getBytes(UTF_8).length);
  }

  long createLong() {
    return selectElement(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L, -1L, random.nextLong()));
  }

  double createDouble() {
    return selectElement(
        List.of(Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE, -0.0, random.nextDouble()));
  }

  /** Returns values that some or all field types reject. */
  List<Object> createInvalidValues() {
    return List.of(
        "12 \ud83d",
        "x".repeat(random.nextInt(300)) + "😀".repeat(300),
        "\udc00".repeat(nextSize(2000)),
        createText(300_000),
        List.of(List.of()),
        Double.NaN,
        createDouble(),
        createLong(),
        true);
  }

  byte[] createBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Replaces a range of {@code bytes}, which may start inside a character, or truncates them. */
  byte[] mutateBytes(byte[] bytes) {
    int start = random.nextInt(bytes.length + 1);
    int end =
        random.nextInt(5) == 0 ? bytes.length : Math.min(bytes.length, start + random.nextInt(4));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(bytes, 0, start);
    output.writeBytes(
        random.nextInt(4) == 0
            ? createBytes(random.nextInt(60))
            : selectElement(MALFORMED_TOKENS).getBytes(UTF_8));
    output.write(bytes, end, bytes.length - end);
    return output.toByteArray();
  }
}
