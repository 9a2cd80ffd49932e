package io.freshpipe.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewOracleTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final Workload WORKLOAD =
      new Workload(
          WorkloadFile.parse(
              """
              load: {events_per_second_per_node: 10}
              entities: {card: {keys_per_node: 100}}
              traffic: {s: {share: 1, values: {}}}
              pipeline:
                streams:
                  s: {retention: 35d, fields: {card_id: string, x: long}, keys: {card: card_id}}
                views:
                  all:
                    entity: card
                    features:
                      count: {stream: s, function: count, window: 1m, resolution: 10s}
                      sum: {stream: s, function: sum, value: x, where: "not x = 2 and x < 9", window: 1m, resolution: 10s}
                      avg: {stream: s, function: avg, value: x, window: 1m, resolution: 10s}
                      min: {stream: s, function: min, value: x, window: 1m, resolution: 10s}
                      max: {stream: s, function: max, value: x, window: 1m, resolution: 10s}
                      stddev: {stream: s, function: stddev, value: x, window: 1m, resolution: 10s}
                      first: {stream: s, function: first, value: x, window: 1m, resolution: 10s}
                      last_n: {stream: s, function: last_n, n: 2, value: x, window: 1m, resolution: 10s}
                      distinct: {stream: s, function: count_distinct, value: x, window: 1m, resolution: 10s}
                    derived:
                      ratio: sum * 1.0 / nullif(count, 0)
                  distinct:
                    entity: card
                    features:
                      distinct: {stream: s, function: count_distinct, value: x, window: 1m}
              """),
          new Scale(1, 1, 0, 1, "", 1, 1));

  private static LoggedEvent createEvent(long offset, long ageMillis, Long value) {
    return new LoggedEvent(
        new GeneratedEvent(
            WORKLOAD.getStreams().getFirst(),
            "id",
            NOW - ageMillis,
            false,
            new int[1],
            new Object[] {"c", value}),
        offset,
        true);
  }

  private static ViewOracle.KeyState createState(int viewId) {
    return new ViewOracle(WORKLOAD, WORKLOAD.getViews().get(viewId)).createKeyState();
  }

  @Test
  void computesEveryFunctionWhetherEventsAreSettledOrRecent() {
    List<LoggedEvent> events =
        List.of(
            createEvent(1, 60_001, 100L),
            createEvent(2, 60_000, 2L),
            createEvent(3, -500, 4L),
            createEvent(4, -500, 6L),
            createEvent(5, 0, null),
            createEvent(6, 30_000, 4L));
    Map<String, Object> expected =
        Map.of(
            "count",
            5L,
            "sum",
            14L,
            "avg",
            4.0,
            "min",
            2L,
            "max",
            6L,
            "stddev",
            Math.sqrt(8.0 / 3),
            "first",
            2L,
            "last_n",
            List.of(6L, 4L),
            "distinct",
            3L,
            "ratio",
            2.8);
    for (int split = 0; split <= events.size(); split++) {
      ViewOracle.KeyState state = createState(0);
      state.addEvents(events.subList(0, split));
      List<LoggedEvent> recent = events.subList(split, events.size());
      assertThat(state.findMismatches(recent, NOW + 9998, expected)).isEmpty();
      assertThat(state.findMismatches(recent, NOW + 9999, expected))
          .as("the oldest bucket has expired")
          .contains("count is 5, expected Exact[value=4]");
      for (String name : expected.keySet()) {
        Map<String, Object> wrong = new HashMap<>(expected);
        wrong.put(name, 5.5);
        assertThat(state.findMismatches(recent, NOW, wrong))
            .singleElement()
            .asString()
            .startsWith(name + " is 5.5");
      }
    }
  }

  @Test
  void allowsThreePercentOnlyAbove256DistinctValues() {
    List<LoggedEvent> events =
        IntStream.range(0, 1000).mapToObj(i -> createEvent(i, 0, (long) i)).toList();
    ViewOracle.KeyState state = createState(1);
    assertThat(state.findMismatches(events.subList(0, 256), NOW, Map.of("distinct", 255L)))
        .hasSize(1);
    assertThat(state.findMismatches(events, NOW, Map.of("distinct", 1029L))).isEmpty();
    assertThat(state.findMismatches(events, NOW, Map.of("distinct", 1031L))).hasSize(1);
  }

  @Test
  void evaluatesExpressionsWithSqlNullSemantics() {
    assertThat(evaluateExpression("missing > 1 or 1 + 2 * 3 = 7")).isEqualTo(true);
    assertThat(evaluateExpression("missing > 1 and 'a' <> 'a'")).isEqualTo(false);
    assertThat(evaluateExpression("not (missing > 1 or false)")).isNull();
    assertThat(evaluateExpression("event_time - 1")).isEqualTo(41L);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> evaluateExpression("abs(1)"))
        .withMessageContaining("'abs'");
  }

  private static Object evaluateExpression(String text) {
    return ExpressionParser.parse(text, List.of("missing"), "event_time")
        .evaluate(new Object[1], 42);
  }
}
