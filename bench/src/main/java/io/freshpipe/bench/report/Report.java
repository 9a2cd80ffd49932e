package io.freshpipe.bench.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The figures of a run, by the names of its JSON line. */
public final class Report {
  /** JSON has no infinity, but parsers read this number as one. */
  private static final BigDecimal JSON_INFINITY = new BigDecimal("1e999");

  private static final MathContext PRECISION = new MathContext(4);
  private static final int WINDOW_SECONDS = 10;
  private static final int MAX_BREAKDOWN_SIZE = 10;
  private static final double MICROS_PER_MILLI = 1000;

  private final RunResult result;
  private final Map<String, @Nullable Object> figures = new LinkedHashMap<>();

  public Report(RunResult result) {
    this.result = result;
    List<String> invalidReasons = Validity.findInvalidReasons(result);
    figures.put("valid", invalidReasons.isEmpty());
    figures.put("invalid_reasons", invalidReasons);
    addPercentiles(Measurements.CONTEXT_AGE, 1);
    addWorstWindow();
    addBreakdown("partition", selectHistograms(Measurements.PARTITION_PREFIX, Integer::valueOf));
    addBreakdown("node", selectHistograms(Measurements.NODE_PREFIX, Integer::valueOf));
    addBreakdown("client", selectHistograms(Measurements.CLIENT_PREFIX, name -> name));
    addPercentiles(Measurements.SEND_TO_VISIBLE, MICROS_PER_MILLI);
    addPercentiles(Measurements.READ, MICROS_PER_MILLI);
    addPercentiles(Measurements.ACK, MICROS_PER_MILLI);
    addPercentiles(Measurements.GENERATOR_LATENESS, MICROS_PER_MILLI);
    for (String step : DecisionCauses.STEPS) {
      if (result.histograms().containsKey(DecisionCauses.STEP_PREFIX + step)) {
        addPercentiles(DecisionCauses.STEP_PREFIX + step, MICROS_PER_MILLI);
      }
    }
    if (result.histograms().containsKey(DecisionCauses.FALLBACK_SENT)) {
      addPercentiles(DecisionCauses.FALLBACK_SENT, MICROS_PER_MILLI);
    }
    figures.putAll(result.maxima());
    figures.putAll(result.facts());
    figures.putAll(result.counts());
    long decisionCount = result.counts().getOrDefault("sent_decision_count", 0L);
    figures.put(
        "client_frames_per_decision",
        decisionCount == 0
            ? null
            : (double) result.counts().getOrDefault("client_frame_count", 0L) / decisionCount);
  }

  /** Returns a figure: null if it was not measured, and an infinite Double if it is infinite. */
  public @Nullable Object getFigure(String name) {
    return figures.get(name);
  }

  public String formatJson() {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    figures.forEach(
        (name, value) -> values.put(name, isInfinite(value) ? JSON_INFINITY : roundValue(value)));
    return JsonMapper.shared().writeValueAsString(values);
  }

  public String formatText() {
    StringBuilder text = new StringBuilder();
    figures.forEach(
        (name, value) ->
            text.append(
                "%-40s %s%n"
                    .formatted(
                        name,
                        isInfinite(value)
                            ? "infinite"
                            : Objects.toString(roundValue(value), "not measured"))));
    return text.toString().stripTrailing();
  }

  private static boolean isInfinite(@Nullable Object value) {
    return value instanceof Double number && number.isInfinite();
  }

  private static @Nullable Object roundValue(@Nullable Object value) {
    return value instanceof Double number
        ? BigDecimal.valueOf(number).round(PRECISION).doubleValue()
        : value;
  }

  private void addPercentiles(String name, double unitsPerMilli) {
    Histogram histogram = result.histograms().get(name);
    figures.put(name + "_p50_ms", computePercentile(histogram, 50, unitsPerMilli));
    figures.put(name + "_p99_ms", computePercentile(histogram, 99, unitsPerMilli));
    figures.put(name + "_p999_ms", computePercentile(histogram, 99.9, unitsPerMilli));
    figures.put(name + "_max_ms", computePercentile(histogram, 100, unitsPerMilli));
  }

  static @Nullable Double computePercentile(
      @Nullable Histogram histogram, double percentile, double unitsPerMilli) {
    if (histogram == null || histogram.getTotalCount() == 0) {
      return null;
    }
    long value = histogram.getValueAtPercentile(percentile);
    return value >= Measurements.INFINITE ? Double.POSITIVE_INFINITY : value / unitsPerMilli;
  }

  /** The window slides by one second. A shorter run is one window. */
  private void addWorstWindow() {
    NavigableMap<Integer, Histogram> seconds =
        selectHistograms(Measurements.SECOND_PREFIX, Integer::valueOf);
    Map<Integer, @Nullable Double> windows = new TreeMap<>();
    Histogram window = Measurements.createSparseHistogram();
    int lastStart = seconds.isEmpty() ? -1 : Math.max(0, seconds.lastKey() + 1 - WINDOW_SECONDS);
    for (int start = 0; start <= lastStart; start++) {
      window.reset();
      seconds.subMap(start, start + WINDOW_SECONDS).values().forEach(window::add);
      windows.put(start, computePercentile(window, 99.9, 1));
    }
    addWorst(windows, "worst_window_context_age_p999_ms", "worst_window_start_s");
    addNotFreshCounts("second", seconds);
  }

  private <K> void addBreakdown(String dimension, Map<K, Histogram> ages) {
    Map<K, @Nullable Double> percentiles = new LinkedHashMap<>();
    ages.forEach((id, histogram) -> percentiles.put(id, computePercentile(histogram, 99.9, 1)));
    addWorst(percentiles, "worst_" + dimension + "_context_age_p999_ms", "worst_" + dimension);
    addNotFreshCounts(dimension, ages);
  }

  /** Adds the highest counts of infinite ages, in descending order. */
  private <K> void addNotFreshCounts(String dimension, Map<K, Histogram> ages) {
    Map<K, Long> counts = new LinkedHashMap<>();
    ages.entrySet().stream()
        .map(
            entry ->
                Map.entry(entry.getKey(), entry.getValue().getCountAtValue(Measurements.INFINITE)))
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.<K, Long>comparingByValue().reversed())
        .limit(MAX_BREAKDOWN_SIZE)
        .forEachOrdered(entry -> counts.put(entry.getKey(), entry.getValue()));
    figures.put("not_fresh_by_" + dimension, counts);
  }

  private <K> void addWorst(Map<K, @Nullable Double> values, String valueName, String idName) {
    Double worstValue = null;
    K worstId = null;
    for (Map.Entry<K, @Nullable Double> entry : values.entrySet()) {
      Double value = entry.getValue();
      if (value != null && (worstValue == null || value > worstValue)) {
        worstValue = value;
        worstId = entry.getKey();
      }
    }
    figures.put(valueName, worstValue);
    figures.put(idName, worstId);
  }

  private <K> NavigableMap<K, Histogram> selectHistograms(
      String prefix, Function<String, K> parseId) {
    NavigableMap<K, Histogram> selected = new TreeMap<>();
    result
        .histograms()
        .forEach(
            (name, histogram) -> {
              if (name.startsWith(prefix)) {
                selected.put(parseId.apply(name.substring(prefix.length())), histogram);
              }
            });
    return selected;
  }
}
