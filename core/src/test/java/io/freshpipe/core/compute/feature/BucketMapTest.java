package io.freshpipe.core.compute.feature;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketMapTest {
  private final BucketEntries scratch = new BucketEntries();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 8, 30, 50, 60})
  void agreesWithHashMapAcrossRepacksAndEncodings(int keyShift) {
    SplittableRandom random = new SplittableRandom(keyShift);
    long[] keys = random.longs(2000).map(key -> key >> keyShift).toArray();
    keys[0] = Long.MIN_VALUE;
    keys[1] = Long.MAX_VALUE;
    Map<Long, Long> expected = new HashMap<>();
    BucketMap map = new BucketMap();
    for (int step = 0; step < 300; step++) {
      long firstBucket = step - 100L;
      for (int i = random.nextInt(1 << random.nextInt(9)); i > 0; i--) {
        long key = keys[random.nextInt(1 + random.nextInt(keys.length))];
        long bucket = firstBucket + random.nextInt(30);
        assertThat(map.raiseBucket(key, bucket))
            .isEqualTo(expected.getOrDefault(key, BucketMap.NO_BUCKET));
        expected.merge(key, bucket, Math::max);
      }
      long fromBucket = firstBucket + random.nextInt(30);
      assertThat(map.countFrom(fromBucket))
          .isEqualTo(expected.values().stream().filter(b -> b >= fromBucket).count());
      assertThat(map.getSize()).isEqualTo(expected.size());
      if (random.nextInt(3) == 0) {
        map.repack(firstBucket, Integer.MAX_VALUE, scratch);
        expected.values().removeIf(bucket -> bucket < firstBucket);
        ByteWriter encoding = new ByteWriter();
        map.writeTo(encoding);
        map.clear();
        map.readFrom(new ByteReader(encoding.toByteArray()));
      }
    }
  }

  @Test
  void repackKeepsTheNewestEntries() {
    BucketMap map = new BucketMap();
    IntStream.range(0, 100).forEach(key -> map.raiseBucket(key, key % 10));
    map.repack(0, 25, scratch);

    assertThat(List.of(map.getSize(), map.countFrom(7), map.countFrom(8)))
        .containsExactly(25, 25, 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"m-%d", "merchant-%09d"})
  void numberedIdsTakeUnderThreeBytesEach(String format) {
    SplittableRandom random = new SplittableRandom(1);
    BucketMap map = new BucketMap();
    for (int i = 0; i < 200; i++) {
      map.raiseBucket(
          computeFingerprint(format.formatted(i == 0 ? 0 : random.nextInt(1_000_000))),
          random.nextInt(31));
    }
    map.repack(0, 200, scratch);

    assertThat(map.getPackedBytes()).isLessThan(3 * map.getSize());
  }

  @Test
  void stringsThatDifferOnlyInZerosOrDigitCountHaveDistinctFingerprints() {
    Stream<String> suffixes =
        Stream.of(
            "",
            "0",
            "00",
            "1",
            "01",
            "10",
            "010",
            "100",
            "9".repeat(18),
            "9".repeat(19),
            "9".repeat(20),
            "1" + "0".repeat(17),
            "1" + "0".repeat(18),
            "1" + "0".repeat(19),
            "0".repeat(19),
            "1a",
            "-1");

    assertThat(
            suffixes
                .flatMap(suffix -> Stream.of(suffix, "m" + suffix, "merchant-" + suffix))
                .map(BucketMapTest::computeFingerprint))
        .doesNotHaveDuplicates();
  }

  private static long computeFingerprint(String text) {
    byte[] array = ("7" + text + "7").getBytes(UTF_8);
    return Fingerprints.computeFingerprint(
        FieldType.STRING, Updates.packString(1, text.length()), array);
  }
}
