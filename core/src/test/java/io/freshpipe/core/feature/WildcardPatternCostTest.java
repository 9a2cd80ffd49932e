package io.freshpipe.core.feature;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.processor.LiveGroups;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    assertThat(program.exceedsEvaluatedBytes(cursor, LiveGroups.MAX_EVALUATED_BYTES)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "each use of a field counts as a scan of all of it",
      withExceptions = AssertionError.class)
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

    assertThat(program.exceedsEvaluatedBytes(cursor, LiveGroups.MAX_EVALUATED_BYTES)).isFalse();
  }
}
