package io.freshpipe.core.storage.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ColumnEncodingTest {
  private static final int BLOCK_SIZE = SegmentFormat.MAX_BLOCK_RECORDS;

  private final RandomGenerator random = new SplittableRandom(1);
  private final DecodedColumn decoded = new DecodedColumn();
  private long[] positions = new long[BLOCK_SIZE];

  /** A kind of value, and the size that a full block of them must not exceed. */
  record Shape(String name, double maxBytesPerValue, Function<RandomGenerator, Object> generator) {
    @Override
    public String toString() {
      return name;
    }
  }

  static List<Shape> listShapes() {
    return List.of(
        new Shape("constant", 0.05, _ -> Long.MIN_VALUE),
        new Shape("flag", 0.15, RandomGenerator::nextBoolean),
        new Shape("any long", 8.05, RandomGenerator::nextLong),
        new Shape("any width", 6, r -> r.nextLong() >>> r.nextInt(1, 64)),
        new Shape("amount", 2, r -> (long) Math.exp(r.nextDouble(4.6, 12.2))),
        new Shape("few wide numbers", 3.5, r -> r.nextInt(4) * 0x1234_5678_9ABC_DEFL),
        new Shape("country", 0.3, r -> List.of("US", "", "DE", "é").get(r.nextInt(4))),
        new Shape("numbered", 2.6, r -> "m-" + r.nextInt(1_000_000)),
        new Shape(
            "any digit count",
            5.5,
            r -> "" + (r.nextLong(1_000_000_000_000_000_000L) >>> r.nextInt(64))),
        new Shape("19 digits", 10.1, r -> "" + r.nextLong(1L << 62, Long.MAX_VALUE)),
        new Shape("leading zeros", 3, r -> "m%05d".formatted(r.nextInt(100_000))),
        new Shape("two prefixes", 5, r -> (r.nextBoolean() ? "a-" : "b-") + r.nextInt(1_000_000)),
        new Shape("uuid", 16.15, r -> new UUID(r.nextLong(), r.nextLong()).toString()),
        new Shape("upper case", 8.1, r -> "id_%016X".formatted(r.nextLong())),
        new Shape(
            "mixed case", 10, r -> (r.nextBoolean() ? "%016x" : "%016X").formatted(r.nextLong())),
        new Shape("long hex", 9, r -> "x".repeat(250) + "%08x".formatted(r.nextInt())),
        new Shape("text", 12, r -> Long.toString(r.nextLong(), 36).toUpperCase(Locale.ROOT)),
        new Shape("mixed types", 4, r -> r.nextBoolean() ? "c-" + r.nextInt(999) : (Object) 5L));
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  void fieldValuesSurviveWithNullsAndRepeats(Shape shape) {
    List<@Nullable Object> block =
        new ArrayList<>(
            Stream.generate(() -> shape.generator.apply(random)).limit(BLOCK_SIZE).toList());
    assertThat(checkRoundTrip(SegmentFormat.FIRST_FIELD_COLUMN, block))
        .isLessThan(shape.maxBytesPerValue);
    for (int round = 0; round < 100; round++) {
      List<@Nullable Object> values = new ArrayList<>();
      int nullPercent = random.nextInt(3) * random.nextInt(51);
      int repeatPercent = random.nextInt(3) * random.nextInt(51);
      for (int i = random.nextInt(1 << random.nextInt(11)); i >= 0; i--) {
        boolean isRepeat = !values.isEmpty() && random.nextInt(100) < repeatPercent;
        Object value = isRepeat ? values.getLast() : shape.generator.apply(random);
        values.add(random.nextInt(100) < nullPercent ? null : value);
      }
      checkRoundTrip(SegmentFormat.FIRST_FIELD_COLUMN, values);
    }
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  void sortedKeysSurvive(Shape shape) {
    for (int count : new int[] {1, 2, 50, BLOCK_SIZE}) {
      Stream<String> keys = Stream.generate(() -> shape.generator.apply(random).toString());
      checkRoundTrip(SegmentFormat.KEY_COLUMN, keys.limit(count).distinct().sorted().toList());
    }
  }

  @Test
  void timesThatFollowTheirOffsetsTakeLittleSpace() {
    positions = random.longs(0, 1 << 20).distinct().limit(BLOCK_SIZE).map(n -> 2 * n + 1).toArray();
    List<Long> times =
        Arrays.stream(positions)
            .map(
                p ->
                    1_800_000_000_000L
                        + 3 * p
                        - (random.nextInt(100) == 0 ? 3_600_000 : random.nextInt(8)))
            .boxed()
            .toList();

    assertThat(
            checkRoundTrip(SegmentFormat.OFFSET_COLUMN, Arrays.stream(positions).boxed().toList()))
        .isLessThan(2.55);
    assertThat(checkRoundTrip(SegmentFormat.TIME_COLUMN, times)).isLessThan(0.8);
  }

  @Test
  void anyPositionsAndTimesSurvive() {
    for (int round = 0; round < 500; round++) {
      int count = 1 + random.nextInt(1 << random.nextInt(11));
      int positionShift = random.nextInt(2, 64);
      int timeShift = random.nextInt(64);
      positions = random.longs(count).map(n -> n >>> positionShift).toArray();
      checkRoundTrip(SegmentFormat.OFFSET_COLUMN, Arrays.stream(positions).boxed().toList());
      checkRoundTrip(
          SegmentFormat.TIME_COLUMN, random.longs(count).map(n -> n >> timeShift).boxed().toList());
    }
  }

  /** Encodes and decodes {@code values} as one column, and returns the bytes for each. */
  private double checkRoundTrip(int columnIndex, List<? extends @Nullable Object> values) {
    ColumnBuilder column = new ColumnBuilder();
    for (Object value : values) {
      switch (value) {
        case null -> column.addValue(ValueTag.NULL, 0);
        case Boolean flag -> column.addValue(flag ? ValueTag.TRUE : ValueTag.FALSE, 0);
        case Long number -> column.addValue(ValueTag.LONG, number);
        default -> {
          byte[] bytes = value.toString().getBytes(UTF_8);
          column.addString(bytes, 0, bytes.length);
        }
      }
    }
    List<ColumnBuilder> columns = new ArrayList<>(Collections.nCopies(columnIndex + 1, column));
    if (columnIndex == SegmentFormat.TIME_COLUMN) {
      columns.set(SegmentFormat.OFFSET_COLUMN, new ColumnBuilder());
      Arrays.stream(positions)
          .forEach(p -> columns.get(SegmentFormat.OFFSET_COLUMN).addValue(ValueTag.LONG, p));
    }
    ByteWriter page = new ByteWriter();
    try (PageEncoder encoder = new PageEncoder();
        PageDecoder decoder = new PageDecoder()) {
      int length = new ColumnEncoder(encoder).writePage(columns, columnIndex, page);
      decoded.decodePage(decoder, page.getArray(), 0, length, positions);
    }
    assertThat(IntStream.range(0, values.size()).mapToObj(this::getValue).toList())
        .isEqualTo(values);
    return (double) page.getSize() / values.size();
  }

  private @Nullable Object getValue(int index) {
    return switch (decoded.tags[index]) {
      case ValueTag.NULL -> null;
      case ValueTag.LONG -> decoded.numbers[index];
      case ValueTag.STRING ->
          new String(
              decoded.contents, decoded.stringStarts[index], (int) decoded.numbers[index], UTF_8);
      default -> decoded.tags[index] == ValueTag.TRUE;
    };
  }
}
