package io.freshpipe.core.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A feature as a pipeline file defines it, and its value by the manual's rules. It shares no code
 * with the compiler or the aggregates.
 *
 * @param value a field, {@code event_time}, {@link #FAILING_VALUE}, or null
 * @param isFiltered whether only events with an even {@code amount} count
 * @param windowMillis 0 for a {@code last} with no window
 */
record FeatureModel(
    String name,
    String stream,
    String function,
    String value,
    boolean isFiltered,
    long windowMillis,
    long resolutionMillis) {
  /** An expression that cannot be evaluated for a fifth of the events. */
  static final String FAILING_VALUE = "amount % (amount % 5)";

  /** Stands for {@code last} with {@code nulls: keep}. */
  static final String LAST_KEEPING_NULLS = "last_or_null";

  private static final Object EVALUATION_ERROR = new Object();
  private static final int LIST_LENGTH = 3;
  private static final int MAX_EXACT_TOP_K_COUNT = 256;
  private static final int MAX_EXACT_DISTINCT_COUNT = 256;

  String formatDefinition() {
    return "{stream: %s, function: %s"
            .formatted(stream, function.replace(LAST_KEEPING_NULLS, "last, nulls: keep"))
        + (value == null ? "" : ", value: \"" + value + "\"")
        + (isFiltered ? ", where: \"amount % 2 = 0\"" : "")
        + switch (function) {
          case "last_n", "top_k" -> ", n: " + LIST_LENGTH;
          case "quantile" -> ", quantile: 0.5";
          default -> "";
        }
        + (windowMillis == 0
            ? ""
            : ", window: %dms, resolution: %dms".formatted(windowMillis, resolutionMillis))
        + "}";
  }

  long computeWindowStart(long evaluatedAt) {
    return windowMillis == 0
        ? Long.MIN_VALUE
        : Math.floorDiv(evaluatedAt - windowMillis + 1, resolutionMillis) * resolutionMillis;
  }

  /** Returns the time that decides whether {@code record} is too old for this feature. */
  long getTime(TrueRecord record) {
    return windowMillis == 0 ? record.getOrderTime() : record.eventTime();
  }

  /** A record that the feature aggregates if it is recent enough, and its value. */
  record Input(long offset, long time, Object value, TrueRecord record) {}

  /** Returns the inputs among one key's {@code records}, in the same order. */
  List<Input> selectInputs(List<TrueRecord> records) {
    List<Input> inputs = new ArrayList<>();
    for (TrueRecord record : records) {
      if (SimulatedPipeline.getStream(record).equals(stream)
          && (!isFiltered || (record.getValue(0) instanceof Long amount && amount % 2 == 0))) {
        Object input = evaluateValue(record);
        if (input != null || function.equals(LAST_KEEPING_NULLS)) {
          inputs.add(new Input(record.offset(), getTime(record), input, record));
        }
      }
    }
    return inputs;
  }

  /**
   * Aggregates the inputs from {@code minTime} up to {@code offset}. They are in {@link
   * TrueRecord#ORDER}.
   */
  Object computeValue(List<Input> inputs, long offset, long minTime) {
    List<Input> selected = new ArrayList<>();
    for (Input input : inputs) {
      if (input.offset() <= offset
          && input.time() >= minTime
          && !EVALUATION_ERROR.equals(input.value())) {
        selected.add(input);
      }
    }
    List<Object> values = sortInputs(selected).stream().map(Input::value).toList();
    return switch (function) {
      case "count" -> (long) values.size();
      case "count_distinct" -> values.stream().distinct().count();
      case "sum" -> computeSum(values);
      case "avg" -> values.isEmpty() ? null : (double) computeSum(values) / values.size();
      case "stddev" -> values.size() < 2 ? null : computeStandardDeviation(values);
      case "min" -> values.stream().min(FeatureModel::compareValues).orElse(null);
      case "max" -> values.stream().max(FeatureModel::compareValues).orElse(null);
      case "first" -> values.isEmpty() ? null : values.getFirst();
      case "last", LAST_KEEPING_NULLS -> values.isEmpty() ? null : values.getLast();
      case "last_n" -> values.reversed().stream().limit(LIST_LENGTH).toList();
      case "quantile" ->
          values.stream()
              .sorted(FeatureModel::compareValues)
              .skip((values.size() - 1) / 2)
              .findFirst()
              .orElse(null);
      case "top_k" -> listMostFrequent(values);
      default -> throw new IllegalArgumentException("unknown function " + function);
    };
  }

  /** Returns the input that is the value of a {@code last}, or null. */
  Input findLastInput(List<Input> inputs, long offset, long minTime) {
    List<Input> sorted =
        sortInputs(
            inputs.stream()
                .filter(input -> input.offset() <= offset && input.time() >= minTime)
                .toList());
    return sorted.isEmpty() ? null : sorted.getLast();
  }

  boolean isIncomplete(List<Input> inputs, long offset, long minTime) {
    return FAILING_VALUE.equals(value)
        && inputs.stream()
            .anyMatch(
                input ->
                    input.offset() <= offset
                        && input.time() >= minTime
                        && EVALUATION_ERROR.equals(input.value()));
  }

  /** Compares two values, and allows for the rounding of doubles and the error of a sketch. */
  boolean areEqual(Object first, Object second) {
    if (first instanceof ValueCounts counts && second instanceof List<?> values) {
      return counts.allowsList(values);
    }
    if (function.equals("count_distinct")
        && first instanceof Long expected
        && second instanceof Long actual
        && expected > MAX_EXACT_DISTINCT_COUNT) {
      return Math.abs(expected - actual) <= 0.03 * expected;
    }
    if (function.equals("quantile")
        && first instanceof Long expected
        && second instanceof Long actual) {
      return Math.abs(expected - actual) <= 0.01 * Math.abs(expected);
    }
    return (first instanceof Double expected && second instanceof Double actual)
        ? Math.abs(expected - actual) <= 1e-9 * Math.max(1, Math.abs(expected))
        : Objects.equals(first, second);
  }

  private Object evaluateValue(TrueRecord record) {
    return switch (value) {
      case null -> true;
      case "event_time" -> record.eventTime();
      case FAILING_VALUE ->
          (record.getValue(0) instanceof Long amount)
              ? (amount % 5 == 0 ? EVALUATION_ERROR : amount % (amount % 5))
              : null;
      default -> record.getValue(SimulatedPipeline.listFields(stream).indexOf(value));
    };
  }

  /** Moves each backfill row behind the last live event with a lower event time. */
  private static List<Input> sortInputs(List<Input> inputs) {
    List<Input> sorted = new ArrayList<>();
    for (Input input : inputs) {
      int index = sorted.size();
      while (index > 0 && isOlderBackfillRow(input.record(), sorted.get(index - 1).record())) {
        index--;
      }
      sorted.add(index, input);
    }
    return sorted;
  }

  private static boolean isOlderBackfillRow(TrueRecord record, TrueRecord other) {
    return record.backfill() && !other.backfill() && record.eventTime() <= other.eventTime();
  }

  /** The true counts behind a {@code top_k} with too many values to be exact. */
  private record ValueCounts(Map<Object, Long> counts, double maxError) {
    boolean allowsList(List<?> values) {
      List<Long> highestCounts =
          counts.values().stream().sorted(Comparator.reverseOrder()).toList();
      return values.size() == LIST_LENGTH
          && Set.copyOf(values).size() == LIST_LENGTH
          && IntStream.range(0, LIST_LENGTH)
              .allMatch(
                  rank ->
                      counts.containsKey(values.get(rank))
                          && Math.abs(counts.get(values.get(rank)) - highestCounts.get(rank))
                              <= maxError);
    }
  }

  private static Object listMostFrequent(List<Object> values) {
    Map<Object, Long> counts =
        values.stream().collect(Collectors.groupingBy(each -> each, Collectors.counting()));
    if (counts.size() > MAX_EXACT_TOP_K_COUNT) {
      return new ValueCounts(counts, 0.004 * values.size());
    }
    return counts.keySet().stream()
        .sorted(
            Comparator.comparingLong(each -> -counts.get(each))
                .thenComparing(FeatureModel::compareValues))
        .limit(LIST_LENGTH)
        .toList();
  }

  private static long computeSum(List<Object> values) {
    return values.stream().mapToLong(Long.class::cast).sum();
  }

  private static double computeStandardDeviation(List<Object> values) {
    double mean = (double) computeSum(values) / values.size();
    return Math.sqrt(
        values.stream().mapToDouble(each -> Math.pow((Long) each - mean, 2)).sum()
            / (values.size() - 1));
  }

  private static int compareValues(Object first, Object second) {
    return first instanceof Long number
        ? number.compareTo((Long) second)
        : ((String) first).compareTo((String) second);
  }
}
