package io.freshpipe.core.compute.feature;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Features;
import io.freshpipe.core.compute.expression.RowKeys;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Live rows and replayed rows equal an exact recomputation of each group. */
class GroupByTest {
  private static final List<String> KEYS = List.of("c", "c\0", "c\0\5", "c\1", "c1", "cé");

  private record Row(String key, List<Object> group) {
    byte[] encodeKey() {
      return RowKeys.encode(key.getBytes(StandardCharsets.UTF_8), group);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "merchant",
        "merchant,amount % 30",
        "amount",
        "score,approved",
        "event_time % 7",
        "10 % (amount % 4)"
      })
  void liveAndReplayedRowsMatchTheEvents(String groupBy) throws IOException {
    // With a group for each amount, the busiest key exceeds the sorter's buffer.
    assertThat(replayAndCompare(groupBy, 3, groupBy.equals("amount") ? 15_000 : 1000)).isZero();
    assertThat(replayAndCompare(groupBy, 70, 50)).isPositive();
  }

  /** Returns the offset through which the first pass uses partial aggregates. */
  private static long replayAndCompare(String groupBy, int segmentCount, int segmentEventCount)
      throws IOException {
    Random random = new Random(1);
    Map<Row, List<TestEvent>> eventsByRow = new HashMap<>();
    SegmentReplay segments = new SegmentReplay();
    // Without an order, a replay skips the event times that it finds equivalent.
    boolean hasOrder = !groupBy.contains("event_time") && segmentCount < 64;
    ViewProgram program = compileProgram(groupBy, hasOrder);
    try (TestView live = new TestView(program);
        TestRows replayed = new TestRows(program, 1L << 30, 4L << 30)) {
      int offset = 0;
      for (int segment = 0; segment < segmentCount; segment++) {
        List<TestEvent> events =
            Stream.generate(() -> createEvent(random)).limit(segmentEventCount).toList();
        List<RecordBatch> batches = new ArrayList<>();
        for (TestEvent event : events) {
          batches.add(event.createBatch(++offset));
          List<Object> group =
              Stream.of(groupBy.split(",")).map(part -> evaluatePart(part, event)).toList();
          if (!group.contains(null)) {
            eventsByRow
                .computeIfAbsent(new Row(event.key(), group), _ -> new ArrayList<>())
                .add(event);
          }
        }
        live.applyEvents(TestView.NOW, events);
        segments.sealSegment(batches);
      }
      segments.runBuild(replayed, offset, TestView.NOW);

      eventsByRow.forEach(
          (row, events) -> {
            assertThat(RowKeys.decodeGroup(row.encodeKey())).isEqualTo(row.group());
            assertThat(readFeatures(live.rows, row))
                .as("%s", row)
                .isEqualTo(computeFeatures(events, hasOrder))
                .isEqualTo(readFeatures(replayed, row));
          });
      return segments.findCombinedOffset(replayed, offset, TestView.NOW);
    }
  }

  @Test
  void partsAreNeitherConcatenatedNorConverted() {
    assertThat(
            Stream.of(
                    new Row("c", List.of("1", "23")),
                    new Row("c", List.of("12", "3")),
                    new Row("c", List.of(12L, "3")),
                    new Row("1", List.of("23")),
                    new Row("12", List.of("3")))
                .map(row -> ByteBuffer.wrap(row.encodeKey())))
        .doesNotHaveDuplicates();
  }

  @Test
  void recordHasNoRowKeyIfAPartIsNullOrTooLong() {
    String longestPart = "m".repeat(ViewDefinition.MAX_GROUP_STRING_BYTES);

    assertThat(findRowKey(longestPart)).isEqualTo(new Row("c", List.of(longestPart)).encodeKey());
    assertThat(findRowKey(longestPart + "m")).isNull();
    assertThat(findRowKey(null)).isNull();
  }

  private static byte[] findRowKey(String merchant) {
    ByteWriter bytes = TestEvent.createLive("c", TestView.NOW, 1L, merchant).encodeRecord();
    RecordCursor record = new RecordCursor();
    record.reset(bytes.getArray(), 0, bytes.getSize());
    record.next();
    return compileProgram("merchant", false).findRowKey(record);
  }

  private static ViewProgram compileProgram(String groupBy, boolean hasOrder) {
    String yaml =
        """
        streams:
          payments: &stream
            retention: 1d
            fields: {amount: long, merchant: string, score: double, approved: boolean, card: string}
            keys: {card: card}
          refunds: *stream
        views:
          pairs:
            version: 1
            entity: card
            group_by: [%s]
            features:
              spend: {stream: payments, function: sum, value: amount, window: 1h}
              refund_count: {stream: refunds, function: count, window: 1h}
              %s
        """
            .formatted(
                groupBy,
                hasOrder
                    ? "amounts: {stream: payments, function: last_n, value: amount, n: 3, window: 1h}"
                    : "");
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
    return ViewProgram.compile(catalog.groups().getFirst().definition(), catalog);
  }

  private static TestEvent createEvent(Random random) {
    return new TestEvent(
        1 + random.nextInt(2),
        KEYS.get(random.nextBoolean() ? 1 : random.nextInt(KEYS.size())),
        TestView.NOW - 1 - random.nextInt(20),
        false,
        Arrays.asList(
            random.nextLong(100_000),
            random.nextInt(9) == 0 ? null : "1".repeat(random.nextInt(4)),
            List.of(0.0, -0.0, 1.5, Double.NaN).get(random.nextInt(4)),
            random.nextBoolean()));
  }

  private static Object evaluatePart(String part, TestEvent event) {
    long amount = event.getLong(0);
    return switch (part) {
      case "merchant" -> event.fields().get(1);
      case "amount" -> amount;
      case "amount % 30" -> amount % 30;
      case "score" -> event.getDouble(2) == 0 ? 0.0 : event.getDouble(2);
      case "approved" -> event.getBoolean(3);
      case "event_time % 7" -> event.eventTime() % 7;
      case "10 % (amount % 4)" -> amount % 4 == 0 ? null : 10 % (amount % 4);
      default -> throw new IllegalArgumentException("unknown part " + part);
    };
  }

  private static Map<String, Object> computeFeatures(List<TestEvent> events, boolean hasOrder) {
    List<Long> amounts =
        events.stream()
            .filter(event -> event.streamId() == 1)
            .sorted(Comparator.comparingLong(TestEvent::eventTime))
            .map(event -> event.getLong(0))
            .toList();
    Map<String, Object> features = new HashMap<>();
    features.put("spend", amounts.stream().mapToLong(Long::longValue).sum());
    features.put("refund_count", (long) events.size() - amounts.size());
    if (hasOrder) {
      features.put("amounts", amounts.reversed().stream().limit(3).toList());
    }
    return features;
  }

  private static Map<String, Object> readFeatures(TestRows rows, Row row) {
    ByteWriter answer = new ByteWriter();
    rows.writeFeatures(row.encodeKey(), TestView.NOW, answer);
    return new Features(rows.getProgram().getDefinition(), answer.toByteArray()).getValues();
  }
}
