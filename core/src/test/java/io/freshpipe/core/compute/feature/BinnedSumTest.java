package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinnedSumTest {
  @Test
  void roundsTheExactSumOnceAndSurvivesEncoding() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 5000; round++) {
      long[] cells = new long[BinnedSum.CELL_COUNT];
      BigDecimal expected = BigDecimal.ZERO;
      int maxExponent = random.nextInt(-1070, 1020);
      for (int i = random.nextInt(40); i >= 0; i--) {
        double significand = random.nextBoolean() ? 1 : random.nextDouble(1, 2);
        double magnitude = Math.scalb(significand, maxExponent - random.nextInt(1 + round % 72));
        double value = random.nextInt(1 + round % 3) == 0 ? -magnitude : magnitude;
        BinnedSum.addValue(cells, 0, value);
        expected = expected.add(new BigDecimal(value));
      }
      ByteWriter encoding = new ByteWriter();
      BinnedSum.writeCells(cells, 0, encoding);
      long[] decoded = new long[BinnedSum.CELL_COUNT];
      BinnedSum.readCells(decoded, 0, new ByteReader(encoding.toByteArray()));
      assertThat(decoded).isEqualTo(cells);
      assertThat(BinnedSum.computeValue(cells, 0)).isEqualTo(expected.doubleValue());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SUM, 1, Infinity, Infinity",
    "SUM, -Infinity, Infinity, NaN",
    "SUM, 1.7e308, 1.7e308, Infinity",
    "AVG, NaN, 1, NaN",
    "STDDEV, 1, Infinity, NaN",
    "STDDEV, 0.1, 0.1, 0",
    "STDDEV, 0, 0, 0",
    "STDDEV, 4e15, 4000000000000002, 1.4142135623730951",
    "DECAYED_SUM, 0.1, 0, 0.1",
    "DECAYED_SUM, 100, 25, 125"
  })
  void evaluatesTwoValues(FeatureFunction function, double first, double second, Double expected) {
    long time = NOW + 12_345;
    try (TestView view = new TestView(createFeature(function))) {
      view.applyEvents(NOW, TestEvent.createLive("k", time, 0, "m", first));
      view.rows.compactRows(NOW);
      view.applyEvents(NOW, TestEvent.createLive("k", time, 0, "m", second));
      assertThat(view.readFeatures("k", time)).containsExactly(expected);
    }
  }

  @Test
  void readsTheRoundedSumOfAnEarlierRelease() {
    ByteWriter section = beginRoundedBucket(3);
    section.writeDouble(7.5);
    ValueCodec.writeShortDouble(Double.doubleToLongBits(0.25), section);
    assertSectionHasValue(FeatureFunction.SUM, section, 7.75);
  }

  @Test
  void readsTheRoundedMomentsOfAnEarlierRelease() {
    // The values are -1e12, -1e12 + 2 and -1e12 + 4.
    ByteWriter section = beginRoundedBucket(3);
    section.writeDouble(-1e12);
    ValueCodec.writeShortDouble(Double.doubleToLongBits(2), section);
    ValueCodec.writeShortDouble(Double.doubleToLongBits(8), section);
    assertSectionHasValue(FeatureFunction.STDDEV, section, 2);
  }

  @Test
  void readsARoundedDecayedSum() {
    ByteWriter section = new ByteWriter();
    for (long bucketDifference : new long[] {NOW / MINUTE - 3, 2}) {
      section.writeSignedVarLong(bucketDifference);
      section.writeVarLong(MINUTE / 2);
      ValueCodec.writeShortDouble(Double.doubleToLongBits(64), section);
    }
    assertSectionHasValue(FeatureFunction.DECAYED_SUM, section, 2 + 32);
  }

  private static ByteWriter beginRoundedBucket(int valueCount) {
    ByteWriter section = new ByteWriter();
    section.writeVarLong(1);
    section.writeVarLong(NOW / MINUTE);
    section.writeVarLong(valueCount);
    return section;
  }

  /** Checks the section as it is, and after it is encoded again. */
  private static void assertSectionHasValue(
      FeatureFunction function, ByteWriter section, double expected) {
    RowWorkspace workspace =
        TestView.compileView(List.of(createFeature(function)), List.of()).acquireWorkspace();
    ByteWriter encoding = new ByteWriter();
    encoding.writeBytes(section.toByteArray());
    for (int round = 0; round < 2; round++) {
      int length = encoding.getSize();
      RowState row = workspace.decodeRow(encoding.toByteArray(), 0, length, length, NOW, 1 << 20);
      ByteWriter answer = new ByteWriter();
      workspace.writeAnswer(row, NOW, _ -> true, answer);
      assertThat(TestView.decodeValues(answer)).containsExactly(expected);
      encoding = workspace.encodeRow(row);
    }
  }

  private static Feature createFeature(FeatureFunction function) {
    return new Feature("f", 1, function, "score", null, HOUR, MINUTE, 0, false, 0, 0, MINUTE / 2);
  }
}
