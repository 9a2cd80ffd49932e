package io.freshpipe.core.compute.feature;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WildcardPatternCostTest {
  @Test
  void inactiveGroupKeepsAQuadraticMatchOffTheEventLoop() {
    ViewProgram program =
        TestView.compileView(
            List.of(
                TestView.createFeature(
                    FeatureFunction.LAST,
                    "substring(merchant, 85001) LIKE '%' || substring(merchant, 1, 85000) || '%'",
                    TestView.HOUR)),
            List.of());
    String patternAndText = "_" + " ".repeat(84_998) + "x" + " ".repeat(170_000);
    byte[] record =
        TestEvent.createLive("k", TestView.NOW, 1, patternAndText).encodeRecord().toByteArray();
    RecordCursor cursor = new RecordCursor();
    cursor.reset(record, 0, record.length);
    cursor.next();

    assertThat(program.exceedsEvaluatedBytes(cursor, RecordCostMeter.MAX_EVALUATED_BYTES)).isTrue();
  }

  @Test
  void prefixTestsKeepAnInactiveGroupOnTheLivePath() {
    ViewProgram program =
        TestView.compileView(
            List.of(
                TestView.createFeature(
                    FeatureFunction.LAST,
                    "merchant LIKE 'a%'" + " OR merchant LIKE 'b%'".repeat(30),
                    TestView.HOUR)),
            List.of());
    byte[] record =
        TestEvent.createLive("k", TestView.NOW, 1, " ".repeat(200_000))
            .encodeRecord()
            .toByteArray();
    RecordCursor cursor = new RecordCursor();
    cursor.reset(record, 0, record.length);
    cursor.next();

    assertThat(program.exceedsEvaluatedBytes(cursor, RecordCostMeter.MAX_EVALUATED_BYTES))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          merchant LIKE 'a_%' OR merchant LIKE 'a' OR merchant LIKE ''; 0
          merchant = 'a' OR 'b' < merchant OR merchant IN ('c', 'd') OR merchant IS NULL; 0
          starts_with(merchant, 'a') OR ENDS_WITH(merchant, 'b'); 0
          merchant LIKE '%a' OR merchant LIKE 'a%b%' OR merchant ILIKE 'a%'; 3
          merchant LIKE 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa%'; 1
          lower(merchant) = 'a' OR merchant = 'b'; 1
          coalesce(merchant, '') LIKE 'a%' OR coalesce(merchant, lower(merchant)) = 'b'; 1
          merchant IN ('a', merchant) OR starts_with(merchant, merchant); 4
          substring(merchant, 2) = 'a' OR substr(merchant, -3, 3) = 'a'; 1
          substr(merchant, -20000, 3) = 'a' OR substr(merchant, -3, -20000) = 'a'; 2
          nullif(merchant, '') = 'a' OR coalesce(nullif(merchant, 'a'), '') LIKE 'b%'; 0
          nullif(merchant, '') LIKE '%a' OR nullif(merchant, merchant) = 'a'; 3
          substring(merchant, 1, length(merchant)) = 'a' OR substring(lower(merchant), 1, 3) = 'a'; 3
          substring(merchant, 1, 20000) = 'a' OR substring(merchant, 20000, -1) = 'a'; 2
          substring(merchant, 1, 1250) = 'a' OR substring(merchant FROM 1250 FOR 1) = 'a'; 1
          substring(substring(merchant, 1, 3), 1, 2) = 'a' OR lower(merchant) = 'a'; 1
          CASE merchant WHEN 'a' THEN merchant ELSE '' END LIKE 'a%'; 0
          CASE WHEN length(merchant) > 1 THEN merchant ELSE lower(merchant) END = 'a'; 2
          CASE merchant WHEN merchant THEN merchant END LIKE '%a'; 3
          merchant BETWEEN 'a' AND 'b' OR merchant BETWEEN 'a' AND merchant; 2
          """)
  void onlyUsesThatMayScanAStringCount(String expression, int expectedScanCount) {
    ViewProgram program =
        TestView.compileView(
            List.of(TestView.createFeature(FeatureFunction.LAST, expression, TestView.HOUR)),
            List.of());
    byte[] record =
        TestEvent.createLive("k", TestView.NOW, 1, " ".repeat(10_000)).encodeRecord().toByteArray();
    RecordCursor cursor = new RecordCursor();
    cursor.reset(record, 0, record.length);
    cursor.next();

    assertThat(program.estimateEvaluatedBytes(cursor)).isEqualTo(10_000L * expectedScanCount);
  }

  @Test
  void shortSubstringIsNoScan() {
    onlyUsesThatMayScanAStringCount("substring(merchant, 1, 3) = 'abc'", 0);
  }
}
