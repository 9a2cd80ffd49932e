package io.freshpipe.core.serving.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Folds one key in many views. */
class KeyFoldHeapTest {
  private static final long START_TIME = 1_800_000_000_000L;
  private static final byte[] KEY = {'k'};
  private static final String MEDIAN =
      "function: quantile, quantile: 0.5, value: amount, window: 1h, resolution: 1ms";

  @Test
  void decodedRowsStayWithinTheLimitAndGiveEqualAnswers() {
    KeyFold unlimited = createFold(MEDIAN);
    KeyFold limited = createFold(MEDIAN);
    List<byte[]> expected = computeAnswers(unlimited, 5000, "");
    limited.setMaxHeapBytes(unlimited.getPeakHeapBytes() / 8);

    assertThat(computeAnswers(limited, 5000, "")).containsExactlyElementsOf(expected);
    assertThat(limited.getPeakHeapBytes()).isLessThan(unlimited.getPeakHeapBytes() / 2);
  }

  @Test
  void answersOfOneEventStopAtTheLimit() {
    KeyFold fold = createFold("function: last_n, n: 10, value: note, window: 1h");

    assertThatThrownBy(() -> computeAnswers(fold, 10, "n".repeat(100_000)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("select fewer views");
  }

  private static KeyFold createFold(String feature) {
    String views =
        IntStream.range(0, 32)
            .mapToObj(
                index ->
                    "v%d: {version: 1, entity: card, features: {f: {stream: payments, where: amount > %<d, %s}}}"
                        .formatted(index, feature))
            .collect(Collectors.joining(", "));
    String pipeline =
        """
        streams:
          payments: {retention: 1d, fields: {card: string, amount: long, note: string}, keys: {card: card}}
        views: {%s}
        """
            .formatted(views);
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, pipeline, 0).catalog();
    return new KeyFold(
        catalog,
        catalog.views(),
        catalog.groups().stream()
            .map(FeatureGroup::definition)
            .collect(
                Collectors.toMap(ViewDefinition::id, group -> ViewProgram.compile(group, catalog))),
        16 << 20);
  }

  private static List<byte[]> computeAnswers(KeyFold fold, int eventCount, String note) {
    fold.selectRows(new KeyRows());
    for (int offset = 1; offset <= eventCount; offset++) {
      RecordWriter writer = new RecordWriter();
      writer.beginEvent(("e" + offset).getBytes(UTF_8), START_TIME + offset);
      writer.addValue("k");
      writer.addValue(100L + offset * 7919L % 100_000);
      writer.addValue(note + offset);
      ByteWriter record = new ByteWriter();
      writer.writeRecord(1, 1, KEY, record);
      fold.addRecord(
          RecordCursor.openRecord(record.toByteArray()), offset, false, offset, START_TIME);
    }
    long time = START_TIME + eventCount;
    return fold
        .computeAnswers(
            KEY, ReadArguments.NONE, new KeyFold.Point(eventCount + 1, time, time, false))
        .stream()
        .map(ScanRow.Answer::features)
        .toList();
  }
}
