package io.freshpipe.bench.oracle;

import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes a view's expected values from events, with no code from the engine. */
public final class ViewOracle {
  /** The entry of an answer's values that lists the incomplete ones, if there are any. */
  public static final String INCOMPLETE_FEATURES = "$incomplete";

  private final List<Feature> features = new ArrayList<>();
  private final List<Accumulator> emptyAccumulators;
  private final List<String> requestNames;
  private final Map<Integer, List<Expression>> groupPartsByStream = new HashMap<>();
  private final Map<String, Expression> derived = new LinkedHashMap<>();

  public ViewOracle(Workload workload, ViewModel view) {
    view.spec()
        .features()
        .forEach(
            (name, spec) ->
                features.add(Feature.compile(name, spec, workload.getStream(spec.stream()))));
    for (Feature feature : features) {
      List<String> fieldNames = workload.getStreams().get(feature.streamId()).fieldNames();
      groupPartsByStream.put(
          feature.streamId(),
          Objects.requireNonNullElse(view.spec().groupBy(), List.<String>of()).stream()
              .map(text -> ExpressionParser.parse(text, fieldNames, "event_time"))
              .toList());
    }
    emptyAccumulators = createAccumulators();
    requestNames =
        view.spec().request() == null ? List.of() : List.copyOf(view.spec().request().keySet());
    List<String> columnNames = new ArrayList<>(view.spec().features().keySet());
    requestNames.forEach(name -> columnNames.add("request." + name));
    if (view.spec().derived() != null) {
      view.spec()
          .derived()
          .forEach(
              (name, text) ->
                  derived.put(name, ExpressionParser.parse(text, columnNames, "evaluated_at")));
    }
  }

  /** Returns the number of values in an answer. */
  public int getValueCount() {
    return features.size() + derived.size();
  }

  public KeyState createKeyState() {
    return new KeyState();
  }

  /** The settled events of one key, in memory that does not grow with their count. */
  public final class KeyState {
    private final Map<List<@Nullable Object>, List<Accumulator>> accumulatorsByGroup =
        new HashMap<>();

    private KeyState() {}

    /** Adds events that every later comparison includes. */
    public void addEvents(List<LoggedEvent> events) {
      for (LoggedEvent logged : events) {
        for (Accumulator accumulator :
            accumulatorsByGroup.computeIfAbsent(
                computeGroup(logged.event()), _ -> createAccumulators())) {
          accumulator.addEvent(logged);
        }
      }
    }

    /** Describes each value of {@code actual} that differs from the settled and recent events'. */
    public List<String> findMismatches(
        List<LoggedEvent> recent,
        long evaluatedAt,
        Map<String, ? extends @Nullable Object> actual) {
      return findMismatches(recent, evaluatedAt, null, actual);
    }

    /** The same for a read whose group and request fields come from {@code written}. */
    public List<String> findMismatches(
        List<LoggedEvent> recent,
        long evaluatedAt,
        @Nullable GeneratedEvent written,
        Map<String, ? extends @Nullable Object> actual) {
      List<@Nullable Object> group = computeGroup(written);
      List<Accumulator> accumulators = accumulatorsByGroup.getOrDefault(group, emptyAccumulators);
      List<LoggedEvent> groupEvents =
          recent.isEmpty()
              ? recent
              : recent.stream()
                  .filter(logged -> computeGroup(logged.event()).equals(group))
                  .toList();
      List<String> mismatches = new ArrayList<>();
      @Nullable Object[] columns = new Object[features.size() + requestNames.size()];
      for (int index = 0; written != null && index < requestNames.size(); index++) {
        int fieldIndex = written.stream().fieldNames().indexOf(requestNames.get(index));
        columns[features.size() + index] = fieldIndex < 0 ? null : written.values()[fieldIndex];
      }
      for (int index = 0; index < features.size(); index++) {
        Feature feature = features.get(index);
        long firstBucket = feature.computeFirstBucket(evaluatedAt);
        Expectation expected =
            accumulators
                .get(index)
                .evaluate(evaluatedAt, extractSamples(feature, groupEvents, firstBucket));
        columns[index] = actual.get(feature.name());
        // The client cannot know which keys stored an attempt whose lookup failed.
        if (!(feature.usesLookup()
            && actual.get(INCOMPLETE_FEATURES) instanceof List<?> names
            && names.contains(feature.name()))) {
          compareValue(feature.name(), expected, actual, mismatches);
        }
      }
      if (mismatches.isEmpty()) {
        // The answer's own features are the inputs, since some may be approximate.
        derived.forEach(
            (name, expression) -> {
              Object value = expression.evaluate(columns, evaluatedAt);
              Expectation expected =
                  value instanceof Double number
                      ? Expectation.Approximate.withRoundingError(number)
                      : new Expectation.Exact(value);
              compareValue(name, expected, actual, mismatches);
            });
      }
      return mismatches;
    }
  }

  private List<Accumulator> createAccumulators() {
    return features.stream().map(Accumulator::create).toList();
  }

  private List<@Nullable Object> computeGroup(@Nullable GeneratedEvent event) {
    List<@Nullable Object> group = new ArrayList<>();
    if (event != null) {
      for (Expression part : groupPartsByStream.getOrDefault(event.stream().id(), List.of())) {
        group.add(part.evaluate(event.values(), event.eventTime()));
      }
    }
    return group;
  }

  private static List<Accumulator.Sample> extractSamples(
      Feature feature, List<LoggedEvent> events, long firstBucket) {
    if (events.isEmpty()) {
      return List.of();
    }
    List<Accumulator.Sample> samples = new ArrayList<>();
    for (LoggedEvent logged : events) {
      Object value = feature.extractValue(logged.event());
      if (value != null
          && feature.computeBucket(logged.event().computeWindowTime()) >= firstBucket) {
        samples.add(new Accumulator.Sample(value, logged));
      }
    }
    return samples;
  }

  private static void compareValue(
      String name,
      Expectation expected,
      Map<String, ? extends @Nullable Object> actual,
      List<String> mismatches) {
    if (!actual.containsKey(name)) {
      mismatches.add(name + " is missing");
    } else if (!expected.matches(actual.get(name))) {
      mismatches.add(name + " is " + actual.get(name) + ", expected " + expected);
    }
  }
}
