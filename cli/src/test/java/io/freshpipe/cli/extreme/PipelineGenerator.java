package io.freshpipe.cli.extreme;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates pipeline files at the documented limits, as maps. JSON is a subset of YAML. */
final class PipelineGenerator {
  /** Each stream is extreme in one dimension, which limits the CPU time of its views. */
  enum StreamKind {
    /** Many events and 16 keys. */
    DENSE(100_000, 15),
    /** 1,024 fields. */
    WIDE(500, 1019),
    /** Large strings and many views. */
    TEXT(100, 0);

    final int maxEventCount;
    final int extraFieldCount;

    StreamKind(int maxEventCount, int extraFieldCount) {
      this.maxEventCount = maxEventCount;
      this.extraFieldCount = extraFieldCount;
    }
  }

  private static final List<String> FUNCTIONS =
      List.of("count", "count_distinct", "min", "max", "first", "last", "last_n");

  private final ValueGenerator values;

  PipelineGenerator(ValueGenerator values) {
    this.values = values;
  }

  static Map<String, Object> createStreams() {
    Map<String, Object> streams = new LinkedHashMap<>();
    for (StreamKind kind : StreamKind.values()) {
      Map<String, String> fields = new LinkedHashMap<>();
      fields.put("card", "string");
      fields.put("amount", "long");
      fields.put("rate", "double");
      fields.put("approved", "boolean");
      fields.put("note", "string");
      Map<String, String> keys = new LinkedHashMap<>(Map.of("card", "card"));
      for (int i = 0; i < kind.extraFieldCount; i++) {
        fields.put("f" + i, i % 2 == 0 ? "long" : "string");
        if (kind == StreamKind.DENSE) {
          keys.put("entity" + i, "f" + i);
        }
      }
      streams.put(kind.name(), Map.of("retention", "36500d", "fields", fields, "keys", keys));
    }
    return Map.of("streams", streams);
  }

  /** Returns a view whose features count a card's events in each stream. */
  static Map<String, Object> createCountView(String name) {
    Map<String, Object> features = new LinkedHashMap<>();
    for (StreamKind kind : StreamKind.values()) {
      features.put(kind.name(), Map.of("stream", kind, "function", "count", "window", "30d"));
    }
    return Map.of("views", Map.of(name, createView(features, Map.of())));
  }

  Map<String, Object> createViews(
      String namePrefix, StreamKind stream, int viewCount, int featureCount) {
    Map<String, Object> views = new LinkedHashMap<>();
    for (int viewIndex = 0; viewIndex < viewCount; viewIndex++) {
      Map<String, Object> features = new LinkedHashMap<>();
      for (int i = 0; i < featureCount; i++) {
        features.put("v" + i, createFeature(stream, i, viewIndex + 24 + "h"));
      }
      views.put(namePrefix + viewIndex, createView(features, Map.of()));
    }
    return Map.of("views", views);
  }

  /** Returns a view with an expression that is near a limit, on either side of it. */
  Map<String, Object> createExpressionView(String name) {
    int size = values.nextSize(values.selectElement(List.of(31, 150, 8000)));
    String expression =
        values.selectElement(
            List.of(
                "(".repeat(size) + "amount" + ")".repeat(size),
                "abs(".repeat(size) + "amount" + ")".repeat(size),
                "amount" + "*amount".repeat(size),
                "NOT ".repeat(size) + "(amount > 0)",
                "amount" + "::VARCHAR".repeat(size),
                "CASE " + "WHEN amount % 0 = 1 THEN 1 ".repeat(size) + "END",
                "amount || '" + values.createText(size * 8) + "'",
                "amount 😀" + "😀".repeat(size),
                "round(amount, " + values.createLong() + ")",
                "substring(amount::VARCHAR, %d, %d)"
                    .formatted(values.createLong(), values.createLong()),
                IntStream.range(0, size)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(",", "amount IN (", ")"))));
    boolean isDerived = values.nextBoolean();
    Map<String, Object> feature =
        Map.of(
            "stream",
            StreamKind.TEXT,
            "function",
            "last",
            "value",
            isDerived ? "amount" : expression);
    return Map.of(
        "views",
        Map.of(
            name,
            createView(Map.of("amount", feature), isDerived ? Map.of("d", expression) : Map.of())));
  }

  private Map<String, Object> createFeature(StreamKind stream, int index, String window) {
    String function = values.selectElement(FUNCTIONS);
    Map<String, Object> feature = new LinkedHashMap<>();
    feature.put("stream", stream);
    feature.put("function", function);
    feature.put(
        "value",
        stream == StreamKind.WIDE
            ? "f" + index % stream.extraFieldCount
            : values.selectElement(
                List.of(
                    "note",
                    "upper(note)",
                    "substring(note, 1, 2000) || '" + index + "'",
                    "amount * amount",
                    "rate / 0")));
    feature.put("window", window);
    feature.put("resolution", values.selectElement(List.of("1ms", "1h")));
    if (function.equals("last_n")) {
      feature.put("n", values.nextSize(1000));
    }
    return feature;
  }

  private static Map<String, Object> createView(
      Map<String, Object> features, Map<String, Object> derived) {
    return Map.of("version", 1, "entity", "card", "features", features, "derived", derived);
  }
}
